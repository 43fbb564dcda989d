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
