package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func metric(t *testing.T, s *Store, name string, kind Kind) float64 {
	t.Helper()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(s)
	families, err := registry.Gather()
	must(t, err)
	for _, family := range families {
		for _, m := range family.Metric {
			if family.GetName() == "tallyglass_store_"+name && m.Label[0].GetValue() == kind.String() {
				return m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
		}
	}
	t.Fatalf("there is no metric %s", name)
	return 0
}

func startScrub(t *testing.T, s *Store) *Store {
	s.start()
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func TestTheScrubFindsDamageThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := history(t, 10)
		s := startScrub(t, openOn(t, d))
		for pass := 1.0; pass <= 2; pass++ {
			for _, kind := range kinds {
				flip(d, s.tables[kind], 2)
			}
			time.Sleep(scrubRest)
			for _, kind := range kinds {
				if holes := s.Missing(kind); !slices.Equal(holes, []Span{{2, 3}}) {
					t.Errorf("%s %v are missing", kind, holes)
				}
				if metric(t, s, "missing_records", kind) != 1 || metric(t, s, "damaged_records_total", kind) != pass ||
					metric(t, s, "scrub_passes_total", kind) != pass {
					t.Errorf("the metrics of %s are wrong in pass %v", kind, pass)
				}
			}
			must(t, refill(s))
		}
	})
}

// Somebody else's folder can have a record, or the end in its index, any distance beyond the head.
func TestTheScrubCrossesAGapOfAnyLengthInOneStep(t *testing.T) {
	const far = 1 << 60
	shares := openOn(t, history(t, 10)).tables[Shares]
	record := make([]byte, shares.eraOf(far).size)
	must(t, shares.put(spansOf(Span{far, far + 1}), func(uint64) []byte { return record }))
	shares.publish(nil, spansOf(Span{far, far + 1})) // so only its file shows it
	stepped := make(chan uint64, 1)
	go func() {
		next, _, _ := shares.scrubFrom(far / 2)
		stepped <- next
	}()
	select {
	case <-stepped:
	case <-time.After(20 * time.Second):
		t.Fatal("the scrub is still in the gap")
	}
	if !shares.contents.Load().held.covers(Span{far, far + 1}) {
		t.Error("the scrub passed over the record after the gap")
	}
}

func TestTheScrubReadsTheDiskAndNotTheCache(t *testing.T) {
	d := history(t, 1)
	s := openOn(t, d)
	d.files[s.tables[Seals].path(1)].stored[s.tables[Seals].offset(1)] ^= 1
	must(t, s.Scrub(t.Context()))
	if len(s.Missing(Seals)) == 0 {
		t.Error("the cache hid the damage")
	}
}

func TestTheScrubIsPacedAndGoesOnAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := history(t, 130)
		s := startScrub(t, openOn(t, d))
		time.Sleep(saveEvery + 2*time.Second)
		progress := metric(t, s, "scrub_progress_ratio", Shares)
		if progress < 0.2 || progress > 0.8 {
			t.Fatalf("after a minute it has read %.2f of the shares", progress)
		}
		after := metric(t, openOn(t, d.afterPowerCut(nil)), "scrub_progress_ratio", Shares)
		if after < progress-0.05 {
			t.Errorf("it had read %.2f, and goes on from %.2f", progress, after)
		}
	})
}

func TestTheScrubRepairsIndexesAndTheTip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := history(t, 2)
		seen := viewOf(startScrub(t, openOn(t, d)))
		time.Sleep(scrubRest / 2)
		for _, path := range d.paths() {
			if strings.HasSuffix(path, ".0") || strings.HasSuffix(path, ".1") {
				must(t, d.Remove(path))
			}
		}
		time.Sleep(saveEvery)
		left := d.afterPowerCut(nil)
		must(t, left.Remove("/data/openings"))
		if after := viewOf(openOn(t, left)); after.tip != seen.tip || after.round != seen.round {
			t.Errorf("it knew %v, and now knows %v", seen, after)
		}
	})
}

func TestWhatAStartReadsDoesNotGrowWithTheChain(t *testing.T) {
	read := func(blocks uint64) int {
		d := history(t, blocks).afterKill()
		openOn(t, d)
		return d.bytesRead
	}
	if young, old := read(40), read(160); old > young+4*small.zoneBytes {
		t.Errorf("a start reads %d bytes of a young store, and %d of an old one", young, old)
	}
}

// The scrub has made its pass, and rests for minutes.
func TestRecordsComeBackWithinSecondsOfTheirDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := history(t, 10)
		var failing atomic.Bool
		d.before = func(op, _ string) error {
			if op == "read" && failing.Load() {
				return syscall.EIO
			}
			return nil
		}
		s := startScrub(t, openOn(t, d))
		time.Sleep(saveEvery + saveEvery/2)
		failing.Store(true)
		if _, err := s.Seal(3); err == nil {
			t.Fatal("the disk did not fail")
		}
		time.Sleep(10 * time.Second)
		failing.Store(false)
		time.Sleep(15 * time.Second)
		wantWhole(t, s)
	})
}

// No index names the newest records, so a start that cannot read them does not know that they exist.
func TestRecordsThatAStartCouldNotReadComeBackWithTheirDisk(t *testing.T) {
	for name, indexesToo := range map[string]bool{"with indexes": false, "without indexes": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newMemDisk()
				before := openOn(t, d)
				must(t, grow(before, 10))
				d = d.afterKill()
				var failing atomic.Bool
				d.before = func(op, path string) error {
					readable := strings.Contains(path, "/tip.") || (!indexesToo && strings.Contains(path, ".index"))
					if op == "read" && failing.Load() && !readable {
						return syscall.EIO
					}
					return nil
				}
				failing.Store(true)
				s := startScrub(t, openOn(t, d))
				time.Sleep(saveEvery + saveEvery/2)
				failing.Store(false)
				time.Sleep(15 * time.Second)
				wantKept(t, s, viewOf(before))
				wantWhole(t, s)
			})
		})
	}
}
