package keeper

import (
	"time"

	"tallyglass.example/tallyglass/internal/lease/udp"
)

const (
	mostOutstanding = 4
	// leastPause outlasts a delayed acknowledgement. A stream's first pause adds twice its round trip.
	leastPause, longestPause = 200 * time.Millisecond, 2 * time.Second
	// longestBehind is how long a stream may lack an entry.
	longestBehind = 30 * time.Second
	// batch frames are handed to the device at once.
	batch = 64
	// framing is what a link adds to each frame: a preamble, a checksum and a gap.
	framing = 24
)

// An outlet takes frames, as [udp.Ring] does.
type outlet interface {
	Room() []byte
	Put(frame []byte)
	Flush() (dropped int)
}

// A sender sweeps one block after another, into one queue of the device.
type sender struct {
	*keeper
	out outlet

	// These are for the block at hand.
	entries    *log
	now        time.Duration
	hop4, hop6 *udp.Hop
	nonce      [12]byte
	bytes      int // since the last flush
	tally
}

type tally struct{ frames, repairs, dropped int }

// begin takes a block.
func (w *sender) begin(b *block) {
	b.Lock()
	w.entries, w.now, w.tally = w.log.Load(), w.clock(), tally{}
	w.hop4, w.hop6 = w.device.hops()
}

func (w *sender) finish(b *block) {
	b.Unlock()
	w.flush()
	w.metrics.count(w.tally)
}

// flush waits until the link has room for the frames so far, and hands them to the device.
func (w *sender) flush() {
	time.Sleep(w.pace.ReserveN(time.Now(), w.bytes).Delay())
	w.bytes = 0
	w.dropped += w.out.Flush()
}

func (w *sender) sweep(b *block) {
	w.begin(b)
	defer w.finish(b)
	wake := w.now + longestPause // to free the places of those that have left
	for i := range b.streams {
		s, shared := &b.streams[i], &b.slots[i]
		switch {
		case s.cipher == nil:
		case shared.ended.Load() != 0:
			w.end(b, i, endClient)
		case !w.keepsUp(s, shared):
			w.end(b, i, endBehind)
		default:
			wake = min(wake, w.serve(s, shared))
		}
	}
	b.swept.Store(w.entries.end())
	b.wake.Store(int64(wake))
}

// drain resets up to a number of a block's streams, and returns what is left of that number.
func (w *sender) drain(b *block, most int) int {
	w.begin(b)
	defer w.finish(b)
	for i := range b.streams {
		if most > 0 && b.streams[i].cipher != nil {
			w.end(b, i, endDrained)
			most--
		}
	}
	return most
}

// keepsUp takes note of what the client has acknowledged, and reports whether the log still has all the rest for it.
func (w *sender) keepsUp(s *stream, shared *slot) bool {
	l, acked, lacked := w.entries, shared.acked.Load(), s.lacks
	if acked == shared.sent.Load() {
		s.lacks = s.next
	}
	for s.lacks >= l.first && s.lacks < s.next && int32(acked-s.seq-l.at(s.lacks).end) >= 0 {
		s.lacks++
	}
	if s.lacks != lacked && s.tries > 0 { // whatever else is outstanding went out before that repair, and is lost too
		s.tries, s.repairAt = 0, w.now
	}
	return s.lacks == l.end() || (s.lacks >= l.first && w.now-l.at(s.lacks).added <= longestBehind)
}

// serve sends new entries to a stream that keeps up. One that is behind gets a single frame, at pauses that double.
// It returns when the stream next needs a look.
func (w *sender) serve(s *stream, shared *slot) (wake time.Duration) {
	l := w.entries
	if s.lacks < s.next && w.now >= s.repairAt {
		if !w.mayRepair(l.at(s.lacks)) {
			return s.repairAt
		}
		s.tries = min(s.tries+1, 8)
		s.repairAt = w.now + min(s.pause<<s.tries, longestPause)
		w.repairs++
		w.send(s, shared, s.lacks)
	}
	acked, room := shared.acked.Load()-s.seq, shared.window.Load()<<s.scale
	for ; s.tries == 0 && s.next < min(l.end(), s.lacks+mostOutstanding); s.next++ {
		if s.next == s.lacks { // it goes even into a closed window, as its probe
			s.repairAt = w.now + s.pause
		} else if l.at(s.next).end-acked > room {
			break
		}
		shared.sent.Store(s.seq + l.at(s.next).end)
		w.send(s, shared, s.next)
	}
	switch {
	case s.lacks == l.end():
		return w.now + longestPause
	case s.next < l.end(): // an acknowledgement would let it go on
		return min(s.repairAt, w.now+s.pause/4)
	}
	return s.repairAt
}

func (w *sender) mayRepair(e *entry) bool {
	const headers = 14 + 40 + tcpHeader + stampsSize + framing
	return w.repairBytes.Add(-int64(headers+e.end-e.start)) >= 0
}

// end frees a stream's place. It sends a reset, and never an alert, which would take a nonce that belongs to an entry.
func (w *sender) end(b *block, index int, why string) {
	s, shared := &b.streams[index], &b.slots[index]
	w.device.remove(s.flow) // so the kernel resets whatever else comes
	if why != endClient {
		acked, sent := shared.acked.Load(), shared.sent.Load()
		w.put(s.endSegment(s.beginSegment(w.room(), w.hop(s), shared, acked, flagReset|flagAck, 0, w.now)))
		if sent != acked { // only the exact number counts, and the client may have more than we know
			w.put(s.endSegment(s.beginSegment(w.room(), w.hop(s), shared, sent, flagReset|flagAck, 0, w.now)))
		}
	}
	client := s.client()
	*s = stream{}
	w.table.release(b, index, client)
	w.metrics.ended.WithLabelValues(why).Inc()
}

func (w *sender) send(s *stream, shared *slot, index uint64) {
	e := w.entries.at(index)
	b, start := s.beginSegment(w.room(), w.hop(s), shared, s.seq+e.start, flagPush|flagAck, int(e.end-e.start), w.now)
	w.put(s.endSegment(s.appendRecord(b, s.record+index, e, &w.nonce), start))
}

func (w *sender) hop(s *stream) *udp.Hop {
	if s.size == 4 {
		return w.hop4
	}
	return w.hop6
}

// room returns the place of the next frame. If the device takes nothing, that is a place from which it will be lost.
func (w *sender) room() []byte {
	if w.out.Room() == nil {
		w.flush()
	}
	return w.out.Room()
}

func (w *sender) put(frame []byte) {
	if w.out.Room() == nil {
		w.dropped++
		return
	}
	w.out.Put(frame)
	w.frames, w.bytes = w.frames+1, w.bytes+len(frame)+framing
	if w.frames%batch == 0 {
		w.flush()
	}
}
