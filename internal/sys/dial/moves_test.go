package dial

import (
	"fmt"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// A resolver is slowest just after a name's old answer has run out, which is when it learns of a move.
func TestASlowAnswerStillKeepsADialFromTheOldAddress(t *testing.T) {
	for _, takes := range []time.Duration{500 * time.Millisecond, 1900 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld()
			for _, ip := range []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"} {
				w.change(func() { w.answer, w.takes = []string{ip}, takes })
				w.want(t, fmt.Sprintf("%s after %v [%s]", ip, takes, ip))
			}
		})
	}
}

func TestOnlyTheFirstLookUpOfAnOutageIsWaitedForLong(t *testing.T) {
	for _, failure := range []error{nil, errNoAnswer} { // a dead first name server, or none at all
		bubble.Test(t, func(t *testing.T) {
			w := newWorld("192.0.2.1")
			w.want(t, "192.0.2.1 after 0s [192.0.2.1]")
			w.change(func() { w.takes, w.failure = 5*time.Second, failure })
			w.want(t, "192.0.2.1 after 2s [192.0.2.1]")
			w.want(t, "192.0.2.1 after 0s [192.0.2.1]")
			time.Sleep(time.Minute)
			w.want(t, "192.0.2.1 after 300ms [192.0.2.1]")
		})
	}
}
