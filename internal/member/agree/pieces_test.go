package agree

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/spread"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

var sevenInPieces = sync.OnceValue(func() *chaintest.Network { return chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1}) })

func inPieces(t *testing.T) *cluster {
	c := newCluster(t, sevenInPieces(), 1)
	c.protocol = version.Pieces
	return c
}

// count returns how many messages of each type have been sent.
func (c *cluster) count() map[string]int {
	sent := map[string]int{}
	watch(c, func(_, _ int, m wire.Message) wire.Message { sent[fmt.Sprintf("%T", m)]++; return m })
	return sent
}

func TestColludingRelaysCostAnHonestMakerNothing(t *testing.T) {
	var healthy time.Duration
	for i, relay := range []func(*wire.RelayedPiece) wire.Message{
		func(m *wire.RelayedPiece) wire.Message { return m },
		func(*wire.RelayedPiece) wire.Message { return nil },
		func(m *wire.RelayedPiece) wire.Message {
			return &wire.RelayedPiece{Height: 1, Piece: whole.Spoiled(m.Piece)}
		},
		func(m *wire.RelayedPiece) wire.Message {
			return &wire.RelayedPiece{Height: 1, Piece: spread.Cut(make([]byte, m.Piece.Size), 7, 0)[m.Piece.Index]}
		},
	} {
		c := inPieces(t)
		sent := c.count()
		watch(c, func(from, _ int, m *wire.RelayedPiece) wire.Message {
			if from >= 5 {
				return relay(m)
			}
			return m
		})
		if took := c.finish(c.Wave()); i == 0 {
			healthy = took
		} else if took > healthy {
			t.Errorf("attack %d: the height took %v, and %v in health", i, took, healthy)
		}
		if len(c.refused)+sent["*wire.Candidate"]+sent["*wire.Block"] > 0 || sent["*wire.RelayedPiece"] != 6+6*5 {
			t.Errorf("attack %d: blocks of %v were refused, and members sent %v", i, c.refused, sent)
		}
	}
}

// The slowest that a maker can be without pieces is to have a valid block checked, and then fall silent.
func TestAMakerWhosePiecesDisagreeCostsNoMoreThanOneThatSendsItsBlockWhole(t *testing.T) {
	var took [2]time.Duration
	for i, protocol := range []version.Protocol{version.Whole, version.Pieces} {
		c := inPieces(t)
		c.protocol = protocol
		relayed := map[[2]int]int{}
		watch(c, func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.MakersPiece:
				if own := c.members[0].machine.height; from == 0 {
					block := chaintest.Must(own.Heights.Get(1, blockName(own.candidacy.header.Hash())))
					return &wire.MakersPiece{Height: 1, Piece: whole.Disagreeing(block, 7, 0)[to]}
				}
			case *wire.RelayedPiece:
				if m.Piece.Sender == 0 {
					relayed[[2]int{from, to}]++
				}
			case *wire.Roll:
				if from == 0 {
					return nil
				}
			}
			return m
		})
		took[i] = c.finish(3 * c.Wave())
		if i == 1 && (len(c.refused) == 0 || len(c.refused) > 6 || slices.Max(slices.Collect(maps.Values(relayed))) > 1) {
			t.Errorf("blocks of %v were refused, and its pieces were relayed so often: %v", c.refused, relayed)
		}
	}
	if took[1] > took[0]+2*tick { // the honest maker's pieces take a trip more, and may wait for another's
		t.Errorf("whole, and in pieces: %v", took)
	}
}

func TestAMemberRelaysOnePieceForEachMakerAndNoneBeforeItsWave(t *testing.T) {
	c := inPieces(t)
	c.last, c.members[0].down = 0, true
	began, m, relayed := c.now, c.members[6], []int(nil)
	c.tamper = func(from, to int, message wire.Message) wire.Message {
		if p, ok := message.(*wire.RelayedPiece); ok && from == 6 && to == 5 {
			if relayed = append(relayed, int(p.Piece.Sender)); c.now.Sub(began) < c.Wave() {
				t.Errorf("place %d was relayed after %v", p.Piece.Sender, c.now.Sub(began))
			}
		}
		return nil
	}
	for step := range 2*c.Wave()/tick - 1 {
		c.step()
		for _, maker := range []int{4, 3, 2} {
			m.machine.Receive(maker, &wire.MakersPiece{Height: 1, Piece: spread.Cut([]byte{byte(step)}, 7, maker)[6]})
		}
	}
	if !slices.Equal(relayed, []int{2, 3}) {
		t.Errorf("it relayed for %v", relayed)
	}
}

func TestAMemberThatIsLinkedOnlyToTheMakerAsksItForTheBlock(t *testing.T) {
	c := inPieces(t)
	c.members[5].down, c.members[6].down = true, true
	c.unlinked = func(a, b int) bool { return max(a, b) == 4 && min(a, b) > 0 }
	sent := c.count()
	if c.run(2*c.Wave() - tick); c.decisions[1] == nil || sent["*wire.Block"] != 1 {
		t.Errorf("the first maker has no value, or members sent %v", sent)
	}
}

func TestWithTimeToSpareMostPiecesGoOnlyToThoseWhoLackTheBlock(t *testing.T) {
	const n, victim = 16, 1
	net := chaintest.New(1, n, spec.Params{PeriodMS: 20_000, EpochsPerBlock: 1, TimeoutMS: 700})
	for _, attacked := range []bool{false, true} {
		c := newCluster(t, net, 1)
		c.protocol, c.now = version.Pieces, c.Start(1)
		sent, firstRoll := c.count(), 0
		watch(c, func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.RelayedPiece:
				if attacked && to == victim && from >= c.Chain.Quorum() {
					return nil
				}
			case *wire.Roll:
				firstRoll = cmp.Or(firstRoll, len(m.Tokens)/len(wire.Token{}))
			}
			return m
		})
		c.finish(c.FirstWave())
		if firstRoll != n || sent["*wire.RelayedPiece"] > n*n/2 || sent["*wire.Block"] > 0 || attacked != (sent["*wire.WantPieces"] == n-1) {
			t.Errorf("attacked: %v; the first roll had %d tokens, and members sent %v", attacked, firstRoll, sent)
		}
	}
}

func TestNoPieceIsRelayedAtAHeightOfTheFirstProtocol(t *testing.T) {
	c := newCluster(t, four(), 1)
	sent := c.count()
	c.step()
	c.members[1].machine.Receive(0, &wire.MakersPiece{Height: 1, Piece: spread.Cut([]byte{1}, 4, 0)[1]})
	if c.finish(c.Wave()); sent["*wire.RelayedPiece"]+sent["*wire.MakersPiece"] > 0 {
		t.Errorf("members sent %v", sent)
	}
}

func TestBlocksThatWaitForACheckTakeBoundedMemory(t *testing.T) {
	c := inPieces(t)
	c.step()
	m, block := c.members[0].machine, make([]byte, KeptBytes/5)
	for _, maker := range []int{1, 6, 5, 4, 3, 2} {
		m.Receive(maker, &wire.Candidate{Height: 1, Block: block})
		m.Receive(maker, &wire.Candidate{Height: 2, Block: block})
	}
	got := fmt.Sprint(slices.Sorted(maps.Keys(m.height.candidates)), slices.Sorted(maps.Keys(m.next.candidates)))
	if got != "[1 2 3 4 5] [2 3 4 5 6]" {
		t.Errorf("it keeps %s, and not the earliest places and the newest", got)
	}
}

func TestAMakerAsksForDealingsInBatches(t *testing.T) {
	c := inPieces(t)
	c.members[0].machine.schedule.EpochsPerBlock = 1000 // as if each member's dealings took 336 KB
	asked := map[time.Time]int{}
	watch(c, func(int, int, *wire.WantDealings) wire.Message { asked[c.now]++; return nil })
	c.run(3*c.Hop() - tick)
	if sizes := slices.Collect(maps.Values(asked)); !slices.Equal(sizes, []int{2, 2, 2}) {
		t.Errorf("it asked %v at a time", sizes)
	}
}

func TestTheRollOf300MembersIsPacedAndIsSignedLikeAnother(t *testing.T) {
	c := inPieces(t)
	var roll *wire.Roll
	watch(c, func(_, _ int, m *wire.Roll) wire.Message { roll = m; return nil })
	sent := c.count()
	c.run(time.Second)
	long := rollMessage(1, roll.Header, slices.Concat(roll.Tokens, make([]byte, 200*len(wire.Token{}))))
	c.members[1].machine.Receive(0, long)
	if _, paced := long.(*wire.LongRoll); !paced || sent["*wire.Vouch"] != 1 {
		t.Errorf("a %T got %d vouches", long, sent["*wire.Vouch"])
	}
}

func TestSimulationInPieces(t *testing.T) {
	for seed := range *schedules / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { t.Parallel(); simulate(t, seed, version.Pieces) })
	}
}
