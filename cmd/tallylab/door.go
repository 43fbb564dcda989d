package main

import (
	"context"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// stagger, for each core that a run costs, passes before the next one starts. A chain is dearest as it starts.
	stagger = 1500 * time.Millisecond
	// maxStagger is for large committees, which cost many cores.
	maxStagger = 5 * time.Second
	// startingCores is the share of the machine on which a run's warm-up counts, if runs are admitted by cost.
	startingCores = 2
	// A door counts in sixtieths of a core, so that three thirds make a whole.
	perCore = 60
)

// A door lets the runs of "tallylab chaos" start, one at a time and in order. Only one goroutine may call enter.
type door struct {
	room     *semaphore.Weighted
	weigh    func(cores float64) int64
	starters int       // among how many runs a warm-up takes the machine to be shared
	opens    time.Time // for the next run
}

// equalPlaces admits a number of runs at once, whatever they cost.
func equalPlaces(places int) *door {
	places = max(1, places)
	return &door{room: semaphore.NewWeighted(int64(places)), starters: places, weigh: func(float64) int64 { return 1 }}
}

// byCost admits as many runs as fit on some cores. One that does not fit on all of them is played alone.
func byCost(cores int) *door {
	all := int64(cores) * perCore
	return &door{
		room: semaphore.NewWeighted(all), starters: runtime.GOMAXPROCS(0) / startingCores,
		weigh: func(cores float64) int64 { return min(all, int64(math.Round(cores*perCore))) },
	}
}

// enter waits until a run that costs so many cores may start. The run must call leave when it has ended.
func (d *door) enter(ctx context.Context, cores float64) (leave func(), err error) {
	if !delay.Sleep(ctx, time.Until(d.opens)) {
		return nil, ctx.Err()
	}
	weight := d.weigh(cores)
	if err := d.room.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	d.opens = time.Now().Add(min(maxStagger, max(time.Second, time.Duration(cores*float64(stagger)))))
	return func() { d.room.Release(weight) }, nil
}
