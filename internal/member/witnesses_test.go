package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// removing returns a chain of seven that removes a member at height 2.
func removing(name string) *chaintest.Network {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2})
	n.Change(2, spec.Changes{Motion: n.Move([]string{name}, nil)})
	return n
}

// spendKeys gives a member the rounds that its removal at height 2 has it wait for.
func spendKeys(s *Services, n *chaintest.Network) {
	for _, height := range []uint64{1, 2, 36} {
		apitest.PutSeal(n, s.store, height)
		for round := n.RoundsThrough(height-1) + 1; round <= n.RoundsThrough(height); round++ {
			chaintest.Must(0, s.store.PutOpenings(round, n.Open(round).Proof.Opening))
		}
	}
}

// listOf returns a list of peers with so many names.
func listOf(size int) func() []string {
	var names []string
	for i := range size {
		names = append(names, fmt.Sprintf("member-%03d", i))
	}
	return func() []string { return names }
}

// The member's disk holds all that a crash just after its removal was stored would leave. Its
// own answer is among those that show the removal. The rest of its list give the other answer.
func TestKeysAreErasedOnlyOnceEnoughPeersShowTheirRemoval(t *testing.T) {
	held, another := removing("member-006"), removing("member-005")
	behind := chaintest.New(1, 7, held.Params)
	for name, c := range map[string]struct {
		listed, showing int
		others          *chaintest.Network
		erase           bool
	}{
		"half of the list has gone":           {14, 6, nil, true},
		"three others show it":                {7, 4, nil, true},
		"two colluders and itself":            {7, 3, nil, false},
		"the others are behind":               {7, 3, behind, false},
		"the others show another handover":    {7, 3, another, false},
		"a third of a longer list and itself": {19, 7, nil, false},
		"all of a short list":                 {3, 3, nil, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			peers := &lineages{byName: map[string]*chaintest.Network{}}
			s := openAmong(t, held, peers)
			s.Contacts = listOf(c.listed)
			for i, name := range s.contacts() {
				peers.byName[name] = map[bool]*chaintest.Network{true: held, false: c.others}[i < c.showing]
			}
			chaintest.Must(0, s.store.PutHandovers(held.Handovers(1)...))
			spendKeys(s, held)
			s.machines.Store("member-000", hearing.Itself)
			s.Now = func() time.Time { return held.Due(0) } // so only its keys make it ask
			if err := holdFor(t, s, time.Minute); (err != nil) != (c.others == another) || s.mayErase(s.roster.Sets()[0]) != c.erase {
				t.Errorf("%s: erasing is %v (error: %v)", name, !c.erase, err)
			}
		})
	}
}

// erasesAmong reports whether a member erases its keys, when the listed peers that are not absent show their removal.
func erasesAmong(t *testing.T, listed []string, absent ...string) (erases bool) {
	fork := removing("member-006")
	synctest.Test(t, func(t *testing.T) {
		peers := &lineages{byName: map[string]*chaintest.Network{}}
		for _, name := range listed {
			if !slices.Contains(absent, name) {
				peers.byName[name] = fork
			}
		}
		s := openAmong(t, fork, peers)
		s.Contacts = func() []string { return listed }
		s.machines.Store("member-006", hearing.Itself)
		s.machines.Store("member-005", hearing.Itself)
		chaintest.Must(0, s.store.PutHandovers(fork.Handovers(1)...))
		spendKeys(s, fork)
		chaintest.Must(0, holdFor(t, s, time.Minute))
		erases = s.mayErase(s.roster.Sets()[0])
	})
	return erases
}

// Two colluders and the member itself are three of a list of four, and its one honest peer is out of reach.
func TestAShortListOfPeersDoesNotLetColludersConfirmARemoval(t *testing.T) {
	if erasesAmong(t, []string{"member-000", "member-001", "member-002", "member-006"}, "member-002") {
		t.Error("two colluders had its keys erased")
	}
	if !erasesAmong(t, []string{"member-000", "member-001", "member-002", "member-003", "member-006"}, "member-002") {
		t.Error("it keeps its keys, though three others show their removal")
	}
}

// The list has member-005 at an old address, which is now the member's own. So it answers under both names.
func TestAMemberThatIsListedTwiceIsNoWitnessForItself(t *testing.T) {
	if erasesAmong(t, listOf(7)(), "member-002", "member-003", "member-004") {
		t.Error("two colluders had its keys erased")
	}
	if erasesAmong(t, []string{"member-000", "member-001", "member-002", "member-005", "member-006"}, "member-002") {
		t.Error("with a short list, two colluders had its keys erased")
	}
	if !erasesAmong(t, listOf(7)(), "member-003", "member-004") {
		t.Error("it keeps its keys, though three others show their removal")
	}
}

// The operators have signed the removal. Two machines may be colluders who show it on a fork, but three with seats cannot all be.
func TestASignedRemovalErasesKeysOnlyIfMoreListedMachinesShowItThanCanCollude(t *testing.T) {
	honest, listed := []string{"member-002", "member-003", "member-004", "member-005"}, append(listOf(7)(), "stranger")
	if erasesAmong(t, listed, append(honest, "stranger")...) {
		t.Error("two had its keys erased")
	}
	if erasesAmong(t, listed, honest...) {
		t.Error("two and a stranger had its keys erased")
	}
	if !erasesAmong(t, listed, append(honest[1:], "stranger")...) {
		t.Error("it keeps its keys, so a true leaver would too")
	}
}

// Two colluders answer under three names. They show a fork to a member that holds the truth, or nothing.
func TestAColluderThatIsListedTwiceHasOneSay(t *testing.T) {
	truth, fork := removing("member-005"), removing("member-004")
	open := func(t *testing.T, shown *chaintest.Network) *Services {
		peers := allShow(truth)
		peers.byName["member-000"], peers.byName["member-001"], peers.byName["leaver"] = shown, shown, shown
		s := openAmong(t, truth, peers)
		s.Contacts = func() []string { return append(listOf(7)(), "leaver") }
		s.machines.Store("member-000", "192.0.2.1:7400")
		s.machines.Store("leaver", "192.0.2.1:7400")
		return s
	}
	synctest.Test(t, func(t *testing.T) {
		s := open(t, fork)
		chaintest.Must(0, s.store.PutHandovers(truth.Handovers(1)...))
		if err := holdFor(t, s, time.Minute); err != nil {
			t.Errorf("they ended it: %v", err)
		}
		s = open(t, fork)
		s.Contacts = func() []string { return append(listOf(2)(), "leaver") }
		if err := s.hearings.Hold(t.Context()); !errors.Is(err, fetch.ErrUnconfirmed) {
			t.Errorf("they confirmed their fork (error: %v)", err)
		}
	})
}

// The witnesses have left by the time that the member loses its data. What they showed covers no other handover.
func TestTheWordOfWitnessesOutlastsTheDataFolder(t *testing.T) {
	held, another := removing("member-006"), chaintest.New(1, 7, spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2})
	another.Change(3, spec.Changes{Motion: another.Move([]string{"member-006"}, nil)})
	synctest.Test(t, func(t *testing.T) {
		before := openAmong(t, held, allShow(held))
		chaintest.Must(0, before.store.PutHandovers(held.Handovers(1)...))
		chaintest.Must(0, holdFor(t, before, time.Minute))
		for n, awaits := range map[*chaintest.Network]bool{held: false, another: true} {
			s := openAmong(t, n, &lineages{})
			s.keyFolder.dir = before.keyFolder.dir
			chaintest.Must(0, s.store.PutHandovers(n.Handovers(1)...))
			if s.awaitsWitnesses(s.roster.Sets()[0]) != awaits {
				t.Errorf("with the handover that was shown: %v; it waits: %v", n == held, !awaits)
			}
		}
	})
}

// Half of the list has gone, so the comparison never ends. The thief comes after the others have agreed.
func TestPeersThatHaveGoneKeepNoLaterHandoverFromBeingCompared(t *testing.T) {
	truth, fork := removing("member-005"), removing("member-006")
	synctest.Test(t, func(t *testing.T) {
		peers := allShow(truth)
		s := openAmong(t, truth, &outgrown{allShow(chaintest.New(1, 7, truth.Params)), peers, time.Now().Add(time.Minute)})
		s.Contacts = listOf(14)
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { return s.holdHearings(ctx) })
		time.Sleep(time.Minute - time.Millisecond)
		chaintest.Must(0, s.store.PutHandovers(fork.Handovers(1)...))
		if err := g.Wait(); !errors.Is(err, spec.ErrConflict) {
			t.Errorf("it stays fooled (error: %v)", err)
		}
	})
}

// outgrown peers show other lineages from some moment on.
type outgrown struct {
	*lineages
	later *lineages
	from  time.Time
}

func (o *outgrown) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	if time.Now().Before(o.from) {
		return o.lineages.Call(ctx, name, m)
	}
	return o.later.Call(ctx, name, m)
}

// erasesBeside reports whether a member erases its keys, when two colluders show their
// removal, and the rest of its list another chain. The list names the member itself.
func erasesBeside(t *testing.T, rest *chaintest.Network, listed []string, answeringFrom time.Duration) (erases bool) {
	fork := removing("member-006")
	synctest.Test(t, func(t *testing.T) {
		first, later := &lineages{byName: map[string]*chaintest.Network{}}, allShow(rest)
		for _, name := range []string{"member-000", "member-001", "member-006", "leaver"} {
			first.byName[name], later.byName[name] = fork, fork
		}
		s := openAmong(t, fork, &outgrown{first, later, time.Now().Add(answeringFrom)})
		s.machines.Store("leaver", hearing.Itself)
		s.Contacts = func() []string { return listed }
		s.machines.Store("member-006", hearing.Itself)
		chaintest.Must(0, s.store.PutHandovers(fork.Handovers(1)...))
		spendKeys(s, fork)
		chaintest.Must(0, holdFor(t, s, time.Minute))
		erases = s.mayErase(s.roster.Sets()[0])
	})
	return erases
}

// The one honest peer of a list of four misses the hearing. Its word is then too little to end the member.
func TestAListThatIsHeardOutDoesNotLetColludersConfirmARemoval(t *testing.T) {
	if erasesBeside(t, removing("member-005"), append(listOf(3)(), "member-006"), 5*time.Second) {
		t.Error("two colluders had its keys erased")
	}
}

// The member has taken over a leaver's server, and its list has that name in place of its own.
func TestAMemberThatIsListedUnderAnotherNameCountsItselfOnce(t *testing.T) {
	if erasesBeside(t, removing("member-005"), append(listOf(3)(), "leaver"), 5*time.Second) {
		t.Error("two colluders had its keys erased")
	}
}

// The honest peers know of no handover yet. They answer in the hearing, or only in the comparison.
func TestPeersThatAreBehindDoNotConfirmARemoval(t *testing.T) {
	behind := chaintest.New(1, 7, removing("member-006").Params)
	for _, answeringFrom := range []time.Duration{0, 5 * time.Second} {
		if erasesBeside(t, behind, listOf(7)(), answeringFrom) {
			t.Errorf("with their answers from %v on, two colluders had its keys erased", answeringFrom)
		}
	}
}

// A folder stands where the file of the witnessed committee should be, so that it can be neither read nor written.
func TestDamageToTheMarksLiftsNoDoubt(t *testing.T) {
	held := removing("member-006")
	synctest.Test(t, func(t *testing.T) {
		s := openAmong(t, held, allShow(held))
		chaintest.Must(0, errors.Join(os.Mkdir(s.witnessedPath(), 0o700), s.store.PutHandovers(held.Handovers(1)...)))
		spendKeys(s, held)
		if s.mayErase(s.roster.Sets()[0]) {
			t.Error("it would erase its keys, since it cannot see the mark")
		}
		chaintest.Must(0, os.Remove(s.witnessedPath()))
		if err := holdFor(t, s, time.Minute); err != nil || !s.mayErase(s.roster.Sets()[0]) {
			t.Errorf("it keeps its keys, though all show their removal (error: %v)", err)
		}
	})
}
