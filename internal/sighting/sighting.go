// Package sighting tells the caller of a look-up that a final stamp has been verified, before it is confirmed.
// That shows that claims reach the chain. It is no ground for a result, so the stamp itself is not passed on.
package sighting

import "context"

type key struct{}

// With returns a context whose look-ups call seen, from any goroutine and any number of times.
func With(ctx context.Context, seen func()) context.Context {
	return context.WithValue(ctx, key{}, seen)
}

// Note is called by a look-up that has verified a final stamp.
func Note(ctx context.Context) {
	if seen, ok := ctx.Value(key{}).(func()); ok {
		seen()
	}
}
