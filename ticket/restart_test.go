package ticket

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// A restarted mirror refuses everything until it has caught up.
type restarted struct {
	http.RoundTripper
	caughtUp time.Time
}

func (m restarted) RoundTrip(r *http.Request) (*http.Response, error) {
	if !time.Now().Before(m.caughtUp) {
		return m.RoundTripper.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	w.Header().Set("Retry-After", "1")
	w.WriteHeader(http.StatusServiceUnavailable)
	w.WriteString(`{"status":503,"detail":"this server is catching up"}`)
	return w.Result(), nil
}

// The ticket is open for 2.7 s. The longer outage outlasts latestWait too.
func TestABuyerWaitsForARestartedMirrorWhileItsTicketIsOpen(t *testing.T) {
	if known.Bug(t, "PM2", `it gave up after 0s, with 2\.7s left: .*status 503`) {
		return
	}
	for _, outage := range []time.Duration{100 * time.Millisecond, 2200 * time.Millisecond} {
		t.Run(outage.String(), func(t *testing.T) {
			inTown(t, func(t *testing.T, w *town) {
				ticket := must(w.open(w.dir).Sell(t.Context(), quick("")))
				began := time.Now()
				via := client.WithHTTPClient(&http.Client{Transport: restarted{w, began.Add(outage)}})
				buyer := NewChecker(must(client.New(must(beacon.ParseInfo(w.net.Info())), []string{w.url}, via)))
				if err := buyer.Accept(t.Context(), ticket); err != nil {
					t.Errorf("it gave up after %v, with %v left: %v", time.Since(began), time.Until(ticket.Code.Closes()), err)
				}
			})
		})
	}
}
