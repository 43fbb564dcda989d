package fetch

import (
	"errors"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A source whose handovers do not fit on may have forked off earlier, so it is read from the genesis.
// Any source can pretend to that, in every hearing. So each page that is read again buys a rest from such reads.
const (
	restPerPage = time.Second
	restPerByte = time.Second / (8 << 10)
)

var errReread = errors.New("its lineage was read from the start too recently")

// rereads holds when each source's rest ends.
type rereads struct {
	mu         sync.Mutex
	restsUntil map[string]time.Time
}

// open returns what charges the pages of one request, and ends that request if its source had not rested.
// Only a page that ends before the newest handover is charged, so no rest holds back a source that is up to date.
func (r *rereads) open(source string, c *spec.Chain) func(page []*spec.Handover) error {
	newest, pages := c.Newest(), 0
	return func(page []*spec.Handover) error {
		if len(page) == 0 || page[len(page)-1].Header.Epoch+1 >= newest.Since {
			return nil
		}
		pages++
		if pages == 1 { // it has come already, and may be all that a source has which is behind
			return nil
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		until := r.restsUntil[source]
		if now := time.Now(); !now.Before(until) {
			until = now
		} else if pages == 2 {
			return errReread
		}
		for _, handover := range page {
			until = until.Add(time.Duration(len(handover.Bytes())) * restPerByte)
		}
		if r.restsUntil == nil {
			r.restsUntil = map[string]time.Time{}
		}
		r.restsUntil[source] = until.Add(restPerPage)
		return nil
	}
}
