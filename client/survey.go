package client

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// surveyTime is how long a silent server can hold up a check of the clock that most have answered.
	surveyTime = time.Second
	// surveyLife is for how long one such check serves all callers, and so the longest that it can take.
	surveyLife = 10 * time.Second
)

type survey struct {
	mu     sync.Mutex
	began  time.Time
	result *surveyResult
}

type surveyResult struct {
	done chan struct{} // closed once slow is set
	slow time.Duration
}

// ClockLag returns how slow the servers' latest rounds prove this machine's clock to be, at least. It asks every
// server, since [Client.Latest] takes the first round that is current by the clock, and a server that is behind has
// one for a slow clock. It waits a second for all, 2.5 for most and ten for the first, and asks again only
// after ten. If ctx ends first, it has proved nothing, and returns 0.
func (c *Client) ClockLag(ctx context.Context) time.Duration {
	s := &c.survey
	s.mu.Lock()
	now := c.now().Round(0) // the wall clock, so that setting it back ends the last answer's life
	if now.Before(s.began) || now.Sub(s.began) >= surveyLife {
		s.began, s.result = now, &surveyResult{done: make(chan struct{})}
		go c.runSurvey(context.WithoutCancel(ctx), s.result)
	}
	result := s.result
	s.mu.Unlock()
	select {
	case <-result.done:
		return result.slow
	case <-ctx.Done():
		return 0
	}
}

func (c *Client) runSurvey(ctx context.Context, result *surveyResult) {
	defer close(result.done)
	ctx, cancel := context.WithTimeout(purpose{oneOff: true}.attach(ctx), surveyLife)
	defer cancel()
	began, proofs := time.Now(), make(chan time.Duration, len(c.servers))
	var heard atomic.Int64
	for _, server := range c.servers {
		go func() {
			lag, isHeard := c.lagBy(ctx, server)
			if isHeard {
				wait := stalled
				if 2*int(heard.Add(1)) > len(c.servers) {
					wait = surveyTime
				}
				time.AfterFunc(wait-time.Since(began), cancel)
			}
			proofs <- lag
		}()
	}
	for range c.servers {
		result.slow = max(result.slow, <-proofs)
	}
}

func (c *Client) lagBy(ctx context.Context, server string) (lag time.Duration, isHeard bool) {
	body, err := c.request(ctx, http.MethodGet, server, latestPath, maxRound)
	came := c.now()
	var doc claim
	if err != nil || json.Unmarshal(body, &doc) != nil || doc.Round == 0 {
		return 0, false
	} else if doc.Round <= c.RoundAt(came) {
		return 0, true // only a round that is early needs verifying
	} else if c.screenRound(ctx, server, 0, body) != nil {
		return 0, false
	}
	round, err := c.chain.VerifyRound(body)
	if err != nil {
		return 0, false
	}
	return round.Due.Sub(came), true
}
