package fetch_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

var (
	net      = apitest.Network()
	verifier = chaintest.Must(spec.ParseInfo(net.Info()))
)

type copier struct {
	*fetch.Fetcher
	dir  string
	lies atomic.Int64
}

func newCopier(t *testing.T, urls ...string) *copier {
	c := &copier{dir: t.TempDir()}
	config := fetch.Config{Chain: verifier, Store: chaintest.Must(store.Open(c.dir, verifier, apitest.Quiet)), Cores: 2, Log: apitest.Quiet}
	t.Cleanup(func() { c.Store.Close() })
	config.Failed = func(_ *upstream.Server, err error) {
		if history.IsLie(err) {
			c.lies.Add(1)
		}
	}
	for _, url := range urls {
		config.Servers = append(config.Servers, apitest.Upstream(url))
	}
	c.Fetcher = fetch.New(config)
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
	for h := uint64(1); h <= height; h++ {
		if !bytes.Equal(chaintest.Must(c.Store.Claims(h)).Bytes(), net.Record(h).Bytes()) {
			t.Errorf("the claims of block %d are wrong", h)
		}
	}
	for i, e := range chaintest.Must(c.Store.Tip()) {
		if !bytes.Equal(e.Bytes(), net.Block(height)[i].Bytes()) {
			t.Errorf("epoch %d of the tip is wrong", i)
		}
	}
}

func server(t *testing.T, through uint64) *apitest.Server {
	s := apitest.Start(t)
	s.Open(through)
	return s
}

// Neither server knows of its damage until it is asked, and both are cut off.
func TestServersWithHolesMakeUpForEachOther(t *testing.T) {
	a, b := server(t, 30), server(t, 30)
	for _, part := range history.Tables {
		apitest.Damage(a.Dir, part.Kind(), 2)
		apitest.Damage(b.Dir, part.Kind(), 5)
	}
	a.Behind.Store(true)
	b.Behind.Store(true)
	c := newCopier(t, a.URL, b.URL)
	if err := c.Restore(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	c.holds(t, 30)
}

func TestARestoreFindsDamageThatNobodyHasRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCopier(t, server(t, 30).URL)
		chaintest.Must(0, c.Restore(t.Context(), false))
		apitest.Damage(c.dir, store.Shares, 1)
		chaintest.Must(0, c.Restore(t.Context(), false))
		c.holds(t, 30)
	})
}

func TestWhatNobodyHasIsNamedAndHoldsUpNothingElse(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := server(t, 30)
		apitest.Damage(s.Dir, store.Openings, 20)
		chaintest.Must(0, s.Store.PruneShares(3))
		c := newCopier(t, "http://127.0.0.1:1", s.URL, apitest.Proxy(t, s.URL, func(_ *http.Request, b []byte) []byte { return b }))
		if err := c.Restore(t.Context(), false); !errors.As(err, new(fetch.Incomplete)) {
			t.Fatal(err)
		}
		if got := c.Lacking(); got != "the openings of rounds 20, and the shares of epochs 0 to 2" {
			t.Errorf("it lacks %s", got)
		} else if lost := fetch.Describe(c.Lost()); lost != got {
			t.Errorf("it calls %q lost", lost)
		}
	})
}

func TestARestoreOutlastsAnOutageOfTheOneServerThatHasThePast(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		pruned, archive := server(t, 14), server(t, 14)
		chaintest.Must(0, pruned.Store.PruneShares(3))
		back := time.Now().Add(4 * time.Second)
		c := newCopier(t, pruned.URL, apitest.Proxy(t, archive.URL, func(r *http.Request, body []byte) []byte {
			if apitest.Asks(r, history.Shares) && time.Now().Before(back) {
				panic(http.ErrAbortHandler)
			}
			return body
		}))
		if err := c.Restore(t.Context(), false); err != nil {
			t.Fatal(err)
		}
		c.holds(t, 14)
	})
}

func TestALiarThatIsAskedFirstChangesNothing(t *testing.T) {
	flipAt := func(offset int) func([]byte) []byte {
		return func(b []byte) []byte { b[(offset+len(b))%len(b)] ^= 1; return b }
	}
	misplaced := func(b []byte) []byte { return bytes.Repeat(net.Seal(2).Bytes(), len(b)/net.SealSize()) }
	tip, epoch := net.Block(5), net.Newest().EpochSize()
	otherCertificate := func(b []byte) []byte { return bytes.Replace(b, tip[1].Certificate, tip[0].Certificate, 1) }
	for name, lie := range map[string]struct {
		part   history.Part
		number uint64
		change func([]byte) []byte
	}{
		"a seal":           {history.Seals, 1, flipAt(-1)},
		"a misplaced seal": {history.Seals, 1, misplaced},
		"the newest seal":  {history.Seals, 4, flipAt(-1)},
		"an opening":       {history.Openings, 1, flipAt(-1)},
		"the newest round": {history.Openings, 14, flipAt(-1)},
		"shares":           {history.Shares, 1, flipAt(-1)},
		"commitments":      {history.Commitments, 1, flipAt(-1)},
		"claims":           {history.Claims, 3, flipAt(-1)},
		"the tip's V":      {history.Blocks, 5, flipAt(epoch - 1)},
		"its certificate":  {history.Blocks, 5, otherCertificate},
		"its commitments":  {history.Blocks, 5, flipAt(epoch)},
		"its shares":       {history.Blocks, 5, flipAt(epoch + net.SetSize(4) - 1)},
		"its seal":         {history.Blocks, 5, flipAt(-33)},
		"its claims":       {history.Blocks, 5, flipAt(-1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := server(t, 14)
				var honest atomic.Bool
				refused := make(chan struct{})
				c := newCopier(t, apitest.Proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
					// The tip holds the true newest seal, so a copier that had it first would never ask for the false one.
					if lie.part == history.Seals && lie.number == 4 && apitest.Asks(r, history.Blocks) {
						select {
						case <-refused:
						case <-r.Context().Done():
						}
					}
					if apitest.AsksFor(r, lie.part, lie.number) && len(body) > 0 {
						return lie.change(body)
					}
					return body
				}), apitest.Proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
					if !honest.Load() && !strings.HasSuffix(r.URL.Path, "/lineage") { // without which no lie would be looked at
						panic(http.ErrAbortHandler)
					}
					return body
				}))
				apitest.Background(t, c.Follow)
				apitest.Eventually(t, "the lie is refused", func() bool { return c.lies.Load() > 0 })
				close(refused)
				honest.Store(true)
				apitest.Eventually(t, "nothing is missing", func() bool {
					// The head is read first, because a store with no round lacks none.
					return c.Store.Head().Round == 14 && c.Lacking() == ""
				})
				c.holds(t, 14)
			})
		})
	}
}

func TestDamageIsRepairedWhileThePastIsStuck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := server(t, 40)
		var givenUp atomic.Bool
		stuck := make(chan struct{}, 100)
		c := newCopier(t, apitest.Proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
			if apitest.AsksFor(r, history.Shares, 10) {
				stuck <- struct{}{}
				<-r.Context().Done()
				givenUp.Store(true)
			}
			return body
		}))
		for height := uint64(1); height <= 10; height++ {
			chaintest.Must(0, c.Store.PutSeals(net.Seal(height)))
		}
		chaintest.Must(0, c.Store.PutShares(net.Shares(18)))
		// With no round open, all the shares would be urgent and none of them past, and one request would ask for 10 and 18.
		chaintest.Must(0, c.Store.PutOpenings(40, apitest.Round(40).Proof.Opening))
		apitest.Background(t, c.Run)
		<-stuck
		apitest.Damage(c.dir, store.Shares, 18)
		if _, err := c.Store.Shares(18); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("the damage is not found: %v", err)
		}
		apitest.Eventually(t, "it is repaired", func() bool { _, err := c.Store.Shares(18); return err == nil })
		if givenUp.Load() {
			t.Error("the repair waited until the other request was given up")
		}
	})
}

// Chance decides which server is asked first, and the honest one leaves nothing to drip. So there are several tries.
func TestAServerThatDripsLosesItsPlace(t *testing.T) {
	for range 8 {
		t.Run("", func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { fetchBesideADripper(t, server(t, 40)) })
		})
	}
}

func fetchBesideADripper(t *testing.T, s *apitest.Server) {
	var dripped atomic.Int64
	dripping := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path := r.URL.Path
		for round := uint64(39); round > 0; round-- {
			if apitest.AsksFor(r, history.Openings, round) {
				dripped.Add(1)
				path = "/v1/" + api.HistoryPath(history.Want{Part: history.Openings, First: round, End: round + 1})
				break
			}
		}
		w.Write(apitest.Get(s.URL + path).Body)
	}))
	t.Cleanup(dripping.Close)
	c := newCopier(t, dripping.URL, s.URL)
	for height := uint64(1); height <= 10; height++ {
		chaintest.Must(0, c.Store.PutSeals(net.Seal(height)))
	}
	chaintest.Must(0, c.Store.PutOpenings(40, apitest.Round(40).Proof.Opening))
	apitest.Background(t, c.Run)
	apitest.Eventually(t, "nothing is missing", func() bool { return c.Lacking() == "" })
	if dripped.Load() > 2 {
		t.Errorf("it gave one round %d times", dripped.Load())
	}
}

// The honest server lacks round 3 too, so the step for that hole waits for the stalling one.
func TestAServerThatStallsDoesNotHoldUpARepair(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := server(t, 14)
		apitest.Damage(s.Dir, store.Openings, 3)
		stalled := make(chan struct{}, 100)
		var givenUp atomic.Bool
		c := newCopier(t, s.URL, apitest.Proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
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
		apitest.Background(t, c.Run)
		<-stalled
		apitest.Damage(c.dir, store.Openings, 5)
		if _, err := c.Store.Opening(5); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("the damage is not found: %v", err)
		}
		apitest.Eventually(t, "it is repaired", func() bool { _, err := c.Store.Opening(5); return err == nil })
		if givenUp.Load() {
			t.Error("the repair waited until the stalling server gave up")
		}
	})
}

// A member that restores as it runs can open no round until it has that epoch's shares.
func TestTheNextEpochToBeOpenedIsFetchedFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := server(t, 30)
		s.Seal(s.Store.Head().Sealed + 2)
		asked := make(chan *http.Request, 100)
		c := newCopier(t, apitest.Proxy(t, s.URL, func(r *http.Request, body []byte) []byte {
			if apitest.Asks(r, history.Shares) {
				asked <- r
				<-r.Context().Done()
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
		apitest.Background(t, c.Run)
		// No answer is given, so it waits for none. A request for the past would hold the older epochs too.
		next, alone := net.EpochOf(31), false
		apitest.Eventually(t, "it is asked for apart from the past", func() bool {
			for len(asked) > 0 && !alone {
				r := <-asked
				alone = apitest.AsksFor(r, history.Shares, next) && !apitest.AsksFor(r, history.Shares, next-1)
			}
			return alone
		})
	})
}

// Colluders can be the only ones to hold a block's certificates, and so the seal before it.
// A member that stored that seal alone would have no tip, and would enter no height.
// The others may need its signature to certify the block, so nobody could ever give it one.
func TestASealWithoutItsTipDoesNotMoveTheHead(t *testing.T) {
	const withheld = 4 // the height that only colluders have certified
	for name, falseRound := range map[string]uint64{
		"as the newest seal": 6, "as the seal of a false newest": net.RoundsThrough(withheld - 1),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				honest, colluder := server(t, 6), server(t, 6)
				colluder.Seal(withheld - 1)
				withholding := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if strings.HasSuffix(r.URL.Path, api.HistoryPath(history.Want{Part: history.Openings, First: history.Endless, End: history.Endless})) {
						w.Write(binary.BigEndian.AppendUint64(nil, falseRound+1))
					} else if !apitest.Asks(r, history.Blocks) {
						w.Write(apitest.Get(colluder.URL + r.RequestURI).Body)
					}
				}))
				t.Cleanup(withholding.Close)
				c := newCopier(t, withholding.URL, honest.URL)
				_ = c.CopyNewest(t.Context(), c.Servers[0]) // it may fail, or not
				if certified := c.Store.Head().Certified; certified >= withheld {
					t.Fatalf("the head is at height %d, whose block nobody will give", certified)
				}
				apitest.Background(t, c.Run)
				apitest.Eventually(t, "it holds the honest tip", func() bool {
					tip, _ := c.Store.Tip()
					return len(tip) > 0 && tip[0].Header.Epoch == net.FirstEpoch(withheld-1)
				})
			})
		})
	}
}

func TestARestoreNamesANewerBlockThatNoServerGives(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := server(t, 6)
		behind := server(t, 6)
		s.Seal(3)
		withholding := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			from := s
			if apitest.Asks(r, history.Blocks) {
				from = behind
			}
			w.Write(apitest.Get(from.URL + r.RequestURI).Body)
		}))
		t.Cleanup(withholding.Close)
		c := newCopier(t, withholding.URL)
		if err := c.Restore(t.Context(), false); !errors.As(err, new(fetch.Incomplete)) {
			t.Fatalf("the restore ended with %v", err)
		}
		if got := c.Lacking(); got != "the newest block (height 4)" {
			t.Errorf("it lacks %q", got)
		}
	})
}

// The quick server was cut off long ago. The other takes longer over its first answer than a restore waits for a refusal.
func TestARestoreWaitsForEveryServerThatIsStillAnswering(t *testing.T) {
	t.Parallel()
	for _, onlyRecent := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				old, whole := server(t, 6), server(t, 30)
				answersAt := time.Now().Add(3 * time.Second)
				c := newCopier(t, old.URL, apitest.Proxy(t, whole.URL, func(_ *http.Request, body []byte) []byte {
					time.Sleep(time.Until(answersAt))
					return body
				}))
				err := c.Restore(t.Context(), onlyRecent)
				if round := c.Store.Head().Round; err != nil || round != 30 {
					t.Errorf("it ended at round %d, with the error %v", round, err)
				}
			})
		})
	}
}

func TestARestoreNamesTheBlockOfAHandoverThatNoServerGives(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		changed := chaintest.New(1, 4, net.Params)
		handover := changed.Change(6, spec.Changes{Renewals: changed.Renew(6, 1)})
		s, config := server(t, 6), newCopier(t).Config
		config.Chain = changed.AtGenesis()
		config.Store = chaintest.Must(store.Open(t.TempDir(), config.Chain, apitest.Quiet))
		defer config.Store.Close()
		chaintest.Must(0, config.Store.PutHandovers(handover))
		config.Servers = []*upstream.Server{apitest.Upstream(s.URL)}
		f := fetch.New(config)
		err := f.Restore(t.Context(), false)
		if !errors.As(err, new(fetch.Incomplete)) || f.Lacking() != "the newest block (height 6)" || f.Store.Head().Round != 6 {
			t.Errorf("the restore ended at round %d with %v, and lacks %q", f.Store.Head().Round, err, f.Lacking())
		}
	})
}
