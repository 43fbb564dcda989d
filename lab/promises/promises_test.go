//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestASoundRecordBreaksNoPromise(t *testing.T) {
	j := judgeAll(soundRecord())
	for n, v := range j.verdicts {
		for step, b := range v.steps {
			t.Errorf("P%d is broken in %s: %s", n, step, b.example)
		}
	}
}

// This is stricter than selfTest, which excuses a fault for which the record has no place.
func TestTheJudgeCatchesEveryPlantedFault(t *testing.T) {
	p, chain, events := soundRecord()
	unplanted = judgeAll(p, chain, events)
	for _, f := range plants {
		if result := f.try(p, chain, events); result != "caught" {
			t.Errorf("P%d, %s: %s", f.promise, f.what, result)
		}
	}
}

func TestAPromiseIsKeptOnlyIfItWasPutToTheTest(t *testing.T) {
	p, chain, events := soundRecord()
	unplayed := slices.DeleteFunc(slices.Clone(events), func(e event) bool {
		return e.kind == "played" && e.note == "all-lose-data"
	})
	for _, c := range []struct {
		name   string
		events []event
		want   string
	}{
		{"the whole record", events, "kept"},
		{"a step that did not end", unplayed, "NOT TESTED"},
		{"a fault that took no effect", append(slices.Clone(events), event{kind: "missed", who: 17}), "NOT TESTED"},
	} {
		if got := judgeAll(p, chain, c.events).word(17); got != c.want {
			t.Errorf("with %s, P17 is %s, and should be %s", c.name, got, c.want)
		}
	}
}

func TestLeasesAreTestedOnlyIfTheirLossIsFelt(t *testing.T) {
	p, chain, events := soundRecord()
	unfelt := judgeAll(p, chain, events)
	for i, e := range events {
		if e.kind == "round" && e.who == soundUsers["leased"] && unfelt.step(e.got) == "datagrams-lost" {
			events[i].got += 1500
		}
	}
	before, after := unfelt.verdicts[leasePromise].missed, judgeAll(p, chain, events).verdicts[leasePromise].missed
	if len(before) != len(after)+1 {
		t.Errorf("P101 is untested because of %q if no user is held up, and %q if all are", before, after)
	}
}

func TestOnlyMirrorsThatCannotConfirmExcuseACall(t *testing.T) {
	for _, c := range []struct {
		list    string
		faults  []string
		excused bool
	}{
		{"", []string{"dead", "hung", "feign"}, true},
		{"", []string{"dead", "hung", "hold"}, false},
		{"", []string{"ignore", "dawdle", "lie"}, false},
		{withLongList, []string{"dead"}, false},
		{withLongList, []string{"dead", "dead"}, true},
	} {
		p, chain, events := soundRecord()
		at := events[len(events)-1].got - 1000
		const user = 9 * perWorker
		events = append(events, event{kind: "join", who: user, code: "newcomer", note: c.list, got: at})
		for mirror, fault := range c.faults {
			events = append(events, event{kind: "span", code: "bad", who: p.Members + mirror, note: fault, sent: at, got: at + 500})
		}
		if got := judgeAll(p, chain, events).lacksMajority(event{who: user, sent: at + 10, got: at + 20}); got != c.excused {
			t.Errorf("beside %v %s, whether a call is excused is %v", c.faults, c.list, got)
		}
	}
}

func TestALookUpThatP55ExcusesBreaksItsStrongerWords(t *testing.T) {
	p, chain, events := soundRecord()
	sound := judgeAll(p, chain, events)
	for i, e := range events {
		if e.kind == "find" && sound.lacksMajority(e) {
			events[i].code, events[i].got = "timeout", e.sent+30_000
		}
	}
	if j := judgeAll(p, chain, events); j.word(55) == "BROKEN" || j.word(strong+55) != "BROKEN" {
		t.Errorf("P55 is %s, and P55+ is %s", j.word(55), j.word(strong+55))
	}
}

func TestEachStrongerWordingHasAPlantedFault(t *testing.T) {
	for n := range stronger {
		if !slices.ContainsFunc(plants, func(f plant) bool { return f.promise == strong+n }) {
			t.Errorf("nothing shows that %s can be broken", label(strong+n))
		}
	}
}

func TestTheReportHasTheRowsOfTheList(t *testing.T) {
	page, err := os.ReadFile("../../docs/PROMISES.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := regexp.MustCompile(`(?m)^\| P(\d+) \|.*\| (.*) \|$`).FindAllStringSubmatch(string(page), -1)
	if len(rows) != len(promises)-1 {
		t.Errorf("the list has %d rows, and the report %d", len(rows), len(promises)-1)
	}
	for _, row := range rows {
		n, _ := strconv.Atoi(row[1])
		if strings.HasPrefix(row[2], "record") == slices.Contains(elsewhere, n) {
			t.Errorf("the report does not agree that P%d is checked by %s", n, row[2])
		}
	}
}

// Only a whole run builds the hostile mirror, so a change to the mirror's writing could break it unseen.
func TestTheHookForHostileMirrorsStillApplies(t *testing.T) {
	// A pass is cached until something that the test itself has read changes.
	for _, folder := range []string{"../../internal/httpd", "../load/crowd", "../load/crowd/testdata"} {
		os.ReadDir(folder)
	}
	overlay, err := exec.Command("../load/crowd/traitor.sh", "../..", t.TempDir()).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, overlay)
	}
	vet := exec.Command("go", "vet", "-overlay", strings.TrimSpace(string(overlay)), "./internal/httpd")
	vet.Dir = must(filepath.EvalSymlinks(must(filepath.Abs("../.."))))
	if said, err := vet.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}
