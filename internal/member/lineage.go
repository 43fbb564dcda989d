package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

var (
	errNoLineage = errors.New("the call brought no lineage")
	errBehind    = errors.New("the peer lacks a handover")
)

const (
	lookAtClockEvery = 500 * time.Millisecond
	// compareAgainAfter spares the peers of a member that takes block after block while it catches up.
	compareAgainAfter = 10 * time.Second
	// hearingLasts keeps a member from calling everybody for each height of its recovery from a halt,
	// and for each false answer that a colluder sends. No committee retires and loses its keys so soon.
	hearingLasts = 30 * time.Second
)

// hasRunOut reports whether a round is due that the blocks through a height do not hold.
func (s *Services) hasRunOut(certified uint64) bool {
	return s.Chain.RoundAt(s.Now()) > s.Chain.RoundsThrough(certified)
}

// settleLineage hears everybody's lineage before the member takes anything from anybody,
// if its blocks have run out. A thief may then hold the keys of the newest committee that it knows.
func (s *Services) settleLineage(ctx context.Context) error {
	if !s.hasRunOut(s.store.Head().Certified) {
		return nil
	}
	return s.hear(func(peers map[string]fetch.Witness, agreeing func() int) error {
		return s.fetcher.SettleLineage(ctx, peers, func(unheard []string, _ uint64) error {
			servers := slices.DeleteFunc(slices.Clone(unheard), func(name string) bool { return peers[name].Lineage != nil })
			if s.canDoWithout(len(peers)-agreeing()+len(servers), len(peers)) {
				return nil
			}
			return s.doubt()
		})
	})
}

// hear holds a hearing of everybody in the list. They are called, since thieves of their keys could take over links.
// Once they have answered, agreeing counts the machines that have shown all that was heard.
func (s *Services) hear(hold func(peers map[string]fetch.Witness, agreeing func() int) error) error {
	began, known := time.Now(), s.Chain.Newest().Number
	peers := map[string]fetch.Witness{}
	names := s.contacts()
	var showedSeals sync.Map // by machine
	var progress sync.Map    // by name, what tells whether that peer has shown all that was heard
	for _, name := range names {
		newestSeals := func(ctx context.Context) *history.Answer {
			answer, _ := s.callForHistory(ctx, name, history.Seals, store.Span{First: 1, End: history.Endless})
			if answer == nil {
				return nil
			}
			if _, again := showedSeals.LoadOrStore(s.machines.of(name), true); again {
				return nil
			}
			return answer
		}
		lineage := func(ctx context.Context, heard *spec.Chain, keep func(*spec.Lineage) error) error {
			shown, err := s.readLineage(ctx, name, known, heard, keep)
			progress.Store(name, func() bool { return err == nil && shown == heard.Newest().Number })
			return err
		}
		lastEpoch := func(ctx context.Context, height uint64) *spec.Epoch { return s.callForLastEpoch(ctx, name, height) }
		peers[name] = fetch.Witness{Lineage: lineage, NewestSeals: newestSeals, LastEpoch: lastEpoch}
	}
	agreeing := func() int {
		return s.machines.count(slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			showedAll, asked := progress.Load(name)
			return !asked || !showedAll.(func() bool)()
		}))
	}
	if err := hold(peers, agreeing); err != nil {
		return err
	}
	s.heardAt.Store(&began)
	return nil
}

// newHearings returns what hears everybody whatever the clock says, which may have stood still with the machine.
func (s *Services) newHearings(ctx context.Context) func(handover bool) error {
	var forBlocks, forHandovers fetch.NewHearings
	return func(handover bool) error {
		hearings, hold := &forBlocks, s.fetcher.HearLineages
		if handover {
			hearings, hold = &forHandovers, s.fetcher.SettleLineage
		}
		return hearings.Run(func() error {
			return s.hear(func(peers map[string]fetch.Witness, _ func() int) error { return hold(ctx, peers, nil) })
		})
	}
}

// settleAgreed comes before a block that the member's own agreement has certified. It spares that block a hearing
// if more than f peers have signed over links that are older than the last one. Those links were made while
// their keys were in office, and a thief must make new ones. So an honest member has signed the block.
func (s *Services) settleAgreed(seat *roster.Seat, signers []int) error {
	if err := s.settle(); err != nil {
		return err
	}
	overOldLinks := 0
	for _, member := range signers {
		if member != seat.Self && s.isLinkedSinceHearing(seat.Peer(member)) {
			overOldLinks++
		}
	}
	if overOldLinks > seat.Faults() {
		return nil
	}
	return s.hearAnew(false)
}

func (s *Services) isLinkedSinceHearing(peer int) bool {
	heardAt := s.heardAt.Load()
	if heardAt == nil {
		return false
	}
	linkedAt := s.transport.LinkedAt(peer)
	return !linkedAt.IsZero() && linkedAt.Before(*heardAt)
}

// settleAgain returns what settles the lineage of a running member, unless that has just been done. A failure is final.
func (s *Services) settleAgain(ctx context.Context) func() error {
	turn := make(chan struct{}, 1) // a semaphore, which is held for seconds
	var began time.Time            // by the wall clock, since the monotonic one stands still while a machine sleeps
	var failure error
	return func() error {
		turn <- struct{}{}
		defer func() { <-turn }()
		now := s.Now().Round(0)
		// A hearing that seems to lie ahead was held by a fast clock, so nobody knows how old it is.
		isFresh := !now.Before(began) && now.Sub(began) <= hearingLasts
		if failure == nil && !isFresh && s.hasRunOut(s.store.Head().Certified) {
			began, failure = now, s.settleLineage(ctx)
		}
		return failure
	}
}

// guardLineage defends a running member that is paused or cut off while its committee retires. Call it before Run.
func (s *Services) guardLineage(ctx context.Context, g *errgroup.Group) {
	s.settle, s.hearAnew = s.settleAgain(ctx), s.newHearings(ctx)
	head, known := s.store.Head(), s.Chain.Newest()
	g.Go(func() error { return s.watchBlocks(ctx, head, known) })
	g.Go(func() error {
		for {
			if err := s.confirmLineage(ctx); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return nil
			case <-s.doubts.raised:
			}
			if !delay.Sleep(ctx, time.Until(s.doubts.compared.Add(compareAgainAfter))) {
				return nil
			}
		}
	})
}

// watchBlocks doubts the lineage when the blocks run out, and whenever a block or a handover is taken after that.
// It goes by the blocks held before, since a thief may give a member that wakes enough to look up to date.
func (s *Services) watchBlocks(ctx context.Context, head store.Head, known *spec.Committee) error {
	look := time.NewTicker(lookAtClockEvery)
	defer look.Stop()
	for hadRunOut := s.hasRunOut(head.Certified); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-head.Changed:
		case <-look.C:
		}
		next, newest := s.store.Head(), s.Chain.Newest()
		hasRunOut := s.hasRunOut(head.Certified)
		doubtsHandover := newest != known && (hasRunOut || s.mayBeInDoubt())
		doubtsBlocks := hasRunOut && (!hadRunOut || next.Certified != head.Certified)
		if doubtsHandover || doubtsBlocks {
			if err := s.doubt(); err != nil {
				return err
			}
		}
		head, known, hadRunOut = next, newest, hasRunOut
	}
}

// doubts keeps a comparison from confirming what was taken only after it began.
type doubts struct {
	mu       sync.Mutex    // held to set or remove the mark of a doubt
	count    atomic.Uint64 // raised so far
	raised   chan struct{} // signals a new one
	compared time.Time     // when the last comparison ended; for the goroutine that compares
}

// doubt sets a mark, which stays until a comparison that begins later has confirmed the lineage.
func (s *Services) doubt() (err error) {
	s.doubts.mu.Lock()
	defer s.doubts.mu.Unlock()
	s.doubts.count.Add(1)
	if !s.hasMark(unconfirmed) {
		err = s.setMark(unconfirmed)
	}
	select {
	case s.doubts.raised <- struct{}{}:
	default:
	}
	return err
}

// dropDoubts removes their mark, unless more than count have been raised.
func (s *Services) dropDoubts(count uint64) {
	s.doubts.mu.Lock()
	defer s.doubts.mu.Unlock()
	if s.doubts.count.Load() != count {
		return
	}
	for _, path := range s.pathsOf(unconfirmed) {
		_ = os.Remove(path) // if it stays, the next start only asks again
	}
}

// A mark is an empty file that says how far the stored lineage can be trusted.
type mark string

const (
	unconfirmed  mark = "unconfirmed"  // it may rest on the word of colluders alone
	contradicted mark = "contradicted" // it has proved to be false
)

// pathsOf has a place beside each copy of the lineage, since either copy fills the other if that is emptied.
func (s *Services) pathsOf(m mark) []string {
	return []string{filepath.Join(s.Dir, string(m)), filepath.Join(s.pending("blocks"), string(m))}
}

// setMark bears damage in one place, but not in both, since the member would then go on as if nothing were amiss.
func (s *Services) setMark(m mark) (err error) {
	var failures []error
	for _, path := range s.pathsOf(m) {
		failure := durable.Replace(path, nil, 0o644)
		failures, err = append(failures, failure), errors.Join(err, durable.UnlessDamage(failure))
	}
	if !slices.Contains(failures, nil) {
		return errors.Join(failures...)
	}
	return err
}

// mayBeInDoubt takes a mark that cannot be looked up for one that is there.
func (s *Services) mayBeInDoubt() bool {
	return slices.ContainsFunc(s.pathsOf(unconfirmed), func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, os.ErrNotExist)
	})
}

func (s *Services) hasMark(m mark) bool {
	return slices.ContainsFunc(s.pathsOf(m), func(path string) bool { _, err := os.Stat(path); return err == nil })
}

// IsMarkedAsForged reports whether a data folder holds the mark of a history that its member's peers have contradicted.
func IsMarkedAsForged(dir string) (bool, error) {
	return durable.Exists(filepath.Join(dir, string(contradicted)))
}

// checkNotContradicted keeps a member from serving a forged history again after a restart.
func (s *Services) checkNotContradicted() error {
	for _, path := range s.pathsOf(contradicted) {
		if marked, err := durable.Exists(path); err != nil {
			return err
		} else if marked {
			return s.contradiction()
		}
	}
	return nil
}

func (s *Services) contradiction() error {
	return fmt.Errorf("%w: more members than can collude prove another history than this one holds, so retired keys "+
		"have forged it; tell the other operators, empty both %s and %s, and start again",
		spec.ErrConflict, s.Dir, s.pending("blocks"))
}

// confirmLineage calls everybody, and goes on calling, if the lineage is in doubt. It
// fails once more of them contradict it than can collude, and returns nil once that can no longer happen.
// No call waits for another, or a colluder that never finished its answer would keep the member fooled.
func (s *Services) confirmLineage(ctx context.Context) error {
	raised := s.doubts.count.Load()
	if !s.mayBeInDoubt() {
		return nil
	}
	defer func() { s.doubts.compared = time.Now() }()
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	names := s.contacts()
	type outcome struct {
		name string
		err  error
	}
	outcomes, laterOutcomes := make(chan outcome, len(names)), make(chan outcome, len(names))
	for _, name := range names {
		calls.Go(func() {
			err := s.compareLineage(ctx, name)
			outcomes <- outcome{name, err}
			if err == nil {
				laterOutcomes <- outcome{name, s.compareAtEachDoubt(ctx, name, raised)}
			}
		})
	}
	var agreeing, contradicting []string
	for awaited := len(names); awaited > 0; {
		var o outcome
		select {
		case o = <-outcomes:
			awaited--
			if o.err == nil {
				agreeing = append(agreeing, o.name)
			}
		case o = <-laterOutcomes:
		}
		switch {
		case errors.As(o.err, new(history.StoreError)):
			return o.err
		case errors.Is(o.err, spec.ErrConflict):
			agreeing = slices.DeleteFunc(agreeing, func(name string) bool { return name == o.name })
			contradicting = append(contradicting, o.name)
			if s.machines.count(contradicting) > s.bearable(names, o.err) {
				return errors.Join(s.contradiction(), s.setMark(contradicted))
			}
		}
		allHeard := len(agreeing)+len(contradicting) == len(names)
		agree := s.machines.count(agreeing)
		// Once all are heard, those who agree must still suffice as witnesses. A list need not name the member itself.
		witnesses := agree
		if s.countOthers(names) == len(names) && !s.machines.includeItself(agreeing) {
			witnesses++
		}
		suffice := witnesses >= witnessesNeeded(s.Chain, len(names))
		if s.canDoWithout(len(names)-agree, len(names)) || (allHeard && suffice) {
			s.dropDoubts(raised)
			break
		}
	}
	return nil
}

// canDoWithout reports whether a lineage is confirmed without the word of some of the listed peers.
// Two thirds of a short list could be colluders and the member itself, so the rest must also suffice as witnesses.
func (s *Services) canDoWithout(lacking, listed int) bool {
	return lacking == 0 || (lacking <= spec.Faults(listed) && listed-lacking >= witnessesNeeded(s.Chain, listed))
}

// bearable returns how many of the listed peers may contradict a member. That is the f of the committee at which the
// histories part, since both sides vouch for that one. But if the list is too short, and has f colluders, its other
// peers must still be able to end a member that is fooled.
func (s *Services) bearable(listed []string, contradiction error) int {
	faults := 0
	if conflict, ok := errors.AsType[*spec.ConflictError](contradiction); ok {
		faults = s.Chain.Committee(conflict.Committee).Faults()
	}
	return max(spec.Faults(len(listed)), min(faults, s.countOthers(listed)-faults-1))
}

// countOthers leaves out the member itself. Operators share one list, so a member mostly calls itself too, and always
// agrees. A forged committee could give it any name, so if neither its keys nor the genesis do, it counts as listed.
func (s *Services) countOthers(listed []string) int {
	genesis := s.Chain.Committee(0)
	for _, set := range s.roster.Sets() {
		name := set.Name
		if member, seated := set.SeatIn(genesis); seated {
			name = genesis.Members[member].Name
		}
		if name != "" && !slices.Contains(listed, name) {
			return len(listed)
		}
	}
	return len(listed) - 1
}

// compareLineage calls a member until it has shown this one's whole lineage or another, or ctx ends.
// It returns how the last try went. One that is behind cannot tell a forged handover from a true one.
func (s *Services) compareLineage(ctx context.Context, name string) error {
	keep := func(l *spec.Lineage) error {
		if slices.ContainsFunc(l.Handovers, func(h *spec.Handover) bool { return !s.Chain.Knows(h) }) {
			if err := s.fetcher.HearBeforeHandovers(l.Handovers); err != nil {
				return err // a [history.StoreError], which is no word of this peer's
			}
		}
		return s.store.PutHandovers(l.Handovers...)
	}
	backoff := delay.Backoff{Min: time.Second, Max: 5 * time.Second}
	for {
		shown, err := s.readLineage(ctx, name, 0, s.Chain, keep)
		if err == nil && shown < s.Chain.Newest().Number {
			err = errBehind
		}
		isFinal := err == nil || errors.Is(err, spec.ErrConflict) || errors.As(err, new(history.StoreError))
		if isFinal || !delay.Sleep(ctx, backoff.Next()) {
			return err
		}
	}
}

// compareAtEachDoubt asks a member that has agreed again after each new doubt, until it disagrees or ctx ends.
// A comparison never ends if the list names too many who have gone, and must not miss what is taken meanwhile.
func (s *Services) compareAtEachDoubt(ctx context.Context, name string, compared uint64) (err error) {
	for err == nil && delay.Sleep(ctx, compareAgainAfter) {
		if raised := s.doubts.count.Load(); raised != compared {
			compared, err = raised, s.compareLineage(ctx, name)
		}
	}
	return err
}

// readLineage reads a member's handovers after a committee, by calls, and returns the newest committee that it has
// shown. It asks for the newest known one again, which shows whether that member agrees with all before.
// Only if it does not, is it asked for what others have given.
func (s *Services) readLineage(
	ctx context.Context, name string, committee uint64, heard *spec.Chain, keep func(*spec.Lineage) error,
) (shown uint64, err error) {
	agreed, skips := committee, true
	for {
		after := agreed
		if skips {
			after = max(agreed+1, heard.Newest().Number) - 1
		}
		page, err := s.callForHandovers(ctx, name, after)
		if err != nil {
			return agreed, err
		}
		fits := len(page) > 0 && page[0].Header.Committee == heard.Committee(after).ID()
		if !fits && after == agreed {
			return agreed, nil
		}
		if !fits {
			skips = false
			continue
		}
		if err := keep(&spec.Lineage{Handovers: page}); err != nil {
			return agreed, err
		}
		agreed = min(after+uint64(len(page)), heard.Newest().Number) // a liar may repeat handovers
	}
}

// callForHandovers returns a page of a member's handovers after a committee, unchecked.
func (s *Services) callForHandovers(ctx context.Context, name string, after uint64) (page []*spec.Handover, err error) {
	answer, err := s.transport.Call(ctx, name, &wire.WantLineage{After: after})
	lineage, ok := answer.(*wire.Lineage)
	if !ok {
		return nil, errors.Join(errNoLineage, err)
	}
	for _, data := range lineage.Handovers {
		h, err := spec.ParseHandover(data)
		if err != nil || h.Changes == nil { // a brief one would leave this member without its peers' keys
			return nil, errNoLineage
		}
		page = append(page, h)
	}
	return page, nil
}

// answerWithLastEpoch answers a call for a block, which would be too long. It gives
// the last header of the newest one and its certificate, which show whether that block hands over.
func (s *Services) answerWithLastEpoch(want history.Want) wire.Message {
	block, err := s.store.Tip()
	if err != nil || len(block) == 0 {
		return nil
	}
	last := block[len(block)-1]
	records := slices.Concat(last.Header.Bytes(), last.Certificate)
	return &wire.History{Want: want, First: s.Chain.HeightOf(last.Header.Epoch), Records: records}
}

// callForLastEpoch returns what [Services.answerWithLastEpoch] gives at another member, unchecked, or nil.
func (s *Services) callForLastEpoch(ctx context.Context, name string, height uint64) *spec.Epoch {
	_, records := s.callForHistory(ctx, name, history.Blocks, store.Span{First: height, End: history.Endless})
	if len(records) == 0 {
		return nil
	}
	header, err := spec.ParseHeader(records[0])
	if err != nil {
		return nil
	}
	return &spec.Epoch{Header: header, Certificate: records[0][spec.HeaderSize:]}
}
