package main

const (
	mostOutstanding = 4
	firstRepair     = 200 // ms
	longestRepair   = 2000
)

// An outlet takes frames, as udp.Ring does.
type outlet interface {
	Room() []byte
	Put(frame []byte)
	Flush() (dropped int)
}

// A share is the part of the streams that one thread serves.
type share struct {
	origin  origin
	out     outlet
	batch   int // frames for each flush
	streams []stream
	nonce   [12]byte

	sent, repairs, dropped int
}

// sweep sends new entries to the streams that keep up. One that is behind gets a single frame, at pauses that double.
func (h *share) sweep(l log, clock func() uint32) {
	now := clock()
	send := func(s *stream, index int) {
		for h.out.Room() == nil {
			h.dropped += h.out.Flush()
		}
		h.out.Put(s.appendFrame(h.out.Room(), &h.origin, l, index, now, &h.nonce))
		if h.sent++; h.sent%h.batch == 0 {
			h.dropped += h.out.Flush()
			now = clock()
		}
	}
	for i := range h.streams {
		s := &h.streams[i]
		if s.ended.Load() != 0 {
			continue
		}
		acked := s.acked.Load() - s.seq
		if lacks := s.firstLacking(l, acked); lacks == s.next {
			room := s.window.Load() << s.scale
			// The first goes even into a closed window, as its probe.
			for ; s.next < min(len(l), lacks+mostOutstanding) && (s.next == lacks || l[s.next].end-acked <= room); s.next++ {
				s.sent.Store(s.seq + l[s.next].end)
				s.tries, s.repair = 0, now+firstRepair
				send(s, s.next)
			}
		} else if int32(now-s.repair) >= 0 {
			s.tries = min(s.tries+1, 8)
			s.repair = now + min(uint32(firstRepair)<<s.tries, longestRepair)
			h.repairs++
			send(s, lacks)
		}
	}
	h.dropped += h.out.Flush()
}

// firstLacking returns the oldest entry that the client has not acknowledged whole.
func (s *stream) firstLacking(l log, acked uint32) int {
	index := s.next
	for index > 0 && int32(l[index-1].end-acked) > 0 {
		index--
	}
	return index
}
