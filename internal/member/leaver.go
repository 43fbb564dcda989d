package member

import (
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// A leaver may erase its keys only when its own store shows that no round needs them. If it is down while
// the others close its links, it must get those rounds by calls. They are public, so anybody may ask.

// callAnswer is how many bytes of openings a call is answered with. A seal comes alone, whatever its size.
const callAnswer = 1500

// answerLeaver gives openings and seals, or returns nil.
func (s *Services) answerLeaver(want history.Want) wire.Message {
	if want.Part != history.Openings && want.Part != history.Seals {
		return nil
	}
	answer, err := history.Read(s.Chain, s.store, want, callAnswer)
	if err != nil {
		return nil
	}
	return (*wire.History)(answer)
}

// roundsOf returns the rounds that were dealt to some keys. They are none if the keys have had no
// seat, and reach as far as numbers go if the keys have one in the newest committee.
func (s *Services) roundsOf(set keys.Set) store.Span {
	for _, c := range slices.Backward(s.Chain.Committees()) {
		if member, seated := set.SeatIn(c); seated {
			last := min(schedule.LastRound(c), math.MaxUint64-1)
			return store.Span{First: c.FirstRound(c.KeysSince(member)), End: last + 1}
		}
	}
	return store.Span{}
}

// lastRoundsWanted returns the openings that a leaver must get next, or none. They are those of its
// keys that it lacks, and otherwise any that are newer than its own. It leaves alone keys whose rounds
// this store never reached, as after a restore from an old backup, so that the operator is told of them.
func (s *Services) lastRoundsWanted() store.Span {
	if s.roster.SeatIn(s.Chain.Newest()) != nil {
		return store.Span{} // it has links
	}
	head, due := s.store.Head().Round, s.Chain.RoundAt(s.Now())
	for _, set := range s.roster.Sets() {
		dealt := s.roundsOf(set)
		if dealt.Empty() || head < dealt.First || due < dealt.End || due-dealt.End < unlinkAfter || s.isSpent(set) {
			continue
		}
		if holes := store.Intersect(s.store.Missing(store.Openings), []store.Span{dealt}); len(holes) > 0 {
			return holes[len(holes)-1]
		}
		return store.Span{First: head + 1, End: history.Endless}
	}
	return store.Span{}
}

// callForLastRounds calls the next member in turn, and does not wait, since that one may be dead or silent.
func (s *Services) callForLastRounds(ctx context.Context, g *errgroup.Group) {
	if s.lastRoundsWanted().Empty() {
		return
	}
	names := s.contacts()
	if len(names) == 0 {
		return
	}
	s.leaverCalls++
	name := names[(s.Seed+s.leaverCalls)%uint64(len(names))]
	g.Go(func() error { return s.copyByCall(ctx, name) })
}

// copyByCall stores the newest of the wanted openings that a member gives, as far as they lie in one
// block, with that block's seal. It ignores a false answer, and fails only if the disk does.
func (s *Services) copyByCall(ctx context.Context, name string) error {
	opened, records := s.callForHistory(ctx, name, history.Openings, s.lastRoundsWanted())
	if len(records) == 0 || opened.First > s.Chain.LastRound()-uint64(len(records)) {
		return nil
	}
	height := history.Seals.At(s.Chain, opened.First+uint64(len(records))-1)
	seal, putSeal := s.callForSeal(ctx, name, height)
	if seal == nil {
		return nil
	}
	// The openings are checked before the seal is stored, since a seal alone must not move the head.
	epochOf := func(epoch uint64) (spec.Epoch, error) { return seal.Epochs[epoch-s.Chain.FirstEpoch(height)], nil }
	from := max(opened.First, s.Chain.RoundsThrough(height-1)+1)
	openings := history.ParseOpenings(records[from-opened.First:])
	if history.CheckOpenings(s.Chain, from, openings, epochOf) != nil {
		return nil
	}
	err := putSeal()
	if err == nil {
		return s.store.PutOpenings(from, openings...)
	}
	if errors.Is(err, history.ErrUnlinked) {
		err = s.copySealAbove(ctx, name, height)
	}
	if errors.As(err, new(history.StoreError)) {
		return err
	}
	return nil
}

// copySealAbove takes one step down towards a retired committee's seal, which only the blocks after it can prove.
func (s *Services) copySealAbove(ctx context.Context, name string, height uint64) error {
	above := store.Span{First: height + 1, End: history.FirstSelfProvingSeal(s.Chain) + 1}
	holes := store.Intersect(s.store.Missing(store.Seals), []store.Span{above})
	if len(holes) == 0 {
		return nil
	}
	if seal, put := s.callForSeal(ctx, name, holes[0].End-1); seal != nil {
		return put()
	}
	return nil
}

// callForSeal returns a member's seal, with what stores it or says that it is unlinked. It is nil after other failures.
func (s *Services) callForSeal(ctx context.Context, name string, height uint64) (seal *spec.Seal, put func() error) {
	_, records := s.callForHistory(ctx, name, history.Seals, store.Span{First: height, End: height + 1})
	seals, err := history.ParseSeals(s.Chain, records)
	if err != nil || len(seals) == 0 {
		return nil, nil
	}
	put, err = s.fetcher.CheckSeal(ctx, height, seals[0])
	if errors.Is(err, history.ErrUnlinked) {
		return seals[0], func() error { return err }
	} else if err != nil {
		return nil, nil
	}
	return seals[0], put
}

// callForHistory returns a member's answer and the records in it, unchecked. There are none if the call fails.
func (s *Services) callForHistory(
	ctx context.Context, name string, part history.Part, wanted store.Span,
) (*history.Answer, [][]byte) {
	want := history.Want{Part: part, First: wanted.First, End: wanted.End}
	message, _ := s.transport.Call(ctx, name, (*wire.WantHistory)(&want)) // another is called in a second
	reply, ok := message.(*wire.History)
	if !ok || reply.Want != want {
		return nil, nil
	}
	answer := (*history.Answer)(reply)
	records, _ := answer.Split(s.Chain) // which gives none if it fails
	return answer, records
}
