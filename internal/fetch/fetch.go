// Package fetch fills the holes of a store from sources that it does not trust: a member's peers, and
// servers that are reached over HTTP. Members, mirrors and "tallyglass restore" all use it. Everything
// fetched is proved, so a source's word only decides whom to ask. The store's holes are the
// only record of what is left to do, so the work can stop at any moment and go on later.
//
// Some records are urgent: the newest certified block, the seals and shares of unopened rounds, recent
// openings, and whatever was just found damaged. For these it asks more and more sources until one
// answers (urgent.go). The rest of the past is fetched newest first (past.go), with as many bytes
// in flight as the measured rate allows (window.go).
package fetch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/background"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	busyTick = 100 * time.Millisecond
	idleTick = 500 * time.Millisecond
)

// Config is what a [Fetcher] needs.
type Config struct {
	Chain   *spec.Chain
	Store   *store.Store
	Servers []*upstream.Server
	Member  Member // nil for a mirror or a restore
	Cores   int    // that may check the past at once
	Seed    uint64 // picks which sources are asked first
	Log     *slog.Logger
	// Failed is told of each answer of a server that is refused as a lie, and of each
	// server that does not give its newest state.
	Failed func(*upstream.Server, error)
	// Hearings confirm each new block, seal and handover. Nil means those of a restore.
	Hearings *Hearings
	// Guests, if any, are told what the servers say of their stores.
	Guests *Guests
}

// A Member is the member that a fetcher works for, and its way to its peers. No method may block.
type Member interface {
	// Next returns the round that the member will open next.
	Next() uint64
	// Peers returns those that can be reached now.
	Peers() []int
	// Ask sends a question, whose answer is to be given to [Fetcher.ReceiveAnswer]. Either may be lost.
	Ask(peer int, want history.Want)
	// Tell sends the member's height to some peers, and may ask for theirs.
	Tell(certified uint64, asks bool, peers ...int)
	// Verified is told the size of each answer that was asked for and is true, and Lied of each that is false.
	Verified(peer, bytes int)
	Lied(peer int)
	// Superseded reports whether a peer's keys are not those of the newest committee.
	Superseded(peer int) bool
	// Speed returns the bytes a second that the member's link is said to carry.
	Speed() int
	// Room returns how many bytes of answers may wait at one peer before it drops further questions.
	Room() int
	// DiskIsFull reports whether the space that is left must be kept for agreement and for new rounds.
	DiskIsFull() bool
}

// A Fetcher fills one store. Its methods are safe for concurrent use.
type Fetcher struct {
	Config
	checker history.Checker

	wake  chan struct{}
	ready atomic.Bool
	lost  atomic.Pointer[[history.Parts]spans]
	cores chan struct{} // a semaphore

	urgentWrites, pastWrites [history.Parts]sync.Mutex

	mu      sync.Mutex // guards what follows
	machine *machine
	running context.Context // nil unless Run is
	jobs    sync.WaitGroup
	results []result // of answers that have been checked, and that the machine has yet to hear of
	unheard []string // see [Fetcher.Unheard]
}

type result struct {
	*request
	err error
}

// New returns a fetcher, which does nothing until it is run.
func New(c Config) *Fetcher {
	c.Cores = max(1, c.Cores)
	if c.Hearings == nil {
		c.Hearings = c.hearingsOfServers()
	}
	f := &Fetcher{Config: c, wake: make(chan struct{}, 1), cores: make(chan struct{}, c.Cores)}
	f.checker.Chain, f.checker.Store = c.Chain, c.Store
	f.machine = newMachine(c, f.send)
	f.lost.Store(new([history.Parts]spans))
	return f
}

// Ready reports whether a member has heard from a quorum, and holds the newest
// block that any of it could show, and the seals and shares of every unopened round.
func (f *Fetcher) Ready() bool { return f.ready.Load() }

// Lost returns the missing records that every source has denied, leaving out the sources that
// cannot be reached, are silent or lie. A member must be left with a quorum. They are still asked for now and then.
func (f *Fetcher) Lost() map[store.Kind][]store.Span { return byKind(*f.lost.Load()) }

// Run fills holes as they appear, until ctx ends. It fails only if a write to the store does.
func (f *Fetcher) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer f.jobs.Wait()
	defer f.locked(func() { f.running = nil })
	defer cancel()
	f.locked(func() { f.running = ctx })
	timer, progress := time.NewTimer(0), newProgress(f.Log)
	for ctx.Err() == nil {
		head := f.Store.Head()
		v, busy, err := f.step()
		if err != nil {
			return fmt.Errorf("storing fetched history: %w", err)
		}
		progress.note(v, time.Now())
		timer.Reset(offpeak.UntilBeat(f.Chain.Params, time.Now(), idleTick))
		if busy {
			timer.Reset(busyTick)
		}
		f.await(ctx, head, timer.C, busy)
	}
	return nil
}

// await returns at a tick, a signal or a change of the store. To an idle fetcher the next round is no news.
func (f *Fetcher) await(ctx context.Context, head store.Head, tick <-chan time.Time, busy bool) {
	select {
	case <-head.Changed:
		if now := f.Store.Head(); !busy && now.Round == head.Round+1 && now.Certified == head.Certified {
			f.await(ctx, now, tick, busy)
		}
	case <-f.wake:
	case <-tick:
	case <-ctx.Done():
	}
}

func (f *Fetcher) step() (v view, busy bool, err error) {
	// The results are taken before the view, or what was just stored would seem to be missing still.
	var results []result
	f.locked(func() { results, f.results = f.results, nil })
	v = viewOf(f.Store)
	if f.Member != nil {
		v.next, v.full = f.Member.Next(), slices.ContainsFunc(v.missing[:], notEmpty) && f.Member.DiskIsFull()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range results {
		if errors.As(r.err, new(history.StoreError)) {
			return v, false, r.err
		}
		f.machine.saved(r.request, r.err, time.Now())
	}
	busy = f.machine.advance(v, time.Now())
	f.ready.Store(f.machine.ready)
	f.lost.Store(new(f.machine.lost))
	return v, busy, nil
}

func (f *Fetcher) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// signal has the machine advanced. What peers send unasked must not cause that, or they could keep a core busy.
func (f *Fetcher) signal() { delay.Wake(f.wake) }

// Expect tells that a checked seal or handover names the block at a height, so that the servers should have it.
func (f *Fetcher) Expect(height uint64) {
	f.locked(func() { f.machine.expect(height, time.Now()) })
	f.signal()
}

// ReceiveHeight takes a peer's word about its newest certified height, and whether it asks for ours.
func (f *Fetcher) ReceiveHeight(peer int, certified uint64, asks bool) {
	f.locked(func() { f.machine.receiveHeight(peer, certified, asks, time.Now()) })
}

// ReceiveAnswer takes a peer's answer. It drops one that was not asked for.
func (f *Fetcher) ReceiveAnswer(peer int, a *history.Answer) {
	f.locked(func() {
		if r := f.machine.asked(peer, a.Want); r != nil {
			f.receive(r, a, nil)
		}
	})
}

// send is called by the machine, and so with the lock.
func (f *Fetcher) send(r *request) {
	if r.to.server == nil {
		f.Member.Ask(r.to.peer, r.want)
		return
	}
	ctx, cancel := context.WithCancel(f.running)
	r.cancel = cancel
	f.jobs.Go(func() {
		a, err := Following(ctx, f, r.to.server, func() (*history.Answer, error) {
			return r.to.server.History(ctx, f.Chain, r.want)
		})
		f.locked(func() { f.receive(r, a, err) })
	})
}

// receive needs the lock.
func (f *Fetcher) receive(r *request, a *history.Answer, err error) {
	if f.running == nil {
		return
	}
	defer f.signal()
	if errors.As(err, new(history.StoreError)) {
		f.results = append(f.results, result{r, err})
		return
	}
	if r.state != ended && !f.machine.receive(r, a, err, time.Now()) {
		f.report(r.to, r.to.err)
	}
	if r.state != saving {
		return
	}
	ctx := f.running
	f.jobs.Go(func() {
		err := f.save(ctx, r, a)
		f.report(r.to, err)
		f.locked(func() { f.results = append(f.results, result{r, err}) })
		f.signal()
	})
}

// report passes on an error if it shows a lie.
func (f *Fetcher) report(s *source, err error) {
	if history.IsLie(err) && s.server != nil {
		f.Failed(s.server, err)
	} else if history.IsLie(err) {
		f.Member.Lied(s.peer)
	}
}

// save checks an answer and stores it. Nothing urgent waits for the past.
func (f *Fetcher) save(ctx context.Context, r *request, a *history.Answer) error {
	if err := f.hear(ctx, a); err != nil {
		return err
	}
	var put func() error
	check := func(int) (err error) {
		if err := ctx.Err(); err != nil {
			return err
		}
		put, err = f.checker.Check(a)
		return err
	}
	var err error
	if r.urgent || costly[r.want.Part] == 0 {
		err = check(0)
	} else {
		err = f.checkCostly(check)
	}
	if err != nil {
		return err
	}
	if r.to.server == nil {
		f.Member.Verified(r.to.peer, len(a.Records))
	}
	// One write of each part at a time. Many would queue at the store, and agreement's own would wait behind them.
	write := &f.pastWrites[r.want.Part]
	if r.urgent {
		write = &f.urgentWrites[r.want.Part]
	}
	write.Lock()
	defer write.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	return put()
}

// hear holds the hearing that an answer needs, if any. Only then may it be checked, since that binds the chain.
func (f *Fetcher) hear(ctx context.Context, a *history.Answer) error {
	first, err := f.checker.NeedsHearing(a)
	if first == nil || err != nil {
		return err
	}
	return f.Hearings.Confirm(ctx, *first, f.Chain.HeightOf(first.Header.Epoch) < f.Store.Head().Certified)
}

// checkCostly runs a check on one of the cores that are allowed, and in a member at low priority.
func (f *Fetcher) checkCostly(check func(int) error) error {
	f.cores <- struct{}{}
	defer func() { <-f.cores }()
	if f.Member != nil {
		return background.Each(1, check)
	}
	return check(0)
}
