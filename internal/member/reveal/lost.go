package reveal

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	fetchFirst   = time.Second     // for which holes must stand still, since fetching is cheaper than reopening
	gatherFor    = 2 * time.Second // without an answer, before an epoch is left for the next sweep
	cachedEpochs = 4
)

// lostRounds opens again those rounds whose openings no peer has, but whose encrypted shares
// are held. It handles only rounds before [Service.Next], so every value here is already public.
type lostRounds struct {
	*Service
	gathering atomic.Pointer[gathering]
	question  chan struct{}

	questionsMu sync.Mutex
	questions   map[int]uint64 // by peer: the round from which it wants shares

	mu     sync.Mutex
	epochs map[uint64]Epoch
}

// A gathering is the first answer of each member about one run of rounds.
type gathering struct {
	seat    *roster.Seat
	first   uint64
	heard   []atomic.Bool
	answers chan memberShares
}

type memberShares struct {
	member int
	points []byte
}

func newLostRounds(s *Service) *lostRounds {
	return &lostRounds{
		Service: s, questions: map[int]uint64{}, question: make(chan struct{}, 1),
		epochs: map[uint64]Epoch{},
	}
}

func (l *lostRounds) epoch(number uint64) (Epoch, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e := l.epochs[number]; e != nil {
		return e, nil
	}
	e, err := l.load(number, 0, time.Minute)
	if err != nil {
		return nil, err
	}
	if len(l.epochs) == cachedEpochs {
		clear(l.epochs)
	}
	l.epochs[number] = e
	return e, nil
}

// asked notes that a member wants a round which this one has lost too. The answer is slow
// work, and is not charged to the asker, because that would hold up its shares of new rounds.
func (l *lostRounds) asked(peer int, first uint64) {
	l.questionsMu.Lock()
	defer l.questionsMu.Unlock()
	l.questions[peer] = first
	delay.Wake(l.question)
}

// answerAskers answers each asker in turn.
func (l *lostRounds) answerAskers(ctx context.Context) error {
	for {
		select {
		case <-l.question:
		case <-time.After(offpeak.UntilBeat(l.Chain.Params, l.Now(), fetchFirst)):
		case <-ctx.Done():
			return nil
		}
		l.forgetErased()
		for _, peer := range l.askers() {
			first := l.takeQuestion(peer)
			if first == 0 {
				continue
			}
			shares, err := l.ownShares(first)
			if err == nil {
				l.Net.Send(shares, peer)
			} else if !lacking(err) {
				return fmt.Errorf("preparing lost round %d: %w", first, err)
			}
		}
	}
}

func (l *lostRounds) askers() []int {
	l.questionsMu.Lock()
	defer l.questionsMu.Unlock()
	return slices.Sorted(maps.Keys(l.questions))
}

func (l *lostRounds) takeQuestion(peer int) (first uint64) {
	l.questionsMu.Lock()
	defer l.questionsMu.Unlock()
	first = l.questions[peer]
	delete(l.questions, peer)
	return first
}

// forgetErased drops the shares that were decrypted with keys which the member has erased since.
func (l *lostRounds) forgetErased() {
	if !l.mu.TryLock() {
		return // an epoch is being decrypted, and the next call is a second away
	}
	defer l.mu.Unlock()
	erased := func(number uint64, _ Epoch) bool { return !l.Roster.HasSeatIn(l.Chain.CommitteeAt(number)) }
	maps.DeleteFunc(l.epochs, erased)
}

// ownShares returns this member's shares from a round to the end of its epoch, as far as they are opened.
func (l *lostRounds) ownShares(first uint64) (*wire.RevealedShares, error) {
	number := l.Chain.EpochOf(first)
	e, err := l.epoch(number)
	if err != nil {
		return nil, err
	}
	shares := &wire.RevealedShares{First: first}
	for r := first; r < min(l.Next(), l.Chain.FirstRound(number+1), first+Pipeline); r++ {
		shares.Points = appendShare(shares.Points, e.Own(int(r-l.Chain.FirstRound(number))))
	}
	return shares, nil
}

// receive never blocks.
func (l *lostRounds) receive(from int, shares *wire.RevealedShares) {
	g := l.gathering.Load()
	if g == nil || shares.First != g.first {
		return
	}
	member, seated := g.seat.Member(from)
	if !seated {
		return
	}
	repeated := g.heard[member].Swap(true)
	if !repeated {
		g.answers <- memberShares{member, shares.Points}
	}
}

// reopen sweeps the holes from the newest down, whenever fetching has stopped filling them.
func (l *lostRounds) reopen(ctx context.Context) error {
	var before []store.Span
	for delay.Sleep(ctx, offpeak.UntilTick(l.Chain.Params, time.Now(), fetchFirst)) {
		holes := l.Store.Missing(store.Openings)
		if slices.Equal(holes, before) {
			for run, ok := l.lostBefore(l.Next()); ok && ctx.Err() == nil; run, ok = l.lostBefore(run.First) {
				if err := l.gather(ctx, run); err != nil && !lacking(err) {
					return fmt.Errorf("opening round %d again: %w", run.First, err)
				}
			}
		}
		before = holes
	}
	return nil
}

// lostBefore returns the newest run of missing rounds before end,
// within one epoch whose seal, shares and keys are held.
func (l *lostRounds) lostBefore(end uint64) (store.Span, bool) {
	c, holes := l.Chain, l.Store.Missing(store.Openings)
	if len(holes) == 0 {
		return store.Span{}, false
	}
	var unusable []store.Span
	for _, heights := range l.Store.Missing(store.Seals) {
		first, last := c.RoundsThrough(heights.First-1)+1, c.RoundsThrough(heights.End-1)
		unusable = append(unusable, store.Span{First: first, End: last + 1})
	}
	for _, epochs := range slices.Concat(l.Store.Missing(store.Commitments), l.Store.Missing(store.Shares)) {
		unusable = append(unusable, store.Span{First: c.FirstRound(epochs.First), End: c.FirstRound(epochs.End)})
	}
	for _, committee := range c.Committees() {
		if !l.Roster.HasSeatIn(committee) {
			last := min(schedule.LastRound(committee), end)
			unusable = append(unusable, store.Span{First: c.FirstRound(committee.Since), End: last + 1})
		}
	}
	for _, hole := range slices.Backward(holes) {
		for end = min(end, hole.End); end > hole.First; {
			i := slices.IndexFunc(unusable, func(s store.Span) bool { return s.First < end && end <= s.End })
			if i < 0 {
				first := max(hole.First, c.FirstRound(c.EpochOf(end-1)), end-min(end, Pipeline))
				return store.Span{First: first, End: end}, true
			}
			end = unusable[i].First
		}
	}
	return store.Span{}, false
}

// gather asks everybody for a run of rounds, and stores each as soon as enough shares have come.
func (l *lostRounds) gather(ctx context.Context, run store.Span) error {
	seat := l.seatOf(run.First)
	if seat == nil || len(seat.Network(l.Net).Peers())+1 < seat.Quorum() {
		return nil // too few of that committee are left, or in reach
	}
	own, err := l.ownShares(run.First)
	if err != nil {
		return err
	}
	e, err := l.epoch(l.Chain.EpochOf(run.First))
	if err != nil {
		return err
	}
	n, net := seat.Size(), seat.Network(l.Net)
	g := &gathering{seat: seat, first: run.First, heard: make([]atomic.Bool, n), answers: make(chan memberShares, n)}
	l.gathering.Store(g)
	defer l.gathering.Store(nil)
	net.Send(&wire.WantRounds{First: run.First}, net.Peers()...)
	answers := map[int][]byte{seat.Self: own.Points}
	for round, timeout := run.First, time.After(gatherFor); round < run.End; {
		changed := l.Store.Head().Changed
		if _, err := l.Store.Opening(round); err == nil {
			round++ // a peer that was quicker has been fetched from
			continue
		}
		j := int(round - l.Chain.FirstRound(l.Chain.EpochOf(round)))
		opening, ok := openFrom(e, j, answers, int(round-run.First), seat.Quorum())
		if ok {
			if err := l.Store.PutOpenings(round, opening); err != nil {
				return err
			}
			round++
			continue
		}
		select {
		case a := <-g.answers:
			answers[a.member] = a.points
			timeout = time.After(gatherFor) // busy helpers answer one by one, and each only once
		case <-changed:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// openFrom opens round j of an epoch from the share at the given index of
// each answer. It deletes the answers in which it finds a wrong share.
func openFrom(e Epoch, j int, answers map[int][]byte, index, quorum int) (spec.Opening, bool) {
	for len(answers) >= quorum {
		var shares []pvss.Share
		for _, member := range slices.Sorted(maps.Keys(answers)) {
			rest := answers[member][min(index*curve.WideG1Size, len(answers[member])):]
			s, err := curve.ParseWideG1(rest[:min(curve.WideG1Size, len(rest))])
			if err == nil {
				shares = append(shares, pvss.Share{Member: member, S: s})
			}
		}
		if len(shares) < quorum {
			break
		}
		if secrets, ok := e.Open(j, shares[:quorum]); ok {
			return secrets[0].Bytes(), true
		}
		before := len(answers)
		for _, s := range e.Suspects(j, shares) {
			if !e.Decrypts(j, s) {
				delete(answers, s.Member)
			}
		}
		if len(answers) == before {
			break
		}
	}
	return spec.Opening{}, false
}
