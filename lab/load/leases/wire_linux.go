package leases

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/lease/udp"
)

const isolatedVariable = "TALLYLAB_ISOLATED"

// Isolate returns a command that runs this program again in a new network namespace, which reaches nothing and ends
// with it. In that run it returns nil.
func Isolate(ctx context.Context, args ...string) *exec.Cmd {
	if os.Getenv(isolatedVariable) != "" {
		return nil
	}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Env = append(os.Environ(), isolatedVariable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// useLargePages spares a walk of the page tables for nearly every datagram, if the kernel obliges.
func useLargePages(clients []client) {
	size := uintptr(len(clients)) * unsafe.Sizeof(client{})
	_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&clients[0])), size), unix.MADV_HUGEPAGE)
}

// A wire is a veth from each mirror to the crowd's namespace, which is the mirrors' default gateway.
type wire struct {
	ends []*wireEnd
	taps []*tap
}

// toMirrors is the hop of asks. The mirrors share a namespace, so one cable reaches them all.
var toMirrors = udp.Hop{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2}

func ip(script string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(script)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("laying the crowd's cables with ip: %w: %s", err, out)
	}
	return nil
}

func newWire(mirrors, workers int) (*wire, error) {
	if os.Getenv(isolatedVariable) == "" {
		return nil, errors.New("a crowd with leases changes routes, so it runs only in a network namespace of its own")
	}
	w, opened := new(wire), make(chan error)
	// The crowd's namespace is that of one thread, and lasts as long as its sockets. This thread stays where it is.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	go func(home int) {
		runtime.LockOSThread()
		opened <- w.open(home, mirrors, workers)
	}(unix.Gettid())
	if err := <-opened; err != nil {
		return w, err
	}
	script := "link set lo up\n"
	for i := range mirrors {
		own, device := mirrorAddress(i).Addr(), mirrorDevice(i)
		script += fmt.Sprintf("address add %v/24 dev %s\nlink set %[2]s up\n", own, device)
		// No device has this hardware address, so the crowd's kernel drops each frame as soon as a tap has it.
		script += fmt.Sprintf("neighbour add %v lladdr %v dev %s\n", own.Next(), net.HardwareAddr(toMirrors[6:]), device)
		script += fmt.Sprintf("route add default via %v metric %d\n", own.Next(), i)
	}
	return w, ip(script)
}

func (w *wire) open(home, mirrors, workers int) error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	script, queues := "", fmt.Sprintf("numtxqueues %d numrxqueues %[1]d", max(workers, runtime.NumCPU()))
	for i := range mirrors {
		script += fmt.Sprintf("link add crowd%d %s type veth peer name %s address %v %[2]s netns %[5]d\n",
			i, queues, mirrorDevice(i), net.HardwareAddr(toMirrors[:6]), home)
		script += fmt.Sprintf("link set crowd%d up\n", i)
	}
	if err := ip(script); err != nil {
		return err
	}
	cable, err := net.InterfaceByName("crowd0")
	if err != nil {
		return err
	}
	for queue := range workers {
		ring, err := udp.OpenRing(cable.Index, queue)
		if err != nil {
			return err
		}
		w.ends = append(w.ends, &wireEnd{ring: ring})
	}
	for i := range runtime.NumCPU() {
		t, err := openTap()
		if err != nil {
			return fmt.Errorf("opening a packet socket: %w", err)
		}
		w.taps, w.ends[i%workers].taps = append(w.taps, t), append(w.ends[i%workers].taps, t)
	}
	return nil
}

func (w *wire) dropped() (in, out int) {
	for _, t := range w.taps {
		in += t.dropped()
	}
	for _, e := range w.ends {
		out += e.dropped
	}
	return in, out
}

func (w *wire) close() {
	for _, e := range w.ends {
		e.ring.Close()
	}
	for _, t := range w.taps {
		t.close()
	}
}

type wireEnd struct {
	ring    *udp.Ring
	taps    []*tap
	dropped int
}

func (e *wireEnd) send(from, to netip.AddrPort, data []byte) {
	if e.ring.Add(&toMirrors, from, to, data) {
		return
	}
	e.flush()
	if !e.ring.Add(&toMirrors, from, to, data) {
		e.dropped++
	}
}

func (e *wireEnd) flush() { e.dropped += e.ring.Flush() }

func (e *wireEnd) receive(take func([]datagram)) (some bool) {
	for _, t := range e.taps {
		some = t.read(take) || some
	}
	return some
}
