package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// The old release starts with neither of these, so a member that restarted before the stop would stay down.
func TestTheUpgradeKeepsWhatTheOldReleaseRefusesForTheStop(t *testing.T) {
	before, after, _ := strings.Cut(string(chaintest.Must(os.ReadFile("../../docs/UPGRADING.md"))), "one last agreed stop")
	for _, step := range []string{"set `address`", "`tallyglass setup member`"} {
		if strings.Contains(before, step) || !strings.Contains(after, step) {
			t.Errorf("%s must come in the agreed stop", step)
		}
	}
}

// It builds the earlier releases from the repository's history, and kills every member at each step of docs/UPGRADING.md.
func TestMembersUpgradeFromEachReleaseAndGoBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds two releases")
	}
	for _, release := range []string{"a16f3d4", "bd7d54a"} {
		t.Run(release, func(t *testing.T) { upgradeAndGoBack(t, buildRelease(t, release)) })
	}
}

func buildRelease(t *testing.T, release string) (program string) {
	dir := t.TempDir()
	if exec.Command("git", "-C", "../..", "archive", "-o", dir+"/old.tar", release).Run() != nil {
		t.Skip("this checkout has no history")
	}
	mustRunIn(t, dir, "tar -xf old.tar")
	mustRunIn(t, dir, "go build -buildvcs=false -o old ./cmd/tallyglass")
	return dir + "/old"
}

// oldCeremony returns four sites with keys from an earlier release, and the script that gives each the genesis.
func oldCeremony(t *testing.T, old string) (b *realBeacon, genesis string) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	b, cards := &realBeacon{T: t, ctx: ctx, guest: memberAddress()}, ""
	for _, name := range []string{"ann", "bea", "cy", "dan"} {
		s := b.newSite(name)
		s.wants("", old+` keygen --rehearsal --keys keys --name "$NAME" --address "$ADDRESS"
			printf '[member]\ngenesis = "genesis.json"\npeers = "peers.json"\nkeys = "%s"\ndir = "%s"\nlisten = "%s"\nhttp = "%s"\n' \
				"$PWD/keys" "$PWD/data" "$ADDRESS" "$HTTP" >/etc/tallyglass/tallyglass.toml
			rm keys/operator.key`)
		cards += " " + s.path("server/keys/public.json")
	}
	return b, fmt.Sprint(old, " genesis --out ../etc --period 500ms --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 2 --start ",
		time.Now().Add(2*time.Second).Format(time.RFC3339), cards)
}

func (b *realBeacon) awaitBlocks(what string) {
	b.Helper()
	height := b.awaitView(b.sites[0], "a start", func(status.Report) bool { return true }).Agreement.Height
	for _, s := range b.sites {
		b.awaitView(s, "blocks after "+what, func(r status.Report) bool { return r.Agreement.Height > height+2 })
	}
}

func upgradeAndGoBack(t *testing.T, old string) {
	b, genesis := oldCeremony(t, old)
	const settings = "/etc/tallyglass/tallyglass.toml"
	for _, step := range []struct{ script, program string }{
		{genesis, old},
		{`echo "restore-from = [\"$MIRRORS\"]" >>` + settings + "; cp " + settings + " kept", old},
		{`tallyglass setup member --address "$ADDRESS"`, "tallyglass"},
		{"cp kept " + settings, old},
	} {
		for _, s := range b.sites {
			s.wants("", step.script)
			s.member = start(b.ctx, t, step.program, "member", "--config", s.path("etc/tallyglass.toml"))
		}
		if step.script == genesis {
			b.startGuest("tallyglass", t.TempDir())
		}
		b.awaitBlocks(step.script)
		for _, s := range b.sites {
			s.stop()
		}
	}
}

// In that release no store has an ID, and no member has a list of guests.
func TestAnUpgradeToGuestsHaltsNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a release")
	}
	t.Parallel()
	old := buildRelease(t, "e9cccf82")
	for _, order := range []string{"members first", "mirror first", "all at once"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			b, genesis := oldCeremony(t, old)
			dir := t.TempDir()
			run := func(program string, sites ...*site) {
				for _, s := range sites {
					if s.member.Cmd != nil {
						s.stop()
					}
				}
				for _, s := range sites {
					s.member = start(b.ctx, t, program, "member", "--config", s.path("etc/tallyglass.toml"), "--restore-from", "http://"+b.guest)
				}
			}
			for _, s := range b.sites {
				s.wants("", genesis)
			}
			run(old, b.sites...)
			mirror := b.startGuest(old, dir)
			runMirror := func(program string) {
				mirror.Process.Kill()
				mirror.Wait()
				mirror = b.startGuest(program, dir)
			}
			b.awaitBlocks("the start")
			first := roundAt(b.ctx, t, b.guest, 1)

			if order != "members first" {
				runMirror("tallyglass")
			}
			if order == "all at once" {
				run("tallyglass", b.sites...)
			} else {
				for _, s := range b.sites {
					run("tallyglass", s)
					b.awaitCommittee(s, 0, "ann bea cy dan")
				}
			}
			b.awaitBlocks("the upgrade")
			if order == "members first" {
				runMirror("tallyglass")
			}
			for _, s := range b.sites {
				until(b.ctx, t, s.name+" to list its guest", func() bool { return s.lists(b.guest) })
			}

			for _, program := range []string{"tallyglass", old} {
				runMirror(program)
				run(program, b.sites...)
				b.awaitBlocks("a restart of all on " + program)
			}
			if again := roundAt(b.ctx, t, b.guest, 1); again != first {
				t.Errorf("round 1 was\n%sand is\n%s", first, again)
			}
		})
	}
}

func TestAnUpgradeWhileAgreementIsStoppedHaltsNothing(t *testing.T) { upgradeWhileStopped(t, false) }

// A member cannot tell this mirror from one that was emptied, and filled again from restored members.
func TestAnUpgradeGoesOnWithAMirrorThatHasSeenNoBlockDecided(t *testing.T) {
	if known.Bug(t, "UG2", "have new stores") {
		return
	}
	upgradeWhileStopped(t, true)
}

// upgradeWhileStopped upgrades all at once from e9cccf82, once the next block is overdue.
func upgradeWhileStopped(t *testing.T, setsUpMirrorThen bool) {
	if testing.Short() {
		t.Skip("it builds a release")
	}
	old := buildRelease(t, "e9cccf82")
	b, genesis := oldCeremony(t, old)
	run := func(program string) {
		for _, s := range b.sites {
			s.member = start(b.ctx, t, program, "member", "--config", s.path("etc/tallyglass.toml"), "--restore-from", "http://"+b.guest)
		}
	}
	for _, s := range b.sites {
		s.wants("", genesis)
	}
	run(old)
	dir := t.TempDir()
	mirror := b.startGuest(old, dir)
	restartMirror := func(program string) {
		mirror.Process.Kill()
		mirror.Wait()
		mirror = b.startGuest(program, dir)
		roundAt(b.ctx, t, b.guest, 1)
	}
	until(b.ctx, t, "the mirror to see a block decided", func() bool {
		note, _ := durable.Load(dir + "/followed")
		height, _ := strconv.Atoi(string(note))
		return height > 1
	})
	roundAt(b.ctx, t, b.guest, 1)
	b.sites[2].stop()
	b.sites[3].stop()
	b.awaitView(b.sites[1], "a halt", func(r status.Report) bool { return r.Agreement.Alarming() })
	if setsUpMirrorThen {
		dir = t.TempDir()
		restartMirror(old)
	}
	restartMirror("tallyglass")
	b.sites[0].stop()
	b.sites[1].stop()
	run("tallyglass")
	height := b.awaitView(b.sites[1], "a start", func(status.Report) bool { return true }).Agreement.Height
	b.awaitView(b.sites[1], "blocks after the upgrade", func(r status.Report) bool {
		if said := string(chaintest.Must(json.Marshal(r))); setsUpMirrorThen && strings.Contains(said, "have new stores") {
			t.Fatal(said)
		}
		return r.Agreement.Height > height+2
	})
}
