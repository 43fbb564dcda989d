package reveal

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/phases"
)

// The machine drops what is no point, without blame, and takes that member's share when it comes.
func TestNonsenseSentEarlyHidesNoLateShare(t *testing.T) {
	w := bubbleWorld()
	synctest.Test(t, func(t *testing.T) {
		lines := make(logLines, 1)
		notes := phases.New(phases.Config{
			Chain: w.Chain, Newest: 4, Now: time.Now, Log: slog.New(slog.NewTextHandler(lines, nil)),
			Others: func(uint64) map[int]string { return map[int]string{1: "sly"} },
		})
		go notes.Run(t.Context())
		s := New(Config{Chain: w.Chain, Store: newCluster(t, 0).hosts[0].store, Now: time.Now, Notes: notes})
		s.Deliver(t.Context(), 1, &wire.RevealedShares{First: 5, Points: make([]byte, Pipeline*curve.WideG1Size)}, 0)
		time.Sleep(time.Until(w.Due(5)))
		notes.Released(5, 5, time.Now(), true)
		time.Sleep(1500 * time.Millisecond)
		s.Deliver(t.Context(), 1, &wire.RevealedShares{First: 5, Points: appendShare(nil, w.share(5, 1))}, 0)
		notes.Stored(5)
		notes.Served(5, 0)
		if line := <-lines; !strings.Contains(line, "last=[sly]") {
			t.Error(line)
		}
	})
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) { l <- string(line); return len(line), nil }
