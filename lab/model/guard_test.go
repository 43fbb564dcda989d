package model

import (
	"testing"
)

func TestTheGuardKeepsRestoredMembersFromASealedHeight(t *testing.T) {
	for name, rules := range map[string]guardRules{
		"with no mirror":                {size: 4},
		"with a mirror":                 {size: 4, mirror: true},
		"at a handover":                 {size: 4, mirror: true, handover: true},
		"beside a member with no guard": {size: 4, unguarded: 1},
		"beside an earlier release":     {size: 4, earlier: 2},
		"among five":                    {size: 5, mirror: true},
	} {
		t.Run(name, func(t *testing.T) {
			if rules.size > 4 && !*large {
				t.Skip("it needs -large")
			}
			t.Parallel()
			states, fork := rules.searchGuard()
			if t.Logf("%d states", states); fork != "" {
				t.Error(fork)
			}
		})
	}
}

// The last two are no rules, but what the guard cannot stop.
func TestEachRuleOfTheGuardIsNeeded(t *testing.T) {
	for name, rules := range map[string]guardRules{
		"f peers suffice":                   {fPeers: true},
		"a member counts itself":            {countsItself: true},
		"members answer while they wait":    {waitersAnswer: true},
		"answers to an earlier process":     {oldAnswers: true},
		"leave is kept on the disk":         {leaveOnDisk: true},
		"a handover is like any height":     {handover: true, blindHandover: true},
		"a member with no guard counts":     {unguarded: 1, unprovedCount: true},
		"an earlier release needs no proof": {earlier: 2, unprovedCount: true},
		"an answer hides its leave":         {hidesLeave: true},
		"a colluder lies":                   {oneLies: true},
		"the mirror is restored too":        {mirror: true, staleMirror: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules.size = 4
			states, fork := rules.searchGuard()
			if t.Logf("%d states: %s", states, fork); fork == "" {
				t.Error("the model found no fork")
			}
		})
	}
}
