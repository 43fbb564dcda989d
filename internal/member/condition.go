package member

import (
	"path/filepath"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Condition is what this member tells the others' status of itself. It must not block.
func (s *Services) Condition() wire.Condition {
	certified := s.store.Head().Certified
	// Members may be up for days before the first block, with nothing to hold.
	notBegun := certified == 0 && s.Now().Before(s.Chain.Due(1))
	a := s.agreement.Load()
	return wire.Condition{
		Certified:     certified,
		MissingRounds: s.missingRounds(),
		Ready:         s.fetcher.Ready() || notBegun,
		HasRecord:     a != nil && a.order.HasRecord(),
		Votes:         s.voting(),
		Resumed:       a != nil && a.order.MayVoteAgain(certified+1),
		SyncMS:        s.slowSyncMS(),
		Stance:        s.upgrades.Stance(), // read after the height, so that it has any switch of that block
	}
}

func (s *Services) slowSyncMS() uint32 {
	if took := max(durable.SyncTime(filepath.Dir(s.Record)), durable.SyncTime(s.Dir)); took > status.SlowSync {
		return uint32(took.Milliseconds())
	}
	return 0
}

func (s *Services) voting() bool {
	a := s.agreement.Load()
	return a != nil && a.order.Voting()
}

// missingRounds counts the rounds that lack the kind of record of which most is missing. Records that
// seem lost count too: their last holder may only be slow, and operators wipe members by this count.
func (s *Services) missingRounds() (most uint64) {
	perEpoch := uint64(s.Chain.RoundsPerEpoch)
	roundsPerRecord := map[store.Kind]uint64{
		store.Openings:    1,
		store.Commitments: perEpoch,
		store.Shares:      perEpoch,
		store.Claims:      perEpoch * uint64(s.Chain.EpochsPerBlock),
		store.Seals:       perEpoch * uint64(s.Chain.EpochsPerBlock),
	}
	for kind, each := range roundsPerRecord {
		most = max(most, each*store.Count(s.store.Missing(kind)))
	}
	return most
}
