package order

import (
	"maps"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
)

// A sorter passes letters on to the others of its group (see [post]). It does so for whoever asks,
// since members need not agree on who is in reach.
type sorter struct {
	parcels map[uint16][]wire.Letter // by receiver
	due     time.Time
	full    int               // the letters of a parcel for which all in reach have written
	read    map[int]int       // how many letters to this member, by writer
	passed  map[[2]uint16]int // how many letters, by writer and receiver
}

// mostLetters is an intent and its answer, and again with two votes for each turn. The receiver would charge the sorter
// for any more.
const mostLetters = 2 + 4*schedule.ThriftyTurns

// longestLetter is a vote.
var longestLetter = len(wire.Encode(&wire.Vote{}))

// receiveLetters reads those that are for this member, and sorts their writer's others.
func (h *height) receiveLetters(from int, m *wire.Letters) error {
	if m.Height != h.number {
		return nil
	}
	if err := h.learnFirst(m.Value); err != nil {
		return err
	}
	for _, l := range m.Letters {
		switch {
		case len(l.Message) > longestLetter:
		case int(l.To) == h.Self:
			if err := h.read(l); err != nil {
				return err
			}
		case int(l.From) == from:
			h.sort(l)
		}
	}
	return nil
}

// noteStraight follows a message that came on its writer's link. After an intent no more of that member's letters
// are read, or a sorter could keep putting an old one in the place of those that wait to be saved.
func (h *height) noteStraight(from int, m wire.Message) {
	if in, ok := m.(*wire.Intent); ok && in.Height == h.number {
		h.sorter.read[from] = mostLetters
		h.post.bypassFor(from)
	} else if v, ok := m.(*wire.Vote); ok && v.Height == h.number {
		h.post.bypassFor(from)
	}
}

// read takes a letter's message as if it had come on its writer's link.
func (h *height) read(l wire.Letter) error {
	if h.sorter.read[int(l.From)] >= mostLetters || !h.tagger.isGenuine(h.number, l) {
		return nil
	}
	h.sorter.read[int(l.From)]++ // since a sorter can repeat an intent, and each is answered
	m, _ := wire.Parse(l.Message)
	switch m.(type) {
	case *wire.Intent, *wire.Witnessed, *wire.Vote:
		h.Unwrapped(int(l.From), m)
		return h.hear(int(l.From), m)
	}
	return nil
}

func (h *height) sort(l wire.Letter) {
	s, size, pair := &h.sorter, h.scale.group, [2]uint16{l.From, l.To}
	inGroup := size > 0 && int(l.To) < h.Committee.Size() && int(l.To)/size == h.Self/size
	if !inGroup || !h.mayUsePieces() || s.passed[pair] >= mostLetters {
		return
	}
	if len(s.parcels) == 0 {
		s.due, s.full = time.Now().Add(h.sorting()), len(h.Net.Peers())-1
	}
	s.passed[pair]++
	s.parcels[l.To] = append(s.parcels[l.To], l)
}

// isReady reports whether the parcels are all full, or due.
func (s *sorter) isReady() bool {
	for _, letters := range s.parcels {
		if len(letters) < s.full && time.Now().Before(s.due) {
			return false
		}
	}
	return true
}

// sendParcels puts at most n letters in one, so that it is hardly larger than a vote from every member.
func (h *height) sendParcels() {
	s := &h.sorter
	for _, to := range slices.Sorted(maps.Keys(s.parcels)) {
		for letters := range slices.Chunk(s.parcels[to], h.Committee.Size()) {
			h.Net.Send(&wire.Parcel{Height: h.number, Value: h.value, Letters: letters}, int(to))
		}
	}
	clear(s.parcels)
}
