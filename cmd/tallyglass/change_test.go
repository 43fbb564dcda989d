package main

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/status"
)

// "pretend GENESIS DOWN..." serves a made-up status of a chain that has had no handover, as $BEACON and
// as the member's own API. The members that are named are down, and the last has keys that are 400 days old.
func pretend(ts *testscript.TestScript, _ bool, args []string) {
	chain, err := ceremony.LoadGenesis(ts.MkAbs(args[0]))
	ts.Check(err)
	view := status.Report{
		Chain: chain.Hash(), ViewOf: chain.Members[0].Name, Time: time.Now(), Agreement: status.Agreement{Height: 2},
		Requests: []status.Request{{What: "motion 1"}},
		Committees: []status.Committee{
			{FirstRound: 1, LastRound: 20, Size: 4, Quorum: 3, Margin: 1},
			{Number: 1, FirstRound: 21, Size: 4, Quorum: 3, Missing: args[1:]},
		},
	}
	for _, m := range chain.Members {
		member := status.Member{Name: m.Name, State: status.OK, KeysSince: view.Time.AddDate(0, 0, -360)}
		if slices.Contains(args[1:], m.Name) {
			member.State = status.Unreachable
		}
		view.Members = append(view.Members, member)
	}
	view.Members[len(view.Members)-1].KeysSince = view.Time.Add(-400 * 24 * time.Hour)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/lineage") {
			w.Write(chain.LineageJSON(1, true))
		} else {
			w.Write(view.JSON())
		}
	}))
	ts.Defer(server.Close)
	ts.Setenv("BEACON", server.URL)
	ts.Setenv("TALLYGLASS_MEMBER_HTTP", server.Listener.Addr().String())
}
