package loss

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// lost has the kernel judge packets that are sent nowhere, and counts those that it would drop.
func lost(t *testing.T, c Config, count int, packet func(i int) []byte) (dropped int) {
	c.FirstPort, c.LastPort = 7100, 7200
	program, err := c.load()
	if errors.Is(err, os.ErrPermission) || errors.Is(err, ebpf.ErrNotSupported) {
		t.Skip("this needs root:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	defer program.Close()
	for i := range count {
		verdict, err := program.Run(&ebpf.RunOptions{Data: packet(i)})
		if err != nil {
			t.Fatal(err)
		} else if verdict == drop {
			dropped++
		}
	}
	return dropped
}

func frame(kind byte, from, to uint32, fromPort, toPort uint16) []byte {
	b := make([]byte, 14+20+20)
	b[12], b[14], b[14+9] = 8, 0x45, kind
	binary.BigEndian.PutUint32(b[14+12:], from)
	binary.BigEndian.PutUint32(b[14+16:], to)
	binary.BigEndian.PutUint16(b[14+20:], fromPort)
	binary.BigEndian.PutUint16(b[14+22:], toPort)
	return b
}

func TestOnlyTheListedPortsOfTCPLosePackets(t *testing.T) {
	for _, c := range []struct {
		kind     byte
		from, to uint16
		want     int
	}{
		{unix.IPPROTO_TCP, 7100, 40000, 1}, {unix.IPPROTO_TCP, 40000, 7200, 1},
		{unix.IPPROTO_TCP, 7099, 7201, 0}, {unix.IPPROTO_UDP, 7100, 7100, 0},
	} {
		if got := lost(t, Config{Share: 1}, 1, func(int) []byte { return frame(c.kind, 1, 2, c.from, c.to) }); got != c.want {
			t.Errorf("%+v lost %d", c, got)
		}
	}
}

// The bounds are nine standard deviations away.
func TestTheShareIsLostSinglyAndInBursts(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour // so that the test sees one slot of time
	for _, burst := range []time.Duration{0, century} {
		between := func(i int) []byte { return frame(unix.IPPROTO_TCP, uint32(2*i), uint32(2*i+1), 7100, 1) }
		if got := lost(t, Config{Share: 0.02, Burst: burst}, 50000, between); got < 720 || got > 1280 {
			t.Errorf("with bursts of %v, %d of 50,000 were lost", burst, got)
		}
	}
	for machine := range uint32(50) {
		one := func(int) []byte { return frame(unix.IPPROTO_TCP, machine, 99, 7100, 1) }
		if got := lost(t, Config{Share: 0.5, Burst: century}, 20, one); got != 0 && got != 20 {
			t.Errorf("a burst took %d packets of 20", got)
		}
	}
}
