package main

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// withoutResult are the commands that take no --json.
var withoutResult = []string{
	"member", "mirror", "relay", "keeper", "devnet", // they serve until they are stopped
	"lock", "unlock", "draw stream", // they write a file's own bytes
	"ticket take-over",                                 // it only changes a folder
	"draw", "ticket", "game", "match", "keys", "setup", // they only name their steps
}

func TestEveryCommandWithAResultTakesJSON(t *testing.T) {
	var walk func(*cobra.Command)
	walk = func(cmd *cobra.Command) {
		name := strings.TrimPrefix(cmd.CommandPath(), "tallyglass ")
		if cmd.Runnable() && (cmd.Flags().Lookup("json") == nil) != slices.Contains(withoutResult, name) {
			t.Errorf("%q must either call addJSONFlag or be listed in withoutResult", name)
		}
		for _, sub := range cmd.Commands() {
			walk(sub)
		}
	}
	walk(rootCommand())
}

func TestANameThatBreaksTheRulesStaysText(t *testing.T) {
	r := cli.NewReport(10)
	r.AddSigners([]audit.Signer{{Name: "ann"}, {Name: "bo\nvalid \x1b[2J\u202e"}}, 1)
	if want := `signers   2 operators: ann, "bo\nvalid \x1b[2J\u202e"` + "\n"; r.String() != want {
		t.Errorf("got %q", r.String())
	}
}

// TestResults runs testdata/results/*.txt. $URL serves 400 rounds of $CHAIN, of which number 150 is due as
// 2 January 2020 begins. $SITE is a plain web server of the folder "history". $LIVE serves $LIVE_CHAIN on time.
func TestResults(t *testing.T) {
	midnight := time.Date(2020, 1, 2, 0, 0, 0, 0, time.UTC)
	old := chaintest.New(1, 4, spec.Params{StartMS: midnight.UnixMilli() - 300_000, RoundsPerEpoch: 2, EpochsPerBlock: 2})
	old.Change(40, spec.Changes{Renewals: old.Renew(40, 1)})
	url, stop := apitest.Live(old, 400)
	t.Cleanup(stop)
	live := chaintest.New(2, 4, spec.Params{StartMS: time.Now().UnixMilli() - 10_000, PeriodMS: 500, RoundsPerEpoch: 2, EpochsPerBlock: 1})
	live.Change(2, spec.Changes{Renewals: live.Renew(2, 1)})
	liveURL, stop := apitest.Live(live, math.MaxUint64)
	t.Cleanup(stop)
	testscript.Run(t, testscript.Params{
		Dir: "testdata/results",
		Setup: func(env *testscript.Env) error {
			site := httptest.NewServer(http.FileServer(http.Dir(env.WorkDir + "/history")))
			env.Defer(site.Close)
			env.Vars = append(env.Vars, "URL="+url, "CHAIN="+old.Hash().String(), "SITE="+site.URL, "DAY=2020-01-01",
				"LIVE="+liveURL, "LIVE_CHAIN="+live.Hash().String(), "GORACE=atexit_sleep_ms=0")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits, "replace": replace, "guide": guide,
			// "field NAME" wants the last output to be one JSON object, and puts one of its strings in $NAME.
			"field": func(ts *testscript.TestScript, _ bool, args []string) {
				var value cli.Object
				ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), &value))
				ts.Setenv(args[0], value[args[0]].(string))
			},
			// "download URL" prints an answer's body.
			"download": func(ts *testscript.TestScript, _ bool, args []string) { ts.Stdout().Write(apitest.Get(args[0]).Body) },
		},
	})
}
