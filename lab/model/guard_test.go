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
		"beside a liar":                 {size: 4, mirror: true, prompt: true, oneLies: true},
		"beside a misled member":        {size: 4, mirror: true, prompt: true, misled: 1},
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

// The last three are no rules, but what the guard cannot stop.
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
		"no wait, beside a liar":            {mirror: true, prompt: true, noWait: true, oneLies: true},
		"no wait, beside a misled member":   {mirror: true, prompt: true, noWait: true, misled: 1},
		"a liar, and no mirror answers":     {oneLies: true},
		"only a restored mirror answers":    {mirror: true, misled: 1},
		"every mirror is restored too":      {mirror: true, prompt: true, misled: 4},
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
