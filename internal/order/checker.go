package order

import (
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// A checker has the application check each proposed block once, and decides how
// long the engine waits for the verdict.
//
// No timeout of Tendermint's covers a check, so on slow machines f faulty
// proposers could make a height outlast the lookahead. But a fixed limit would
// keep slow machines from ever deciding. So a check that outlasts its turn draws
// on the height's overtime, and is given up only once that is spent. The member
// then prevotes nothing, which is always safe.
type checker struct {
	height *height
	due    atomic.Pointer[time.Time] // for the proposal last fed; nil if it has no limit

	// For the engine's goroutine.
	overtime time.Duration
	verdicts map[string]*verdict // by digest
	newest   *verdict
}

type verdict struct {
	done  chan struct{}
	valid bool
}

// expect sets the time for checking the proposal that is about to be fed. The
// first turn has no limit, nor have those after f, which only slowness reaches.
func (c *checker) expect(turn uint32, began time.Time) {
	s := c.height.schedule
	if turn == 0 || int(turn) >= beacon.Faults(s.Members) {
		c.due.Store(nil)
		return
	}
	first, growth := s.Timeouts()
	early := max(0, first.Propose+time.Duration(turn)*growth.Propose-time.Since(began))
	c.due.Store(new(time.Now().Add(early + s.CheckTime())))
}

// accept reports whether a block was found valid in time.
func (c *checker) accept(digest []byte) bool {
	v := c.verdicts[string(digest)]
	if v == nil {
		// One at a time, since a check that was given up runs on.
		if c.newest != nil && !c.await(c.newest) {
			return false
		}
		if v = c.start(digest); v == nil {
			return false
		}
		c.verdicts[string(digest)], c.newest = v, v
	}
	return c.await(v) && v.valid
}

// start returns nil if the block is not on the shelf.
func (c *checker) start(digest []byte) *verdict {
	h := c.height
	id, _ := envelope(h.shelf.state, digest)
	block, _ := h.shelf.get(id.Name)
	if block == nil {
		return nil
	}
	v := &verdict{done: make(chan struct{})}
	go func() {
		defer close(v.done)
		err := h.check(block)
		if v.valid = err == nil; err != nil {
			h.Log.Warn("refused a proposed block", "height", h.number, "error", err)
		}
	}()
	return v
}

func (c *checker) await(v *verdict) bool {
	select {
	case <-v.done:
		return true
	default:
	}
	var expired <-chan time.Time
	if due := c.due.Load(); due != nil {
		from := time.Now().Add(max(0, time.Until(*due)))
		expired = time.After(time.Until(from) + c.overtime)
		defer func() { c.overtime = max(0, c.overtime-max(0, time.Since(from))) }()
	}
	select {
	case <-v.done:
		return true
	case <-expired:
		c.height.Log.Warn("gave up waiting for a block's check; this machine is too slow or too busy", "height", c.height.number)
		return false
	}
}
