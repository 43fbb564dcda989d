package download_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/mirror/download"
	"tallyglass.example/tallyglass/internal/mirror/upstream"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var (
	net      = apitest.Network()
	verifier = chaintest.Must(spec.ParseInfo(net.Info()))
)

type copier struct {
	*download.Copier
	dir  string
	lies atomic.Int64
}

func newCopier(t *testing.T, urls ...string) *copier {
	c := &copier{dir: t.TempDir()}
	history := chaintest.Must(store.Open(c.dir, verifier, apitest.Quiet))
	c.Copier = download.New(download.Config{Chain: verifier, Store: history, Cores: 2})
	t.Cleanup(func() { c.Store.Close() })
	c.Failed = func(_ *upstream.Server, err error) {
		if download.IsLie(err) {
			c.lies.Add(1)
		}
	}
	for _, url := range urls {
		c.Servers = append(c.Servers, chaintest.Must(upstream.New(url)))
	}
	return c
}

// holds checks that the store is the true chain, through a round.
func (c *copier) holds(t *testing.T, last uint64) {
	t.Helper()
	if lacking := c.Lacking(); lacking != "" || c.Store.Head().Round != last {
		t.Fatalf("it reaches round %d, and lacks %q", c.Store.Head().Round, lacking)
	}
	for round := uint64(1); round <= last; round++ {
		if !bytes.Equal(chaintest.Must(c.Store.Round(round)).Bytes(), apitest.Round(round).Bytes()) {
			t.Errorf("round %d is wrong", round)
		}
	}
	height := c.Store.Head().Certified
	for epoch := range net.FirstEpoch(height + 1) {
		if !bytes.Equal(net.SharesJSON(chaintest.Must(c.Store.Shares(epoch))), net.SharesJSON(apitest.Shares(epoch))) {
			t.Errorf("the shares of epoch %d are wrong", epoch)
		}
	}
	for i, e := range chaintest.Must(c.Store.Tip()) {
		if !bytes.Equal(e.Bytes(), net.Block(height)[i].Bytes()) {
			t.Errorf("epoch %d of the tip is wrong", i)
		}
	}
}

// proxy relays to a server, and lets change alter each good answer.
func proxy(t *testing.T, target string, change func(r *http.Request, body []byte) []byte) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a := apitest.Get(target+r.RequestURI, "Accept", api.Binary)
		if a.Status == 200 {
			a.Body = change(r, a.Body)
		}
		w.WriteHeader(max(a.Status, 200))
		w.Write(a.Body)
	}))
	t.Cleanup(s.Close)
	return s.URL
}

func server(t *testing.T, through uint64) *apitest.Server {
	s := apitest.Start(t)
	s.Open(through)
	return s
}

// Neither server knows of its damage until it is asked, and both are cut off.
func TestServersWithHolesMakeUpForEachOther(t *testing.T) {
	a, b := server(t, 30), server(t, 30)
	for _, kind := range download.Kinds {
		apitest.Damage(a.Dir, kind, 2)
		apitest.Damage(b.Dir, kind, 5)
	}
	a.Behind.Store(true)
	b.Behind.Store(true)
	c := newCopier(t, a.URL, b.URL)
	if err := c.Restore(t.Context(), false, apitest.Quiet); err != nil {
		t.Fatal(err)
	}
	c.holds(t, 30)
}

func TestARestoreFindsDamageThatNobodyHasRead(t *testing.T) {
	c := newCopier(t, server(t, 30).URL)
	chaintest.Must(0, c.Restore(t.Context(), false, apitest.Quiet))
	apitest.Damage(c.dir, store.Shares, 1)
	chaintest.Must(0, c.Restore(t.Context(), false, apitest.Quiet))
	c.holds(t, 30)
}

func TestWhatNobodyHasIsNamedAndHoldsUpNothingElse(t *testing.T) {
	t.Parallel()
	s := server(t, 30)
	apitest.Damage(s.Dir, store.Openings, 20)
	chaintest.Must(0, s.Store.PruneShares(3))
	c := newCopier(t, "http://127.0.0.1:1", s.URL)
	if err := c.Restore(t.Context(), false, apitest.Quiet); !errors.As(err, new(download.Incomplete)) {
		t.Fatal(err)
	}
	if got := c.Lacking(); got != "the openings of rounds 20, and the shares of epochs 0 to 2" {
		t.Errorf("it lacks %s", got)
	}
}

func TestARestoreOutlastsAnOutageOfTheOneServerThatHasThePast(t *testing.T) {
	t.Parallel()
	pruned, archive := server(t, 14), server(t, 14)
	chaintest.Must(0, pruned.Store.PruneShares(3))
	back := time.Now().Add(4 * time.Second)
	c := newCopier(t, pruned.URL, proxy(t, archive.URL, func(r *http.Request, body []byte) []byte {
		if strings.HasSuffix(r.URL.Path, "/shares") && time.Now().Before(back) {
			panic(http.ErrAbortHandler)
		}
		return body
	}))
	if err := c.Restore(t.Context(), false, apitest.Quiet); err != nil {
		t.Fatal(err)
	}
	c.holds(t, 14)
}

func TestALiarThatIsAskedFirstChangesNothing(t *testing.T) {
	s := server(t, 14)
	flip := func(b []byte) []byte { b[len(b)-1] ^= 1; return b }
	misplaced := func(b []byte) []byte { return bytes.Repeat(net.Seal(2).Bytes(), len(b)/net.SealSize()) }
	otherCertificate := func([]byte) []byte {
		tip := net.Block(5)
		tip[1].Certificate = tip[0].Certificate
		return slices.Concat(tip[0].Bytes(), tip[1].Bytes(), net.Record(5).Bytes())
	}
	for name, lie := range map[string]struct {
		path   string
		change func([]byte) []byte
	}{
		"a seal":            {"/seals?from=1&", flip},
		"a misplaced seal":  {"/seals?from=1&", misplaced},
		"an opening":        {"/openings?from=1&", flip},
		"shares":            {"/epochs/1/shares", flip},
		"their commitments": {"/epochs/1/shares", func(b []byte) []byte { b[0] ^= 1; return b }},
		"the tip's seal":    {"/seals?from=4&", flip},
		"the tip's V":       {"/tip", func(b []byte) []byte { flip(b[:len(b)-len(net.Record(5).Bytes())]); return b }},
		"its claims":        {"/tip", func(b []byte) []byte { return append(b, make([]byte, registry.ClaimSize)...) }},
		"its certificate":   {"/tip", otherCertificate},
		"its shares":        {"/epochs/9/shares", flip},
		"the holdings":      {"/holdings", flip},
	} {
		t.Run(name, func(t *testing.T) {
			var honest atomic.Bool
			c := newCopier(t, proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
				if strings.Contains(r.RequestURI, lie.path) {
					return lie.change(body)
				}
				return body
			}), proxy(t, s.URL, func(_ *http.Request, body []byte) []byte {
				if !honest.Load() {
					panic(http.ErrAbortHandler)
				}
				return body
			}))
			apitest.Background(t, func(ctx context.Context) error { return c.Follow(ctx, apitest.Quiet) })
			apitest.Eventually(t, "the lie is refused", func() bool { return c.lies.Load() > 0 })
			honest.Store(true)
			apitest.Eventually(t, "nothing is missing", func() bool {
				return c.Lacking() == "" && c.Store.Head().Round == 14
			})
			c.holds(t, 14)
		})
	}
}

func TestDamageIsRepairedWhileThePastIsStuck(t *testing.T) {
	s := server(t, 40)
	var givenUp atomic.Bool
	stuck := make(chan struct{}, 100)
	c := newCopier(t, proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
		if strings.HasSuffix(r.URL.Path, "/epochs/10/shares") {
			stuck <- struct{}{}
			<-r.Context().Done()
			givenUp.Store(true)
		}
		return body
	}))
	for height := uint64(1); height <= 10; height++ {
		chaintest.Must(0, c.Store.PutSeals(net.Seal(height)))
	}
	apitest.Background(t, func(ctx context.Context) error { return c.Fill(ctx) })
	<-stuck
	apitest.Damage(c.dir, store.Shares, 18)
	if _, err := c.Store.Shares(18); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the damage is not found: %v", err)
	}
	apitest.Eventually(t, "it is repaired", func() bool { _, err := c.Store.Shares(18); return err == nil })
	if givenUp.Load() {
		t.Error("the repair waited until the other request was given up")
	}
}

func TestAServerThatDripsLosesItsPlace(t *testing.T) {
	s := server(t, 40)
	var dripped atomic.Int64
	var c *copier
	c = newCopier(t, proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
		if strings.HasSuffix(r.URL.Path, "/openings") {
			dripped.Add(1)
		}
		if holes := c.Store.Missing(store.Openings); strings.HasSuffix(r.URL.Path, "/holdings") && len(holes) > 0 {
			return api.Holdings{store.Openings: {{First: holes[0].End - 1, End: holes[0].End}}}.JSON()
		}
		return body
	}), s.URL)
	for height := uint64(1); height <= 10; height++ {
		chaintest.Must(0, c.Store.PutSeals(net.Seal(height)))
	}
	chaintest.Must(0, c.Store.PutOpenings(40, apitest.Round(40).Proof.Opening))
	apitest.Background(t, func(ctx context.Context) error { return c.Fill(ctx) })
	apitest.Eventually(t, "nothing is missing", func() bool { return c.Lacking() == "" })
	if dripped.Load() > 2 {
		t.Errorf("it gave one round %d times", dripped.Load())
	}
}

// Only a quorum that has forked can make these, and each is valid by itself.
func TestPartsOfTwoHistoriesAreNotJoined(t *testing.T) {
	fork := net.Seal(2)
	fork.NextHeader.Shares[0] ^= 1
	fork.NextCertificate = net.Certify(fork.NextHeader, net.QuorumFrom(0))
	for name, seals := range map[string][2]*spec.Seal{
		"forwards": {fork, net.Seal(3)}, "backwards": {net.Seal(3), fork},
	} {
		c := newCopier(t)
		chaintest.Must(0, c.Store.PutSeals(seals[0]))
		err := c.PutSeals(t.Context(), net.HeightOf(seals[1].Epochs[0].Header.Epoch), seals[1:])
		if !errors.Is(err, spec.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The honest server lacks round 3 too, so the step for that hole waits for the stalling one.
func TestAServerThatStallsDoesNotHoldUpARepair(t *testing.T) {
	t.Parallel()
	s := server(t, 14)
	apitest.Damage(s.Dir, store.Openings, 3)
	stalled := make(chan struct{}, 100)
	var givenUp atomic.Bool
	c := newCopier(t, s.URL, proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
		stalled <- struct{}{}
		select {
		case <-r.Context().Done():
		case <-time.After(20 * time.Second):
			givenUp.Store(true)
		}
		return nil
	}))
	for height := uint64(1); height <= 4; height++ {
		chaintest.Must(0, c.Store.PutShares(net.Shares(2*height-2), net.Shares(2*height-1)))
	}
	chaintest.Must(0, c.Store.PutClaims(4, net.Record(4)))
	chaintest.Must(0, c.Store.PutTip(net.Block(4), net.Seal(1), net.Seal(2), net.Seal(3)))
	for _, round := range []uint64{1, 2, 4, 5, 6} {
		chaintest.Must(0, c.Store.PutOpenings(round, apitest.Round(round).Proof.Opening))
	}
	apitest.Background(t, func(ctx context.Context) error { return c.Fill(ctx) })
	<-stalled
	apitest.Damage(c.dir, store.Openings, 5)
	if _, err := c.Store.Opening(5); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the damage is not found: %v", err)
	}
	apitest.Eventually(t, "it is repaired", func() bool { _, err := c.Store.Opening(5); return err == nil })
	if givenUp.Load() {
		t.Error("the repair waited until the stalling server gave up")
	}
}

// A member that restores as it runs can open no round until it has that epoch's shares.
func TestTheNextEpochToBeOpenedIsFetchedFirst(t *testing.T) {
	s := server(t, 30)
	s.Seal(s.Store.Head().Sealed + 2)
	asked := make(chan string, 100)
	c := newCopier(t, proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
		if strings.HasSuffix(r.URL.Path, "/shares") {
			asked <- r.URL.Path
		}
		return body
	}))
	for height := uint64(1); height <= s.Store.Head().Sealed; height++ {
		chaintest.Must(0, c.Store.PutSeals(net.Seal(height)))
	}
	chaintest.Must(0, c.Store.PutClaims(s.Store.Head().Certified, net.Record(s.Store.Head().Certified)))
	chaintest.Must(0, c.Store.PutTip(net.Block(s.Store.Head().Certified)))
	for _, e := range net.Block(s.Store.Head().Certified) {
		chaintest.Must(0, c.Store.PutShares(apitest.Shares(e.Header.Epoch)))
	}
	chaintest.Must(0, c.Store.PutOpenings(30, apitest.Round(30).Proof.Opening))
	apitest.Background(t, c.Fill)
	if got, want := <-asked, fmt.Sprintf("/epochs/%d/shares", net.EpochOf(31)); !strings.HasSuffix(got, want) {
		t.Errorf("it began with %s, and not with %s", got, want)
	}
}
