package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var changingParams = spec.Params{StartMS: 946684800_000, RoundsPerEpoch: 2, EpochsPerBlock: 2}

// The committees of changing begin at rounds 1, 9, 13 and 21. The other two are what the keys of
// the first could forge: a history in which it never retired, and one in which another followed it.
var (
	changing = sync.OnceValue(func() *chaintest.Network { return chaintest.Changing(3, changingParams) })
	retired  = sync.OnceValue(func() *chaintest.Network { return chaintest.New(3, 7, changingParams) })
	forked   = sync.OnceValue(func() *chaintest.Network {
		n := chaintest.New(3, 7, changingParams)
		n.Change(2, spec.Changes{Renewals: n.Renew(2, 0)})
		return n
	})
)

// serving answers at once for any round. It shows the lineage only as far as the seals that it has served need.
func serving(n *chaintest.Network, shown uint64) server {
	var mu sync.Mutex
	chain := n.AtGenesis()
	show := func(handovers uint64) {
		mu.Lock()
		defer mu.Unlock()
		for _, h := range n.Handovers(1)[min(handovers, chain.Newest().Number):handovers] {
			chaintest.Must(h, chain.Extend(h))
		}
	}
	show(shown)
	return func(r *http.Request) (*http.Response, error) {
		parts := append(strings.Split(r.URL.Path, "/")[4:], "", "")
		number, _ := strconv.ParseUint(parts[1]+r.FormValue("from"), 10, 64)
		switch parts[0] + "/" + parts[2] {
		case "info/":
			return respond(200, n.Info())
		case "lineage/":
			return respond(200, withPins(n, chain.LineagePage(number, r.FormValue("changes") != ""), r))
		case "tiles/":
			return noTiles(r)
		case "stream/":
			return streamOf(r, func() uint64 { return 44 }, func(number uint64) []byte { return n.Open(number).JSON() })
		case "epochs/seal":
			show(n.CommitteeAt(n.FirstEpoch(n.HeightOf(number)+1) + 1).Number)
			return respond(200, n.Seal(n.HeightOf(number)).JSON())
		case "epochs/shares":
			return respond(200, n.SharesJSON(n.Shares(number)))
		case "rounds/transcript":
			return respond(200, n.Transcript(n.Open(number), n.Shares(n.EpochOf(number)).Commitments).JSON())
		}
		return respond(200, n.Open(number).JSON())
	}
}

func dialChanging(t *testing.T, f *fleet, options ...client.Option) (*client.Client, error) {
	return client.Dial(t.Context(), beacon.Hash(changing().Hash()), f.urls(), append(options, f.option(), client.InOrder(f.urls()))...)
}

func wantChanging(t *testing.T, c *client.Client, number uint64) *beacon.Round {
	t.Helper()
	r, err := c.Wait(t.Context(), number)
	if err != nil || !slices.Equal(r.JSON(), changing().Open(number).JSON()) {
		t.Fatalf("round %d is not the true one (error: %v)", number, err)
	}
	return r
}

func TestAClientFollowsEveryHandover(t *testing.T) {
	bubble(t, "round by round", func(t *testing.T) {
		f := newFleet(serving(changing(), 0))
		c := chaintest.Must(dialChanging(t, f))
		for number := uint64(1); number <= 40; number++ {
			wantChanging(t, c, number)
		}
		if got := f.lineages.Load(); got != 5 {
			t.Errorf("%d requests for the lineage, want one at the start, one for the stream and one for each handover", got)
		}
	})
	bubble(t, "after sleeping through all", func(t *testing.T) {
		c := chaintest.Must(dialChanging(t, newFleet(serving(changing(), 0))))
		wantChanging(t, c, 1)
		r := wantChanging(t, c, 25)
		if _, err := c.Shares(t.Context(), r); err != nil {
			t.Error(err)
		}
	})
	bubble(t, "names are fetched when they are needed", func(t *testing.T) {
		f := newFleet(serving(changing(), 3))
		transcript, err := chaintest.Must(dialChanging(t, f)).Transcript(t.Context(), 13)
		if err != nil || transcript.Dealers[0].Name != "alice" {
			t.Errorf("got %v", err)
		}
		committees, err := chaintest.Must(dialChanging(t, f)).Committees(t.Context())
		if err != nil || len(committees) != 4 || committees[3].FirstRound != 21 || len(committees[3].Members) != 6 {
			t.Errorf("got %v, %v", committees, err)
		}
	})
}

// Only a false certificate can show that none is checked. The client has no use for it.
func TestAHandoverThatIsKnownIsNotCheckedAgain(t *testing.T) {
	bubble(t, "from another server", func(t *testing.T) {
		known, honest := changing().Handovers(1)[0].Brief(), serving(changing(), 3)
		chain := chaintest.Must(beacon.ParseInfo(changing().Info()))
		chaintest.Must(0, chain.VerifyLineage((&spec.Lineage{Handovers: []*spec.Handover{known}}).JSON()))
		lineage := &spec.Lineage{Handovers: changing().Handovers(1), Total: 3}
		lineage.Handovers[0], known.Certificate = known, lineage.Handovers[1].Certificate
		f := newFleet(func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/lineage") {
				return respond(200, lineage.JSON())
			}
			return honest(r)
		})
		if _, err := chaintest.Must(client.New(chain, f.urls(), f.option())).Get(t.Context(), 25); err != nil {
			t.Error(err)
		}
	})
}

func TestRetiredKeysDoNotFoolAClientWithOneHonestServer(t *testing.T) {
	bubble(t, "the truth comes first", func(t *testing.T) {
		f := newFleet(slow(100*time.Millisecond, serving(retired(), 0)), serving(changing(), 3))
		wantChanging(t, chaintest.Must(dialChanging(t, f)), 25)
	})
	for name, liar := range map[string]server{"no handover": serving(retired(), 0), "another handover": serving(forked(), 1)} {
		bubble(t, name+" comes first", func(t *testing.T) {
			c := chaintest.Must(dialChanging(t, newFleet(liar, slow(300*time.Millisecond, serving(changing(), 3)))))
			for _, number := range []uint64{25, 1} {
				if r, err := c.Get(t.Context(), number); r != nil || !errors.Is(err, client.ErrConflict) {
					t.Errorf("round %d gave %v", number, err)
				}
			}
		})
	}
	bubble(t, "a shorter fork is seen within a day", func(t *testing.T) {
		var turned atomic.Bool
		before, after := serving(changing(), 3), serving(forked(), 1)
		c := chaintest.Must(dialChanging(t, newFleet(before, func(r *http.Request) (*http.Response, error) {
			if turned.Load() {
				return after(r)
			}
			return before(r)
		})))
		wantChanging(t, c, 25)
		turned.Store(true)
		time.Sleep(24 * time.Hour)
		if _, err := c.Wait(t.Context(), 25); !errors.Is(err, client.ErrConflict) {
			t.Errorf("got %v", err)
		}
	})
}

// The honest server is the last of eight, and the retired keys have the other seven.
func TestEveryServersLineageIsCompared(t *testing.T) {
	start := func(t *testing.T) mirrors {
		return append(startMirrors(t, 7, serving(retired(), 0)), startMirror(t, serving(changing(), 3)))
	}
	for _, hung := range []int{0, 4} {
		bubble(t, fmt.Sprintf("before a single call is answered, though %d hang", hung), func(t *testing.T) {
			all := start(t)
			for _, m := range all[1 : 1+hung] {
				m.silent.Store(true)
			}
			all[7].handshakeTime.Store(int64(300 * time.Millisecond))
			r, err := all.clientOf(chaintest.Must(beacon.ParseInfo(changing().Info()))).Get(t.Context(), 25)
			// If the true lineage comes before any forged seal, the forgers are only servers that lie.
			if !errors.Is(err, client.ErrConflict) && (err != nil || !slices.Equal(r.JSON(), changing().Open(25).JSON())) {
				t.Errorf("got a forged round, or %v", err)
			}
		})
	}
	bubble(t, "even by a client that trusts a recent committee", func(t *testing.T) {
		f := newFleet(slices.Repeat([]server{serving(changing(), 3)}, 8)...)
		c := chaintest.Must(dialChanging(t, f, client.WithCommittee(beacon.Hash(changing().Committee(3).ID()))))
		before := f.lineages.Load()
		if _, err := c.Get(t.Context(), 25); err != nil || f.lineages.Load()-before != 8 {
			t.Errorf("%d lineages were compared: %v", f.lineages.Load()-before, err)
		}
	})
}

func TestATrustedCommitteeShutsOutAllOlderKeys(t *testing.T) {
	trusted := client.WithCommittee(beacon.Hash(changing().Committee(2).ID()))
	onFakeClock(t, func(t *testing.T) {
		liars := []server{serving(retired(), 0), serving(forked(), 1)}
		if _, err := dialChanging(t, newFleet(liars...), trusted); !errors.Is(err, beacon.ErrInvalid) {
			t.Errorf("with only liars: %v", err)
		}
		c := chaintest.Must(dialChanging(t, newFleet(append(liars, serving(changing(), 3))...), trusted))
		wantChanging(t, c, 25)
		if _, err := client.New(changing().Reader(), []string{"http://0"}, trusted); err == nil {
			t.Error("New took a chain without the committee")
		}
	})
}

// Five years of yearly renewals are about 9 a handover. The most that one can hold is 39.
func BenchmarkANewClientAfter65Handovers(b *testing.B) {
	for _, each := range []int{9, 39} {
		n := chaintest.New(1, 120, spec.Params{BlocksPerTerm: 1})
		sign := func(h spec.Header) spec.Certificate { return n.Certify(h, chaintest.QuorumOf(n.Newest(), 0)) }
		for height := uint64(1); height <= 65; height++ {
			var members []int
			for i := range each {
				members = append(members, (int(height)*each+i)%120)
			}
			old := n.Newest()
			next := chaintest.Must(old.Next(height+1, spec.Changes{Renewals: n.Renew(height+1, members...)}))
			h := spec.Header{Chain: n.Hash(), Epoch: next.Since - 1, Committee: old.ID(), NextCommittee: next.ID()}
			chaintest.Must(h, n.Extend(next.NewHandover(h, sign(h))))
		}
		all := serving(n, 65)
		b.Run(fmt.Sprint(each, " renewals each"), func(b *testing.B) {
			f := newFleet(all, all, all)
			for b.Loop() {
				newest := client.WithCommittee(beacon.Hash(n.Newest().ID())) // so that Dial returns only once all is verified
				chaintest.Must(client.Dial(b.Context(), beacon.Hash(n.Hash()), f.urls(), f.option(), newest))
			}
			var brief, full int
			for _, h := range n.Handovers(1) {
				brief, full = brief+len(h.Brief().Bytes()), full+len(h.Bytes())
			}
			b.ReportMetric(float64(brief), "brief-bytes")
			b.ReportMetric(float64(full), "full-bytes")
			b.ReportMetric(float64(n.Newest().RoundSize()), "round-bytes")
		})
	}
}

func BenchmarkANewClientAfterFiveYearsOfColludersRenewals(b *testing.B) {
	n := chaintest.Churning(chaintest.MostHandoversInFiveYears)
	all := serving(n, n.Newest().Number)
	f := newFleet(all, all, all)
	for b.Loop() {
		c := chaintest.Must(client.Dial(b.Context(), beacon.Hash(n.Hash()), f.urls(), f.option()))
		_, _ = c.Get(b.Context(), 1) // any call starts the comparison
		for len(c.Chain().Committees()) < len(n.Committees()) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}
