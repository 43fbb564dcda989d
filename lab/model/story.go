package model

import (
	"fmt"
	"strings"
)

// tell plays steps from the start, and describes each. It forgets nothing on the way, so it
// also shows that a counterexample is not a product of the search's shortcuts.
func (c *committee) tell(steps []step) (story string, end state, err error) {
	var out strings.Builder
	s := c.start()
	for number, st := range steps {
		if !c.possible(&s, st) {
			return out.String(), s, fmt.Errorf("step %d, %+v, is not possible", number+1, st)
		}
		before := s
		c.take(&s, st)
		fmt.Fprintf(&out, "%2d. %s%s\n", number+1, c.describe(&before, &s, st), c.effects(&before, &s, st))
	}
	return out.String(), s, nil
}

func name(member int) string { return string(rune('A' + member)) }

func (c *committee) describe(before, after *state, st step) string {
	who, written := name(st.member), after.members[st.member].record
	switch st.action {
	case note:
		return fmt.Sprintf("%s checks a block of height %d", who, st.height)
	case vote:
		return fmt.Sprintf("%s votes at height %d", who, st.height)
	case rebuild:
		if before.members[st.member].process.isFresh(st.height) {
			return fmt.Sprintf("%s has seen its dealing certified, and writes a record: votes from %d", who, written.from)
		}
		heard := c.names(func(j int) bool {
			p := &before.members[st.member].process
			return j != st.member && min(p.answers[j], p.doubtful[j]) < st.height
		})
		if c.colluders > 0 {
			heard += " and every colluder"
		}
		if c.liars(before, before.members[st.member].in) > c.colluders {
			heard += " and thief"
		}
		return fmt.Sprintf("%s has heard %s below height %d, and writes a record: votes from %d, noted %d",
			who, heard, st.height, written.from, written.noted)
	case enter:
		return fmt.Sprintf("%s enters committee %d", who, st.era)
	case confirm:
		return who + " has enough answers to confirm its record"
	case leak:
		return fmt.Sprintf("the retired keys of committee %d leak", before.leaked)
	case resume:
		return fmt.Sprintf("%s is resumed at height %d", who, st.height)
	case restart:
		return who + " restarts"
	case wipe:
		return who + " restarts without its record"
	case setAside:
		return who + " sets its record aside, and runs on"
	case rollBack:
		return who + " restarts with an old record"
	case restore:
		return who + " restarts with an old record that nobody can prove old"
	case writeRoll:
		listed := c.names(func(j int) bool { return after.members[j].process.token == inRoll })
		return fmt.Sprintf("the maker writes a roll for height %d with the tokens of %s", st.height, listed)
	default:
		return fmt.Sprintf("height %d is certified", st.height)
	}
}

// effects describes what followed from a step at once.
func (c *committee) effects(before, after *state, st step) (text string) {
	signers := c.names(func(j int) bool { return after.members[j].signed && !before.members[j].signed })
	if signers != "" && !before.voucher {
		text += "; signed by " + signers
	}
	if after.voucher && !before.voucher {
		text += "; that makes a voucher"
	}
	voters := c.names(func(j int) bool { return after.members[j].votes != before.members[j].votes })
	if voters != "" && st.action != vote && st.action != leak {
		text += "; votes from " + voters
	}
	return text
}

func (c *committee) names(match func(member int) bool) string {
	var names []string
	for j := range c.honest() {
		if match(j) {
			names = append(names, name(j))
		}
	}
	return strings.Join(names, ", ")
}
