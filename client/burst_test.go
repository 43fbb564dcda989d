package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
)

// atADistance has each socket take a round trip to open.
func atADistance(roundTrip time.Duration) client.Option {
	return client.AdjustTransport(func(transport *http.Transport) {
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			time.Sleep(roundTrip)
			return dial(ctx, network, address)
		}
	})
}

// wantBurstAnswered is for a mirror whose answers are empty.
func wantBurstAnswered(t *testing.T, c *client.Client) {
	var reads sync.WaitGroup
	for number := range uint64(250) {
		reads.Go(func() {
			if _, err := c.Transcript(t.Context(), 1+number); !errors.Is(err, beacon.ErrMalformed) {
				t.Errorf("it was not answered: %v", err)
			}
		})
	}
	reads.Wait()
}

func TestAMirrorsDistanceIsNotTakenForItsLoad(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1000)
		all := startMirrors(t, 1, slow(roundTrip, always(200, nil)))
		all[0].handshakeTime.Store(int64(roundTrip))
		wantBurstAnswered(t, all.client(atADistance(roundTrip)))
	})
}

func burstAtADistantMirror(t *testing.T) (took time.Duration) {
	advanceTo(1000)
	c := startMirrors(t, 1, slow(600*time.Millisecond, always(200, nil))).client() // which spares the checks
	began := time.Now()
	wantBurstAnswered(t, c)
	return time.Since(began)
}

func TestABurstAtADistantMirrorIsAnswered(t *testing.T) {
	onFakeClock(t, func(t *testing.T) { burstAtADistantMirror(t) })
}

func TestALineThatKeepsGrowingIsBounded(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2000)
		c := startMirrors(t, 1, slow(2*time.Second, always(200, nil))).client()
		var waiting atomic.Int64
		var reads sync.WaitGroup
		defer reads.Wait()
		for number := range uint64(1200) {
			waiting.Add(1)
			reads.Go(func() {
				c.Transcript(t.Context(), 1+number)
				waiting.Add(-1)
			})
			time.Sleep(100 * time.Millisecond)
		}
		if waiting.Load() > 310 {
			t.Errorf("%d reads wait, which is more than come in 30 s", waiting.Load())
		}
	})
}

// afterABurst makes 1,000 reads at once at a mirror that answers two a second, and two minutes later some more at a
// steady rate. It returns how many are waiting after the last has come, and how many have failed.
func afterABurst(t *testing.T, more int, every time.Duration) (waiting, failed int64) {
	advanceTo(2000)
	c := startMirrors(t, 1, slow(2*time.Second, always(200, nil))).client()
	var unended, unanswered atomic.Int64
	var reads sync.WaitGroup
	for i := range 1000 + more {
		if i == 1000 {
			time.Sleep(2 * time.Minute)
		} else if i > 1000 {
			time.Sleep(every)
		}
		unended.Add(1)
		reads.Go(func() {
			if _, err := c.Transcript(t.Context(), uint64(1+i)); !errors.Is(err, beacon.ErrMalformed) {
				unanswered.Add(1)
			}
			unended.Add(-1)
		})
	}
	waiting = unended.Load()
	reads.Wait()
	return waiting, unanswered.Load()
}

func TestALineThatGrowsBelowAnEarlierPeakIsBounded(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		if waiting, _ := afterABurst(t, 500, 400*time.Millisecond); waiting > 85 {
			t.Errorf("%d reads wait, which is more than come in 30 s", waiting)
		}
	})
}

func TestALineThatShrinksFailsNoReadThoughMoreCome(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		if _, failed := afterABurst(t, 300, time.Second); failed > 0 {
			t.Errorf("%d reads failed", failed)
		}
	})
}

// queueing passes on six requests a second, and counts those that are cancelled meanwhile, as nginx's limit_req does.
// Its answers are empty.
func queueing() server {
	var mu sync.Mutex
	var freeAt time.Time
	return func(r *http.Request) (*http.Response, error) {
		mu.Lock()
		wait := max(0, time.Until(freeAt))
		freeAt = time.Now().Add(wait + time.Second/6)
		mu.Unlock()
		return slow(wait, always(200, nil))(r)
	}
}

func wantSealsAnswered(t *testing.T, c *client.Client) {
	var reads sync.WaitGroup
	for block := range uint64(100) {
		reads.Go(func() {
			if _, err := c.Seal(t.Context(), 1+block*c.Chain().RoundsPerBlock()); !errors.Is(err, beacon.ErrMalformed) {
				t.Errorf("it was not answered: %v", err)
			}
		})
	}
	reads.Wait()
}

func TestABurstAtAProxyThatQueuesIsAnsweredOverHTTP1(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1000)
		wantSealsAnswered(t, startMirrors(t, 1, queueing()).client())
	})
}

// Each of 100 workers makes its next read when its last has ended, so their line is long, but cannot grow.
func TestAFixedPoolOfReadersFailsNoRead(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2000)
		c := startMirrors(t, 1, slow(2*time.Second, always(200, nil))).client()
		var failed atomic.Int64
		var workers sync.WaitGroup
		for worker := range uint64(100) {
			workers.Go(func() {
				for i := range uint64(6) {
					if _, err := c.Transcript(t.Context(), 1+100*i+worker); !errors.Is(err, beacon.ErrMalformed) {
						failed.Add(1)
					}
				}
			})
		}
		if workers.Wait(); failed.Load() > 0 {
			t.Errorf("%d reads failed", failed.Load())
		}
	})
}

// The workers rest between reads, so now and then their line is a little longer than it has lately been.
func TestAPoolOfReadersThatRestFailsNoRead(t *testing.T) {
	for _, rest := range []time.Duration{2 * time.Second, 20 * time.Second} {
		bubble(t, rest.String(), func(t *testing.T) {
			advanceTo(2000)
			c := startMirrors(t, 1, slow(2*time.Second, always(200, nil))).client()
			var failed atomic.Int64
			var workers sync.WaitGroup
			for worker := range uint64(150) {
				workers.Go(func() {
					random := rand.New(rand.NewPCG(1, worker))
					for i := range uint64(12) {
						if _, err := c.Transcript(t.Context(), 1+150*i+worker); !errors.Is(err, beacon.ErrMalformed) {
							failed.Add(1)
						}
						time.Sleep(time.Duration(random.Int64N(int64(rest))))
					}
				})
			}
			if workers.Wait(); failed.Load() > 0 {
				t.Errorf("%d reads failed", failed.Load())
			}
		})
	}
}
