package udp

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A device sends the datagrams that the kernel would send to its default gateway, at a fraction of the cost.
type device struct {
	routes atomic.Pointer[Routes]
	stop   context.CancelFunc

	open  sync.RWMutex // held to read while a ring is in use
	rings chan *Ring   // those that are free; nil once closed
}

// Routes is what the kernel's tables said of a device a moment ago.
type Routes struct {
	Gateway4, Gateway6 *Hop           // nil while unknown
	Unsure             []net.IP       // the gateways that the kernel has not heard from lately
	addresses          []netip.Addr   // of the device
	elsewhere          []netip.Prefix // every destination with a route of its own, such as the local networks
}

// UseDevice has the port send through AF_XDP on an Ethernet device. It must come before any write.
func (p *Port) UseDevice(name string) error {
	link, err := FindDevice(name)
	if err != nil {
		return err
	}
	rings, err := OpenRings(link)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	d := &device{stop: stop, rings: make(chan *Ring, len(rings))}
	for _, ring := range rings {
		d.rings <- ring
	}
	d.routes.Store(ReadRoutes(link))
	go d.followRoutes(ctx, link)
	p.device = d
	return nil
}

// FindDevice returns the Ethernet device with a name.
func FindDevice(name string) (netlink.Link, error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("device %s: %w", name, err)
	} else if link.Attrs().EncapType != "ether" {
		return nil, fmt.Errorf("%s is not an Ethernet device", name)
	}
	return link, nil
}

// OpenRings opens a ring for each core, as far as the device has queues.
func OpenRings(link netlink.Link) (rings []*Ring, err error) {
	for queue := range max(1, min(link.Attrs().NumTxQueues, runtime.GOMAXPROCS(0))) {
		ring, err := OpenRing(link.Attrs().Index, queue)
		if err != nil && queue == 0 {
			return nil, fmt.Errorf("device %s: %w", link.Attrs().Name, err)
		} else if err != nil {
			break // a driver counts queues that are switched off too
		}
		rings = append(rings, ring)
	}
	return rings, nil
}

func (d *device) followRoutes(ctx context.Context, link netlink.Link) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			d.routes.Store(ReadRoutes(link))
		}
	}
}

// ReadRoutes leaves out what it cannot read, and the socket then sends all that would have needed it.
func ReadRoutes(link netlink.Link) *Routes {
	r := new(Routes)
	addresses, _ := netlink.AddrList(link, netlink.FAMILY_ALL)
	for _, a := range addresses {
		r.addresses = append(r.addresses, addressOf(a.IP))
	}
	anyTable := &netlink.Route{Table: unix.RT_TABLE_UNSPEC}
	all, err := netlink.RouteListFiltered(netlink.FAMILY_ALL, anyTable, netlink.RT_FILTER_TABLE)
	if err != nil {
		return r
	}
	for _, route := range slices.Backward(all) { // so that the lowest metric has the last word
		length := 0
		if route.Dst != nil {
			length, _ = route.Dst.Mask.Size()
		}
		switch {
		case length > 0:
			r.elsewhere = append(r.elsewhere, netip.PrefixFrom(addressOf(route.Dst.IP), length))
		case route.LinkIndex != link.Attrs().Index:
		case route.Family == netlink.FAMILY_V4:
			r.Gateway4 = r.hopTo(route.Gw, link)
		case route.Family == netlink.FAMILY_V6:
			r.Gateway6 = r.hopTo(route.Gw, link)
		}
	}
	r.elsewhere = outermost(r.elsewhere)
	return r
}

func addressOf(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}

// outermost sorts prefixes, and drops those that lie within another.
func outermost(prefixes []netip.Prefix) (kept []netip.Prefix) {
	slices.SortFunc(prefixes, netip.Prefix.Compare)
	for _, p := range prefixes {
		if len(kept) == 0 || !kept[len(kept)-1].Contains(p.Addr()) {
			kept = append(kept, p)
		}
	}
	return kept
}

// hopTo returns nil for a gateway that the kernel has not heard from lately. Datagrams then go through the socket,
// which makes the kernel ask again.
func (r *Routes) hopTo(gateway net.IP, link netlink.Link) *Hop {
	const unsure = netlink.NUD_STALE | netlink.NUD_FAILED | netlink.NUD_INCOMPLETE
	neighbours, _ := netlink.NeighList(link.Attrs().Index, netlink.FAMILY_ALL)
	for _, n := range neighbours {
		hop := slices.Concat(n.HardwareAddr, link.Attrs().HardwareAddr)
		if n.IP.Equal(gateway) && n.State&unsure == 0 && len(hop) == len(Hop{}) {
			return (*Hop)(hop)
		}
	}
	r.Unsure = append(r.Unsure, gateway)
	return nil
}

// Hop returns the way to the gateway, or nil if a packet does not go there.
func (r *Routes) Hop(from, to netip.Addr) *Hop {
	after, found := slices.BinarySearchFunc(r.elsewhere, to, func(p netip.Prefix, a netip.Addr) int {
		return p.Addr().Compare(a)
	})
	if found || (after > 0 && r.elsewhere[after-1].Contains(to)) || !slices.Contains(r.addresses, from) {
		return nil
	} else if to.Is4() {
		return r.Gateway4
	}
	return r.Gateway6
}

// write sends what it can from a port, and appends the other datagrams to rest.
func (d *device) write(port uint16, datagrams, rest []Datagram) (_ []Datagram, dropped int) {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.rings == nil {
		return rest, len(datagrams)
	}
	ring, routes := <-d.rings, d.routes.Load()
	defer func() { d.rings <- ring }()
	for i := range datagrams {
		next := &datagrams[i]
		hop := routes.Hop(next.Local, next.Remote.Addr())
		if hop == nil || !ring.Add(hop, netip.AddrPortFrom(next.Local, port), next.Remote, next.Data) {
			rest = append(rest, *next)
		}
	}
	return rest, ring.Flush()
}

func (d *device) close() {
	d.stop()
	d.open.Lock()
	defer d.open.Unlock()
	for len(d.rings) > 0 {
		(<-d.rings).Close()
	}
	d.rings = nil
}
