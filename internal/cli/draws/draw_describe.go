package draws

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
)

// readersRule is the one thing that no program can check for the holder of an ID.
const readersRule = "This counts only if you had the ID before its closing time, and entries or bets ended by then."

func describeID(w io.Writer, id beacon.DrawID) {
	fmt.Fprintf(w, "draw      %v\ncloses    %s\n", id, id.Closes().Format(beacon.TimeLayout))
}

func describeRound(w io.Writer, chain *beacon.Chain, round uint64) {
	fmt.Fprintf(w, "round     %d, due at %s\n", round, chain.Due(round).Format(beacon.TimeLayout))
}

// describePlan leaves out a registered plan's round, which only its stamp gives.
func describePlan(w io.Writer, p *draw.Plan) {
	if p.Registration != nil {
		describeID(w, p.ID())
	}
	fmt.Fprintf(w, "plan      %v\n", p.Hash())
	if p.Registration != nil && p.Registration.Name != "" {
		fmt.Fprintf(w, "name      %q\n", p.Registration.Name)
	}
	if p.Title != "" {
		fmt.Fprintf(w, "title     %q\n", p.Title)
	}
	list := cmp.Or(p.Entrants, new(draw.Summary))
	describeClaim(w, &draw.Claim{Rules: p.Rules, Count: list.Count, Weight: list.Weight, Stratified: len(p.Strata) > 0})
	fmt.Fprintf(w, "chain     %v\n", p.Chain)
	if p.Registration == nil {
		fmt.Fprintf(w, "round     %d, due at %s\n", p.Round, p.Due)
	}
}

func describeRules(w io.Writer, r draw.Rules, count, weight uint64) {
	describeClaim(w, &draw.Claim{Rules: r, Count: count, Weight: weight})
}

// describeClaim also says when no bets are bound, since an ID does not promise that any will be.
func describeClaim(w io.Writer, c *draw.Claim) {
	r, count, weight := c.Rules, c.Count, c.Weight
	method := describeMethod(r)
	if c.Stratified && len(r.Strata) == 0 {
		method = strings.Replace(method, ",", ", in the strata that its plan names,", 1)
	} else if r.Method == draw.Sample && weight > count && !c.Stratified {
		method = strings.Replace(method, ",", ", by weight,", 1)
	}
	fmt.Fprintf(w, "method    %s\n", method)
	switch {
	case count == 0:
		fmt.Fprintln(w, "bets      none are bound, so nothing shows which tickets were sold")
	case drawsNumbers(r.Method):
		fmt.Fprintf(w, "bets      %d are bound by the plan\n", count)
	case c.Stratified:
		fmt.Fprintf(w, "entrants  %d, with %d items in all\n", count, weight)
	case weight == count:
		fmt.Fprintf(w, "entrants  %d, with equal chances\n", count)
	default:
		fmt.Fprintf(w, "entrants  %d, with %d tickets in all\n", count, weight)
	}
	if r.Method == draw.Winners && r.Count+r.Alternates > count {
		fmt.Fprintln(w, "note      there are fewer entrants than places, so all are drawn, and the last places stay empty")
	}
}

func drawsNumbers(m draw.Method) bool { return m == draw.Integers || m == draw.Drums }

func describeMethod(r draw.Rules) string {
	switch r.Method {
	case draw.Winners:
		return fmt.Sprintf("winners: %d, alternates: %d", r.Count, r.Alternates)
	case draw.Sample:
		return describeSample(r)
	case draw.Shuffle:
		return "a shuffle"
	case draw.Bracket:
		return fmt.Sprintf("a bracket, seeds: %d", r.Seeds)
	case draw.Drums:
		return describeDrums(r.Drums) + describeLotto(r.Lotto)
	}
	text := fmt.Sprintf("integers: %d, from %d to %d", r.Count, r.Range.Min, r.Range.Max)
	if r.Range.Distinct {
		text += ", all different"
	}
	return text
}

func describeSample(r draw.Rules) string {
	text := fmt.Sprintf("a sample of %d", r.Size())
	var strata []string
	for _, s := range r.Strata {
		strata = append(strata, fmt.Sprintf("%d of %q", s.Count, s.Name))
	}
	if len(strata) > 0 && r.Strata[0].Name == "" {
		text += " single items"
	} else if len(strata) > 0 {
		text += " single items (" + strings.Join(strata, "; ") + ")"
	}
	if r.Replacement {
		text += ", with replacement"
	}
	if len(r.Extensions) == 0 {
		return text + ", which cannot be extended"
	}
	return text + ", which may be extended by " + r.DescribeExtensions()
}

func describeDrums(drums []draw.Drum) string {
	var texts []string
	for _, drum := range drums {
		text := fmt.Sprintf("%d of %d..%d", drum.Count, drum.Min, drum.Max)
		if !drum.Distinct {
			text += withReplacement
		}
		texts = append(texts, text)
	}
	return "drums: " + strings.Join(texts, "; ")
}

func describeLotto(l draw.Lotto) (text string) {
	add := func(has bool, words ...any) {
		if has {
			text += "; " + fmt.Sprint(words...)
		}
	}
	add(l.Bonus > 0, "bonus balls: ", l.Bonus)
	add(l.System > 0, "system bets of up to ", l.System, " numbers")
	add(l.Stakes, "stakes")
	add(l.Lines, "tickets of several lines")
	add(len(l.Prizes) > 0, "prizes: ", strings.Join(l.Prizes, ", "))
	return text
}

// describeList says how a list was read, and where a list may not mean what its reader takes it to.
func describeList(w io.Writer, p *draw.Plan, list *draw.List) {
	if list == nil || drawsNumbers(p.Method) { // bets are whole lines, and change nobody's chances
		return
	}
	fmt.Fprintf(w, "read as   %s\n", list.Description())
	if others := list.OtherColumns(); len(others) > 0 {
		fmt.Fprintf(w, "note      the columns %q do not change anybody's chances\n", others)
	}
	if list.LooksLikeTable() {
		fmt.Fprintln(w, "note      the list looks like a table, but each whole line is read as a name with one ticket")
	}
}

// describeStrata lets a reviewer compare each stratum with the counts that it should have.
func describeStrata(w io.Writer, p *draw.Plan, list *draw.List) {
	if list == nil {
		return
	}
	populations, _ := p.Populations(list) // the list has been checked
	for i, all := range populations {
		fmt.Fprintf(w, "stratum   %q has %d items in %d rows\n", p.Strata[i].Name, all.Items, all.Entries)
	}
}

// printDrawn gives a terminal only the start of a long result.
func printDrawn(w io.Writer, r draw.Result) error {
	const most = 1000
	cut := max(len(r.Winners), len(r.Alternates), len(r.Sample), len(r.Order), len(r.Bracket), len(r.Integers)) > most
	if !cut || !cli.IsTerminal(w) {
		return r.WriteText(w)
	}
	defer fmt.Fprintln(w, "The rest is in the receipt. To get every line, send this output to a file.")
	return draw.Result{
		Winners: upTo(most, r.Winners), Alternates: upTo(most, r.Alternates), Sample: upTo(most, r.Sample),
		Order: upTo(most, r.Order), Bracket: upTo(most, r.Bracket), Integers: upTo(most, r.Integers),
	}.WriteText(w)
}

func upTo[T any](most int, items []T) []T { return items[:min(most, len(items))] }
