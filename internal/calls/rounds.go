package calls

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/secrecy"
	"tallyglass.example/tallyglass/lock"
)

type milliseconds uint32

// or gives the default only for a field that was left out, and not for 0.
func (ms *milliseconds) or(byDefault time.Duration) time.Duration {
	if ms == nil {
		return byDefault
	}
	return time.Duration(*ms) * time.Millisecond
}

type nextRequest struct {
	Notice *milliseconds `json:"notice_ms"`
}

// next names the first round that nobody can know until the notice is over.
func (s *Server) next(ctx context.Context, r nextRequest) (any, error) {
	chain := s.client.Chain()
	round, err := secrecy.Next(ctx, s.client, r.Notice.or(time.Second))
	return map[string]any{
		"chain":    chain.Hash(),
		"round":    round,
		"due":      chain.Due(round).Format(beacon.TimeLayout),
		"deadline": secrecy.Until(chain, round).Format(beacon.TimeLayout),
	}, err
}

type roundRequest struct {
	Round uint64 `json:"round"`
}

func (s *Server) round(ctx context.Context, r roundRequest) (any, error) {
	round, err := s.wait(ctx, r.Round)
	if err != nil {
		return nil, err
	}
	return json.RawMessage(round.JSON()), nil
}

var errNoRound = errors.New(`give "round" a number from 1 up; the call /next names a coming one`)

func (s *Server) wait(ctx context.Context, round uint64) (*beacon.Round, error) {
	if round == 0 {
		return nil, errNoRound
	}
	return s.client.Wait(ctx, round)
}

type lockRequest struct {
	Round    uint64 `json:"round"`
	Label    string `json:"label"`
	Contents []byte `json:"contents"`
}

func (s *Server) lock(ctx context.Context, r lockRequest) (any, error) {
	if r.Round == 0 {
		return nil, errNoRound
	} else if r.Contents == nil {
		return nil, errors.New(`give the "contents" to lock, in base64`)
	}
	file, err := lock.Lock(ctx, s.client, r.Round, r.Label, r.Contents)
	return map[string]any{"locked": file}, err
}

type unlockRequest struct {
	Round  uint64 `json:"round"`
	Label  string `json:"label"`
	Locked []byte `json:"locked"`
}

func (s *Server) unlock(ctx context.Context, r unlockRequest) (any, error) {
	round, err := s.wait(ctx, r.Round)
	if err != nil {
		return nil, err
	}
	contents, err := lock.Unlock(round, r.Label, r.Locked)
	return map[string]any{"contents": contents}, err
}
