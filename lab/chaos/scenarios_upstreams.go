package chaos

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"time"

	records "tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
)

// In the first two scenarios the first mirror has 40 upstreams, however few the members are, since each is a gate
// in this process. All but the last lead to the victims. The last leads to a quiet member, and is honest.
var upstreamScenarios = []Scenario{
	{
		Name: "upstreams-hostile", Summary: "39 of a mirror's 40 upstreams hang, hold rounds back, are a second late, and lie",
		Setup: behindGates, Play: func(r *Run) {
			r.expectQuiet()
			for _, c := range []conduct{hanging, holding, dawdling, lying} { // liars are not heard again for a while
				r.outlast(string(c), func() { r.gates.others.Store(c) })
				r.gates.others.Store(relaying)
			}
		},
	},
	{
		Name: "upstreams-down", Summary: "the members behind 39 of a mirror's 40 upstreams stand still, and then are dead",
		Setup: behindGates, Play: func(r *Run) {
			r.expectQuiet()
			r.outlast("paused", func() { r.Pause(r.Victims) })
			r.Resume(r.Victims)
			r.ExpectServing(r.Victims, RejoinPaused)
			r.outlast("dead", func() { r.Kill(r.Victims) })
		},
	},
	{
		Name: "upstreams-restart", Summary: "mirrors restart, and then lose their disks, while f members are dead, the first one's own among them",
		Setup: lowest, Play: func(r *Run) {
			r.AnyMoment()
			r.Kill(r.Victims)
			r.Lapse()
			r.restartMirrors(func() {})
			r.expectMirrorsToFollow()
			r.restartMirrors(func() {
				for _, p := range r.Net.Mirrors {
					r.must(os.RemoveAll(p.Dir))
				}
			})
			r.expectMirrorsToFollow()
		},
	},
}

// expectMirrorsToFollow has mirrors that have just started name the latest round, and then take a new block.
func (r *Run) expectMirrorsToFollow() {
	each := func(what string, done func(*upstream.Server) bool) {
		deadline := time.Now().Add(RejoinEmpty)
		for _, p := range r.Net.Mirrors {
			server, err := upstream.New(p.URL)
			r.must(err)
			r.await(what+" at "+p.Name, deadline, func() bool { return done(server) })
			server.Close()
		}
		r.Logf("every mirror has %s", what)
	}
	height := r.NextHeight()
	each("the latest round", func(s *upstream.Server) bool {
		_, err := s.Latest(r.ctx, r.Net.Chain)
		return err == nil
	})
	r.ExpectBlock(height, r.Others())
	each("the new block", func(s *upstream.Server) bool {
		sealed, err := s.Newest(r.ctx, r.Net.Chain, records.Seals)
		return err == nil && sealed+1 >= height
	})
}

const gateCount = 40

// A conduct is what a gate does with its member's answers.
type conduct string

const (
	relaying conduct = "honest"
	hanging  conduct = "hung"
	holding  conduct = "holding rounds back" // it promptly says that there is none yet
	dawdling conduct = "a second late"
	lying    conduct = "lying"
)

type gates struct {
	urls         []string
	others, last atomic.Value // their conducts
	lastLeadsTo  atomic.Int64
	turn         int // among the quiet members
	// How often the mirror has waited for a round at the last gate, in each role.
	asChosen, asStandby atomic.Int64
}

func behindGates(r *Run) {
	r.FewReaders()
	lowest(r)
	g := new(gates)
	g.others.Store(relaying)
	g.last.Store(relaying)
	g.lastLeadsTo.Store(int64(r.F))
	for i := range gateCount {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			member, c := r.Victims[i%r.F], &g.others
			if i == gateCount-1 {
				member, c = int(g.lastLeadsTo.Load()), &g.last
				g.count(req)
			}
			passOn(w, req, r.Net.Members[member].ReservedURL(), c)
		}))
		g.urls = append(g.urls, server.URL)
		r.readers.Go(func() {
			<-r.reading.Done()
			server.Config.Close()
		})
	}
	r.gates = g
}

func (g *gates) count(req *http.Request) {
	wait, _ := time.ParseDuration(req.FormValue("wait"))
	if req.FormValue("role") == "second" {
		g.asStandby.Add(1)
	} else if wait > 0 && strings.Contains(req.URL.Path, "/history/openings/") {
		g.asChosen.Add(1)
	}
}

// passOn relays one request. The conduct counts when the answer is there, so a fault also strikes requests that were waiting.
func passOn(w http.ResponseWriter, req *http.Request, to string, c *atomic.Value) {
	ctx := req.Context()
	relayed, _ := http.NewRequestWithContext(ctx, req.Method, to+req.RequestURI, nil)
	relayed.Header = req.Header
	response, err := http.DefaultClient.Do(relayed)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	for c.Load() == hanging && delay.Sleep(ctx, 10*time.Millisecond) {
	}
	w.Header()["Retry-After"] = response.Header["Retry-After"]
	switch c.Load() {
	case holding:
		w.Header().Set("Retry-After", "1")
		response.StatusCode, body = http.StatusNotFound, nil
	case dawdling:
		delay.Sleep(ctx, time.Second)
	case lying:
		if len(body) > 0 {
			body[len(body)-1] ^= 1
		}
	}
	w.WriteHeader(response.StatusCode)
	_, _ = w.Write(body)
}

// outlast makes the honest upstream a standby before a member that is still quiet, and then has all the
// others fail at once. The mirror must choose it. Every run holds the mirror to its limit on lag.
func (r *Run) outlast(what string, strike func()) {
	g, quiet := r.gates, r.unread()
	g.last.Store(hanging)
	r.Wait(2 * r.Period()) // the mirror replaces it
	member := quiet[g.turn%len(quiet)]
	g.lastLeadsTo.Store(int64(member))
	g.turn++
	asChosen, asStandby := g.asChosen.Load(), g.asStandby.Load()
	g.last.Store(relaying)
	r.await("a standby's request", time.Now().Add(10*r.Period()), func() bool { return g.asStandby.Load() > asStandby })
	first := r.RoundAt(time.Now()) + 2
	r.Wait(time.Until(r.Due(first).Add(-r.Period() / 2)))
	// On a busy machine it may have led the others by chance, which makes this fault an easier one.
	wasQuiet := r.metrics(member, activeGauge)[activeGauge] == 0
	strike()
	var lags []time.Duration
	for round := first; round < first+4; round++ {
		r.reader(r.Net.Mirrors[0]).Ask(r.ctx, history.Round, round, r.Period()+check.MaxLag)
		lags = append(lags, time.Since(r.Due(round)).Round(time.Millisecond))
	}
	r.Notef("with %d upstreams %s, the next rounds lagged by %v (the honest one was quiet: %v)", gateCount-1, what, lags, wasQuiet)
	if g.asChosen.Load() == asChosen {
		r.Fatalf("the mirror has not chosen its one honest upstream")
	}
}

// openGates gives the first mirror the gates as its only upstreams.
func (r *Run) openGates() { r.Net.Mirrors[0].Follow("", r.gates.urls) }
