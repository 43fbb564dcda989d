package cli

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

// A VerdictReport is a result in two forms: labelled lines for people, and an object for --json.
type VerdictReport struct {
	strings.Builder
	Values Object
	margin int // the columns for a label
}

func NewReport(margin int) *VerdictReport {
	return &VerdictReport{Values: Object{}, margin: margin}
}

func (r *VerdictReport) Print(cmd *cobra.Command) error {
	return PrintResult(cmd, r.Values, r.String())
}

// Say adds a line to the text alone.
func (r *VerdictReport) Say(label, format string, args ...any) {
	fmt.Fprintf(r, "%-*s%s\n", r.margin, label, fmt.Sprintf(format, args...))
}

func (r *VerdictReport) Add(label string, value any) {
	r.Values[label] = value
	r.Say(label, "%v", value)
}

// sayWrapped fills lines with words, so that 120 names fit on a page.
func (r *VerdictReport) sayWrapped(label string, words []string) {
	const width = 100
	line := words[0]
	for _, word := range words[1:] {
		if r.margin+len(line)+len(word) >= width {
			r.Say(label, "%s", line)
			label, line = "", word
		} else {
			line += " " + word
		}
	}
	r.Say(label, "%s", line)
}

// AddUnchecked says what a verdict leaves open.
func (r *VerdictReport) AddUnchecked(text string) {
	earlier, _ := r.Values["unchecked"].([]string)
	r.Values["unchecked"] = append(earlier, text)
	r.sayWrapped("unchecked", strings.Fields(text))
}

func (r *VerdictReport) AddRounds(verb string, chain timetable, first, last uint64) {
	from, to := chain.Due(first).Format(spec.TimeLayout), chain.Due(last).Format(spec.TimeLayout)
	r.Values[verb], r.Values["first_round"], r.Values["last_round"] = true, first, last
	r.Values["first_due"], r.Values["last_due"] = from, to
	r.Say(verb, "rounds %d to %d", first, last)
	r.Say("due", "from %s to %s", from, to)
}

// AddLast gives what to compare with a mirror. A forged history could end with the true value, but not with its proof.
func (r *VerdictReport) AddLast(last *spec.Round) {
	r.Values["last_randomness"] = last.Randomness
	r.Say("last value", "%v", last.Randomness)
	r.Values["last_proof"] = spec.Hash(sha256.Sum256(last.JSON()))
	r.Say("last proof", "%v", r.Values["last_proof"])
}

// AddChain names a chain by its hash, and by what that hash fixes.
func (r *VerdictReport) AddChain(chain *spec.Chain) {
	var founders []string
	for _, m := range chain.Members {
		founders = append(founders, m.Name)
	}
	r.Add("chain", chain.Hash())
	r.addFounding(chain.Due(1), chain.Period(), founders)
}

func (r *VerdictReport) addFounding(first time.Time, period time.Duration, founders []string) {
	began := first.Format(spec.TimeLayout)
	r.Values["began"], r.Values["period_ms"], r.Values["founders"] = began, period.Milliseconds(), founders
	r.Say("began", "%s, with a round every %v", began, period)
	var names []string
	for _, name := range founders {
		names = append(names, PrintableName(name))
	}
	r.sayList("founders", fmt.Sprintf("%d operators:", len(names)), names)
}

func (r *VerdictReport) AddSigners(signers []audit.Signer, epochs uint64) {
	r.Values["signers"], r.Values["epochs"] = signers, epochs
	lead := fmt.Sprintf("%d operators:", len(signers))
	if epochs > 1 {
		lead = fmt.Sprintf("%d operators, each with how many of the %d epochs it has signed:", len(signers), epochs)
	}
	var names []string
	for _, s := range signers {
		name := PrintableName(s.Name)
		if epochs > 1 {
			name += fmt.Sprintf(" (%d)", s.Epochs)
		}
		names = append(names, name)
	}
	r.sayList("signers", lead, names)
	if len(signers) > 0 && strings.HasPrefix(signers[0].Name, spec.UnnamedSeat) {
		r.Say("", `each # is a committee and a seat; for names, give --lineage what "get --lineage" prints`)
	}
}

func (r *VerdictReport) sayList(label, lead string, items []string) {
	for i := range max(0, len(items)-1) {
		items[i] += ","
	}
	r.sayWrapped(label, append([]string{lead}, items...))
}

// PrintableName quotes a name that breaks the rules, which a verifier leaves to the quorum that let the member in.
func PrintableName(name string) string {
	if spec.CheckName(strings.TrimPrefix(name, spec.UnnamedSeat)) != nil {
		return strconv.QuoteToASCII(name)
	}
	return name
}

// AddRetired says what no offline check can know.
func (r *VerdictReport) AddRetired(chain *spec.Chain, last spec.Header) {
	r.Add("committee", last.Committee)
	if chain.CommitteeAt(last.Epoch) == chain.Newest() {
		r.AddUnchecked("whether the signers' keys had been replaced by then, which a newer --lineage would show")
	}
	r.AddUnchecked("whether stolen keys of a whole quorum, retired ones too, signed this beside the true history; " +
		`to rule that out, see that "tallyglass get" gives the same last round and proof from mirrors that you trust`)
}

// OriginOf returns the lines of a draw's verdict that say whose value it rests on. The round may be nil.
func OriginOf(chain *beacon.Chain, round *beacon.Round) *VerdictReport {
	r := NewReport(10)
	r.Values["chain"] = chain.Hash()
	r.addFounding(chain.Due(1), chain.Period(), chain.Committees()[0].Members)
	if round != nil {
		var signers []audit.Signer
		for _, name := range chain.Signers(round) {
			signers = append(signers, audit.Signer{Name: name, Epochs: 1})
		}
		r.AddSigners(signers, 1)
	}
	return r
}

// NameByFlag gives a receipt's chain the lineage in --lineage, if any. A receipt's own has only keys, and no names.
func NameByFlag(cmd *cobra.Command, chain *beacon.Chain) error {
	path, _ := cmd.Flags().GetString("lineage")
	if path == "" {
		return nil
	}
	data, err := ReadDocument(path)
	if err != nil {
		return err
	}
	if err := chain.VerifyLineage(data); err != nil {
		return FileVerdict(path, err)
	}
	return nil
}

// FetchOrigin is [OriginOf] with the names that mirrors give. A verdict stands without them, but not with a conflict.
func FetchOrigin(ctx context.Context, c *client.Client, round *beacon.Round) (*VerdictReport, error) {
	if round != nil && strings.HasPrefix(c.Chain().Signers(round)[0], spec.UnnamedSeat) {
		if _, err := c.Lookahead(ctx); errors.Is(err, client.ErrConflict) { // which fetches the changes
			return nil, err
		}
	}
	return OriginOf(c.Chain(), round), nil
}
