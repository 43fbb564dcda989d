package ticket

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func must[T any](v T, err error) T { return chaintest.Must(v, err) }

var dice = draw.Rules{Method: draw.Integers, Count: 20, Range: &draw.Range{Min: 1, Max: 6}}

// A link counts a client's look-ups, and can lose its claims.
type link struct {
	*apitest.Wires
	lookUps atomic.Int64
	losing  atomic.Bool
	claims  sync.Map
}

func (l *link) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Path, "/v1/draws/") {
		l.lookUps.Add(1)
	} else if r.Method == http.MethodPost {
		l.claims.Store(r.URL.RawQuery, true)
		if l.losing.Load() {
			return nil, errors.New("lost")
		}
	}
	return l.Wires.RoundTrip(r)
}

func (l *link) sent() (claims int) {
	for range l.claims.Range {
		claims++
	}
	return claims
}

// live serves a chain with blocks of half a second, in a synctest bubble.
func live(t *testing.T, seed uint64) (*client.Client, *link, string) {
	network := chaintest.New(seed, 4, spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: 250,
		RoundsPerEpoch: 2, EpochsPerBlock: 1, LookaheadMS: 1000})
	l := &link{Wires: apitest.NewWires(t)}
	url := l.Live(network, 1000)
	return must(client.New(network.Reader(), []string{url}, client.WithHTTPClient(&http.Client{Transport: l}))), l, url
}

func TestTicketsShareClaimsAndLookUps(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, link, _ := live(t, 1)
		office := must(Open(t.Context(), c, draw.NewOrganiser(), t.TempDir()))
		defer office.Close()
		player, results := NewChecker(c), new(sync.Map)
		const count = 500
		var wg sync.WaitGroup
		for range count {
			wg.Go(func() {
				ticket := must(office.Submit(dice, nil))
				receipt := must(draw.ParseTicket(must(office.Result(t.Context(), ticket.Code, nil)).JSON()))
				a := must(player.Find(t.Context(), draw.Query{Code: ticket.Code, Ticket: receipt}))
				if _, seen := results.Swap(fmt.Sprint(a.Result), true); seen || a.Status != draw.Drawn {
					t.Errorf("%+v", a)
				}
			})
		}
		wg.Wait()
		if link.sent() > count/10 || link.lookUps.Load() > count/2 {
			t.Errorf("%d claims and %d look-ups", link.sent(), link.lookUps.Load())
		}
	})
}

func TestTicketsOutlastLostClaimsAndARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, link, _ := live(t, 1)
		organiser, dir := draw.NewOrganiser(), t.TempDir()
		link.losing.Store(true)
		office := must(Open(t.Context(), c, organiser, dir))
		if _, err := Open(t.Context(), c, organiser, dir); err == nil {
			t.Fatal("two offices share a folder")
		}
		var tickets []*draw.Ticket
		for blocks := 0; blocks < 4; {
			tickets = append(tickets, must(office.SubmitFor(dice, nil, time.Unix(time.Now().Unix()+3, 0))))
			must(c.Wait(t.Context(), c.RoundAt(time.Now())+2))
			if link.sent() >= mostUnstamped {
				blocks++
			}
		}
		if link.sent() != mostUnstamped {
			t.Errorf("%d claims wait for a block", link.sent())
		}
		must(0, office.Close())
		if _, err := office.Submit(dice, nil); err != ErrClosed {
			t.Errorf("a closed office: %v", err)
		}
		for _, path := range must(filepath.Glob(filepath.Join(dir, waitingDir, "*"))) {
			must(0, os.WriteFile(path, append(must(os.ReadFile(path)), `{"closes":18`...), 0o600))
		}

		link.losing.Store(false)
		var receipts [2][]*draw.Ticket
		for run := range receipts {
			office = must(Open(t.Context(), c, organiser, dir))
			for _, ticket := range tickets {
				receipts[run] = append(receipts[run], must(office.Result(t.Context(), ticket.Code, nil)))
			}
			stranger := organiser.NewBatch(c.Chain(), time.Now())
			must(stranger.Add(dice, nil, tickets[0].Code.Closes()))
			if _, err := office.Result(t.Context(), stranger.Ticket(0).Code, nil); err != ErrNotOurs {
				t.Errorf("another office's ticket: %v", err)
			}
			must(0, office.Close())
		}
		if !reflect.DeepEqual(receipts[0], receipts[1]) || link.sent() != mostUnstamped+1 {
			t.Errorf("a restart changed a result or a claim, of which there are %d", link.sent())
		}
	})
}

func TestNoTicketLeavesUnsaved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		dir := t.TempDir()
		office := must(Open(t.Context(), c, draw.NewOrganiser(), dir))
		defer office.Close()
		must(0, os.Remove(filepath.Join(dir, waitingDir)))
		if _, err := office.Submit(dice, nil); err == nil {
			t.Error("a ticket left with no file")
		}
		must(0, os.Mkdir(filepath.Join(dir, waitingDir), 0o700))
		must(office.Prove(t.Context(), must(office.Submit(dice, nil)).Code))
	})
}

func TestABuyerTakesASeriesOnlyOnceItIsRegistered(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		other, _, _ := live(t, 2)
		organiser, buyer := draw.NewOrganiser(), NewChecker(c)
		terms := draw.SeriesTerms{Rules: dice, First: time.Now().Add(time.Hour).Truncate(time.Second), Every: time.Minute, Parts: 9}
		ticket := must(organiser.Series(c.Chain(), terms, time.Now()))
		must(c.Wait(t.Context(), 1))
		if err := buyer.Accept(t.Context(), ticket); !errors.Is(err, beacon.ErrInvalid) {
			t.Errorf("before it is registered: %v", err)
		}
		must(c.Register(t.Context(), must(organiser.SignSeries(ticket))))
		must(0, buyer.Accept(t.Context(), ticket))
		if _, err := NewChecker(other).Find(t.Context(), draw.Query{Code: ticket.Code}); !errors.Is(err, beacon.ErrWrongChain) {
			t.Errorf("on another chain: %v", err)
		}
	})
}

func TestABatchIsCutJustBeforeItsBlockIsBegun(t *testing.T) {
	for _, lookahead := range []int64{16_000, 15_001, 576_000} {
		network := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_123, RoundsPerEpoch: 2, EpochsPerBlock: 3,
			LookaheadMS: lookahead})
		want := schedule.Of(network.Chain).Start(100).Add(-travel)
		for _, before := range []time.Duration{time.Millisecond, 12 * time.Second} {
			if at, round := nextCut(network.Reader(), want.Add(-before)); !at.Equal(want) || round != 99*6+1 {
				t.Errorf("lookahead %d: at %v for round %d, want %v", lookahead, at, round, want)
			}
		}
	}
}

func TestOneCallerWhoLeavesEndsNoOthersWait(t *testing.T) {
	var s shared[int, int]
	begun, release := make(chan struct{}), make(chan struct{})
	fetch := func(ctx context.Context) (*int, bool, error) {
		close(begun)
		<-release
		return new(7), true, ctx.Err()
	}
	go func() {
		<-begun
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		s.get(gone, t.Context(), 1, fetch)
		close(release)
	}()
	if got, err := s.get(t.Context(), t.Context(), 1, fetch); err != nil || *got != 7 {
		t.Error(got, err)
	}
}

func TestARunningOfficeLearnsANewLookahead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().Add(-10 * time.Minute).UnixMilli(), PeriodMS: 60_000,
			RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 240_000})
		motion := network.Move(nil, nil)
		motion.LookaheadMS = 600_000
		network.Change(5, spec.Changes{Motion: network.Approve(motion)})
		wires := apitest.NewWires(t)
		before, after := wires.Live(network, 1), wires.Live(network, 100)
		var mirror atomic.Pointer[url.URL]
		mirror.Store(must(url.Parse(before)))
		route := func(r *httputil.ProxyRequest) { r.SetURL(mirror.Load()) }
		front := wires.Serve(&httputil.ReverseProxy{Rewrite: route, Transport: wires})
		c := must(client.Dial(t.Context(), beacon.Hash(network.Hash()), []string{front}, client.WithHTTPClient(wires.Client())))
		office := must(Open(t.Context(), c, draw.NewOrganiser(), t.TempDir()))
		defer office.Close()
		old := c.Chain().Lookahead()
		mirror.Store(must(url.Parse(after)))
		office.askForPulse()
		if now := c.Chain().Lookahead(); old != 4*time.Minute || now != 10*time.Minute {
			t.Errorf("the lookahead went from %v to %v", old, now)
		}
	})
}
