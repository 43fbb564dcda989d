package doctor

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The checks of files and peers are tested through the command, in cmd/tallyglass.

func TestAClockIsJudgedByTheMedianOfOthers(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		ahead []time.Duration // how far each of the others is
		slack time.Duration
		grade Grade
		words string
	}{
		{nil, 0, Warn, "nobody answered"},
		{[]time.Duration{-time.Hour, time.Hour, 20 * ms}, 0, OK, "-20 ms"},
		{[]time.Duration{-300 * ms}, 0, Warn, "+300 ms"},
		{[]time.Duration{-60 * ms}, 0, Warn, "+60 ms"},
		{[]time.Duration{200 * ms}, 0, OK, "-200 ms"},
		{[]time.Duration{1100 * ms, 0, 1200 * ms}, 0, Fail, "-1100 ms"},
		{[]time.Duration{-1100 * ms}, 1500 * ms, OK, "within about 1.5s"},
		{[]time.Duration{-3000 * ms}, 1500 * ms, Fail, "+3000 ms"},
	} {
		var f findings
		if f.clock(c.ahead, c.slack); f[0].Grade != c.grade || !strings.Contains(f[0].Text, c.words) {
			t.Errorf("%v, give or take %v: %+v", c.ahead, c.slack, f)
		}
	}
}

func TestADataFolderOfAnotherChainFailsTheCheck(t *testing.T) {
	own, other, dir := chaintest.New(1, 4, spec.Params{}), chaintest.New(2, 4, spec.Params{}), t.TempDir()
	path := filepath.Join(dir, "store")
	s := chaintest.Must(store.Open(path, own.AtGenesis(), apitest.Quiet))
	chaintest.Must(0, errors.Join(s.PutSeals(own.Seal(1)), s.Close()))
	defer chaintest.Must(store.Open(path, own.AtGenesis(), apitest.Quiet)).Close() // as by a running server
	for chain, fails := range map[*spec.Chain]bool{own.Chain: false, other.Chain: true} {
		var f findings
		if f.disk(dir, chain); (f[0].Grade == Fail) != fails || strings.Contains(f[0].Text, "use another folder") != fails {
			t.Errorf("its being another chain's is %v, and the finding is %+v", fails, f)
		}
	}
}

func TestALeaverWithUnusedKeysIsNotToldToWaitForThem(t *testing.T) {
	n, dir := chaintest.New(1, 4, spec.Params{}), t.TempDir()
	chaintest.Must(keyfolder.AddKeys(dir, "1", "leaver", keyfolder.NewSeed()))
	_, err := CheckEarlierKeysSpent(t.Context(), dir, "", n.Chain)
	if err == nil || !strings.Contains(err.Error(), "delete the unused ones from "+keyfolder.RenewedPath(dir)) {
		t.Errorf("it is told: %v", err)
	}
}
