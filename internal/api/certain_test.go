package api_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// startAt returns a member's API that was started at some time, and what sets its clock.
// Its sources always say that it has caught up, as they would if they lied or had lost as much as it has.
func startAt(t *testing.T, at time.Time, change ...func(*api.Config)) (s watched, setClock func(time.Time)) {
	var clock atomic.Pointer[time.Time]
	clock.Store(&at)
	s = start(t, append(change, func(c *api.Config) {
		c.Now, c.Retired = func() time.Time { return *clock.Load() }, false
	})...)
	get(s.URL + "/v1/info") // so it has read the clock
	return s, func(to time.Time) { clock.Store(&to) }
}

func (s watched) wantStatus(status int, paths ...string) {
	s.t.Helper()
	for _, path := range paths {
		expect(s.t, path, get(s.URL+path), status, nil)
	}
}

func freshNews(c *api.Config) { c.NewsAge = func() time.Duration { return 0 } }

func TestNoWordMakesAServerTakeBackARound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := startAt(t, network.Due(6), freshNews)
		denials := []string{"/v1/rounds/6?wait=0s", "/v1/rounds/6/transcript?wait=0s", "/v1/rounds?from=6&wait=0s"}
		latest := []string{"/v1/rounds/latest", "/v1/rounds/latest/transcript", "/v1/stream?count=1", "/healthz"}
		s.wantStatus(503, append(denials, latest...)...)
		s.Open(5)
		s.wantStatus(503, append(denials, latest...)...)
		s.wantStatus(200, "/v1/rounds/5", "/v1/stream?from=5&count=1", "/v1/rounds/latest?held=true")
		s.wantStatus(404, "/v1/rounds/7")
		s.Open(6)
		s.wantStatus(200, append(denials, latest...)...)
	})
}

func TestAClockThatWasFastAtTheStartCountsOnlyUntilItIsSetRight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, setClock := startAt(t, network.Due(2000))
		s.Open(5)
		s.wantStatus(503, "/v1/rounds/latest")
		for _, now := range []time.Time{network.Due(5), network.Due(6)} { // at the second, round 6 is on its way
			setClock(now)
			s.wantStatus(200, "/v1/rounds/latest", "/healthz")
		}
	})
}

// The member may have been paused, or be cut off with the colluders, who say that the beacon has halted.
func TestAMemberNeverDeniesARoundThatIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, setClock := startAt(t, network.Due(0))
		s.Open(2)
		for _, late := range []time.Duration{0, 4 * time.Second, time.Minute} {
			setClock(network.Due(3).Add(late))
			s.wantStatus(503, "/v1/rounds/3?wait=0s", "/v1/history/openings/3/4?wait=0s")
			s.wantStatus(404, "/v1/rounds/99")
			s.wantStatus(200, "/v1/rounds/latest")
		}
	})
}

// Its news of a halt may come from liars.
func TestAMirrorNeverDeniesARoundThatIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, setClock := startAt(t, network.Due(0), func(c *api.Config) { c.NewsAge = func() time.Duration { return time.Second } })
		s.Open(2)
		setClock(network.Due(3).Add(time.Second / 2))
		s.wantStatus(503, "/v1/rounds/3?wait=0s")
		setClock(network.Due(3).Add(4 * time.Second))
		s.wantStatus(503, "/v1/rounds/3?wait=0s", "/v1/rounds/3/transcript?wait=0s", "/v1/rounds?from=3&wait=0s")
		if body := get(s.URL + "/v1/rounds/3?wait=0s").Body; !strings.Contains(string(body), `"overdue":true`) {
			t.Errorf("a client cannot tell %s from a fault", body)
		}
		if age := get(s.URL + "/v1/rounds/latest").Header.Get(api.NewsAgeHeader); age != "1000ms" {
			t.Errorf("it gives the age of its news as %q", age)
		}
	})
}

func startOfHeight(height uint64) time.Time {
	return schedule.OfCommittee(network.CommitteeOfHeight(height)).Start(height)
}

func TestAServerOnAnOldDiskDeniesNoBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := startAt(t, startOfHeight(4))
		s.Seal(2)
		path := func(height uint64, part string) string {
			return fmt.Sprintf("/v1/epochs/%d/%s", network.FirstEpoch(height), part)
		}
		s.wantStatus(503, path(3, "seal"), path(4, "shares"), "/v1/history/blocks/4/5?wait=0s")
		s.Seal(3)
		s.wantStatus(404, path(4, "seal"), path(5, "shares"))
	})
}

func TestAServerOnAnOldDiskNamesNoTotalOfHandovers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := startAt(t, startOfHeight(4))
		s.Seal(2)
		expect(t, "without block 4", get(s.URL+"/v1/lineage"), 200, []byte(`{"handovers":[]}`+"\n"))
		s.Seal(3)
		expect(t, "with block 4", get(s.URL+"/v1/lineage"), 200, []byte(`{"handovers":[],"total":0}`+"\n"))
	})
}

func TestAServerOnAnOldDiskTakesBackNoResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := startAt(t, network.Due(9).Add(network.Period()/2))
		path := fmt.Sprint("/v1/draws/", apitest.Claim("registered").ID(network.Hash()))
		s.Seal(4)
		s.Open(8)
		s.wantStatus(503, path)
		s.Open(9)
		if a := get(s.URL + path); !bytes.Contains(a.Body, []byte(`"drawn"`)) {
			t.Errorf("with its round, the draw is %d %.100s", a.Status, a.Body)
		}
	})
}

// The clock was a minute slow at the start, and has been set right since. The server had served round 6.
func TestAClockThatWasSlowAtTheStartCountsOnlyUntilItIsSetRight(t *testing.T) {
	s, setClock := startAt(t, reading(network.Due(6).Add(-time.Minute), 0), freshNews)
	s.Open(2)
	setClock(reading(network.Due(7), network.Period()))
	s.wantStatus(503, "/v1/rounds/latest", "/v1/rounds/6?wait=0s")
	s.Open(6)
	s.wantStatus(200, "/v1/rounds/latest")

	// Nor does a step back count, once it has been undone.
	s, setClock = startAt(t, reading(network.Due(6), 0), freshNews)
	s.Open(2)
	setClock(reading(network.Due(1), time.Second))
	get(s.URL + "/v1/rounds/latest")
	setClock(reading(network.Due(7), network.Period()))
	s.wantStatus(503, "/v1/rounds/latest", "/v1/rounds/6?wait=0s")
}

// reading returns what time.Now gives on a machine whose clock has been set: any time of day with any monotonic time.
// Package time has no way to make one, so this writes the field that holds the second.
func reading(wall time.Time, monotonic time.Duration) time.Time {
	now := time.Now()
	now = now.Add(wall.Sub(now.Round(0)))
	(*struct {
		_         uint64
		monotonic time.Duration
	})(unsafe.Pointer(&now)).monotonic = time.Hour + monotonic
	return now
}

// A handover in block 4, which the server lacks, may have lengthened the lookahead.
func TestAServerThatMayLackAHandoverDeniesNoBlockByTheOldLookahead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := startAt(t, startOfHeight(4))
		s.Seal(2)
		path := func(height uint64) string { return fmt.Sprintf("/v1/epochs/%d/seal", network.FirstEpoch(height)) }
		s.wantStatus(503, path(4), path(100))
		s.wantStatus(404, path(200))
		s.Seal(3)
		s.wantStatus(404, path(4), path(100))
	})
}

// The server's clock is a day slow, and after round 2 it is cut off or hears only liars.
func TestASlowClockDeniesNoRoundThatIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		now := network.Due(2).Add(-24 * time.Hour)
		s, setClock := startAt(t, now, freshNews)
		s.Open(2)
		s.wantStatus(404, "/v1/rounds/3?wait=0s")
		apitest.Eventually(t, "a period has passed since it saw round 2", func() bool {
			now = now.Add(network.Period())
			setClock(now)
			return get(s.URL+"/v1/rounds/3?wait=0s").Status == 503
		})
		s.wantStatus(404, "/v1/rounds/9999")
	})
}

func TestARefusalOfTheLatestRoundNamesTheNewestHeld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := startAt(t, network.Due(60))
		s.Open(5)
		if got := get(s.URL + "/v1/rounds/latest"); got.Status != 503 || !bytes.Contains(got.Body, []byte(`"held":5`)) {
			t.Errorf("it gave %d, %s", got.Status, got.Body)
		}
	})
}
