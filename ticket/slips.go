package ticket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/secrecy"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A slip is cut three seconds before it closes. The last of them is its buyers', however long the postmark takes.
const (
	slipLead, buyerTime = 3 * time.Second, time.Second
	// lateCut is how late a cut may be, so that the plans of a slip that has missed catch the very next.
	lateCut = 250 * time.Millisecond
	// mostOnSlip bounds the queue, and so the time to save a slip. No office can have a number above round·mostOnSlip.
	mostOnSlip = 1 << 16
)

// A sale is a plan on its way to a slip.
type sale struct {
	entry  *draw.Entry
	wanted context.Context // a plan that nobody waits for gets no number
	giveUp time.Time

	done     chan struct{} // closed once the rest is set
	sheet    *draw.Sheet
	position int
	err      error
}

type heldSheet struct {
	*draw.Sheet
	used time.Time
}

func (o *Office) sellOnSlip(ctx context.Context, order Order) (*draw.Ticket, error) {
	entry, err := draw.NewEntry(order.ID, order.Rules, order.List)
	if err != nil {
		return nil, err
	}
	s := &sale{entry: entry, wanted: ctx, giveUp: time.Now().Add(silence), done: make(chan struct{})}
	if err := o.enqueue(s); err != nil {
		return nil, err
	}
	select {
	case <-s.done:
	case <-o.ctx.Done():
	case <-ctx.Done():
	}
	if o.ctx.Err() != nil {
		return nil, ErrClosed
	} else if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if s.err != nil {
		return nil, s.err
	}
	t := s.sheet.Ticket(s.position)
	if t.Code.CheckOpen(time.Now()) != nil { // the disk, or the whole process, may stand still for any time
		return nil, errStalled
	}
	return t, nil
}

func (o *Office) enqueue(s *sale) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) >= mostOnSlip {
		return fmt.Errorf("%w: too many plans are waiting for a slip", ErrBusy)
	}
	o.queue = append(o.queue, s)
	select {
	case o.queued <- struct{}{}:
	default:
	}
	return nil
}

// A numbering is where an office's slips have got to.
type numbering struct {
	last    slipName // of which only the closing second and the end count
	isRead  bool
	refused int // slips in a row whose numbers were said to be used
}

// cutSlips has one slip under way at a time, so that members see the numbers rise.
func (o *Office) cutSlips() {
	var n numbering
	var moved []*sale
	for {
		if len(moved) == 0 {
			select {
			case <-o.queued:
			case <-o.ctx.Done():
				return
			}
		}
		failure := o.readNumbering(&n)
		round := o.awaitCut(n.last.closes)
		if round == 0 {
			return
		}
		sales := o.takeQueue(moved)
		_, unheard := o.takePulse() // a slip from a clock that has jumped ahead would bar all rounds until its own
		failure = cmp.Or(failure, unheard)
		if failure == nil && len(sales) > 0 {
			failure = o.sellSlip(&n, round, sales)
		}
		moved = nil
		for _, s := range sales {
			if errors.Is(failure, errNoPostmark) && time.Now().Before(s.giveUp) {
				moved = append(moved, s) // nobody has its code, or can know its value
			} else {
				s.err = failure
				close(s.done)
			}
		}
	}
}

// readNumbering goes on from the last slip that an earlier run saved, whether or not that was sent or sold.
func (o *Office) readNumbering(n *numbering) (err error) {
	if n.isRead {
		return nil
	}
	last, err := o.folder.lastSlip(func(slipName) bool { return true })
	if err == nil && last.file != "" {
		err = durable.Flush(o.folder.slipPath(last.file)) // or a power cut could take it back
		if _, unread := o.folder.readSheet(o.client.Chain(), last.file); isNotOurFolder(unread) {
			err = unread
		}
	}
	if err == nil {
		n.last, n.isRead = last, true
	}
	return err
}

// awaitCut returns a round when its slip is to be cut, or 0 once the office is closed.
func (o *Office) awaitCut(last time.Time) uint64 {
	for chain := o.client.Chain(); o.ctx.Err() == nil; {
		round := nextSlip(chain, last, time.Now())
		left := time.Until(draw.SlipCloses(chain, round).Add(-slipLead))
		if left <= 0 {
			return round
		}
		delay.Sleep(o.ctx, left)
	}
	return 0
}

// nextSlip returns the first round whose slip can still be cut, and closes after the last one's.
func nextSlip(chain *beacon.Chain, last, now time.Time) uint64 {
	soonest := now.Add(slipLead - lateCut)
	if last.After(soonest) {
		soonest = last
	}
	return secrecy.FirstAfter(chain, soonest.Truncate(time.Second).Add(time.Second-time.Millisecond))
}

// takeQueue returns the plans for a slip, and leaves those that do not fit.
func (o *Office) takeQueue(moved []*sale) []*sale {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dropOldSheets()
	sales := slices.DeleteFunc(append(moved, o.queue...), func(s *sale) bool { return s.wanted.Err() != nil })
	count := min(len(sales), mostOnSlip)
	o.queue = slices.Clone(sales[count:])
	select {
	case <-o.queued:
	default:
	}
	if len(o.queue) > 0 {
		o.queued <- struct{}{}
	}
	return sales[:count:count]
}

var errNoPostmark = fmt.Errorf("%w: its slips get no postmark", ErrBusy)

// sellSlip saves a slip before it leaves, so that its numbers are never used again. It saves the postmark before a
// ticket leaves. So a crash between the two has sold nothing, and one after both has sold all.
func (o *Office) sellSlip(n *numbering, round uint64, sales []*sale) error {
	chain, first := o.client.Chain(), n.last.end
	if n.refused >= 2 { // once is no sign, since a crashed run may have used the round
		first, n.refused = max(first, round*mostOnSlip), 0
		slog.Warn("the key has used numbers that the folder lacks, so the office leaves a gap; see that no other has it",
			"from", n.last.end, "to", first)
	}
	entries := make([]*draw.Entry, len(sales))
	for i, s := range sales {
		entries[i] = s.entry
	}
	sheet, signed := o.organiser.NewSheet(chain, round, first, entries)
	stem, closes := stemOf(chain, sheet.Slip()), draw.SlipCloses(chain, round)
	if err := o.folder.saveSheet(stem+unsoldSuffix, sheet); err != nil {
		return err
	}
	n.last = slipName{closes: closes, end: first + uint64(len(sales))}
	postmark, err := o.postmark(n, signed, closes.Add(-buyerTime))
	if err != nil {
		return err
	}
	sheet = sheet.With(postmark)
	if err := o.folder.saveSheet(stem+soldSuffix, sheet); err != nil {
		return err
	}
	_ = os.Remove(o.folder.slipPath(stem + unsoldSuffix)) // readers pass over it
	o.hold(stem+soldSuffix, sheet)
	from := &source{slip: stem + soldSuffix}
	for i, s := range sales {
		s.sheet, s.position = sheet, i
		o.orders.note(sheet.Order(i), place{source: from, line: i})
	}
	return nil
}

func (o *Office) postmark(n *numbering, signed []byte, by time.Time) ([]byte, error) {
	ctx, cancel := context.WithDeadline(o.ctx, by)
	defer cancel()
	postmark, err := o.client.Postmark(ctx, signed)
	if err == nil && time.Now().After(by) {
		err = context.DeadlineExceeded
	}
	o.counts.slips.Add(1)
	if errors.Is(err, client.ErrSlipUsed) {
		n.refused++
	} else {
		n.refused = 0
	}
	if err != nil {
		o.counts.missed.Add(1)
		return nil, cmp.Or(context.Cause(o.ctx), fmt.Errorf("%w: %v", errNoPostmark, err))
	}
	return postmark, nil
}

func (o *Office) hold(file string, sheet *draw.Sheet) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sheets[file] = &heldSheet{sheet, time.Now()}
}

// dropOldSheets needs the office's lock.
func (o *Office) dropOldSheets() {
	maps.DeleteFunc(o.sheets, func(_ string, s *heldSheet) bool { return time.Since(s.used) > keptInMemory })
}

// sheetIn reads a sold slip from the folder, unless it is in memory.
func (o *Office) sheetIn(file string) (*draw.Sheet, error) {
	sheet, err, _ := o.folder.reads.Do(file, func() (any, error) {
		o.mu.Lock()
		held := o.sheets[file]
		o.mu.Unlock()
		if held != nil {
			return held.Sheet, nil
		}
		sheet, err := o.folder.readSheet(o.client.Chain(), file)
		if err == nil { // its writer may have been killed before the name was on the disk
			err = durable.Flush(o.folder.slipPath(file))
		}
		if err == nil {
			o.hold(file, sheet)
		}
		return sheet, err
	})
	return sheet.(*draw.Sheet), err
}

// postmarked returns the ticket that was sold under a code.
func (o *Office) postmarked(code draw.Code) (*draw.Ticket, error) {
	if o.ctx.Err() != nil {
		return nil, ErrClosed
	}
	sheet := o.heldFor(code)
	if sheet == nil {
		name, err := o.folder.slipOf(code)
		if err == nil {
			sheet, err = o.sheetIn(name.file)
		}
		if err != nil {
			return nil, err
		}
	}
	if !sheet.Has(code) {
		return nil, ErrNotOurs
	}
	return sheet.Ticket(int(code.Number() - sheet.Slip().First)), nil
}

func (o *Office) heldFor(code draw.Code) *draw.Sheet {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, held := range o.sheets {
		if held.Has(code) {
			held.used = time.Now()
			return held.Sheet
		}
	}
	return nil
}
