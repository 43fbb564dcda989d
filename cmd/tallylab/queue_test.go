package main

import (
	"reflect"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos"
)

func TestASettingReachesOnlyItsOwnScenario(t *testing.T) {
	var nine chaos.Config
	nine.Members = 9
	want := map[string]chaos.Config{
		"kill": {}, "kill:at-make": {AtMake: true}, "kill+halt:few-readers": {FewReaders: true}, "halt:members=9": nine,
	}
	names := []string{"kill:at-make", "kill", "kill+halt:few-readers", "halt:members=9"}
	queue := chaintest.Must(readQueue(names))
	for i, name := range names {
		var got chaos.Config
		queue[i].adjust(&got)
		if queue[i].Name != name || !reflect.DeepEqual(got, want[name]) {
			t.Errorf("%s is played as %s, with %+v", name, queue[i].Name, got)
		}
	}
	for _, wrong := range []string{"kill:", "kill:9", "kill:members=", "kill:at-mak", "kil:at-make", ":at-make"} {
		if _, err := readQueue([]string{wrong}); err == nil {
			t.Errorf("%q was accepted", wrong)
		}
	}
}

func TestTheQueueHoldsEveryScenarioAndTheLongestFirst(t *testing.T) {
	const longest = "worst-order+replace-all+mixture+draws-wipes:at-make"
	queue := chaintest.Must(readQueue([]string{"all", longest}))
	longestFirst(queue)
	if len(queue) != len(chaos.Scenarios())+1 || queue[0].Name != longest {
		t.Errorf("the queue has %d entries, and begins with %s", len(queue), queue[0].Name)
	}
	for _, s := range chaos.Scenarios() {
		if !slices.ContainsFunc(queue, func(e entry) bool { return e.Name == s.Name }) {
			t.Errorf("%s is missing", s.Name)
		}
	}
}
