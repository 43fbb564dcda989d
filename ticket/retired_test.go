package ticket

import (
	"errors"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The thief's mirror serves a chain on which its committee never retired. An organiser who got a buyer to pay for its
// postmark could keep the true one back, and show that only if it liked the result.
func TestOneMirrorOfThreeCannotVouchForRetiredKeys(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		fork := chaintest.New(1, 4, w.net.Params)
		thief := w.LiveAhead(fork, 1000)
		down := func() string {
			return w.Serve(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
		}
		time.Sleep(16 * time.Second)
		offer := func(signers *chaintest.Network, urls ...string) (err error) {
			c := must(client.New(must(beacon.ParseInfo(w.net.Info())), urls, client.WithHTTPClient(w.Client())))
			for range 2 { // the first may give up before its hearing ends
				entries := []*draw.Entry{must(draw.NewEntry("", dice, nil))}
				sheet, _ := w.organiser.NewSheet(c.Chain(), c.RoundAt(time.Now())+4, 0, entries)
				postmark := signers.Postmark(must(spec.ParseSlip(sheet.Slip().Bytes())))
				if err = NewChecker(c).Accept(t.Context(), sheet.With(postmark).Ticket(0)); err == nil {
					break
				}
			}
			return err
		}
		if err := offer(fork, thief, down(), down()); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("while the honest mirrors are down: %v", err)
		}
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(w.url)))
		proxy.Transport, proxy.ErrorLog = w, log.New(t.Output(), "", 0)
		twin := w.Serve(proxy)
		if err := offer(w.net, w.url, twin, down()); err != nil {
			t.Errorf("a true ticket, with one mirror of three down: %v", err)
		}
	})
}

func TestOneMirrorOfThreeCannotHaveRetiredKeysCalledPostmarked(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		fork := chaintest.New(1, 4, w.net.Params)
		down := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
		urls := []string{w.LiveAhead(fork, 1000), w.Serve(down), w.Serve(down)}
		time.Sleep(16 * time.Second)
		c := must(client.New(must(beacon.ParseInfo(w.net.Info())), urls, client.WithHTTPClient(w.Client())))
		entries := []*draw.Entry{must(draw.NewEntry("", dice, nil))}
		sheet, _ := w.organiser.NewSheet(c.Chain(), c.RoundAt(time.Now())+6, 0, entries)
		forged := sheet.With(fork.Postmark(must(spec.ParseSlip(sheet.Slip().Bytes())))).Ticket(0)
		checker, q := NewChecker(c), draw.Query{Code: forged.Code, Ticket: forged}
		for range 2 { // the first may give up before its hearing ends
			if a, err := checker.Find(t.Context(), q); !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("a forged ticket: %+v, %v", a, err)
			}
		}
	})
}
