package model

import "testing"

func TestNoHeightThatAGuestHasHeldIsSealedAgain(t *testing.T) {
	t.Parallel()
	rules := guestRules{heights: 3}
	if *large {
		rules.heights = 4
	}
	states, fork := rules.searchGuests()
	if t.Logf("%d states", states); fork != "" {
		t.Error(fork)
	}
}

// The last is no rule, but what guests cannot stop.
func TestEachRuleOfTheGuestsIsNeeded(t *testing.T) {
	for name, rules := range map[string]guestRules{
		"no ID":                              {noID: true},
		"one guest suffices":                 {oneSuffices: true},
		"any mirror stands in for a guest":   {anyMirror: true},
		"a member lists while it waits":      {listsWaiting: true},
		"it votes before it takes the block": {keepsBlock: true},
		"with no list, a new store counts":   {anyAge: true},
		"a restored mirror keeps its ID":     {copyKeepsID: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules.heights = 2
			states, fork := rules.searchGuests()
			if t.Logf("%d states: %s", states, fork); fork == "" {
				t.Error("the model found no fork")
			}
		})
	}
}
