package model

import "testing"

// Each type here is version2 with one rule changed.

type twoFAnswers struct{ version2 }

func (twoFAnswers) answersNeeded(_, f int) int { return 2 * f }

// That is 2f where n is 3f + 1. In other committees it is 2f + 1 or more, and safe.
type quorumLessOneAnswers struct{ version2 }

func (quorumLessOneAnswers) answersNeeded(n, f int) int { return n - f - 1 }

type tooManyAnswers struct{ version2 }

func (tooManyAnswers) answersNeeded(_, f int) int { return 2*f + 2 }

type noRoll struct{ version2 }

func (noRoll) drawToken(m member, _, _ height) member { return m }
func (noRoll) maySign(m member, h height) bool        { return m.process.noted == h }

type tokenSurvivesRestart struct{ version2 }

func (r tokenSurvivesRestart) restart(m member) member {
	token := m.process.token
	m = r.version2.restart(m)
	m.process.token = token
	return m
}

// The maker still has the token that it was sent at the height before.
type tokenServesEveryHeight struct{ version2 }

func (tokenServesEveryHeight) expireToken(m member) member {
	if m.record.noted > 0 {
		m.process.token = sent
	}
	return m
}

type noteOnlyInMemory struct{ version2 }

func (noteOnlyInMemory) note(m member, h height) member {
	m.process.noted = max(m.process.noted, h)
	return m
}

type noteGoesBack struct{ version2 }

func (r noteGoesBack) note(m member, h height) member {
	m.record.noted = 0
	return r.version2.note(m, h)
}

type rebuildForgetsProcess struct{ version2 }

func (rebuildForgetsProcess) rebuild(m member, h height) member {
	m.record = record{from: h, noted: h - 1}
	return m
}

type rebuildForgetsLowerHeights struct{ version2 }

func (rebuildForgetsLowerHeights) rebuild(m member, h height) member {
	m.record = record{from: h, noted: m.process.noted}
	return m
}

type rebuildVotesAnywhere struct{ version2 }

func (r rebuildVotesAnywhere) rebuild(m member, h height) member {
	m = r.version2.rebuild(m, h)
	m.record.from = 1
	return m
}

// firstAnswers is what everybody answered when the chain began.
var firstAnswers answers

type noNonce struct{ version2 }

func (noNonce) restart(m member) member {
	m.process = process{answers: firstAnswers, doubtful: noAnswers}
	return m
}

type setAsideKeepsNonce struct{ version2 }

func (setAsideKeepsNonce) setAside(m member) member {
	m.record, m.process.answers = record{status: lost}, firstAnswers
	return m
}

type answersWithoutRecord struct{ version2 }

func (r answersWithoutRecord) answer(m member) height {
	if m.record.status == lost {
		return m.process.noted
	}
	return r.version2.answer(m)
}

type answersBeforeCheck struct{ version2 }

func (r answersBeforeCheck) answer(m member) height {
	if m.record.status == rolledBack {
		return m.record.noted
	}
	return r.version2.answer(m)
}

type votesBeforeCheck struct{ version2 }

func (votesBeforeCheck) mayVote(m member, h height, voucher bool) bool {
	return m.record.status != lost && h >= m.record.from && voucher
}

type votesWithoutVoucher struct{ version2 }

func (r votesWithoutVoucher) mayVote(m member, h height, _ bool) bool {
	return r.version2.mayVote(m, h, true)
}

type resumeAtOldHeight struct{ version2 }

func (resumeAtOldHeight) mayResume(_, _ height) bool { return true }

type resumeNotesNothing struct{ version2 }

func (resumeNotesNothing) resume(m member, h height) member {
	m.record = record{from: h, noted: h - 1}
	return m
}

// version1 had no vouchers. A member without a record asked q − 1 others
// for their newest decision, and abstained through the highest + 2.
type version1 struct{ votesWithoutVoucher }

func (version1) note(m member, _ height) member         { return m }
func (version1) drawToken(m member, _, _ height) member { return m }
func (version1) answersNeeded(n, f int) int             { return n - f - 1 }

// Here noted stands for the newest decision in the member's store, which is lost with the record.
func (version1) answer(m member) height { return m.record.noted }

func (r version1) vote(m member, h height) member {
	m.record.noted = h - 1
	return r.version2.vote(m, h)
}

func (version1) rebuild(m member, h height) member {
	decided := h - 1
	m.record = record{from: decided + 3, noted: decided}
	return m
}

// firstDraft vouched in one step, so a rebuilt record had to claim that it had vouched at its first height.
type firstDraft struct{ noRoll }

func (firstDraft) rebuild(m member, h height) member {
	m.record = record{from: h, noted: max(h, m.process.noted)}
	return m
}

func four(r rules, heights height) committee {
	return committee{rules: r, size: 4, colluders: 1, heights: heights}
}

func oneHeight(r rules, size, colluders int) committee {
	return committee{rules: r, size: size, colluders: colluders, heights: 1, eager: true}
}

func withOneResume(r rules, size int, heights height) committee {
	return committee{rules: r, size: size, colluders: 1, heights: heights, resumes: 1, eager: true}
}

func TestEachWeakenedRuleIsCaught(t *testing.T) {
	for _, test := range []struct {
		name      string
		committee committee
		breaks    property
	}{
		{"2f answers", four(twoFAnswers{}, 1), noFork},
		{"2f answers of six", oneHeight(twoFAnswers{}, 6, 1), noFork},
		{"q-1 answers", oneHeight(quorumLessOneAnswers{}, 7, 2), noFork},
		{"2f+2 answers", four(tooManyAnswers{}, 1), allReturn},
		{"no roll", four(noRoll{}, 1), noFork},
		{"a token survives a restart", four(tokenSurvivesRestart{}, 1), noFork},
		{"a token serves every height", four(tokenServesEveryHeight{}, 2), noFork},
		{"a note is only in memory", four(noteOnlyInMemory{}, 1), noFork},
		{"a note at an old height lowers the record", four(noteGoesBack{}, 2), noFork},
		{"a rebuilt record forgets what the process noted", four(rebuildForgetsProcess{}, 1), noFork},
		{"a rebuilt record forgets the lower heights", four(rebuildForgetsLowerHeights{}, 2), noFork},
		{"a rebuilt record votes at lower heights", four(rebuildVotesAnywhere{}, 2), noFork},
		{"answers have no nonce", four(noNonce{}, 1), noFork},
		{"the nonce outlives a record that is set aside", four(setAsideKeepsNonce{}, 1), noFork},
		{"members without records answer", four(answersWithoutRecord{}, 1), noFork},
		{"an old record answers before it is checked", four(answersBeforeCheck{}, 1), noFork},
		{"an old record votes before it is checked", four(votesBeforeCheck{}, 1), noFork},
		{"votes need no voucher", four(votesWithoutVoucher{}, 1), noFork},
		{"resume at an old height", withOneResume(resumeAtOldHeight{}, 4, 2), oneVote},
		{"resume does not note its height", withOneResume(resumeNotesNothing{}, 4, 1), oneVote},
		{"version 1 forks", four(version1{}, 3), noFork},
		{"version 1 halts", committee{rules: version1{}, size: 4, heights: 1}, noHalt},
		{"the first draft strands a second wave", committee{rules: firstDraft{}, size: 4, heights: 1}, allReturn},

		// The true rules, just beyond their stated limits.
		{"f+1 colluders", oneHeight(version2{}, 6, 2), noFork},
		{"2q-n colluders and resumed", withOneResume(version2{}, 4, 1), noFork},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			mustBreak(t, &test.committee, test.breaks)
		})
	}
}

func TestTheFirstDraftWasSafe(t *testing.T) {
	c := four(firstDraft{}, 2)
	mustHold(t, &c, oneVote, noFork)
}
