package ticket

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"time"
)

// Stats are an office's figures. The counts start when it is opened.
type Stats struct {
	Registered, Postmarked uint64 // tickets sold, of each kind
	Repeated               uint64 // orders that had a ticket already
	Refused                uint64 // sound orders that got none, because of the office's disk or the beacon
	Slips, Missed          uint64 // slips sent, and those of them that got no postmark in time
	Unstamped              int    // batches that await their stamps
	Overdue                int    // those of them that should have reached a block by now
	IsCopy                 bool
}

type counts struct{ registered, postmarked, repeated, refused, slips, missed atomic.Uint64 }

func (c *counts) noteSale(order Order, err error) {
	switch {
	case err == nil && order.Postmarked:
		c.postmarked.Add(1)
	case err == nil:
		c.registered.Add(1)
	case errors.Is(err, ErrBusy), errors.As(err, new(*fs.PathError)):
		c.refused.Add(1)
	}
}

// Stats returns the figures to watch. A relay serves them as metrics.
func (o *Office) Stats() Stats {
	c := &o.counts
	s := Stats{Registered: c.registered.Load(), Postmarked: c.postmarked.Load(), Repeated: c.repeated.Load(),
		Refused: c.refused.Load(), Slips: c.slips.Load(), Missed: c.missed.Load(), IsCopy: o.copied != nil}
	o.mu.Lock()
	defer o.mu.Unlock()
	for b := range o.unstamped {
		s.Unstamped++
		if !b.seen.Load() && time.Now().After(b.overdue) {
			s.Overdue++
		}
	}
	return s
}
