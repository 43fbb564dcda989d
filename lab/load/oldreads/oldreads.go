// Package oldreads measures how many old rounds a server gives in a second, and then verifies every answer.
package oldreads

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/spec"
)

// Config describes a run. Each connection asks again as soon as it has an answer.
type Config struct {
	URL         string
	Last        uint64 // rounds are drawn from 1 to this one
	Zipf        bool   // with exponent 1 and the newest first; otherwise all are alike
	Connections int
	Duration    time.Duration
}

// A Result counts the answers of a run.
type Result struct {
	Good, Refused, Distinct int
	PerSecond               float64 // good ones
	P50, P99                time.Duration
}

func (c Config) draw() uint64 {
	if c.Zipf {
		return c.Last + 1 - uint64(math.Pow(float64(c.Last), rand.Float64()))
	}
	return 1 + rand.N(c.Last)
}

type run struct {
	Config
	mu      sync.Mutex
	bodies  map[uint64][]byte // the first of each round
	times   []time.Duration   // of good answers
	refused int
}

// Run fails with [spec.ErrInvalid] if any answer is wrong. The chain must have its whole lineage.
func Run(ctx context.Context, chain *spec.Chain, c Config) (Result, error) {
	r, began := &run{Config: c, bodies: map[uint64][]byte{}}, time.Now()
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	client := &fasthttp.Client{MaxConnsPerHost: c.Connections, ReadTimeout: time.Minute}
	var readers errgroup.Group
	for range c.Connections {
		readers.Go(func() error { return r.read(ctx, client) })
	}
	if err := readers.Wait(); err != nil {
		return Result{}, err
	} else if len(r.times) == 0 {
		return Result{}, fmt.Errorf("all %d reads were refused", r.refused)
	}
	slices.Sort(r.times)
	good := len(r.times)
	result := Result{good, r.refused, len(r.bodies), float64(good) / time.Since(began).Seconds(),
		r.times[good/2], r.times[good*99/100]}
	return result, verify(chain, r.bodies)
}

func (r *run) read(ctx context.Context, client *fasthttp.Client) error {
	for buffer := make([]byte, 0, 4096); ctx.Err() == nil; {
		number, sent := r.draw(), time.Now()
		status, body, err := client.Get(buffer, fmt.Sprint(r.URL, "/v1/rounds/", number))
		if err == nil {
			err = r.note(number, status, body, time.Since(sent))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) note(number uint64, status int, body []byte, took time.Duration) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if status != http.StatusOK {
		r.refused++
		return nil
	}
	r.times = append(r.times, took)
	if first := r.bodies[number]; first == nil {
		r.bodies[number] = bytes.Clone(body)
	} else if !bytes.Equal(first, body) {
		return fmt.Errorf("%w round %d: it was served as two different answers", spec.ErrInvalid, number)
	}
	return nil
}

// verify goes in order, so that the rounds of a block share its certificate's check.
func verify(chain *spec.Chain, bodies map[uint64][]byte) error {
	var parts errgroup.Group
	parts.SetLimit(runtime.GOMAXPROCS(0))
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(bodies)), 256) {
		parts.Go(func() error {
			var each [][]byte
			for _, number := range numbers {
				each = append(each, bodies[number])
			}
			rounds, err := chain.VerifyRounds(each)
			if err != nil {
				return fmt.Errorf("%w round %d: %w", spec.ErrInvalid, numbers[len(rounds)], err)
			}
			for i, r := range rounds {
				if r.Number != numbers[i] || !bytes.Equal(r.JSON(), each[i]) {
					return fmt.Errorf("%w round %d: it is another, or in another form", spec.ErrInvalid, numbers[i])
				}
			}
			return nil
		})
	}
	return parts.Wait()
}
