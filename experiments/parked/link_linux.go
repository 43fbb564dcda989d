package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// An end is one side of a veth, with a kernel thread that receives for each of its queues.
type end struct {
	index    int
	threads  []int
	attached link.Link
}

// newLink makes a veth, and attaches a program to each end. It needs a network namespace of its own, with its /sys.
// The ends are named after this process, since all namespaces' threads share one list.
func newLink(queues int, near, far *ebpf.Program) (ours, theirs end) {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.NumTxQueues, attributes.NumRxQueues = fmt.Sprint("n", os.Getpid()), queues, queues
	veth := netlink.NewVeth(attributes)
	veth.PeerName, veth.PeerNumTxQueues, veth.PeerNumRxQueues = fmt.Sprint("f", os.Getpid()), uint32(queues), uint32(queues)
	check(netlink.LinkAdd(veth))
	return newEnd(veth.Name, near), newEnd(veth.PeerName, far)
}

func newEnd(name string, program *ebpf.Program) end {
	device := must(netlink.LinkByName(name))
	e := end{index: device.Attrs().Index}
	e.attached = must(link.AttachXDP(link.XDPOptions{Program: program, Interface: e.index, Flags: link.XDPDriverMode}))
	check(netlink.LinkSetUp(device))
	set := func(setting string, value int64) {
		check(os.WriteFile("/sys/class/net/"+name+"/"+setting, fmt.Append(nil, value), 0))
	}
	set("threaded", 1)
	if *coalesce > 0 {
		set("gro_flush_timeout", coalesce.Nanoseconds())
		set("napi_defer_hard_irqs", 2)
	}
	e.threads = receivers(name)
	return e
}

// receivers returns the threads that receive for a device, in the order of its queues.
func receivers(device string) (threads []int) {
	for _, p := range must(procfs.AllProcs()) {
		if name, _ := p.Comm(); strings.HasPrefix(name, "napi/"+device+"-") {
			threads = append(threads, p.PID)
		}
	}
	slices.Sort(threads)
	slices.Reverse(threads) // the kernel starts the last queue's first
	return threads
}

// pin keeps a thread, or with 0 the caller's, on one core.
func pin(thread, core int) {
	var only unix.CPUSet
	only.Set(core)
	check(unix.SchedSetaffinity(thread, &only))
}

// interrupt lets a receiving thread take its core at once, as a card's interrupt would.
func interrupt(thread int) {
	check(unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0))
}

// spent is the CPU time of some threads.
func spent(threads []int) (total time.Duration) {
	for _, thread := range threads {
		var running time.Duration
		must(fmt.Sscan(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", thread)))), &running))
		total += running
	}
	return total
}
