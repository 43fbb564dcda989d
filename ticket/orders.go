package ticket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tallyglass.example/tallyglass/draw"
)

const (
	// An office knows the orders of the last day on which it sold, but only those among its newest mostOrders sales.
	ordersLife = 24 * time.Hour
	mostOrders = 1_000_000
)

var orderID = regexp.MustCompile(`^[!-~]*$`)

// ErrOtherOrder reports an ID that an earlier order had, which asked for something else.
var ErrOtherOrder = errors.New("the order's ID has been used for another ticket")

var errUnsure = fmt.Errorf("%w: the disk failed while it saved this order; repeat it once the office is opened again",
	ErrBusy)

// An Order asks for one ticket.
type Order struct {
	// ID is the seller's own name for the sale, in up to 128 ASCII characters with no space. No ticket shows it.
	// Without one, each call makes a new draw.
	ID    string
	Rules draw.Rules
	List  *draw.List // as for [draw.Organiser.Plan]
	// Postmarked asks for a ticket that is drawn in seconds and holds its whole proof, and is not registered.
	// It comes within about three seconds, and its buyer then has about two.
	Postmarked bool
	// Closes may choose a registered ticket's whole second. Otherwise that is as late as costs no time, and 5 s at least.
	Closes time.Time
}

// Sell returns the ticket for an order, once that is on the disk. It wraps [ErrBusy] while the mirrors give no current
// round, the office's claims are not reaching the chain, or its slips get no postmark.
//
// An order with an ID is safe to repeat after any failure, and after a crash. If it has a ticket it gets the same
// one, which may have closed. That holds for the last day on which the folder sold, up to its newest million sales.
func (o *Office) Sell(ctx context.Context, order Order) (t *draw.Ticket, err error) {
	if err := order.checkTerms(); err != nil {
		return nil, err
	} else if order.ID == "" {
		return o.sellNew(ctx, order)
	}
	// The sale does not end with ctx, since a repeat may be waiting for it.
	sold := o.orders.selling.DoChan(order.ID, func() (any, error) { return o.sellOnce(order) })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case r := <-sold:
		t, err = r.Val.(*draw.Ticket), r.Err
		if err == nil && r.Shared {
			t, err = draw.ParseTicket(t.JSON()) // so that no two callers have one
		}
	}
	if err == nil && !order.fits(t) {
		return nil, fmt.Errorf("%w, %v", ErrOtherOrder, t.Code)
	}
	return t, err
}

// Check fails for an order that no office would take, so that a caller can see to many before it sells any.
func (order Order) Check() error {
	_, err := draw.NewEntry(order.ID, order.Rules, order.List)
	return cmp.Or(order.checkTerms(), err)
}

func (order Order) checkTerms() error {
	if len(order.ID) > 128 || !orderID.MatchString(order.ID) {
		return errors.New("an order's ID has up to 128 ASCII letters, digits and signs, and no space")
	} else if order.Postmarked && !order.Closes.IsZero() {
		return errors.New("a postmarked ticket closes seconds after its sale, so no other time can be chosen")
	}
	return nil
}

func (order Order) fits(t *draw.Ticket) bool {
	return t.Has(order.Rules, order.List) && t.Code.Postmarked() == order.Postmarked &&
		(order.Closes.IsZero() || order.Closes.Equal(t.Code.Closes()))
}

func (o *Office) sellOnce(order Order) (*draw.Ticket, error) {
	if o.ctx.Err() != nil {
		return nil, ErrClosed
	} else if o.copied != nil {
		return nil, o.copied
	} else if err := o.recallOrders(); err != nil {
		return nil, err
	}
	at, isSold := o.orders.find(order.ID)
	if !isSold {
		return o.sellNew(o.ctx, order)
	} else if at.isUnsure {
		return nil, errUnsure
	}
	o.counts.repeated.Add(1)
	sales, err := o.salesIn(*at.source)
	if err != nil {
		return nil, err
	}
	for k := range sales.Len() { // damage may have joined or split earlier lines
		if i := (at.line + k) % sales.Len(); sales.Order(i) == order.ID {
			return sales.Ticket(i), nil
		}
	}
	return nil, fmt.Errorf("%w: the order's line in its batch is lost", ErrWithheld)
}

func (o *Office) sellNew(ctx context.Context, order Order) (t *draw.Ticket, err error) {
	if !order.Closes.IsZero() && !order.Closes.After(time.Now()) {
		return nil, draw.ErrClosed
	}
	err = o.checkPulse()
	if err == nil && order.Postmarked {
		t, err = o.sellOnSlip(ctx, order)
	} else if err == nil {
		t, err = o.sellInBatch(order)
	}
	o.counts.noteSale(order, err)
	return t, err
}

// salesIn returns the draws of a file, from memory if they are there.
func (o *Office) salesIn(from source) (sales, error) {
	if from.slip != "" {
		return o.sheetIn(from.slip)
	}
	b, err := o.batchOf(from.batch)
	if err != nil {
		return nil, err
	} else if b.file != nil {
		return b.file.draws, nil
	}
	return b.copies[0].draws, nil
}

// orders knows which file has each order's ticket. The files are the record, so it can always be made again.
type orders struct {
	selling singleflight.Group

	reading sync.Mutex
	isRead  bool

	mu    sync.Mutex
	where map[string]place
	aging []string // the keys of where, from the oldest
}

// A place is a line of a file, counted from its first sale.
type place struct {
	*source
	line int
	// isUnsure is for a failed write that could not be taken back. The next office will find the line or not,
	// so only that one can tell whether the order has a ticket.
	isUnsure bool
}

func (b *orders) find(id string) (place, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	at, isSold := b.where[id]
	return at, isSold
}

func (b *orders) note(id string, at place) {
	if id == "" {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.where == nil {
		b.where = map[string]place{}
	}
	if b.where[id].source == nil {
		b.aging = append(b.aging, id)
	}
	b.where[id] = at
	if len(b.aging) > mostOrders {
		delete(b.where, b.aging[0])
		b.aging = b.aging[1:]
	}
}

// recallOrders reads the folder before the first order with an ID. A file that cannot be read may hold any order,
// so none is sold until it can.
func (o *Office) recallOrders() error {
	o.orders.reading.Lock()
	defer o.orders.reading.Unlock()
	if o.orders.isRead {
		return nil
	}
	sources, err := o.folder.recent(o.client.Chain())
	if err != nil {
		return err
	}
	var found [][]string
	for count := 0; len(found) < len(sources) && count < mostOrders; {
		ids, err := o.folder.ordersIn(sources[len(found)])
		if err != nil {
			return err
		}
		found, count = append(found, ids), count+len(ids)
	}
	for i, ids := range slices.Backward(found) {
		for line, id := range ids {
			o.orders.note(id, place{source: &sources[i], line: line})
		}
	}
	o.orders.isRead = true
	return nil
}
