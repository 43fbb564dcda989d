package order

import "time"

// A writer saves the record in the background, so that a member hears and votes while its disk is busy.
// One write is under way at a time, and the next holds all that has changed meanwhile.
// Whatever depends on a change waits until [progress] has reached it.
type writer struct {
	done  chan struct{} // of the write that is under way, or nil
	began time.Time     // when that went to the disk, or zero
	took  time.Duration // the last
}

// progress counts the changes that the writer has been handed, has begun to write, and has written.
type progress struct{ changes, taken, saved uint64 }

// The methods here need the signer's lock, except for write and flush.

// saveSoon hands what is held to the writer. While the file is not this signer's own record, it may be an
// operator's, and no vote may leave until that is replaced.
func (s *signer) saveSoon() {
	if !s.held.isOnDisk {
		s.saveNow()
		return
	}
	s.held.changes++
	s.startWriter()
}

// save returns when what is held is on the disk, or the signer has failed. It lets go of the lock until then.
func (s *signer) save() {
	s.saveSoon()
	s.awaitSaved()
}

func (s *signer) startWriter() {
	if w := &s.writer; w.done == nil && s.held.saved < s.held.changes && s.held.failed == nil {
		w.done = make(chan struct{})
		// The others' intents come just after this member's own. A slow disk would keep them waiting for a whole write.
		go s.write(min(w.took/8, 3*s.hop))
	}
}

func (s *signer) write(gathering time.Duration) {
	time.Sleep(gathering)
	s.lock()
	held := s.held
	s.writer.began, s.held.taken, s.held.written = time.Now(), held.changes, held.Last
	s.unlock()
	err := s.replace(held.Bytes())
	s.lock()
	defer s.unlock()
	s.fail(err)
	if err == nil {
		s.held.saved = held.changes
	}
	close(s.writer.done)
	s.writer = writer{took: time.Since(s.writer.began)}
	s.startWriter()
	if s.wake != nil {
		s.wake()
	}
}

func (s *signer) awaitSaved() {
	for change := s.held.changes; s.held.saved < change && s.held.failed == nil; {
		s.awaitWrite()
	}
}

func (s *signer) awaitIdle() {
	for s.writer.done != nil {
		s.awaitWrite()
	}
}

func (s *signer) awaitWrite() {
	done := s.writer.done
	s.unlock()
	<-done
	s.lock()
}

// flush returns when nothing more is being written, so that another signer may read the record. It saves the last
// ballot too. The next start can then repeat that, and an earlier release would discard a record that lacks it.
func (s *signer) flush() {
	s.lock()
	defer s.unlock()
	if s.held.isOnDisk && s.held.Last.After(s.held.written) {
		s.saveSoon()
	}
	s.awaitIdle()
}
