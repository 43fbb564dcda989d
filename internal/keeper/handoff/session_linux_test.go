package handoff

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// dialKeeper begins a session with one that does some thing about the first offer.
func dialKeeper(t *testing.T, version uint32, answer func(conn net.Conn, id uint64)) (*Session, error) {
	path := fmt.Sprint("@handoff", os.Getpid(), t.Name())
	l := chaintest.Must(net.Listen(Network, path))
	t.Cleanup(func() { l.Close() })
	go func() {
		conn, buffer := chaintest.Must(l.Accept()), make([]byte, MaxMessage)
		defer conn.Close()
		conn.Read(buffer)
		conn.Write(Encode(&Welcome{Version: version}))
		if n, err := conn.Read(buffer); err == nil {
			answer(conn, chaintest.Must(Decode(buffer[:n], new(Offer))).(*Offer).ID)
		}
	}()
	return Dial(t.Context(), path, Hello{})
}

func TestOnlyAClearRefusalOfThatOfferCounts(t *testing.T) {
	for name, answer := range map[string]func(net.Conn, uint64){
		"refusal":           func(c net.Conn, id uint64) { c.Write(Encode(&Answer{id, true})) },
		"acceptance":        func(c net.Conn, id uint64) { c.Write(Encode(&Answer{id, false})) },
		"another's refusal": func(c net.Conn, id uint64) { c.Write(Encode(&Answer{id + 1, true})) },
		"a longer refusal":  func(c net.Conn, id uint64) { c.Write(append(Encode(&Answer{id, true}), 0)) },
		"death":             func(net.Conn, uint64) {},
		"silence":           func(c net.Conn, _ uint64) { c.Read(make([]byte, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			s, by := chaintest.Must(dialKeeper(t, Version, answer)), time.Now().Add(time.Hour)
			defer s.Close()
			if refused := s.Offer(0, Offer{}, by); refused != (name == "refusal") {
				t.Errorf("refused: %v", refused)
			} else if <-s.Ended(); !s.Offer(0, Offer{}, by) {
				t.Error("an offer that was never sent has cost its stream")
			}
		})
	}
}

func TestAKeeperOfAnotherVersionGetsNoSession(t *testing.T) {
	if _, err := dialKeeper(t, Version+1, nil); err == nil {
		t.Error("it has one")
	}
}
