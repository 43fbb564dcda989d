package background

import (
	"errors"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func nice() int {
	inverted, _ := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
	return 20 - inverted
}

func TestOnlyTheWorkRunsAtLowPriority(t *testing.T) {
	before, failure := nice(), errors.New("the third fails")
	err := Each(50, func(i int) error {
		if got, want := nice(), min(19, before+niceness); got != want {
			t.Errorf("work runs at %d, want %d", got, want)
		}
		if i == 2 {
			return failure
		}
		return nil
	})
	if err != failure {
		t.Errorf("Each returned %v", err)
	}
	for range 1000 {
		if runtime.Gosched(); nice() != before {
			t.Fatal("a thread of low priority went back into the pool")
		}
	}
}

func TestWorkInAHurryKeepsItsPriority(t *testing.T) {
	SetUrgent(true)
	defer SetUrgent(false)
	before := nice()
	Each(4, func(int) error {
		if got := nice(); got != before {
			t.Errorf("work runs at %d, want %d", got, before)
		}
		return nil
	})
}

func TestOnlyWorkOfLowPriorityStandsStill(t *testing.T) {
	defer SetPause(func() time.Duration { return time.Minute })()
	synctest.Test(t, func(t *testing.T) {
		pauseOf := func(work func()) time.Duration {
			began := time.Now()
			Each(1, func(int) error { work(); return nil })
			return time.Since(began)
		}
		if got := pauseOf(Yield); got != time.Minute {
			t.Errorf("the work stood still for %v", got)
		}
		beside := func() {
			var other sync.WaitGroup
			other.Go(Yield)
			other.Wait()
		}
		if got := pauseOf(beside); got != 0 {
			t.Errorf("another thread stood still for %v", got)
		}
		defer SetUrgent(false)
		if got := pauseOf(func() { SetUrgent(true); Yield() }); got != 0 {
			t.Errorf("work that had become urgent stood still for %v", got)
		}
	})
}
