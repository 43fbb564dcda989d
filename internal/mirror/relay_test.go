package mirror_test

import (
	"net/http"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/apitest"
	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/status"
)

func TestTheViewOfAMemberThatKeepsUpIsPassedOn(t *testing.T) {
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
}
