package stamps

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also search the models that take minutes")

func TestNoDrawGetsTwoStamps(t *testing.T) {
	for name, c := range map[string]struct {
		Rules
		large bool
	}{
		"4, any losses":                {Rules{N: 4, Losses: -1}, false},
		"5, old disks":                 {Rules{N: 5, Rollback: true}, true},
		"5, any losses":                {Rules{N: 5, Losses: -1}, true},
		"4, a handover":                {Rules{N: 4, Handover: true}, false},
		"4, a handover and a loss":     {Rules{N: 4, Handover: true, Losses: 1}, true},
		"4, a handover and any losses": {Rules{N: 4, Handover: true, Losses: -1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			if c.large && !*large {
				t.Skip("it needs -large")
			}
			t.Parallel()
			r := Search(c.Rules)
			t.Logf("%d states", r.States)
			if r.Story != nil {
				t.Errorf("two stamps:\n%s", strings.Join(r.Story, "\n"))
			} else if r.Stamps&1 == 0 || (c.Handover && r.Stamps != 3) {
				t.Error("some committee could never give a stamp")
			}
		})
	}
}

func TestEachWeakenedRuleIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		Rules
		large bool
	}{
		"no roll":               {Rules{N: 4, Losses: 1, NoRoll: true}, false},
		"no fsync":              {Rules{N: 4, NoFsync: true}, false},
		"2f answers":            {Rules{N: 4, Losses: 1, ShortRecovery: true}, false},
		"no comparing":          {Rules{N: 5, Rollback: true, NoComparing: true}, true},
		"no copying":            {Rules{N: 4, Handover: true, NoCopying: true}, false},
		"no stopping":           {Rules{N: 4, Handover: true, NoStopping: true}, false},
		"f answers to newcomer": {Rules{N: 4, Handover: true, ShortNewcomer: true}, false},
		"the stopped answer":    {Rules{N: 4, Handover: true, Losses: 1, StoppedAnswer: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			if c.large && !*large {
				t.Skip("it needs -large")
			}
			t.Parallel()
			r := Search(c.Rules)
			t.Logf("%d states:\n%s", r.States, strings.Join(r.Story, "\n"))
			if r.Story == nil {
				t.Error("the search found no two stamps")
			}
		})
	}
}

// With four or five members, one that has lost its notes cannot find enough others that have not stopped.
func TestAClosingPollOfOnePassIsCaught(t *testing.T) {
	var story []string
	each := func(step string, members ...int) {
		for _, member := range members {
			story = append(story, fmt.Sprint("member ", member, " ", step))
		}
	}
	comesBack := func(member, from, andFrom int) {
		each("loses its notes", member)
		each(fmt.Sprint("copies from ", from), member)
		each(fmt.Sprint("copies from ", andFrom), member)
		each("has heard enough", member)
	}
	stops := func(member int) {
		each("passes the handover", member)
		each(fmt.Sprint("copies the last notes of ", member), 1, 2)
	}
	each("passes the handover", 1, 2)
	each("copies the last notes of 1", 1, 2)
	each("copies the last notes of 2", 1, 2)
	stops(0)
	comesBack(0, 3, 4)
	stops(3)
	each("has closed the first committee", 1, 2)
	each("copies from 1", 3, 5)
	each("copies from 2", 3, 5)
	each("has heard enough", 3, 5)
	each("notes the plan 1", 1, 2, 3, 5)
	each("and the others that hold it sign the plan 1", 1)
	comesBack(3, 0, 4)
	comesBack(2, 0, 4)
	each("notes the plan 0", 0, 2, 3, 4)
	each("and the others that hold it sign the plan 0", 0)
	if err := Play(Rules{N: 6, Handover: true, Losses: -1, OnePass: true}, story); err != nil {
		t.Error(err)
	}
	if Play(Rules{N: 6, Handover: true, Losses: -1}, story) == nil {
		t.Error("the true rules allow it too")
	}
}
