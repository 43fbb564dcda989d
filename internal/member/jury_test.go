package member

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// moving returns a chain of seven with one motion for each pair of names to remove and names to add.
func moving(motions ...[2][]string) *chaintest.Network {
	n := newSeven()
	for i, m := range motions {
		n.Change(uint64(2+i), spec.Changes{Motion: n.Move(m[0], m[1])})
	}
	return n
}

func subsetsOf(names []string) (subsets [][]string) {
	subsets = [][]string{nil}
	for _, name := range names {
		for _, without := range subsets {
			subsets = append(subsets, append(slices.Clone(without), name))
		}
	}
	return subsets
}

// The list names everybody who ever had a seat. Whoever had left by the jury's committee may be hostile too.
func TestAJuryIsConvincedByAQuorumAndNeverByColluders(t *testing.T) {
	first := listOf(3)()
	for name, n := range map[string]*chaintest.Network{
		"grown":            moving([2][]string{nil, {"a", "b"}}, [2][]string{nil, {"c"}}),
		"shrunk":           moving([2][]string{first, nil}),
		"replaced":         moving([2][]string{first[:2], {"a", "b"}}, [2][]string{first[2:], {"c"}}),
		"shrunk and grown": moving([2][]string{first, nil}, [2][]string{nil, {"a"}}),
	} {
		committees, listed := n.Committees(), listOf(7)()
		for _, m := range n.Newest().Members {
			if !slices.Contains(listed, m.Name) {
				listed = append(listed, m.Name)
			}
		}
		for _, c := range committees {
			j := newJury(committees, c.Number, listed)
			for _, sources := range subsetsOf(listed) {
				seated, later := 0, 0
				for _, source := range sources {
					if _, ok := c.Find(source); ok {
						seated++
					} else if _, ok := n.Newest().Find(source); ok {
						later++
					}
				}
				convinced := j.isConvincedBy(sources, func(machines []string) int { return len(machines) })
				if convinced && seated+later <= max(c.Faults(), n.Newest().Faults()) {
					t.Fatalf("%s: %v convince the jury of committee %d", name, sources, c.Number)
				}
				if !convinced && c == n.Newest() && seated >= c.Quorum()-1 {
					t.Fatalf("%s: %v are the rest of a quorum, and do not convince its jury", name, sources)
				}
			}
		}
	}
}

// Seven have become four. One of those then moves, so that two others are left at their listed addresses.
func TestACommitteeThatHasShrunkNeedsFewerWitnessesOnceThatIsWitnessed(t *testing.T) {
	n := moving([2][]string{listOf(3)(), nil})
	for name, c := range map[string]struct {
		atTheHandover, afterTheMove []string
		adopts                      bool
	}{
		"three saw it shrink":    {[]string{"member-000", "member-003", "member-004"}, []string{"member-003", "member-004"}, true},
		"only two saw it shrink": {[]string{"member-003", "member-004"}, []string{"member-003", "member-004"}, false},
		"a leaver is the second": {listOf(6)(), []string{"member-000", "member-003"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			showing := func(names []string) *lineages {
				peers := &lineages{byName: map[string]*chaintest.Network{}}
				for _, name := range names {
					peers.byName[name] = n
				}
				return peers
			}
			s := openAmong(t, n, &outgrown{showing(c.atTheHandover), showing(c.afterTheMove), time.Now().Add(time.Minute)})
			s.Contacts, s.Now = listOf(7), func() time.Time { return n.Due(0) }
			chaintest.Must(0, s.store.PutHandovers(n.Handovers(1)...))
			chaintest.Must(0, holdFor(t, s, 2*time.Minute))
			if adopts := s.inOffice(t.Context()) != nil; adopts != c.adopts {
				t.Errorf("%s: adopting is %v", name, adopts)
			}
		})
	}
}

// Of ten members, three have moved and three others are dead. The member and the six that answer are a quorum.
func TestAQuorumConfirmsThoughAThirdHaveMoved(t *testing.T) {
	if known.Bug(t, "CO3", "it has 3, and needs 4") {
		return
	}
	n := chaintest.New(1, 10, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	synctest.Test(t, func(t *testing.T) {
		peers, dir := &lineages{byName: map[string]*chaintest.Network{}}, t.TempDir()
		var learned []map[string]any
		for i, name := range listOf(6)() {
			if peers.byName[name] = n; i < 3 {
				learned = append(learned, map[string]any{"name": name, "address": "new:1", "listed": "old:1"})
			}
		}
		chaintest.Must(0, durable.Save(filepath.Join(dir, "addresses"), chaintest.Must(json.Marshal(learned))))
		s := openAmong(t, n, peers)
		s.Contacts, s.Book = listOf(10), addresses.NewBook(dir, func(string) string { return "old:1" })
		chaintest.Must(0, s.Book.Load())
		if err := s.hearings.Hold(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
