package model

import "testing"

// Five members are 3f + 2 and six are 3f + 3, so they allow for one old disk and for two.
func withOldDisks(r rules, size, old int, heights height) committee {
	return committee{rules: r, size: size, colluders: 1, heights: heights, oldDisks: old, eager: true}
}

func TestOldDisksWithinTheBound(t *testing.T) {
	checkAll(t, []committee{
		{size: 5, colluders: 1, heights: 1, oldDisks: 1},
		{size: 6, colluders: 1, heights: 1, oldDisks: 1, eager: true},
		{size: 4, colluders: 0, heights: 1, oldDisks: 1, eager: true}, // an old disk may take a colluder's place
	})
}

func TestOldDisksInLargeCommittees(t *testing.T) {
	needLarge(t)
	checkAll(t, []committee{
		{size: 5, colluders: 1, heights: 2, oldDisks: 1, eager: true},
		{size: 6, colluders: 1, heights: 1, oldDisks: 2, eager: true},
		{size: 6, colluders: 1, heights: 1, oldDisks: 1, resumes: 1, eager: true},
		leakAndOldDisk(),
	})
}

// An operator cannot always know that the height is decided, so the other rules must not rely on that.
func TestAResumeAtAnOldHeightCountsAsOneOldDisk(t *testing.T) {
	needLarge(t)
	c := withOneResume(resumeAtOldHeight{}, 5, 2)
	mustHold(t, &c, oneVote, noFork)
}

// leakAndOldDisk is twoLeak with a newcomer, so that the second committee allows for an old disk too.
func leakAndOldDisk() committee {
	c := changing(2, []height{1},
		seats(1, 0, 1, mayGoBack), seats(2, 0, 1, leavesForGood), seats(2, 0, 0, leaks), seats(1, 1, 1, leavesForGood))
	c.leaks, c.calm, c.oldDisks = true, true, 1
	return c
}

// Each type here is version2 with one rule for old records changed.

// believesEveryRecord is how the product was until it doubted any answer.
type believesEveryRecord struct{ version2 }

func (believesEveryRecord) answersDoubted(_, _ int) int { return 0 }

type believesAResumeAtAnOldHeight struct{ believesEveryRecord }

func (believesAResumeAtAnOldHeight) mayResume(_, _ height) bool { return true }

type doubtsTooFew struct{ version2 }

func (r doubtsTooFew) answersDoubted(n, f int) int { return r.version2.answersDoubted(n, f) - 1 }

type doubtsTooMany struct{ version2 }

func (r doubtsTooMany) answersDoubted(n, f int) int { return r.version2.answersDoubted(n, f) + 1 }

type proofNotesNothing struct{ version2 }

func (r proofNotesNothing) prove(m member, h height) member {
	noted := m.record.noted
	m = r.version2.prove(m, h)
	m.record.noted = noted
	return m
}

type proofOutlastsCommittee struct{ version2 }

func (r proofOutlastsCommittee) enter(m member, e era) member {
	if m.record.doubt == provedHere {
		m.record.doubt = sound
	}
	return r.version2.enter(m, e)
}

func TestEachWeakenedRuleForOldRecordsIsCaught(t *testing.T) {
	for _, test := range []struct {
		name      string
		committee committee
		breaks    property
	}{
		{"an old record is believed", withOldDisks(believesEveryRecord{}, 6, 1, 1), noFork},
		{"a resumed record is believed", withOneResume(believesAResumeAtAnOldHeight{}, 5, 2), noFork},
		{"one answer too few is doubted", withOldDisks(doubtsTooFew{}, 6, 2, 1), noFork},
		{"one answer too many is doubted", withOldDisks(doubtsTooMany{}, 6, 0, 1), allReturn},
		{"a proved record denies the heights before", withOldDisks(proofNotesNothing{}, 5, 1, 2), noFork},

		// The true rules, just beyond their stated limit.
		{"one old disk of four", withOldDisks(version2{}, 4, 1, 1), noFork},
		{"three old disks of six", withOldDisks(version2{}, 6, 3, 1), noFork},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			mustBreak(t, &test.committee, test.breaks)
		})
	}
}

func TestAProofThatOutlastsARetiredCommitteeCanFork(t *testing.T) {
	needLarge(t)
	c := under(proofOutlastsCommittee{}, leakAndOldDisk())
	mustBreak(t, &c, noFork)
}
