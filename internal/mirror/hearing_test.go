package mirror

import (
	"sync/atomic"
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

func TestAHearingThatIsUnderWayDoesNotCountForALaterAnswer(t *testing.T) {
	var h newHearings
	var held atomic.Int32
	began, end := make(chan struct{}), make(chan struct{})
	go h.run(func() error { close(began); <-end; return nil })
	<-began
	time.AfterFunc(10*time.Millisecond, func() { close(end) })
	if err := h.run(func() error { held.Add(1); return nil }); err != nil || held.Load() != 1 {
		t.Errorf("%d more were held (error: %v)", held.Load(), err)
	}
}
