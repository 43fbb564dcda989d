package fetch_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// The mirror holds every handover. Its upstream says that it has fewer, so it is read from the start.
func TestAnUpstreamCannotMakeHearingsReadTheLineageAgainAndAgain(t *testing.T) {
	const handovers, hearings = 18, 3
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	for i := range uint64(handovers) {
		n.Change(2+i, spec.Changes{Renewals: n.Renew(2+i, int(i%6))})
	}
	for name, pageAfter := range chaintest.WastefulPages(n) {
		var pages, sent atomic.Int64
		liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			page := &spec.Lineage{Total: 1}
			if from, _ := strconv.ParseUint(r.FormValue("from"), 10, 64); from < handovers {
				page = &spec.Lineage{Total: handovers - 1, Handovers: []*spec.Handover{pageAfter(from - 1)}}
				pages.Add(1)
			}
			written, _ := w.Write(page.JSON())
			sent.Add(int64(written))
		}))
		witnesses := fetch.Witnesses(n.Chain, []*upstream.Server{chaintest.Must(upstream.New(liar.URL))})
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
}
