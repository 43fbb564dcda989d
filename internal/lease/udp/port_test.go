package udp

import (
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"
)

// A connected socket takes only what comes from the address that it sent to, as a NAT does.
func TestAnAnswerLeavesFromTheAddressThatWasAsked(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127.0.0.0/8")
	}
	for listen, hosts := range map[string][]string{":0": {"127.0.0.1", "127.0.0.9", "::1"}, "127.0.0.9:0": {"127.0.0.9"}} {
		p, err := Listen(listen)
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		if _, err := Listen(p.address.String()); err == nil {
			t.Errorf("%s was opened twice", p.address)
		}
		r, w := p.NewReader(4), p.NewWriter()
		for _, host := range hosts {
			to := netip.AddrPortFrom(netip.MustParseAddr(host), p.Number())
			c, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
			if err != nil {
				t.Log("this machine has no", host)
				continue
			}
			defer c.Close()
			c.SetDeadline(time.Now().Add(20 * time.Second))
			c.Write([]byte("hello"))
			got, err := r.Read()
			if err != nil || got[0].Local != to.Addr() || got[0].Remote.String() != c.LocalAddr().String() {
				t.Fatalf("%s read %v, %v", to, got, err)
			}
			nowhere := Datagram{Remote: netip.AddrPortFrom(to.Addr(), 0), Local: to.Addr(), Data: []byte("x")}
			unproven := got[0]
			unproven.Unproven = true
			if refused := w.Write([]Datagram{nowhere, got[0], unproven, nowhere, got[0]}); refused != 2 {
				t.Errorf("%s: %d were refused", to, refused)
			}
			for range 3 {
				b := make([]byte, 9)
				if n, err := c.Read(b); string(b[:n]) != "hell" {
					t.Errorf("%s answered %q, %v", to, b[:n], err)
				}
			}
		}
	}
}

func TestClosingEndsARead(t *testing.T) {
	p, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(time.Millisecond, func() { p.Close() })
	if _, err := p.NewReader(4).Read(); err == nil {
		t.Error("a closed port was read")
	}
}
