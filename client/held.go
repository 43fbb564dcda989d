package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

const latestPath = "/v1/rounds/latest"

// A staleRefusal is that of a server which will not call its newest round the latest, since nobody confirms a halt
// to it. It names that round, which is stale by the client's clock.
type staleRefusal struct {
	error
	server string
	held   uint64
}

func (e staleRefusal) Unwrap() error { return e.error }

// readHeld leaves in the feed the newest round that any such refusal has named, and that its server proves.
func (c *Client) readHeld(ctx context.Context, refusals error) {
	ctx, cancel := context.WithCancel(purpose{oneOff: true}.attach(ctx))
	defer cancel()
	defer c.clock.afterFunc(stalled, cancel).stop()
	faults, _ := errors.AsType[failures](refusals)
	var reads sync.WaitGroup
	for _, fault := range faults {
		if named, _ := errors.AsType[staleRefusal](fault); named.held > c.feed.newest().Number {
			reads.Go(func() {
				body, err := c.fetch(ctx, named.server, fmt.Sprint("/v1/rounds/", named.held), maxRound)
				if err == nil && c.screenRound(ctx, named.server, named.held, body) == nil {
					_, _ = c.verifyRound(body) // if it fails, the refusal stands
				}
			})
		}
	}
	reads.Wait()
}
