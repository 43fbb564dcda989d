package main

import (
	"math/bits"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// The verdicts of an XDP program.
const drop, pass, bounce = 1, 2, 3

// A filter takes the packets of parked streams away from the kernel, and notes their acknowledgements.
type filter struct {
	flows   *ebpf.Map // from a flow to its slot's index
	slots   []slot
	program *ebpf.Program
}

func newFilter(places int) *filter {
	flows := must(ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Hash, KeySize: 8, ValueSize: 4, MaxEntries: uint32(places)}))
	array, slots := sharedArray[slot](places)
	return &filter{flows, slots, load(filterCode(flows, array))}
}

// sharedArray returns an array of the kernel's, and its memory.
func sharedArray[T any](count int) (*ebpf.Map, []T) {
	size := int(unsafe.Sizeof(*new(T)))
	array := must(ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Array, KeySize: 4, ValueSize: uint32(size), MaxEntries: uint32(count), Flags: unix.BPF_F_MMAPABLE,
	}))
	memory := must(unix.Mmap(array.FD(), 0, count*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE))
	return array, unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count)
}

func load(code asm.Instructions) *ebpf.Program {
	return must(ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.XDP, Instructions: code, License: "Dual MIT/GPL"}))
}

// code collects a program, in which R6 points at the frame and R9 at its end.
type code asm.Instructions

func (c *code) add(more ...asm.Instruction) { *c = append(*c, more...) }

// needs jumps if the frame is shorter than a length.
func (c *code) needs(length int32, otherwise string) {
	c.add(asm.Mov.Reg(asm.R2, asm.R6), asm.Add.Imm(asm.R2, length), asm.JGT.Reg(asm.R2, asm.R9, otherwise))
}

// number reads a big-endian number from the frame.
func (c *code) number(into asm.Register, at int16, size asm.Size) {
	c.add(asm.LoadMem(into, asm.R6, at, size))
	if size != asm.Byte {
		c.add(asm.HostTo(asm.BE, into, size))
	}
}

// lookUp leaves in R0 a map's value for the key at the top of the stack.
func (c *code) lookUp(m *ebpf.Map, otherwise string) {
	c.add(asm.LoadMapPtr(asm.R1, m.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -8),
		asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, otherwise))
}

// filterCode heeds only the client's exact sequence number, and only acknowledgements of what is outstanding.
// An exact FIN, reset or data ends a stream. Its packets then pass to the kernel, which has no socket and resets them.
func filterCode(flows, slots *ebpf.Map) asm.Instructions {
	const fin, syn, reset = 1, 2, 4
	var s slot
	acked, sent, expects := int16(unsafe.Offsetof(s.acked)), int16(unsafe.Offsetof(s.sent)), int16(unsafe.Offsetof(s.expects))
	stamp, window, ended := int16(unsafe.Offsetof(s.stamp)), int16(unsafe.Offsetof(s.window)), int16(unsafe.Offsetof(s.ended))

	c := code{asm.LoadMem(asm.R6, asm.R1, 0, asm.Word), asm.LoadMem(asm.R9, asm.R1, 4, asm.Word)}
	c.needs(optionsAt, "pass")
	for _, is := range [][2]int32{{ipAt - 2, 0x08}, {ipAt - 1, 0}, {ipAt, 0x45}, {ipAt + 9, protocolTCP}} {
		c.add(asm.LoadMem(asm.R2, asm.R6, int16(is[0]), asm.Byte), asm.JNE.Imm(asm.R2, is[1], "pass"))
	}
	c.add(asm.LoadMem(asm.R2, asm.R6, sourceAt, asm.Word), asm.StoreMem(asm.RFP, -8, asm.R2, asm.Word),
		asm.LoadMem(asm.R2, asm.R6, tcpAt, asm.Word), asm.StoreMem(asm.RFP, -4, asm.R2, asm.Word))
	c.lookUp(flows, "pass")
	c.add(asm.LoadMem(asm.R2, asm.R0, 0, asm.Word), asm.StoreMem(asm.RFP, -8, asm.R2, asm.Word))
	c.lookUp(slots, "pass")
	c.add(asm.LoadMem(asm.R2, asm.R0, ended, asm.Word), asm.JNE.Imm(asm.R2, 0, "pass"))

	c.number(asm.R2, seqAt, asm.Word)
	c.number(asm.R7, flagsAt, asm.Byte)
	c.add(asm.LoadMem(asm.R3, asm.R0, expects, asm.Word), asm.JNE.Reg(asm.R2, asm.R3, "drop"),
		asm.JSet.Imm(asm.R7, syn, "drop"), asm.JSet.Imm(asm.R7, fin|reset, "end"))
	c.number(asm.R2, lengthAt, asm.Half)
	c.number(asm.R3, flagsAt-1, asm.Byte)
	c.add(asm.RSh.Imm(asm.R3, 4), asm.LSh.Imm(asm.R3, 2), asm.Add.Imm(asm.R3, tcpAt-ipAt), asm.JNE.Reg(asm.R2, asm.R3, "end"))

	c.number(asm.R2, ackAt, asm.Word)
	c.add(asm.LoadMem(asm.R3, asm.R0, acked, asm.Word), asm.LoadMem(asm.R4, asm.R0, sent, asm.Word),
		asm.Mov.Reg(asm.R5, asm.R2), asm.Sub.Reg32(asm.R5, asm.R3), asm.Sub.Reg32(asm.R4, asm.R3),
		asm.JGT.Reg(asm.R5, asm.R4, "drop"), asm.StoreMem(asm.R0, acked, asm.R2, asm.Word))
	c.number(asm.R2, windowAt, asm.Half)
	c.add(asm.StoreMem(asm.R0, window, asm.R2, asm.Word))
	c.needs(dataAt, "drop")
	c.add(asm.LoadMem(asm.R2, asm.R6, optionsAt, asm.Word), asm.JNE.Imm(asm.R2, int32(bits.ReverseBytes32(timestamps)), "drop"))
	c.number(asm.R2, timestampAt, asm.Word)
	c.add(asm.StoreMem(asm.R0, stamp, asm.R2, asm.Word),
		asm.Mov.Imm(asm.R0, drop).WithSymbol("drop"), asm.Return(),
		asm.StoreImm(asm.R0, ended, 1, asm.Word).WithSymbol("end"),
		asm.Mov.Imm(asm.R0, pass).WithSymbol("pass"), asm.Return())
	return asm.Instructions(c)
}
