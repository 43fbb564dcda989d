package keeper

import (
	"net/netip"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/lease/udp"
)

// A slot is what the kernel program and the sweep share about a stream. Numbers are in the host's order.
type slot struct {
	acked   atomic.Uint32 // the program writes it
	sent    atomic.Uint32 // the sweep writes it, before the frame
	expects atomic.Uint32 // the client's next sequence number
	stamp   atomic.Uint32 // the client's last timestamp
	window  atomic.Uint32 // as the client last gave it, unscaled
	ended   atomic.Uint32 // by the client
}

// A flow names a connection as its client's packets do. IPv4 leaves the end of the addresses zero.
type flow struct {
	Ports     [4]byte
	Addresses [32]byte
}

func flowOf(local, remote netip.AddrPort) (f flow) {
	order.PutUint16(f.Ports[:], remote.Port())
	order.PutUint16(f.Ports[2:], local.Port())
	copy(f.Addresses[:], append(remote.Addr().AsSlice(), local.Addr().AsSlice()...))
	return f
}

// A stream is a parked connection: a position in the log. The zero value is none.
type stream struct {
	sealer
	flow   flow
	size   uint8 // of an address
	scale  uint8 // of the client's window
	stamps bool
	tries  uint8 // repairs of the oldest outstanding entry

	clock  uint32 // the connection's timestamp at the keeper's start
	seq    uint32 // at which the log's first byte would have gone out
	record uint64 // the number that the log's first entry would have had

	lacks    uint64 // the first entry that the client has not acknowledged whole
	next     uint64 // the first that has never been sent
	pause    time.Duration
	repairAt time.Duration
}

func (s *stream) client() netip.Addr {
	address, _ := netip.AddrFromSlice(s.flow.Addresses[:s.size])
	return address
}

const (
	protocolTCP = 6
	tcpHeader   = 20
	timestamps  = 0x0101080a // the start of that option, after two bytes of padding
	stampsSize  = 12

	flagFin, flagSyn, flagReset, flagPush, flagAck = 1, 2, 4, 8, 16
)

// beginSegment appends a frame's headers, for a length of data. It returns where the segment begins.
func (s *stream) beginSegment(b []byte, hop *udp.Hop, shared *slot, seq uint32, flags byte, length int,
	now time.Duration,
) (_ []byte, start int) {
	const window = 4096 // enough for a client to say that it is leaving
	header, f := tcpHeader, &s.flow
	if s.stamps {
		header += stampsSize
	}
	b = udp.AppendHeaders(b, hop, protocolTCP, f.Addresses[s.size:2*s.size], f.Addresses[:s.size], header+length)
	start = len(b)
	b = append(b, f.Ports[2], f.Ports[3], f.Ports[0], f.Ports[1])
	b = order.AppendUint32(order.AppendUint32(b, seq), shared.expects.Load())
	b = append(b, byte(header<<2), flags, window>>8, 0, 0, 0, 0, 0)
	if s.stamps {
		b = order.AppendUint32(order.AppendUint32(b, timestamps), s.clock+uint32(now.Milliseconds()))
		b = order.AppendUint32(b, shared.stamp.Load())
	}
	return b, start
}

func (s *stream) endSegment(b []byte, start int) []byte {
	order.PutUint16(b[start+16:], udp.Checksum(b[start-2*int(s.size):], uint64(protocolTCP+len(b)-start)))
	return b
}
