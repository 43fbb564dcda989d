package background

import (
	"errors"
	"runtime"
	"syscall"
	"testing"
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
