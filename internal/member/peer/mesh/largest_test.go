package mesh

import (
	"testing"
	"time"
)

// The hub gets the limits of a committee in which a seat's own room is much less than a block.
func TestUnaskedMessagesShareOneRoomAndMakeWayForAnAnswer(t *testing.T) {
	const colluders, honest, own, common = 4, 4, block / 10, 2 * block
	withStar(t, colluders+1, func(t *testing.T, s *star) {
		h := s.members[hub]
		for _, p := range h.table.Load().peers {
			limits := *p.account.Limits()
			limits.OwnUnfinished, limits.CommonUnfinished = own, common
			p.account.SetLimits(limits)
		}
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
