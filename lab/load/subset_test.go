package load

import (
	"testing"
	"time"
)

func TestTheLagOfSomeRoundsCountsWhatWasMissedAndWhatWasStolen(t *testing.T) {
	machine := func(stolen float64, lags ...time.Duration) *Result {
		r := &Result{tally: newTally()}
		r.tally.Crowd, r.tally.round(1).Stolen = 1, stolen
		for i, lag := range lags {
			r.tally.round(uint64(1 + i)).Lag.Add(lag * time.Microsecond)
		}
		return r
	}
	micros := func(n time.Duration) Millis { return millis(n * time.Microsecond) }
	quiet, noisy := machine(0.01, 10, 20), machine(0.5, 90, 30)
	if one, missed := noisy.LagIn([]uint64{1}), noisy.LagIn([]uint64{2, 3}); one.Max != micros(90) || missed.Min != micros(30) || missed.Max != Never {
		t.Errorf("a round has %+v, and one that was missed beside another %+v", one, missed)
	}
	if lag, share := CalmLagIn([]uint64{1, 2}, []*Result{quiet, noisy}); lag.Max != micros(30) || share != 0.75 {
		t.Errorf("%v of the deliveries were calm, with %+v", share, lag)
	}
}
