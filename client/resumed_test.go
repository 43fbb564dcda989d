package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// Every server loses a handover that the client has read, and the old committee is resumed at its height.
func TestAClientGoesOnOrEndsIfAResumeReplacesItsHandover(t *testing.T) {
	if known.Bug(t, "OP3", "the client neither goes on nor ends") {
		return
	}
	bubble(t, "a wait", func(t *testing.T) {
		var resumed atomic.Bool
		before, after := serving(forked(), 1), serving(retired(), 0)
		c := newClientOf(forked(), newFleet(func(r *http.Request) (*http.Response, error) {
			if resumed.Load() {
				return after(r)
			}
			return before(r)
		}))
		if committees, err := c.Committees(t.Context()); err != nil || len(committees) != 2 {
			t.Fatalf("it knows %d committees (error: %v)", len(committees), err)
		}
		resumed.Store(true)
		time.Sleep(time.Until(forked().Due(9)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := c.Wait(ctx, 9); err != nil && !errors.Is(err, client.ErrConflict) {
			t.Errorf("the client neither goes on nor ends: %v", err)
		}
	})
}
