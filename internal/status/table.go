package status

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// Table returns the report for a person. Stopped agreement comes first, and then the members in trouble.
func (r Report) Table() string {
	var b bytes.Buffer
	if r.Agreement.Alarming() {
		b.WriteString(r.banner())
	}
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "chain\t%v\n", r.Chain)
	fmt.Fprintf(w, "view of\t%s, at %s", r.ViewOf, r.Time.Format(time.RFC3339))
	if r.Relays > 0 {
		fmt.Fprint(w, ", passed on by a mirror")
	}
	fmt.Fprintf(w, "\nstate\t%s\n", r.State)
	if r.ViewOf == NoSeat {
		r.writeChanges(w)
	} else {
		r.writeView(w)
	}
	w.Flush()
	var lines []string
	for line := range strings.Lines(b.String()) {
		lines = append(lines, strings.TrimRight(line, " \n")+"\n")
	}
	return strings.Join(lines, "")
}

func (r Report) writeView(w io.Writer) {
	fmt.Fprintf(w, "round\t%d, lag %v\n", r.Round, millis(r.LagMS))
	if r.SealedRound > r.Round && r.SealedAheadMS > 0 {
		fmt.Fprintf(w, "sealed\tthrough round %d, %v ahead\n", r.SealedRound, millis(r.SealedAheadMS).Round(time.Second))
	} else {
		fmt.Fprintf(w, "sealed\tthrough round %d, nothing ahead\n", r.SealedRound)
	}
	r.writeMargin(w)
	fmt.Fprintf(w, "old disks\t%s\n", spec.DescribeOldDisks(len(r.Members)))
	if r.Protocol != nil {
		r.Protocol.write(w)
	}
	if fetching := len(r.Names(Member.TakesPart)) - r.complete(); fetching > 0 {
		fmt.Fprintf(w, "the past\theld in full by %d of those, while %d fetch it\n", r.complete(), fetching)
	}
	if slow := r.Names(Member.HasSlowDisk); len(slow) > 0 {
		fmt.Fprintf(w, "slow disks\t%s\n", strings.Join(slow, ", "))
	}
	if mute := r.Names(Member.CannotVote); len(mute) > 0 && r.State != Waiting {
		fmt.Fprintf(w, "cannot vote\t%s\n", strings.Join(mute, ", "))
	}
	if r.Lost != "" {
		fmt.Fprintf(w, "lost\tno member that answers has %s; a mirror may, so see tallyglass restore\n", r.Lost)
	}
	r.writeChanges(w)
	if r.Halt != nil {
		fmt.Fprintf(w, "halted\t%s: %s\n", r.since(r.Halt.Since), r.Halt.Why)
		fmt.Fprintf(w, "missing\t%s\n", cmp.Or(strings.Join(r.Halt.Missing, ", "), "nobody"))
	}
	fmt.Fprintln(w, "\nMEMBER\tSTATE\tLAST SHARE\tCLOCK\tVERSION\tKEY AGE\tNOTES")
	troubled := slices.DeleteFunc(slices.Clone(r.Members), Member.sound)
	for _, m := range troubled {
		fmt.Fprintln(w, r.row(m))
	}
	for _, m := range r.Members {
		if m.sound() {
			fmt.Fprintln(w, r.row(m))
		}
	}
}

const (
	bannerMark  = "!!! "
	bannerWidth = 96
)

func (r Report) banner() string {
	a := r.Agreement
	paragraphs := []string{
		strings.ToUpper(a.verdict()) + ": " + a.timeLeft(),
		fmt.Sprintf("Members have waited at height %d %s: %s.", a.Height, r.since(a.Since), a.Why),
		"",
	}
	for i, step := range r.Advice() {
		paragraphs = append(paragraphs, fmt.Sprintf("%d. %s", i+1, step))
	}
	if a.Resume != nil && a.Height > 1 {
		paragraphs = append(paragraphs, "", "These may resume: "+strings.Join(a.Resume.Candidates, ", "))
	}
	var b strings.Builder
	for _, paragraph := range paragraphs {
		for _, line := range wrap(paragraph, bannerWidth) {
			b.WriteString(bannerMark + line + "\n")
		}
	}
	return b.String() + "\n"
}

// wrap breaks a paragraph between words. A command, which follows a colon, stays in one piece.
func wrap(paragraph string, width int) []string {
	text, command, found := strings.Cut(paragraph, ": tallyglass ")
	if found {
		return append(wrap(text+":", width), "       tallyglass "+command)
	}
	lines := []string{""}
	for word := range strings.FieldsSeq(text) {
		last := &lines[len(lines)-1]
		switch {
		case *last == "":
			*last = word
		case len(*last)+1+len(word) > width:
			lines = append(lines, "   "+word)
		default:
			*last += " " + word
		}
	}
	return lines
}

func (m Member) sound() bool { return m.State == OK && len(m.Evidence) == 0 && !m.HasSlowDisk() }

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
	if m.Says != nil && m.Says.MissingRounds > 0 {
		notes = append(notes, fmt.Sprintf("it lacks %d rounds", m.Says.MissingRounds))
	}
	if m.HasSlowDisk() {
		notes = append(notes, fmt.Sprintf("its disk is slow: a sync takes %v", millis(int64(m.Says.SyncMS))))
	}
	for _, name := range m.Evidence {
		notes = append(notes, "proof of misbehaviour at /v1/evidence/"+name)
	}
	cells := []string{m.Name, m.State, share, clock, cmp.Or(m.Version, "-"), ageText(r.KeyAge(m))}
	return strings.Join(append(cells, strings.Join(notes, "; ")), "\t")
}

func (r Report) since(t time.Time) string {
	text := fmt.Sprintf("since %s (%v)", t.Format(time.RFC3339), r.Time.Sub(t).Round(time.Second))
	if t.Equal(r.Started) {
		text += " or before"
	}
	return text
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
