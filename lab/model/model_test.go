package model

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also check the cases that take minutes")

func (c *committee) String() string {
	text := fmt.Sprintf("n=%d,colluders=%d,resumes=%d,heights=%d", c.size, c.colluders, c.resumes, c.heights)
	if c.keys != nil {
		text = fmt.Sprintf("keys=%v,handovers=%v,leaks=%v,%s", c.keys, c.handovers, c.leaks, strings.TrimPrefix(text, "n=0,"))
	}
	if c.oldDisks > 0 {
		text += fmt.Sprintf(",old=%d", c.oldDisks)
	}
	if c.calm {
		text += ",calm"
	}
	if c.eager {
		text += ",eager"
	}
	return text
}

// propertiesOf is what is promised of a committee. A fork is ruled out only
// while two quorums cannot overlap in colluders, resumed members and old disks alone.
func propertiesOf(c *committee) []property {
	for e := range c.eraOf(c.heights) + 1 {
		if c.colluders+c.resumes+c.oldDisks >= 2*c.quorum(e)-c.sizeOf(e) {
			return []property{oneVote, allReturn, noHalt}
		}
	}
	return []property{oneVote, allReturn, noHalt, noFork}
}

func needLarge(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	t.Parallel()
}

func run(t *testing.T, c *committee, properties ...property) result {
	if testing.Short() {
		t.Skip("a search is slow under the race detector, and has only one goroutine")
	}
	return check(c, properties...)
}

func mustBreak(t *testing.T, c *committee, p property) {
	t.Helper()
	r := run(t, c, p)
	if r.failure == "" {
		t.Fatalf("%v: nothing went wrong in %d states", c, r.states)
	}
	story, end, err := c.tell(r.steps)
	t.Logf("%v, found among %d states:\n%sNow %s.", c, r.states, story, r.failure)
	if err != nil || p.holds(c, &end) {
		t.Fatalf("the counterexample does not replay: %v", err)
	}
}

func mustHold(t *testing.T, c *committee, properties ...property) {
	t.Helper()
	r := run(t, c, properties...)
	if r.failure != "" {
		story, _, _ := c.tell(r.steps)
		t.Fatalf("%s, after these steps:\n%s", r.failure, story)
	}
	t.Logf("%v: %d properties hold in all %d states", c, len(properties), r.states)
}

func checkAll(t *testing.T, committees []committee) {
	for _, c := range committees {
		c.rules = version2{}
		t.Run(c.String(), func(t *testing.T) {
			t.Parallel()
			mustHold(t, &c, propertiesOf(&c)...)
		})
	}
}

func TestSmallCommittees(t *testing.T) {
	checkAll(t, []committee{
		{size: 4, colluders: 1, heights: 2},
		{size: 4, colluders: 1, heights: 3, eager: true},
		{size: 4, colluders: 1, heights: 1, resumes: 3},
		{size: 4, colluders: 0, heights: 2, eager: true},
		{size: 6, colluders: 1, heights: 1},
		{size: 6, colluders: 1, heights: 1, resumes: 2, eager: true},
		{size: 7, colluders: 2, heights: 1, eager: true},
	})
}

// Six members are 3f + 3, as 120 are, and seven are 3f + 1.
func TestLargeCommittees(t *testing.T) {
	needLarge(t)
	checkAll(t, []committee{
		{size: 4, colluders: 1, heights: 3},
		{size: 4, colluders: 1, heights: 4, eager: true},
		{size: 4, colluders: 1, heights: 3, resumes: 3, eager: true},
		{size: 4, colluders: 0, heights: 2, resumes: 1, eager: true},
		{size: 4, colluders: 0, heights: 3, eager: true},
		{size: 6, colluders: 1, heights: 3, eager: true},
		{size: 6, colluders: 1, heights: 2, resumes: 1, eager: true},
		{size: 7, colluders: 2, heights: 1},
		{size: 7, colluders: 2, heights: 1, resumes: 2, eager: true},
		{size: 7, colluders: 1, heights: 1, resumes: 1, eager: true},
		{size: 7, colluders: 2, heights: 2, eager: true},
	})
}

// A mistake here would merge states that differ, and the search would miss some without a sign.
func TestCanonicalOnlyRenames(t *testing.T) {
	t.Run("four", func(t *testing.T) {
		mustOnlyRename(t, &committee{rules: version2{}, size: 4, colluders: 1, heights: 3, resumes: 1})
	})
	t.Run("five, where answers are doubted", func(t *testing.T) {
		mustOnlyRename(t, &committee{rules: version2{}, size: 5, colluders: 2, heights: 3, resumes: 1, oldDisks: 2})
	})
}

// mustOnlyRename takes a committee with three honest members.
func mustOnlyRename(t *testing.T, c *committee) {
	orders := [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		s := c.start()
		for range 60 {
			steps := slices.Collect(c.steps(&s))
			c.take(&s, steps[random.IntN(len(steps))])
			got := s.canonical(3)
			if !slices.ContainsFunc(orders, func(order []int) bool { return renamed(s, order) == got }) {
				t.Fatalf("%+v is no renaming of %+v", got, s)
			}
		}
	}
}

func renamed(s state, names []int) state {
	out := s
	for i, newName := range names {
		out.members[newName] = s.members[i]
		for j, other := range names {
			out.members[newName].process.answers[other] = s.members[i].process.answers[j]
			out.members[newName].process.doubtful[other] = s.members[i].process.doubtful[j]
		}
	}
	return out
}
