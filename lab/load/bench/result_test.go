package bench

import (
	"encoding/json"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/lab/load"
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

func TestEveryLossFailsARun(t *testing.T) {
	for want, r := range map[string]Result{
		"":                             {Load: &load.Result{Lies: 1}, Faults: []Outcome{{Slowest: 60000, outage: true}}},
		"1 deliveries missed":          {Crowd: &load.Result{Missed: 1}},
		"1 wrong answers":              {Load: &load.Result{Wrong: 1}},
		"dies was not played on time":  {Faults: []Outcome{{Fault: "dies", Slipped: true}}},
		"2 reads lost":                 {Load: &load.Result{Failed: 1, Refused: 1}},
		"a round over 5s late in dies": {Faults: []Outcome{{Fault: "dies", SlowestAfter: 5001}}},

		"2 deliveries to real clients missed": {ClientLag: Lag{Missed: 1}, TypeScriptLag: Lag{Missed: 1}},
	} {
		if got := strings.Join(r.Failures(false), ", "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheLimitIsLaidToWhoeverSetIt(t *testing.T) {
	late, once, twice := &load.Result{Bottleneck: "late"}, Pulse{1}, Pulse{1, 1}
	for _, c := range []struct {
		want   string
		pinned bool
		result Result
	}{
		{"the machine: its host", true, Result{MachineStolen: 0.1}},
		{"the machine: the cores", false, Result{Pulse: once, LoadPulse: once, Load: late}},
		{"the load: late", false, Result{Load: late}},
		{"the load: its cores", true, Result{Pulse: once, LoadPulse: twice}},
		{"the product: its cores", true, Result{Pulse: twice, Load: late}},
		{"the product: the load was on time", false, Result{Pulse: Pulse{0.8}}},
	} {
		c.result.PeriodMS = 2000
		if got := c.result.limit(c.pinned); !strings.HasPrefix(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestWaitersAreOnTimeOnlyAfterTheLastLateRound(t *testing.T) {
	for want, lags := range map[Millis][]Millis{
		500:   {3400, 1500, 50},
		1900:  {4500, 2600, 900, 50},
		5050:  {3400, 1500, 50, 2040, 50},
		never: {3400, 1500, never},
	} {
		if got := onTime(-3000, 2000, lags); got != want {
			t.Errorf("lags of %v: got %v, want %v", lags, got, want)
		}
	}
}
