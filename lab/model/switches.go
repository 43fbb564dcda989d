package model

import "fmt"

// This is a model of its own, for the switch from an old protocol to a new one. It has four seats. A colluder holds
// one, assents to everything, and tells each member whatever suits it, at each instant. Agreement is reduced
// to one decision for each height, of which the colluder chooses the value, and which two honest members hear of.

const switchers = 3 // the honest members

// switchRules are the product's if all are false. Each weakens one.
type switchRules struct {
	quorumSuffices bool // a member assents once it sees q that are ready
	absentAreReady bool // it waits only for the members that it hears
	claimsLast     bool // it believes what a member said on an earlier link
	assentsLast    bool // an assent serves at later heights too
	followsDown    bool // it assents to the old protocol if somebody is not ready for the new one
	oneTeaches     bool // it takes a switch from f members
	noneTeach      bool // it knows only of switches that it saw decided
	noLeavingOut   bool // operators cannot let a switch go ahead without a member
}

type switchState struct {
	upgraded, down, everUpgraded [switchers]bool
	upgradedHere                 [switchers]bool // at some time in the open height
	knows                        [switchers]bool // of the switch
	assents, dissents            [switchers]bool // to the new protocol, and to going back
	leftOut                      bool            // the operators have named the colluder
	switched                     bool
	harm                         string
}

func trues(flags [switchers]bool) (count int) {
	for _, set := range flags {
		if set {
			count++
		}
	}
	return count
}

// allSeemReady reports whether a member that is up would assent to the new protocol.
func (r switchRules) allSeemReady(s switchState, m int, colluderClaims bool) bool {
	var seen [switchers]bool
	for other := range switchers {
		believed := r.absentAreReady || (r.claimsLast && s.everUpgraded[other])
		seen[other] = (!s.down[other] && s.upgraded[other]) || (s.down[other] && believed)
	}
	enough := trues(seen) == switchers || (r.quorumSuffices && trues(seen) == honestQuorum)
	return s.upgraded[m] && enough && (colluderClaims || s.leftOut)
}

// learns reports whether the honest members that are up can teach the switch by themselves.
func (r switchRules) learns(s switchState) bool {
	for m, down := range s.down {
		s.knows[m] = s.knows[m] && !down
	}
	return !r.noneTeach && trues(s.knows) >= honestQuorum
}

func (r switchRules) steps(s switchState, visit func(switchState)) {
	step := func(allowed bool, change func(t *switchState)) {
		if t := s; allowed {
			change(&t)
			visit(t)
		}
	}
	step(!r.noLeavingOut, func(t *switchState) { t.leftOut = !t.leftOut })
	step(true, r.endHeight)
	for m := range switchers {
		up := !s.down[m]
		step(true, func(t *switchState) { t.down[m] = up })
		step(!up, func(t *switchState) { t.upgraded[m], t.upgradedHere[m], t.everUpgraded[m] = true, true, true })
		step(!up, func(t *switchState) { t.upgraded[m] = false })
		step(!up && trues(s.knows) == switchers, func(t *switchState) { t.knows[m] = false }) // an old disk
		step(up && r.allSeemReady(s, m, true), func(t *switchState) { t.assents[m] = true })
		step(up && s.knows[m] && s.upgraded[m] && r.followsDown, func(t *switchState) { t.dissents[m] = true })
		step(up && (r.learns(s) || r.oneTeaches), func(t *switchState) { t.knows[m] = true })
		step(!s.switched && trues(s.assents) >= honestQuorum, func(t *switchState) { // and m misses the decision
			t.switched, t.knows = true, [switchers]bool{m != 0, m != 1, m != 2}
			if trues(s.upgradedHere) < switchers {
				t.harm = "left behind"
			}
			r.endHeight(t)
		})
	}
}

func (r switchRules) endHeight(s *switchState) {
	s.upgradedHere = s.upgraded
	if !r.assentsLast {
		s.assents, s.dissents = [switchers]bool{}, [switchers]bool{}
	}
}

// harm names what must never be, if a state has it. The way on is that all upgrade, with no help from the colluder.
func (r switchRules) harm(s switchState) string {
	ahead := s
	ahead.upgraded, ahead.down, ahead.leftOut = [switchers]bool{true, true, true}, [switchers]bool{}, !r.noLeavingOut
	switch {
	case trues(s.knows) > 0 && !s.switched:
		return "a false switch"
	case trues(s.dissents) >= honestQuorum:
		return "forced back"
	case !s.switched && !r.allSeemReady(ahead, 0, false):
		return "barred"
	case s.switched && trues(s.knows) < switchers && !r.learns(ahead):
		return "split"
	}
	return s.harm
}

// search returns how many states it saw, and the first harm.
func (r switchRules) search() (states int, err error) {
	seen := map[switchState]bool{{}: true}
	for queue := []switchState{{}}; len(queue) > 0; queue = queue[1:] {
		if harm := r.harm(queue[0]); harm != "" {
			return len(seen), fmt.Errorf("%s, in %+v", harm, queue[0])
		}
		r.steps(queue[0], func(t switchState) {
			if !seen[t] {
				seen[t], queue = true, append(queue, t)
			}
		})
	}
	return len(seen), nil
}
