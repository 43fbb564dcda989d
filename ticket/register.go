package ticket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sighting"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A batch is one ID's draws, on their way from the first sale to the stamp.
type batch struct {
	id    beacon.DrawID
	begun time.Time
	file  *file     // nil if the batch was read from the folder
	turn  time.Time // before which its claim is not sent

	cut     chan struct{} // closed once claimed is set, if its paths may leave before the stamp
	claimed *draw.Batch
	seen    atomic.Bool // some mirror has shown a final stamp, which may not be confirmed yet

	stamped    chan struct{} // closed once these three are set
	copies     []batchCopy
	registered *draw.Batch // the draws that the stamp holds
	err        error       // why there are none

	overdue, used time.Time // under the office's lock
}

// newBatch goes by the wall clock, as the chain does. The other stands still while a machine sleeps.
func newBatch() *batch {
	return &batch{begun: time.Now().Round(0), cut: make(chan struct{}), stamped: make(chan struct{})}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (b *batch) prove(code draw.Code) (*draw.Ticket, error) {
	if !isClosed(b.stamped) {
		return provedIn(b.claimed, code)
	} else if b.err != nil {
		return nil, b.err
	}
	t, err := provedIn(b.registered, code)
	if err == nil {
		return t, nil
	}
	for _, c := range b.copies {
		if c.draws != nil && code.Part() < c.draws.Len() && c.draws.Ticket(code.Part()).Code == code {
			return nil, fmt.Errorf("%w: its organiser registered a claim that leaves it out", ErrWithheld)
		} else if c.err != nil {
			err = c.err
		}
	}
	return nil, err
}

func provedIn(draws *draw.Batch, code draw.Code) (*draw.Ticket, error) {
	if code.Part() < draws.Len() {
		if t := draws.Proved(code.Part()); t.Code == code {
			return t, nil
		}
	}
	return nil, ErrNotOurs
}

// cut ends the open batch, if there is one, and has it registered. However late that is, its
// draws never move to another batch, where they would have a second result. It needs the office's lock.
func (o *Office) cut() {
	b := o.open
	if b == nil {
		return
	}
	o.open = nil
	o.await(b)
	o.work.Go(func() {
		// After a crash the file must give the same tree, so the claim counts only what is saved.
		saved, isExact := b.file.end(silence)
		if saved == 0 {
			o.settle(b, nil, ErrNotOurs)
			o.forget(b)
			return
		}
		b.claimed = b.file.draws.First(saved)
		b.copies = []batchCopy{{path: b.file.path, draws: b.claimed}}
		claim, _ := b.claimed.Cut() // it is not empty
		if isExact {
			close(b.cut)
		}
		o.register(b, claim)
	})
}

// await counts a batch among those that need a stamp. It needs the office's lock.
func (o *Office) await(b *batch) {
	chain := o.client.Chain()
	early := max(0, time.Until(b.turn), time.Until(chain.Due(chain.EarliestRound(b.id))))
	o.unstamped[b], b.overdue = true, time.Now().Add(early+o.blocks(patience)+silence)
}

// inherit takes up the batches that an earlier run has left. It fails only if the folder is not this office's to use.
func (o *Office) inherit() error {
	ids, err := o.folder.unretired()
	for _, id := range ids {
		switch _, err := o.batchOf(id); {
		case isNotOurFolder(err):
			return err
		case err != nil && err != ErrNotOurs && !errors.Is(err, draw.ErrNoDraws):
			o.work.Go(func() { o.awaitMending(id) })
		}
	}
	return err
}

func isNotOurFolder(err error) bool {
	return errors.Is(err, draw.ErrOtherKey) || errors.Is(err, beacon.ErrWrongChain) || errors.Is(err, fs.ErrPermission)
}

func (o *Office) awaitMending(id beacon.DrawID) {
	for delay.Sleep(o.ctx, o.blocks(patience)) {
		if _, err := o.batchOf(id); err == nil || err == ErrNotOurs {
			return
		}
	}
}

// batchOf reads a batch from the folder, unless it is in memory.
func (o *Office) batchOf(id beacon.DrawID) (*batch, error) {
	b, err, _ := o.folder.reads.Do(string(id[:]), func() (any, error) {
		o.mu.Lock()
		b := o.batches[id]
		o.mu.Unlock()
		if b != nil {
			return b, nil
		}
		return o.recall(id)
	})
	return b.(*batch), err
}

func (o *Office) recall(id beacon.DrawID) (*batch, error) {
	copies, err := o.folder.read(id)
	if err != nil {
		return nil, err
	}
	_, _, others, err := o.folder.marks() // another office's files may have come since the folder was opened
	if err != nil {
		return nil, err
	}
	isCopy, isRetired := others != nil || o.copied != nil, copies[0].path == o.folder.pathOf(retiredDir, id)
	b := newBatch()
	b.id, b.copies, b.turn = id, copies, o.turn(id, copies[0].draws.Len())
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ctx.Err() != nil {
		return nil, ErrClosed
	} else if !isRetired && !isCopy {
		o.await(b)
	}
	o.batches[id] = b
	o.work.Go(func() {
		if !isRetired {
			o.folder.keepSpare(id, copies[0].path)
		}
		var claim []byte
		if !isCopy {
			claim, _ = copies[0].draws.Cut() // it is not empty
		}
		o.register(b, claim)
	})
	return b, nil
}

var errIncomplete = errors.New("the file lacks draws that its batch was registered with; " +
	"put a whole copy from a backup in " + waitingDir)

// register lets the stamp decide which of a batch's copies counts, and how much of it. The claim may be nil.
func (o *Office) register(b *batch, claim []byte) {
	stamp, err := o.stampOf(b, claim)
	if b.file != nil {
		b.file.mend()
	}
	if err != nil {
		o.settle(b, nil, err)
		return
	} else if stamp.Claim == nil {
		o.settle(b, nil, fmt.Errorf("%w: its organiser did not register it in time", ErrWithheld))
		o.folder.retire(b.id, b.copies[0].path)
		return
	}
	path, registered, err := registeredIn(b.copies, stamp)
	if err != nil {
		slog.Warn("a batch can give no receipts", "why", err)
	} else if lost := b.copies[0].draws.Len() - registered.Len(); lost > 0 {
		slog.Warn("a batch was registered without its last draws; see that no copy of the folder has taken over",
			"file", path, "withheld", lost)
	}
	o.settle(b, registered, err)
	if err == nil {
		o.folder.retire(b.id, path)
	}
}

// registeredIn returns the draws that a stamp's claim holds, from the first copy that has them all.
func registeredIn(copies []batchCopy, stamp *beacon.Stamp) (path string, _ *draw.Batch, _ error) {
	for _, c := range copies {
		if c.draws == nil {
			continue
		} else if registered := c.draws.Registered(stamp); registered != nil {
			return c.path, registered, nil
		}
	}
	return "", nil, &fs.PathError{Op: "read", Path: copies[0].path, Err: errIncomplete}
}

func (o *Office) settle(b *batch, registered *draw.Batch, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.unstamped, b)
	b.registered, b.err, b.used = registered, err, time.Now()
	close(b.stamped)
}

func (o *Office) forget(b *batch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.batches, b.id)
}

// stampOf sends a claim, if there is one, until its ID has a final stamp that is confirmed.
func (o *Office) stampOf(b *batch, claim []byte) (*beacon.Stamp, error) {
	ctx, end := context.WithCancelCause(o.ctx)
	defer end(nil)
	var first atomic.Pointer[beacon.Stamp]
	take := func(stamp *beacon.Stamp, err error) {
		if err == nil {
			first.CompareAndSwap(nil, stamp)
		}
		end(err)
	}
	// With a long lookahead the sender has the stamp first, and with a short one the checker does.
	if claim != nil {
		o.work.Go(func() { take(o.send(ctx, b, claim)) })
	}
	o.work.Go(func() { take(o.checker.finalStamp(ctx, b.id)) })
	<-ctx.Done()
	if stamp := first.Load(); stamp != nil {
		return stamp, o.checker.learn(stamp)
	}
	return nil, context.Cause(ctx)
}

// send rests while a stamp awaits its confirmations, which may take days. It then sends again, in case that was forged.
func (o *Office) send(ctx context.Context, b *batch, claim []byte) (*beacon.Stamp, error) {
	if wait := time.Until(b.turn); wait > 0 && !delay.Sleep(ctx, wait) {
		return nil, ctx.Err()
	}
	for {
		sending, stop := context.WithCancel(ctx)
		stamp, err := o.client.Register(sighting.With(sending, func() {
			b.seen.Store(true)
			time.AfterFunc(o.blocks(1), stop)
		}), claim)
		isStopped := sending.Err() != nil
		stop()
		if err == nil || !isStopped || !delay.Sleep(ctx, o.blocks(2*longestOpen)) {
			return stamp, err
		}
	}
}
