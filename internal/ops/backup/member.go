package backup

import (
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/change"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Member is a key folder, with what says which of its keys can still be needed.
type Member struct {
	Dir   string
	Chain *spec.Chain // with the member's lineage; nil if there is no genesis, as before the ceremony
	Round uint64      // one that the chain has reached
}

func (m Member) height() uint64 { return m.Chain.HeightOf(m.Chain.EpochOf(max(1, m.Round))) }

// lastSeat returns the newest committee in which some keys have a seat, or nil.
func (m Member) lastSeat(seed keyfolder.NodeSeed) *spec.Committee {
	private := seed.Keys()
	for _, c := range slices.Backward(m.Chain.Committees()) {
		if _, seated := private.SeatIn(c); seated {
			return c
		}
	}
	return nil
}

func (m Member) hasSeated(seeds Seeds) bool {
	return seeds.any(func(seed keyfolder.NodeSeed) bool { return m.lastSeat(seed) != nil })
}

// checkSpent fails unless it is proved that no round can need the keys from a folder, now or later.
func (m Member) checkSpent(folder string, seed keyfolder.NodeSeed) error {
	renewals, err := keyfolder.Renewals(m.Dir)
	if err != nil {
		return err
	}
	private, newest, hasLapsed := seed.Keys(), m.Chain.Newest(), false
	for path, r := range renewals {
		if private.Owns(&r.Member) && change.MayCarry(newest, m.height(), r) {
			return fmt.Errorf("%s will give them the seat; restore them", path)
		}
		hasLapsed = hasLapsed || private.Owns(&r.Member)
	}
	if c := m.lastSeat(seed); c == newest {
		return fmt.Errorf("they have a seat; restore them to %s", m.Dir)
	} else if c != nil && m.Round < schedule.LastRound(c) {
		return fmt.Errorf("the rounds up to %d need them; restore them", schedule.LastRound(c))
	} else if c != nil || hasLapsed {
		return nil
	}
	// Their renewal may be signed, and lie elsewhere.
	version, isKnown := keyfolder.VersionOf(folder)
	number, hasSeat := newest.Find(private.Name)
	hasExpired := version.Term < newest.TermOf(m.height())
	if isKnown && (!hasSeat || hasExpired || !version.Above(newest.Members[number].Version)) {
		return nil
	}
	return fmt.Errorf("they may yet get a seat; restore them to %s, or wait until their term is over, "+
		"or destroy that backup by hand if you never signed for them", m.Dir)
}

// checkRenewals fails if the member's seat is about to go to keys that are not among some seeds.
func (m Member) checkRenewals(seeds Seeds) error {
	if m.Chain == nil {
		return nil
	}
	seat, err := keyfolder.FindSeat(m.Dir, m.Chain.Committees()...)
	if err != nil {
		return err
	}
	renewals, err := keyfolder.Renewals(m.Dir)
	for path, r := range renewals {
		isOwn := seat == nil || seat.Name() == r.Member.Name
		isSaved := seeds.any(func(seed keyfolder.NodeSeed) bool { return seed.Keys().Owns(&r.Member) })
		if isOwn && !isSaved && change.MayCarry(m.Chain.Newest(), m.height(), r) {
			return fmt.Errorf("%s gives the seat to keys that the member has lost; restore them from a backup that has them, "+
				"or else delete that request and renew again", path)
		}
	}
	return err
}
