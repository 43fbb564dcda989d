package mirror_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// asked relays to a server, and returns what waits until a mirror has acted on that server's newest round.
func asked(t *testing.T, url string) (relay string, await func()) {
	var count atomic.Int64
	relay = proxy(t, url, func(r *http.Request, body []byte) []byte {
		if strings.HasSuffix(r.URL.Path, "/latest") {
			count.Add(1)
		}
		return body
	})
	return relay, func() {
		t.Helper()
		before := count.Load()
		apitest.Eventually(t, "the mirror has asked twice", func() bool { return count.Load() >= before+2 })
	}
}

func (m running) wantStatus(path string, status int) {
	m.t.Helper()
	if a := apitest.Get(m.url + path); a.Status != status {
		m.t.Errorf("%s gives %d %.80s, want %d", path, a.Status, a.Body, status)
	}
}

// The mirror has served round 9, and lost its folder. More than f upstreams say that round 2 is the newest.
func TestNoUpstreamsMakeAMirrorTakeBackARound(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		stuck := apitest.Start(t)
		stuck.Open(2)
		stuck.SetClock(net.Due(9))
		first, awaitFirst := asked(t, stuck.URL)
		second, awaitSecond := asked(t, stuck.URL)
		m := start(t, config(t.TempDir(), stuck.Now, first, second))
		m.matches(2)
		awaitFirst()
		awaitSecond()
		m.wantStatus("/v1/rounds/latest", 503)
		m.wantStatus("/v1/rounds/9?wait=0s", 503)
		stuck.Open(9)
		m.awaitStatus("/v1/rounds/latest", 200)
	})
}

// Two mirrors follow each other, and one a member as well, which then goes out of reach.
func TestNewsOfAHaltGrowsOldInARingOfMirrors(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(2)
		upper := pinningLast(config(t.TempDir(), node.Now, node.URL))
		lower := config(t.TempDir(), node.Now, "http://"+upper.Listener.Addr().String())
		upper.Upstreams = append(upper.Upstreams, config("", nil, "http://"+lower.Listener.Addr().String()).Upstreams...)
		ring := []running{start(t, upper), start(t, lower)}
		for _, now := range []time.Time{net.Due(2), net.Due(100)} {
			node.SetClock(now)
			for _, m := range ring {
				m.matches(2)
				m.awaitStatus("/v1/rounds/latest", 200)
			}
		}
		node.Stop()
		// Each step leaves time for both to hear from the other. Together they are longer than news lasts.
		for range 4 {
			node.SetClock(node.Now().Add(2 * time.Second))
			time.Sleep(600 * time.Millisecond)
		}
		for _, m := range ring {
			m.wantStatus("/v1/rounds/latest", 503)
		}
	})
}

func TestAnOldFolderThatIsOnTimeByASlowClockIsNotTheLatest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node, dir := apitest.Start(t), t.TempDir()
		node.Open(2)
		m := start(t, config(dir, node.Now, node.URL))
		m.matches(2)
		m.stop()

		m = start(t, config(dir, node.Now, "http://127.0.0.1:1"))
		m.matches(2)
		m.wantStatus("/v1/rounds/latest", 503)
		m.wantStatus("/v1/rounds/9", 503)
	})
}

func TestAMirrorThatRestartsOnTimeNeedsOnlyItsPin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node, dir := apitest.Start(t), t.TempDir()
		node.Open(2)
		m := start(t, config(dir, node.Now, node.URL))
		m.matches(2)
		m.stop()

		dead := "http://127.0.0.1:1/"
		start(t, pinningLast(config(dir, node.Now, dead+"a", dead+"b", dead+"c", node.URL))).awaitStatus("/v1/rounds/latest", 200)
	})
}

// The member cannot call any round the latest, and yet its mirror's readers must keep their streams.
func TestAMirrorHearsOfAHaltFromAMemberThatRestartedInIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t, func(c *api.Config) {
			c.Now, c.Retired = func() time.Time { return net.Due(100) }, false
		})
		node.Open(2)
		m := start(t, config(t.TempDir(), node.Now, node.URL))
		m.matches(2)
		node.SetClock(net.Due(100))
		m.awaitStatus("/v1/stream?from=2&count=1", 200)
	})
}

// The beacon has published round 3. The mirror reaches only an upstream that feigns a halt.
func TestAMirrorThatReachesOnlyALiarDeniesNoPublicRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		liar := apitest.Start(t)
		liar.Open(2)
		relay, await := asked(t, liar.URL)
		m := start(t, pinningLast(config(t.TempDir(), liar.Now, "http://127.0.0.1:1", relay)))
		m.awaitStatus("/v1/rounds/latest", 200)
		liar.SetClock(net.Due(100))
		await()
		m.wantStatus("/v1/rounds/3?wait=0s", 503)
	})
}

// The mirror has served round 9. Its folder, its clock and the one upstream in reach all stand at round 2.
func TestASlowClockAndALiarTakeNoRoundBack(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"dead", "silent", "refusing"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				liar, node, refusing := apitest.Start(t), apitest.Start(t), apitest.Start(t)
				liar.Open(2)
				node.Open(9)
				refusing.Open(2)
				refusing.Behind.Store(true) // it confirms the lineage and the block, and does not tell its newest round
				away := map[string]string{"dead": "http://127.0.0.1:1", "silent": silent(t), "refusing": refusing.URL}[name]
				dir := t.TempDir()
				m := start(t, config(dir, liar.Now, liar.URL))
				m.matches(2)
				m.stop()
				var honest atomic.Pointer[string]
				honest.Store(&away)
				m = start(t, config(dir, liar.Now, liar.URL, switching(t, &honest), switching(t, &honest)))
				m.matches(2)
				for range 40 { // which outlasts the wait for first words
					m.wantStatus("/v1/rounds/latest", 503)
					m.wantStatus("/v1/rounds/9", 503)
					time.Sleep(100 * time.Millisecond)
				}
				honest.Store(&node.URL)
				if a := m.awaitStatus("/v1/rounds/latest", 200); !bytes.Equal(a.Body, apitest.Round(9).JSON()) {
					t.Errorf("latest is %.40s", a.Body)
				}
			})
		})
	}
}

// The liar is pinned, but an honest upstream is in reach. That answers only once the liar has been heard.
func TestALiarThatAnswersFirstTakesNoRoundBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		liar, node := apitest.Start(t), apitest.Start(t)
		liar.Open(2)
		node.Open(9)
		answer := make(chan struct{})
		slow := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
			select {
			case <-answer:
			case <-r.Context().Done():
			}
			return body
		})
		began := time.Now()
		c := config(t.TempDir(), liar.Now, liar.URL, slow)
		c.Pinned = liar.URL
		m := start(t, c)
		for time.Since(began) < 1900*time.Millisecond {
			// On a busy machine, the honest upstream's time may run out during a request.
			if a := apitest.Get(m.url + "/v1/rounds/latest"); a.Status != 503 && time.Since(began) < 2*time.Second {
				t.Fatalf("latest gives %d %.40s", a.Status, a.Body)
			}
			time.Sleep(20 * time.Millisecond)
		}
		close(answer)
		m.matches(9)
		m.awaitStatus("/v1/rounds/latest", 200)
	})
}

// losingOpenings relays to a server. Once lose has been called, its answers with openings are lost.
func losingOpenings(t *testing.T, url string) (relay string, lose func()) {
	var lost atomic.Bool
	return proxy(t, url, func(r *http.Request, body []byte) []byte {
		if apitest.Asks(r, history.Openings) && lost.Load() {
			panic(http.ErrAbortHandler)
		}
		return body
	}), func() { lost.Store(true) }
}

func TestAMirrorDeniesNoRoundThatAnUpstreamHasProved(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(2)
		lossy, lose := losingOpenings(t, node.URL)
		relay, await := asked(t, lossy)
		m := start(t, config(t.TempDir(), node.Now, relay))
		m.awaitStatus("/v1/rounds/latest", 200)
		lose()
		node.Open(5)
		node.SetClock(net.Due(6))
		await()
		m.wantStatus("/v1/rounds/3?wait=0s", 503)
		m.wantStatus("/v1/rounds/5?wait=0s", 503)
	})
}

// The mirror has held the newest round since it started, so only the proof of round 20 speaks against the halt.
func TestARunningMirrorBelievesNoHaltAgainstAProvedRound(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node, stuck := apitest.Start(t), apitest.Start(t)
		node.Open(2)
		stuck.Open(2)
		lossy, lose := losingOpenings(t, node.URL)
		honest, awaitHonest := asked(t, lossy)
		liar, awaitLiar := asked(t, stuck.URL)
		m := start(t, config(t.TempDir(), node.Now, liar, honest))
		m.awaitStatus("/v1/rounds/latest", 200)
		lose()
		node.Open(20)
		node.SetClock(net.Due(1000))
		awaitHonest()
		awaitLiar()
		m.wantStatus("/v1/rounds/latest", 503)
	})
}

func TestAMirrorThatHasRunSinceBeforeTheFirstBlockNamesTheTotalOfHandovers(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.SetClock(net.Due(0).Add(-24 * time.Hour))
		m := start(t, config(t.TempDir(), node.Now, node.URL))
		m.awaitStatus("/v1/info", 200)
		node.Open(2)
		m.matches(2)
		m.awaitStatus("/v1/rounds/latest", 200)
		if got := apitest.Get(m.url + "/v1/lineage").Body; string(got) != `{"handovers":[],"total":0}`+"\n" {
			t.Errorf("its lineage is %s", got)
		}
	})
}

// Its copy of the newest rounds hangs, as it would on a disk that does, once the beacon has reached round 4.
func TestAMirrorWhoseCopyingHangsLearnsThatItIsBehind(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(2)
		var lost atomic.Bool
		var copies, overlaps atomic.Int32
		m := start(t, config(t.TempDir(), node.Now, proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
			switch {
			case strings.HasSuffix(r.URL.Path, "/latest") && copies.Load() > 0:
				overlaps.Add(1)
			case apitest.Asks(r, history.Openings) && lost.Load():
				if r.URL.RawQuery == "" { // it asks how far the upstream reaches
					overlaps.Store(0)
					copies.Add(1)
					defer copies.Add(-1)
					<-r.Context().Done()
				}
				panic(http.ErrAbortHandler)
			}
			return body
		})))
		m.complete()
		lost.Store(true)
		node.Open(4)
		node.SetClock(net.Due(6))
		apitest.Eventually(t, "it has compared twice during one copy", func() bool { return overlaps.Load() >= 2 })
		node.Open(20)
		m.awaitStatus("/v1/stream?rank=0&from=2&count=1", 503)
	})
}
