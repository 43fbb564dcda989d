package member

import (
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/changes"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A stubTransport has the links that a test gives it, and notes what it is told.
type stubTransport struct {
	Transport
	linked   []int
	sizes    []mesh.Sizes
	refunded atomic.Int64 // answers are checked side by side
}

func (t *stubTransport) Peers() []int        { return slices.Clone(t.linked) }
func (t *stubTransport) Refund(_, bytes int) { t.refunded.Add(int64(bytes)) }

func (t *stubTransport) SetPeers(_ map[int]mesh.Peer, sizes mesh.Sizes) error {
	t.sizes = append(t.sizes, sizes)
	return nil
}

// shrinking opens one of five members. At height 1, member 4 is removed and member 3 renews.
func shrinking(t *testing.T, self int) (*Services, *stubTransport, *chaintest.Network) {
	net, transport := chaintest.New(1, 5, spec.Params{}), new(stubTransport)
	net.Change(1, spec.Changes{Motion: net.Move([]string{"member-004"}, nil)})
	net.Change(2, spec.Changes{Renewals: net.Renew(2, 3)})
	s := chaintest.Must(OpenServices(Config{
		Chain: net.Chain, Keys: net.Keys[self], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
		Log: slog.New(slog.DiscardHandler), Now: func() time.Time { return net.Due(0) },
	}, transport))
	t.Cleanup(func() { s.Close() })
	return s, transport, net
}

func TestLinksAreSizedForTheLargestCommitteeThatStillNeedsThem(t *testing.T) {
	for _, self := range []int{0, 4} {
		s, transport, _ := shrinking(t, self)
		for range 2 {
			chaintest.Must(0, s.updateLinks(store.Head{}))
		}
		want := mesh.Sizes{Members: 5, MaxBulkMessage: usualMaxMessage(s.Chain), Headroom: changes.MaxMessage}
		if !slices.Equal(transport.sizes, []mesh.Sizes{want}) {
			t.Errorf("member %d set the sizes %+v", self, transport.sizes)
		}
	}
}

// Two agreements at once would each trust their own copy of the signing record.
func TestAnAgreementHasEndedBeforeTheNextBegins(t *testing.T) {
	for self, staying := range map[int]bool{0: true, 4: false} {
		s, _, _ := shrinking(t, self)
		old := s.agreement.Load()
		old.started, old.ended = true, make(chan struct{})
		go func() {
			<-old.running.Done()
			time.Sleep(10 * time.Millisecond)
			close(old.ended)
		}()
		chaintest.Must(0, s.updateAgreement(store.Head{Certified: 1}))
		select {
		case <-old.ended:
		default:
			t.Errorf("member %d did not wait for the old agreement to end", self)
		}
		if next := s.agreement.Load(); next == old || (next != nil) != staying {
			t.Errorf("member %d has the agreement %p, after %p", self, next, old)
		}
	}
}

// A colluder that has renewed has two links, and must not count twice among those who tell of the newest block.
func TestOnlyPeersOfTheNewestCommitteeCountForTheFetcher(t *testing.T) {
	s, transport, net := shrinking(t, 0)
	first, newest := s.roster.SeatIn(net.Committee(0)), s.roster.SeatIn(net.Newest())
	for peer, want := range map[int]bool{first.Peer(1): false, first.Peer(3): true, newest.Peer(3): false, first.Peer(4): true} {
		if s.history.Superseded(peer) != want {
			t.Errorf("peer %d: being superseded is %v", peer, !want)
		}
	}
	if s.history.Verified(1, 100); transport.refunded.Load() != 100 {
		t.Error("a true answer was not paid back")
	}
	if leaver, _, _ := shrinking(t, 4); leaver.history.Superseded(1) {
		t.Error("a leaver would fetch from nobody")
	}
}

// Keys that the caller gave are erased like any others, and so must be held in only one place.
func TestTheRosterAloneHoldsTheKeys(t *testing.T) {
	if s, _, _ := shrinking(t, 0); s.Keys != nil {
		t.Error("the settings still hold them")
	}
}

func TestAMemberWhoseBlocksHaveRunOutCallsEverybodyHoweverManyLinksItHas(t *testing.T) {
	s, transport, net := shrinking(t, 0)
	transport.linked = []int{1, 2}
	s.roster.SeatIn(net.Committee(0)) // which numbers the peers
	if s.isolated() {
		t.Error("it is isolated before the start")
	}
	s.Now = func() time.Time { return net.Due(1) }
	if !s.isolated() || len(s.contacts()) != 4 {
		t.Errorf("being isolated is %v, and it would call %v", s.isolated(), s.contacts())
	}
}
