package chaos

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/check/history"
)

// Members is a group of members, by number.
type Members []int

// Without returns those of m that are in none of the other groups.
func (m Members) Without(others ...Members) Members {
	out := slices.Concat(others...)
	return slices.DeleteFunc(slices.Clone(m), func(i int) bool { return slices.Contains(out, i) })
}

// Part deals m out into so many groups in turn, and returns one of them.
func (m Members) Part(part, of int) Members {
	return slices.DeleteFunc(slices.Clone(m), func(i int) bool { return slices.Index(m, i)%of != part })
}

func (m Members) String() string {
	if len(m) > 6 {
		return fmt.Sprintf("%d members", len(m))
	}
	return fmt.Sprint([]int(m))
}

// where looks only at the members that have started and have not left.
func (r *Run) where(test func(state) bool) Members {
	return r.whereEver(func(s state) bool { return !s.absent && test(s) })
}

// everybody includes those that have yet to start, or have left.
func (r *Run) everybody() Members { return r.whereEver(func(state) bool { return true }) }

func (r *Run) whereEver(test func(state) bool) (m Members) {
	for i, s := range r.states {
		if test(s) {
			m = append(m, i)
		}
	}
	return m
}

// All returns every member.
func (r *Run) All() Members { return r.where(func(state) bool { return true }) }

// Honest returns the members that are not in an attacker's hands.
func (r *Run) Honest() Members { return r.where(func(s state) bool { return !s.dishonest }) }

// Others returns all but the victims.
func (r *Run) Others() Members { return r.All().Without(r.Victims) }

// Pick draws count members from a group.
func (r *Run) Pick(count int, from Members) Members {
	from = slices.Clone(from)
	r.Rand.Shuffle(len(from), func(a, b int) { from[a], from[b] = from[b], from[a] })
	return slices.Sorted(slices.Values(from[:count]))
}

// Build has the lab build these members, so that their clocks can be set and all
// that they send is on record. It is for Setup.
func (r *Run) Build(m Members) {
	for _, i := range m {
		r.states[i].lab = true
	}
}

// Wire builds every member with links that the script can spoil. It is for Setup.
func (r *Run) Wire() {
	for i := range r.states {
		r.states[i].lab, r.states[i].wired = true, true
	}
}

// Corrupt puts members in the attacker's hands, to play one of byzantine.Adversaries,
// or with "" to run honest code in whatever conditions the script sets. It is for Setup.
func (r *Run) Corrupt(m Members, adversary string) {
	for _, i := range m {
		s := &r.states[i]
		s.lab, s.dishonest, s.adversary = true, true, adversary
	}
}

func (r *Run) sentPath(i int) string {
	return filepath.Join(r.Net.Dir, "logs", r.Net.Members[i].Name+".sent")
}

func (r *Run) conditionsPath() string { return filepath.Join(r.Net.Dir, "conditions.json") }

// RiskOldDisks has members list no mirror, so that nothing but their peers can help or stop them. It is for Setup.
func (r *Run) RiskOldDisks(m Members) {
	for _, i := range m {
		r.states[i].unguarded = true
	}
}

// unaided is for the setup of an attack that an honest mirror would spoil, by giving the blocks that colluders hide.
func unaided(setup func(*Run)) func(*Run) {
	return func(r *Run) {
		setup(r)
		r.RiskOldDisks(r.All())
	}
}

// guard gives the other members the default guard against old disks, which a devnet does without.
func (r *Run) guard() {
	for i, p := range r.Net.Members {
		if r.states[i].unguarded || len(r.Net.Mirrors) == 0 {
			continue
		}
		p.Argv = slices.DeleteFunc(p.Argv, func(word string) bool { return word == "--risk-old-disks" })
		for _, mirror := range r.Net.Mirrors {
			p.Argv = append(p.Argv, "--restore-from", mirror.URL)
		}
	}
}

// enlist turns the command lines of lab-built members from the product's into the lab's.
func (r *Run) enlist() {
	var witnesses Members
	if r.config.TapAll || !r.config.Network.Plain() {
		r.Build(r.everybody())
	} else if r.changes == nil && !r.unwitnessed && len(r.where(func(s state) bool { return !s.lab })) > 0 {
		witnesses = r.Pick(1+r.F/20, r.Honest().Without(r.Victims))
		r.Build(witnesses)
	}
	r.must(r.conditions.Save(r.conditionsPath()))
	colluders := strings.Trim(strings.ReplaceAll(fmt.Sprint([]int(r.All().Without(r.Honest()))), " ", ","), "[]")
	for i, s := range r.states {
		if !s.lab {
			continue
		}
		p := r.Net.Members[i]
		p.Argv = slices.Concat([]string{r.config.Lab, "member"}, p.Argv[2:], r.config.Network.Args(), []string{
			"--conditions", r.conditionsPath(), "--sent", r.sentPath(i),
			fmt.Sprint("--wired=", s.wired), fmt.Sprint("--witness=", slices.Contains(witnesses, i)),
		})
		if s.adversary != "" {
			p.Argv = append(p.Argv, "--adversary", s.adversary, "--colluders", colluders, fmt.Sprint("--seed=", r.config.Seed))
		}
	}
}

// collectSent adds to the history what honest members were seen to send.
func (r *Run) collectSent() error {
	var all []history.Sent
	for _, i := range r.whereEver(func(s state) bool { return s.lab && !s.dishonest }) {
		sent, err := harness.ReadSent(r.sentPath(i))
		if err != nil {
			return err
		}
		all = append(all, sent...)
	}
	released := r.releasedVotes(all)
	for _, s := range all {
		if !r.states[s.Member].dishonest && !released[untimed(s)] {
			r.history.AddSent(s)
		}
	}
	return nil
}

// releasedVotes returns those that members had cast at the height at which their operators then
// resumed them. That is the price of resuming. Their later votes, and their headers, must still agree.
func (r *Run) releasedVotes(all []history.Sent) map[history.Sent]bool {
	released := map[history.Sent]bool{}
	for _, s := range all {
		state, ballot := r.states[s.Member], s.Message != history.Header && s.Message != history.Share
		if ballot && s.Number == state.resumedHeight && s.At.Before(state.resumedAt) {
			released[untimed(s)] = true
		}
	}
	return released
}

func untimed(s history.Sent) history.Sent {
	s.At = time.Time{}
	return s
}

// findPanics holds even a member whose disk was failing to a clean error.
func (r *Run) findPanics() {
	for i, p := range r.Net.All() {
		if i < len(r.states) && r.states[i].dishonest {
			continue
		}
		log, _ := os.ReadFile(p.Log)
		for line := range bytes.Lines(log) {
			if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
				r.result.Failures = append(r.result.Failures, fmt.Sprintf("%s: %s", p.Name, bytes.TrimSpace(line)))
				break
			}
		}
	}
}
