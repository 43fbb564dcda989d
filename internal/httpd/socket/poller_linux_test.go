package socket

import (
	"testing"
	"time"
)

func TestALoopNapsOnlyForACrowdThatWillNotNotice(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		clients   int
		gap, want time.Duration
	}{
		{1, time.Hour, 0},
		{50, time.Hour, longestNap},
		{50, 4 * ms, ms},
	} {
		var b batch
		for range c.clients {
			b.note(c.gap)
		}
		if got, again := b.nextNap(), b.nextNap(); got != c.want || again != 0 {
			t.Errorf("%d clients that ask every %v cause naps of %v and %v", c.clients, c.gap, got, again)
		}
	}
}
