package model

import "testing"

func searchLeases(t *testing.T, r leaseRules) (story string) {
	if testing.Short() {
		t.Skip("a search is slow under the race detector, and has only one goroutine")
	}
	states, story := r.search()
	t.Logf("%d states\n%s", states, story)
	return story
}

func TestNoCopyOfARecordContradictsItsMember(t *testing.T) {
	if searchLeases(t, leaseRules{marks: 3}) != "" {
		t.Fail()
	}
}

func TestLeasesWithMoreMarks(t *testing.T) {
	needLarge(t)
	if searchLeases(t, leaseRules{marks: mostMarks}) != "" {
		t.Fail()
	}
}

func TestASoundRecordGoesOnWhereverItsMemberCrashes(t *testing.T) {
	if searchLeases(t, leaseRules{marks: mostMarks, onlyCrashesHappen: true}) != "" {
		t.Fail()
	}
}

func TestEachWeakenedRuleForLeasesIsCaught(t *testing.T) {
	for name, r := range map[string]leaseRules{
		"every copy goes on":                          {everyCopyGoesOn: true},
		"marks differ only by their numbers":          {noncesAreIgnored: true},
		"a copy signs freely in its leased turns":     {inheritsNothing: true},
		"a process goes on under the mark it found":   {keepsTheOldMark: true},
		"a mark is drawn before the last is answered": {drawsAtOnce: true, marks: mostMarks},
		"a lock needs no witnesses":                   {locksLeaveAtOnce: true},
		"a turn needs no lease":                       {turnsNeedNoLease: true},
		"an intent is told before it is saved":        {marksNeedNoSave: true, onlyCrashesHappen: true},
	} {
		t.Run(name, func(t *testing.T) {
			if r.marks = max(r.marks, 3); r.marks > 3 {
				needLarge(t)
			}
			if searchLeases(t, r) == "" {
				t.Error("nothing went wrong")
			}
		})
	}
}
