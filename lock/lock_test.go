package lock

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

func must[T any](v T, err error) T { return chaintest.Must(v, err) }

// hourly returns a chain of 4 rounds a block whose round 2 was due half an hour ago. Its members change at heights 2, 3 and 5.
func hourly() *chaintest.Network {
	return chaintest.Changing(3, spec.Params{StartMS: time.Now().Add(-150 * time.Minute).UnixMilli(),
		PeriodMS: time.Hour.Milliseconds(), RoundsPerEpoch: 2, EpochsPerBlock: 2})
}

func serve(t *testing.T, n *chaintest.Network, latest uint64, seal func(height uint64) []byte) *client.Client {
	return connect(must(beacon.ParseInfo(n.Info())), mirror(t, n, latest, seal))
}

// connect leaves the client its own connections, except in a bubble.
func connect(chain *beacon.Chain, urls ...string) *client.Client {
	if bubble.Inside() {
		return must(client.New(chain, urls, client.WithHTTPClient(bubble.Client)))
	}
	return must(client.New(chain, urls))
}

// mirror calls one round the latest, and has what seal returns for each height. Its answers are dealt and signed
// beforehand, since on a crowded machine that can take longer than a client waits.
func mirror(t *testing.T, n *chaintest.Network, latest uint64, seal func(height uint64) []byte) (url string) {
	mux, newest := http.NewServeMux(), n.Open(latest).JSON()
	mux.HandleFunc("/chains/{chain}/v1/rounds/latest", func(w http.ResponseWriter, _ *http.Request) { w.Write(newest) })
	mux.HandleFunc("/chains/{chain}/v1/lineage", func(w http.ResponseWriter, r *http.Request) {
		w.Write(n.LineageJSON(1, r.FormValue("changes") == "true"))
	})
	mux.HandleFunc("/chains/{chain}/v1/epochs/{epoch}/seal", func(w http.ResponseWriter, r *http.Request) {
		if body := seal(n.HeightOf(must(strconv.ParseUint(r.PathValue("epoch"), 10, 64)))); body != nil {
			w.Write(body)
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, `{"status":404,"title":"Not Found"}`)
	})
	server := bubble.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func knowing(n *chaintest.Network) *beacon.Chain {
	chain := must(beacon.ParseInfo(n.Info()))
	must(0, chain.VerifyLineage(n.LineageJSON(1, true)))
	return chain
}

func sealedThrough(n *chaintest.Network, last uint64) func(uint64) []byte {
	seals := map[uint64][]byte{}
	for height := uint64(1); height <= last; height++ {
		seals[height] = n.Seal(height).JSON()
	}
	return func(height uint64) []byte { return seals[height] }
}

func open(n *chaintest.Network, round uint64) *beacon.Round {
	return must(knowing(n).VerifyRound(n.Open(round).JSON()))
}

func TestOnlyItsRoundOpensAFileAcrossHandovers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := hourly()
		c := serve(t, n, 2, sealedThrough(n, 6))
		for _, round := range []uint64{4, 8, 9, 24} {
			file := must(Lock(t.Context(), c, round, "ann", []byte("250")))
			if got := must(Unlock(open(n, round), "ann", file)); string(got) != "250" {
				t.Errorf("round %d gave %q", round, got)
			}
			// Another round's opening must fail in the mathematics, and not only in a comparison of numbers.
			thief := must(With(open(n, round), "ann"))
			thief.opening = must(With(open(n, round-1), "ann")).opening
			if _, err := age.Decrypt(bytes.NewReader(file), thief); !errors.Is(err, beacon.ErrInvalid) {
				t.Errorf("round %d with the opening before it: %v", round, err)
			}
		}
	})
}

func TestLockRefuses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := hourly()
		honest := sealedThrough(n, 3)
		swapped := func(height uint64) []byte { // with a key whose opening is public
			if height == 1 {
				return honest(1)
			}
			keyOf := func(round uint64) []byte { return fmt.Appendf(nil, "%x", n.Open(round).Proof.V) }
			return bytes.Replace(honest(height), keyOf(6), keyOf(1), 1)
		}
		for name, test := range map[string]struct {
			c     *client.Client
			round uint64
			want  error
		}{
			"a round that is out":               {serve(t, n, 2, honest), 2, ErrTooLate},
			"a round within a period":           {serve(t, n, 2, honest), 3, ErrTooLate},
			"an overdue round in a halt":        {serve(t, n, 1, honest), 2, ErrTooLate},
			"a round that a slow clock hides":   {serve(t, n, 6, honest), 6, ErrTooLate},
			"a round beyond the lookahead":      {serve(t, n, 2, honest), 13, ErrNotSealed},
			"a round that will never be":        {serve(t, n, 2, honest), 1 << 60, client.ErrNoSuchRound},
			"a seal with a key of the mirror's": {serve(t, n, 2, swapped), 6, beacon.ErrInvalid},
			"another block's seal":              {serve(t, n, 2, func(uint64) []byte { return honest(1) }), 6, beacon.ErrInvalid},
		} {
			if file, err := Lock(t.Context(), test.c, test.round, "ann", nil); !errors.Is(err, test.want) || file != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		for _, label := range []string{"", "\xff", strings.Repeat("x", 1025)} {
			if _, err := Lock(context.Background(), serve(t, n, 2, honest), 6, label, nil); err == nil {
				t.Errorf("the label %.9q passed", label)
			}
		}
	})
}

func TestALockWaitsForASealWithinTheLookahead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := hourly()
		var asked atomic.Int64
		c := serve(t, n, 2, func(height uint64) []byte {
			if height == 2 && asked.Add(1) <= 3 {
				return nil
			}
			return n.Seal(height).JSON()
		})
		if got := must(Unlock(open(n, 6), "ann", must(Lock(t.Context(), c, 6, "ann", []byte("250"))))); string(got) != "250" {
			t.Errorf("got %q", got)
		}
	})
}

func TestALockGoesByTheLookaheadOfAMotion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := chaintest.New(5, 4, spec.Params{StartMS: time.Now().Add(-510 * time.Minute).UnixMilli(),
			PeriodMS: time.Hour.Milliseconds(), RoundsPerEpoch: 2, EpochsPerBlock: 1, LookaheadMS: 3 * time.Hour.Milliseconds()})
		motion := n.Move(nil, nil)
		motion.LookaheadMS = 8 * time.Hour.Milliseconds()
		n.Change(2, spec.Changes{Motion: n.Approve(motion)})
		var asked atomic.Int64
		c := serve(t, n, 8, func(height uint64) []byte {
			if height > 8 || (height == 8 && asked.Add(1) <= 3) {
				return nil
			}
			return n.Seal(height).JSON()
		})
		for round, want := range map[uint64]error{16: nil, 18: ErrNotSealed} {
			if _, err := Lock(t.Context(), c, round, "ann", nil); !errors.Is(err, want) {
				t.Errorf("round %d: %v", round, err)
			}
		}
	})
}

// Round 4 is out. The clock says 2, and so do all the mirrors but one.
func TestOneCurrentMirrorShowsASlowClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := hourly()
		for current := range 4 {
			var urls []string
			var hasMoved atomic.Bool // after the first read, which asks several
			for i := range 4 {
				behind := httputil.NewSingleHostReverseProxy(must(url.Parse(mirror(t, n, 2, sealedThrough(n, 3)))))
				behind.Transport = bubble.Transport
				latest := n.Open(4).JSON()
				server := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if i == current && hasMoved.Load() && strings.HasSuffix(r.URL.Path, "/latest") {
						w.Write(latest)
					} else {
						behind.ServeHTTP(w, r)
					}
				}))
				t.Cleanup(server.Close)
				urls = append(urls, server.URL)
			}
			c := connect(knowing(n), urls...)
			must(c.Latest(t.Context()))
			hasMoved.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // these mirrors confirm no seal
			t.Cleanup(cancel)
			if _, err := Lock(ctx, c, 4, "ann", nil); !errors.Is(err, ErrTooLate) {
				t.Errorf("mirror %d is current: %v", current, err)
			}
		}
	})
}

// Round 6 is out, but only at a mirror that is not on the sender's list.
func TestASlowClockIsSeenThoughEveryMirrorIsAsFarBehind(t *testing.T) {
	if known.Bug(t, "KB3", "is locked to a round that is out") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		n := hourly()
		out := must(serve(t, n, 6, sealedThrough(n, 3)).Latest(t.Context()))
		if file, err := Lock(t.Context(), serve(t, n, 2, sealedThrough(n, 3)), 6, "ann", []byte("250")); err == nil {
			t.Errorf("the bid of %s is locked to a round that is out", must(Unlock(out, "ann", file)))
		}
	})
}

func TestTheOnlyMirrorGetsNoBidWithRetiredKeys(t *testing.T) {
	if known.Bug(t, "KB2", "the thief reads 250") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		thief := chaintest.New(3, 7, hourly().Params).DealOtherwise()
		if file, err := Lock(t.Context(), serve(t, thief, 2, sealedThrough(thief, 6)), 24, "ann", []byte("250")); err == nil {
			t.Errorf("the thief reads %s", must(Unlock(open(thief, 24), "ann", file)))
		}
	})
}

func TestARecipientStandsAloneAndExpires(t *testing.T) {
	n := hourly()
	r := must(To(t.Context(), serve(t, n, 2, sealedThrough(n, 3)), 6, "ann"))
	if _, err := age.Encrypt(io.Discard, r, must(age.GenerateHybridIdentity()).Recipient()); err == nil {
		t.Error("age took a second recipient")
	}
	r.header.Round = 2 // as if it had been kept for hours
	if _, err := encrypt(r, nil); !errors.Is(err, ErrTooLate) {
		t.Error(err)
	}
	if _, err := Unlock(&beacon.Round{Number: 6}, "ann", nil); err == nil || !strings.Contains(err.Error(), "verified") {
		t.Errorf("a made-up round: %v", err)
	}
}

// The thief has the first committee's keys, and seals blocks of its own as if there had been no handover.
func TestOneMirrorWithRetiredKeysGetsNoBid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := hourly()
		thief := chaintest.New(3, 7, n.Params).DealOtherwise()
		if thief.Hash() != n.Hash() {
			t.Fatal("the thief is on another chain")
		}
		urls := []string{mirror(t, thief, 2, sealedThrough(thief, 6))}
		for range 2 {
			down := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
			t.Cleanup(down.Close)
			urls = append(urls, down.URL)
		}
		c := connect(must(beacon.ParseInfo(n.Info())), urls...)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second) // longer than a reader waits for a hearing
		defer cancel()
		if _, err := Lock(ctx, c, 24, "ann", []byte("250")); err == nil {
			t.Error("the bid is locked to the thief's key")
		}
	})
}
