package model

import (
	"strings"
	"testing"
)

func TestSafeResumesGiveOneLineageAndOneValueAndLeaveAWayOn(t *testing.T) {
	worlds := []noticeWorld{{heights: 3}, {heights: 2, tips: true}}
	if *large {
		worlds = append(worlds, noticeWorld{heights: 4})
	}
	for _, w := range worlds {
		states, err := w.search()
		if t.Logf("%d heights, tips %v: %d states", w.heights, w.tips, states); err != nil {
			t.Error(err)
		}
	}
}

func TestEachRuleForNoticesAndResumesIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		noticeRules
		tips bool
		harm string
	}{
		"a change is carried out at once":      {noticeRules{immediate: true}, false, "two lineages"},
		"a notice is not bound to its block":   {noticeRules{unbound: true}, false, "two lineages"},
		"a resume after a vote at a later one": {noticeRules{resumeAfterMore: true}, false, "two "},
		"a resume just above an earlier one":   {noticeRules{resumeAbove: true}, false, "two "},
		"a resume just below an earlier one":   {noticeRules{resumeBelow: true}, false, "two "},
		"records are deleted with the tips":    {noticeRules{tipsWithRecords: true}, true, "two "},
		"no block can be given up":             {noticeRules{noGivingUp: true}, true, "a dead end"},
		"a seal does not replace a tip":        {noticeRules{tipsStay: true}, true, "a dead end"},
		"operators cannot choose between tips": {noticeRules{noChoosing: true}, true, "a dead end"},
	} {
		states, err := noticeWorld{c.noticeRules, 2, c.tips}.search()
		if t.Logf("%s: %d states: %v", name, states, err); err == nil || !strings.HasPrefix(err.Error(), c.harm) {
			t.Errorf("%s: the model did not find %q", name, c.harm)
		}
	}
}
