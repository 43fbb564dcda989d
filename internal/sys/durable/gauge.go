package durable

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// BeforeSync is for the lab, which makes disks slow by it. It must be set before any file is written.
var BeforeSync = func(path string) {}

// A gauge holds how long the last few syncs under one folder took, newest first.
type gauge struct {
	mu     sync.Mutex
	recent [5]time.Duration
}

var gauges sync.Map // by folder

// SyncTime returns the median time of the last few syncs under a folder. They are timed from the first call on.
func SyncTime(folder string) time.Duration {
	found, _ := gauges.LoadOrStore(filepath.Clean(folder), new(gauge))
	g := found.(*gauge)
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Sorted(slices.Values(g.recent[:]))[len(g.recent)/2]
}

func (g *gauge) add(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	copy(g.recent[1:], g.recent[:])
	g.recent[0] = took
}

// Sync is [os.File.Sync], timed.
func Sync(f *os.File) error { return Timed(f.Name(), f.Sync) }

// Timed runs a sync of a path, and tells the gauge of the nearest folder that has one.
func Timed(path string, sync func() error) error {
	began := time.Now()
	BeforeSync(path)
	err := sync()
	for below := ""; path != below; below, path = path, filepath.Dir(path) {
		if g, watched := gauges.Load(path); watched {
			g.(*gauge).add(time.Since(began))
			break
		}
	}
	return err
}
