package mesh

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// shareOneRoom gives the hub the limits of a committee in which a seat's own room is much less than a block.
func (s *star) shareOneRoom() {
	for _, p := range s.members[hub].table.Load().peers {
		limits := *p.account.Limits()
		limits.OwnUnfinished, limits.CommonUnfinished = block/10, 2*block
		p.account.SetLimits(limits)
	}
}

func TestUnaskedMessagesShareOneRoomAndMakeWayForAnAnswer(t *testing.T) {
	const colluders, honest = 4, 4
	withStar(t, colluders+1, func(t *testing.T, s *star) {
		h := s.members[hub]
		s.shareOneRoom()
		for peer := range colluders {
			s.sendHalves(peer, History)
		}
		if held := s.unfinished(colluders); held != 2*(block-1) {
			t.Fatalf("they hold %d bytes", held)
		}
		h.Asked(honest)
		start := time.Now()
		s.members[honest].SendPaced(ThisHeight, hub, tagged('b', block))
		if took := s.took(start, hub, 'b'); took > time.Second {
			t.Errorf("the answer took %v", took)
		}
	})
}

// Under protocol 1 a maker sends its block whole, and unasked. A false claim of a height gets a colluder asked.
func TestAMakersWholeBlockArrivesThoughColludersFillTheRoom(t *testing.T) {
	if known.Bug(t, "KB16", "the maker's link was closed") {
		return
	}
	const colluders, maker = 2, 2
	withStar(t, colluders+1, func(t *testing.T, s *star) {
		h := s.members[hub]
		s.shareOneRoom()
		for peer := range colluders {
			s.sendHalves(peer, History)
			h.Asked(peer)
		}
		start, link := time.Now(), h.link(maker, Bulk)
		s.members[maker].SendPaced(OwnBlock, hub, tagged('b', block))
		if time.Sleep(time.Second); link.closed.Load() {
			t.Fatal("the maker's link was closed")
		}
		s.took(start, hub, 'b')
	})
}
