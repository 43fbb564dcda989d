package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A server is a member or a mirror, as devnet.json describes it.
type server struct {
	URL  string   `json:"url"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`

	process *os.Process // nil while it is meant to be dead
}

func (s *server) name() string { return filepath.Base(s.Dir) }

func (s *server) keys() string { return s.Argv[slices.Index(s.Argv, "--keys")+1] }

func (s *server) running() bool {
	return s.process != nil && s.process.Signal(syscall.Signal(0)) == nil
}

// A cluster is the processes of one "tallyglass devnet". Only one goroutine may change it.
type cluster struct {
	bin, dir  string
	devnet    *exec.Cmd
	chain     *chain
	servers   []*server      // the first members, then the mirrors, and then any newcomer
	seated    []int          // the servers of the newest committee
	heldPorts []net.Listener // for the newcomer
}

func startCluster(ctx context.Context, o options) (*cluster, error) {
	if o.watch != "" {
		return watchCluster(o.watch)
	}
	c := &cluster{bin: o.bin, dir: filepath.Join(o.dir, "net")}
	if err := os.Mkdir(c.dir, 0o755); err != nil {
		return nil, fmt.Errorf("--dir must not hold an earlier run: %w", err)
	}
	log, err := os.Create(filepath.Join(o.dir, "devnet.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	c.devnet = exec.Command(o.bin, "devnet", "--dir", c.dir,
		"--members", strconv.Itoa(o.nodes), "--mirrors", strconv.Itoa(mirrors))
	c.devnet.Args = append(c.devnet.Args, strings.Fields(o.devnetFlags)...)
	c.devnet.Stdout, c.devnet.Stderr = log, log
	if err := c.devnet.Start(); err != nil {
		return nil, err
	}
	if !waitFor(ctx, 2*time.Minute, c.readLayout) {
		c.close()
		return nil, fmt.Errorf("the devnet did not start; see %s", log.Name())
	}
	c.seated = numbers(0, c.chain.size)
	err = c.takeOperatorKeysOffline()
	if o.plays("reseat") {
		err = errors.Join(err, c.layOutJoiner())
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// readLayout reports whether the layout is complete. For a devnet of our own, that means that every process has started.
func (c *cluster) readLayout() bool {
	var layout struct{ Nodes, Mirrors []*server }
	data, err := os.ReadFile(filepath.Join(c.dir, "devnet.json"))
	if err != nil || json.Unmarshal(data, &layout) != nil {
		return false
	}
	servers := slices.Concat(layout.Nodes, layout.Mirrors)
	for _, s := range servers {
		if c.devnet != nil && s.PID == 0 {
			return false
		} else if c.devnet != nil {
			s.process, _ = os.FindProcess(s.PID) // on Unix it cannot fail
		}
	}
	c.servers = servers
	info, _ := os.ReadFile(c.genesisPath())
	c.chain, err = parseChain(info)
	return err == nil
}

func (c *cluster) genesisPath() string { return filepath.Join(c.dir, "genesis.json") }

func (c *cluster) all() []int { return slices.Concat(c.seated, c.mirrors()) }

func (c *cluster) members() []int { return slices.Clone(c.seated) }

func (c *cluster) mirrors() []int { return numbers(c.chain.size, c.chain.size+mirrors) }

func numbers(first, end int) (list []int) {
	for i := first; i < end; i++ {
		list = append(list, i)
	}
	return list
}

// mirrorFlags repeats a flag for each mirror's address.
func (c *cluster) mirrorFlags(flag string) (args []string) {
	for _, i := range c.mirrors() {
		args = append(args, flag, c.servers[i].URL)
	}
	return args
}

func (c *cluster) signal(which []int, signal syscall.Signal) {
	for _, i := range which {
		if p := c.servers[i].process; p != nil {
			p.Signal(signal) // one that has ended by itself is reported elsewhere
		}
	}
}

// kill ends the servers at one moment, and waits until they are gone.
func (c *cluster) kill(which []int) {
	c.signal(which, syscall.SIGKILL)
	for _, i := range which {
		for c.servers[i].running() {
			time.Sleep(5 * time.Millisecond)
		}
		c.servers[i].process = nil
	}
}

func (c *cluster) start(i int) error {
	s := c.servers[i]
	log, err := os.OpenFile(filepath.Join(c.dir, "logs", s.name()+".log"), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(s.Argv[0], s.Argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2") // the cores that the guide asks for
	// In our own group, a paused process would get SIGHUP if the shell that started us ended.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	s.process = cmd.Process
	go func() {
		cmd.Wait()
		// A process that dies of a signal leaves no word of its own.
		if log, err := os.OpenFile(log.Name(), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			fmt.Fprintln(log, now().Format(time.RFC3339Nano), "blackbox: the process ended:", cmd.ProcessState)
			log.Close()
		}
	}()
	return nil
}

// command runs one of the product's commands, as an operator would.
func (c *cluster) command(ctx context.Context, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	said, err := exec.CommandContext(ctx, c.bin, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("tallyglass %s: %w: %s", args[0], err, said)
	}
	return nil
}

// remove deletes paths, and fails if one is not there, so that a fault cannot miss unseen.
func remove(paths ...string) (err error) {
	for _, path := range paths {
		_, missing := os.Stat(path)
		err = errors.Join(err, missing, os.RemoveAll(path))
	}
	return err
}

func (c *cluster) close() {
	if c.devnet == nil {
		return
	}
	c.kill(numbers(0, len(c.servers)))
	c.devnet.Process.Signal(syscall.SIGTERM)
	c.devnet.Wait()
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// waitFor reports whether done came true within the limit.
func waitFor(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); ctx.Err() == nil && time.Now().Before(deadline); {
		if done() {
			return true
		}
		sleep(ctx, 250*time.Millisecond)
	}
	return false
}
