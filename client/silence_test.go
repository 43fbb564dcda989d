package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestSilentMirrorsDoNotHoldARead(t *testing.T) {
	for _, count := range []int{2, 6} {
		bubble(t, fmt.Sprint("a transcript, behind ", count), func(t *testing.T) {
			advanceTo(9)
			servers := slices.Repeat([]server{honest}, 8)
			c := newFleet(servers...).client()
			reads(t, c, 1, 0)
			copy(servers, slices.Repeat([]server{onReads(silent)}, count))
			began := time.Now()
			if _, err := c.Transcript(t.Context(), 9); err != nil || time.Since(began) >= promised {
				t.Errorf("it took %v: %v", time.Since(began), err)
			}
		})
	}
	for _, count := range []int{3, 7} {
		bubble(t, fmt.Sprint("of a client that watches and so may seldom dial, behind ", count), func(t *testing.T) {
			hanging := func(r *http.Request) (*http.Response, error) {
				if current() >= 5 {
					return onReads(silent)(r)
				}
				return honest(r)
			}
			c := append(startMirrors(t, count, hanging), startMirrors(t, 8-count, honest)...).client()
			watch(t, c, 1, 2, time.Second)
			var watcher sync.WaitGroup
			watcher.Go(func() { watch(t, c, 3, 20, time.Second) })
			reads(t, c, 200, 133*time.Millisecond)
			watcher.Wait()
		})
	}
	bubble(t, "of such a client, behind two that only stream and five whose handshakes hang", func(t *testing.T) {
		all := append(startMirrors(t, 2, onReads(silent)), startMirrors(t, 6, honest)...)
		for _, m := range all[2:7] {
			m.silent.Store(true)
		}
		c := all.client()
		watch(t, c, 1, 2, time.Second)
		var watcher sync.WaitGroup
		watcher.Go(func() { watch(t, c, 3, 10, time.Second) })
		reads(t, c, 1, 0)
		watcher.Wait()
	})
	bubble(t, "of a new client, behind five whose handshakes hang", func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 6, honest)
		for _, m := range all[:5] {
			m.silent.Store(true)
		}
		began := time.Now()
		if _, err := all.clientOf(reader()).Get(t.Context(), 1); err != nil || time.Since(began) > 3*time.Second {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}

// burst makes reads all at once, at eight good mirrors that are 100 ms away.
func burst(t *testing.T, count int) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 8, slow(100*time.Millisecond, honest))
		all.cut(200 * time.Millisecond)
		c := all.client()
		reads(t, c, 1, 0)
		reads(t, c, count, 0)
	})
}

func TestABurstOf200ReadsSucceeds(t *testing.T) { burst(t, 200) }

func TestABurstOf1000ReadsSucceeds(t *testing.T) { burst(t, 1000) }

// A program is busy for 10 s, so its streams close, and its next round is read. The hostile mirrors
// give true answers, but each only just in time, and only one round for each range.
func TestAWatchThatHasPausedCatchesUp(t *testing.T) {
	dawdler := onReads(func(r *http.Request) (*http.Response, error) {
		if from := r.FormValue("from"); from != "" {
			return honest(chaintest.Must(http.NewRequestWithContext(r.Context(), "GET", r.URL.Path+"?count=1&from="+from, nil)))
		}
		return slow(2400*time.Millisecond, honest)(r)
	})
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		f := newFleet(dawdler, dawdler, dawdler, dawdler, onReads(silent))
		c := chaintest.Must(client.New(reader(), f.urls()[:4], f.option(), client.WithPinned(f.urls()[4])))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for r, err := range c.Watch(ctx, 3) {
			if err != nil {
				break
			} else if r.Number == 5 {
				time.Sleep(10 * time.Second)
			} else if late := time.Since(r.Due); r.Number > 12 && late > time.Second {
				t.Fatalf("round %d came %v late", r.Number, late)
			}
		}
	})
}

// A new client's first read of the past is slow, so its streams go there, and they stay while that caller goes on.
func TestACallerInThePastDoesNotHoldUpOneInThePresent(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(100)
		far := slow(300*time.Millisecond, honest)
		c := newFleet(far, far).client()
		var past sync.WaitGroup
		past.Go(func() {
			for round := uint64(1); round <= 30; round++ {
				watch(t, c, round, round, time.Hour)
				time.Sleep(time.Second)
			}
		})
		watch(t, c, 103, 103, time.Second)
		past.Wait()
	})
}

// One gateway has a path for each mirror. Requests that hang at one of them must not take the connections that reach the rest.
func TestASilentMirrorHoldsNoReadAtOthersBehindItsHost(t *testing.T) {
	for _, prefix := range []string{"/mirror", "/chains/mirror"} {
		bubble(t, "under "+prefix, func(t *testing.T) {
			advanceTo(1)
			var paused atomic.Int64
			gateway := mirrors{startMirror(t, func(r *http.Request) (*http.Response, error) {
				number, path, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, prefix), "/")
				if number == fmt.Sprint(paused.Load()) {
					return silent(r)
				}
				r.URL.Path = "/" + path
				return honest(r)
			})}
			var urls []string
			for number := 1; number <= 3; number++ {
				urls = append(urls, fmt.Sprint(gateway.urls()[0], prefix, number))
			}
			c := chaintest.Must(client.New(reader(), urls, append(gateway.options(), client.InOrder(urls))...))
			reads(t, c, 1, 0)
			for range urls {
				paused.Add(1)
				reads(t, c, 500, 20*time.Millisecond)
			}
		})
	}
}
