package api_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// A quiet member learns from this that it has readers. Round 3 is due, but not stored.
func TestWhichRequestsCountAsReaders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var told atomic.Bool
		s := start(t, func(c *api.Config) { c.OnReader = func() { told.Store(true) } })
		s.Open(2)
		for _, late := range []time.Duration{0, 10 * time.Millisecond, time.Second} {
			s.SetClock(network.Due(3).Add(late))
			for path, want := range map[string]bool{
				"rounds/latest":                              true,
				"rounds/latest?held=true":                    false,
				"rounds/3?wait=1ms":                          true,
				"rounds/3/transcript?wait=1ms":               true,
				"history/openings/3/99?wait=1ms":             true,
				"history/openings/3/99?wait=1ms&role=second": false,
				"rounds/4?wait=1ms":                          true,
				"rounds/2?wait=1ms":                          false,
				"rounds/1":                                   false,
				"info":                                       false,
			} {
				told.Store(false)
				if get(s.URL + "/v1/" + path); told.Load() != want {
					t.Errorf("%v after the due time, that %s counts is %v", late, path, !want)
				}
			}
		}
		told.Store(false)
		request(dial(t, s.URL), "/v1/stream?from=3")
		apitest.Eventually(t, "a stream counts", told.Load)
	})
}
