package lessor

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// Nobody else is on this subnet. Both ends of its cable are in the test's own namespace.
const emptySubnet = `link set lo up
link add near type veth peer name far
address add 192.0.2.1/24 dev near
link set near up
link set far up
`

// The kernel keeps a datagram for an absent neighbour while it calls for that, and charges it to the sender's socket.
func TestAsksInTheNameOfAnAbsentNeighbourHoldUpNoCopy(t *testing.T) {
	copiesOutlast(t, func() {
		forging := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_IP, syscall.IP_TRANSPARENT, 1) })
		}}
		for _, absent := range []string{"192.0.2.7:4000", "192.0.2.8:4000", "192.0.2.9:4000"} {
			forger := chaintest.Must(forging.ListenPacket(t.Context(), "udp4", absent))
			for range 150 {
				chaintest.Must(forger.WriteTo(lease.NewHolder(network().Hash()).Ask(lease.Release()), mirror))
				time.Sleep(time.Millisecond) // or a small buffer would drop some
			}
		}
	})
}

func TestANeighbourWhoLeavesHoldsUpNoCopy(t *testing.T) {
	// The client's copy can leave before the socket is full. The stall then shows at its renewal.
	if known.Bug(t, "LS1", "the (next round|renewal) did not come") {
		return
	}
	copiesOutlast(t, func() {
		for _, neighbour := range []net.IP{{192, 0, 2, 7}, {192, 0, 2, 8}} {
			ip(fmt.Sprintf("address add %v/32 dev lo\n", neighbour))
			for port := 4000; port < 4300; port++ {
				c := chaintest.Must(net.DialUDP("udp", &net.UDPAddr{IP: neighbour, Port: port}, mirror))
				renew(t, c, lease.NewHolder(network().Hash()), 0, "a neighbour's lease")
			}
		}
		ip("address delete 192.0.2.7/32 dev lo\naddress delete 192.0.2.8/32 dev lo\n")
	})
}

var mirror = &net.UDPAddr{IP: here.AsSlice(), Port: 7000}

func ip(script string) {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin, cmd.Stderr = strings.NewReader(script), os.Stderr
	chaintest.Must(0, cmd.Run())
}

func copiesOutlast(t *testing.T, attack func()) {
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
	ip(emptySubnet)
	// The kernel now calls for a minute, and not for 3 s, so that one burst stands for one every 3 s.
	chaintest.Must(0, os.WriteFile("/proc/sys/net/ipv4/neigh/near/mcast_solicit", []byte("60"), 0))
	s := &shelf{round: 20, changed: make(chan struct{})}
	network().Seal(2) // making it takes seconds, which are not the server's
	go Serve(t.Context(), Config{Chain: network().Chain, Store: s, Port: chaintest.Must(udp.Listen(":7000")),
		CaughtUp: func() bool { return true }})

	c, h := chaintest.Must(net.DialUDP("udp", nil, mirror)), lease.NewHolder(network().Hash())
	renew(t, c, h, 1, "the lease")
	attack()
	s.put(21)
	await(t, c, h, "the next round", func(a lease.Answer) bool { return a.Copy.Number == 21 })
	renew(t, c, h, 1, "the renewal")
}

func renew(t *testing.T, c net.Conn, h *lease.Holder, rank uint8, what string) {
	c.Write(h.Ask(lease.Hold(rank, lease.Term)))
	await(t, c, h, what, func(a lease.Answer) bool { return a.Serial == h.Serial() && a.Outcome == lease.Granted })
}

func await(t *testing.T, c net.Conn, h *lease.Holder, what string, fits func(lease.Answer) bool) {
	c.SetDeadline(time.Now().Add(5 * time.Second))
	for b := make([]byte, lease.MaxSize); ; {
		n, err := c.Read(b)
		if err != nil {
			t.Fatalf("%s did not come: %v", what, err)
		}
		a := chaintest.Must(lease.ParseAnswer(b[:n]))
		if again, ok := h.Take(&a); again != nil {
			c.Write(again)
		} else if ok && fits(a) {
			return
		}
	}
}
