package client_test

import (
	"context"
	"crypto/elliptic"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/sys/dial"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// resolving has the look-up of each mirror's name take its time.
func (all mirrors) resolving(takes ...time.Duration) client.Option {
	return client.AdjustTransport(func(transport *http.Transport) {
		transport.DialContext = (&dial.Dialler{
			LookUp: func(_ context.Context, host string) ([]net.IPAddr, error) {
				time.Sleep(takes[host[0]-'0'])
				return []net.IPAddr{{IP: net.IPv4(192, 0, 2, host[0]-'0')}}, nil
			},
			Open: func(_ context.Context, _, address string) (net.Conn, error) {
				return all[address[len("192.0.2.")]-'0'].dial(), nil
			}}).Dial
	})
}

func TestANewClientWaitsForTheResolverToFailOver(t *testing.T) {
	for _, takes := range []time.Duration{5010 * time.Millisecond, 10020 * time.Millisecond} {
		bubble(t, fmt.Sprint("after ", takes), func(t *testing.T) {
			defer time.Sleep(time.Minute)
			all, began := startMirrors(t, 1, honest), time.Now()
			_, err := client.Dial(t.Context(), reader().Hash(), all.urls(), append(all.options(), all.resolving(takes))...)
			if err != nil || time.Since(began) > takes+step || all.handshakes() != 1 {
				t.Errorf("after %v and %d handshakes, got %v", time.Since(began), all.handshakes(), err)
			}
		})
	}
}

func TestANameThatHangsGetsNoMoreTimeThanASilentServer(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		defer time.Sleep(2 * time.Minute)
		advanceTo(5)
		all, began := append(startMirrors(t, 1, slow(step, stuckAt(1))), startMirror(t, honest)), time.Now()
		if _, err := all.client(all.resolving(0, time.Minute)).Transcript(t.Context(), 3); err == nil ||
			time.Since(began) > promised+time.Second {
			t.Errorf("after %v, got %v", time.Since(began), err)
		}
	})
}

// A natted connection loses what it sends, once the NAT has forgotten it.
type natted struct {
	net.Conn
	opened    int64
	forgotten *atomic.Int64 // how many times all connections have been
}

func (c natted) Write(b []byte) (int, error) {
	if c.forgotten.Load() > c.opened {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func behindNAT(forgotten *atomic.Int64) client.Option {
	return client.AdjustTransport(func(transport *http.Transport) {
		open := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := open(ctx, network, address)
			return natted{conn, forgotten.Load(), forgotten}, err
		}
	})
}

// readEach reads the transcripts of so many rounds at once.
func readEach(ctx context.Context, c *client.Client, count uint64) (err error) {
	ended := make(chan error)
	for round := range count {
		go func() { ended <- errorOf(c.Transcript(ctx, 1+round)) }()
	}
	for range count {
		err = errors.Join(err, <-ended)
	}
	return err
}

func TestAReadOnAForgottenConnectionIsRaced(t *testing.T) {
	for protocol, changes := range map[string][]func(*httptest.Server){"HTTP/1.1": nil, "HTTP/2": {offeringHTTP2}} {
		for _, count := range []uint64{1, 8} {
			bubble(t, fmt.Sprint(count, " over ", protocol), func(t *testing.T) {
				defer time.Sleep(time.Minute)
				advanceTo(8)
				var forgotten atomic.Int64
				all := startMirrors(t, 1, slow(200*time.Millisecond, honest), changes...)
				c := all.client(behindNAT(&forgotten))
				chaintest.Must(0, readEach(t.Context(), c, 8)) // which leaves several connections
				for range 2 {
					forgotten.Add(1)
					before, began := all.handshakes(), time.Now()
					err := readEach(t.Context(), c, count)
					if made := all.handshakes() - before; err != nil || time.Since(began) > promised || made > 4 {
						t.Errorf("after %v and %d handshakes, got %v", time.Since(began), made, err)
					}
				}
			})
		}
	}
}

func TestAMirrorThatHasBecomeSlowIsRacedOnceAndLosesNoRead(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		advanceTo(1)
		var takes atomic.Int64
		all := startMirrors(t, 1, func(r *http.Request) (*http.Response, error) {
			return slow(max(step, time.Duration(takes.Load())), honest)(r)
		})
		c := all.client()
		chaintest.Must(0, readEach(t.Context(), c, 1))
		takes.Store(int64(4 * time.Second))
		for range 10 {
			began := time.Now()
			if err := readEach(t.Context(), c, 1); err != nil || time.Since(began) > 4*time.Second+step {
				t.Errorf("after %v, got %v", time.Since(began), err)
			}
			time.Sleep(3 * time.Second)
		}
		if all.handshakes() != 2 {
			t.Errorf("there were %d handshakes", all.handshakes())
		}
	})
}

func TestNoConnectionIsRacedForAReadThatAnotherMirrorHasAnswered(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 2, honest)
		c := all.client()
		chaintest.Must(0, readEach(t.Context(), c, 1))
		all[0].silent.Store(true)
		chaintest.Must(0, readEach(t.Context(), c, 1))
		if time.Sleep(time.Minute); all[0].dials.Load() != 1 {
			t.Errorf("the silent mirror was dialled %d times", all[0].dials.Load())
		}
	})
}

func TestAServerMayOfferAnyOneUsualKeyExchange(t *testing.T) {
	for _, curve := range []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521} {
		bubble(t, curve.String(), func(t *testing.T) {
			advanceTo(1)
			all := startMirrors(t, 1, honest, func(s *httptest.Server) { s.TLS.CurvePreferences = []tls.CurveID{curve} })
			r, err := all.client().Get(t.Context(), 1)
			wantRound(t, 1, r, err)
		})
	}
}

func TestACertificateNamesAHostInPunycode(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		chain, root := issued{nil, "0.xn--bcher-kva.test", elliptic.P256(), time.Now().Add(time.Hour)}.sign()
		all := startMirrors(t, 1, honest, func(s *httptest.Server) { s.TLS.Certificates = []tls.Certificate{chain} })
		trust := client.AdjustTransport(func(to *http.Transport) { to.TLSClientConfig.RootCAs.AddCert(root) })
		if _, err := client.Dial(t.Context(), reader().Hash(), []string{"https://0.Bücher.test"}, all.options()[1], trust); err != nil {
			t.Error(err)
		}
	})
}
