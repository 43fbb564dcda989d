package ticket

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// A mirror has the rounds of the first block up to the latest, and answers after a delay.
type mirror struct {
	*chaintest.Network
	latest uint64
	delay  time.Duration
}

func (m mirror) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if !delay.Sleep(r.Context(), m.delay) {
		return nil, r.Context().Err()
	} else if strings.HasSuffix(r.URL.Path, "/seal") {
		w.Write(m.Seal(1).JSON())
	} else {
		w.Write(m.Open(m.latest).JSON())
	}
	return w.Result(), nil
}

// By the clock, round 2 was due half a minute ago, and the ticket closes between rounds 3 and 4.
func TestABuyerWithASlowClockRefusesAClosedTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := chaintest.New(1, 4, spec.Params{StartMS: time.Now().Add(-150 * time.Second).UnixMilli(),
			PeriodMS: time.Minute.Milliseconds(), RoundsPerEpoch: 2, EpochsPerBlock: 2})
		batch := draw.NewOrganiser().NewBatch(n.Reader(), time.Now())
		must(batch.Add(dice, nil, time.Now().Add(time.Minute)))
		for latest, want := range map[uint64]error{2: nil, 3: nil, 4: draw.ErrClosed} {
			for _, takes := range []time.Duration{time.Millisecond, 700 * time.Millisecond, 3 * time.Second} {
				via := client.WithHTTPClient(&http.Client{Transport: mirror{n, latest, takes}})
				buyer := NewChecker(must(client.New(n.Reader(), []string{"http://mirror.test"}, via)))
				if err := buyer.Accept(t.Context(), batch.Ticket(0)); !errors.Is(err, want) {
					t.Errorf("with round %d out, and answers that take %v: %v", latest, takes, err)
				}
			}
		}
	})
}

func TestABuyerWaitsForNoConfirmationsOfTheLatestRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := chaintest.New(1, 4, spec.Params{StartMS: time.Now().Add(-150 * time.Second).UnixMilli(),
			PeriodMS: time.Minute.Milliseconds(), RoundsPerEpoch: 2, EpochsPerBlock: 2})
		batch := draw.NewOrganiser().NewBatch(n.Reader(), time.Now())
		must(batch.Add(dice, nil, time.Now().Add(time.Minute)))
		for latest, want := range map[uint64]error{2: nil, 4: draw.ErrClosed} {
			via := client.WithHTTPClient(&http.Client{Transport: hosts{"good": {n, latest, time.Millisecond},
				"paused": {n, latest, time.Hour}}})
			c := must(client.New(n.Reader(), []string{"http://good", "http://paused"}, via, client.WithConfirmations(2)))
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			if err := NewChecker(c).Accept(ctx, batch.Ticket(0)); !errors.Is(err, want) {
				t.Errorf("with round %d out: %v", latest, err)
			}
			cancel()
		}
		time.Sleep(time.Hour) // for the last questions to end
	})
}

func TestAQuickMirrorThatIsBehindDoesNotHideASlowClock(t *testing.T) {
	buyBesideAMirrorThatIsBehind(t, 2200*time.Millisecond)
}

func TestAVerySlowMirrorShowsASlowClock(t *testing.T) {
	if known.Bug(t, "KB3", "a closed ticket gives <nil>") {
		return
	}
	buyBesideAMirrorThatIsBehind(t, 5*time.Second)
}

func buyBesideAMirrorThatIsBehind(t *testing.T, currentTakes time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		n := chaintest.New(1, 4, spec.Params{StartMS: time.Now().Add(-150 * time.Second).UnixMilli(),
			PeriodMS: time.Minute.Milliseconds(), RoundsPerEpoch: 2, EpochsPerBlock: 2})
		batch := draw.NewOrganiser().NewBatch(n.Reader(), time.Now())
		must(batch.Add(dice, nil, time.Now().Add(time.Minute)))
		via := client.WithHTTPClient(&http.Client{Transport: hosts{"behind": {n, 2, time.Millisecond},
			"current": {n, 4, currentTakes}}})
		c := must(client.New(n.Reader(), []string{"http://behind", "http://current"}, via))
		if err := NewChecker(c).Accept(t.Context(), batch.Ticket(0)); !errors.Is(err, draw.ErrClosed) {
			t.Errorf("a closed ticket gives %v", err)
		}
		time.Sleep(time.Hour) // for the last questions to end
	})
}

type hosts map[string]mirror

func (h hosts) RoundTrip(r *http.Request) (*http.Response, error) { return h[r.URL.Host].RoundTrip(r) }
