package model

import (
	"fmt"
	"strings"
	"testing"
)

func hearAll(t *testing.T, hearings ...hearing) {
	for _, h := range hearings {
		t.Run(fmt.Sprintf("n=%d,colluders=%d,old=%d", h.size, h.colluders, h.oldOrResumed), func(t *testing.T) {
			if states, story := searchHearing(t, h); story != "" {
				t.Fatal(story)
			} else {
				t.Logf("all holds in all %d states", states)
			}
		})
	}
}

func searchHearing(t *testing.T, h hearing) (states int, story string) {
	if testing.Short() {
		t.Skip("a search is slow under the race detector, and has only one goroutine")
	}
	t.Parallel()
	return h.search()
}

// Resumes, however many, must not make a member vote twice whose own operator has taken no risk.
func withManyResumes(n int) hearing {
	h := newHearing(n, 1, n)
	h.onlyResumes = true
	return h
}

func TestWithIntentsNoMemberVotesTwiceOrIsStranded(t *testing.T) {
	hearAll(t, newHearing(4, 1, 0), newHearing(5, 1, 1), withManyResumes(4))
}

func TestIntentsInLargeCommittees(t *testing.T) {
	needLarge(t)
	hearAll(t, newHearing(4, 0, 1), newHearing(6, 1, 2), newHearing(7, 2, 0))
}

func TestEachWeakenedRuleForIntentsIsCaught(t *testing.T) {
	const twice, stranded = "voted twice", "neither votes nor"
	for _, test := range []struct {
		name, breaks string
		weaken       func(*hearing)
	}{
		{"one witness too few", twice, func(h *hearing) { h.witnesses-- }},
		{"one denial too few", twice, func(h *hearing) { h.answers-- }},
		{"one denial too few is doubted", twice, func(h *hearing) { h.doubted-- }},
		{"one denial too many is doubted", stranded, func(h *hearing) { h.doubted++ }},
		{"a witness needs no value", twice, func(h *hearing) { *h = newHearing(4, 1, 0); h.witnessesNeedNoValue = true }},
		{"an intent is not saved", twice, func(h *hearing) { *h = newHearing(4, 1, 0); h.intentsAreNotSaved = true }},
		{"a record for a later height denies", twice, func(h *hearing) { *h = newHearing(4, 1, 0); h.laterRecordsDeny = true }},
		{"an old record votes uncleared", twice, func(h *hearing) { h.everyRecordGoesOn = true }},
		{"resumed records clear a lost one", twice, func(h *hearing) { *h = withManyResumes(4); h.resumesSpeakToLost = true }},

		// The true rules, just beyond their stated limits.
		{"one old disk more", twice, func(h *hearing) { *h = newHearing(4, 1, 1) }},
		{"a copy from the midst of the vote", twice, func(h *hearing) { h.midVoteCopies = true }},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHearing(5, 1, 1)
			test.weaken(&h)
			states, story := searchHearing(t, h)
			if t.Logf("found among %d states:\n%s", states, story); !strings.Contains(story, test.breaks) {
				t.Error("that is not what should go wrong")
			}
		})
	}
}
