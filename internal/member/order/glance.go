package order

import (
	"cmp"
	"time"
)

// hungAfter is how long a change of the record may last before the member says that it does not vote.
const hungAfter = 5 * time.Second

// A signerGlance is the signer's state as of its last finished change. It is only for reports, which must not wait
// for the disk.
type signerGlance struct {
	signerState
	busySince time.Time // zero unless a change or a write is under way
}

func (g signerGlance) hangs() bool {
	return !g.busySince.IsZero() && time.Since(g.busySince) > hungAfter
}

// lock begins a change of what is held, and unlock ends it.
func (s *signer) lock() {
	s.mu.Lock()
	s.posted.Store(&signerGlance{s.held, cmp.Or(s.writer.began, time.Now())})
}

func (s *signer) unlock() {
	s.post()
	s.mu.Unlock()
}

func (s *signer) post() { s.posted.Store(&signerGlance{s.held, s.writer.began}) }

func (s *signer) glance() signerGlance { return *s.posted.Load() }
