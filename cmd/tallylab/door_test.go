package main

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos"
)

// starts plays runs of 100 s each, and returns the second in which each began.
func starts(t *testing.T, d func() *door, costs ...float64) (seconds []int) {
	synctest.Test(t, func(t *testing.T) {
		var runs sync.WaitGroup
		door, began := d(), time.Now()
		for _, cost := range costs {
			leave := chaintest.Must(door.enter(t.Context(), cost))
			seconds = append(seconds, int(time.Since(began).Seconds()))
			runs.Go(func() {
				time.Sleep(100 * time.Second)
				leave()
			})
		}
		runs.Wait()
	})
	return seconds
}

func TestRunsAreAdmittedByCostAndOneAtATime(t *testing.T) {
	light, heavy := chaos.Cores(chaos.Scenario{}, 7), chaos.Cores(chaos.Scenario{Changing: true}, 7)
	fourCores, twoPlaces := func() *door { return byCost(4) }, func() *door { return equalPlaces(2) }
	for _, test := range []struct {
		door  func() *door
		costs []float64
		want  []int
	}{
		{fourCores, []float64{heavy, heavy, heavy}, []int{0, 3, 100}},
		{fourCores, []float64{heavy, light, light, light, light, light}, []int{0, 3, 4, 5, 100, 101}},
		{fourCores, []float64{light, chaos.Cores(chaos.Scenario{}, 120), light}, []int{0, 100, 200}},
		{twoPlaces, []float64{light, heavy, light}, []int{0, 1, 100}},
	} {
		if got := starts(t, test.door, test.costs...); !slices.Equal(got, test.want) {
			t.Errorf("runs that cost %.2f began at %v, not %v", test.costs, got, test.want)
		}
	}
}

func TestAdmittingMoreRunsLengthensNoWarmUp(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	for _, cores := range []int{8, 28, 64} {
		if got, want := byCost(cores).starters, equalPlaces(16).starters; got != want {
			t.Errorf("on %d cores a warm-up counts on 1/%d of the machine, not 1/%d", cores, got, want)
		}
	}
}

func TestNoRunStartsAfterAnInterrupt(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if _, err := byCost(4).enter(ctx, 1); err == nil {
		t.Error("a run was admitted")
	}
}

func TestOnlyFailedRunsKeepTheirFolders(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"halt-1/logs", "kill-1/logs"} {
		chaintest.Must(0, os.MkdirAll(filepath.Join(dir, name), 0o700))
	}
	chaintest.Must(0, removeAllBut(dir, []string{filepath.Join(dir, "kill-1")}))
	left := chaintest.Must(filepath.Glob(filepath.Join(dir, "*", "*")))
	if !slices.Equal(left, []string{filepath.Join(dir, "kill-1", "logs")}) {
		t.Errorf("%v is left", left)
	}
}
