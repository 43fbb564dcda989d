package parked

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A Side is a network namespace that reaches nothing but the other side. It lasts until its cable is closed.
type Side struct {
	Device string
	thread int
	calls  chan func()
}

func newSide(device string) (*Side, error) {
	s, made := &Side{Device: device, calls: make(chan func())}, make(chan error)
	go func() {
		runtime.LockOSThread() // and it ends with this goroutine
		s.thread = unix.Gettid()
		made <- unix.Unshare(unix.CLONE_NEWNET)
		for call := range s.calls {
			call()
		}
	}()
	if err := <-made; err != nil {
		close(s.calls)
		return nil, fmt.Errorf("making a network namespace, which needs root: %w", err)
	}
	return s, nil
}

// Do calls a function whose sockets and processes belong to the side.
func (s *Side) Do(f func() error) error {
	done := make(chan error)
	s.calls <- func() { done <- f() }
	return <-done
}

// Start starts a process, which does not outlive the side.
func (s *Side) Start(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return s.Do(cmd.Start)
}

// Shell runs commands, with the side's own /sys.
func (s *Side) Shell(format string, args ...any) error {
	return s.Do(func() error {
		script := "mount -t sysfs none /sys; " + fmt.Sprintf(format, args...)
		if out, err := exec.Command("unshare", "--mount", "sh", "-ec", script).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", script, err, out)
		}
		return nil
	})
}

// attach runs a function with the index of the side's device.
func (s *Side) attach(f func(device int) (link.Link, error)) (attached link.Link, err error) {
	err = s.Do(func() error {
		device, err := netlink.LinkByName(s.Device)
		if err == nil {
			attached, err = f(device.Attrs().Index)
		}
		return err
	})
	return attached, err
}

// These are the servers' addresses. Clients have all of 10.0.0.0/8, and Client6.
const Server4, Server6, Client6 = "192.0.2.1", "2001:db8::1", "2001:db8:1::1"

// A Cable is a veth. Its far side is the gateway of its near side.
type Cable struct{ Near, Far *Side }

var cables atomic.Int32

// Lay makes both sides. Their devices are named after this process, since all namespaces' threads share one list.
func Lay(queues int) (c *Cable, err error) {
	name := fmt.Sprintf("%x%02x", os.Getpid(), cables.Add(1))
	c = new(Cable)
	if c.Near, err = newSide("n" + name); err != nil {
		return nil, err
	} else if c.Far, err = newSide("f" + name); err != nil {
		return nil, err
	}
	err = c.Far.Shell(`ip link add %[1]s numtxqueues %[3]d numrxqueues %[3]d type veth \
			peer name %[2]s numtxqueues %[3]d numrxqueues %[3]d netns %[4]d
		ip link set lo up; ip link set %[1]s up; ip route add local 10.0.0.0/8 dev lo; ip address add %[5]s dev lo
		ip address add 192.0.2.2/24 dev %[1]s; ip address add 2001:db8::2/64 dev %[1]s nodad`,
		c.Far.Device, c.Near.Device, queues, c.Near.thread, Client6)
	return c, errors.Join(err, c.Near.Shell(`ip link set lo up; ip link set %[1]s up
		ip address add %[2]s/24 dev %[1]s; ip address add %[3]s/64 dev %[1]s nodad
		ip route add default via 192.0.2.2; ip route add default via 2001:db8::2`, c.Near.Device, Server4, Server6))
}

// Close ends both sides, and the processes that they have started.
func (c *Cable) Close() {
	close(c.Near.calls)
	close(c.Far.calls)
}

// chance jumps for a share of all packets.
func chance(share float64, label string) asm.Instructions {
	return asm.Instructions{asm.FnGetPrandomU32.Call(), asm.Mod.Imm32(asm.R0, 1e6), asm.JLT.Imm(asm.R0, int32(share*1e6), label)}
}

// Lose drops a share of the far kernel's packets, each way, until mend is called.
func (c *Cable) Lose(share float64) (mend func(), err error) {
	const next, drop = -1, 2
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: append(chance(share, "lose"),
		asm.Mov.Imm(asm.R0, next), asm.Return(), asm.Mov.Imm(asm.R0, drop).WithSymbol("lose"), asm.Return())})
	if err != nil {
		return nil, err
	}
	defer program.Close()
	var links []link.Link
	for _, way := range []ebpf.AttachType{ebpf.AttachTCXIngress, ebpf.AttachTCXEgress} {
		attached, err := c.Far.attach(func(device int) (link.Link, error) {
			return link.AttachTCX(link.TCXOptions{Program: program, Interface: device, Attach: way})
		})
		if err != nil {
			return nil, err
		}
		links = append(links, attached)
	}
	return func() { links[0].Close(); links[1].Close() }, nil
}
