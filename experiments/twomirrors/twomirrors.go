// Package twomirrors is the client that lost to the one with a spare connection. It
// holds a request for every round at two mirrors, and takes the first answer. It is
// built only far enough to measure one failure: it never replaces a dead mirror.
package twomirrors

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"math/rand/v2"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
)

// A Client makes its ordinary reads as the shipped one does, from the same two mirrors.
type Client struct {
	*client.Client
	watchers [2]*client.Client
}

// New follows the first URL, and one of the others.
func New(chain *beacon.Chain, urls []string) (*Client, error) {
	if len(urls) < 2 {
		return nil, errors.New("this design needs two URLs")
	}
	urls = []string{urls[0], urls[1+rand.N(len(urls)-1)]}
	secure := &tls.Config{
		ClientSessionCache: tls.NewLRUClientSessionCache(0),
		CurvePreferences:   []tls.CurveID{tls.CurveP256}, // as in the shipped client
	}
	shared := client.WithHTTPClient(&http.Client{Transport: &http.Transport{TLSClientConfig: secure}})
	reader, err := client.New(chain, urls, shared)
	if err != nil {
		return nil, err
	}
	c := &Client{Client: reader}
	for i := range c.watchers {
		c.watchers[i], _ = client.New(chain, urls[i:i+1], shared) // the URL has passed already
	}
	return c, nil
}

// Wait lets the request that lost finish, so that it keeps its connection.
func (c *Client) Wait(ctx context.Context, round uint64) (*beacon.Round, error) {
	requests, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(time.Second, cancel)
	rounds := make(chan *beacon.Round, len(c.watchers))
	for _, watcher := range c.watchers {
		go func() {
			if r, err := watcher.Wait(requests, round); err == nil {
				rounds <- r
			}
		}()
	}
	select {
	case r := <-rounds:
		return r, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Watch waits for each round in turn.
func (c *Client) Watch(ctx context.Context, from uint64) iter.Seq2[*beacon.Round, error] {
	return func(yield func(*beacon.Round, error) bool) {
		for number := from; ; number++ {
			if r, err := c.Wait(ctx, number); !yield(r, err) || err != nil {
				return
			}
		}
	}
}
