package member

import (
	"testing"

	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestHolesAreCountedInRounds(t *testing.T) {
	net := apitest.Network() // 4 rounds a block
	history := chaintest.Must(store.Open(t.TempDir(), net.Chain, apitest.Quiet))
	defer history.Close()
	m := &Services{Config: Config{Chain: net.Chain}, store: history}
	if err := history.PutSeals(net.Seal(3)); err != nil {
		t.Fatal(err)
	}
	if missing := m.missingRounds(); missing != 16 {
		t.Errorf("four certified blocks without their shares are %d rounds", missing)
	}
}
