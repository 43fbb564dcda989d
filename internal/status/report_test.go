package status

import (
	"strings"
	"testing"
)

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

func TestTheTableNamesTheProtocolAndWhoHoldsTheNextUp(t *testing.T) {
	p := &Protocol{InForce: 1, From: 7, Next: 2, WaitsFor: []string{"b", "c"}, Without: []string{"d"}}
	sent := Report{ViewOf: "a", Members: make([]Member, 4), Protocol: p}
	r, err := Parse(sent.JSON())
	want := "protocol 1, from height 7 upgrade protocol 2 waits for b, c it may come without d"
	if err != nil || !strings.Contains(strings.Join(strings.Fields(r.Table()), " "), want) {
		t.Errorf("%v\n%s", err, r.Table())
	}
	p.WaitsFor[0] = "\x1b[2J"
	if _, err := Parse(sent.JSON()); err == nil {
		t.Error("a name that clears the terminal was taken")
	}
}
