package store

import "bytes"

// A block's shares and claims are stored before its tip, so a crash can leave them beyond the head. If the others
// then lose that block and resume, they agree on another at its height, and the leftovers would pass for that one's.
// So a leftover counts only once it has been stored again. It is replaced if it differs, and erased if the head
// is about to pass it. It is not erased sooner, since a start may find the head too low because of damage.

var blockContents = []Kind{Commitments, Shares, Claims}

// markLeftovers is for a store that is being opened. A crash leaves one block. A longer run of
// them is history that has lost its seals and rounds, and must not be erased, so only its first is marked.
func (s *Store) markLeftovers() {
	for _, kind := range blockContents {
		t := s.tables[kind]
		c := *t.contents.Load()
		perBlock := uint64(s.chain.EpochsPerBlock)
		if kind == Claims {
			perBlock = 1
		}
		for _, run := range c.held.minus(spansOf(Span{0, s.expected(kind).End})) {
			c.leftovers = c.leftovers.push(run.intersect(group(run.First, perBlock)))
		}
		t.contents.Store(&c)
	}
}

// settleLeftovers compares leftovers with the records that are being stored, and gives up
// those that differ. r is what the disk holds. The caller holds t.mu.
func (t *table) settleLeftovers(r run, numbers spans, record func(number uint64) []byte) {
	c := *t.contents.Load()
	settled := spans(Intersect(c.leftovers, numbers))
	if len(settled) == 0 {
		return
	}
	for _, s := range settled {
		for number := s.First; number < s.End; number++ {
			if !bytes.Equal(r.record(number), record(number)) {
				c.held = c.held.minus(spansOf(Span{number, number + 1}))
			}
		}
	}
	c.leftovers = c.leftovers.minus(settled)
	t.contents.Store(&c)
}

// eraseLeftovers must come before any write that makes a height certified. It erases those that the head would pass.
func (s *Store) eraseLeftovers(certified uint64) error {
	if s.pending != nil {
		if err := s.pending.eraseLeftovers(certified); err != nil {
			return err
		}
	}
	for _, kind := range blockContents {
		passed := Span{s.expected(kind).End, s.chain.FirstEpoch(certified + 1)}
		if kind == Claims {
			passed.End = certified + 1
		}
		if err := s.tables[kind].eraseLeftovers(passed); err != nil {
			return err
		}
	}
	return nil
}

func (t *table) eraseLeftovers(passed Span) error {
	if passed.Empty() || len(t.contents.Load().leftovers.within(passed)) == 0 {
		return nil // without the lock, since every round comes here and must not wait for shares
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.store.failure(); err != nil {
		return err
	}
	c := *t.contents.Load()
	erased := c.leftovers.within(passed)
	for _, s := range erased {
		for number := s.First; number < s.End; number++ {
			blank := part{t.offset(number), make([]byte, t.eraOf(number).slot)}
			if err := t.store.fail(writeParts(t.store.disk, t.path(number), blank)); err != nil {
				return err
			}
		}
	}
	c.held, c.damaged, c.leftovers = c.held.minus(erased), c.damaged.minus(erased), c.leftovers.minus(erased)
	t.contents.Store(&c)
	return t.store.fail(t.saveIndex())
}
