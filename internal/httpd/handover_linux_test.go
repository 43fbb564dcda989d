package httpd

import (
	"bytes"
	"io"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/keeper/handoff"
)

func TestTLSWritesAgainOnlyAfterARefusal(t *testing.T) {
	for _, refused := range []bool{true, false} {
		s := startServer(t, "TLS", func(s *testServer) {
			s.HandsOver = true
			s.hook = func(c *Conn) {
				c.BeginStream(false, NewPiece([]byte("before;")), "")
				offered := false
				ours := c.HandOver(time.Now().Add(time.Minute), func(_ int, keys handoff.Keys) bool {
					offered = keys.Records > 0 && len(keys.Last) > 0 && keys.Secret != [32]byte{}
					if _, err := c.underTLS.Write([]byte{23, 3, 3, 0, 0}); err != errCutOff {
						t.Error("a record could be written during the offer")
					}
					return refused
				})
				if _, err := c.stream.Write([]byte("after;")); !offered || ours != refused || (err == nil) != refused {
					t.Errorf("offered: %v; refused: %v; ours: %v; a write: %v", offered, refused, ours, err)
				}
			}
		})
		got, _ := io.ReadAll(s.dial().ask("/").in)
		if !bytes.Contains(got, []byte("before;")) || bytes.Contains(got, []byte("after;")) != refused {
			t.Errorf("refused: %v; the client got %q", refused, got)
		}
	}
}

func TestAStreamThatStaysIsOfferedEverMoreRarely(t *testing.T) {
	for way, want := range map[string]int{"TLS": 12, "plain": 0, "TLS unpolled": 0} {
		offers := make(chan bool, 64)
		s := startServer(t, way, func(s *testServer) {
			s.HandsOver = true
			s.hook = func(c *Conn) {
				c.BeginStream(false, NewPiece([]byte("x")), "")
				for range 255 { // after 1, 2, 4, 8 and 16 events, and then after each 32
					c.HandOver(time.Now().Add(time.Minute), func(int, handoff.Keys) bool { offers <- true; return true })
				}
			}
		})
		if io.ReadAll(s.dial().ask("/").in); len(offers) != want {
			t.Errorf("%s: %d offers", way, len(offers))
		}
	}
}
