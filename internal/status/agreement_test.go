package status

import (
	"strings"
	"testing"
)

func TestTheAdviceNamesARestoreIfAgreementHasStoppedAndHistoryIsLost(t *testing.T) {
	for lost, want := range map[string]string{"": "restore nothing", "rounds 1 to 9": `Run "tallyglass restore"`} {
		r := Report{Agreement: Agreement{State: Stopped}, Lost: lost}
		if advice := strings.Join(r.Advice(), " "); !strings.Contains(advice, want) {
			t.Errorf("with %q lost, the advice is: %s", lost, advice)
		}
	}
}

// A lost block looks like any other stop in which enough members vote.
func TestTheAdviceNamesTheStepsForALostBlock(t *testing.T) {
	advice := strings.Join(Report{Agreement: Agreement{State: Stopped}}.Advice(), " ")
	if !strings.Contains(advice, "The block that was being voted on is lost") || !strings.Contains(advice, "together") {
		t.Errorf("the advice is: %s", advice)
	}
}

func TestTheAdviceNamesMirrorsOnlyIfMembersWaitForLeave(t *testing.T) {
	votes, abstains := Member{State: OK, Says: &Claims{Votes: true}}, Member{State: Abstaining, Says: &Claims{}}
	waits, absent := Member{State: Abstaining, Detail: WaitsForLeave, Says: &Claims{}}, Member{State: Unreachable}
	for name, c := range map[string]struct {
		members []Member
		want    bool
	}{
		"in a waiting member's view":     {[]Member{waits, abstains, abstains, absent}, true},
		"in that of the only voter":      {[]Member{votes, abstains, abstains, abstains}, true},
		"enough vote to free the others": {[]Member{votes, votes, abstains, abstains}, false},
		"too few are up":                 {[]Member{abstains, abstains, absent, absent}, false},
	} {
		r := Report{Agreement: Agreement{State: Stopped, Height: 9}, Quorum: 3, Members: c.members}
		advice := strings.Join(r.Advice(), " ")
		if strings.Contains(advice, "restore-from") != c.want || strings.Contains(advice, lostBlockAdvice) == c.want {
			t.Errorf("%s, the advice is: %s", name, advice)
		}
	}
}
