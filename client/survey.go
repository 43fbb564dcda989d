package client

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"
)

const (
	// surveyTime is how long a silent server can hold up a check of the clock.
	surveyTime = time.Second
	// surveyLife is for how long one such check serves all callers.
	surveyLife = 10 * time.Second
)

type survey struct {
	mu    sync.Mutex
	began time.Time
	slow  time.Duration
}

// ClockLag returns how slow the servers' latest rounds prove this machine's clock to be, at least. It asks every
// server, since [Client.Latest] takes the first round that is current by the clock, and a server that is behind has
// one for a slow clock. It waits a second at most, and asks again only after ten.
func (c *Client) ClockLag(ctx context.Context) time.Duration {
	s := &c.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	now := c.now().Round(0) // the wall clock, so that setting it back ends the last answer's life
	if !now.Before(s.began) && now.Sub(s.began) < surveyLife {
		return s.slow
	}
	ctx, cancel := context.WithTimeout(purpose{oneOff: true}.attach(context.WithoutCancel(ctx)), surveyTime)
	defer cancel()
	proofs := make(chan time.Duration, len(c.servers))
	for _, server := range c.servers {
		go func() { proofs <- c.lagBy(ctx, server) }()
	}
	s.began, s.slow = now, 0
	for range c.servers {
		s.slow = max(s.slow, <-proofs)
	}
	return s.slow
}

func (c *Client) lagBy(ctx context.Context, server string) time.Duration {
	body, err := c.request(ctx, http.MethodGet, server, latestPath, maxRound)
	came := c.now()
	var doc claim
	if err != nil || json.Unmarshal(body, &doc) != nil || doc.Round <= c.RoundAt(came) {
		return 0 // only a round that is early needs verifying
	} else if c.screenRound(ctx, server, 0, body) != nil {
		return 0
	}
	round, err := c.chain.VerifyRound(body)
	if err != nil {
		return 0
	}
	return round.Due.Sub(came)
}
