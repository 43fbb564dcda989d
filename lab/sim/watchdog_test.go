package sim

import (
	"context"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
)

// An activity is what a process has used of a core so far, and whether it wants one now.
type activity struct {
	used     time.Duration
	runnable bool
}

// activityOf takes a process for idle where there is no /proc.
func activityOf(pid int) (a activity) {
	process, _ := procfs.NewProc(pid)
	whole, _ := process.Stat()
	a.used = time.Duration(whole.CPUTime() * float64(time.Second))
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		stat, _ := thread.Stat()
		a.runnable = a.runnable || stat.State == "R"
	}
	return a
}

// watch calls bite once a process has run or slept for hungAfter, unless it is stopped. Waits for a core do not count.
func watch(look func() activity, bite func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	last := look()
	go func() {
		for spent, tick := time.Duration(0), time.Tick(time.Second); spent < hungAfter; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			now := look()
			if now.runnable {
				spent += now.used - last.used
			} else {
				spent += time.Second
			}
			last = now
		}
		bite()
	}()
	return stop
}

func TestTheWatchdogCountsAllButWaitsForACore(t *testing.T) {
	for name, c := range map[string]struct {
		look func(since time.Duration) activity
		want time.Duration
	}{
		"blocked":  {func(time.Duration) activity { return activity{} }, hungAfter},
		"spinning": {func(since time.Duration) activity { return activity{since, true} }, hungAfter},
		"starved":  {func(since time.Duration) activity { return activity{since / 10, true} }, 10 * hungAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, bitten := time.Now(), make(chan time.Duration)
			defer watch(func() activity { return c.look(time.Since(began)) }, func() { bitten <- time.Since(began) })()
			if got := <-bitten; got != c.want {
				t.Errorf("a %s worker was ended after %v, not %v", name, got, c.want)
			}
		})
	}
}

func TestTheWatchdogSeesARunningProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs /proc")
	}
	for before := activityOf(os.Getpid()); activityOf(os.Getpid()).used == before.used; {
	}
	if !activityOf(os.Getpid()).runnable {
		t.Error("the process that asks is not runnable")
	}
}
