package upstream

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Patience is how long one step of a long job, such as an audit, waits for a rate limit to let it through.
const Patience = 15 * time.Minute

// longestPause keeps one server from putting off the next try of all the others for long.
const longestPause = time.Minute

var limitNotice = rate.Sometimes{Interval: time.Minute}

// A RateLimit is the cause of a [Refusal] with status 429.
type RateLimit struct{ Pause time.Duration }

func (l RateLimit) Error() string { return "it asks for a pause of " + l.Pause.String() }

// rateLimitOf returns a [RateLimit], or nil for any other answer. Retry-After may be in seconds, or a date.
func rateLimitOf(response *http.Response) error {
	if response.StatusCode != http.StatusTooManyRequests {
		return nil
	}
	after := response.Header.Get("Retry-After")
	seconds, _ := strconv.ParseUint(after, 10, 32) // 0 unless it is a number
	pause := time.Duration(seconds) * time.Second
	if date, err := http.ParseTime(after); err == nil {
		pause = time.Until(date)
	}
	return RateLimit{min(max(pause, time.Second), longestPause)}
}

// Patiently repeats a step for as long as a server's rate limit is among the causes of its failure, up to [Patience].
func Patiently[T any](ctx context.Context, step func() (T, error)) (T, error) {
	for end := time.Now().Add(Patience); ; {
		value, err := step()
		limit, isLimited := errors.AsType[RateLimit](err)
		if !isLimited || time.Now().After(end) {
			return value, err
		}
		limitNotice.Do(func() { slog.Info("waiting for a server's rate limit", "error", err) })
		if !delay.Sleep(ctx, limit.Pause) {
			return value, ctx.Err()
		}
	}
}

// Patient returns the same server, on the same connections. Each request to it is made [Patiently].
func (s Server) Patient() *Server {
	s.patient = true
	return &s
}
