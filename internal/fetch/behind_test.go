package fetch

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
	"tallyglass.example/tallyglass/internal/upstream"
)

// idleMember is a member that has no peers.
type idleMember struct{ Member }

func (idleMember) Speed() int { return 1 << 20 }

// withSilentServer returns a member's fetcher that is not running.
func withSilentServer(t *testing.T) *Fetcher {
	chain, log := chaintest.New(1, 4, spec.Params{}).Chain, slog.New(slog.DiscardHandler)
	s := chaintest.Must(store.OpenMember(t.TempDir(), t.TempDir(), chain, log))
	t.Cleanup(func() { s.Close() })
	silent := chaintest.Must(upstream.New("http://127.0.0.1:1"))
	return New(Config{Chain: chain, Store: s, Servers: []*upstream.Server{silent, silent}, Member: idleMember{}, Log: log})
}

// A restored machine may be up long before its network is. Its peers and its mirror then become reachable together.
func TestTheWaitForServersBeginsWhenTheMemberCouldVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := withSilentServer(t)
		if f.HoldsUp() {
			t.Error("it is said to wait for its server before it has heard its peers")
		}
		time.Sleep(time.Hour)
		if f.retryAfter(time.Minute) > serversWait/5 || !f.Behind(1) || !f.HoldsUp() {
			t.Error("the wait was spent while nobody could be reached")
		}
		f.copied.Add(1)
		time.Sleep(serversWait)
		if f.retryAfter(time.Minute) != time.Minute {
			t.Error("a dead server is pressed for ever")
		}
	})
}

// Otherwise one hostile mirror that every operator has named beside sound ones could stop the beacon.
func TestAServerHoldsAMemberUpForLongOnlyWithProof(t *testing.T) {
	f := withSilentServer(t)
	f.copied.Add(1)
	if !f.Behind(1) {
		t.Error("it does not wait for the server")
	}
	f.waitBegan.Store(new(time.Now().Add(-serversWait)))
	if f.Behind(1) {
		t.Error("it still waits for the server")
	}
	f.Expect(5)
	if !f.Behind(4) || f.Behind(5) {
		t.Error("only a sealed height is decided beyond doubt")
	}
}

func TestNoFailureOfItsServersLetsAMemberVote(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"hangs up": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"hangs":    func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"is busy":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"has none": http.NotFound,
		"babbles":  func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("<html>")) },
	} {
		ctx, stop := context.WithCancel(t.Context())
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if name == "hangs" {
				stop()
			}
			fail(w, r)
		}))
		f := withSilentServer(t)
		f.Servers = []*upstream.Server{chaintest.Must(upstream.New(server.URL))}
		if err := f.CopyNewest(ctx, f.Servers[0]); err == nil {
			t.Errorf("a server that %s counts as heard", name)
		}
		f.waitBegan.Store(new(time.Now().Add(-time.Hour)))
		if !f.Behind(1) || !f.HoldsUp() || f.retryAfter(time.Minute) == time.Minute {
			t.Errorf("the member no longer waits for its only server, which %s", name)
		}
		stop()
		server.Close()
	}
}

func TestANewcomerWaitsForADeadMirrorBeforeItsFirstHeight(t *testing.T) {
	for _, otherCounts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := withSilentServer(t)
			if otherCounts {
				f.copied.Add(1)
			}
			f.HearsPeers()
			if time.Sleep(serversWait); f.Behind(1) == otherCounts {
				t.Errorf("its other mirror counts: %v, and it abstains: %[1]v", otherCounts)
			}
		})
	}
}

// A mirror that started on an empty disk has caught up, but may lack what it has served.
func TestAServerThatLagsEndsNoWaitForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := withSilentServer(t)
		f.lagging.Add(1)
		f.Behind(1)
		if time.Sleep(time.Hour); !f.Behind(1) {
			t.Error("it votes on the word of a server that lags")
		}
		if f.lagging.Add(1); f.Behind(1) {
			t.Error("it waits, though every server has answered")
		}
	})
}

// The member is back at height 5, and so is the one mirror that answers. The other may have newer blocks.
func TestAMirrorThatHasOnlyCaughtUpEndsNoWaitForTheOthers(t *testing.T) {
	for followed, counts := range map[uint64]bool{0: false, 3: false, 4: true, 5: true, 6: false, 17: false} {
		mirror := apitest.Start(t, func(c *api.Config) { c.Followed = func() uint64 { return followed } })
		mirror.Open(16)
		if level := weigh(t, mirror); level != counts {
			t.Errorf("a mirror that has followed height %d of 5 counts: %v", followed, level)
		}
	}
}

// It may be a restored member, or a proxy may have dropped the header.
func TestAServerThatDoesNotSayWhatItHasFollowedEndsNoWaitForTheOthers(t *testing.T) {
	server := apitest.Start(t)
	if server.Open(16); weigh(t, server) {
		t.Error("it counts")
	}
}

// Members may have been restored to snapshots from before the first round.
func TestAMirrorWithNoRoundCountsOnlyUntilOneIsDue(t *testing.T) {
	mirror := apitest.Start(t)
	if !weigh(t, mirror) {
		t.Error("a new chain waits for all of its mirrors")
	}
	if mirror.SetClock(apitest.Network().Due(1)); weigh(t, mirror) {
		t.Error("it counts, though another may hold rounds")
	}
}

// A member cannot tell this from the last case of the test above, so only one of the two can pass.
func TestAChainThatStartsLateBeginsThoughAMirrorIsDown(t *testing.T) {
	if known.Bug(t, "TP1", "the member waits for its other mirror") {
		return
	}
	mirror := apitest.Start(t)
	if mirror.SetClock(apitest.Network().Due(5)); !weigh(t, mirror) {
		t.Error("the chain has not begun, and the member waits for its other mirror")
	}
}

// weigh reports whether a mirror's answer lets a member vote while its other one is away.
func weigh(t *testing.T, mirror *apitest.Server) bool { return standingOf(t, mirror, 0) == level }

// Its own upstreams may be about to give it the blocks that the member has lost. But on a chain that starts late, every
// mirror is catching up until the members have sealed a block.
func TestAMirrorThatIsCatchingUpHasNotAnswered(t *testing.T) {
	mirror := apitest.Start(t)
	mirror.SetClock(apitest.Network().Due(16))
	mirror.Behind.Store(true)
	for height, want := range []standing{lagging, lagging, unheard, unheard} {
		if got := standingOf(t, mirror, uint64(height)); got != want {
			t.Errorf("for a member at height %d, it has standing %d", height, got)
		}
	}
	if mirror.Behind.Store(false); standingOf(t, mirror, 3) != lagging {
		t.Error("it has caught up, and still does not count")
	}
}

func TestAMirrorThatKnowsOfALaterBlockHasNotAnswered(t *testing.T) {
	mirror := apitest.Start(t, func(c *api.Config) { c.Followed = func() uint64 { return 6 } })
	if mirror.Open(16); standingOf(t, mirror, 0) != unheard {
		t.Error("a member that lists only this mirror would decide height 6 again")
	}
}

// An emptied mirror may have copied restored members. So it ends no wait, but nor does it keep another from ending one.
func TestAMirrorThatHasFollowedNothingHasNotAnswered(t *testing.T) {
	for _, c := range []struct {
		followed [2]uint64
		votes    bool
	}{{[2]uint64{0, 0}, false}, {[2]uint64{0, 2}, true}, {[2]uint64{api.FollowedUnknown, 0}, true}} {
		var mirrors []*apitest.Server
		for _, height := range c.followed {
			mirror := apitest.Start(t, func(c *api.Config) { c.Followed = func() uint64 { return height } })
			mirror.Open(16)
			mirrors = append(mirrors, mirror)
		}
		f := listing(t, mirrors...)
		for _, s := range f.Servers {
			f.promote(unheard, chaintest.Must(f.copyAndWeigh(t.Context(), s)))
		}
		if f.Behind(6) == c.votes {
			t.Errorf("its mirrors have followed heights %v, and it votes: %v", c.followed, !c.votes)
		}
	}
}

func TestAMirrorOfAChainWithNoRoundNeedHaveFollowedNothing(t *testing.T) {
	mirror := apitest.Start(t, func(c *api.Config) { c.Followed = func() uint64 { return 0 } })
	if mirror.SetClock(apitest.Network().Due(16)); standingOf(t, mirror, 0) != lagging {
		t.Error("a chain that starts late never begins")
	}
}

func standingOf(t *testing.T, mirror *apitest.Server, height uint64) standing {
	f := listing(t, mirror)
	f.Expect(height)
	return chaintest.Must(f.copyAndWeigh(t.Context(), f.Servers[0]))
}

// listing returns the fetcher of a member with an empty store. It is not running.
func listing(t *testing.T, mirrors ...*apitest.Server) *Fetcher {
	chain := apitest.Network().AtGenesis()
	s := chaintest.Must(store.OpenMember(t.TempDir(), t.TempDir(), chain, apitest.Quiet))
	t.Cleanup(func() { s.Close() })
	var servers []*upstream.Server
	for _, mirror := range mirrors {
		servers = append(servers, chaintest.Must(upstream.New(mirror.URL)))
	}
	f := New(Config{Chain: chain, Store: s, Servers: servers, Member: idleMember{}, Log: apitest.Quiet})
	t.Cleanup(f.Hearings.Close)
	f.Hearings.Now = mirrors[0].Now
	return f
}
