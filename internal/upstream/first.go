package upstream

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// Failures say why each server gave no good answer.
type Failures []error

func (f Failures) Unwrap() []error { return f }

func (f Failures) Error() string {
	const shown = 3
	var reasons []string
	for _, err := range f[:min(shown, len(f))] {
		reasons = append(reasons, err.Error())
	}
	if len(f) > shown {
		reasons = append(reasons, fmt.Sprintf("and %d more", len(f)-shown))
	}
	return strings.Join(reasons, "; ")
}

// First returns the first good answer that any server gives, and that server's
// index. It begins with the server at start, and asks the next whenever one
// fails. While they are silent it asks twice as many after each hedge, so that even
// dozens of dead ones cost little.
//
// check, if not nil, judges each answer. It runs on the caller's goroutine, and
// no server is asked meanwhile, so a long check is not taken for a slow server.
// The error is ctx's, or else [Failures].
func First[T any](ctx context.Context, servers []*Server, start int, hedge time.Duration,
	fetch func(context.Context, *Server) (T, error), check func(*Server, T) error,
) (none T, winner int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		server int
		value  T
		err    error
	}
	replies, asked := make(chan reply, len(servers)), 0
	ask := func(count int) {
		for range min(count, len(servers)-asked) {
			i := (start + asked) % len(servers)
			asked++
			go func() {
				value, err := fetch(ctx, servers[i])
				replies <- reply{i, value, err}
			}()
		}
	}
	ask(1)
	var failures Failures
	for len(failures) < len(servers) {
		select {
		case r := <-replies:
			if r.err == nil && check != nil {
				r.err = check(servers[r.server], r.value)
			}
			if r.err == nil {
				return r.value, r.server, nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", servers[r.server].URL, r.err))
			ask(1)
		case <-time.After(hedge):
			ask(asked - len(failures))
		case <-ctx.Done():
			return none, 0, ctx.Err()
		}
	}
	return none, 0, failures
}

// FindChain returns the chain with a hash, from the first server that has it.
func FindChain(ctx context.Context, servers []*Server, hash spec.Hash) (*spec.Chain, error) {
	chain, _, err := First(ctx, servers, 0, time.Second, func(ctx context.Context, s *Server) (*spec.Chain, error) {
		return s.Chain(ctx, hash)
	}, nil)
	return chain, err
}

// Distinct returns servers in their order, without repeats, so that none has two says.
func Distinct(servers []*Server) (distinct []*Server) {
	for _, s := range servers {
		if !slices.ContainsFunc(distinct, func(earlier *Server) bool { return earlier.URL == s.URL }) {
			distinct = append(distinct, s)
		}
	}
	return distinct
}
