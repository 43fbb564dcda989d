package main

import (
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// A listener is a made-up client. Its address is its index.
type listener struct {
	heard   atomic.Uint64 // when its last new segment came, in ns of the monotonic clock
	expects atomic.Uint32
	_       uint32
}

// crowdCode stands in for the clients, at the far end of a link. It notes when each segment came, and turns it into
// its acknowledgement. Of every million frames it loses some on the way there, and as many on the way back.
func crowdCode(listeners *ebpf.Map, lost int32) asm.Instructions {
	var l listener
	heard, expects := int16(unsafe.Offsetof(l.heard)), int16(unsafe.Offsetof(l.expects))
	c := code{asm.Mov.Reg(asm.R7, asm.R1), asm.LoadMem(asm.R6, asm.R1, 0, asm.Word), asm.LoadMem(asm.R9, asm.R1, 4, asm.Word)}
	lose := func() {
		c.add(asm.FnGetPrandomU32.Call(), asm.Mod.Imm32(asm.R0, 1e6), asm.JLT.Imm(asm.R0, lost, "drop"))
	}
	c.needs(dataAt, "drop")
	lose()
	c.number(asm.R2, destinationAt, asm.Word)
	c.add(asm.StoreMem(asm.RFP, -8, asm.R2, asm.Word))
	c.lookUp(listeners, "drop")
	c.add(asm.Mov.Reg(asm.R8, asm.R0))

	c.number(asm.R2, seqAt, asm.Word)
	c.add(asm.LoadMem(asm.R3, asm.R8, expects, asm.Word), asm.JNE.Reg(asm.R2, asm.R3, "answer"))
	c.number(asm.R2, lengthAt, asm.Half)
	c.add(asm.Add.Reg(asm.R3, asm.R2), asm.Sub.Imm(asm.R3, dataAt-ipAt), asm.StoreMem(asm.R8, expects, asm.R3, asm.Word),
		asm.FnKtimeGetNs.Call(), asm.StoreMem(asm.R8, heard, asm.R0, asm.DWord))

	c.add(asm.LoadMem(asm.R2, asm.R6, ackAt, asm.Word).WithSymbol("answer"), asm.StoreMem(asm.R6, seqAt, asm.R2, asm.Word),
		asm.LoadMem(asm.R2, asm.R8, expects, asm.Word), asm.HostTo(asm.BE, asm.R2, asm.Word), asm.StoreMem(asm.R6, ackAt, asm.R2, asm.Word),
		asm.StoreImm(asm.R6, lengthAt, (dataAt-ipAt)<<8, asm.Half))
	for _, pair := range [][2]int16{{sourceAt, destinationAt}, {sourceAt + 2, destinationAt + 2}, {tcpAt, tcpAt + 2}} {
		c.add(asm.LoadMem(asm.R2, asm.R6, pair[0], asm.Half), asm.LoadMem(asm.R3, asm.R6, pair[1], asm.Half),
			asm.StoreMem(asm.R6, pair[0], asm.R3, asm.Half), asm.StoreMem(asm.R6, pair[1], asm.R2, asm.Half))
	}
	lose()
	c.add(asm.Mov.Reg(asm.R1, asm.R7), asm.Mov.Imm(asm.R2, -(eventSize+recordOverhead)), asm.FnXdpAdjustTail.Call(),
		asm.Mov.Imm(asm.R0, bounce), asm.Return(), asm.Mov.Imm(asm.R0, drop).WithSymbol("drop"), asm.Return())
	return asm.Instructions(c)
}
