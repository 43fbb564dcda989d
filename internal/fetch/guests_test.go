package fetch

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A host is a member's fetcher, with its disk, and with mirrors that it knows by the names a, b and so on.
type host struct {
	*testing.T
	*Fetcher
	disk    *store.Store
	list    string
	mirrors map[string]*apitest.Server
	routes  sync.Map // the URL at which each name is reached, unless it is down
	votes   atomic.Bool
	stop    func()
	since   time.Time // of the stores that are made from now on
}

// withMirrors plays a test on a member that has never run. It and its mirrors hold so many seals.
func withMirrors(t *testing.T, names string, sealed uint64, play func(*host)) {
	apitest.Network()
	bubble.Test(t, func(t *testing.T) {
		h := &host{T: t, list: filepath.Join(t.TempDir(), "guests"), mirrors: map[string]*apitest.Server{}, stop: func() {}}
		h.disk = chaintest.Must(store.Open(t.TempDir(), apitest.Network().Chain, apitest.Quiet))
		t.Cleanup(func() { h.disk.Close() })
		for height := range sealed {
			apitest.PutSeal(apitest.Network(), h.disk, height+1)
		}
		for name := range strings.SplitSeq(names, "") {
			h.refill(name)
		}
		h.since = schedule.Of(apitest.Network().Chain).Start(sealed + 2) // when the first block that it lacks may be made
		play(h)
	})
}

// refill gives a mirror a new store, which has all that the member has.
func (h *host) refill(name string) {
	h.mirrors[name] = apitest.Start(h.T, func(c *api.Config) { c.StoreSince = h.since })
	h.mirrors[name].Seal(h.disk.Head().Sealed)
	h.route(name, h.mirrors[name].URL)
}

func (h *host) route(name, url string) {
	h.routes.Store(name, url)
	if h.Fetcher != nil {
		for _, s := range h.Servers {
			s.Close()
		}
	}
}

func (h *host) down(name string) { h.route(name, "") }
func (h *host) up(name string)   { h.route(name, h.mirrors[name].URL) }

// forge puts a server in front of a mirror, which says something else of its store.
func (h *host) forge(name, word string) {
	front := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := apitest.Get(h.mirrors[name].URL+r.URL.RequestURI(), "Accept", api.Binary)
		answer.Header.Set(api.StoreHeader, word+" 0")
		for key, values := range answer.Header {
			w.Header()[key] = values
		}
		w.WriteHeader(answer.Status)
		w.Write(answer.Body)
	}))
	h.Cleanup(front.Close)
	h.route(name, front.URL)
}

// start begins a new process that lists some mirrors, and has no leave.
func (h *host) start(names string) {
	h.stop()
	h.votes.Store(false)
	var servers []*upstream.Server
	for name := range strings.SplitSeq(names, "") {
		dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
			if url, _ := h.routes.Load(name); url != "" {
				return bubble.Dial(ctx, network, strings.TrimPrefix(url.(string), "http://"))
			}
			return nil, syscall.ECONNREFUSED
		}
		servers = append(servers, chaintest.Must(upstream.Through(dial, "http://"+name)))
	}
	f := New(Config{
		Chain: apitest.Network().Chain, Store: h.disk, Servers: servers, Log: apitest.Quiet, Failed: WarnOf(apitest.Quiet),
		Guests: &Guests{Path: h.list, Mirrors: servers, Waits: func() bool { return !h.votes.Load() }},
	})
	f.Guests.Next = f.NextStart
	h.Fetcher, h.stop = f, apitest.Background(h.T, func(ctx context.Context) error {
		defer f.Hearings.Close()
		err := f.Follow(ctx)
		for _, s := range servers {
			s.Close()
		}
		return err
	})
}

// vote starts a member that has leave, and lets it list its guests.
func (h *host) vote(names string) {
	h.start(names)
	h.votes.Store(true)
	time.Sleep(10 * time.Second)
}

// agree has the member and some mirrors take the next block.
func (h *host) agree(names string) {
	next := h.disk.Head().Sealed + 1
	for name := range strings.SplitSeq(names, "") {
		h.mirrors[name].Seal(next)
	}
	apitest.PutSeal(apitest.Network(), h.disk, next)
	time.Sleep(10 * time.Second)
}

// wantLeave also shows that a mirror which was down is asked again soon.
func (h *host) wantLeave(waited bool) {
	h.Helper()
	time.Sleep(2 * maxPause)
	if missing := h.Guests.Missing(waited); missing != "" {
		h.Errorf("it %s", missing)
	}
}

// wantWait checks that time alone gives no leave, and that the reason has some words.
func (h *host) wantWait(words ...string) {
	h.Helper()
	time.Sleep(2 * time.Minute)
	missing := h.Guests.Missing(true)
	if missing == "" || h.Guests.Missing(false) == "" {
		h.Fatal("it has leave to vote")
	}
	for _, word := range words {
		if !strings.Contains(missing, word) {
			h.Errorf("%s is not said: %s", word, missing)
		}
	}
}

// One may have stopped as the snapshots were taken, while the other served on.
func TestEveryGuestMustAnswer(t *testing.T) {
	withMirrors(t, "ab", 3, func(h *host) {
		h.vote("ab")
		h.down("b")
		h.start("ab")
		h.wantWait(`["http://b"]`, "take it off restore-from")
		h.up("b")
		h.wantLeave(false)
	})
}

// Its new store may have been filled from restored members, by any way.
func TestAGuestWithAnotherStoreGivesNoLeave(t *testing.T) {
	for _, names := range []string{"a", "ab"} {
		withMirrors(t, names, 3, func(h *host) {
			h.vote(names)
			h.stop()
			kept := h.mirrors["a"].URL
			h.refill("a")
			h.start(names)
			h.wantWait(`["http://a"]`, `"any" in the file "guests"`)
			h.start(names) // so it has not listed the new store meanwhile
			h.wantWait()
			h.route("a", kept)
			h.wantLeave(false)
		})
	}
}

func TestOnlyTheOperatorsWordEndsTheWaitForAnEmptiedGuest(t *testing.T) {
	withMirrors(t, "ab", 3, func(h *host) {
		h.vote("ab")
		h.stop()
		h.refill("a")
		h.refill("b")
		h.start("ab")
		h.wantWait(`["http://a" "http://b"]`)
		for _, accident := range []string{"", "\x00\x00\x00", "many", `{"http://a":`} {
			chaintest.Must(0, os.WriteFile(h.list, []byte(accident), 0o600))
			h.wantWait(`["http://a" "http://b"]`)
		}
		chaintest.Must(0, os.Remove(h.list))
		h.wantWait(`["http://a" "http://b"]`)
		chaintest.Must(0, os.WriteFile(h.list, []byte("any\n"), 0o600))
		h.wantLeave(false)

		h.vote("ab") // which uses the word up
		h.stop()
		h.refill("a")
		h.start("ab")
		h.wantWait(`["http://a"]`)
	})
}

// An operator may take the step just after the others have freed the member. It must not stand for a later restore.
func TestAListThatIsLostOrWaivedWhileTheMemberVotesIsWrittenAgain(t *testing.T) {
	for _, file := range []string{"any", ""} {
		withMirrors(t, "ab", 3, func(h *host) {
			h.down("b")
			h.vote("ab")
			chaintest.Must(0, os.WriteFile(h.list, []byte(file), 0o600))
			h.agree("a")
			h.start("ab")
			h.wantLeave(true)
			h.stop()
			h.refill("a")
			h.up("b")
			h.start("ab")
			h.wantWait(`["http://a"]`)
		})
	}
}

// The member may be a snapshot from before its first list, and the store may have been filled from others like it.
func TestWithNoListAStoreMustBeOlderThanAnyLostBlock(t *testing.T) {
	for _, names := range []string{"a", "ab"} {
		withMirrors(t, names, 3, func(h *host) {
			h.refill("a")
			h.start(names)
			h.wantWait(`["http://a"]`, `"any" in the file "guests"`)
			h.since = h.since.Add(-time.Millisecond)
			h.refill("a")
			h.wantLeave(false)
		})
	}
}

// This is a newcomer that is set up together with its mirror.
func TestANewStoreCountsOnceALaterBlockIsKnown(t *testing.T) {
	withMirrors(t, "a", 3, func(h *host) {
		h.refill("a")
		h.start("a")
		h.wantWait(`["http://a"]`)
		h.agree("a")
		h.wantLeave(false)
	})
}

// The member starts with an empty disk, and only then gets old blocks from its restored peers.
func TestAnAnswerFromBeforeTheFirstSealVouchesForNoLaterBlock(t *testing.T) {
	for _, relay := range []bool{false, true} {
		withMirrors(t, "a", 0, func(h *host) {
			h.since = apitest.Network().Due(1000)
			if h.refill("a"); relay {
				h.forge("a", api.NoStore+" 0")
			}
			h.start("a")
			h.wantLeave(false)
			h.agree("a")
			h.wantWait()
		})
	}
}

// Operators who restore their members may well set up new mirrors too.
func TestNewMirrorsDoNotStandInForAllTheGuests(t *testing.T) {
	withMirrors(t, "abc", 3, func(h *host) {
		h.vote("ab")
		h.down("b")
		h.start("c")
		h.wantWait(`["http://a" "http://b"]`, `"any" in the file "guests"`)
		h.start("ac")
		h.wantLeave(false)
	})
}

func TestAMirrorThatDiedTwoBlocksEarlierIsNoGuest(t *testing.T) {
	for blocks := range 3 {
		withMirrors(t, "ab", 3, func(h *host) {
			h.vote("ab")
			h.down("b")
			for range blocks {
				h.agree("a")
			}
			if h.start("ab"); blocks < 2 {
				h.wantWait(`["http://b"]`)
			} else if h.wantLeave(true); h.Guests.Missing(false) == "" {
				h.Error("b has no chance to show a later block")
			}
		})
	}
}

// It may have stopped following long ago, or only echo the members.
func TestAMirrorThatIsNoGuestEndsNoWait(t *testing.T) {
	withMirrors(t, "ab", 3, func(h *host) {
		h.vote("ab")
		h.agree("a")
		h.agree("a")
		h.stop()
		h.mirrors["b"].Seal(5)
		h.down("a")
		h.start("ab")
		h.wantWait(`["http://a"]`)
	})
}

func TestAMirrorThatIsEmptiedWhileMembersVoteIsListedAgain(t *testing.T) {
	for _, pass := range []func(*host){func(h *host) { h.agree("a") }, func(*host) { time.Sleep(relistEvery + time.Second) }} {
		withMirrors(t, "a", 3, func(h *host) {
			h.vote("a")
			h.refill("a")
			pass(h)
			h.start("a")
			h.wantLeave(false)
		})
	}
}

// The members go on for long with no mirror. Those then return, and hold just what they held.
func TestGuestsThatWereAllDownStayOnTheList(t *testing.T) {
	withMirrors(t, "ab", 3, func(h *host) {
		h.vote("ab")
		h.down("a")
		h.down("b")
		for range 3 {
			h.agree("")
		}
		h.start("ab")
		h.up("a")
		h.wantWait(`["http://b"]`)
		h.up("b")
		h.wantLeave(false)
	})
}

func TestALiarPushesNoGuestOffTheList(t *testing.T) {
	withMirrors(t, "ab", 3, func(h *host) {
		h.forge("a", h.mirrors["a"].Store.ID()+" 999999")
		h.vote("ab")
		h.agree("ab")
		h.up("a")
		h.down("b")
		h.start("ab")
		h.wantWait(`["http://b"]`)
	})
}

// This is a new member, or one whose folder is from a release that kept no list.
func TestWithNoListAllMirrorsMustAnswer(t *testing.T) {
	for _, sealed := range []uint64{0, 3} {
		withMirrors(t, "ab", sealed, func(h *host) {
			h.down("b")
			h.start("ab")
			h.wantWait(`["http://b"]`)
			h.up("b")
			h.wantLeave(false)
		})
	}
}

// The first is a relay or a member. The second is of an earlier release, or behind a proxy that drops the header.
func TestAServerThatNamesNoStoreIsNoGuest(t *testing.T) {
	for _, word := range []string{api.NoStore + " 3", ""} {
		withMirrors(t, "ab", 3, func(h *host) {
			h.forge("a", word)
			h.vote("a")
			h.start("a")
			h.wantWait("names a store")
			h.start("ab")
			h.wantLeave(false)
			h.vote("ab")
			h.down("a")
			h.start("ab")
			h.wantLeave(true)
		})
	}
}

func TestARelayLetsANewChainBegin(t *testing.T) {
	withMirrors(t, "a", 0, func(h *host) {
		h.forge("a", api.NoStore+" 0")
		h.start("a")
		h.wantLeave(false)
	})
}

func TestAMirrorThatIsUpgradedWhileItsMemberWaitsLetsItVote(t *testing.T) {
	withMirrors(t, "a", 3, func(h *host) {
		h.forge("a", "")
		h.start("a")
		h.wantWait()
		h.up("a")
		h.wantLeave(false)
	})
}

func TestAMemberKnowsOfItsGuestsNewestBlockBeforeItHasLeave(t *testing.T) {
	withMirrors(t, "a", 3, func(h *host) {
		h.vote("a")
		h.stop()
		h.mirrors["a"].Seal(6)
		h.start("a")
		apitest.Eventually(h.T, "it has leave", func() bool { return h.Guests.Missing(false) == "" })
		if known := h.KnownHeight(); known != 7 {
			h.Errorf("it knows of height %d, and not 7", known)
		}
	})
}

func TestAMirrorThatKnowsOfALaterBlockHasNotAnswered(t *testing.T) {
	withMirrors(t, "a", 3, func(h *host) {
		h.vote("a")
		h.forge("a", h.mirrors["a"].Store.ID()+" 4")
		h.start("a")
		h.wantWait(`["http://a"]`)
	})
}

// Its own upstreams may be about to give it the blocks that the member has lost. But on a chain that starts late, every
// mirror is catching up until the members have sealed a block.
func TestAMirrorThatIsCatchingUpHasNotAnswered(t *testing.T) {
	for _, listed := range []bool{false, true} {
		for sealed := range uint64(3) {
			withMirrors(t, "a", sealed, func(h *host) {
				if listed {
					h.vote("a")
				}
				h.mirrors["a"].Behind.Store(true)
				if h.start("a"); sealed > 0 {
					h.wantWait(`["http://a"]`)
					h.mirrors["a"].Behind.Store(false)
				}
				h.wantLeave(false)
			})
		}
	}
}

// Its pin may be gone for good. It has shown all that it has served, and the other guest has caught up.
func TestAGuestThatNeverCatchesUpOnlyDelaysLeave(t *testing.T) {
	withMirrors(t, "ab", 3, func(h *host) {
		h.vote("ab")
		h.mirrors["b"].Behind.Store(true)
		h.start("ab")
		if h.wantLeave(true); h.Guests.Missing(false) == "" {
			h.Error("b has no chance to catch up")
		}
	})
}

func TestNoFailureOfItsServersLetsAMemberVote(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"hangs up": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"hangs":    func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"is busy":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"has none": http.NotFound,
		"babbles":  func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("<html>")) },
	} {
		for _, listed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", listed), func(t *testing.T) {
				withMirrors(t, "a", 0, func(h *host) {
					if listed {
						h.vote("a")
					}
					server := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
						w.Header().Set(api.StoreHeader, h.mirrors["a"].Store.ID()+" 0 0")
						fail(w, r)
					}))
					h.Cleanup(server.Close)
					h.route("a", server.URL)
					h.start("a")
					h.wantWait(`["http://a"]`)
				})
			})
		}
	}
}

func TestNoPartOfAnAddressThatMayBeSecretIsShown(t *testing.T) {
	g := Guests{Mirrors: []*upstream.Server{chaintest.Must(upstream.New("https://ann:word@mirror.example:444/token"))}}
	g.Next = time.Now
	if missing := g.Missing(true); !strings.Contains(missing, `["https://mirror.example:444"]`) {
		t.Errorf("it %s", missing)
	}
}

// The list may name a guest that is not among those which answer.
func TestAListThatCannotBeReadGivesNoLeave(t *testing.T) {
	withMirrors(t, "a", 3, func(h *host) {
		chaintest.Must(0, durable.Save(h.list, []byte("[]")))
		h.start("a")
		h.wantWait("cannot read")
		h.votes.Store(true) // by its peers
		h.agree("a")
		h.start("a")
		h.wantLeave(false)
	})
}

// A member cannot tell this from a restore of snapshots that were taken before the chain began.
func TestANewChainBeginsThoughAMirrorIsDown(t *testing.T) {
	if known.Bug(t, "TP1", `it waits for the mirrors \["http://b"\]`) {
		return
	}
	withMirrors(t, "ab", 0, func(h *host) {
		h.down("b")
		h.start("ab")
		h.wantLeave(true)
	})
}

// A member cannot tell this from a restore of all, after which the relay echoes the members.
func TestAllRestartThoughTheyListOnlyARelay(t *testing.T) {
	if known.Bug(t, "WA1", "no mirror in restore-from names a store") {
		return
	}
	withMirrors(t, "a", 3, func(h *host) {
		h.forge("a", api.NoStore+" 3")
		h.vote("a")
		h.start("a")
		h.wantLeave(true)
	})
}

// A member cannot tell this from TestEveryGuestMustAnswer, so only one of the two can pass.
func TestAllRestartThoughAGuestDiesWithThem(t *testing.T) {
	if known.Bug(t, "UP3", `it waits for the mirrors \["http://b"\]`) {
		return
	}
	withMirrors(t, "ab", 3, func(h *host) {
		h.vote("ab")
		h.down("b")
		h.start("ab")
		h.wantLeave(true)
	})
}
