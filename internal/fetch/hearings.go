package fetch

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// ErrUnconfirmed reports a valid seal, block or handover that too few sources confirm. It may be taken later.
var ErrUnconfirmed = fmt.Errorf("%w for want of confirmations", history.ErrUnproved)

const (
	// listenTick is the step of the clock that times the waits. It stops with the process, so a pause uses up no wait.
	listenTick = 100 * time.Millisecond
	// The rest after a hearing that has brought too few confirmations doubles from the first of these to the second.
	minRest, maxRest = 250 * time.Millisecond, 4 * time.Second
)

// NoLeakFor is how long after their last round keys are assumed not to leak.
const NoLeakFor = 10 * time.Minute

// A Keeper holds a chain's lineage. A store is one.
type Keeper interface {
	WouldTake(...*spec.Handover) bool
	PutHandovers(...*spec.Handover) error
}

// Verifier describes whoever holds [Hearings]. The fields after Log are optional.
type Verifier struct {
	Chain     *spec.Chain
	Keeper    Keeper
	Witnesses func() []Witness
	Role      hearing.Role
	// Objected is called when a source has contradicted what is held. Its error ends the hearings.
	Objected func(source string, conflict error, m *hearing.Machine) error
	Log      *slog.Logger

	Now func() time.Time
	// Needed is for a member, and returns K for what a committee has signed. Its calls never overlap.
	Needed func(*spec.Committee) int
	// OnTimeUntil is for a mirror, and returns when its sealers' keys may leak. From then on its sources confirm only
	// what they hold themselves. Its own member may have been cut off with it, and would name a retired committee.
	OnTimeUntil func() time.Time
}

// Hearings drive a [hearing.Machine] for a mirror, a member or a command. They are safe for concurrent use.
// A failure is final, and all but Run give it as a [history.StoreError], since no source can cure it.
type Hearings struct {
	Verifier
	life     context.Context // of the requests, which outlast those who wait for them
	end      context.CancelCauseFunc
	requests sync.WaitGroup
	behind   atomic.Bool // successors is not empty

	mu         sync.Mutex
	machine    *hearing.Machine
	changed    chan struct{} // is closed and replaced after each answer
	waiters    map[*waiter]bool
	lastTaken  *waiter
	open       map[string]int  // requests, by source
	onClock    map[string]bool // the newest hearing's witnesses that are [Witness.OnClock]
	successors map[spec.Hash]*successor
	anchored   bool   // something has been confirmed since the start
	awaited    uint64 // the newest hearing that a waiter has needed

	listened   time.Duration
	listenedAt time.Time
	rest       delay.Backoff
	restUntil  time.Time
	resting    bool // restUntil has been set since the last requests
	reminder   rate.Sometimes

	rereads rereads
}

// A waiter wants the lineage settled, and then its claim confirmed.
type waiter struct {
	header *spec.Header // the first of the block that it would take, if any
	first  uint64       // the first hearing to begin after it came
	covers uint64       // the first that counts for it, which may be earlier
	newest *spec.Committee
	firm   bool // K have confirmed it without those that are [Witness.OnClock]
}

// NewHearings returns hearings that must be closed.
func NewHearings(v Verifier) *Hearings {
	if v.Now == nil {
		v.Now = time.Now
	}
	h := &Hearings{
		Verifier: v, machine: hearing.New(v.Role), changed: make(chan struct{}), waiters: map[*waiter]bool{},
		open: map[string]int{}, successors: map[spec.Hash]*successor{},
		rest: delay.Backoff{Min: minRest, Max: maxRest}, reminder: rate.Sometimes{Interval: time.Minute},
	}
	h.life, h.end = context.WithCancelCause(context.Background())
	return h
}

// Close ends all waits and requests.
func (h *Hearings) Close() {
	h.mu.Lock()
	h.end(nil)
	h.mu.Unlock()
	h.requests.Wait()
}

// Run calls attend at once and then at growing intervals, for as long as wanted says so, or a handover waits for its
// confirmations. attend should hold a hearing. Run returns nil when ctx ends, and otherwise the hearings' failure.
func (h *Hearings) Run(ctx context.Context, wanted func() bool, attend func(context.Context)) error {
	pause, dueAt := delay.Backoff{Min: time.Second, Max: 30 * time.Second}, time.Time{}
	for newest := h.Chain.Newest(); h.life.Err() == nil; {
		isWanted := wanted() || h.Behind()
		if !isWanted || newest != h.Chain.Newest() {
			newest, dueAt = h.Chain.Newest(), time.Time{}
			pause.Reset()
		}
		if isWanted && !time.Now().Before(dueAt) {
			attend(ctx)
			dueAt = time.Now().Add(pause.Next())
		}
		select {
		case <-time.After(offpeak.UntilTick(h.Chain.Params, time.Now(), pause.Min)):
		case <-h.life.Done():
		case <-ctx.Done():
			return nil
		}
	}
	return context.Cause(h.life)
}

// Behind reports whether a source has proved a handover that is not held yet.
func (h *Hearings) Behind() bool { return h.behind.Load() }

// View lets a role look at the machine.
func (h *Hearings) View(look func(*hearing.Machine)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	look(h.machine)
}

// Firm leaves out the sources that are [Witness.OnClock]. A role may call it only inside [Hearings.View].
func (h *Hearings) Firm(sources []string) []string {
	return slices.DeleteFunc(slices.Clone(sources), func(source string) bool { return h.onClock[source] })
}

// Anchored reports whether K sources have confirmed anything since the start.
func (h *Hearings) Anchored() (anchored bool) {
	h.View(func(*hearing.Machine) { anchored = h.anchored })
	return anchored
}

// Hold holds a hearing, and stores the handovers that it brings. It succeeds if K name the newest committee.
func (h *Hearings) Hold(ctx context.Context) error { return h.await(ctx, &waiter{}, false) }

// Confirm returns nil once a block, or the seal that names it, may be taken. It is given the block's first header, and
// checks the certificate, so that colluders cannot keep it asking. older says that a later block is held already.
func (h *Hearings) Confirm(ctx context.Context, first spec.Epoch, older bool) error {
	if err := h.checkCertificate(first); err != nil {
		return err
	}
	return h.await(ctx, &waiter{header: &first.Header}, older)
}

// Hear is [Hearings.Confirm] for a newest block, or [Hearings.Hold] if first is nil.
// It also reports whether enough sources would have confirmed without those that are [Witness.OnClock].
func (h *Hearings) Hear(ctx context.Context, first *spec.Epoch) (firm bool, err error) {
	w := &waiter{}
	if first != nil {
		if err := h.checkCertificate(*first); err != nil {
			return false, err
		}
		w.header = &first.Header
	}
	err = h.await(ctx, w, false)
	return err == nil && w.firm, err
}

// checkCertificate leaves the chain as it is. The chain's own check would make it refuse any earlier handover.
func (h *Hearings) checkCertificate(e spec.Epoch) error {
	if e.Header.Epoch != h.Chain.FirstEpoch(h.Chain.HeightOf(e.Header.Epoch)) { // it would pass for a rival of the first
		return fmt.Errorf("%w header: it does not begin a block", spec.ErrInvalid)
	}
	signers, err := h.Chain.CommitteeOf(e.Header)
	if err != nil {
		return err
	}
	return signers.CheckCertificate(e.Header, e.Certificate)
}

func (h *Hearings) await(ctx context.Context, w *waiter, older bool) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	w.first, w.covers, w.newest = h.machine.Next(), h.machine.Next(), h.Chain.Newest()
	now := h.now()
	recent := h.machine.Covering(now, time.Duration(h.Chain.RoundsThrough(1))*h.Chain.Period())
	if older && !h.needsHolders(w, now) {
		w.covers = recent
	}
	// Several sources may give one block. It has arrived with the first copy, so the same hearing counts for all.
	if h.areCopies(w, h.lastTaken) {
		w.covers = min(w.covers, max(recent, h.lastTaken.first))
	}
	for other := range h.waiters {
		if h.areCopies(w, other) {
			w.first, w.covers = min(w.first, other.first), min(w.covers, other.first)
		}
	}
	h.waiters[w] = true
	defer delete(h.waiters, w)
	err := h.wait(ctx, w, h.judge)
	if err == nil && !h.areCopies(w, h.lastTaken) {
		h.lastTaken = w
	}
	return err
}

// areCopies reports whether two waiters have one block. Its first header shows that only if it has no other.
func (h *Hearings) areCopies(w, other *waiter) bool {
	return h.Chain.EpochsPerBlock == 1 && other != nil && w.header != nil && other.header != nil &&
		*w.header == *other.header && w.newest == other.newest
}

// wait holds hearings until the lineage is settled and judge has had its verdict. It needs the lock.
func (h *Hearings) wait(
	ctx context.Context, w *waiter, judge func(*waiter, hearing.Now) (hearing.Verdict, error),
) error {
	for ctx.Err() == nil && h.life.Err() == nil {
		now := h.now()
		v, err := h.takeHandovers(now)
		if err != nil {
			h.end(err)
			break
		}
		if v.Outcome == hearing.Take {
			v, err = judge(w, now)
		}
		if err != nil || v.Outcome == hearing.Take {
			return err
		}
		if v.Outcome == hearing.Unconfirmed {
			if err := h.noteUnconfirmed(w, v, now); err != nil {
				return err
			}
		}
		h.awaited = max(h.awaited, w.first)
		if v.Outcome != hearing.Waiting && !time.Now().Before(h.restUntil) && h.askSources(v, now) {
			continue
		}
		h.sleep(ctx, v.Left)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return history.Stored(context.Cause(h.life))
}

// sleep lets go of the lock until the next answer or tick.
func (h *Hearings) sleep(ctx context.Context, left time.Duration) {
	changed := h.changed
	h.mu.Unlock()
	defer h.mu.Lock()
	if left == 0 || left > listenTick {
		left = listenTick
	}
	select {
	case <-changed:
	case <-time.After(left):
	case <-ctx.Done():
	}
}

// now needs the lock.
func (h *Hearings) now() hearing.Now {
	h.listened += min(time.Since(h.listenedAt), 2*listenTick)
	h.listenedAt = time.Now()
	if h.anchored && h.OnTimeUntil != nil {
		h.machine.OnTimeUntil(h.OnTimeUntil())
	}
	return hearing.Now{Listened: h.listened, Wall: h.Now().Round(0)} // the monotonic clock stops while a machine sleeps
}

// needsHolders reports whether a hearing must ask the sources for a waiter's header.
func (h *Hearings) needsHolders(w *waiter, now hearing.Now) bool {
	return w.header != nil &&
		(w.header.Committee != h.Chain.Newest().ID() || (h.OnTimeUntil != nil && h.machine.IsLate(now)))
}

// judge gives the verdict on a waiter's claim, once no handover is pending.
func (h *Hearings) judge(w *waiter, now hearing.Now) (hearing.Verdict, error) {
	newest := h.Chain.Newest()
	if newest != w.newest { // so the last hearing may have asked too little
		w.first, w.covers, w.newest = h.machine.Next(), h.machine.Next(), newest
	}
	c := hearing.Claim{Hearing: w.covers, Newest: newest.Number, Naming: []spec.Hash{newest.ID()}}
	if w.header != nil {
		signers, err := h.Chain.CommitteeOf(*w.header)
		if err != nil {
			return hearing.Verdict{}, err
		}
		c.Fact = h.factOf(*w.header)
		switch {
		case h.OnTimeUntil != nil || c.Fact.Number < h.Chain.HandoverHeight():
			c.Naming = nil
		case signers != newest: // few may hold the block of a handover, and the chain cannot go on without it
			c.Naming = append(c.Naming, signers.ID())
		}
	}
	v := h.judgeWith(newest, c, now)
	if v.Outcome == hearing.Unconfirmed && w.covers < w.first {
		w.covers = w.first
		return h.judge(w, now)
	}
	w.firm = h.machine.Suffice(h.Firm(v.Confirming))
	return v, nil
}

func (h *Hearings) factOf(first spec.Header) hearing.Fact {
	return hearing.Fact{
		Topic: hearing.Topic{Kind: hearing.FirstHeader, Number: h.Chain.HeightOf(first.Epoch)}, Value: first.Hash(),
	}
}

// judgeWith judges a claim with the K of a committee.
func (h *Hearings) judgeWith(signers *spec.Committee, c hearing.Claim, now hearing.Now) hearing.Verdict {
	if h.Needed != nil {
		h.machine.K = h.Needed(signers)
	}
	v := h.machine.Judge(c, now)
	if v.Outcome == hearing.Take {
		h.anchored, h.restUntil = true, time.Time{}
		h.rest.Reset()
	}
	return v
}

// noteUnconfirmed puts the next requests off.
// It fails once a waiter has had its own hearing, and no answer is left to wait for.
func (h *Hearings) noteUnconfirmed(w *waiter, v hearing.Verdict, now hearing.Now) error {
	have, need := h.machine.Count(v.Confirming), h.machine.Needed()
	if !h.resting {
		rest := h.rest.Next()
		h.resting, h.restUntil = true, time.Now().Add(rest)
		if rest == maxRest {
			h.reminder.Do(func() {
				h.Log.Warn("too few sources confirm the newest state, so it is not taken; take those that have gone "+
					"off the list, or give a mirror a live --pin that you trust", "confirming", have, "needed", need)
			})
		}
	}
	own := h.machine.Judge(hearing.Claim{Hearing: w.first}, now)
	if own.Outcome == hearing.Ask || own.Outcome == hearing.Waiting || (own.Pending+v.Pending > 0 && len(v.Rivals) == 0) {
		return nil
	}
	return fmt.Errorf("%w: it has %d, and needs %d", ErrUnconfirmed, have, need)
}
