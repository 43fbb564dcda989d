package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/cli/draws"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// pastDraw returns a chain that began an hour ago, with a draw that closes at round 31 and a twin with other values.
func pastDraw() (honest, forged *chaintest.Network, plan *draw.Plan) {
	start := time.Now().Add(-time.Hour).Truncate(time.Minute)
	params := spec.Params{StartMS: start.UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 2}
	honest, forged = chaintest.New(1, 4, params), chaintest.New(1, 4, params).DealOtherwise()
	organiser, die := draw.NewOrganiser(), draw.Rules{Method: draw.Integers, Count: 1, Range: &draw.Range{Min: 1, Max: 6}}
	plan = chaintest.Must(organiser.Plan(honest.Reader(), draw.Terms{Rules: die, Closes: start.Add(time.Minute)}, nil))
	for _, n := range []*chaintest.Network{honest, forged} {
		claims := chaintest.Must(registry.ParseSigned(chaintest.Must(organiser.Sign(plan))))
		n.Register(registry.ID(plan.ID()).FirstHeight(n.Params), claims...)
	}
	return honest, forged, plan
}

func listDraws(t *testing.T, plan *draw.Plan, args ...string) (string, error) {
	var out strings.Builder
	cmd := draws.Command()
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	args = append([]string{"list"}, args...)
	cmd.SetArgs(append(args, "--chain", plan.Chain.String(), "--organiser", plan.Registration.Organiser.String()))
	err := cmd.ExecuteContext(t.Context())
	return out.String(), err
}

func TestAMirrorThatIsBehindHidesNoDrawFromTheList(t *testing.T) {
	t.Parallel()
	n, _, plan := pastDraw()
	ahead, stop := apitest.Live(n, 60)
	defer stop()
	behind, stop := apitest.Live(chaintest.New(1, 4, n.Params), 8)
	defer stop()
	if out, err := listDraws(t, plan, "--url", behind); !cli.IsPending(err) {
		t.Errorf("a list that ends an hour ago gives %v:\n%s", err, out)
	}
	again, stop := apitest.Live(n, 60)
	defer stop()
	if out, err := listDraws(t, plan, "--url", behind+","+ahead+","+again); !strings.Contains(out, plan.ID().String()) {
		t.Errorf("the first of three mirrors has cut the list short: %v\n%s", err, out)
	}
}

func TestTheListRefusesAReceiptWhoseValueStolenKeysHaveSigned(t *testing.T) {
	t.Parallel()
	honest, forged, plan := pastDraw()
	url, stop := apitest.Live(honest, 125)
	defer stop()
	folder := t.TempDir()
	mustRunIn(t, folder, fmt.Sprintf("tallyglass export --claims --url %s --chain %v --out .", url, plan.Chain))
	for n, want := range map[*chaintest.Network]string{honest: "valid", forged: "invalid"} {
		from, stop := apitest.Live(n, 125)
		defer stop()
		dir := t.TempDir()
		chaintest.Must(0, os.WriteFile(filepath.Join(dir, "plan"), plan.JSON(), 0o600))
		mustRunIn(t, dir, fmt.Sprintf("tallyglass draw run --url %s --chain %v --out receipt.json plan", from, plan.Chain))
		for _, source := range []string{"--url=" + url, "--export=" + folder} {
			if out, err := listDraws(t, plan, source, "--receipts", dir); !strings.Contains(out, "\n"+want+"  ") {
				t.Errorf("with %s, it should be %s: %v\n%s", source, want, err, out)
			}
		}
	}
}
