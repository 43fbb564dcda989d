package draws

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A commit may wait for days, and its organiser may put the plan that counts in its file meanwhile.
func TestACommitThatLosesRemovesOnlyItsOwnPlan(t *testing.T) {
	start := time.Now().Add(-time.Hour).Truncate(time.Minute)
	n := chaintest.New(1, 4, spec.Params{StartMS: start.UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 2})
	chain, organiser := n.Reader(), draw.NewOrganiser()
	planOf := func(names string) *draw.Plan {
		list := chaintest.Must(draw.ReadList(strings.NewReader(names), draw.Layout{Format: draw.Text}))
		terms := draw.Terms{Rules: draw.Rules{Method: draw.Shuffle}, Closes: start.Add(time.Minute)}
		return chaintest.Must(organiser.Plan(chain, terms, list))
	}
	loser, winner := planOf("Ann\nBo\n"), planOf("Ann\nBo\nCy\n")
	c := registered(t, n, organiser, winner, 0)

	for held, stays := range map[*draw.Plan]bool{loser: false, winner: true} {
		f := commitFlags{out: filepath.Join(t.TempDir(), "plan.json")}
		chaintest.Must(0, f.write(held))
		if err := f.send(t.Context(), c, organiser, loser, io.Discard); !strings.Contains(fmt.Sprint(err), draw.ErrRival.Error()) {
			t.Fatalf("got %v", err)
		}
		if _, err := os.Stat(f.out); errors.Is(err, os.ErrNotExist) == stays {
			t.Errorf("the plan of %d entrants should stay: %v, but: %v", held.Entrants.Count, stays, err)
		}
	}
}

// registered returns a client whose mirror has a plan so many blocks into its window.
func registered(t *testing.T, n *chaintest.Network, organiser *draw.Organiser, plan *draw.Plan, late uint64) *client.Client {
	id := registry.ID(plan.ID())
	height := id.FirstHeight(n.Params) + late
	n.Register(height, chaintest.Must(registry.ParseSigned(chaintest.Must(organiser.Sign(plan))))...)
	stamp, lineage := n.Stamp(id, height).Bytes(), n.LineageJSON(1, true)
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/lineage") {
			_, _ = w.Write(lineage)
		} else {
			fmt.Fprintf(w, `{"stamp":"%x"}`, stamp)
		}
	}))
	t.Cleanup(mirror.Close)
	return chaintest.Must(client.New(n.Reader(), []string{mirror.URL}))
}

func TestACommitFailsIfItsStampShowsThatTheDrawHadClosed(t *testing.T) {
	for _, c := range []struct {
		blocksLate       uint64
		toPublish, fails bool
	}{{0, true, false}, {12, true, true}, {12, false, false}} {
		start, organiser := time.Now().Add(-time.Hour).Truncate(time.Minute), draw.NewOrganiser()
		n := chaintest.New(1, 4, spec.Params{StartMS: start.UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 1, LookaheadMS: 10_000})
		dice := draw.Rules{Method: draw.Integers, Count: 1, Range: &draw.Range{Min: 1, Max: 6}}
		plan := chaintest.Must(organiser.Plan(n.Reader(), draw.Terms{Rules: dice, Closes: start}, nil))
		f := commitFlags{toPublish: c.toPublish}
		err := f.send(t.Context(), registered(t, n, organiser, plan, c.blocksLate), organiser, plan, io.Discard)
		if (err != nil) != c.fails || (c.fails && !strings.Contains(err.Error(), "had closed before it was made")) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
