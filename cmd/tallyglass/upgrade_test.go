package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The old release starts with neither of these, so a member that restarted before the stop would stay down.
func TestTheChangelogKeepsWhatTheOldReleaseRefusesForTheStop(t *testing.T) {
	before, after, _ := strings.Cut(string(chaintest.Must(os.ReadFile("../../CHANGELOG.md"))), "one last agreed stop")
	for _, step := range []string{"set `address`", "`tallyglass setup member`"} {
		if strings.Contains(before, step) || !strings.Contains(after, step) {
			t.Errorf("%s must come in the agreed stop", step)
		}
	}
}

// It builds the earlier releases from the repository's history, and kills every member at each of the changelog's steps.
func TestMembersUpgradeFromEachReleaseAndGoBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds two releases")
	}
	for _, release := range []string{"a16f3d4", "bd7d54a"} {
		t.Run(release, func(t *testing.T) {
			dir := t.TempDir()
			if exec.Command("git", "-C", "../..", "archive", "-o", dir+"/old.tar", release).Run() != nil {
				t.Skip("this checkout has no history")
			}
			mustRunIn(t, dir, "tar -xf old.tar")
			mustRunIn(t, dir, "go build -buildvcs=false -o old ./cmd/tallyglass")
			upgradeAndGoBack(t, dir+"/old")
		})
	}
}

func upgradeAndGoBack(t *testing.T, old string) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	b, cards := &realBeacon{T: t, ctx: ctx}, ""
	for _, name := range []string{"ann", "bea", "cy", "dan"} {
		s := b.newSite(name)
		s.wants("", old+` keygen --rehearsal --keys keys --name "$NAME" --address "$ADDRESS"
			printf '[member]\ngenesis = "genesis.json"\npeers = "peers.json"\nkeys = "%s"\ndir = "%s"\nlisten = "%s"\nhttp = "%s"\n' \
				"$PWD/keys" "$PWD/data" "$ADDRESS" "$HTTP" >/etc/tallyglass/tallyglass.toml
			rm keys/operator.key`)
		cards += " " + s.path("server/keys/public.json")
	}
	const settings = "/etc/tallyglass/tallyglass.toml"
	for _, step := range []struct{ script, program string }{
		{fmt.Sprint(old, " genesis --out ../etc --period 500ms --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 2 --start ",
			time.Now().Add(2*time.Second).Format(time.RFC3339), cards), old},
		{`echo "restore-from = [\"$MIRRORS\"]" >>` + settings + "; cp " + settings + " kept", old},
		{`tallyglass setup member --address "$ADDRESS"`, "tallyglass"},
		{"cp kept " + settings, old},
	} {
		for _, s := range b.sites {
			s.wants("", step.script)
			s.member = start(ctx, t, step.program, "member", "--config", s.path("etc/tallyglass.toml"))
		}
		height := b.awaitView(b.sites[0], "a start", func(status.Report) bool { return true }).Agreement.Height
		for _, s := range b.sites {
			b.awaitView(s, "blocks after "+step.script, func(r status.Report) bool { return r.Agreement.Height > height+2 })
		}
		for _, s := range b.sites {
			s.stop()
		}
	}
}
