package model

import (
	"strings"
	"testing"
)

func TestASwitchLeavesNobodyBehindAndCannotBeBarred(t *testing.T) {
	states, err := switchRules{}.search()
	if t.Logf("%d states", states); err != nil {
		t.Error(err)
	}
}

func TestEachRuleForSwitchesIsNeeded(t *testing.T) {
	for rules, harm := range map[switchRules]string{
		{quorumSuffices: true}: "left behind",
		{absentAreReady: true}: "left behind",
		{claimsLast: true}:     "left behind",
		{assentsLast: true}:    "left behind",
		{followsDown: true}:    "forced back",
		{oneTeaches: true}:     "a false switch",
		{noneTeach: true}:      "split",
		{noLeavingOut: true}:   "barred",
	} {
		if _, err := rules.search(); err == nil || !strings.HasPrefix(err.Error(), harm) {
			t.Errorf("%+v: the model found %v, and not %q", rules, err, harm)
		}
	}
}
