package member

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// notedPeers is a transport that only remembers whom it is to link with.
type notedPeers struct {
	Transport
	peers map[int]mesh.Peer
}

func (n *notedPeers) SetPeers(peers map[int]mesh.Peer, _ mesh.Sizes) error {
	n.peers = peers
	return nil
}

// pastTheHole is the round up to which [withAHole] has gone, far beyond both counts of rounds.
const pastTheHole = 2 * unlinkAfter

// withAHole returns member 0, which lacks the opening of round 2, the genesis committee's last. The
// function tells whether that committee's links are kept. The store checks no opening.
func withAHole(t *testing.T, change func(*chaintest.Network) spec.Changes) (*Services, *chaintest.Network, func() bool) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 4000})
	handover, transport := net.Change(2, change(net)), new(notedPeers)
	s := chaintest.Must(OpenServices(Config{
		Chain: net.AtGenesis(), Keys: net.Keys[0], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
		Log: slog.New(slog.DiscardHandler), Now: func() time.Time { return net.Due(pastTheHole) },
	}, transport))
	t.Cleanup(func() { s.Close() })
	chaintest.Must(0, errors.Join(s.store.PutHandovers(handover), s.store.PutOpenings(1, spec.Opening{}),
		s.store.PutOpenings(3, make([]spec.Opening, pastTheHole-2)...)))
	witness(s)
	return s, net, func() bool {
		chaintest.Must(0, s.updateLinks(s.store.Head()))
		_, linked := transport.peers[1] // in the genesis, a peer's number is the member's
		return linked
	}
}

func TestARetiredCommitteeIsLinkedWhileItsRoundsCanBeOpenedAgain(t *testing.T) {
	s, net, linked := withAHole(t, func(net *chaintest.Network) spec.Changes {
		return spec.Changes{Renewals: net.Renew(2, 1)}
	})
	if linked() {
		t.Error("it is linked, though this member has no shares of the round")
	}
	if chaintest.Must(0, s.store.PutShares(net.Shares(net.EpochOf(2)))); !linked() {
		t.Error("it is not linked, so the round is lost")
	}
	if chaintest.Must(0, s.store.PutOpenings(2, spec.Opening{})); linked() {
		t.Error("it is still linked when the round is back")
	}
}

func TestALeaverStaysToHandOnARoundThatItHasOpenedAgain(t *testing.T) {
	s, net, linked := withAHole(t, func(net *chaintest.Network) spec.Changes {
		return spec.Changes{Motion: net.Move([]string{"member-000"}, []string{"zoe"})}
	})
	want := func(when string, stays bool) {
		t.Helper()
		if links, keys := linked(), !s.mayErase(s.roster.Sets()[0]); links != stays || keys != stays {
			t.Errorf("%s, keeping the links is %v, and keeping the keys is %v", when, links, keys)
		}
	}
	chaintest.Must(0, s.store.PutShares(net.Shares(net.EpochOf(2))))
	want("while the round is lost", true)
	chaintest.Must(0, s.store.PutOpenings(2, spec.Opening{}))
	want("when it has just been opened", true)
	chaintest.Must(0, s.store.PutOpenings(pastTheHole+1, make([]spec.Opening, 63)...))
	want("63 rounds later", true)
	chaintest.Must(0, s.store.PutOpenings(pastTheHole+64, spec.Opening{}))
	want("64 rounds later", false)
}

// The leaver is killed just after it has opened the round again, and is down for longer than it meant to stay.
func TestALeaverThatIsRestartedStillHandsOnItsRound(t *testing.T) {
	s, net, linked := withAHole(t, func(net *chaintest.Network) spec.Changes {
		return spec.Changes{Motion: net.Move([]string{"member-000"}, []string{"zoe"})}
	})
	chaintest.Must(0, s.store.PutShares(net.Shares(net.EpochOf(2))))
	linked()
	chaintest.Must(0, s.store.PutOpenings(2, spec.Opening{}))
	const back = pastTheHole + 2*handOnFor
	first, config, transport, private := s, s.Config, new(notedPeers), s.roster.Sets()[0].Private
	restart := func() {
		chaintest.Must(0, s.Close())
		config.Chain, config.Keys, config.Now = net.AtGenesis(), private, func() time.Time { return net.Due(back) }
		restarted := chaintest.Must(OpenServices(config, transport))
		first.store, first.lock, s = restarted.store, restarted.lock, restarted // which the clean-up closes
	}
	want := func(when string, stays bool) {
		chaintest.Must(0, s.updateLinks(s.store.Head()))
		if _, links := transport.peers[1]; links != stays || s.mayErase(s.roster.Sets()[0]) == stays {
			t.Errorf("%s, keeping the links is %v, and erasing the keys is %v", when, links, s.mayErase(s.roster.Sets()[0]))
		}
	}
	restart()
	want("at its start", true)
	chaintest.Must(0, s.store.PutOpenings(pastTheHole+1, make([]spec.Opening, back-pastTheHole+63)...))
	want("63 rounds later", true)
	chaintest.Must(0, s.store.PutOpenings(back+64, spec.Opening{}))
	want("64 rounds later", false)
	restart()
	want("at the next start", false)
}
