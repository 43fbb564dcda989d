package loss

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// Start begins to lose packets, until stop is called or the process ends.
func Start(c Config) (stop func(), err error) {
	program, err := c.load()
	if err != nil {
		return nil, fmt.Errorf("losing packets needs root: %w", err)
	}
	defer program.Close() // its link keeps it
	attached, err := link.AttachTCX(link.TCXOptions{Interface: c.Device.Index, Program: program, Attach: ebpf.AttachTCXIngress})
	if err != nil {
		return nil, fmt.Errorf("losing packets at %s: %w", c.Device.Name, err)
	}
	return func() { attached.Close() }, nil
}

// The program copies a packet's IPv4 header and its ports to the stack. These are their places there.
const (
	header      = -24
	protocol    = header + 9
	source      = header + 12
	destination = header + 16
	fromPort    = header + 20
	toPort      = header + 22
)

// The program's verdicts.
const (
	pass = -1
	drop = 2
)

func (c Config) load() (*ebpf.Program, error) {
	ipv4 := int32(binary.NativeEndian.Uint16([]byte{8, 0}))
	copyHeader := asm.Instructions{
		asm.LoadMem(asm.R0, asm.R1, 16, asm.Word), // the field "protocol" of __sk_buff
		asm.JNE.Imm(asm.R0, ipv4, "pass"),
		asm.Mov.Imm(asm.R2, 0),
		asm.Mov.Reg(asm.R3, asm.RFP),
		asm.Add.Imm(asm.R3, header),
		asm.Mov.Imm(asm.R4, -header),
		asm.Mov.Imm(asm.R5, unix.BPF_HDR_START_NET),
		asm.FnSkbLoadBytesRelative.Call(),
		asm.JNE.Imm(asm.R0, 0, "pass"),
		asm.LoadMem(asm.R0, asm.RFP, protocol, asm.Byte),
		asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "pass"),
	}
	draw := asm.Instructions{asm.FnGetPrandomU32.Call().WithSymbol("draw"), dropBelow(c.Share)}
	if c.Burst > 0 {
		slot := asm.Instructions{
			asm.FnKtimeGetTaiNs.Call().WithSymbol("draw"),
			asm.LoadImm(asm.R1, c.Burst.Nanoseconds(), asm.DWord),
			asm.Div.Reg(asm.R0, asm.R1),
			asm.Mov.Reg(asm.R6, asm.R0),
		}
		draw = slices.Concat(slot, c.dropIfCutOff(source), c.dropIfCutOff(destination))
	}
	verdicts := asm.Instructions{
		asm.Mov.Imm(asm.R0, pass).WithSymbol("pass"), asm.Return(),
		asm.Mov.Imm(asm.R0, drop).WithSymbol("drop"), asm.Return(),
	}
	otherPorts := asm.Instructions{asm.Ja.Label("pass")}
	return ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: slices.Concat(
		copyHeader, c.drawIfListed(fromPort), c.drawIfListed(toPort), otherPorts, draw, verdicts)})
}

func (c Config) drawIfListed(port int16) asm.Instructions {
	return asm.Instructions{
		asm.LoadMem(asm.R0, asm.RFP, port, asm.Half),
		asm.HostTo(asm.BE, asm.R0, asm.Half),
		asm.Sub.Imm(asm.R0, int32(c.FirstPort)),
		asm.JLE.Imm(asm.R0, int32(c.LastPort-c.FirstPort), "draw"),
	}
}

// dropIfCutOff hashes an address with the number of the present burst's slot of time, which is in R6.
func (c Config) dropIfCutOff(address int16) asm.Instructions {
	mix := asm.Instructions{
		asm.LoadImm(asm.R1, 0x2545f4914f6cdd1d, asm.DWord),
		asm.Mul.Reg(asm.R0, asm.R1),
		asm.Mov.Reg(asm.R1, asm.R0),
		asm.RSh.Imm(asm.R1, 32),
		asm.Xor.Reg(asm.R0, asm.R1),
	}
	return slices.Concat(
		asm.Instructions{asm.LoadMem(asm.R0, asm.RFP, address, asm.Word)}, mix,
		asm.Instructions{asm.Add.Reg(asm.R0, asm.R6)}, mix, mix,
		asm.Instructions{dropBelow(c.Share / 2)})
}

// dropBelow takes the low 32 bits of R0 for random.
func dropBelow(share float64) asm.Instruction {
	return asm.JLT.Imm32(asm.R0, int32(uint32(share*(1<<32-1))), "drop")
}
