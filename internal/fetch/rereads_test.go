package fetch_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// The mirror holds every handover. Its upstream says that it has fewer, so it is read from the start.
func TestAnUpstreamCannotMakeHearingsReadTheLineageAgainAndAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const handovers, hearings = 18, 3
		n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
		for i := range uint64(handovers) {
			n.Change(2+i, spec.Changes{Renewals: n.Renew(2+i, int(i%6))})
		}
		for name, pageAfter := range chaintest.WastefulPages(n) {
			var pages, sent atomic.Int64
			liar := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				page := &spec.Lineage{Total: 1}
				if from, _ := strconv.ParseUint(r.FormValue("from"), 10, 64); from < handovers {
					page = &spec.Lineage{Total: handovers - 1, Handovers: []*spec.Handover{pageAfter(from - 1)}}
					pages.Add(1)
				}
				written, _ := w.Write(page.JSON())
				sent.Add(int64(written))
			}))
			witnesses := fetch.Witnesses(n.Chain, []*upstream.Server{apitest.Upstream(liar.URL)})
			h := fetch.NewHearings(fetch.Verifier{
				Chain: n.Chain, Witnesses: func() []fetch.Witness { return witnesses }, Log: slog.New(slog.DiscardHandler),
			})
			for range hearings {
				_ = h.Hold(t.Context()) // only its cost matters
			}
			h.Close()
			liar.Close()
			// A hearing that lacks confirmations may ask twice.
			if pages.Load() == 0 || pages.Load() > handovers+4*hearings || sent.Load() > hearings*2*spec.MaxLineageSize {
				t.Errorf("an upstream that %s had it read %d pages of %d KB in all", name, pages.Load(), sent.Load()>>10)
			}
		}
	})
}

func TestCopiesOfALineageAreBoundedOutsideHearingsToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const handovers, copies = 18, 5
		n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
		for i := range uint64(handovers) {
			n.Change(2+i, spec.Changes{Renewals: n.Renew(2+i, int(i%6))})
		}
		for spaces, most := range map[int]int64{0: handovers + 3*copies, 1 << 20: copies} {
			var pages atomic.Int64
			liar := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				page := &spec.Lineage{Total: 1}
				if from, _ := strconv.ParseUint(r.FormValue("from"), 10, 64); from < handovers {
					page = &spec.Lineage{Total: handovers - 1, Handovers: n.Handovers(from)[:1]}
				}
				pages.Add(1)
				fmt.Fprint(w, string(page.JSON()), strings.Repeat(" ", spaces))
			}))
			defer liar.Close()
			chain, log, server := n.AtGenesis(), slog.New(slog.DiscardHandler), apitest.Upstream(liar.URL)
			held := chaintest.Must(store.OpenMember(t.TempDir(), t.TempDir(), chain, log))
			defer held.Close()
			chaintest.Must(0, held.PutHandovers(n.Handovers(1)...))
			hearings := fetch.NewHearings(fetch.Verifier{Chain: chain, Keeper: held, Log: log})
			defer hearings.Close()
			f := fetch.New(fetch.Config{Chain: chain, Store: held, Hearings: hearings, Servers: []*upstream.Server{server}, Log: log})
			for range copies {
				_ = f.CopyLineage(t.Context(), server) // only its cost matters
			}
			if pages.Load() == 0 || pages.Load() > most {
				t.Errorf("with %d spaces after each, it read %d pages", spaces, pages.Load())
			}
		}
	})
}
