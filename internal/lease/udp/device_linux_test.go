package udp

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The device's cable comes back into the same namespace, so the kernel checks each frame's headers and sums.
const cable = `link set lo up
link add near type veth peer name far address 02:00:00:00:00:02
address add 192.0.2.1/24 dev near
address add 2001:db8::1/64 dev near nodad
link set near up
link set far up
neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev near
neighbour add 2001:db8::2 lladdr 02:00:00:00:00:02 dev near
route add default via 192.0.2.2
route add default via 2001:db8::2
`

func TestADeviceSendsWhatWouldGoToItsGateway(t *testing.T) {
	if os.Getenv("ISOLATED") == "" {
		again := exec.Command(os.Args[0], "-test.run", t.Name())
		again.Env, again.SysProcAttr = append(os.Environ(), "ISOLATED=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if out, err := again.CombinedOutput(); again.Process == nil {
			t.Skip("this needs root:", err)
		} else if err != nil {
			t.Fatalf("%s", out)
		}
		return
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	ip := func(script string) {
		cmd := exec.Command("ip", "-batch", "-")
		cmd.Stdin, cmd.Stderr = strings.NewReader(script), os.Stderr
		check(cmd.Run())
	}
	ip(cable)
	check(os.WriteFile("/proc/sys/net/ipv4/conf/far/accept_local", []byte("1"), 0))
	p, err := Listen(":7000")
	check(err)
	if p.UseDevice("lo") == nil || p.UseDevice("none") == nil {
		t.Error("it took a device that is not Ethernet, or not there")
	}
	check(p.UseDevice("near"))
	p.device.stop() // so that it does not learn that the clients below are local
	ip("address add 198.51.100.7/32 dev far\naddress add 2001:db8:7::7/128 dev far nodad\n")

	w, locals := p.NewWriter(), map[bool]netip.Addr{true: netip.MustParseAddr("192.0.2.1"), false: netip.MustParseAddr("2001:db8::1")}
	for host, crosses := range map[string]bool{"198.51.100.7": true, "2001:db8:7::7": true, "192.0.2.1": false, "2001:db8::1": false, "127.0.0.1": false} {
		to := netip.AddrPortFrom(netip.MustParseAddr(host), 4000)
		c, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(to))
		check(err)
		c.SetDeadline(time.Now().Add(20 * time.Second))
		before := p.device.added()
		for size := 1; size <= 1200; size++ {
			want, got := bytes.Repeat([]byte{0xff, byte(size), 0xfe}, 400)[:size], make([]byte, 1500)
			refused := w.Write([]Datagram{{Remote: to, Local: locals[to.Addr().Is4()], Data: want}})
			n, from, err := c.ReadFromUDPAddrPort(got)
			if check(err); refused > 0 || !bytes.Equal(got[:n], want) || from != netip.AddrPortFrom(locals[to.Addr().Is4()], 7000) {
				t.Fatalf("%v got %d of %d bytes from %v", to, n, size, from)
			}
		}
		if sent := p.device.added() - before; (sent == 1200) != crosses || sent%1200 != 0 {
			t.Errorf("the device sent %d to %v", sent, to)
		}
	}
	check(p.Close())
	if w.Write([]Datagram{{Remote: netip.MustParseAddrPort("198.51.100.7:4000"), Local: locals[true]}}) != 1 {
		t.Error("a closed port sent")
	}
}

func (d *device) added() (sum uint32) {
	for range len(d.rings) {
		ring := <-d.rings
		sum += ring.added
		d.rings <- ring
	}
	return sum
}
