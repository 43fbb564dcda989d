package bias

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/parts"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// The coalition deals no part of the mask key, which would only add to what it must undo. It fetches the
// honest members' parts, and so has the same key as they, with the value of every colluder.

// fetchParts asks each honest member for its part, and gives the opener the key.
func (c *coalition) fetchParts(ctx context.Context) error {
	held, again := map[int][]byte{}, time.NewTicker(time.Second)
	defer again.Stop()
	for len(held) < c.Size()-len(c.members) {
		select {
		case <-ctx.Done():
			return nil
		case m := <-c.parts:
			held[int(m.Dealer)] = m.Part
		case <-again.C:
			lacking := slices.DeleteFunc(c.peers(c.ear), func(member int) bool { return held[member] != nil })
			c.send(c.ear, &wire.HeldParts{Asks: true, Summary: make([]byte, c.Size())}, lacking...)
		}
	}
	keys, err := c.maskKeys(held)
	if err == nil {
		c.opener.masks.Store(&keys)
	}
	return err
}

// maskKeys returns the mask key as each colluder holds it, given the parts by dealer.
func (a *attacker) maskKeys(held map[int][]byte) ([]*mask.Key, error) {
	committee, keys := parts.Committee(a.Committee(0)), make([]*mask.Key, len(a.members))
	return keys, inParallel(len(keys), func(i int) error {
		ledger := committee.NewLedger(a.members[i], a.keys[a.members[i]].Certificate)
		for dealer, part := range held {
			ledger.Add(dealer, part, nil)
		}
		if keys[i] = ledger.Key(); keys[i] == nil {
			return fmt.Errorf("the honest parts give member %d no mask key", a.members[i])
		}
		return nil
	})
}

// unmask guesses round j from q − f honest early shares. With the colluders' own, those give the masked opening.
// It takes off what the colluders' masks interpolate to, which is the mask if f are enough, and otherwise noise.
func (s *study) unmask(j int, keys []*mask.Key, honest []pvss.Share) curve.G1 {
	base := keys[0].Base(s.FirstRound(s.epoch)+uint64(j), s.rs[j])
	early, masks := slices.Clone(honest), make([]curve.G1, len(keys))
	for i, share := range s.shares[j] {
		masks[i] = keys[i].Mask(curve.G1{}, base)
		early = append(early, pvss.Share{Member: share.Member, S: curve.Add1(share.S, masks[i])})
	}
	return curve.Sub1(pvss.Interpolate(early), curve.Combine(masks, s.lagrange))
}

// hearEarly takes an honest member's early share, and guesses the round as soon as there are enough.
func (o *opener) hearEarly(from int, m *wire.EarlyShare) {
	s, j := o.find(m.Round)
	keys, need := o.masks.Load(), o.Quorum()-len(o.members)
	if s == nil || s.opened[j] != nil || keys == nil || m.Key != (*keys)[0].ID || len(s.early[j]) == need {
		return
	}
	var added bool
	if s.early[j], added = withShare(s.early[j], from, m.Point[:]); !added || len(s.early[j]) < need {
		return
	}
	guess := s.unmask(j, *keys, s.early[j])
	o.note(guessByMasks, m.Round, guess)
	if epochTactic(s.epoch) == rush && !s.acted[j] {
		o.act(s, j, guess)
		o.note(rushedByMasks, m.Round, guess)
	}
}
