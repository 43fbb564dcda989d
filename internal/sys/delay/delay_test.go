package delay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestASleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if !Sleep(ctx, 2*time.Second) || time.Since(start) != 2*time.Second {
			t.Errorf("a whole sleep ended after %v, or was reported as cut short", time.Since(start))
		}
		if Sleep(ctx, 2*time.Second) || time.Since(start) != 3*time.Second {
			t.Errorf("a sleep that was cut short ended after %v, or was reported as whole", time.Since(start))
		}
	})
}

func TestSignalsNeitherGetLostNorPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		signal := make(chan struct{}, 1)
		Wake(signal)
		Wake(signal)
		if !Until(ctx, signal) || ctx.Err() != nil {
			t.Error("a signal that came before the wait was lost")
		}
		if Until(ctx, signal) || ctx.Err() == nil {
			t.Error("the second wait did not last until its context ended")
		}
	})
}

func TestPausesDoubleUpToTheLimit(t *testing.T) {
	b := Backoff{Min: 1, Max: 5}
	expect := func(pauses ...time.Duration) {
		t.Helper()
		for _, want := range pauses {
			if got := b.Next(); got != want {
				t.Fatalf("a pause of %d, want %d", got, want)
			}
		}
	}
	expect(1, 2, 4, 5, 5)
	b.Max = 30
	expect(5, 10, 20)
	b.Max = 5
	expect(5)
	b.Reset()
	expect(1, 2)
}

func TestAPacerAllowsOneRepeatAnInterval(t *testing.T) {
	var p Pacer
	for _, step := range []struct {
		at    int64
		ready bool
	}{{100, true}, {100, false}, {109, false}, {110, true}, {119, false}, {50, true}, {59, false}} {
		if got := p.Ready(time.Unix(step.at, 0), 10*time.Second); got != step.ready {
			t.Errorf("at %d s, Ready is %v", step.at, got)
		}
	}
}
