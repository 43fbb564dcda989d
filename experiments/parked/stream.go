package main

import (
	"crypto/cipher"
	"encoding/binary"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/lease/udp"
)

// A slot is what the kernel program and the sweep share about a stream. Numbers are in the host's order.
type slot struct {
	acked   atomic.Uint32 // the program writes it
	sent    atomic.Uint32 // the sweep writes it, before the frame
	expects uint32        // the client's next sequence number
	stamp   atomic.Uint32 // the client's last timestamp
	window  atomic.Uint32 // as the client last gave it, unscaled
	ended   atomic.Uint32
	_       [8]byte
}

// A flow names a connection: the client's address and port, and our port, as they stand in its packets.
type flow [8]byte

// A stream is a parked connection. One thread owns it.
type stream struct {
	*slot
	cipher cipher.AEAD
	iv     [12]byte
	flow   flow
	scale  uint8
	tries  uint8  // of the oldest outstanding entry
	seq    uint32 // at which the log's first byte would have gone out
	record uint64 // the number that the log's first entry would have had
	next   int    // the first entry that has never been sent
	repair uint32 // when the oldest outstanding entry goes again, in ms
}

// origin is what all frames share: both hardware addresses, and our own address.
type origin struct {
	hop     udp.Hop
	address [4]byte
}

// These are places in a frame.
const (
	ipAt, tcpAt, optionsAt, dataAt = 14, 34, 54, 66

	lengthAt, sourceAt, destinationAt    = ipAt + 2, ipAt + 12, ipAt + 16
	seqAt, ackAt, flagsAt, windowAt      = tcpAt + 4, tcpAt + 8, tcpAt + 13, tcpAt + 14
	timestamps, timestampAt, protocolTCP = 0x0101080a, optionsAt + 4, 6
)

// appendFrame appends the segment that carries one entry of the log. nonce is scratch space.
func (s *stream) appendFrame(b []byte, from *origin, l log, index int, now uint32, nonce *[12]byte) []byte {
	const pushAndAck, dontFragment, hopLimit = 0x18, 0x40, 64
	order, e := binary.BigEndian, &l[index]
	size := uint16(e.end - e.start)
	b = append(append(b, from.hop[:]...), 0x08, 0x00, 0x45, 0)
	b = order.AppendUint16(b, dataAt-ipAt+size)
	b = append(b, 0, 0, dontFragment, 0, hopLimit, protocolTCP, 0, 0)
	b = append(append(b, from.address[:]...), s.flow[:4]...)
	order.PutUint16(b[ipAt+10:], udp.Checksum(b[ipAt:], 0))

	b = append(b, s.flow[6], s.flow[7], s.flow[4], s.flow[5])
	b = order.AppendUint32(order.AppendUint32(b, s.seq+e.start), s.expects)
	b = append(b, (dataAt-tcpAt)<<2, pushAndAck, 0x10, 0, 0, 0, 0, 0)
	b = order.AppendUint32(order.AppendUint32(order.AppendUint32(b, timestamps), now), s.stamp.Load())

	b = order.AppendUint16(append(b, 23, 3, 3), size-5)
	*nonce = s.iv
	order.PutUint64(nonce[4:], order.Uint64(nonce[4:])^(s.record+uint64(index)))
	b = s.cipher.Seal(b, nonce[:], e.text, b[dataAt:])
	order.PutUint16(b[tcpAt+16:], udp.Checksum(b[sourceAt:], uint64(protocolTCP+len(b)-tcpAt)))
	return b
}
