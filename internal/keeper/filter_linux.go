package keeper

import (
	"encoding/binary"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// A hook is a place in the kernel at which a program can take packets.
type hook struct {
	name       string
	kind       ebpf.ProgramType
	data       int16 // where its context has the frame's start, and then its end
	drop, pass int32
}

var (
	hookXDP = hook{"XDP", ebpf.XDP, 0, 1, 2}
	hookTC  = hook{"tc", ebpf.SchedCLS, 76, 2, -1}
)

// These are places in a frame, and then in a segment.
const (
	typeAt, ipAt = 12, 14

	seqAt, ackAt, sizeAt, flagsAt, windowAt = 4, 8, 12, 13, 14
)

// code collects a program. R6 points into the frame, and R9 at its end.
type code asm.Instructions

func (c *code) add(more ...asm.Instruction) { *c = append(*c, more...) }

// needs jumps if fewer bytes than a length follow R6.
func (c *code) needs(length int32, otherwise string) {
	c.add(asm.Mov.Reg(asm.R2, asm.R6), asm.Add.Imm(asm.R2, length), asm.JGT.Reg(asm.R2, asm.R9, otherwise))
}

// number reads a big-endian number.
func (c *code) number(into asm.Register, at int16, size asm.Size) {
	c.add(asm.LoadMem(into, asm.R6, at, size))
	if size != asm.Byte {
		c.add(asm.HostTo(asm.BE, into, size))
	}
}

// expect jumps unless a number has a value.
func (c *code) expect(at int16, size asm.Size, value int32, otherwise string) {
	c.number(asm.R2, at, size)
	c.add(asm.JNE.Imm(asm.R2, value, otherwise))
}

// keyAt is the place on the stack of a map's key.
const keyAt = -40

// toKey copies words of the frame into the key.
func (c *code) toKey(into, from, length int16) {
	for i := int16(0); i < length; i += 4 {
		c.add(asm.LoadMem(asm.R2, asm.R6, from+i, asm.Word), asm.StoreMem(asm.RFP, keyAt+into+i, asm.R2, asm.Word))
	}
}

// lookUp leaves in R0 a map's value for the key.
func (c *code) lookUp(m *ebpf.Map, otherwise string) {
	c.add(asm.LoadMapPtr(asm.R1, m.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, keyAt),
		asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, otherwise))
}

// findSegment leaves R6 at a frame's TCP header, the segment's length in R8, and its flow as the key.
func (c *code) findSegment(h hook) {
	if h == hookTC { // where the headers may lie outside the part that a program sees
		const headers = ipAt + 40 + tcpHeader + stampsSize
		c.add(asm.Mov.Reg(asm.R6, asm.R1), asm.LoadMem(asm.R2, asm.R1, 0, asm.Word),
			asm.JLE.Imm(asm.R2, headers, "pull"), asm.Mov.Imm(asm.R2, headers),
			asm.FnSkbPullData.Call().WithSymbol("pull"), asm.Mov.Reg(asm.R1, asm.R6))
	}
	c.add(asm.LoadMem(asm.R6, asm.R1, h.data, asm.Word), asm.LoadMem(asm.R9, asm.R1, h.data+4, asm.Word),
		asm.Mov.Imm(asm.R2, 0))
	for at := int16(keyAt); at < 0; at += 8 {
		c.add(asm.StoreMem(asm.RFP, at, asm.R2, asm.DWord))
	}
	c.needs(ipAt+20+tcpHeader, "pass")
	c.expect(typeAt, asm.Half, 0x0800, "IPv6")
	c.expect(ipAt, asm.Byte, 0x45, "pass")
	c.expect(ipAt+9, asm.Byte, protocolTCP, "pass")
	c.toKey(4, ipAt+12, 8)
	c.number(asm.R8, ipAt+2, asm.Half)
	c.add(asm.Sub.Imm(asm.R8, 20), asm.Add.Imm(asm.R6, ipAt+20), asm.Ja.Label("TCP"))

	c.add(asm.JNE.Imm(asm.R2, 0x86dd, "pass").WithSymbol("IPv6"))
	c.needs(ipAt+40+tcpHeader, "pass")
	c.expect(ipAt+6, asm.Byte, protocolTCP, "pass")
	c.toKey(4, ipAt+8, 32)
	c.number(asm.R8, ipAt+4, asm.Half)
	c.add(asm.Add.Imm(asm.R6, ipAt+40))

	c.add(asm.LoadMem(asm.R2, asm.R6, 0, asm.Word).WithSymbol("TCP"), asm.StoreMem(asm.RFP, keyAt, asm.R2, asm.Word))
}

// loadFilter returns the program that takes the packets of parked streams away from the kernel.
//
// It heeds only the client's exact sequence number, and only acknowledgements of what is outstanding. An exact FIN,
// reset or data ends a stream. Its packets then pass to the kernel, which has no socket and resets them. A SYN is
// dropped, and the stream's next frame serves as the challenge of RFC 5961, so a port that is used again recovers.
func loadFilter(h hook, flows, slots *ebpf.Map) (*ebpf.Program, error) {
	var s slot
	acked, sent := int16(unsafe.Offsetof(s.acked)), int16(unsafe.Offsetof(s.sent))
	expects, stamp := int16(unsafe.Offsetof(s.expects)), int16(unsafe.Offsetof(s.stamp))
	window, ended := int16(unsafe.Offsetof(s.window)), int16(unsafe.Offsetof(s.ended))

	var c code
	c.findSegment(h)
	c.lookUp(flows, "pass")
	c.add(asm.LoadMem(asm.R2, asm.R0, 0, asm.Word), asm.StoreMem(asm.RFP, keyAt, asm.R2, asm.Word))
	c.lookUp(slots, "pass")
	c.add(asm.LoadMem(asm.R2, asm.R0, ended, asm.Word), asm.JNE.Imm(asm.R2, 0, "pass"))

	c.number(asm.R2, seqAt, asm.Word)
	c.number(asm.R7, flagsAt, asm.Byte)
	c.add(asm.LoadMem(asm.R3, asm.R0, expects, asm.Word), asm.JNE.Reg(asm.R2, asm.R3, "drop"),
		asm.JSet.Imm(asm.R7, flagSyn, "drop"), asm.JSet.Imm(asm.R7, flagFin|flagReset, "end"),
		asm.And.Imm(asm.R7, flagAck), asm.JEq.Imm(asm.R7, 0, "drop"))
	c.number(asm.R7, sizeAt, asm.Byte)
	c.add(asm.RSh.Imm(asm.R7, 4), asm.LSh.Imm(asm.R7, 2), asm.JNE.Reg(asm.R7, asm.R8, "end"))

	c.number(asm.R2, ackAt, asm.Word)
	c.add(asm.LoadMem(asm.R3, asm.R0, acked, asm.Word), asm.LoadMem(asm.R4, asm.R0, sent, asm.Word),
		asm.Mov.Reg(asm.R5, asm.R2), asm.Sub.Reg32(asm.R5, asm.R3), asm.Sub.Reg32(asm.R4, asm.R3),
		asm.JGT.Reg(asm.R5, asm.R4, "drop"), asm.StoreMem(asm.R0, acked, asm.R2, asm.Word))
	c.number(asm.R2, windowAt, asm.Half)
	c.add(asm.StoreMem(asm.R0, window, asm.R2, asm.Word))
	c.needs(tcpHeader+stampsSize, "drop")
	c.expect(tcpHeader, asm.Word, timestamps, "drop")
	c.number(asm.R2, tcpHeader+4, asm.Word)
	c.add(asm.StoreMem(asm.R0, stamp, asm.R2, asm.Word),
		asm.Mov.Imm(asm.R0, h.drop).WithSymbol("drop"), asm.Return(),
		asm.StoreImm(asm.R0, ended, 1, asm.Word).WithSymbol("end"),
		asm.Mov.Imm(asm.R0, h.pass).WithSymbol("pass"), asm.Return())
	return ebpf.NewProgram(&ebpf.ProgramSpec{Name: "keeper", Type: h.kind, Instructions: asm.Instructions(c)})
}

// flowSize is that of a key.
var flowSize = uint32(binary.Size(flow{}))
