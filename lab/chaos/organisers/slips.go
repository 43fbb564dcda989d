package organisers

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A SlipFlood counts what became of a stranger's slips.
type SlipFlood struct{ Sent, Postmarked int64 }

func (f SlipFlood) String() string {
	return fmt.Sprintf("a stranger sent %d slips, of which %d were postmarked", f.Sent, f.Postmarked)
}

// FloodSlips sends servers sound slips, each of a new key, on so many connections until ctx ends. Half are for the farthest
// round, which takes the sponsors' room before any office asks, and half for the round that offices are asking for.
func FloodSlips(ctx context.Context, chain *spec.Chain, urls []string, connections int) SlipFlood {
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connections}}
	defer web.CloseIdleConnections()
	var sent, postmarked atomic.Int64
	var all sync.WaitGroup
	for i := range connections {
		all.Go(func() {
			for ctx.Err() == nil {
				public, key, _ := ed25519.GenerateKey(nil) // it cannot fail
				ahead := []time.Duration{slips.Horizon(chain.Params), 4 * chain.Period()}[rand.IntN(2)]
				slip := spec.Slip{Organiser: [32]byte(public), Round: chain.RoundAt(time.Now().Add(ahead)), Count: 1}
				url := fmt.Sprintf("%s/v1/postmarks?slip=%x", urls[i%len(urls)], slip.Sign(chain.Hash(), key).Bytes())
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, nil) // the devnet made the URL
				response, err := web.Do(request)
				if err != nil {
					delay.Sleep(ctx, chain.Period()/8)
					continue
				}
				_, _ = io.Copy(io.Discard, response.Body) // so that the connection can be used again
				response.Body.Close()
				if sent.Add(1); response.StatusCode == http.StatusOK {
					postmarked.Add(1)
				}
			}
		})
	}
	all.Wait()
	return SlipFlood{sent.Load(), postmarked.Load()}
}
