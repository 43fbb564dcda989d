package model

import "testing"

var (
	oneSlip    = []modelSlip{{1, 0}}
	oneRound   = []modelSlip{{1, 0}, {1, 1}}
	twoRounds  = []modelSlip{{1, 0}, {2, 0}}
	threeSlips = []modelSlip{{1, 0}, {2, 0}, {2, 1}}
)

type postmarkCase struct {
	rules postmarkRules
	want  string
}

func searchPostmarks(t *testing.T, cases map[string]postmarkCase) {
	if testing.Short() {
		t.Skip("a search is slow under the race detector, and has only one goroutine")
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			states, failure, story := c.rules.search()
			t.Logf("%d states\n%s", states, story)
			if failure != c.want {
				t.Errorf("found %q, and not %q", failure, c.want)
			}
		})
	}
}

// Two quorums share one honest member among 4, two among 5, and three among 6 or 120.
func TestPostmarksHoldWhileOneMemberOfTwoQuorumsIsSound(t *testing.T) {
	searchPostmarks(t, map[string]postmarkCase{
		"4 members":                      {postmarkRules{members: 4, slips: twoRounds}, ""},
		"restarts make no slip late":     {postmarkRules{members: 4, slips: oneSlip, restarts: 6}, ""},
		"nor do clocks that go back":     {postmarkRules{members: 4, slips: oneRound, setBacks: 6}, ""},
		"nor do both at too few members": {postmarkRules{members: 5, slips: oneSlip, restarts: 1, setBacks: 1}, ""},
	})
}

func TestPostmarksAmongMoreMembers(t *testing.T) {
	needLarge(t)
	searchPostmarks(t, map[string]postmarkCase{
		"4 members and three slips":      {postmarkRules{members: 4, slips: threeSlips}, ""},
		"5 members and a restart":        {postmarkRules{members: 5, slips: oneRound, restarts: 1}, ""},
		"6 members and two that go back": {postmarkRules{members: 6, slips: oneSlip, restarts: 2, setBacks: 2}, ""},
		"6 members and three":            {postmarkRules{members: 6, slips: oneSlip, restarts: 3, setBacks: 3}, slipAfterValue},
	})
}

func TestTheStatedLimitsOfPostmarksAreReal(t *testing.T) {
	searchPostmarks(t, map[string]postmarkCase{
		"restarts hide a try":           {postmarkRules{members: 5, slips: twoRounds, restarts: 2}, numberTwice},
		"restarts with clocks set back": {postmarkRules{members: 4, slips: oneSlip, restarts: 1, setBacks: 1}, slipAfterValue},
	})
}

func TestEachWeakenedRuleForPostmarksIsCaught(t *testing.T) {
	searchPostmarks(t, map[string]postmarkCase{
		"the clock does not count":       {postmarkRules{members: 4, slips: oneSlip, restarts: 1, ignoresClock: true}, slipAfterValue},
		"a member signs until due time":  {postmarkRules{members: 4, slips: oneSlip, restarts: 1, signsUntilDue: true}, slipAfterValue},
		"only the clock counts":          {postmarkRules{members: 4, slips: oneSlip, setBacks: 1, ignoresReleases: true}, slipAfterValue},
		"early shares do not count":      {postmarkRules{members: 4, slips: oneSlip, setBacks: 1, ignoresEarlyShares: true}, slipAfterValue},
		"numbers need not rise":          {postmarkRules{members: 4, slips: twoRounds, ignoresNumbers: true}, numberTwice},
		"spent rounds are forgotten":     {postmarkRules{members: 4, slips: twoRounds, forgetsSpentRounds: true}, numberTwice},
		"a key has two slips in a round": {postmarkRules{members: 4, slips: oneRound, twoForOneRound: true}, numberTwice},
	})
}
