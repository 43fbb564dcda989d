package model

import (
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/known"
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

func TestMembersNeedNoOperatorToChooseBetweenTwoTips(t *testing.T) {
	if known.Bug(t, "KB14", "a dead end") {
		return
	}
	if _, err := (noticeWorld{noticeRules{noChoosing: true}, 2, true}).search(); err != nil {
		t.Error(err)
	}
}

// Release a16f3d4 carried a change out at once, and so does the one height that is open when a chain leaves it.
func TestNoResumeUndoesAHandoverThatHadNoNotice(t *testing.T) {
	if known.Bug(t, "KB28", "two lineages") {
		return
	}
	if _, err := (noticeWorld{noticeRules{immediate: true}, 2, false}).search(); err != nil {
		t.Error(err)
	}
}
