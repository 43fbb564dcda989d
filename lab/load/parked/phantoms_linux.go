package parked

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/lab/load"
)

// An active phantom stands in for the client whose address is its index, from the keeper's first frame on.
type phantom struct {
	heard   atomic.Int64 // when the last copy of a round came in order, by the monotonic clock
	expects uint32       // 0 until its first frame
	active  atomic.Uint32
}

type phantoms []phantom

// attachPhantoms activates none. A program on the far side also gives it receiving threads of its own.
func (c *Cable) attachPhantoms(count, copySize int, loss float64) (phantoms, link.Link, error) {
	const size = int(unsafe.Sizeof(phantom{}))
	array, err := ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Array, KeySize: 4, ValueSize: uint32(size), MaxEntries: uint32(count), Flags: unix.BPF_F_MMAPABLE,
	})
	if err != nil {
		return nil, nil, err
	}
	defer array.Close()
	memory, err := unix.Mmap(array.FD(), 0, count*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.XDP, Instructions: phantomCode(array, copySize, loss)})
	if err != nil {
		return nil, nil, err
	}
	defer program.Close()
	attached, err := c.Far.attach(func(device int) (link.Link, error) {
		return link.AttachXDP(link.XDPOptions{Program: program, Interface: device, Flags: link.XDPDriverMode})
	})
	return unsafe.Slice((*phantom)(unsafe.Pointer(&memory[0])), count), attached, err
}

// phantomCode notes when a segment came, and turns it into its acknowledgement. It knows a copy by its size.
// R6 is the frame, R7 the context, R8 the phantom, and R9 the length of the data.
func phantomCode(array *ebpf.Map, copySize int, loss float64) (code asm.Instructions) {
	const (
		drop, pass, bounce                                     = 1, 2, 3
		ipAt, lengthAt, sourceAt, destinationAt, tcpAt, dataAt = 14, 16, 26, 30, 34, 66
		seqAt, ackAt, recordOverhead                           = tcpAt + 4, tcpAt + 8, 22
		idAt, windowAt, keepersWindow                          = ipAt + 4, tcpAt + 14, 4096
		moreDigits                                             = 4
		heard, expects, active                                 = 0, 8, 12
	)
	add := func(more ...asm.Instruction) { code = append(code, more...) }
	number := func(into asm.Register, at int16, size asm.Size) {
		add(asm.LoadMem(into, asm.R6, at, size), asm.HostTo(asm.BE, into, size))
	}
	add(asm.Mov.Reg(asm.R7, asm.R1), asm.LoadMem(asm.R6, asm.R1, 0, asm.Word), asm.LoadMem(asm.R3, asm.R1, 4, asm.Word),
		asm.Mov.Reg(asm.R2, asm.R6), asm.Add.Imm(asm.R2, dataAt), asm.JGT.Reg(asm.R2, asm.R3, "pass"))
	number(asm.R2, ipAt-2, asm.Half)
	add(asm.JNE.Imm(asm.R2, 0x0800, "pass"))
	number(asm.R2, idAt, asm.Half) // the mirror's kernel counts these, and has other windows
	number(asm.R3, windowAt, asm.Half)
	add(asm.JNE.Imm(asm.R2, 0, "pass"), asm.JNE.Imm(asm.R3, keepersWindow, "pass"))
	number(asm.R2, destinationAt, asm.Word)
	add(asm.Sub.Imm(asm.R2, firstAddress), asm.StoreMem(asm.RFP, -8, asm.R2, asm.Word), asm.LoadMapPtr(asm.R1, array.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -8), asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "pass"),
		asm.Mov.Reg(asm.R8, asm.R0), asm.LoadMem(asm.R2, asm.R8, active, asm.Word), asm.JEq.Imm(asm.R2, 0, "pass"))
	add(chance(loss, "drop")...)

	number(asm.R9, lengthAt, asm.Half)
	number(asm.R2, seqAt, asm.Word)
	add(asm.Sub.Imm(asm.R9, dataAt-ipAt), asm.JEq.Imm(asm.R9, 0, "drop"), asm.LoadMem(asm.R3, asm.R8, expects, asm.Word),
		asm.JEq.Imm(asm.R3, 0, "take"), asm.JNE.Reg(asm.R2, asm.R3, "answer"),
		asm.Add.Reg(asm.R2, asm.R9).WithSymbol("take"), asm.StoreMem(asm.R8, expects, asm.R2, asm.Word),
		asm.JLT.Imm(asm.R9, int32(copySize+recordOverhead), "answer"),
		asm.JGT.Imm(asm.R9, int32(copySize+recordOverhead+moreDigits), "answer"),
		asm.FnKtimeGetNs.Call(), asm.StoreMem(asm.R8, heard, asm.R0, asm.DWord))

	add(asm.LoadMem(asm.R2, asm.R6, ackAt, asm.Word).WithSymbol("answer"), asm.StoreMem(asm.R6, seqAt, asm.R2, asm.Word),
		asm.LoadMem(asm.R2, asm.R8, expects, asm.Word), asm.HostTo(asm.BE, asm.R2, asm.Word),
		asm.StoreMem(asm.R6, ackAt, asm.R2, asm.Word), asm.StoreImm(asm.R6, lengthAt, (dataAt-ipAt)<<8, asm.Half))
	for _, pair := range [][2]int16{{sourceAt, destinationAt}, {sourceAt + 2, destinationAt + 2}, {tcpAt, tcpAt + 2}} {
		add(asm.LoadMem(asm.R2, asm.R6, pair[0], asm.Half), asm.LoadMem(asm.R3, asm.R6, pair[1], asm.Half),
			asm.StoreMem(asm.R6, pair[0], asm.R3, asm.Half), asm.StoreMem(asm.R6, pair[1], asm.R2, asm.Half))
	}
	add(chance(loss, "drop")...)
	add(asm.Mov.Reg(asm.R1, asm.R7), asm.Mov.Imm(asm.R2, 0), asm.Sub.Reg(asm.R2, asm.R9), asm.FnXdpAdjustTail.Call(),
		asm.Mov.Imm(asm.R0, bounce), asm.Return(), asm.Mov.Imm(asm.R0, drop).WithSymbol("drop"), asm.Return(),
		asm.Mov.Imm(asm.R0, pass).WithSymbol("pass"), asm.Return())
	return code
}

// count adds the lags of one round. A copy that has not come by now counts as infinite.
func (all phantoms) count(lags *load.Histogram, due time.Time) {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // that clock exists
	dueAt := time.Duration(now.Nano()) - time.Since(due)
	for i := range all {
		lag := time.Duration(all[i].heard.Load()) - dueAt
		if lag < 0 {
			lag = load.Forever
		}
		lags.Add(lag)
	}
}
