package host_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/sys/host"
)

func TestAServerWaitsForTheClockOnlyJustAfterABoot(t *testing.T) {
	for _, c := range []struct{ up, setAfter, waits time.Duration }{
		{10 * time.Second, 0, 0},
		{10 * time.Second, 20 * time.Second, 20 * time.Second},
		{10 * time.Second, time.Hour, 170 * time.Second},
		{time.Hour, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := host.AwaitClock(t.Context(), io.Discard, func() (host.Clock, error) {
				return host.Clock{Synchronised: time.Since(began) >= c.setAfter, SinceBoot: c.up + time.Since(began)}, nil
			})
			if time.Since(began) != c.waits || (err == nil) != (c.waits == c.setAfter) {
				t.Errorf("%v: it waited for %v, and gave %v", c, time.Since(began), err)
			}
		})
	}
}
