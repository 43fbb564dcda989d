package schedule

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

func TestOnlyAChainForDrawsGivesUpSpreading(t *testing.T) {
	for _, period := range []int64{100, 1000, 2000, 10_000, 30_000} {
		for n := spec.MinMembers; n <= spec.MaxMembers; n += 1 + n/40 {
			usual, err := Derive(spec.Params{PeriodMS: period}, n)
			if err != nil || usual.ForDraws() || usual.Spread() == 0 {
				t.Fatalf("a beacon of %d members at %d ms: %+v, %v", n, period, usual, err)
			}
			draws, err := DeriveForDraws(spec.Params{PeriodMS: period}, n)
			if err != nil && period == 100 && n > 300 {
				continue // so many rounds fit in no block
			}
			if err != nil || !draws.ForDraws() || draws.Spread() != 0 || draws.OfferWait() == 0 {
				t.Fatalf("draws with %d members at %d ms: %+v, %v", n, period, draws, err)
			}
		}
	}
}

func TestTheTimesOfAChainForDraws(t *testing.T) {
	for _, n := range []int{4, 7, 120} {
		s, err := DeriveForDraws(spec.Params{PeriodMS: 2000}, n)
		if err != nil || s.Span() != 12*time.Second || s.Lookahead() != 16*time.Second {
			t.Errorf("%d members: blocks of %v, %v ahead, %v", n, s.Span(), s.Lookahead(), err)
		}
	}
}
