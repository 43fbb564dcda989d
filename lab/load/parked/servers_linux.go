package parked

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// pinned returns a command that runs on some cores.
func pinned(cores []int, argv ...string) *exec.Cmd {
	cmd := exec.Command("taskset", append([]string{"-c", listOf(cores)}, argv...)...)
	cmd.Stderr = os.Stderr
	return cmd
}

func listOf(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

func (r *run) startMirror() error {
	r.mirror = pinned(r.ServerCores, r.Binary, "mirror", "--chain", r.Chain.Hash().String(), "--log", "error",
		"--pin", "http://"+OriginAddress, "--dir", filepath.Join(r.Dir, "mirror"), "--http", ":443",
		"--tls-cert", r.Identity, "--tls-key", r.Identity, "--keeper", r.Socket)
	return r.Near.Start(r.mirror)
}

func (r *run) places() int { return r.Streams + r.Streams/20 + r.Churn*10 + 1024 }

// startKeeper gives it the precedence that its unit does.
func (r *run) startKeeper() (err error) {
	r.keeper = pinned(r.ServerCores, "nice", "-n", "-10", r.Binary, "keeper", "--device", r.Near.Device, "--log", "error",
		"--socket", r.Socket, "--metrics", KeeperMetrics, "--uplink-mbit", strconv.Itoa(r.Mbit),
		"--max-streams", strconv.Itoa(r.places()))
	if err := r.Near.Start(r.keeper); err != nil {
		return err
	}
	for began := time.Now(); len(r.Figures()) == 0; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			return errors.New("the keeper has not started")
		}
	}
	r.receivers, err = r.Near.receiveOn(r.ServerCores)
	return err
}

func end(cmd *exec.Cmd, signal os.Signal) {
	if cmd != nil && cmd.Process != nil {
		_ = cmd.Process.Signal(signal) // it may have ended already
		_ = cmd.Wait()
	}
}

// receiveOn gives each of the device's queues a thread, which takes its core at once, as a card's interrupt would.
// The device must have a kernel program.
func (s *Side) receiveOn(cores []int) (threads []int, err error) {
	err = s.Shell("echo 1 >/sys/class/net/%s/threaded", s.Device)
	all, listing := procfs.AllProcs()
	for _, p := range all {
		if name, _ := p.Comm(); strings.HasPrefix(name, "napi/"+s.Device+"-") {
			threads = append(threads, p.PID)
		}
	}
	slices.Sort(threads)
	for i, thread := range threads {
		var only unix.CPUSet
		only.Set(cores[i%len(cores)])
		err = errors.Join(err, unix.SchedSetaffinity(thread, &only),
			unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0))
	}
	if len(threads) == 0 {
		return nil, cmp.Or(err, listing, fmt.Errorf("no thread receives for %s", s.Device))
	}
	return threads, err
}

// spent returns the CPU seconds of some processes, and their memory.
func spent(pids ...int) (seconds float64, bytes int) {
	for _, pid := range pids {
		p, _ := procfs.NewProc(pid)
		stat, _ := p.Stat() // one that has ended shows as a broken promise
		seconds, bytes = seconds+stat.CPUTime(), bytes+stat.ResidentMemory()
	}
	return seconds, bytes
}

// tableBytes returns the memory of a process's tables in the kernel.
func tableBytes(pid int) (total int) {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid))
	for _, file := range files {
		text, _ := os.ReadFile(file)
		if _, rest, _ := strings.Cut(string(text), "memlock:"); strings.Contains(string(text), "map_type:") {
			size, _ := strconv.Atoi(strings.Fields(rest)[0])
			total += size
		}
	}
	return total
}
