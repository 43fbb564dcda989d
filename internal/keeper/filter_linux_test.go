package keeper

import (
	"errors"
	"net/netip"
	"os/exec"
	"testing"

	"github.com/cilium/ebpf"

	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// needRoot also skips for a root that is confined, as in a container.
func needRoot(t *testing.T) {
	c := new(card)
	defer c.close()
	err := errors.Join(c.makeMaps(1), exec.Command("unshare", "--net", "--mount", "ip", "link", "set", "lo", "up").Run())
	if err != nil {
		t.Skip("it needs root, ip and unshare:", err)
	}
}

// The kernel runs the program on made-up packets. Nothing is sent.
func TestTheKernelProgramHeedsOnlyExactPackets(t *testing.T) {
	needRoot(t)
	const acked, sent, expects = 1<<32 - 100, 200, 7000 // the numbers wrap between the first two
	type packet struct {
		seq, ack    uint32
		flags, data byte
		otherPort   bool

		passes, ends bool
		noted        uint32
	}
	packets := map[string]packet{
		"an acknowledgement":        {seq: expects, ack: sent, flags: flagAck, noted: sent},
		"one of a part":             {seq: expects, ack: 3, flags: flagAck, noted: 3},
		"one with ECN's echo":       {seq: expects, ack: sent, flags: 0x40 | flagAck, noted: sent},
		"one without its flag":      {seq: expects, ack: sent},
		"an old one":                {seq: expects, ack: acked - 1, flags: flagAck},
		"one for what was not sent": {seq: expects, ack: sent + 1, flags: flagAck},
		"an inexact one":            {seq: expects + 1, ack: sent, flags: flagAck},
		"a keep-alive probe":        {seq: expects - 1, ack: sent, flags: flagAck, data: 1},
		"an inexact reset":          {seq: expects + 1, flags: flagReset},
		"an inexact FIN":            {seq: expects + 1, ack: sent, flags: flagFin | flagAck},
		"a SYN":                     {seq: expects, flags: flagSyn},
		"an exact reset":            {seq: expects, flags: flagReset, passes: true, ends: true},
		"a FIN":                     {seq: expects, ack: sent, flags: flagFin | flagAck, passes: true, ends: true},
		"data":                      {seq: expects, ack: sent, flags: flagAck, data: 1, passes: true, ends: true},
		"another connection's":      {seq: expects, flags: flagReset, otherPort: true, passes: true},
	}
	c := new(card)
	defer c.close()
	chaintest.Must(0, c.makeMaps(2))
	shared := &c.slots[1]
	for _, ends := range [][2]string{{"192.0.2.1:443", "10.0.0.1:5"}, {"[2001:db8::1]:443", "[2001:db8:1::1]:5"}} {
		local, remote := netip.MustParseAddrPort(ends[0]), netip.MustParseAddrPort(ends[1])
		chaintest.Must(0, c.add(flowOf(local, remote), 1))
		for _, h := range []hook{hookXDP, hookTC} {
			program := chaintest.Must(loadFilter(h, c.flows, c.array))
			defer program.Close()
			for name, p := range packets {
				*shared = slot{}
				shared.acked.Store(acked)
				shared.sent.Store(sent)
				shared.expects.Store(expects)
				client, theirs := stream{flow: flowOf(remote, local), size: uint8(local.Addr().BitLen() / 8), stamps: true, clock: 9}, slot{}
				if theirs.expects.Store(p.ack); p.otherPort {
					client.flow.Ports[3]++
				}
				frame, _ := client.beginSegment(nil, new(udp.Hop), &theirs, p.seq, p.flags, int(p.data), 0)
				verdict := int32(chaintest.Must(program.Run(&ebpf.RunOptions{Data: append(frame, make([]byte, p.data)...)})))
				isNoted := shared.acked.Load() == p.noted && shared.stamp.Load() == 9 && shared.window.Load() == 4096
				isUntouched := shared.acked.Load() == acked && shared.stamp.Load() == 0 && shared.window.Load() == 0
				if verdict != map[bool]int32{true: h.pass, false: h.drop}[p.passes] || (shared.ended.Load() != 0) != p.ends ||
					(p.noted != 0 && !isNoted) || (p.noted == 0 && !isUntouched) {
					t.Errorf("%s, from %v at %s: verdict %d, noted %d", name, remote, h.name, verdict, shared.acked.Load())
				}
			}
		}
	}
}
