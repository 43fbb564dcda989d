package status

import "testing"

func TestAMarginBelowZeroIsAnAlarmOnceTheChainHasBegun(t *testing.T) {
	for _, c := range []struct {
		state  string
		margin int
		alarm  bool
	}{{OnTime, 0, false}, {OnTime, -2, true}, {CatchingUp, -1, true}, {Waiting, -2, false}} {
		if err := (Report{State: c.state, Margin: c.margin}).Alarm(); (err != nil) != c.alarm {
			t.Errorf("%s with a margin of %d: the alarm is %v", c.state, c.margin, err)
		}
	}
}
