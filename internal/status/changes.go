package status

import (
	"fmt"
	"io"
	"strings"
	"time"
)

const (
	day = 24 * time.Hour
	// OldKeys is the age at which node keys are overdue for renewal.
	OldKeys = 365 * day
)

// KeyAge returns for how long a member's node keys have opened rounds. It is negative if they have yet to.
func (r Report) KeyAge(m Member) time.Duration {
	if m.KeysSince.IsZero() {
		return -1
	}
	return r.Time.Sub(m.KeysSince)
}

func ageText(age time.Duration) string {
	switch {
	case age < 0:
		return "new"
	case age < time.Hour:
		return fmt.Sprintf("%d min", age/time.Minute)
	case age < 2*day:
		return fmt.Sprintf("%d h", age/time.Hour)
	}
	return fmt.Sprintf("%d days", age/day)
}

func (r Report) writeMargin(w io.Writer) {
	const counts = "%d (%d of %d members take part, and %d are needed)"
	if len(r.Committees) < 2 {
		fmt.Fprintf(w, "margin\t"+counts+"\n", r.Margin, r.Quorum+r.Margin, len(r.Members), r.Quorum)
		return
	}
	fmt.Fprintf(w, "margin\t%d, the least of %d committees that have rounds to open\n", r.Margin, len(r.Committees))
	for _, c := range r.Committees {
		fmt.Fprintf(w, "committee %d\tmargin "+counts, c.Number, c.Margin, c.Quorum+c.Margin, c.Size, c.Quorum)
		if c.LastRound > 0 {
			fmt.Fprintf(w, ", through round %d", c.LastRound)
		} else {
			fmt.Fprintf(w, ", from round %d", c.FirstRound)
		}
		if len(c.Missing) > 0 {
			fmt.Fprintf(w, "; missing: %s", strings.Join(c.Missing, ", "))
		}
		fmt.Fprintln(w)
	}
}

func (r Report) writeChanges(w io.Writer) {
	if len(r.Unseen) > 0 {
		fmt.Fprintf(w, "unseen\tcommittee %d has rounds to open without %s, so the true margin may be lower\n",
			r.Unseen[0], r.ViewOf)
	}
	if r.Standing != nil {
		writeSeat(w, r.Standing.String())
	} else if r.OperatorKeyReplaced {
		writeSeat(w, OperatorKeyAdvice)
	}
	if r.KeepsOldKeys {
		fmt.Fprint(w, "kept keys\told node keys are not erased until enough peers confirm the handover; see the log\n")
	}
	for _, request := range r.Requests {
		if request.Refused == "" {
			fmt.Fprintf(w, "pending\t%s\n", request.What)
		} else {
			fmt.Fprintf(w, "held back\t%s: %s\n", request.What, request.Refused)
		}
	}
	if old := r.Names(func(m Member) bool { return r.KeyAge(m) > OldKeys }); len(old) > 0 {
		fmt.Fprintf(w, "old keys\tover a year old, and due for renewal: %s\n", strings.Join(old, ", "))
	}
}

func writeSeat(w io.Writer, text string) {
	label := "seat"
	for _, line := range wrap(text, bannerWidth) {
		fmt.Fprintf(w, "%s\t%s\n", label, strings.TrimSpace(line))
		label = ""
	}
}
