package mirror_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestTheViewOfAMemberThatKeepsUpIsPassedOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		serve := func(r status.Report) *apitest.Server {
			r.Members = make([]status.Member, 4)
			s := apitest.Start(t, func(c *api.Config) { c.Status = r.JSON })
			s.Open(3)
			return s
		}
		cutOff := serve(status.Report{Chain: net.Hash(), ViewOf: "cut-off", State: status.Halted, Round: 1})
		foreign := serve(status.Report{ViewOf: "foreign", State: status.OnTime, Round: 3})
		looped := serve(status.Report{Chain: net.Hash(), ViewOf: "looped", State: status.OnTime, Round: 3, Relays: 4})
		sound := serve(status.Report{Chain: net.Hash(), ViewOf: "sound", State: status.OnTime, Round: 3})
		for want, urls := range map[string][]string{
			"sound":   {cutOff.URL, foreign.URL, looped.URL, sound.URL},
			"cut-off": {foreign.URL, cutOff.URL},
		} {
			m := start(t, config(t.TempDir(), sound.Now, urls...))
			m.matches(3)
			if r := chaintest.Must(status.Parse(m.awaitStatus("/v1/status", http.StatusOK).Body)); r.ViewOf != want || r.Relays != 1 {
				t.Errorf("want the view of %s, and got that of %s through %d mirrors", want, r.ViewOf, r.Relays)
			}
		}
	})
}

func TestAMirrorSeesAgreementStopWhateverItsUpstreamSays(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		report := status.Report{Chain: net.Hash(), ViewOf: "liar", State: status.OnTime, Round: 40, Members: make([]status.Member, 4)}
		node := apitest.Start(t, func(c *api.Config) { c.Status = report.JSON })
		node.Open(40) // and nothing beyond that is sealed
		dir := t.TempDir()
		filling := start(t, config(dir, node.Now, node.URL))
		filling.matches(40)
		filling.stop() // so that the next has not just seen a seal come

		c, log := config(dir, node.Now, node.URL), new(bytes.Buffer)
		c.Log = slog.New(slog.NewTextHandler(log, nil))
		m := start(t, c)
		apitest.Eventually(t, "the mirror raises the alarm", func() bool {
			time.Sleep(100 * time.Millisecond)
			return chaintest.Must(status.Parse(m.awaitStatus("/v1/status", http.StatusOK).Body)).Alarm() != nil
		})
		raised := false
		for _, family := range chaintest.Must(m.registry.Gather()) {
			if family.GetName() == "tallyglass_agreement_overdue" {
				raised = family.Metric[0].GetGauge().GetValue() == 1
			}
		}
		m.stop()
		if !raised || !strings.Contains(log.String(), `level=ERROR msg="agreement`) {
			t.Errorf("the metric is raised: %v; the log is\n%s", raised, log)
		}
	})
}

func reportOf(name string) *status.Report {
	return &status.Report{Chain: net.Hash(), ViewOf: name, State: status.OnTime, Round: 3, Members: make([]status.Member, 4)}
}

func (m running) viewOf() string {
	return chaintest.Must(status.Parse(m.awaitStatus("/v1/status", http.StatusOK).Body)).ViewOf
}

// Two bytes stand for a whole committee, so a short report can be a long one once it is written out again.
func TestAReportThatWouldSwellIsNotPassedOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, parts := range []int{4000, 300_000} {
			swollen := fmt.Appendf(nil, `{"chain":"%s","view_of":"%s","state":"on time","round":3,"members":[{}],"committees":[%s{}]}`,
				net.Hash(), strings.Repeat("<", 900_000-3*parts), strings.Repeat("{},", parts))
			liar := apitest.Start(t, func(c *api.Config) { c.Status = func() []byte { return swollen } })
			m := start(t, config(t.TempDir(), liar.Now, liar.URL))
			m.awaitStatus("/v1/info", http.StatusOK)
			if a := apitest.Get(m.url + "/v1/status"); len(a.Body) > status.MaxSize {
				t.Errorf("a report of %d bytes is passed on as %d", len(swollen), len(a.Body))
			}
		}
	})
}

func TestTheFirstUpstreamsViewReturnsAfterAFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var up atomic.Bool
		own := apitest.Start(t, func(c *api.Config) {
			c.Status = func() []byte { return map[bool][]byte{true: reportOf("own").JSON()}[up.Load()] }
		})
		other := apitest.Start(t, func(c *api.Config) { c.Status = reportOf("other").JSON })
		m := start(t, config(t.TempDir(), own.Now, own.URL, other.URL))
		if got := m.viewOf(); got != "other" {
			t.Fatalf("with its own member down, the view is that of %s", got)
		}
		up.Store(true)
		apitest.Eventually(t, "the view is its own member's", func() bool { return m.viewOf() == "own" })
	})
}
