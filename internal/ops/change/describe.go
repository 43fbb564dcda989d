package change

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// A description is what a person reads before signing. It is only ever made of a request that
// has passed its checks, so the only words that the request's author chose are valid names.
type description struct {
	text bytes.Buffer
	rows *tabwriter.Writer
}

func describe(format string, args ...any) *description {
	d := new(description)
	fmt.Fprintf(&d.text, format+"\n", args...)
	d.rows = tabwriter.NewWriter(&d.text, 0, 0, 2, ' ', 0)
	return d
}

func (d *description) row(label, format string, args ...any) {
	fmt.Fprintf(d.rows, "  %s\t%s\n", label, fmt.Sprintf(format, args...))
}

func (d *description) String() string {
	d.rows.Flush()
	return d.text.String()
}

// Describe says in plain words what a checked request would do to a committee.
func Describe(c *spec.Committee, request spec.Changes) string {
	if request.Motion != nil {
		return describeMotion(c, request.Motion)
	}
	return describeRenewal(c, &request.Renewals[0].Member)
}

func describeCard(card keyfolder.Card) string {
	d := describe("The card of %s: the server with these keys may act for that name.", card.Member.Name)
	if card.Chain == (spec.Hash{}) {
		d.row("chain", "a new one, whose ceremony is still to come")
	} else {
		d.row("chain", "%v", card.Chain)
	}
	d.row("address", "%s", card.Address)
	d.row("fingerprint", "%v", card.Fingerprint())
	return d.String()
}

func describeRenewal(c *spec.Committee, m *spec.Member) string {
	number, _ := c.Find(m.Name)
	old, chain := c.Members[number], c.Chain().Hash()
	d := describe("A renewal: the seat of %s gets other keys, and those that they replace stop counting.", m.Name)
	d.row("chain", "%v", chain)
	d.row("fingerprint", "%v", m.ID(chain))
	if m.SameNodeKeys(old) {
		d.row("node keys", "stay as they are")
	} else {
		d.row("node keys", "are replaced")
	}
	if bytes.Equal(m.OperatorKey, old.OperatorKey) {
		d.row("operator key", "stays as it is")
	} else {
		d.row("operator key", "IS REPLACED by %x, which alone can sign for the seat afterwards", []byte(m.OperatorKey))
	}
	d.row("version", "%v, after %v; %d more renewals are possible in term %d",
		m.Version, old.Version, spec.MaxLevel-m.Version.Level, m.Version.Term)
	d.row("valid", "from %s until %s", begins(c, termStart(c, m.Version.Term)), begins(c, termStart(c, m.Version.Term+1)))
	return d.String()
}

// begins returns when members start on a height.
func begins(c *spec.Committee, height uint64) string {
	return schedule.OfCommittee(c).Start(height).Format(time.RFC3339)
}

func describeMotion(c *spec.Committee, m *spec.Motion) string {
	chain := c.Chain().Hash()
	d := describe("Motion %d: the members or their settings change, if %d of the %d operators sign.",
		m.Number, c.Quorum(), c.Size())
	d.row("chain", "%v", chain)
	d.row("fingerprint", "%v", m.ID())
	for _, name := range m.Remove {
		if !slices.ContainsFunc(m.Add, func(added spec.Member) bool { return added.Name == name }) {
			d.row("remove", "%s", name)
		}
	}
	for _, added := range m.Add {
		if slices.Contains(m.Remove, added.Name) {
			d.row("take back", "the seat of %s, and give it to the card %v", added.Name, added.ID(chain))
		} else {
			d.row("add", "%s, with the card %v", added.Name, added.ID(chain))
		}
	}
	before, after := schedule.OfCommittee(c), scheduleAfter(c, m)
	d.row("members", "%s", changeOf(before.Members, after.Members))
	d.row("quorum", "%s", changeOf(c.Quorum(), spec.Quorum(after.Members)))
	d.row("may be faulty", "%s", changeOf(c.Faults(), spec.Faults(after.Members)))
	if spec.OldDisks(after.Members) == spec.OldDisks(before.Members) {
		d.row("old disks", "%s", spec.DescribeOldDisks(after.Members))
	} else {
		d.row("old disks", "instead of %d, %s", spec.OldDisks(before.Members), spec.DescribeOldDisks(after.Members))
	}
	d.row("lookahead", "%s", changeOf(millis(before.LookaheadMS), millis(after.LookaheadMS)))
	d.row("timeout", "%s", changeOf(millis(before.TimeoutMS), millis(after.TimeoutMS)))
	d.row("valid", "until %s, unless another motion is carried first",
		c.Due(m.LastRound).Add(-before.Lookahead()).Format(time.RFC3339))
	if err := checkTiming(c, m); err != nil {
		d.row("UNSAFE", "%s", strings.TrimPrefix(err.Error(), ErrRefused.Error()+": "))
	}
	return d.String()
}

func changeOf[T comparable](before, after T) string {
	if before == after {
		return fmt.Sprintf("%v, as now", after)
	}
	return fmt.Sprintf("%v, instead of %v", after, before)
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// A Tally tells how far the signing of a motion has come.
type Tally struct {
	Signed, Needed int      // of the members
	Members        []string // who have not signed
	Newcomers      []string // who have not signed, and all must
}

// Count tallies the signatures of a motion from [Collect]. Those by keys that have no say are not counted.
func Count(c *spec.Committee, m *spec.Motion) Tally {
	missing := m.Missing(c.Members)
	return Tally{c.Size() - len(missing), c.Quorum(), missing, m.Missing(m.Newcomers())}
}

// Err says what the motion still lacks, or is nil.
func (t Tally) Err() error {
	switch {
	case t.Signed < t.Needed:
		return refuse("%d members have signed, and %d must; collect %d more", t.Signed, t.Needed, t.Needed-t.Signed)
	case len(t.Newcomers) > 0:
		return refuse("every newcomer must sign too, and these have not: %s", strings.Join(t.Newcomers, ", "))
	}
	return nil
}

func publicOf(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }
