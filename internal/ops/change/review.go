package change

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
)

// A Result is the outcome of one check of a request.
type Result struct {
	Check   string
	Text    string // what was found, if Err is nil
	Warning bool   // the text deserves attention
	Err     error
}

const (
	rulesCheck      = "rules"
	signaturesCheck = "signed"
)

const stalledAdvice = "blocks are not being agreed, and no change can come into force until they are; " +
	"that may take the present keys, so destroy no backup, and restore it if the machine is lost"

// Review checks that a request is valid, and then that it is safe. If it
// breaks a rule, that is the only result.
func (b *Beacon) Review(request spec.Changes) []Result {
	c, m := b.Committee, request.Motion
	if err := b.checkRules(request); err != nil {
		return []Result{{Check: rulesCheck, Err: err}}
	}
	results := []Result{{Check: rulesCheck, Text: "members would accept its terms and its keys"}}
	if b.Stalled() {
		results = append(results, Result{Check: "beacon", Warning: true, Text: stalledAdvice})
	}
	if m == nil {
		renewed := &request.Renewals[0].Member
		return append(results, b.forced(b.reviewKeys(renewed)), b.reviewLaterRenewals(renewed))
	}
	tally := Count(c, m)
	signatures := Result{Check: signaturesCheck, Err: tally.Err()}
	signatures.Text = fmt.Sprintf("by %d members, and %d must", tally.Signed, tally.Needed)
	if signatures.Err == nil {
		signatures.Err = c.CheckMotion(b.height(), m)
	}
	if err := checkGrowth(c, m); err != nil {
		results = append(results, b.forced(Result{Check: "growth", Err: err}))
	}
	return append(results, signatures, b.forced(reviewTiming(c, m)), b.forced(b.reviewMargin(m)))
}

func (b *Beacon) checkRules(request spec.Changes) error {
	c := b.Committee
	if request.Motion != nil {
		return c.CheckDraft(b.height(), request.Motion)
	}
	renewal := request.Renewals[0]
	if len(renewal.Signature) == 0 {
		return refuse("this renewal is a draft; take it to \"tallyglass sign\", and bring back the file that that writes")
	}
	number, seated := c.Find(renewal.Member.Name)
	if seated && c.Members[number].ID(renewal.Chain) == renewal.Member.ID(renewal.Chain) {
		return refuse("this renewal has been carried out already")
	}
	nextTerm := termStart(c, c.TermOf(b.height())+1)
	return c.CheckRenewal(max(b.height(), min(firstHeight(c, request), nextTerm)), renewal)
}

// forced turns a failure that rests on judgement into a warning, if the operator insists.
func (b *Beacon) forced(r Result) Result {
	if r.Err != nil && b.Force {
		return Result{Check: r.Check, Text: "forced, though it would be " + r.Err.Error(), Warning: true}
	}
	return r
}

// reviewKeys catches a renewal that would give the seat to keys that no server runs.
func (b *Beacon) reviewKeys(renewed *spec.Member) Result {
	folders, unreadable := keyfolder.SeedFolders(b.Keys)
	for _, folder := range folders {
		private, err := keyfolder.LoadKeys(folder)
		if err == nil && private.Owns(renewed) {
			return Result{Check: "keys", Text: "the new node keys are in " + folder}
		}
	}
	if unreadable != nil {
		return Result{Check: "keys", Err: unreadable}
	}
	return Result{Check: "keys", Err: refuse("the new node keys of %s are not in this member's key folder, "+
		"so the seat would go to a server that may not exist", renewed.Name)}
}

// reviewLaterRenewals warns where two renewals of a seat wait together, since one of them undoes the other.
func (b *Beacon) reviewLaterRenewals(renewed *spec.Member) Result {
	number, _ := b.Committee.Find(renewed.Name)
	chain := b.Committee.Chain().Hash()
	warn := func(format string, other spec.KeyVersion) Result {
		return Result{Check: "later", Warning: true, Text: fmt.Sprintf(format, other)}
	}
	for _, other := range b.Submitted(renewed.Name) {
		version := other.Version
		switch {
		case !version.Above(b.Committee.Members[number].Version) || version.Term < b.Committee.TermOf(b.height()):
		case version == renewed.Version && other.ID(chain) != renewed.ID(chain):
			return Result{Check: "later", Err: refuse("another renewal to version %v is handed in, and only one "+
				"of the two could be carried; draft this one again, which gives it a higher version", version)}
		case version.Term > renewed.Version.Term:
			return warn("a renewal to version %v is planned, and will lapse; plan another once this one is in force", version)
		case version.Term < renewed.Version.Term:
			return warn("a renewal to version %v is waiting, and this one will lapse when that is in force", version)
		case version.Above(renewed.Version):
			return warn("a renewal to version %v is signed, and will replace these keys", version)
		}
	}
	return Result{Check: "later", Text: "no other renewal of the seat that was handed in here can undo this one"}
}

// reviewMargin counts no newcomer, since nothing shows that its server works until it has a seat.
func (b *Beacon) reviewMargin(m *spec.Motion) Result {
	live := b.View.Names(status.Member.TakesPart)
	var working int
	var down []string
	for _, member := range b.Committee.Members {
		switch {
		case slices.Contains(m.Remove, member.Name):
		case slices.Contains(live, member.Name):
			working++
		default:
			down = append(down, member.Name)
		}
	}
	size := scheduleAfter(b.Committee, m).Members
	quorum := spec.Quorum(size)
	text := fmt.Sprintf("%d of the %d members afterwards are known to work, and %d are needed", working, size, quorum)
	if working < quorum {
		return Result{Check: "margin", Err: refuse("only %s; bring back %s, or change fewer at a time",
			text, strings.Join(down, ", "))}
	}
	if working == quorum {
		return Result{Check: "margin", Text: text + "; one more failure would halt the beacon", Warning: true}
	}
	return Result{Check: "margin", Text: text}
}

// checkGrowth refuses a motion after which as many members may collude as once were a quorum. Colluders do not erase
// their old keys, so they could sign as that committee for ever. It refuses only what a motion makes worse.
func checkGrowth(c *spec.Committee, m *spec.Motion) error {
	size := scheduleAfter(c, m).Members
	weakest := slices.MinFunc(c.Chain().Committees(), func(a, b *spec.Committee) int { return a.Quorum() - b.Quorum() })
	if faults := spec.Faults(size); faults > c.Faults() && faults >= weakest.Quorum() {
		return refuse("%d of %d members may collude, and %d were a quorum of committee %d, so they could forge this "+
			"chain's rounds; grow to at most %d members, or begin a new chain",
			faults, size, weakest.Quorum(), weakest.Number, 3*weakest.Quorum())
	}
	return nil
}

func scheduleAfter(c *spec.Committee, m *spec.Motion) schedule.Schedule {
	s := schedule.OfCommittee(c)
	s.Members += len(m.Add) - len(m.Remove)
	s.LookaheadMS, s.TimeoutMS = cmp.Or(m.LookaheadMS, s.LookaheadMS), cmp.Or(m.TimeoutMS, s.TimeoutMS)
	return s
}

func reviewTiming(c *spec.Committee, m *spec.Motion) Result {
	if err := checkTiming(c, m); err != nil {
		return Result{Check: "timing", Err: err}
	}
	if err := scheduleAfter(c, m).Doubt(); err != nil {
		return Result{Check: "timing", Text: err.Error(), Warning: true}
	}
	return Result{Check: "timing", Text: "the lookahead outlasts the worst that faulty members can do"}
}

// slip is the factor by which a setting can differ from a sound one before it is taken for a slip of the pen.
const slip = 10

// longestCut is how many blocks one motion may take off the lookahead. No height begins until the rounds have used up
// the difference (rule H5). A draw takes up to three blocks to register otherwise, and is promised within five.
const longestCut = 2

// checkTiming refuses only what a motion makes worse, so that a chain with poor settings can still change.
// Its mistakes are hard to undo, because the next motion needs a block that is made with these settings.
func checkTiming(c *spec.Committee, m *spec.Motion) error {
	before, after := schedule.OfCommittee(c), scheduleAfter(c, m)
	needed := after.NeededLookahead()
	switch slack := after.Lookahead() - needed; {
	case after.TimeoutMS*slip <= before.TimeoutMS:
		return refuse("a timeout of %v, after %v, may be too short for any block to be agreed; lower it in smaller steps",
			millis(after.TimeoutMS), millis(before.TimeoutMS))
	case after.TimeoutMS >= before.TimeoutMS*slip:
		return refuse("with a timeout of %v, after %v, dead members could hold up every block; raise it in smaller steps",
			millis(after.TimeoutMS), millis(before.TimeoutMS))
	case before.ForDraws() && after.ForDraws(): // its lookahead was never meant to outlast them
	case slack < min(0, before.Lookahead()-before.NeededLookahead()):
		return refuse("with %d members and a timeout of %v, faulty ones could outlast a lookahead of %v; "+
			"the motion needs --lookahead %v or more", after.Members, millis(after.TimeoutMS), millis(after.LookaheadMS),
			(needed + time.Second - 1).Truncate(time.Second))
	case after.Shortfall() != nil && before.Shortfall() == nil:
		return refuse("with %d members and a timeout of %v, %v; have fewer members, or a shorter --timeout",
			after.Members, millis(after.TimeoutMS), after.Shortfall())
	case after.LookaheadMS > before.LookaheadMS && after.Lookahead() > slip*needed:
		return refuse("a lookahead of %v would delay every later change by as long, and %v is enough",
			millis(after.LookaheadMS), needed.Round(time.Second))
	case before.Lookahead()-after.Lookahead() > longestCut*before.Span():
		return refuse("a lookahead of %v, after %v, would stop blocks for %v, and with them all draws and changes; "+
			"lower it in steps, first to --lookahead %v", millis(after.LookaheadMS), millis(before.LookaheadMS),
			before.Lookahead()-after.Lookahead(), before.Lookahead()-longestCut*before.Span())
	}
	return nil
}
