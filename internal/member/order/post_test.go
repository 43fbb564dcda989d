package order

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

// Of ten members in groups of four, 0, 4 and 8 sort, if they are in reach. Member 5 is the first maker.
var inGroups = scale{group: 4, largestWhole: 1 << 20}

func isStraight(m wire.Message) bool {
	return is[*wire.Intent](m) || is[*wire.Witnessed](m) || is[*wire.Vote](m)
}

func TestWithSoundSortersNoIntentOrVoteTakesAPacketOfItsOwn(t *testing.T) {
	for dead := range schedule.ThriftyTurns {
		scenario(t, 10, func(c *cluster) {
			c.scale = inGroups
			c.settle(upTo(10)[dead:]...)
			c.dropWhen(func(from, to int, m wire.Message) bool {
				if isStraight(m) {
					t.Errorf("with %d dead proposers, %d sent %d a %T", dead, from, to, m)
				}
				return isProgress(m)
			})
			c.enter(1)
			c.awaitAll(time.Minute, upTo(10)[dead:]...)
		})
	}
}

// Exactly a quorum is up, and there are no repairs. From some step on, the parcels for one member or for all are lost.
func TestSortersThatFailAtAnyStepDoNotFailTheTurn(t *testing.T) {
	for _, starved := range [][]int{{2}, upTo(7)} {
		for after := time.Duration(0); after < 600*time.Millisecond; after += 100 * time.Millisecond {
			t.Run(fmt.Sprint(starved, " after ", after), func(t *testing.T) {
				scenario(t, 10, func(c *cluster) {
					c.scale = inGroups
					c.settle(upTo(7)...)
					fails := time.Now().Add(after)
					c.dropWhen(func(_, to int, m wire.Message) bool {
						return isProgress(m) || (is[*wire.Parcel](m) && slices.Contains(starved, to) && time.Now().After(fails))
					})
					c.enter(1)
					c.awaitAll(10*schedule.Of(c.Chain).Hop(), upTo(7)...)
					if !strings.HasPrefix(c.has(1), "height 1 by 0,") || c.votesBy(1, 1) != 2 {
						t.Errorf("%q was decided after %d votes", c.has(1), c.votesBy(1, 1))
					}
				})
			})
		}
	}
}

// Colluder 0 is in reach, and wastes its turn.
func TestOnlyAFirstTryGoesThroughSorters(t *testing.T) {
	scenario(t, 10, func(c *cluster) {
		c.scale = inGroups
		c.settle(upTo(10)...)
		posted := map[uint32]bool{}
		c.dropWhen(func(from, _ int, m wire.Message) bool {
			for _, said := range whole.Contents(m) {
				if v, ok := said.(*wire.Vote); ok && is[*wire.Letters](m) {
					posted[v.Turn] = true
				}
			}
			return from == 0 && (is[*wire.Proposal](m) || is[*wire.Quorum](m))
		})
		c.decide(1, time.Minute)
		c.locked(func() {
			turns := uint32(0) // of anybody, since one member may hear the decision before it has voted in that turn
			for ballot := range c.signed {
				turns = max(turns, ballot.Turn+1)
			}
			if turns != 2 || len(posted) != 1 || !posted[0] {
				t.Errorf("of %d turns, these went through sorters: %v", turns, posted)
			}
		})
	})
}

// Colluder 3 sorts nothing, but keeps showing its group the first intents, long after those have been renewed.
func TestASorterThatRepeatsOldLettersStopsNothing(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.scale, c.linked = inGroups, []int{3}
		c.settle(0, 1, 2)
		var kept []wire.Letter
		answers := 0
		c.dropWhen(func(_, to int, m wire.Message) bool {
			if own, ok := m.(*wire.Letters); ok && to == 3 {
				kept = append(kept, own.Letters...)
			} else if is[*wire.Witnessed](m) {
				answers++
			}
			return false
		})
		c.enter(1)
		time.Sleep(time.Second)
		for range 1000 {
			var parcel wire.Parcel
			c.locked(func() { parcel = wire.Parcel{Height: 1, Letters: kept} })
			c.tell(3, &parcel, 0, 1, 2)
			time.Sleep(5 * time.Millisecond)
		}
		decided := c.has(1)
		c.locked(func() {
			if decided == "" || len(kept) == 0 || answers > 3*2*4 {
				t.Errorf("%q was decided, after %d answers", decided, answers)
			}
		})
	})
}

// Colluder 3 has kept letters of one height. At the next, every sorter is honest.
func TestLettersOfAnEarlierHeightDoNotCloseThePost(t *testing.T) {
	scenario(t, 10, func(c *cluster) {
		c.scale = inGroups
		c.settle(upTo(10)...)
		var kept []wire.Letter
		c.dropWhen(func(_, to int, m wire.Message) bool {
			if parcel, ok := m.(*wire.Parcel); ok && to == 1 {
				kept = append(kept, parcel.Letters...)
			}
			return false
		})
		c.decide(1, time.Minute)
		c.await(2)
		time.Sleep(time.Second)
		straight := 0
		c.dropWhen(func(_, _ int, m wire.Message) bool {
			if isStraight(m) {
				straight++
			}
			return isProgress(m) || is[*wire.Quorum](m)
		})
		c.tell(3, &wire.Parcel{Height: 2, Letters: slices.Repeat(kept, mostLetters)}, 1)
		time.Sleep(time.Second)
		c.decide(2, time.Minute)
		c.locked(func() {
			if len(kept) == 0 || straight > 0 {
				t.Errorf("after %d old letters, %d messages went around the sorters", len(kept), straight)
			}
		})
	})
}

// Member 1 lacks only the answer of member 3, and the colluder 0 says that it brings that.
func TestASorterCanForgeNoLetter(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.scale = inGroups
		c.settle(1, 2, 3)
		c.dropWhen(func(from, to int, _ wire.Message) bool { return from == 3 || to == 3 })
		c.enter(1)
		time.Sleep(5 * time.Second)
		answer := wire.Encode(&wire.Witnessed{Height: 1})
		tagOf := func(member int, l wire.Letter) [16]byte {
			return chaintest.Must(c.members[member].newService()).tagger.tag(1, l)
		}
		mayVoteAfter := func(from uint16, tag [16]byte) bool {
			c.tell(0, &wire.Parcel{Height: 1, Letters: []wire.Letter{{From: from, To: 1, Message: answer, Tag: tag}}}, 1)
			time.Sleep(time.Second)
			return c.members[1].service.signer.state().mayVote(1)
		}
		for name, tag := range map[string][16]byte{
			"the sorter's own tag":   tagOf(0, wire.Letter{From: 0, To: 1, Message: answer}),
			"another receiver's":     tagOf(3, wire.Letter{From: 3, To: 0, Message: answer}),
			"another writer's":       tagOf(2, wire.Letter{From: 2, To: 1, Message: answer}),
			"that of the other way":  tagOf(1, wire.Letter{From: 1, To: 3, Message: answer}),
			"that of another height": tagOf(3, wire.Letter{From: 3, To: 1, Message: wire.Encode(&wire.Witnessed{Height: 2})}),
		} {
			if mayVoteAfter(3, tag) || mayVoteAfter(4, tag) {
				t.Fatalf("it counted an answer with %s", name)
			}
		}
		if !mayVoteAfter(3, tagOf(3, wire.Letter{From: 3, To: 1, Message: answer})) {
			t.Error("it did not count a true one")
		}
	})
}

func TestASorterThatLeavesAHeightFirstPassesItsLettersOn(t *testing.T) {
	scenario(t, 10, func(c *cluster) {
		c.scale = inGroups
		c.settle(0, 1, 2, 3)
		var passed atomic.Bool
		c.dropWhen(func(_, _ int, m wire.Message) bool { return is[*wire.Parcel](m) && passed.Swap(true) })
		c.tell(9, &wire.Letters{Height: 1, Letters: []wire.Letter{{From: 9, To: 1, Message: []byte{1}}}}, 0)
		time.Sleep(time.Millisecond)
		c.await(2)
		if time.Sleep(time.Second); !passed.Load() {
			t.Error("the letter was lost")
		}
	})
}

func TestAColluderCannotMakeASorterFloodOthers(t *testing.T) {
	scenario(t, 10, func(c *cluster) {
		c.scale = inGroups
		c.settle(0, 1, 4)
		passed := map[[2]uint16]int{}
		c.dropWhen(func(_, _ int, m wire.Message) bool {
			if parcel, ok := m.(*wire.Parcel); ok {
				for _, l := range parcel.Letters {
					passed[[2]uint16{l.From, l.To}] += len(l.Message)
				}
			}
			return true
		})
		for range 50 {
			c.tell(9, &wire.Letters{Height: 1, Letters: []wire.Letter{
				{From: 9, To: 1, Message: make([]byte, 1000)}, {From: 9, To: 1, Message: []byte{1}},
				{From: 8, To: 1, Message: []byte{1}}, {From: 9, To: 4, Message: []byte{1}}, {From: 9, To: 999},
			}}, 0)
			time.Sleep(10 * time.Millisecond)
		}
		c.locked(func() {
			if len(passed) != 1 || passed[[2]uint16{9, 1}] != mostLetters {
				t.Errorf("it passed on these bytes: %v", passed)
			}
		})
	})
}

// The colluder's wrong signature makes the batch fail, and every other vote in it is needed.
func TestAWrongSignatureSpoilsNoOtherVoteOfItsBatch(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		votes := []wire.Vote{c.forge(0, signstate.Prevote, wire.BlockID{}), c.forge(1, signstate.Prevote, wire.BlockID{})}
		wrong, moved := c.forge(2, signstate.Prevote, wire.BlockID{}), votes[0]
		wrong.Signature[0]++
		moved.Step = signstate.Precommit
		v := newVerifier(NewCommittee(c.Chain.Committee(0)))
		for range 2 { // and again from memory
			if got := v.valid([]wire.Vote{wrong, votes[0], moved, {Member: 9}, votes[1]}); !slices.Equal(got, votes) {
				t.Errorf("these are valid: %v", got)
			}
		}
		borrowed, altered := votes[0], votes[0]
		borrowed.Member, altered.Signature = 1, wrong.Signature
		unseen := c.forge(3, signstate.Prevote, wire.BlockID{})
		for vote, want := range map[wire.Vote]bool{votes[0]: true, unseen: true, wrong: false, moved: false, borrowed: false, altered: false} {
			key := v.validators().Validators[v.committee.index[vote.Member]].PubKey
			if key.VerifySignature(v.committee.signBytes(vote), vote.Signature[:]) != want {
				t.Errorf("the engine's answer is not %v for %+v", want, vote)
			}
		}
	})
}
