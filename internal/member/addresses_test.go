package member

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The member has heard everybody, and wakes with its clock unmoved. Some of its list answer, and others have new links.
func TestNoAddressIsAdoptedOnTheClockOrOnOldWords(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	for answering, confirmed := range map[int]bool{2: false, 3: true} {
		synctest.Test(t, func(t *testing.T) {
			peers := &dialledIn{counted: counted{lineages: allShow(n), linkedAt: map[int]time.Time{}}}
			s := openAmong(t, n, peers)
			peers.to, s.Contacts, s.Now = s, listOf(4), func() time.Time { return n.Due(0) }
			chaintest.Must(0, s.hearings.Hold(t.Context()))
			s.noteOldLinks(time.Now())
			synctest.Wait()
			for _, name := range listOf(4)()[answering:] {
				delete(peers.byName, name)
			}
			for _, member := range []int{4, 5} {
				peers.linkedAt[s.roster.SeatIn(s.Chain.Newest()).Peer(member)] = time.Now()
			}
			if got := s.inOffice(t.Context()); (got != nil) != confirmed {
				t.Errorf("with %d answers, confirmation is %v", answering, !confirmed)
			}
		})
	}
}

func TestLearnedNamesAreCalledAndTellOfGrowth(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	synctest.Test(t, func(t *testing.T) {
		s, dir := openAmong(t, n, allShow(n)), t.TempDir()
		var learned []map[string]string
		for _, name := range listOf(120)() {
			learned = append(learned, map[string]string{"name": name, "address": name + ":1"})
		}
		chaintest.Must(0, durable.Save(filepath.Join(dir, "addresses"), chaintest.Must(json.Marshal(learned))))
		s.Contacts, s.Book = func() []string { return []string{"a", "b", "c", "d", "e", "f", "g"} }, addresses.NewBook(dir, func(string) string { return "" })
		chaintest.Must(0, s.Book.Load())
		if faults := s.juryOf(s.witnessed()).faults; len(s.witnesses()) != 127 || faults != 39 {
			t.Errorf("it calls %d, and allows for %d colluders", len(s.witnesses()), faults)
		}
	})
}

// There are seven or eight members, and so two may be faulty. The member has slept through the renewal of the keys with which
// a thief moved some seats. Only those, and the machines that are faulty now, answer it, with a forged handover.
func TestSeatsThatThievesHaveMovedDoNotAddUp(t *testing.T) {
	testMovedSeats(t, 7)
	testMovedSeats(t, 8)
}

func testMovedSeats(t *testing.T, size int) {
	truth := chaintest.New(1, size, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, size, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	for name, c := range map[string]struct {
		movedIn []int // by seat, the committee
		listed  int
		taken   bool
	}{
		"two moved seats and two machines":       {[]int{0, 0}, 2, false},
		"seats moved in three committees":        {[]int{0, 0, 1, 1, 2, 2}, 0, false},
		"in two committees, and two machines":    {[]int{0, 0, 1, 1}, 2, false},
		"three machines":                         {nil, 3, true},
		"the rest of a quorum, which have moved": {[]int{0, 0, 0, 0, 0}, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			peers, dir := &lineages{byName: map[string]*chaintest.Network{}}, t.TempDir()
			var learned []map[string]any
			for i, name := range listOf(len(c.movedIn) + c.listed)() {
				if peers.byName[name] = fork; i < len(c.movedIn) {
					learned = append(learned, map[string]any{
						"name": name, "address": "lair:1", "listed": "home:1",
						"first_committee": c.movedIn[i], "last_committee": c.movedIn[i],
					})
				}
			}
			chaintest.Must(0, durable.Save(filepath.Join(dir, "addresses"), chaintest.Must(json.Marshal(learned))))
			s := openAmong(t, truth, peers)
			s.Contacts, s.Book = listOf(size), addresses.NewBook(dir, func(string) string { return "home:1" })
			chaintest.Must(0, s.Book.Load())
			if err := s.hearings.Hold(t.Context()); (s.Chain.Newest().Number == 1) != c.taken {
				t.Errorf("%s: the member holds committee %d, and its hearing gave %v", name, s.Chain.Newest().Number, err)
			}
		})
	}
}
