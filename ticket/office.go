// Package ticket holds many registered draws a second, and looks them up.
//
// A studio opens an [Office], gives each plan to [Office.Submit], and hands the ticket to its player at once.
// [Office.Result] then waits for the verified result. The office puts the plans in batches, and registers each
// batch with one claim. A series, such as a year of keno, needs no office: see [draw.Organiser.Series].
//
// A player's program gives the ticket to [Checker.Accept] before it pays, and the receipt to [Checker.Find].
// [Chains] finds the chain that a ticket names.
//
// A ticket has one result. If that is slow to come, wait: a second ticket for the same game
// would let whoever holds both choose between two results.
package ticket

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// leastNotice is how long a ticket has to reach its buyer, unless its closing second is chosen.
	leastNotice = 5 * time.Second
	// travel is how long before a block is begun its batch is cut. The claim goes to a mirror, and on to a member.
	travel = time.Second
	// mostUnstamped is how many of an office's claims may await their stamps before it cuts no more. A stamp takes
	// two blocks, so that is one claim a block in health. When blocks are full, batches grow and the backlog does not.
	mostUnstamped = 2
	// mostUnstampedFull is that limit for batches that cannot grow.
	mostUnstampedFull = 6
	// keptInMemory is how long a registered batch stays after it was last used. Its file serves from then on.
	keptInMemory = time.Minute
)

var (
	// ErrBusy reports a plan that got no ticket, because millions of the office's draws are not registered yet.
	ErrBusy = errors.New("too many draws are waiting for a block")
	// ErrClosed reports an office that has been closed. The next one in its folder goes on with its tickets.
	ErrClosed = errors.New("the office is closed")
	// ErrNotOurs reports a code that no batch in the office's folder has.
	ErrNotOurs = errors.New("the office did not give this ticket out")
	// ErrWithheld reports a ticket that will never have a result, as when its office stayed closed for 256 blocks.
	ErrWithheld = errors.New("the ticket is withheld")
)

// An Office gives out one organiser's tickets. It is safe for concurrent use.
type Office struct {
	client    *client.Client
	checker   *Checker
	organiser *draw.Organiser
	folder    *folder
	ctx       context.Context
	stop      context.CancelCauseFunc
	work      sync.WaitGroup

	mu        sync.Mutex
	open      *batch // nil until the first plan after a cut
	batches   map[beacon.DrawID]*batch
	unstamped int
}

// Open starts an office that keeps its batches in a folder, which no other may use meanwhile. It registers those
// that an earlier run has left. Keep the folder for as long as you owe receipts: only it can give their paths.
func Open(ctx context.Context, c *client.Client, organiser *draw.Organiser, dir string) (*Office, error) {
	if _, err := c.Lookahead(ctx); err != nil { // a motion may have changed it, and with it the time to cut
		return nil, err
	}
	f, left, err := openFolder(dir, organiser, c.Chain().Hash())
	if err != nil {
		return nil, err
	}
	o := &Office{client: c, organiser: organiser, folder: f, batches: map[beacon.DrawID]*batch{}}
	o.ctx, o.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	o.checker = &Checker{client: c, life: o.ctx}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, b := range left {
		o.batches[b.ID()], o.open = b, b
		o.cut()
	}
	o.work.Go(o.keepTime)
	return o, nil
}

// Close stops the office at once. Tickets whose batch is not registered yet need the folder to be opened again.
func (o *Office) Close() error {
	o.mu.Lock()
	o.stop(ErrClosed)
	o.mu.Unlock()
	o.work.Wait()
	return o.folder.lock.Close()
}

// Submit returns the signed ticket for a plan, once that is on the disk. Calls at the same time share one write.
// The list is as for [draw.Organiser.Plan]. The ticket closes as late as costs no time, and in 5 s at the soonest.
func (o *Office) Submit(rules draw.Rules, list *draw.List) (*draw.Ticket, error) {
	chain, now := o.client.Chain(), time.Now()
	_, round := nextCut(chain, now)
	closes := max(chain.Due(round).Add(-draw.Notice(chain)).Unix(), now.Add(leastNotice).Unix()+1)
	return o.SubmitFor(rules, list, time.Unix(closes, 0))
}

// SubmitFor is [Office.Submit] for a ticket that closes at a whole second of the caller's choice.
func (o *Office) SubmitFor(rules draw.Rules, list *draw.List, closes time.Time) (*draw.Ticket, error) {
	if !closes.After(time.Now()) {
		return nil, draw.ErrClosed
	}
	b, position, err := o.add(rules, list, closes)
	if err != nil {
		return nil, err
	}
	defer o.work.Done()
	if err := b.save(position); err != nil {
		return nil, err
	}
	return b.Ticket(position), nil
}

func (o *Office) add(rules draw.Rules, list *draw.List, closes time.Time) (*batch, int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ctx.Err() != nil {
		return nil, 0, ErrClosed
	}
	if o.open != nil && o.open.Len() == draw.MaxBatch {
		if o.unstamped >= mostUnstampedFull {
			return nil, 0, ErrBusy
		}
		o.cut()
	}
	b := o.open
	if b == nil {
		b = o.folder.keep(o.organiser.NewBatch(o.client.Chain(), time.Now()))
	}
	position, err := b.Add(rules, list, closes)
	if err == nil {
		o.open, o.batches[b.ID()] = b, b
		o.work.Add(1) // the folder stays locked until the caller has saved the plan
	}
	return b, position, err
}

// nextCut returns when the next batch is to be cut, and the first round of the block that it is for.
func nextCut(chain *beacon.Chain, now time.Time) (time.Time, uint64) {
	rounds, period := chain.RoundsPerBlock(), chain.Period()
	block := time.Duration(rounds) * period
	ahead := max((chain.Lookahead()+period-1)/period*period, block+period) + min(travel, block/2)
	round := (chain.RoundAt(now.Add(ahead))+rounds-1)/rounds*rounds + 1
	return chain.Due(round).Add(-ahead), round
}

// keepTime cuts a batch just before each block is begun. An earlier cut would get its draws no sooner a round.
func (o *Office) keepTime() {
	for {
		at, _ := nextCut(o.client.Chain(), time.Now())
		if !delay.Sleep(o.ctx, time.Until(at)) {
			return
		}
		o.mu.Lock()
		if o.unstamped < mostUnstamped {
			o.cut()
		}
		for id, b := range o.batches {
			if b.stamped && time.Since(b.used) > keptInMemory {
				delete(o.batches, id)
			}
		}
		o.mu.Unlock()
	}
}

// cut ends the open batch, if there is one, and has it registered. However late that is, its
// draws never move to another batch, where they would have a second result.
func (o *Office) cut() {
	b := o.open
	if b == nil {
		return
	}
	o.open = nil
	o.unstamped++
	o.work.Go(func() {
		if o.register(b) != nil {
			return
		}
		o.folder.retire(b)
		o.mu.Lock()
		defer o.mu.Unlock()
		o.unstamped--
		b.stamped, b.used = true, time.Now()
	})
}

// register returns nil once the batch's ID has a final stamp.
func (o *Office) register(b *batch) error {
	// After a crash the file must give the same tree, so no claim leaves before all of its plans are saved.
	for b.save(b.Len()-1) != nil {
		if !delay.Sleep(o.ctx, time.Second) {
			return ErrClosed
		}
	}
	claim, _ := b.Cut() // it is not empty
	close(b.cut)
	ctx, cancel := context.WithCancel(o.ctx)
	defer cancel()
	// With a long lookahead Register has the stamp first, and with a short one the checker does.
	ended := make(chan error, 2)
	o.work.Go(func() {
		_, err := o.client.Register(ctx, claim)
		ended <- err
	})
	o.work.Go(func() {
		_, err := o.checker.finalParts(ctx, b.ID())
		ended <- err
	})
	return <-ended
}

// Prove waits until a ticket's batch is cut, and returns the ticket with its path. Whoever has that
// needs nothing more from the organiser, so send it to the player before the round.
func (o *Office) Prove(ctx context.Context, code draw.Code) (*draw.Ticket, error) {
	b, err := o.batchOf(code.ID())
	if err != nil {
		return nil, err
	}
	select {
	case <-b.cut:
	case <-o.ctx.Done():
		return nil, ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if code.Part() < b.Len() {
		if t := b.Proved(code.Part()); t.Code == code {
			return t, nil
		}
	}
	return nil, ErrNotOurs
}

func (o *Office) batchOf(id beacon.DrawID) (*batch, error) {
	o.mu.Lock()
	b := o.batches[id]
	if b != nil {
		b.used = time.Now()
	}
	o.mu.Unlock()
	if b != nil {
		return b, nil
	}
	b, err := o.folder.readRetired(id)
	if err != nil {
		return nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.batches[id], b.stamped, b.used = b, true, time.Now()
	return b, nil
}

// Result waits for the round of a ticket that this folder has given out, and returns its receipt: the ticket
// with its path and its verified result. The list is the ticket's entrants, or nil. Any call gives the same result.
func (o *Office) Result(ctx context.Context, code draw.Code, list *draw.List) (*draw.Ticket, error) {
	t, err := o.Prove(ctx, code)
	if err != nil {
		return nil, err
	}
	a, err := o.checker.Wait(ctx, draw.Query{Code: code, Ticket: t, List: list})
	if err != nil {
		return nil, err
	} else if a.Status != draw.Drawn {
		return nil, fmt.Errorf("%w: %s", ErrWithheld, a.Why)
	}
	t.Result = a.Result
	return t, nil
}
