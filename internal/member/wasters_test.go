package member

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The colluders of this file have no stolen key. They try to waste a member's links.

// A waster is member-000. It names a committee that nobody knows, and an empty page sends the asker back to the genesis.
type waster struct {
	*lineages
	held         uint64
	page         func(after uint64) *spec.Handover
	calls, bytes atomic.Int64
}

func (w *waster) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	want, wantsLineage := m.(*wire.WantLineage)
	switch {
	case name != "member-000":
		return w.lineages.Call(ctx, name, m)
	case !wantsLineage:
		return &wire.Word{Committee: spec.Hash{1}}, nil
	case want.After >= w.held:
		return &wire.Lineage{After: want.After}, nil
	}
	data := w.page(want.After).Bytes()
	w.calls.Add(1)
	w.bytes.Add(int64(len(data)))
	return &wire.Lineage{After: want.After, Handovers: [][]byte{data}}, nil
}

func TestAPeerCannotMakeHearingsReadTheLineageAgainAndAgain(t *testing.T) {
	const handovers, hearings = 18, 10
	n := newSeven()
	for i := range uint64(handovers) {
		n.Change(2+i, spec.Changes{Renewals: n.Renew(2+i, int(i%6))})
	}
	for name, page := range chaintest.WastefulPages(n) {
		synctest.Test(t, func(t *testing.T) {
			peers := &waster{lineages: allShow(n), held: handovers, page: page}
			s := openAmong(t, n, peers)
			chaintest.Must(0, s.store.PutHandovers(n.Handovers(1)...))
			for range hearings {
				chaintest.Must(0, s.hearings.Hold(t.Context()))
				time.Sleep(time.Second)
			}
			if calls := peers.calls.Load(); calls == 0 || calls > handovers+2*hearings {
				t.Errorf("a peer that %s was asked for %d pages", name, calls)
			}
			if bytes := peers.bytes.Load(); int(bytes) > hearings*spec.MaxHandoverSize {
				t.Errorf("a peer that %s had it read %d KB", name, bytes>>10)
			}
		})
	}
}

// A redialler is a peer that makes its link anew every two seconds, which is half of what its account allows.
type redialler struct {
	dialledIn
	peer int
}

func (r *redialler) LinkedAt(peer int) time.Time {
	if peer != r.peer {
		return time.Time{}
	}
	return time.Now().Truncate(2 * time.Second).Add(-time.Millisecond)
}

func TestAnUnlistedPeerCannotOrderHearingsByRedialling(t *testing.T) {
	n := newSeven()
	synctest.Test(t, func(t *testing.T) {
		const listed = 5
		peers := &redialler{dialledIn: dialledIn{counted: counted{lineages: allShow(n)}}}
		s := openAmong(t, n, peers)
		peers.to, peers.peer = s, s.roster.SeatIn(s.Chain.Newest()).Peer(listed)
		s.Contacts, s.Now = listOf(listed), func() time.Time { return n.Due(0) }
		chaintest.Must(0, holdFor(t, s, 10*time.Minute))
		if hearings := peers.calls.Load() / listed; hearings == 0 || hearings > 20 {
			t.Errorf("a healthy member held %d hearings in ten minutes", hearings)
		}
	})
}
