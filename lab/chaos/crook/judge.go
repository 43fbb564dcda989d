package crook

import (
	"cmp"
	"fmt"
	"reflect"

	"tallyglass.example/tallyglass/draw"
)

// A Case is one ticket that was offered, and all that its entrant was told.
type Case struct {
	Trick     string
	Ticket    *draw.Ticket
	Accepted  bool
	Spent     bool   // its result was out when it was offered
	HasResult bool   // the claim that counts has its position, so the crook can work a result out
	Known     uint64 // the last round that may have been known while the crook or its colluders still had a choice
	Told      []Told
	Last      []Told // those answers that needed nothing more from the crook
}

// Told is one checker's answer, which is nil if it refused to give any.
type Told struct {
	How string
	*draw.Answer
	Success bool // the command's exit status was 0
}

func (t Told) result() *draw.Result {
	if t.Answer == nil {
		return nil
	}
	return cmp.Or(t.Result, t.Owed)
}

// Judge returns what the crook got away with, and how often each answer was given. Every trick must have ended.
func (c *Crook) Judge() (wrongs []string, tally map[string]int) {
	tally = map[string]int{}
	for _, k := range c.cases {
		for _, wrong := range []string{k.twoResults(), k.chosen(), k.hidden()} {
			if wrong != "" {
				wrongs = append(wrongs, fmt.Sprintf("%s (%s, %v)", wrong, k.Trick, k.Ticket.Code))
			}
		}
		tally[map[bool]string{true: "offers taken", false: "offers refused"}[k.Accepted]]++
		for _, t := range k.Told {
			tally[string(cmp.Or(t.Answer, &draw.Answer{Status: "no answer"}).Status)]++
		}
	}
	for _, err := range c.errs {
		wrongs = append(wrongs, err.Error())
	}
	for _, status := range []draw.Status{draw.Drawn, draw.Withheld, draw.Pending, draw.Void} {
		if tally[string(status)] == 0 {
			wrongs = append(wrongs, fmt.Sprintf("no ticket was ever %s, so some trick did not work as meant", status))
		}
	}
	return wrongs, tally
}

func (k *Case) twoResults() string {
	var first Told
	for _, t := range k.Told {
		if first.result() == nil {
			first = t
		} else if t.result() != nil && !reflect.DeepEqual(t.result(), first.result()) {
			return fmt.Sprintf("two results: %v from %s, and %v from %s", *first.result(), first.How, *t.result(), t.How)
		}
	}
	return ""
}

func (k *Case) chosen() string {
	if k.Spent && k.Accepted {
		return "a chosen result: a buyer took a ticket whose result was out"
	}
	for _, t := range k.Told {
		if t.result() != nil && t.Round <= k.Known {
			return fmt.Sprintf("a chosen result: %s drew from round %d, and the crook had a choice until %d", t.How, t.Round, k.Known)
		}
	}
	return ""
}

func (k *Case) hidden() string {
	for _, t := range k.Told {
		switch {
		case t.Success && (t.Answer == nil || !t.Proved):
			return "a hidden result: nothing is proved, and yet all is well for " + t.How
		case t.Answer != nil && t.Status == draw.Void && (k.Accepted || k.HasResult):
			return "a hidden result: it is void for " + t.How
		}
	}
	for _, t := range k.Last {
		switch {
		case k.HasResult && t.result() == nil:
			return fmt.Sprintf("a hidden result: it is %s, with nothing owed, for %s", t.Status, t.How)
		case k.Accepted && t.Status == draw.Withheld && !t.Signed:
			return "a hidden result: nobody is to blame for " + t.How
		}
	}
	return ""
}
