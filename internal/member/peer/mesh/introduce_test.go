package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// outsider is a member's key with no mesh running.
func (w *wires) outsider(self int, log io.Writer) *Mesh {
	return chaintest.Must(New(Config{Chain: four().Chain, Self: self, Key: four().Keys[self].Link, Dial: w.dial, Log: slog.New(slog.NewTextHandler(log, nil)),
		Deliver: func(context.Context, int, Lane, []byte) error { return nil },
		Linked:  func(context.Context, int) {}, Answer: func([]byte) []byte { return nil },
	}))
}

func TestBothEndsKnowThatTheGenesisDiffers(t *testing.T) {
	other := chaintest.New(1, 4, spec.Params{StartMS: 1})
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.start(other.Chain, 1, four().Keys[1].Link)
		settle()
		if why := fmt.Sprint(a.Refused(1), b.Refused(0)); !strings.Contains(why, other.Hash().String()) || !strings.Contains(why, four().Hash().String()) {
			t.Errorf("the reasons are %s", why)
		}
	})
}

func TestALaterReleaseIsRefusedByNameAndSeldomLogged(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		var log bytes.Buffer
		m, p := w.outsider(1, &log), newPort()
		m.Listener, w.ports[1] = p, p
		go m.Run(t.Context())
		outsider := w.outsider(0, io.Discard)
		later := outsider.clientConfig(outsider.peer(1))
		later.NextProtos = []string{"tallyglass/99/anything", "tallyglass/introduction"}
		for range 15 {
			conn := tls.Client(chaintest.Must(w.dial(t.Context(), 1)), later)
			fmt.Fprintf(conn, "%-128s", fmt.Sprintf("wire 99 chain %v time 0\n", four().Hash()))
			if reply, _ := io.ReadAll(conn); !bytes.HasPrefix(reply, fmt.Appendf(nil, "wire %d chain ", version.Wire)) {
				t.Fatalf("the reply is %q", reply)
			}
			time.Sleep(time.Minute)
		}
		want := fmt.Sprintf(`member=%s why="it speaks wire version 99`, four().Members[0].Name)
		if strings.Count(log.String(), want) != 2 || m.Refused(0) != nil {
			t.Errorf("in 15 minutes the log got\n%s", &log)
		}
	})
}

func TestAProbeDisturbsNoLink(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.member(1)
		settle()
		before := b.link(0, Fast)
		for _, pair := range [][2]int{{0, 1}, {1, 0}, {1, 1}} {
			if theirs, _, err := w.outsider(pair[0], io.Discard).Probe(t.Context(), pair[1]); err != nil || theirs.Conflict(four().Chain) != nil {
				t.Errorf("%v: %+v, %v", pair, theirs, err)
			}
		}
		if b.link(0, Fast) != before || a.Refused(1) != nil || b.Refused(0) != nil {
			t.Error("the probe was taken for a link or a refusal")
		}
	})
}
