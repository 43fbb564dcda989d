package mirror_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/web"
)

// The tests in this file are for settings and connections that a mirror would serve rounds without.
// lab/wiring finds the ones that lack a test.

// series returns the values of a gauge or a counter.
func (m running) series(name string) (values []float64) {
	for _, family := range chaintest.Must(m.registry.Gather()) {
		for _, series := range family.Metric {
			if family.GetName() == "tallyglass_"+name {
				values = append(values, series.GetGauge().GetValue()+series.GetCounter().GetValue())
			}
		}
	}
	return values
}

func (m running) awaitSeries(name string, want ...float64) {
	m.t.Helper()
	apitest.Eventually(m.t, name+" has its values", func() bool { return slices.Equal(m.series(name), want) })
}

func TestAMirrorServesWithItsCertificateItsLimitsAndThePage(t *testing.T) {
	t.Parallel()
	node, donor := apitest.Start(t), httptest.NewTLSServer(nil)
	defer donor.Close()
	donor.Client().Transport.(*http.Transport).DisableCompression = true // or the page would show no length, and cost less
	node.Open(3)
	c := config(t.TempDir(), node.Now, node.URL)
	c.TLS, c.Limits = &tls.Config{Certificates: donor.TLS.Certificates}, api.MirrorLimits()
	c.Limits.Rate = 200
	m := start(t, c)
	get := func(path string) *http.Response {
		r := chaintest.Must(donor.Client().Get("https://" + c.Listener.Addr().String() + path))
		r.Body.Close()
		return r
	}
	r := get("/")
	if r.ContentLength == 0 || r.StatusCode != http.StatusOK || r.Header.Get("Content-Security-Policy") != web.Policy() {
		t.Errorf("the page has the status %d, and the headers %v", r.StatusCode, r.Header)
	}
	if life := m.series("tls_certificate_expires_in_seconds")[0]; life <= 0 || math.IsInf(life, 1) {
		t.Errorf("its certificate has %v s left", life)
	}
	apitest.Eventually(t, "its limit holds", func() bool { return get("/").StatusCode == http.StatusTooManyRequests })
}

func TestAMirrorsMetricsSayWhatItHolds(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(3)
		node.Seal(4)
		node.SetClock(net.Due(3).Add(time.Second))
		m := start(t, config(t.TempDir(), node.Now, node.URL))
		m.matches(3)
		m.awaitSeries("round", 3)
		m.awaitSeries("lag_seconds", 1)
		apitest.Eventually(t, "it tells of sealed rounds", func() bool {
			return m.series("sealed_round")[0] > 3 && m.series("rounds_stop_in_seconds")[0] > 0
		})
		if len(m.series("upstream_failures_total")) != 2 || len(m.series("http_answers_total")) == 0 {
			t.Errorf("it counts the failures %v, and the answers %v", m.series("upstream_failures_total"), m.series("http_answers_total"))
		}
	})
}

func TestAMirrorIsAReaderAtAStandbyOnlyOnceThatHasLed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		var read atomic.Bool
		stuck := apitest.Start(t)
		standby := apitest.Start(t, func(c *api.Config) { c.OnReader = func() { read.Store(true) } })
		standby.Seal(1)
		var polls atomic.Int64
		counted := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			a := apitest.Get(standby.URL + strings.Replace(r.RequestURI, "wait=10000ms", "wait=1ms", 1))
			if apitest.Asks(r, history.Openings) {
				polls.Add(1)
			}
			w.Header()["Retry-After"] = a.Header["Retry-After"]
			w.WriteHeader(max(a.Status, http.StatusOK))
			w.Write(a.Body)
		}))
		t.Cleanup(counted.Close)
		// By its clock no round is late, for which it would ask everybody.
		now := func() time.Time { return net.Due(0).Add(net.Period() / 2) }
		c := config(t.TempDir(), now, stuck.URL, stuck.URL+"/typo", stuck.URL+"/another", counted.URL)
		c.Pinned = stuck.URL
		m := start(t, c)
		apitest.Eventually(t, "it waits at the standby", func() bool { return polls.Load() > 0 })
		if read.Load() {
			t.Error("it counts as a reader there")
		}
		standby.Open(1)
		apitest.Eventually(t, "it counts as a reader", read.Load)
		m.awaitSeries("upstream_chosen", 1, 1, 1)
	})
}

func TestAMirrorRefusesWhatItCannotServe(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node, filled := apitest.Start(t), t.TempDir()
		node.Open(3)
		filling := start(t, config(filled, node.Now, node.URL))
		filling.matches(3)
		filling.stop()
		if _, err := os.Stat(filepath.Join(filled, "FORMAT")); err != nil {
			t.Errorf("the folder is not marked with its format: %v", err)
		}
		retired := start(t, config(filled, func() time.Time { return net.Due(1000) }))
		retired.awaitSeries("round", 3)
		retired.awaitStatus("/v1/draws/"+apitest.Claim("never sent").ID(net.Hash()).String(), http.StatusOK)
		retired.stop()
		chaintest.Must(0, os.Remove(filepath.Join(filled, "genesis.json")))

		for want, spoil := range map[string]func(*mirror.Config){
			"holds no history":        func(*mirror.Config) {},
			"holds no round":          func(c *mirror.Config) { c.Chain = net.Chain; os.Mkdir(filepath.Join(c.Dir, "store"), 0o700) },
			"no upstream to ask":      func(c *mirror.Config) { c.Dir = filled },
			"the genesis is of chain": func(c *mirror.Config) { c.Dir, c.Chain = filled, chaintest.New(2, 4, spec.Params{}).Chain },
		} {
			c := config(t.TempDir(), node.Now)
			c.Log = nil
			spoil(&c)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // spent only on failure
			if err := mirror.Run(ctx, c); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("want %q, and got %v", want, err)
			}
			cancel()
			if c.Listener.Close() == nil {
				t.Error("it left its listener open")
			}
		}
	})
}

func TestARetiredMirrorRefusesAFolderThatStopsShortOfTheEnd(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node, dir := apitest.Start(t), t.TempDir()
		node.Open(3)
		filling := start(t, config(dir, node.Now, node.URL))
		filling.matches(3)
		filling.stop()
		sealed := net.RoundsThrough(node.Store.Head().Sealed)
		for _, end := range []mirror.End{{Round: 4, Sealed: 3}, {Round: 3, Sealed: sealed + 1}} {
			c := config(dir, node.Now)
			c.End = end
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // spent only on failure
			if err := mirror.Run(ctx, c); err == nil || !strings.Contains(err.Error(), "stops short") {
				t.Errorf("with an end at %+v: %v", end, err)
			}
			cancel()
		}
	})
}

// Only a most is asked for, so a busy machine cannot fail this.
func TestAMirrorDoesNotHammerItsUpstreams(t *testing.T) {
	t.Parallel()
	report := status.Report{Chain: net.Hash(), ViewOf: "a", Round: 3, Members: make([]status.Member, 4)}
	var reports, refusals, probes atomic.Int64
	node := apitest.Start(t, func(c *api.Config) { c.Status = func() []byte { reports.Add(1); return report.JSON() } })
	node.Open(3)
	node.SetClock(net.Due(10))
	halted := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
		if strings.HasSuffix(r.URL.Path, "/latest") {
			probes.Add(1)
		}
		return body
	})
	failing := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		refusals.Add(1)
		w.WriteHeader(http.StatusInternalServerError)
	}))
	defer failing.Close()
	began := time.Now()
	m := start(t, pinningLast(config(t.TempDir(), node.Now, failing.URL, halted)))
	m.matches(3)
	for range 100 {
		m.awaitStatus("/v1/status", http.StatusOK)
		time.Sleep(20 * time.Millisecond)
	}
	m.stop()
	seconds := int64(time.Since(began)/time.Second) + 1
	if reports.Load() > 3*seconds || probes.Load() > 10*seconds || refusals.Load() > 100*seconds {
		t.Errorf("in %d s it asked for %d reports and %d latest rounds, and was refused %d times",
			seconds, reports.Load(), probes.Load(), refusals.Load())
	}
}

// Were its word taken, one upstream could have the mirror say that it is behind throughout a halt.
func TestAForgedLatestRoundIsALie(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(3)
		node.SetClock(net.Due(10))
		forged := *apitest.Round(4)
		forged.Proof.Opening = apitest.Round(3).Proof.Opening
		liar := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				return forged.Bytes()
			}
			return body
		})
		m := start(t, config(t.TempDir(), node.Now, liar))
		m.matches(3)
		apitest.Eventually(t, "the lie is counted twice", func() bool { return m.count("tallyglass_upstream_failures_total", "invalid") > 1 })
		m.awaitStatus("/v1/rounds/4", http.StatusServiceUnavailable)
		time.Sleep(time.Second)
		if a := apitest.Get(m.url + "/v1/rounds/latest"); a.Status != http.StatusServiceUnavailable {
			t.Errorf("the liar has confirmed a halt: %d", a.Status)
		}
	})
}

// A mirror that is cut off gets no seals, and must not take that for stopped agreement.
func TestAMirrorThatIsCutOffRaisesNoAlarmAboutAgreement(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node, dir := apitest.Start(t), t.TempDir()
		node.Open(40)
		filling := start(t, config(dir, node.Now, node.URL))
		filling.matches(40)
		filling.stop()
		node.Stop()
		node.SetClock(net.Due(1000))
		c, log := config(dir, node.Now, node.URL), make(lines, 1000)
		c.Log = slog.New(slog.NewTextHandler(log, nil))
		start(t, c)
		for line := range log {
			if strings.Contains(line, "agreement") {
				t.Fatal(line)
			}
			if strings.Contains(line, "no upstream gives this mirror new rounds") {
				break
			}
		}
	})
}

// The mirror has all the rounds already, so no upstream gives it one.
func TestAClaimIsHandedOnDuringAHalt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node, dir := apitest.Start(t), t.TempDir()
		node.Open(5)
		node.SetClock(net.Due(5).Add(net.Period() / 2))
		filling := start(t, config(dir, node.Now, node.URL))
		filling.matches(5)
		filling.stop()
		m, claim := start(t, config(dir, node.Now, node.URL)), apitest.Claim("new")
		m.matches(5)
		m.post(*claim)
		apitest.Eventually(t, "the upstream has the claim", func() bool {
			return slices.Contains(node.Pool.Offer(9, registry.MaxOffer), *claim)
		})
	})
}
