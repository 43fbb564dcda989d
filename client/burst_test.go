package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
)

// wantBurstAnswered is for a mirror whose answers are empty.
func wantBurstAnswered(t *testing.T, c *client.Client) {
	var reads sync.WaitGroup
	for number := range uint64(250) {
		reads.Go(func() {
			if _, err := c.Transcript(t.Context(), 1+number); !errors.Is(err, beacon.ErrMalformed) {
				t.Errorf("it was not answered: %v", err)
			}
		})
	}
	reads.Wait()
}

func TestAMirrorsDistanceIsNotTakenForItsLoad(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	far := client.AdjustTransport(func(transport *http.Transport) {
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			time.Sleep(roundTrip)
			return dial(ctx, network, address)
		}
	})
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1000)
		all := startMirrors(t, 1, slow(roundTrip, always(200, nil)))
		all[0].handshakeTime.Store(int64(roundTrip))
		wantBurstAnswered(t, all.client(far))
	})
}
