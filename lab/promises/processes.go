//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A process is a member, a mirror or a part of the crowd. It has a network of its own, which ours routes for.
type process struct {
	name, ip   string
	pool       string // of the cores that it runs on
	argv, env  []string
	url        string   // for a member, its reserved port
	public     string   // for a member, its public port
	aliases    []net.IP // for a mirror that can turn hostile, its further addresses
	data, keys string   // folders

	cmd      *exec.Cmd
	input    io.WriteCloser
	ended    chan struct{}
	expected *atomic.Bool // it has been told to end
	honest   atomic.Int64 // since when; in the far future while it is hostile
	endFault func()       // records the end of its present fault, if it has one
}

// start runs a process. If it ends by itself, that breaks the promise.
func (d *driver) start(p *process, promise int) {
	path := d.path("net", "logs", p.name+".log")
	out := must(os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644))
	defer out.Close()
	cmd := d.onCores(context.Background(), p.pool,
		append([]string{"nsenter", "--net=" + d.path("ns", p.name)}, p.argv...)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = out, out, append(os.Environ(), p.env...)
	ended, expected := make(chan struct{}), new(atomic.Bool)
	p.cmd, p.input, p.ended, p.expected = cmd, must(cmd.StdinPipe()), ended, expected
	check(cmd.Start())
	go func() {
		cmd.Wait()
		said, _ := os.ReadFile(path)
		if promise > 0 {
			witness(promise, expected.Load(), "%s ended: %v; its log ends %q", p.name, cmd.ProcessState,
				said[max(0, len(said)-250):])
		}
		close(ended)
	}()
}

// restart starts servers that have ended, and questions them at once.
func (d *driver) restart(which []int) {
	for _, i := range which {
		d.start(d.servers[i], 64)
		go d.probe(i)
		go d.probeTiles(i)
	}
}

// fault notes that servers are not good from now until they are seen to be well again.
func (d *driver) fault(which []int, what string) {
	for _, i := range which {
		if p := d.servers[i]; p.endFault == nil {
			p.endFault = span("bad", i, what)
		}
	}
}

func (d *driver) signal(which []int, what string, signal syscall.Signal) {
	d.fault(which, what)
	for _, i := range which {
		d.servers[i].cmd.Process.Signal(signal)
	}
}

func (d *driver) pause(which []int) { d.signal(which, "hung", syscall.SIGSTOP) }

func (d *driver) resume(which []int) { d.signal(which, "hung", syscall.SIGCONT) }

func (d *driver) kill(which []int) {
	d.weigh(which)
	for _, i := range which {
		d.servers[i].expected.Store(true)
	}
	d.signal(which, "dead", syscall.SIGKILL)
	for _, i := range which {
		<-d.servers[i].ended
	}
}

// dismiss ends processes of users, which leave when their input is closed.
func (d *driver) dismiss(users ...*process) {
	for _, u := range users {
		u.expected.Store(true)
		u.input.Close()
	}
	for _, u := range users {
		select {
		case <-u.ended:
		case <-time.After(5 * time.Second):
			u.cmd.Process.Kill()
		}
	}
}

// weigh checks the servers' peak memory, and the members' open files.
func (d *driver) weigh(which []int) {
	for _, i := range which {
		p, peak, limit := d.servers[i], 0, 2048
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
		_, rest, _ := bytes.Cut(status, []byte("VmHWM:"))
		fmt.Sscan(string(rest), &peak)
		var files []os.DirEntry
		if i < d.Members {
			files, _ = os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.cmd.Process.Pid))
			limit = 1024
		}
		witness(65, peak>>10 <= limit && len(files) < 3000, "%s took %d MiB and %d files", p.name, peak>>10, len(files))
	}
}

func shell(script string) {
	if said, err := exec.Command("bash", "-ec", script).CombinedOutput(); err != nil {
		check(fmt.Errorf("%s: %w: %s", script, err, said))
	}
}

// command runs the product's program in a folder, on the crowd's cores, and returns its output and exit status.
func (d *driver) command(limit time.Duration, dir string, args ...string) (out, said string, status int) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := d.onCores(ctx, "crowd", append([]string{d.path("bin", "tallyglass")}, args...)...)
	var stdout, stderr strings.Builder
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &stdout, &stderr
	cmd.Run()
	said = stderr.String()
	return stdout.String(), said[max(0, len(said)-300):], cmd.ProcessState.ExitCode()
}

// expect runs a command, holds it to an exit status, and returns its output.
func (d *driver) expect(promise, want int, args ...string) string {
	out, said, status := d.command(2*time.Minute, d.path("work"), args...)
	witness(promise, status == want, "tallyglass %s ended with %d, not %d: %s %.200s",
		strings.Join(args[:min(3, len(args))], " "), status, want, said, out)
	return out
}

// reading adds the flags by which a command reads from all the mirrors.
func (d *driver) reading(args ...string) []string {
	for _, url := range d.URLs {
		args = append(args, "--url", url)
	}
	return append(args, "--chain", d.Chain)
}
