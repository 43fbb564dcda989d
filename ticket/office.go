// Package ticket holds many draws a second, and looks them up.
//
// A studio opens an [Office], gives each order to [Office.Sell], and hands the ticket to its player at once.
// [Office.Result] then waits for the verified result. The office puts the plans in batches. It has each one
// postmarked, which gives results in seconds, or registers it with one claim.
// A series, such as a year of keno, needs no office: see [draw.Organiser.Series].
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
	"log/slog"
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
	// mostUnstamped is how many of an office's claims may await their stamps before it cuts less often. A stamp takes
	// two blocks, so that is one claim a block in health. When blocks are full, batches grow and the backlog does not.
	mostUnstamped = 2
	// longestOpen is after how many blocks a batch is cut all the same.
	longestOpen = 16
	// keptInMemory is how long a registered batch stays after it was last used. Its file serves from then on.
	keptInMemory = time.Minute
)

var (
	// ErrBusy reports a plan that got no ticket, because the office cannot now be sure to register it. Try again later.
	ErrBusy = errors.New("the office sells no tickets for now")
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
	copied    error // nil in the original folder
	since     int64 // as in its mark
	ctx       context.Context
	stop      context.CancelCauseFunc
	work      sync.WaitGroup
	pulse     pulse
	orders    orders
	counts    counts
	queued    chan struct{} // tells that the queue is not empty

	mu        sync.Mutex
	open      *batch // nil until the first plan after a cut
	batches   map[beacon.DrawID]*batch
	unstamped map[*batch]bool
	queue     []*sale               // of plans that await a slip
	sheets    map[string]*heldSheet // by the names of their files
}

// Open starts an office that keeps its batches in a folder, which no other may use until this one is closed or its
// process has ended. It registers those that an earlier run has left, and warns through [log/slog] of a damaged file.
// Keep the folder for as long as you owe receipts: only it can give their paths.
//
// In a copy of a folder, an office gives receipts, but sells and registers nothing. See [TakeOver].
func Open(ctx context.Context, c *client.Client, organiser *draw.Organiser, dir string) (*Office, error) {
	if _, err := c.Lookahead(ctx); err != nil { // a motion may have changed it, and with it the time to cut
		return nil, err
	}
	f, err := openFolder(ctx, dir, organiser, c.Chain().Hash())
	if err != nil {
		return nil, err
	}
	o := &Office{client: c, organiser: organiser, folder: f,
		batches: map[beacon.DrawID]*batch{}, unstamped: map[*batch]bool{},
		sheets: map[string]*heldSheet{}, queued: make(chan struct{}, 1)}
	o.ctx, o.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	o.checker = &Checker{client: c, life: o.ctx}
	o.since, err = f.occupy()
	if errors.Is(err, ErrCopy) {
		o.copied = err
		slog.Warn("the office registers nothing", "why", err)
	} else if err != nil {
		return nil, errors.Join(err, o.Close())
	}
	if err := o.inherit(); err != nil {
		return nil, errors.Join(err, o.Close())
	}
	o.work.Go(o.keepTime)
	o.work.Go(o.cutSlips)
	return o, nil
}

// Copied returns nil in the original folder. In a copy it wraps [ErrCopy], as each sale does.
func (o *Office) Copied() error { return o.copied }

// Close stops the office at once. Tickets whose batch is not registered yet need the folder to be opened again.
func (o *Office) Close() error {
	o.mu.Lock()
	o.stop(ErrClosed)
	open := o.open
	o.open = nil
	o.mu.Unlock()
	o.work.Wait()
	if open != nil {
		open.file.mend()
	}
	return o.folder.lock.release()
}

// Submit is [Office.Sell] for a registered ticket, and an order with no ID.
func (o *Office) Submit(rules draw.Rules, list *draw.List) (*draw.Ticket, error) {
	return o.Sell(context.Background(), Order{Rules: rules, List: list})
}

// SubmitFor is [Office.Submit] for a ticket that closes at a whole second of the caller's choice.
func (o *Office) SubmitFor(rules draw.Rules, list *draw.List, closes time.Time) (*draw.Ticket, error) {
	if closes.IsZero() {
		return nil, draw.ErrClosed
	}
	return o.Sell(context.Background(), Order{Rules: rules, List: list, Closes: closes})
}

// sellInBatch returns a signed ticket once it is on the disk. Calls at the same time share one write.
func (o *Office) sellInBatch(order Order) (*draw.Ticket, error) {
	if !order.Closes.IsZero() {
		return o.sellClosing(order, order.Closes)
	}
	chain, now := o.client.Chain(), time.Now()
	_, round := nextCut(chain, now)
	closes := max(chain.Due(round).Add(-draw.Notice(chain)).Unix(), now.Add(leastNotice).Unix()+1)
	t, err := o.sellClosing(order, time.Unix(closes, 0))
	if errors.Is(err, draw.ErrClosed) {
		return nil, errStalled
	}
	return t, err
}

func (o *Office) sellClosing(order Order, closes time.Time) (*draw.Ticket, error) {
	b, position, err := o.add(order, closes)
	if err != nil {
		return nil, err
	}
	defer o.work.Done()
	// The disk, or the whole process, may stand still for any time.
	if err := b.file.save(position); err != nil {
		if b.file.mayHoldMore() {
			o.orders.note(order.ID, place{source: &source{batch: b.id}, isUnsure: true})
		}
		return nil, err
	}
	o.orders.note(order.ID, place{source: &source{batch: b.id}, line: position})
	if time.Since(b.begun) > o.blocks(4*longestOpen) {
		return nil, errStalled
	} else if !closes.After(time.Now()) {
		return nil, draw.ErrClosed
	}
	return b.file.draws.Ticket(position), nil
}

func (o *Office) add(order Order, closes time.Time) (*batch, int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ctx.Err() != nil {
		return nil, 0, ErrClosed
	}
	needsCut := o.open != nil && !o.open.file.hasRoom()
	if err := o.checkBacklog(needsCut); err != nil {
		return nil, 0, err
	} else if needsCut || o.isOpenTooLong() {
		o.cut()
	}
	b := o.open
	if b == nil {
		b = newBatch()
		b.file = o.folder.begin(o.organiser.NewBatch(o.client.Chain(), b.begun))
		b.id = b.file.draws.ID()
	}
	position, err := b.file.draws.AddOrder(order.ID, order.Rules, order.List, closes)
	if err == nil {
		o.open, o.batches[b.id] = b, b
		o.work.Add(1) // the folder stays locked until the caller has saved the plan
	}
	return b, position, err
}

func (o *Office) blocks(count uint64) time.Duration {
	return time.Duration(count*o.client.Chain().RoundsPerBlock()) * o.client.Chain().Period()
}

func (o *Office) isOpenTooLong() bool {
	return o.open != nil && time.Since(o.open.begun) > o.blocks(longestOpen)
}

// claimsSent counts those that await their stamps. One that awaits its turn must not hold later sales back.
func (o *Office) claimsSent() (count int) {
	for b := range o.unstamped {
		if time.Until(b.turn) <= 0 {
			count++
		}
	}
	return count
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
		if o.claimsSent() < mostUnstamped || o.isOpenTooLong() {
			o.cut()
		}
		for id, b := range o.batches {
			if isClosed(b.stamped) && time.Since(b.used) > keptInMemory {
				delete(o.batches, id)
			}
		}
		o.dropOldSheets()
		o.mu.Unlock()
	}
}

// Prove waits until a ticket's batch is cut, and returns the ticket with its path. Whoever has that
// needs nothing more from the organiser, so send it to the player before the round.
// For a batch that is read from the folder it waits for the stamp, since the file may be an old copy.
// A postmarked ticket had its path when it was sold.
func (o *Office) Prove(ctx context.Context, code draw.Code) (*draw.Ticket, error) {
	return o.prove(ctx, code, false)
}

func (o *Office) prove(ctx context.Context, code draw.Code, needsStamp bool) (*draw.Ticket, error) {
	if code.Postmarked() {
		return o.postmarked(code)
	}
	b, err := o.batchOf(code.ID())
	if err != nil {
		return nil, err
	}
	sooner := b.cut
	if needsStamp {
		sooner = nil
	}
	select {
	case <-sooner:
	case <-b.stamped:
	case <-o.ctx.Done():
		return nil, ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	t, err := b.prove(code)
	if err == nil { // or a caller who kept asking would keep a mended file from being read
		o.mu.Lock()
		defer o.mu.Unlock()
		b.used = time.Now()
	}
	return t, err
}

// Result waits for the round of a ticket that this folder has given out, and returns its receipt: the ticket
// with its path and its verified result. The list is the ticket's entrants, or nil. Any call gives the same result.
func (o *Office) Result(ctx context.Context, code draw.Code, list *draw.List) (*draw.Ticket, error) {
	t, err := o.prove(ctx, code, true)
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
