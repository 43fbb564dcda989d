package devnet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

var rehearsals = map[string]func(*rehearsal){
	"renew":        (*rehearsal).renew,
	"stolen-key":   (*rehearsal).stolenKey,
	"lost-machine": (*rehearsal).lostMachine,
	"join":         (*rehearsal).join,
	"leave":        (*rehearsal).leave,
	"take-back":    (*rehearsal).takeBack,
	"settings":     (*rehearsal).settings,
}

// CheckRehearsals fails unless [Net.Watch] knows all the names.
func CheckRehearsals(c Config, names []string) error {
	for _, name := range names {
		if len(c.Hosts) > 0 || c.Host != "" {
			return errors.New("it needs every member on this machine, so leave out --hosts and --host")
		}
		if rehearsals[name] == nil {
			known := slices.Sorted(maps.Keys(rehearsals))
			return fmt.Errorf("there is no change %q; choose from %s", name, strings.Join(known, ", "))
		}
	}
	return nil
}

// A rehearsal plays the operators through one change, with the commands that they would type.
// After a step has failed, the later ones do nothing, so that each story reads straight through.
type rehearsal struct {
	*Net
	ctx   context.Context
	lines chan<- string
	err   error

	files     string          // a folder of its own, relative to the devnet's
	committee *spec.Committee // the newest when it began
	// The subject is the member that the change is about. The helper is another, which stays up.
	subject, helper *Process
}

func (n *Net) rehearse(ctx context.Context, names []string, lines chan<- string) error {
	for _, name := range names {
		r := &rehearsal{Net: n, ctx: ctx, lines: lines}
		r.say("\nRehearsing %s, once every member takes part. The commands run in %s.", name, n.Dir)
		r.prepare()
		if r.err == nil {
			rehearsals[name](r)
		}
		r.awaitHandover()
		if r.err != nil {
			return fmt.Errorf("rehearsing %s: %w", name, r.err)
		}
		r.say("Rehearsed %s.\n", name)
	}
	return nil
}

func (r *rehearsal) prepare() {
	done, _ := os.ReadDir(filepath.Join(r.Dir, "changes")) // none, the first time
	r.files = filepath.Join("changes", fmt.Sprint(len(done)+1))
	r.do(func() error { return os.MkdirAll(filepath.Join(r.Dir, r.files), 0o755) })
	chain := r.Chain.AtGenesis()
	for _, p := range slices.Concat(r.Members, r.Newcomers) {
		r.do(func() error { return keyfolder.LoadLineage(p.Keys, chain) })
	}
	r.committee = chain.Newest()
	seated := r.seated()
	// Subjects take turns, since a seat can be renewed only four times a term.
	r.helper, r.subject = seated[len(done)%len(seated)], seated[(len(done)+1)%len(seated)]
	r.await(r.helper, func(view status.Report) bool { return view.Margin == r.committee.Faults() })
}

// seated returns the members of the committee that the rehearsal began with.
func (r *rehearsal) seated() []*Process {
	return slices.DeleteFunc(slices.Concat(r.Members, r.Newcomers), func(p *Process) bool {
		_, seated := r.committee.Find(p.Name)
		return !seated
	})
}

func (r *rehearsal) renew() { r.renewSubject(r.subject.URL) }

func (r *rehearsal) renewSubject(url string, flags ...string) {
	draft, signed := r.file("renewal.json"), r.file("renewal.signed.json")
	r.runAt(r.subject, url, "renew", append(flags, "--out", draft)...)
	r.run("sign", "--yes", "--key", keyfolder.OperatorPath(r.keysOf(r.subject)), "--out", signed, draft)
	r.runAt(r.subject, url, "submit", signed)
}

func (r *rehearsal) stolenKey() {
	thief := r.process(fmt.Sprint("thief-", filepath.Base(r.files)), true)
	r.say("A thief copies the node keys of %s, and runs a member with them.", r.subject.Name)
	r.do(func() error {
		seat, err := keyfolder.FindSeat(r.subject.Keys, r.committee)
		if err != nil || seat == nil {
			return errors.Join(errors.New("there are no keys to steal"), err)
		}
		seed, err := os.ReadFile(keyfolder.SeedPath(seat.Folder))
		return errors.Join(err, os.Mkdir(thief.Keys, 0o700), os.WriteFile(keyfolder.SeedPath(thief.Keys), seed, 0o600))
	})
	r.givePorts(thief)
	r.setMemberCommand(thief)
	r.start(thief)
	defer thief.Kill()
	r.renewSubject(r.helper.URL)
	r.await(r.helper, func(view status.Report) bool { return oldest(view) > r.committee.Number })
	r.say("The stolen keys have no seat in any committee that still has rounds to open.")
}

func (r *rehearsal) lostMachine() {
	r.say("The machine of %s is lost, with its disk and its node keys. Only the operator key is left.", r.subject.Name)
	r.destroy(r.subject, "operator.key")
	r.renewSubject(r.helper.URL, "--name", r.subject.Name)
	r.start(r.subject)
}

func (r *rehearsal) join() {
	r.subject = r.addNewcomer()
	r.givePorts(r.subject)
	r.do(r.publish)
	card := r.makeCard(r.subject)
	r.start(r.subject)
	r.carry(append(r.quorum(), r.subject), joinFlags(schedule.OfCommittee(r.committee), card)...)
}

// joinFlags are those of a motion that adds one member. A chain for draws keeps its short lookahead.
func joinFlags(s schedule.Schedule, card string) []string {
	s.Members++
	flags := []string{"--add", card}
	if needed := s.NeededLookahead(); needed > s.Lookahead() && !s.ForDraws() {
		flags = append(flags, "--lookahead", needed.String())
	}
	return flags
}

func (r *rehearsal) leave() {
	r.carry(r.quorum(), "--remove", r.subject.Name)
	r.say("%s keeps running until it has opened its last round and erased its keys.", r.subject.Name)
}

func (r *rehearsal) takeBack() {
	r.say("%s has lost its machine, and its operator key too.", r.subject.Name)
	r.destroy(r.subject, "")
	card := r.makeCard(r.subject)
	r.start(r.subject)
	r.carry(append(r.quorum(), r.subject), "--take-back", card)
}

func (r *rehearsal) settings() {
	longer := schedule.OfCommittee(r.committee).Lookahead() + 5*r.committee.Period()
	r.carry(r.quorum(), "--lookahead", longer.String())
}

// quorum returns just enough members to carry a motion, without the subject.
func (r *rehearsal) quorum() []*Process {
	others := slices.DeleteFunc(r.seated(), func(p *Process) bool { return p == r.subject })
	return others[:r.committee.Quorum()]
}

func (r *rehearsal) makeCard(p *Process) (signed string) {
	keys, key := r.keysOf(p), r.file(p.Name+".key")
	signed = r.file(p.Name + ".json")
	r.run("keygen", "operator", key)
	r.run("keygen", "--keys", keys, "--name", p.Name, "--address", p.address(peerPort),
		"--operator", keyfolder.PublicPath(key), "--join", "genesis.json")
	r.run("sign", "--yes", "--key", key, "--out", signed, keyfolder.CardPath(keys))
	// The devnet keeps every operator key in the same place.
	r.do(func() error { return os.Rename(filepath.Join(r.Dir, key), keyfolder.OperatorPath(p.Keys)) })
	return signed
}

// carry drafts a motion, has it signed, and hands it in.
func (r *rehearsal) carry(signers []*Process, flags ...string) {
	draft, complete := r.file("motion.json"), r.file("motion.complete.json")
	r.runAt(r.helper, r.helper.URL, "motion", append(flags, "--out", draft)...)
	collect := []string{"collect", "--out", complete, draft}
	for i, p := range signers {
		signed := r.file("motion." + p.Name + ".json")
		sign := []string{"sign", "--yes", "--key", keyfolder.OperatorPath(r.keysOf(p)), "--out", signed, draft}
		if i == 0 {
			r.run(sign...)
		} else {
			r.execute(sign)
		}
		collect = append(collect, signed)
	}
	r.say("%d more operators sign in the same way.", len(signers)-1)
	r.run(collect...)
	r.runAt(r.helper, r.helper.URL, "submit", complete)
}

// awaitHandover shows the status when the change is agreed, and waits until all the new members make rounds.
func (r *rehearsal) awaitHandover() {
	r.await(r.helper, func(view status.Report) bool {
		return len(view.Committees) > 0 && view.Committees[len(view.Committees)-1].Number > r.committee.Number
	})
	r.run("status", "--url", r.helper.URL)
	r.await(r.helper, func(view status.Report) bool {
		return oldest(view) > r.committee.Number && view.Margin == len(view.Members)-view.Quorum
	})
}

// oldest returns the number of the committee that opens the next round.
func oldest(view status.Report) uint64 {
	if len(view.Committees) == 0 {
		return 0
	}
	return view.Committees[0].Number
}

func (r *rehearsal) await(p *Process, holds func(status.Report) bool) {
	r.do(func() error {
		server, err := upstream.New(p.URL)
		if err != nil {
			return err
		}
		defer server.Close()
		for running := true; running; running = delay.Sleep(r.ctx, 200*time.Millisecond) {
			if view, err := server.Status(r.ctx); err == nil && view.ViewOf != status.NoSeat && holds(view) {
				return nil
			}
		}
		return r.ctx.Err()
	})
}

// destroy ends a member, and removes all its files but one in its key folder.
func (r *rehearsal) destroy(p *Process, spared string) {
	r.do(func() error {
		p.Kill()
		entries, err := os.ReadDir(p.Keys)
		for _, e := range entries {
			if e.Name() != spared {
				err = errors.Join(err, os.RemoveAll(filepath.Join(p.Keys, e.Name())))
			}
		}
		return errors.Join(err, os.RemoveAll(p.Dir))
	})
}

func (r *rehearsal) givePorts(p *Process) {
	next := rand.IntN(slots)
	r.do(func() error { return r.claim(p, &next) })
}

func (r *rehearsal) start(p *Process) {
	r.say("%s starts with an empty disk.", p.Name)
	r.do(func() error { return r.Start(p) })
	r.do(r.WriteManifest)
}

func (r *rehearsal) file(name string) string  { return filepath.Join(r.files, name) }
func (r *rehearsal) keysOf(p *Process) string { return filepath.Join("keys", p.Name) }

// runAt runs a command as on a member's machine, where --config would stand for these flags.
func (r *rehearsal) runAt(p *Process, url, command string, args ...string) {
	r.run(append([]string{command, "--genesis", "genesis.json", "--keys", r.keysOf(p), "--url", url}, args...)...)
}

func (r *rehearsal) run(args ...string) {
	output := r.execute(args)
	r.say("$ tallyglass %s\n    %s", strings.Join(args, " "), strings.ReplaceAll(output, "\n", "\n    "))
}

func (r *rehearsal) execute(args []string) (output string) {
	r.do(func() error {
		cmd := exec.CommandContext(r.ctx, r.binary(), args...)
		cmd.Dir = r.Dir
		out, err := cmd.CombinedOutput()
		output = strings.TrimSpace(string(out))
		if err != nil && args[0] != "status" { // whose exit status only repeats what it prints
			return fmt.Errorf("%s failed (%w): %s", args[0], err, output)
		}
		return nil
	})
	return output
}

func (r *rehearsal) say(format string, args ...any) {
	if r.err == nil {
		send(r.ctx, r.lines, fmt.Sprintf(format, args...))
	}
}

func (r *rehearsal) do(step func() error) {
	if r.err == nil {
		r.err = r.ctx.Err()
	}
	if r.err == nil {
		r.err = step()
	}
}
