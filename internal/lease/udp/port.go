// Package udp sends and receives datagrams in batches, at any of a machine's addresses.
package udp

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// Batch is the most datagrams that one call reads or writes.
const Batch = 64

// A Datagram is one that came from Remote to Local, or is to go the other way. Neither address is IPv4-mapped.
type Datagram struct {
	Remote netip.AddrPort
	Local  netip.Addr
	Data   []byte
	// Unproven marks one for an address that may be forged. If that is of an absent neighbour, the system keeps the
	// datagram for seconds, in its socket's buffer. So these have a socket of their own, which drops what does not fit.
	Unproven bool
}

// A Port is an open UDP port.
type Port struct {
	conn    net.PacketConn
	batches *ipv4.PacketConn // whose batches serve both families
	spare   *ipv4.PacketConn // for unproven datagrams
	address netip.AddrPort
	device  *device // or nil
}

// Listen opens a port. With no host, or an unspecified one, it is open at every address of both families.
func Listen(address string) (*Port, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	// The buffer is for a crowd that asks at once. With less, more of it asks twice.
	_ = conn.(*net.UDPConn).SetReadBuffer(4 << 20)
	p := &Port{address: conn.LocalAddr().(*net.UDPAddr).AddrPort()}
	p.conn, err = tune(conn.(*net.UDPConn))
	if err != nil {
		return nil, err
	}
	p.batches = ipv4.NewPacketConn(p.conn)
	switch p.address.Addr() {
	case netip.IPv4Unspecified():
		err = p.batches.SetControlMessage(ipv4.FlagDst, true)
	case netip.IPv6Unspecified():
		err = ipv6.NewPacketConn(p.conn).SetControlMessage(ipv6.FlagDst, true)
	}
	if err == nil {
		p.spare, err = p.openSpare()
	}
	if err != nil {
		p.conn.Close()
		return nil, err
	}
	return p, nil
}

// Number returns the port's number.
func (p *Port) Number() uint16 { return p.address.Port() }

// Close closes the port, and ends every read.
func (p *Port) Close() error {
	if p.device != nil {
		p.device.close()
	}
	defer p.spare.Close()
	return p.conn.Close()
}

// A Reader has the room for one goroutine's reads.
type Reader struct {
	port      *Port
	messages  [Batch]ipv4.Message
	datagrams [Batch]Datagram
}

// NewReader returns a reader that cuts each datagram to a size.
func (p *Port) NewReader(size int) *Reader {
	r := &Reader{port: p}
	for i := range r.messages {
		r.messages[i] = ipv4.Message{Buffers: [][]byte{make([]byte, size)}, OOB: ipv6.NewControlMessage(ipv6.FlagDst)}
	}
	return r
}

// Read waits for datagrams. They are good until its next call.
func (r *Reader) Read() ([]Datagram, error) {
	n, err := r.port.batches.ReadBatch(r.messages[:], readFlags)
	if err != nil {
		return nil, err
	}
	for i := range n {
		m := &r.messages[i]
		sender, ok := m.Addr.(*net.UDPAddr)
		if !ok {
			return nil, net.ErrClosed
		}
		from := netip.AddrPortFrom(sender.AddrPort().Addr().Unmap(), uint16(sender.Port))
		r.datagrams[i] = Datagram{Remote: from, Local: r.port.destination(m.OOB[:m.NN]).Unmap(), Data: m.Buffers[0][:m.N]}
	}
	return r.datagrams[:n], nil
}

// destination returns the address to which a datagram was sent, or the zero one if its control message is bad.
func (p *Port) destination(control []byte) netip.Addr {
	local := p.address.Addr()
	switch local {
	case netip.IPv4Unspecified():
		var m ipv4.ControlMessage
		_ = m.Parse(control)
		local, _ = netip.AddrFromSlice(m.Dst)
	case netip.IPv6Unspecified():
		var m ipv6.ControlMessage
		_ = m.Parse(control)
		local, _ = netip.AddrFromSlice(m.Dst)
	}
	return local
}

// source returns the control message that has a datagram leave from an address.
func (p *Port) source(local netip.Addr) []byte {
	if !p.address.Addr().IsUnspecified() {
		return nil
	} else if local.Is4() {
		return (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()
	}
	return (&ipv6.ControlMessage{Src: local.AsSlice()}).Marshal()
}

// A Writer has the room for one goroutine's writes.
type Writer struct {
	port     *Port
	messages [Batch]ipv4.Message
	rest     [Batch]Datagram // that the device leaves to the socket
	local    netip.Addr      // of the last datagram
	control  []byte          // for that
}

// NewWriter returns a writer.
func (p *Port) NewWriter() *Writer {
	w := &Writer{port: p}
	for i := range w.messages {
		w.messages[i] = ipv4.Message{Buffers: make([][]byte, 1), Addr: &net.UDPAddr{IP: make(net.IP, net.IPv6len)}}
	}
	return w
}

// Write sends at most a [Batch], and returns how many datagrams the system refused. One that it refuses, for lack of
// a route perhaps, holds up no other.
func (w *Writer) Write(datagrams []Datagram) (refused int) {
	if w.port.device != nil {
		datagrams, refused = w.port.device.write(w.port.Number(), datagrams, w.rest[:0])
	}
	refused += send(w.port.batches, w.packAll(datagrams, false), 0)
	return refused + send(w.port.spare, w.packAll(datagrams, true), spareFlags)
}

func (w *Writer) packAll(datagrams []Datagram, unproven bool) []ipv4.Message {
	count := 0
	for _, d := range datagrams {
		if d.Unproven == unproven {
			w.pack(&w.messages[count], d)
			count++
		}
	}
	return w.messages[:count]
}

func send(socket *ipv4.PacketConn, left []ipv4.Message, flags int) (refused int) {
	for len(left) > 0 {
		n, err := socket.WriteBatch(left, flags)
		if err != nil {
			n, refused = 1, refused+1
		}
		left = left[n:]
	}
	return refused
}

func (w *Writer) pack(m *ipv4.Message, d Datagram) {
	if d.Local != w.local {
		w.local, w.control = d.Local, w.port.source(d.Local)
	}
	to := m.Addr.(*net.UDPAddr)
	*(*[net.IPv6len]byte)(to.IP), to.Port = d.Remote.Addr().As16(), int(d.Remote.Port())
	m.Buffers[0], m.OOB = d.Data, w.control
}
