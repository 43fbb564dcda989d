package audit_test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A gateway lets some requests through in each window, of which the first is spent already.
type gateway struct {
	target     string
	allowed    int
	retryAfter func(end time.Time) string

	mu            sync.Mutex
	end           time.Time
	left, refused int
}

const window = 30 * time.Second

func inSeconds(end time.Time) string { return strconv.Itoa(int(time.Until(end)/time.Second) + 1) }

func (g *gateway) serve(t *testing.T) *upstream.Server {
	g.end = time.Now().Add(window)
	s := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if end, ok := g.admit(); !ok {
			w.Header().Set("Retry-After", g.retryAfter(end))
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		a := apitest.Get(g.target+r.RequestURI, "Accept", api.Binary)
		w.WriteHeader(max(a.Status, http.StatusOK))
		w.Write(a.Body)
	}))
	t.Cleanup(s.Close)
	return upstreamAt(t, s.URL)
}

func (g *gateway) admit() (end time.Time, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !time.Now().Before(g.end) {
		g.end, g.left = time.Now().Add(window), g.allowed
	}
	if g.left--; g.left < 0 {
		g.refused++
	}
	return g.end, g.left >= 0
}

func upstreamAt(t *testing.T, url string) *upstream.Server {
	s := chaintest.Must(upstream.Through(bubble.Dial, url))
	t.Cleanup(s.Close)
	return s
}

func TestALongJobWaitsForARateLimit(t *testing.T) {
	for form, c := range map[string]struct {
		retryAfter  func(time.Time) string
		mostRefused int
	}{
		"seconds": {inSeconds, 1},
		"a date":  {func(end time.Time) string { return end.Add(time.Second).UTC().Format(http.TimeFormat) }, 1},
		"nothing": {func(time.Time) string { return "" }, 30},
	} {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(15)
			g := &gateway{target: node.URL, allowed: 2, retryAfter: c.retryAfter}
			remote := audit.NewRemote(chain, g.serve(t))
			if newest, err := remote.Newest(t.Context()); newest != 15 || g.refused > c.mostRefused {
				t.Errorf("with %s in Retry-After, round %d came after %d refusals: %v", form, newest, g.refused, err)
			}
			a := audit.Audit{Chain: chain, Source: remote, First: 1, Last: 15, Depth: audit.Shares, Signers: new(audit.Signers)}
			if err := a.Run(t.Context()); err != nil {
				t.Errorf("with %s in Retry-After: %v", form, err)
			}
		})
	}
}

func TestTheLastHearingOfAJobWaitsForARateLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(15)
		g := &gateway{target: node.URL, allowed: 1, retryAfter: inSeconds}
		remote := audit.NewRemote(chain, upstreamAt(t, node.URL), g.serve(t))
		if err := remote.Confirm(t.Context(), apitest.Network().Seal(2)); err != nil {
			t.Error(err)
		}
	})
}

func TestALimitThatNeverLiftsEndsAJobOnlyIfNoOtherServerAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(15)
		shut, began := (&gateway{retryAfter: func(time.Time) string { return "99999999999" }}).serve(t), time.Now()
		remote := audit.NewRemote(chain, shut, upstreamAt(t, node.URL))
		_, err := remote.Newest(t.Context())
		if err = errors.Join(err, remote.Lineage(t.Context())); err != nil || time.Since(began) >= time.Second {
			t.Errorf("beside a good server it took %v: %v", time.Since(began), err)
		}
		_, err = audit.NewRemote(chain, shut).Newest(t.Context())
		if took := time.Since(began); !errors.As(err, new(upstream.RateLimit)) || took/time.Minute > 16 || took < upstream.Patience {
			t.Errorf("alone it took %v: %v", took, err)
		}
	})
}

func TestALimitIsWaitedForOnceBesideAServerThatIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		shut, down := (&gateway{retryAfter: inSeconds}).serve(t), bubble.NewServer(http.NotFoundHandler())
		down.Close()
		began := time.Now()
		_, err := audit.NewRemote(chain, shut, upstreamAt(t, down.URL)).Newest(t.Context())
		if took := time.Since(began); err == nil || took/time.Minute != upstream.Patience/time.Minute {
			t.Errorf("it took %v: %v", took, err)
		}
	})
}

func TestAHearingThatALimitHoldsUpEndsAndBlamesNoServer(t *testing.T) {
	for _, allowed := range []time.Duration{10 * time.Second, 2 * upstream.Patience} {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(15)
			remote := audit.NewRemote(chain, upstreamAt(t, node.URL), (&gateway{retryAfter: inSeconds}).serve(t))
			ctx, cancel := context.WithTimeout(t.Context(), allowed)
			defer cancel()
			began := time.Now()
			err := remote.Confirm(ctx, apitest.Network().Seal(2))
			if took := time.Since(began); err == nil || strings.Contains(err.Error(), "differ") || took/time.Minute > 16 {
				t.Errorf("after %v: %v", took, err)
			}
		})
	}
}
