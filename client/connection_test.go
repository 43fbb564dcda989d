package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Over HTTP/2, the header that closes a connection becomes a GOAWAY. The stream of the wait keeps that one open.
func TestReadsLeaveAConnectionThatIsGoingAway(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startMirrors(t, 1, func(r *http.Request) (*http.Response, error) {
			response, err := honest(r)
			if strings.HasSuffix(r.URL.Path, "/1/transcript") {
				response.Header.Set("Connection", "close")
			}
			return response, err
		}, offeringHTTP2).client()
		watch(t, c, 1, 3, promised)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go c.Wait(ctx, 12)
		for round := uint64(1); round <= 3; round++ {
			began := time.Now()
			if _, err := c.Transcript(ctx, round); err != nil || time.Since(began) > step {
				t.Errorf("read %d ended after %v with %v", round, time.Since(began), err)
			}
			time.Sleep(step)
		}
	})
}

func TestAProxyIsChosenByTheServersPortToo(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		options := append(startMirrors(t, 1, honest).options()[1:], client.AdjustTransport(func(transport *http.Transport) {
			transport.Proxy = func(r *http.Request) (*url.URL, error) {
				if r.URL.Port() != "8443" {
					return nil, errors.New("it would go to the proxy")
				}
				return nil, nil
			}
		}))
		r, err := chaintest.Must(client.New(reader(), []string{"https://0.example.com:8443"}, options...)).Get(t.Context(), 1)
		wantRound(t, 1, r, err)
	})
}

func TestAFeedThatFailsCutsNoReadOnItsConnection(t *testing.T) {
	readBesideAFeed(t, func(*http.Request) (*http.Response, error) { panic(http.ErrAbortHandler) })
}

func TestAFeedThatIsSilentCutsNoReadOnItsConnection(t *testing.T) { readBesideAFeed(t, silent) }

func readBesideAFeed(t *testing.T, streams server) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		c := startMirrors(t, 1, func(r *http.Request) (*http.Response, error) {
			if isStream(r) {
				return streams(r)
			}
			response, err := honest(r)
			if !strings.HasSuffix(r.URL.Path, "/transcript") {
				return response, err
			}
			return writing(r, func(w io.Writer) {
				io.CopyN(w, response.Body, 1)
				pause(r, 2*time.Second)
				io.Copy(w, response.Body)
			})
		}, offeringHTTP2).client()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		time.AfterFunc(step, func() { c.Wait(ctx, 2) })
		if _, err := c.Transcript(ctx, 1); err != nil {
			t.Error(err)
		}
	})
}
