package status

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Table returns the report for a person. Members in trouble come first.
func (r Report) Table() string {
	var b bytes.Buffer
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "chain\t%v\n", r.Chain)
	fmt.Fprintf(w, "view of\t%s, at %s", r.ViewOf, r.Time.Format(time.RFC3339))
	if r.Relays > 0 {
		fmt.Fprint(w, ", passed on by a mirror")
	}
	fmt.Fprintf(w, "\nstate\t%s\n", r.State)
	fmt.Fprintf(w, "round\t%d, lag %v\n", r.Round, millis(r.LagMS))
	if r.SealedRound > r.Round && r.SealedAheadMS > 0 {
		fmt.Fprintf(w, "sealed\tthrough round %d, %v ahead\n", r.SealedRound, millis(r.SealedAheadMS).Round(time.Second))
	} else {
		fmt.Fprintf(w, "sealed\tthrough round %d, nothing ahead\n", r.SealedRound)
	}
	fmt.Fprintf(w, "margin\t%d (%d of %d members are ok, and %d are needed)\n", r.Margin, r.Quorum+r.Margin, len(r.Members), r.Quorum)
	if r.Halt != nil {
		fmt.Fprintf(w, "halted\t%s: %s\n", r.since(r.Halt.Since), r.Halt.Why)
		fmt.Fprintf(w, "missing\t%s\n", cmp.Or(strings.Join(r.Halt.Missing, ", "), "nobody"))
	}
	fmt.Fprintln(w, "\nMEMBER\tSTATE\tLAST SHARE\tCLOCK\tVERSION\tNOTES")
	troubled := slices.DeleteFunc(slices.Clone(r.Members), Member.sound)
	for _, m := range troubled {
		fmt.Fprintln(w, r.row(m))
	}
	for _, m := range r.Members {
		if m.sound() {
			fmt.Fprintln(w, r.row(m))
		}
	}
	w.Flush()
	var lines []string
	for line := range strings.Lines(b.String()) {
		lines = append(lines, strings.TrimRight(line, " \n")+"\n")
	}
	return strings.Join(lines, "")
}

func (m Member) sound() bool { return m.State == OK && len(m.Evidence) == 0 }

func (r Report) row(m Member) string {
	share, clock := "-", "-"
	if m.LastShare > 0 {
		share = fmt.Sprint(m.LastShare)
	}
	if m.ClockOffsetMS != nil {
		clock = fmt.Sprintf("%+d ms", *m.ClockOffsetMS)
	}
	var notes []string
	if m.State != OK {
		notes = append(notes, r.since(m.Since))
	}
	if m.Detail != "" {
		notes = append(notes, m.Detail)
	}
	for _, name := range m.Evidence {
		notes = append(notes, "proof of misbehaviour at /v1/evidence/"+name)
	}
	return strings.Join([]string{m.Name, m.State, share, clock, cmp.Or(m.Version, "-"), strings.Join(notes, "; ")}, "\t")
}

func (r Report) since(t time.Time) string {
	text := fmt.Sprintf("since %s (%v)", t.Format(time.RFC3339), r.Time.Sub(t).Round(time.Second))
	if !t.After(r.Started) {
		text += " or before"
	}
	return text
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
