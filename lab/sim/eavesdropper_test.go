package sim

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// TestTheEavesdropperBeatsWeakenedBuilds shows that the attacker in package member's tests can win.
// It builds whole members with each flaw. With -short it only checks that the flaws still fit the code.
func TestTheEavesdropperBeatsWeakenedBuilds(t *testing.T) {
	for _, flaw := range []string{"weakened/no-id", "weakened/threshold-f", "masks-counted"} {
		t.Run(flaw, func(t *testing.T) {
			overlay := writeOverlay(t, chaintest.Must(txtar.ParseFile("testdata/"+flaw+".txtar")))
			if testing.Short() {
				return
			}
			said, err := exec.Command("go", "test", "-vet=off", "-overlay", overlay,
				"-run", "TestAnEavesdropperLearnsNoRoundEarly/related", "../../internal/member").CombinedOutput()
			if won := strings.Count(string(said), "f colluders opened round"); won != 6 {
				t.Errorf("it opened %d of 6 rounds early: %v\n%s", won, err, said)
			}
		})
	}
}
