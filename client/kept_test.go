package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// swapping puts the certificates of the other first seal into all that it gives of the first block.
func swapping(n *chaintest.Network) server {
	rest := withOtherFirstSeal(n)
	swap := func(body []byte) []byte {
		kept, other := n.Block(1)[0].Certificate, n.OtherFirstSeal().Epochs[0].Certificate
		return bytes.ReplaceAll(body, []byte(hexOf(kept)), []byte(hexOf(other)))
	}
	return func(r *http.Request) (*http.Response, error) {
		if isStream(r) {
			return streamOf(r, func() uint64 { return 2 }, func(number uint64) []byte { return swap(n.Open(number).JSON()) })
		} else if strings.HasSuffix(r.URL.Path, "/latest") {
			return respond(200, swap(n.Open(1).JSON()))
		} else if strings.HasSuffix(r.URL.Path, "/transcript") {
			return respond(200, swap(chaintest.Must(io.ReadAll(chaintest.Must(rest(r)).Body))))
		}
		return rest(r)
	}
}

// onSecondSeal is rest, but for the seal of the second block.
func onSecondSeal(s, rest server) server {
	return func(r *http.Request) (*http.Response, error) {
		if strings.HasSuffix(r.URL.Path, "/epochs/2/seal") {
			return s(r)
		}
		return rest(r)
	}
}

func TestRetiredKeysCannotSwapARoundsCertificate(t *testing.T) {
	n := changing()
	calls := map[string]func(*testing.T, *client.Client) (*beacon.Round, error){
		"Get":    func(t *testing.T, c *client.Client) (*beacon.Round, error) { return c.Get(t.Context(), 1) },
		"Wait":   func(t *testing.T, c *client.Client) (*beacon.Round, error) { return c.Wait(t.Context(), 1) },
		"Latest": func(t *testing.T, c *client.Client) (*beacon.Round, error) { return c.Latest(t.Context()) },
		"Transcript": func(t *testing.T, c *client.Client) (*beacon.Round, error) {
			return chaintest.Must(c.Transcript(t.Context(), 1)).Round, nil
		},
	}
	for name, call := range calls {
		bubble(t, name, func(t *testing.T) {
			time.Sleep(time.Until(n.Due(1)))
			r, err := call(t, newClientOf(n, newFleet(swapping(n), farAndHonest())))
			if err != nil || !bytes.Equal(r.JSON(), n.Open(1).JSON()) {
				t.Errorf("the round has other bytes than the honest server's (error: %v)", err)
			}
		})
	}
}

func TestNoRoundIsGivenUntilTheNextBlockSaysWhichSealWasKept(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		n, sealed := changing(), time.Now().Add(time.Second)
		later := func(r *http.Request) (*http.Response, error) {
			if time.Now().Before(sealed) {
				return respond(404, nil)
			}
			return serving(n, 3)(r)
		}
		c := newClientOf(n, newFleet(onSecondSeal(later, swapping(n)), onSecondSeal(later, farAndHonest())))
		if err := errorOf(c.Get(t.Context(), 1)); !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotYet) {
			t.Errorf("the read ends with %v", err)
		}
		wantChanging(t, c, 1)
	})
}

// Here the first committee seals the second block too, so its keys can make one that names their other seal.
func TestANextBlockThatRetiredKeysForgeIsAConflict(t *testing.T) {
	n := chaintest.New(3, 7, changingParams)
	n.Change(4, spec.Changes{Renewals: n.Renew(4, 0)})
	forged := n.Seal(2)
	forged.Epochs[0].Header = n.OtherFirstSeal().NextHeader
	running := forged.Epochs[0].Header.Certificates
	for i := range forged.Epochs {
		e := &forged.Epochs[i]
		if i > 0 {
			e.Header.Previous = forged.Epochs[i-1].Header.Hash()
		}
		e.Certificate = n.Certify(e.Header, n.QuorumFrom(0))
		running, forged.NextHeader.Previous = e.Certificate.Pin(running), e.Header.Hash()
	}
	forged.NextHeader.Certificates = running
	forged.NextCertificate = n.Certify(forged.NextHeader, n.QuorumFrom(0))
	onFakeClock(t, func(t *testing.T) {
		forger := onSecondSeal(always(200, forged.JSON()), withOtherFirstSeal(n))
		f := newFleet(forger, slow(100*time.Millisecond, serving(n, 1)))
		wantConflict(t, errorOf(newClientOf(n, f).Get(t.Context(), 1)))
	})
}

// The client has fetched the first block's seal before a resume replaces it.
func TestASealThatAResumeHasReplacedGivesNoMoreRounds(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var resumed atomic.Bool
		c := newFleet(func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/epochs/0/seal") && !resumed.Swap(true) {
				return respond(200, network().OtherFirstSeal().JSON())
			}
			return honest(r)
		}).client()
		watch(t, c, 1, 5, step)
	})
}
