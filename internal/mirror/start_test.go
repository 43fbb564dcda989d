package mirror_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
)

func (m running) followed() string {
	return m.awaitStatus("/v1/rounds/latest?held=true", 200).Header.Get(api.FollowedHeader)
}

// The member may be on an old disk, so the mirror vouches only for what it then sees agreed. A restart changes neither.
func TestAnEmptyMirrorHasFollowedNothingThatItCaughtUpOn(t *testing.T) {
	node, dir := apitest.Start(t), t.TempDir()
	node.Open(16)
	node.SetClock(net.Due(10_000))
	for range 2 {
		m := start(t, config(dir, node.Now, node.URL))
		if m.matches(16); m.followed() != "0" {
			t.Fatalf("it says that it has followed height %q", m.followed())
		}
		m.stop()
	}
}

func TestAMirrorRemembersWhatItHasFollowed(t *testing.T) {
	node, dir := apitest.Start(t), t.TempDir()
	node.Open(4)
	early := net.Due(0).Add(-time.Hour) // before any block is begun
	m := start(t, config(dir, func() time.Time { return early }, node.URL))
	m.matches(4)
	node.Open(8)
	m.matches(8)
	apitest.Eventually(t, "it has followed block 3", func() bool { return m.followed() == "3" })
	m.stop()
	node.SetClock(net.Due(10_000))
	if height := start(t, config(dir, node.Now, node.URL)).followed(); height != "3" {
		t.Errorf("after a restart, it has followed height %q", height)
	}
}

// The other upstream keeps the request waiting, as does a mirror that has just started with no genesis.
func TestAnUpstreamIsAskedForTheGenesisAgainWhileAnotherHangs(t *testing.T) {
	node := apitest.Start(t)
	node.Open(4)
	var hanging atomic.Bool
	var once sync.Once
	other := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
		once.Do(func() {
			hanging.Store(true)
			<-r.Context().Done()
			hanging.Store(false)
		})
		return nil
	})
	pin := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
		if strings.HasSuffix(r.URL.Path, "/v1/info") && !hanging.Load() {
			return nil
		}
		return body
	})
	c := config(t.TempDir(), node.Now, pin, other)
	c.Pinned = pin
	start(t, c).matches(4)
}
