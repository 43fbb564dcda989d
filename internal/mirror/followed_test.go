package mirror_test

import (
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

func (m running) followed() string {
	return apitest.Get(m.url + "/v1/rounds/latest?held=true").Header.Get(api.FollowedHeader)
}

func (m running) awaitFollowed(height uint64) {
	m.t.Helper()
	apitest.Eventually(m.t, fmt.Sprint("it has followed block ", height), func() bool {
		return m.followed() == fmt.Sprint(height)
	})
}

// words counts the answers in which a server has given its word.
type words struct{ asked atomic.Uint64 }

// A voter stands in for a member, which says what it has seen decided.
type voter struct {
	*apitest.Server
	words
	followed atomic.Uint64
}

// A balancer passes requests on to the server whose turn it is.
type balancer struct {
	*httptest.Server
	words
	turn atomic.Int64
}

func watchWords(t *testing.T, servers ...string) *balancer {
	b := new(balancer)
	b.Server = httptest.NewServer(&httputil.ReverseProxy{
		ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			if r.In.URL.Query().Has("held") {
				b.asked.Add(1)
			}
			r.SetURL(chaintest.Must(url.Parse(servers[b.turn.Load()])))
		},
	})
	t.Cleanup(b.Close)
	return b
}

func newVoter(t *testing.T, round, followed uint64) *voter {
	v := new(voter)
	v.followed.Store(followed)
	v.Server = apitest.Start(t, func(c *api.Config) {
		c.Decided = func() uint64 { v.asked.Add(1); return v.followed.Load() }
	})
	if round > 0 {
		v.Open(round)
	}
	return v
}

// awaitAsked returns once a mirror has had the present word. It asks for that each second. Its probes look the same,
// and can come sooner, so two requests alone would prove nothing.
func (w *words) awaitAsked(t testing.TB) {
	t.Helper()
	for _, pause := range []time.Duration{0, 1500 * time.Millisecond} {
		time.Sleep(pause)
		asked := w.asked.Load()
		apitest.Eventually(t, "it asks again", func() bool { return w.asked.Load() > asked })
	}
}

// decide has the voter go from one height to the next, in a mirror's sight.
func (v *voter) decide(t *testing.T, height uint64) {
	t.Helper()
	v.followed.Store(height - 1)
	v.awaitAsked(t)
	v.followed.Store(height)
}

// wantStill checks what a mirror has followed, once it has had time to ask an upstream again.
func (m running) wantStill(height string, v interface{ awaitAsked(testing.TB) }) {
	m.t.Helper()
	v.awaitAsked(m.t)
	if got := m.followed(); got != height {
		m.t.Errorf("it says that it has followed height %q, and not %s", got, height)
	}
}

// The member may be on an old disk, so the mirror vouches only for what it then sees agreed. A restart changes neither.
func TestAnEmptyMirrorHasFollowedNothingThatItCaughtUpOn(t *testing.T) {
	node, dir := newVoter(t, 16, 0), t.TempDir()
	node.SetClock(net.Due(10_000))
	for range 2 {
		m := start(t, config(dir, node.Now, node.URL))
		m.matches(16)
		m.wantStill("0", node)
		m.stop()
	}
}

// The restored member then gets later blocks from another, whose snapshot is younger.
func TestASlowClockMakesNoOldBlockCountAsFollowed(t *testing.T) {
	node := newVoter(t, 4, 0)
	early := net.Due(0).Add(-time.Hour) // before any block is begun
	m := start(t, config(t.TempDir(), func() time.Time { return early }, node.URL))
	m.matches(4)
	node.Open(16)
	m.matches(16)
	m.wantStill("0", node)
}

func TestAMirrorFollowsOnceItsFastClockIsSetRight(t *testing.T) {
	node := newVoter(t, 4, 0)
	var ahead atomic.Int64
	ahead.Store(int64(2 * time.Hour))
	m := start(t, config(t.TempDir(), func() time.Time { return node.Now().Add(time.Duration(ahead.Load())) }, node.URL))
	m.matches(4)
	ahead.Store(0)
	node.Open(16)
	node.decide(t, 5)
	m.awaitFollowed(5)
}

func TestABacklogThatIsAgreedInSightCountsAsFollowed(t *testing.T) {
	node := newVoter(t, 4, 0)
	m := start(t, config(t.TempDir(), func() time.Time { return net.Due(10_000) }, node.URL))
	m.matches(4)
	node.Open(16)
	node.decide(t, 5)
	m.awaitFollowed(5)
}

func TestAMirrorRemembersWhatItHasFollowed(t *testing.T) {
	node, dir := newVoter(t, 8, 0), t.TempDir()
	m := start(t, config(dir, node.Now, node.URL))
	node.decide(t, 3)
	m.awaitFollowed(3)
	m.stop()
	node.followed.Store(0)
	node.Open(16)
	m = start(t, config(dir, node.Now, node.URL))
	m.matches(16)
	m.wantStill("3", node)
}

// Otherwise a power cut before the first round would make it look emptied.
func TestAMirrorFollowsBlocksBeforeTheFirstRound(t *testing.T) {
	node := newVoter(t, 0, 0)
	node.Seal(2)
	m := start(t, config(t.TempDir(), node.Now, node.URL))
	node.decide(t, 3)
	m.awaitFollowed(3)
}

func TestAMirrorOrRelayFollowsOnAnotherMirrorsWord(t *testing.T) {
	node := newVoter(t, 16, 0)
	first := start(t, config(t.TempDir(), node.Now, node.URL))
	node.decide(t, 3)
	first.awaitFollowed(3)
	for i, dir := range []string{t.TempDir(), ""} {
		upstream := watchWords(t, first.url)
		c := config(dir, node.Now, upstream.URL)
		c.RelayBytes = 1 << 20
		m := start(t, c)
		upstream.awaitAsked(t)
		node.followed.Store(uint64(4 + i))
		m.awaitFollowed(uint64(4 + i))
	}
}

// The upstream was cut off, or restored, at height 5. The mirror starts only afterwards, or was away since height 3.
func TestAWordThatStandsStillMakesNoBlockFollowed(t *testing.T) {
	stale := newVoter(t, 16, 5)
	m := start(t, config(t.TempDir(), stale.Now, stale.URL))
	m.matches(16)
	m.wantStill("0", stale)

	node := newVoter(t, 16, 0)
	m = start(t, config(t.TempDir(), node.Now, node.URL))
	m.matches(16)
	node.decide(t, 3)
	m.awaitFollowed(3)
	node.followed.Store(5)
	m.awaitFollowed(4)
	m.wantStill("4", node)
}

// Both upstreams return on old disks, which are a block apart, and take turns behind one address.
func TestWhatMirrorsFollowedBeforeTheirStartIsNotPassedOn(t *testing.T) {
	node := newVoter(t, 16, 0)
	var restored []string
	for _, height := range []string{"4", "5"} {
		dir := t.TempDir()
		chaintest.Must(0, durable.Save(filepath.Join(dir, "followed"), []byte(height)))
		m := start(t, config(dir, node.Now, node.URL))
		m.matches(16)
		m.wantStill(height, node)
		restored = append(restored, m.url)
	}
	upstream := watchWords(t, restored...)
	m := start(t, config(t.TempDir(), node.Now, upstream.URL))
	m.matches(16)
	m.wantStill("0", upstream)
	upstream.turn.Store(1)
	m.wantStill("0", upstream)
}

// One address stands for a member that was cut off at height 5, and for one that has restarted.
func TestAWordThatReturnsIsNoRise(t *testing.T) {
	node := newVoter(t, 16, 5)
	m := start(t, config(t.TempDir(), node.Now, node.URL))
	m.matches(16)
	for _, word := range []uint64{5, 0, 4, 5} {
		node.followed.Store(word)
		m.wantStill("0", node)
	}
}

// A member's word goes from 0 straight to the first block that it sees decided.
func TestAMirrorFollowsTheFirstBlockAfterAllHaveRestarted(t *testing.T) {
	node, dir := newVoter(t, 8, 0), t.TempDir()
	m := start(t, config(dir, node.Now, node.URL))
	node.decide(t, 3)
	m.awaitFollowed(3)
	for height := uint64(4); height <= 5; height++ {
		m.stop()
		node.followed.Store(0)
		m = start(t, config(dir, node.Now, node.URL))
		node.awaitAsked(t)
		node.Open(4 * (height - 1))
		node.followed.Store(height)
		m.awaitFollowed(height)
	}
}

func TestOnlyThePinOrAMajorityMakesABlockFollowed(t *testing.T) {
	a, b, c := newVoter(t, 16, 4), newVoter(t, 16, 0), newVoter(t, 16, 0)
	settings := config(t.TempDir(), a.Now, a.URL, b.URL, c.URL)
	settings.Pinned = c.URL
	m := start(t, settings)
	m.matches(16)
	m.wantStill("0", a)
	a.decide(t, 5)
	m.wantStill("0", a)
	b.decide(t, 3)
	m.awaitFollowed(3)
	c.decide(t, 4)
	m.awaitFollowed(4)
}

// The mirror was down with so many members that those which stayed up are too few to give them leave.
// But most of its upstreams never stopped, so no disk is old.
func TestAMirrorThatReturnsInAHaltFollowsTheMembersThatStayedUp(t *testing.T) {
	if known.Bug(t, "UP3", `it has followed height "0", and not 5`) {
		return
	}
	a, b, restarted := newVoter(t, 16, 5), newVoter(t, 16, 5), newVoter(t, 16, 0)
	m := start(t, config(t.TempDir(), a.Now, a.URL, b.URL, restarted.URL))
	m.matches(16)
	b.awaitAsked(t)
	m.wantStill("5", a)
}

// No disk is old or empty. But if all members restart and list only this relay, they take it for an emptied mirror.
func TestARelayThatStartsInAHaltAnswersForItsMirrors(t *testing.T) {
	if known.Bug(t, "WA1", "the relay has followed nothing") {
		return
	}
	node := newVoter(t, 16, 0)
	first := start(t, config(t.TempDir(), node.Now, node.URL))
	node.decide(t, 5)
	first.awaitFollowed(5)
	upstream := watchWords(t, first.url)
	c := config("", node.Now, upstream.URL)
	c.RelayBytes = 1 << 20
	relay := start(t, c)
	upstream.awaitAsked(t)
	if relay.followed() == "0" {
		t.Error("the relay has followed nothing")
	}
}

func TestABlockThatAMirrorLacksIsNotFollowed(t *testing.T) {
	node := newVoter(t, 16, 0)
	m := start(t, config(t.TempDir(), node.Now, node.URL))
	m.matches(16)
	node.awaitAsked(t)
	node.decide(t, 99)
	m.wantStill(fmt.Sprint(api.FollowedUnknown), node)
}

// Neither a folder nor a member of an older release says what was followed. Members must not take that for an emptied
// mirror, or an upgrade would halt the beacon.
func TestAMirrorThatCannotKnowWhatItHasFollowedSaysSo(t *testing.T) {
	old, dir := apitest.Start(t), t.TempDir()
	old.Open(16)
	m := start(t, config(dir, old.Now, old.URL))
	m.matches(16)
	m.awaitFollowed(api.FollowedUnknown)
	m.stop()
	chaintest.Must(0, os.Remove(filepath.Join(dir, "followed")))
	node := newVoter(t, 16, 0)
	start(t, config(dir, node.Now, node.URL)).wantStill(fmt.Sprint(api.FollowedUnknown), node)
}

// The store may be a copy of a restored member's. A mirror that only loses its genesis keeps what it has followed.
func TestAMirrorHasFollowedNothingInAStoreThatWasPutInItsFolder(t *testing.T) {
	node, first, second := newVoter(t, 16, 0), t.TempDir(), t.TempDir()
	m := start(t, config(first, node.Now, node.URL))
	m.matches(16)
	node.decide(t, 3)
	m.awaitFollowed(3)
	m.stop()
	node.followed.Store(0)
	chaintest.Must(0, os.CopyFS(filepath.Join(second, "store"), os.DirFS(filepath.Join(first, "store"))))
	chaintest.Must(0, os.Remove(filepath.Join(first, "genesis.json")))
	for dir, height := range map[string]string{first: "3", second: "0"} {
		m = start(t, config(dir, node.Now, node.URL))
		m.matches(16)
		m.wantStill(height, node)
		m.stop()
	}
}

// Otherwise a kill just then would leave it looking emptied, and members that restart would wait for ever.
func TestAMirrorSaysThatItHasFollowedOnlyWhatItHasSaved(t *testing.T) {
	for range 10 {
		node, dir := newVoter(t, 8, 1), t.TempDir()
		m := start(t, config(dir, node.Now, node.URL))
		for end := time.Now().Add(time.Minute); m.followed() != "1" && time.Now().Before(end); {
		}
		if saved, err := durable.Load(filepath.Join(dir, "followed")); string(saved) != "1" {
			t.Fatalf("it says that it has followed height %s, and has saved %q (%v)", m.followed(), saved, err)
		}
		m.stop()
	}
}
