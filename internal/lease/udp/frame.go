package udp

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// A Hop is the start of an Ethernet frame: the hardware address that it goes to, and the one that it comes from.
type Hop [12]byte

const (
	protocolUDP = 17
	hopLimit    = 64
)

var order = binary.BigEndian

// AppendHeaders appends what precedes a length of some protocol's bytes in a frame. It ends with the two addresses,
// which have 4 bytes each, or 16.
func AppendHeaders(b []byte, hop *Hop, protocol byte, source, destination []byte, length int) []byte {
	b = append(b, hop[:]...)
	if len(source) == 16 {
		b = order.AppendUint16(append(b, 0x86, 0xdd, 0x60, 0, 0, 0), uint16(length))
		return append(append(append(b, protocol, hopLimit), source...), destination...)
	}
	const dontFragment = 0x40
	b = order.AppendUint16(append(b, 0x08, 0x00, 0x45, 0), uint16(20+length))
	b = append(b, 0, 0, dontFragment, 0, hopLimit, protocol, 0, 0)
	b = append(append(b, source...), destination...)
	order.PutUint16(b[len(b)-10:], Checksum(b[len(b)-20:], 0))
	return b
}

// appendFrame appends a datagram as the kernel would put it on the wire. Both addresses must be of one family.
func appendFrame(b []byte, hop *Hop, from, to netip.AddrPort, data []byte) []byte {
	length, size := 8+len(data), to.Addr().BitLen()/8
	source, destination := from.Addr().As16(), to.Addr().As16()
	b = AppendHeaders(b, hop, protocolUDP, source[16-size:], destination[16-size:], length)
	start := len(b)
	b = order.AppendUint16(order.AppendUint16(b, from.Port()), to.Port())
	b = append(append(order.AppendUint16(b, uint16(length)), 0, 0), data...)
	sum := Checksum(b[start-2*size:], uint64(protocolUDP+length))
	if sum == 0 { // which would mean that there is none
		sum = 0xffff
	}
	order.PutUint16(b[start+6:], sum)
	return b
}

// Checksum is that of RFC 1071, over some bytes and a sum so far.
func Checksum(b []byte, sum uint64) uint16 {
	var carry uint64
	for ; len(b) >= 8; b = b[8:] {
		sum, carry = bits.Add64(sum, order.Uint64(b), carry)
	}
	var rest [8]byte
	copy(rest[:], b)
	sum, carry = bits.Add64(sum, order.Uint64(rest[:]), carry)
	sum = sum>>32 + sum&0xffffffff + carry
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
