package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/lease/udp"
)

// A card is a [device] of the kernel's. Nothing of it is pinned, so all of it ends with the process.
type card struct {
	link         netlink.Link
	flows, array *ebpf.Map // from a flow to its slot's index, and the slots
	slots        []slot
	hook         hook
	routes       atomic.Pointer[udp.Routes]
	opened       []io.Closer
}

func (c *card) close() {
	for _, opened := range slices.Backward(c.opened) {
		opened.Close()
	}
}

type closer func() error

func (c closer) Close() error { return c() }

// makeMaps must come first.
func (c *card) makeMaps(places int) (err error) {
	const size = unsafe.Sizeof(slot{})
	c.flows, err = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Hash, KeySize: flowSize, ValueSize: 4, MaxEntries: uint32(places)})
	if err != nil {
		return fmt.Errorf("making the kernel's table, which needs CAP_BPF: %w", err)
	}
	c.opened = append(c.opened, c.flows)
	c.array, err = ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Array, KeySize: 4, ValueSize: uint32(size), MaxEntries: uint32(places), Flags: unix.BPF_F_MMAPABLE,
	})
	if err != nil {
		return err
	}
	c.opened = append(c.opened, c.array)
	memory, err := unix.Mmap(c.array.FD(), 0, places*int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	c.opened = append(c.opened, closer(func() error { return unix.Munmap(memory) }))
	c.slots = unsafe.Slice((*slot)(unsafe.Pointer(&memory[0])), places)
	return nil
}

// attach uses the first hook that works. Some drivers refuse XDP, and tc makes an acknowledgement half as dear again.
func (c *card) attach(hooks ...hook) (failures error) {
	for _, c.hook = range hooks {
		program, err := loadFilter(c.hook, c.flows, c.array)
		if err != nil {
			return fmt.Errorf("loading the kernel program, which needs CAP_BPF and CAP_NET_ADMIN: %w", err)
		}
		defer program.Close()
		var attached link.Link
		if index := c.link.Attrs().Index; c.hook == hookXDP {
			attached, err = link.AttachXDP(link.XDPOptions{Program: program, Interface: index, Flags: link.XDPDriverMode})
		} else {
			attached, err = link.AttachTCX(link.TCXOptions{Program: program, Interface: index, Attach: ebpf.AttachTCXIngress})
		}
		if err == nil {
			c.opened = append(c.opened, attached)
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("attaching the kernel program with %s: %w", c.hook.name, err))
	}
	return failures
}

func (c *card) openRings() (outlets []outlet, err error) {
	rings, err := udp.OpenRings(c.link)
	for _, ring := range rings {
		outlets = append(outlets, ring)
		c.opened = append(c.opened, closer(func() error { ring.Close(); return nil }))
	}
	return outlets, err
}

// readRoutes keeps a gateway's last address while the kernel is unsure of it, and has the kernel ask again.
// Nothing else would, since it never sees our frames.
func (c *card) readRoutes() {
	r := udp.ReadRoutes(c.link)
	if old := c.routes.Load(); old != nil {
		r.Gateway4, r.Gateway6 = cmp.Or(r.Gateway4, old.Gateway4), cmp.Or(r.Gateway6, old.Gateway6)
	}
	for _, gateway := range r.Unsure { // a failure leaves it unsure, for the next time
		_ = netlink.NeighSet(&netlink.Neigh{LinkIndex: c.link.Attrs().Index, IP: gateway, Flags: netlink.NTF_USE})
	}
	c.routes.Store(r)
}

func (c *card) add(f flow, index int) error {
	return c.flows.Update(&f, uint32(index), ebpf.UpdateNoExist)
}

func (c *card) remove(f flow) { _ = c.flows.Delete(&f) } // it fails only for a flow that is not there

func (c *card) reaches(from, to netip.Addr) bool { return c.routes.Load().Hop(from, to) != nil }

func (c *card) hops() (v4, v6 *udp.Hop) {
	r := c.routes.Load()
	return r.Gateway4, r.Gateway6
}
