package mirror

import (
	"testing"
	"time"
)

func TestAHearingLastsThirtySecondsAndNoneBeforeItBegan(t *testing.T) {
	h := hearing{beganIn: 1000}
	for due, want := range map[uint64]bool{10: false, 999: false, 1000: true, 1015: true, 1016: false} {
		if got := h.isFresh(due, 2*time.Second); got != want {
			t.Errorf("in round %d, a hearing of round 1000 is fresh: %v", due, got)
		}
	}
}
