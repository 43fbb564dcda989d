package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// quickChain has a change in force within seconds, and old keys erased after 13 more.
const quickChain = "--period 100ms --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 4 --lookahead 2500ms"

// TestPlannedChanges runs the commands of docs/OPERATING.md and docs/RUNBOOK.md as they are written there.
func TestPlannedChanges(t *testing.T) {
	t.Parallel()
	b := holdCeremony(t, quickChain+" --blocks-per-term 15")
	ann, bea, cy, dan := b.sites[0], b.sites[1], b.sites[2], b.sites[3]

	ann.follow("The yearly renewal", 0)
	ann.backUp()
	ann.follow("The yearly renewal", 1, 2)
	b.awaitView(ann, "the renewal to be held back", func(r status.Report) bool {
		return strings.Contains(r.Table(), "held back") || r.Committees[len(r.Committees)-1].Number > 0
	})
	if _, err := ann.try("The yearly renewal", 3); err == nil {
		t.Error("backups were destroyed while the old keys were in use")
	}
	b.awaitCommittee(bea, 1, "ann bea cy dan")

	eve := b.newSite("eve")
	eve.follow("Joining", 0, 1, 2)
	eve.wants("they have no seat yet", "tallyglass doctor")
	b.post(eve, "card.eve.json", bea)
	bea.follow("Joining", 3)
	b.carry(bea, dan, eve, ann, cy)
	b.awaitCommittee(bea, 2, "ann bea cy dan eve")
	cy.awaits("4 of 4 others answer", "tallyglass doctor")
	eve.wants("this member answers at "+eve.address, "tallyglass doctor || true")

	bea.follow("Leaving", 0)
	b.carry(bea, ann, bea, cy, eve)
	b.awaitCommittee(bea, 3, "ann bea cy eve")

	bea.follow("Changing the timing", 0)
	b.carry(bea, eve, cy, ann)
	b.awaitCommittee(bea, 4, "ann bea cy eve")

	until(b.ctx, t, "ann to erase her old keys", func() bool { return len(chaintest.Must(keyfolder.SeedFolders(ann.keys()))) == 1 })
	ann.destroyOldBackups()
	if left := chaintest.Must(filepath.Glob(ann.path("backup-?"))); len(left) != 1 {
		t.Errorf("these backups are left: %v", left)
	}
	ann.loseServer()
	ann.follow("A machine is lost", 0, 1)
	b.awaitCommittee(ann, 4, "ann bea cy eve")
	eve.wants("3 of 3 others answer", "tallyglass doctor || true")

	if err := dan.member.Wait(); err != nil {
		t.Errorf("the leaver ended with %v", err)
	}
	dan.follow("Leaving", 1)
}

func TestEmergencyChanges(t *testing.T) {
	t.Parallel()
	b := holdCeremony(t, quickChain)
	ann, bea, cy, dan := b.sites[0], b.sites[1], b.sites[2], b.sites[3]

	ann.follow("Node keys are stolen", 0, 1, 2)
	b.awaitCommittee(ann, 1, "ann bea cy dan")
	ann.wants("carried out already", "! tallyglass submit renewal.ann.json")

	cy.loseServer()
	b.awaitView(bea, "cy to be missed", func(r status.Report) bool { return r.Margin == 0 })
	cy.follow("A machine is lost", 0, 2, 3, 4)
	b.awaitCommittee(cy, 2, "ann bea cy dan")

	bea.follow("The operator key is lost or stolen", 0, 1, 2, 3)
	b.awaitCommittee(bea, 3, "ann bea cy dan")
	bea.wants("the seat's operator key is", `tallyglass doctor | grep "$(sed 's/.*-//' new.pub)"`)
	os.Rename(bea.path("offline/new.key"), bea.path("offline/operator.key"))

	dan.loseServer()
	os.Remove(dan.path("offline/operator.key"))
	dan.tidy()
	dan.follow("Joining", 0, 1, 2)
	b.post(dan, "card.dan.json", bea)
	bea.follow("The operator key is lost or stolen", 4)
	b.carry(bea, ann, bea, cy, dan)
	b.awaitCommittee(dan, 4, "ann bea cy dan")

	cy.backUp()
	cy.destroyOldBackups()

	// The remedies for other disasters must still work, now that no key of the genesis is left.
	cy.stop()
	os.RemoveAll(cy.path("server/data"))
	cy.wants("newest      round", `tallyglass restore --from "$MIRROR" --recent`)
	for _, s := range b.sites {
		s.stop()
		s.shell("server", "find keys -name signing.record -delete")
	}
	for _, s := range b.sites {
		s.start()
	}
	var stopped status.Report
	for _, s := range b.sites {
		stopped = b.awaitView(s, "advice to resume", func(r status.Report) bool {
			return r.Agreement.Resume != nil && len(r.Agreement.Resume.Candidates) == 4
		})
	}
	// No folder here is old, so no reader can hold more than the members have sealed.
	for _, s := range b.sites[:3] {
		s.wants("has a new record", fmt.Sprint("tallyglass resume --yes --risk-fork --keys keys --url http://", s.http,
			" --height ", stopped.Agreement.Height, " --last-round ", stopped.SealedRound, " --last-sealed ", stopped.SealedRound))
	}
	b.awaitView(dan, "new rounds", func(r status.Report) bool { return r.Round > stopped.SealedRound })
}

// Two of four machines are lost, so no renewal can be agreed without the keys in their backups.
func TestABackupOutlivesARenewalThatIsNotInForce(t *testing.T) {
	t.Parallel()
	// The backup can open only sealed rounds, and on a busy machine quickChain often has none left.
	b := holdCeremony(t, "--period 1s --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 8 --lookahead 80s")
	bea, cy, dan := b.sites[1], b.sites[2], b.sites[3]
	for _, s := range b.sites[:2] {
		b.awaitView(s, "rounds that are sealed well ahead", func(r status.Report) bool { return r.SealedAheadMS > 30_000 })
	}
	cy.loseServer()
	dan.loseServer()
	halted := b.awaitView(bea, "a halt", func(r status.Report) bool { return r.Halt != nil })

	cy.follow("A machine is lost", 0, 2, 3)
	if out, err := cy.try("A machine is lost", 4); err != nil ||
		!strings.Contains(out, "destroy no backup") || strings.Contains(out, "should be in force") {
		t.Errorf("in a halt, submit ends with %v:\n%s", err, out)
	}
	cy.backUp()
	if out, err := cy.try("The yearly renewal", 3); err == nil {
		t.Fatalf("the only copy of the seated keys was destroyed:\n%s", out)
	}
	if out, _ := cy.shell("server", "tallyglass doctor"); strings.Contains(out, "no round needs earlier keys") {
		t.Errorf("the doctor calls the seated keys spent:\n%s", out)
	}

	dan.follow("A machine is lost", 0, 1)
	b.awaitView(bea, "the backup to open the sealed rounds", func(r status.Report) bool { return r.Round > halted.Round })
}

func TestCommandsReachAMemberThatListensOnEveryInterface(t *testing.T) {
	t.Parallel()
	ann := holdCeremony(t, quickChain).sites[0]
	ann.stop()
	ann.http = freeAddress()
	ann.follow("Moving a member", 0)
	ann.awaitView(ann, "a start", func(status.Report) bool { return true })
	everywhere := "TALLYGLASS_MEMBER_HTTP=" + ann.http[strings.LastIndex(ann.http, ":"):]
	ann.wants("as ann sees it", everywhere+" tallyglass doctor || true")
	ann.wants("Back up", everywhere+" tallyglass renew --next-term")
	ann.wants("its status cannot be read", "! tallyglass doctor --http 127.0.0.1:1")
}

func TestTheDevnetRehearsesEveryChange(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	command := strings.Fields("tallyglass devnet --members 4 " + quickChain + " --dir " + t.TempDir())
	first := start(ctx, t, append(command, "--rehearse", "renew,stolen-key,lost-machine,take-back,join")...)
	first.await("Rehearsed join")
	first.interrupt()
	resumed := start(ctx, t, append(command, "--rehearse", "leave,settings")...)
	resumed.await("4, instead of 5")
	resumed.await("Rehearsed settings")
	resumed.await("verified")
	resumed.interrupt()
}

// A realBeacon is a few operators, who share nothing but the files that they post to each other.
type realBeacon struct {
	*testing.T
	ctx   context.Context
	sites []*site
	guest string // the address of the mirror that all members list
}

// A site is one operator's two machines. Its folders "etc" and "server" stand for /etc/tallyglass and /var/lib/tallyglass.
type site struct {
	*realBeacon
	name, root, address, http string
	member                    running
	backups                   int
	card                      string // the last that was posted to it
}

func holdCeremony(t *testing.T, settings string) *realBeacon {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	b := &realBeacon{T: t, ctx: ctx, guest: memberAddress()}
	for _, name := range []string{"ann", "bea", "cy", "dan"} {
		s := b.newSite(name)
		s.follow("1. Each operator makes keys", 0, 1, 2)
	}
	startAt := time.Now().Add(3 * time.Second).Format(time.RFC3339)
	for _, s := range b.sites {
		os.Mkdir(s.path("server/cards"), 0o700)
		for _, from := range b.sites {
			b.copy(from.path("offline", "card*."+from.name+".json"), s.path("server/cards"))
		}
		command := strings.TrimSpace(documentedBlocks(t, "2. Each operator makes the genesis")[0])
		s.wants("chain  ", "START="+startAt+"; "+command+" "+settings)
		s.start()
	}
	b.startGuest("tallyglass", t.TempDir())
	b.awaitCommittee(b.sites[0], 0, "ann bea cy dan")
	return b
}

// startGuest follows only bea, whose server is never lost, and who hides no block.
func (b *realBeacon) startGuest(program, dir string) running {
	return start(b.ctx, b.T, program, "mirror", "--chain", b.sites[0].genesis().Hash().String(), "--dir", dir,
		"--http", b.guest, "--upstream", "http://"+b.sites[1].http)
}

// memberAddress is on a host of its own if the system allows that, so that the ports of the chain for draws are free too.
func memberAddress() string {
	if runtime.GOOS != "linux" {
		return freeAddress()
	}
	return strings.Replace(freeAddress(), ".0.0.", fmt.Sprintf(".%d.%d.", 1+rand.N(200), rand.N(256)), 1)
}

func (b *realBeacon) newSite(name string) *site {
	s := &site{realBeacon: b, name: name, root: b.TempDir(), address: memberAddress(), http: memberAddress()}
	for _, dir := range []string{"etc", "server", "offline"} {
		os.Mkdir(s.path(dir), 0o700)
	}
	for link, target := range map[string]string{"etc/tallyglass": "etc", "var/lib/tallyglass": "server"} {
		os.MkdirAll(filepath.Dir(s.path("root", link)), 0o700)
		os.Symlink(s.path(target), s.path("root", link))
	}
	b.sites = append(b.sites, s)
	b.Cleanup(func() {
		if found := slices.Concat(keyfolder.OperatorKeysIn(s.path("server")), keyfolder.OperatorKeysIn(s.keys())); len(found) > 0 {
			b.Errorf("an operator key got to a server: %v", found)
		}
	})
	return s
}

func (b *realBeacon) copy(pattern, dir string) {
	for _, path := range chaintest.Must(filepath.Glob(pattern)) {
		os.WriteFile(filepath.Join(dir, filepath.Base(path)), chaintest.Must(os.ReadFile(path)), 0o644)
	}
}

func (b *realBeacon) post(from *site, card string, to *site) {
	b.copy(from.path("offline", card), to.path("server"))
	to.card = card
}

// carry takes the draft at a site round the signers. It wants the motion to be refused until the last has signed.
func (b *realBeacon) carry(drafter *site, signers ...*site) {
	b.Helper()
	for i, s := range signers {
		b.copy(drafter.path("server/motion.json"), s.path("server"))
		s.follow("Carrying a motion", 0)
		b.copy(s.path("offline/motion."+s.name+".json"), drafter.path("server"))
		if i == len(signers)-2 {
			drafter.wants("refused", "! tallyglass collect motion*.json && ! tallyglass submit motion*.json")
		}
	}
	drafter.follow("Carrying a motion", 1, 2)
	for _, s := range b.sites {
		s.tidy()
	}
}

func (b *realBeacon) awaitView(s *site, what string, holds func(status.Report) bool) (r status.Report) {
	b.Helper()
	until(b.ctx, b.T, what, func() bool {
		var err error
		r, err = status.Parse([]byte(fetchFrom(b.ctx, "http://"+s.http+"/v1/status")))
		return err == nil && len(r.Committees) > 0 && holds(r)
	})
	return r
}

// awaitCommittee waits until a committee has opened a round, with all its members at work.
func (b *realBeacon) awaitCommittee(s *site, number uint64, names string) {
	b.Helper()
	b.awaitView(s, fmt.Sprint("committee ", number), func(r status.Report) bool {
		c := r.Committees[0]
		return c.Number == number && r.Round >= c.FirstRound && strings.Join(r.Names(status.Member.TakesPart), " ") == names
	})
}

func (s *site) path(parts ...string) string { return filepath.Join(s.root, filepath.Join(parts...)) }
func (s *site) keys() string                { return s.path("server/keys") }

func (s *site) start() {
	s.member = start(s.ctx, s.T, "tallyglass", "member", "--config", s.path("etc/tallyglass.toml"))
}

func (s *site) stop() {
	s.member.Process.Kill()
	s.member.Wait()
}

func (s *site) loseServer() {
	s.stop()
	os.RemoveAll(s.path("server"))
	os.Mkdir(s.path("server"), 0o700)
}

func (s *site) backUp() { s.follow("Backups", 0) }

// destroyOldBackups repeats the yearly renewal's last step only while its own doctor withholds leave,
// as a busy machine can make it do at any moment. Once leave is given, the step must succeed.
func (s *site) destroyOldBackups() {
	s.Helper()
	until(s.ctx, s.T, "the old keys to be needed no more", func() bool {
		out, err := s.try("The yearly renewal", 3)
		allowed := !strings.Contains(out, "the old keys may still be needed")
		if allowed != (err == nil) {
			s.Fatalf("%s, in the last step of the yearly renewal: %v\n%s", s.name, err, out)
		}
		return allowed
	})
	s.awaits("they are in force, and no round needs earlier keys", "tallyglass doctor")
}

// tidy moves the files of an earlier change away.
func (s *site) tidy() { s.shell(".", "rm -f server/*.json server/*.pub offline/*.json offline/*.pub") }

// follow runs some of the blocks of commands under a heading, which are counted from 0.
func (s *site) follow(heading string, blocks ...int) {
	s.Helper()
	for _, block := range blocks {
		if out, err := s.try(heading, block); err != nil {
			s.Fatalf("%s, in block %d of %q: %v\n%s", s.name, block, heading, err, out)
		}
	}
}

// try carries the public files to the machine that a block is for, and runs it there.
func (s *site) try(heading string, block int) (out string, err error) {
	script, here, there := documentedBlocks(s.T, heading)[block], "server", "offline"
	if strings.Contains(script, "# On the offline machine") {
		here, there = there, here
	}
	s.copy(s.path(there, "*.json"), s.path(here))
	s.copy(s.path(there, "*.pub"), s.path(here))
	if bea := s.sites[min(1, len(s.sites)-1)]; strings.Contains(script, "--peers peers.json") {
		bea.wants("", fmt.Sprintf("cp /etc/tallyglass/genesis.json %s; tallyglass peers >%[1]s/peers.json", s.path(here)))
	}
	out, err = s.shell(here, script)
	if err == nil && strings.Contains(script, `backup "$BACKUP"`) {
		s.backups++
	}
	if err == nil && strings.Contains(script, "systemctl enable --now tallyglass-member\n") {
		s.start()
	}
	return out, err
}

func (s *site) wants(words, script string) {
	s.Helper()
	if out, err := s.shell("server", script); err != nil || !strings.Contains(out, words) {
		s.Fatalf("%s ran %s, and wanted %q: %v\n%s", s.name, script, words, err, out)
	}
}

func (s *site) awaits(words, script string) {
	s.Helper()
	until(s.ctx, s.T, s.name+" to say "+words, func() bool { out, _ := s.shell("server", script); return strings.Contains(out, words) })
}

// standIns are the changes under "Trying it on one machine".
const standIns = `runuser() { shift 3; "$@"; }; systemctl() { :; }; chown() { :; }
tallyglass() {
	case "$*" in
	"setup member --for draws"*) command tallyglass "$@" --root "$ROOT" ;;
	"setup member"*) command tallyglass "$@" --root "$ROOT" --metrics 127.0.0.1:0 --http "$HTTP" --listen "$ADDRESS" ;;
	"setup mirror"*) command tallyglass "$@" --root "$ROOT" --metrics 127.0.0.1:0 ;;
	*) command tallyglass "$@" ;;
	esac
}
`

func (s *site) shell(machine, script string) (string, error) {
	backup := s.backups // the next, unless it is to be read
	if strings.Contains(script, `restore "$BACKUP"`) {
		backup--
	}
	if machine == "server" {
		script = documentedBlocks(s.T, "Before any change")[0] + script
	}
	script = strings.NewReplacer("/etc/tallyglass", s.path("root/etc/tallyglass"), "/var/lib/tallyglass", s.path("server")).Replace(script)
	cmd := exec.CommandContext(s.ctx, "sh", "-euc", standIns+script)
	cmd.Dir, cmd.Stdin = s.path(machine), strings.NewReader("yes\nyes\n")
	mirror := s.sites[min(1, len(s.sites)-1)] // bea's server is never lost
	cmd.Env = append(os.Environ(), "NAME="+s.name, "ADDRESS="+s.address, "MIRROR=http://"+mirror.http, "CARD="+s.card,
		"ROOT="+s.path("root"), "INSTALLED_SETTINGS="+s.path("etc/tallyglass.toml"), "HTTP="+s.http, "PRIVATE=127.0.0.1:0",
		"MIRRORS=http://"+s.guest,
		"LEAVER=dan", "TIMEOUT=300ms", "LOOKAHEAD=3s", fmt.Sprint("BACKUP=", s.path("backup-"), backup),
		"OLD_BACKUPS="+strings.Join(chaintest.Must(filepath.Glob(s.path("backup-?"))), " "))
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func documentedBlocks(t *testing.T, heading string) (blocks []string) {
	var pages string
	for _, page := range []string{"INSTALLING", "OPERATING", "RUNBOOK"} {
		pages += string(chaintest.Must(os.ReadFile("../../docs/" + page + ".md")))
	}
	_, section, found := strings.Cut(pages, "## "+heading+"\n")
	if !found {
		t.Fatalf("no page has the heading %q", heading)
	}
	section, _, _ = strings.Cut(section, "\n##")
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, block[1])
	}
	return blocks
}
