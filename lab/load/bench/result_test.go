package bench

import (
	"encoding/json"
	"testing"
)

func TestAMissedDeliveryCountsAsInfinite(t *testing.T) {
	for missed, want := range []string{
		`{"p50":50.0,"p99":99.0,"max":100.0,"deliveries":100,"missed":0}`,
		`{"p50":51.0,"p99":100.0,"max":null,"deliveries":100,"missed":1}`,
		`{"p50":52.0,"p99":null,"max":null,"deliveries":100,"missed":2}`,
	} {
		lags := make([]Millis, 100)
		for i := range lags {
			if lags[i] = Millis(i + 1); i < missed {
				lags[i] = never
			}
		}
		if got, _ := json.Marshal(summarise(lags)); string(got) != want {
			t.Errorf("with %d missed: %s, not %s", missed, got, want)
		}
	}
}
