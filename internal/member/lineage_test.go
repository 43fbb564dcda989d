package member

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// lineages answers each member's calls from a chain of its own, with one handover a page.
type lineages struct {
	stubTransport
	byName map[string]*chaintest.Network
}

func (l *lineages) Call(_ context.Context, name string, m wire.Message) (wire.Message, error) {
	net := l.byName[name]
	if net == nil {
		return nil, errors.New("it is down")
	}
	answer := &wire.Lineage{After: m.(*wire.WantLineage).After}
	if rest := net.Handovers(answer.After + 1); len(rest) > 0 {
		answer.Handovers = [][]byte{rest[0].Bytes()}
	}
	return answer, nil
}

// One peer has the keys of the genesis's quorum, and denies that it has retired, or shows successors of its own.
func TestAnEmptyMemberHearsEveryPeersLineageBeforeItTakesOne(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	for _, handovers := range []uint64{0, 1, 4} {
		fork := chaintest.New(1, 7, truth.Params)
		for i := range handovers {
			fork.Change(2+i, spec.Changes{Renewals: fork.Renew(2+i, int(i))})
		}
		peers := &lineages{byName: map[string]*chaintest.Network{"member-001": fork, "member-003": truth}}
		s := chaintest.Must(OpenServices(Config{
			Chain: truth.AtGenesis(), Keys: chaintest.New(1, 7, truth.Params).Keys[6], Dir: t.TempDir(),
			Record: filepath.Join(t.TempDir(), "record"), Log: slog.New(slog.DiscardHandler),
			Now: func() time.Time { return truth.Due(1).Add(time.Hour) },
		}, peers))
		defer s.Close()
		var err error
		for tries := 0; tries < 10 && err == nil && s.Chain.Newest().Number == 0; tries++ { // a busy machine may miss the second
			err = s.settleLineage(t.Context())
		}
		if handovers == 0 && (err != nil || s.Chain.Newest().ID() != truth.Newest().ID()) {
			t.Errorf("it knows committee %d (error: %v)", s.Chain.Newest().Number, err)
		}
		if handovers > 0 && (!errors.Is(err, spec.ErrConflict) || s.Chain.Newest().Number > 0) {
			t.Errorf("beside a fork of %d, it took committee %d (error: %v)", handovers, s.Chain.Newest().Number, err)
		}
	}
}

// Only the thief answers at first. Of seven members, two may collude.
func TestAFooledMemberEndsForGoodOnceMoreContradictItThanCanCollude(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	config := Config{
		Keys: fork.Keys[6], Dir: t.TempDir(), Record: filepath.Join(t.TempDir(), "record"),
		Log: slog.New(slog.DiscardHandler), Now: func() time.Time { return truth.Due(1).Add(time.Hour) },
	}
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	peers := &lineages{byName: map[string]*chaintest.Network{"member-001": fork}}
	open := func() (*Services, error) {
		config.Chain = truth.AtGenesis()
		return OpenServices(config, peers)
	}
	s := chaintest.Must(open())
	for s.Chain.Newest().Number == 0 {
		chaintest.Must(0, s.settleLineage(t.Context()))
	}
	chaintest.Must(0, s.Close())

	s = chaintest.Must(open())
	once, stop := context.WithCancel(t.Context())
	stop()
	peers.byName["member-002"], peers.byName["member-003"] = truth, truth
	if err := s.confirmLineage(once); err != nil {
		t.Errorf("two ended it: %v", err)
	}
	peers.byName["member-004"] = truth
	if err := s.confirmLineage(once); !errors.Is(err, spec.ErrConflict) {
		t.Errorf("three gave %v", err)
	}
	chaintest.Must(0, s.Close())
	if _, err := open(); !errors.Is(err, spec.ErrConflict) {
		t.Errorf("the next start gave %v", err)
	}
}
