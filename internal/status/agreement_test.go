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
