package sim

import (
	"hash/fnv"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// One colluder of four certifies a block unseen, and the honest members lose it and give it up. It helps
// two of them to certify another, shows the old one to the third, and falls silent.
func TestMembersNeedNoOperatorToChooseBetweenTwoTips(t *testing.T) {
	if known.Bug(t, "KB14", "stuck: the honest members keep two tips") {
		return
	}
	playAmongFour(t, func(s *simulation) {
		s.awaitHeight(2)
		s.runFor(time.Second)
		s.runUntil(s.span(), func() bool { return s.noted == s.certified })
		s.replaced = s.certified + 1
		members, colluders, startTwins := s.honest, where(s.originals(), colludes), s.prepareTwins()
		s.withhold(members, "History", "Lineage")
		s.split(colluders)
		s.loseBlock(members, kept)
		for _, m := range members {
			m.deafTo = nil
			s.resumed.add(s.replaced, m.member)
			must(heightdir.Dir(m.path(heightsFolder)).AskToGiveUp(s.replaced))
		}
		shown, rest := members[0], members[1:]
		s.split(append(colluders, shown))
		startTwins()
		holdsIt := func(m *machine) bool { return m.process.services.Condition().Certified >= s.replaced }
		if !s.runUntil(haltAfter, func() bool { return holdsIt(rest[0]) && holdsIt(rest[1]) }) {
			s.fail(stuck, "the block was not replaced: %s", s.describe())
		}
		s.stop(s.twins()[0])

		shown.deafTo = []deafness{{[]string{"History", "Block", "Signatures"}, rest}} // the colluder is quicker
		for _, m := range s.running() {
			m.side, m.joinedAt = 0, time.Now()
		}
		s.runUntil(haltAfter, func() bool { return holdsIt(shown) })

		s.mend()
		s.stopColluders()
		if s.runUntil(haltAfter, func() bool { return s.certified > s.replaced }) {
			return
		}
		if holdsIt(shown) && tipHash(shown) != tipHash(rest[0]) {
			s.fail(stuck, "the honest members keep two tips at height %d for %v", s.replaced, haltAfter)
		}
		s.fail(stuck, "no block follows height %d: %s", s.replaced, s.describe())
	})
}

func tipHash(m *machine) spec.Hash {
	tip, err := m.process.services.Store().Tip()
	must(err)
	return tip[0].Header.Hash()
}

// playAmongFour is [Run] for a test's own script, on a sound network with one colluder and its twin.
func playAmongFour(t *testing.T, script func(*simulation)) {
	p := plan{
		Network: chainOf(4, usualShapes[0]), script: hiddenBlock, calm: weather{trip: 30 * time.Millisecond},
		tactics: []*tactics{3: {twins: true}},
	}
	dir := scratchDir(t)
	cryptotest.SetGlobalRandom(t, p.seed)
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{
			plan: p, random: rand.New(rand.NewPCG(p.seed, 1)), dir: dir, lineage: p.AtGenesis(), began: time.Now(),
			network: newNetwork(), ledger: newLedger(), organisers: newOrganisers(p.seed),
			result: Result{Counts: map[string]int{}}, trace: fnv.New64a(), offices: newOffices(p.seed),
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		defer func() {
			if r := recover(); r != nil && r != (ended{}) {
				panic(r)
			}
			s.over = true
			for _, m := range s.machines {
				s.stop(m)
			}
			s.unlocked(func() { time.Sleep(time.Minute) }) // until the engines' last timers have fired
			for _, f := range s.result.Failures {
				t.Errorf("%s: %s", f.Kind, f.Detail)
			}
			if *storyFlag {
				t.Logf("\n%s", &s.story)
			}
		}()
		s.setUp()
		s.startAll()
		script(s)
	})
}
