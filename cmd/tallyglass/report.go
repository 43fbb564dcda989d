package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
)

// A verdictReport is a result in two forms: labelled lines for people, and an object for --json.
type verdictReport struct {
	strings.Builder
	values object
	margin int // the columns for a label
}

func newReport(margin int) *verdictReport {
	return &verdictReport{values: object{}, margin: margin}
}

func (r *verdictReport) print(cmd *cobra.Command) error {
	return printResult(cmd, r.values, r.String())
}

// say adds a line to the text alone.
func (r *verdictReport) say(label, format string, args ...any) {
	fmt.Fprintf(r, "%-*s%s\n", r.margin, label, fmt.Sprintf(format, args...))
}

func (r *verdictReport) add(label string, value any) {
	r.values[label] = value
	r.say(label, "%v", value)
}

// sayWrapped fills lines with words, so that 120 names fit on a page.
func (r *verdictReport) sayWrapped(label string, words []string) {
	const width = 100
	line := words[0]
	for _, word := range words[1:] {
		if r.margin+len(line)+len(word) >= width {
			r.say(label, "%s", line)
			label, line = "", word
		} else {
			line += " " + word
		}
	}
	r.say(label, "%s", line)
}

// addUnchecked says what a verdict leaves open.
func (r *verdictReport) addUnchecked(text string) {
	earlier, _ := r.values["unchecked"].([]string)
	r.values["unchecked"] = append(earlier, text)
	r.sayWrapped("unchecked", strings.Fields(text))
}

func (r *verdictReport) addRounds(verb string, chain timetable, first, last uint64) {
	from, to := chain.Due(first).Format(spec.TimeLayout), chain.Due(last).Format(spec.TimeLayout)
	r.values[verb], r.values["first_round"], r.values["last_round"] = true, first, last
	r.values["first_due"], r.values["last_due"] = from, to
	r.say(verb, "rounds %d to %d", first, last)
	r.say("due", "from %s to %s", from, to)
}

// addLast gives what to compare with a mirror. A forged history could end with the true value, but not with its proof.
func (r *verdictReport) addLast(last *spec.Round) {
	r.values["last_randomness"] = last.Randomness
	r.say("last value", "%v", last.Randomness)
	r.values["last_proof"] = spec.Hash(sha256.Sum256(last.JSON()))
	r.say("last proof", "%v", r.values["last_proof"])
}

// addChain names a chain by its hash, and by what that hash fixes.
func (r *verdictReport) addChain(chain *spec.Chain) {
	var founders []string
	for _, m := range chain.Members {
		founders = append(founders, m.Name)
	}
	r.add("chain", chain.Hash())
	r.addFounding(chain.Due(1), chain.Period(), founders)
}

func (r *verdictReport) addFounding(first time.Time, period time.Duration, founders []string) {
	began := first.Format(spec.TimeLayout)
	r.values["began"], r.values["period_ms"], r.values["founders"] = began, period.Milliseconds(), founders
	r.say("began", "%s, with a round every %v", began, period)
	var names []string
	for _, name := range founders {
		names = append(names, printableName(name))
	}
	r.sayList("founders", fmt.Sprintf("%d operators:", len(names)), names)
}

func (r *verdictReport) addSigners(signers []audit.Signer, epochs uint64) {
	r.values["signers"], r.values["epochs"] = signers, epochs
	lead := fmt.Sprintf("%d operators:", len(signers))
	if epochs > 1 {
		lead = fmt.Sprintf("%d operators, each with how many of the %d epochs it has signed:", len(signers), epochs)
	}
	var names []string
	for _, s := range signers {
		name := printableName(s.Name)
		if epochs > 1 {
			name += fmt.Sprintf(" (%d)", s.Epochs)
		}
		names = append(names, name)
	}
	r.sayList("signers", lead, names)
	if len(signers) > 0 && strings.HasPrefix(signers[0].Name, spec.UnnamedSeat) {
		r.say("", `each # is a committee and a seat; for names, give --lineage what "get --lineage" prints`)
	}
}

func (r *verdictReport) sayList(label, lead string, items []string) {
	for i := range max(0, len(items)-1) {
		items[i] += ","
	}
	r.sayWrapped(label, append([]string{lead}, items...))
}

// printableName quotes a name that breaks the rules, which a verifier leaves to the quorum that let the member in.
func printableName(name string) string {
	if spec.CheckName(strings.TrimPrefix(name, spec.UnnamedSeat)) != nil {
		return strconv.QuoteToASCII(name)
	}
	return name
}

// addRetired says what no offline check can know.
func (r *verdictReport) addRetired(chain *spec.Chain, last spec.Header) {
	r.add("committee", last.Committee)
	if chain.CommitteeAt(last.Epoch) == chain.Newest() {
		r.addUnchecked("whether the signers' keys had been replaced by then, which a newer --lineage would show")
	}
	r.addUnchecked("whether stolen keys of a whole quorum, retired ones too, signed this beside the true history; " +
		`to rule that out, see that "tallyglass get" gives the same last round and proof from mirrors that you trust`)
}

// originOf returns the lines of a draw's verdict that say whose value it rests on. The round may be nil.
func originOf(chain *beacon.Chain, round *beacon.Round) *verdictReport {
	r := newReport(10)
	r.values["chain"] = chain.Hash()
	r.addFounding(chain.Due(1), chain.Period(), chain.Committees()[0].Members)
	if round != nil {
		var signers []audit.Signer
		for _, name := range chain.Signers(round) {
			signers = append(signers, audit.Signer{Name: name, Epochs: 1})
		}
		r.addSigners(signers, 1)
	}
	return r
}

// nameByFlag gives a receipt's chain the lineage in --lineage, if any. A receipt's own has only keys, and no names.
func nameByFlag(cmd *cobra.Command, chain *beacon.Chain) error {
	path, _ := cmd.Flags().GetString("lineage")
	if path == "" {
		return nil
	}
	data, err := readDocument(path)
	if err != nil {
		return err
	}
	if err := chain.VerifyLineage(data); err != nil {
		return fileVerdict(path, err)
	}
	return nil
}

// fetchOrigin is originOf with the names that mirrors give. A verdict stands without them, but not with a conflict.
func fetchOrigin(ctx context.Context, c *client.Client, round *beacon.Round) (*verdictReport, error) {
	if round != nil && strings.HasPrefix(c.Chain().Signers(round)[0], spec.UnnamedSeat) {
		if _, err := c.Lookahead(ctx); errors.Is(err, client.ErrConflict) { // which fetches the changes
			return nil, err
		}
	}
	return originOf(c.Chain(), round), nil
}
