package order

import (
	"crypto/ed25519"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func betweenFirstTwo(from, to int, _ wire.Message) bool { return from+to == 1 }

// Members 0 and 1 have no link, and each needs the other as a witness.
func TestWithFDownOneBrokenLinkStopsNothing(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		c.await(1)
		c.start(0, 1, 2, 3, 4)
		time.Sleep(10 * time.Second)
		c.dropWhen(betweenFirstTwo)
		c.decide(1, 10*time.Minute)
	})
}

// Only a member with links to a quorum can make a block, so no height needs a longer way.
func TestOneMemberWithLinksToAQuorumIsEnough(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.settle(0, 1, 2, 3, 4)
		c.dropWhen(func(from, to int, _ wire.Message) bool { return from != 4 && to != 4 })
		c.decide(1, time.Minute)
	})
}

func TestNobodyIsSentOnAnErrandWhileAllLinksWork(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.settle(0, 1, 2, 3, 4)
		c.dropWhen(func(_, _ int, m wire.Message) bool {
			if is[*wire.Errand](m) {
				t.Error("a member asked for a carrier")
			}
			return false
		})
		c.decide(1, time.Minute)
	})
}

func (c *cluster) signedBy(member int, digest []byte) [64]byte {
	return [64]byte(ed25519.Sign(c.Keys[member].Consensus, digest))
}

// Member 0 lacks only the answer of member 3, and the colluder 2 says that it brings that.
func TestATestimonyCountsOnlyIfItsWitnessSignedItForThisIntent(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.settle(0, 1, 3)
		c.dropWhen(func(from, to int, m wire.Message) bool { return isIntentOf(0, from, m) && to == 3 })
		c.enter(1)
		time.Sleep(time.Second)
		committee := c.Chain.Committee(0)
		mayVoteAfter := func(witness uint16, signature [64]byte) bool {
			c.tell(2, &wire.Testimony{Height: 1, Witness: witness, Signature: signature}, 0)
			time.Sleep(time.Second)
			return c.members[0].service.signer.state().mayVote(1)
		}
		for name, forged := range map[string]struct {
			witness   uint16
			signature [64]byte
		}{
			"the carrier's signature":   {3, c.signedBy(2, TestimonyDigest(committee, 1, 0))},
			"another height":            {3, c.signedBy(3, TestimonyDigest(committee, 2, 0))},
			"another owner":             {3, c.signedBy(3, TestimonyDigest(committee, 1, 1))},
			"the witness's own intent":  {3, c.signedBy(3, IntentDigest(committee, 1))},
			"a witness that has spoken": {1, c.signedBy(1, TestimonyDigest(committee, 1, 0))},
			"the owner as its witness":  {0, c.signedBy(0, TestimonyDigest(committee, 1, 0))},
			"a witness with no seat":    {4, c.signedBy(2, TestimonyDigest(committee, 1, 0))},
		} {
			if mayVoteAfter(forged.witness, forged.signature) {
				t.Fatalf("it counted a testimony with %s", name)
			}
		}
		if !mayVoteAfter(3, c.signedBy(3, TestimonyDigest(committee, 1, 0))) {
			t.Error("it did not count a true one")
		}
	})
}

func TestACarriedIntentIsWitnessedOnlyIfItIsTrueAndHasAValueAndIsOnTheDisk(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		m, answers := c.members[0], 0
		c.settle(0, 1, 2)
		c.dropWhen(func(_, _ int, w wire.Message) bool {
			if is[*wire.Testimony](w) {
				answers++
				if began, _ := chaintest.Must(signstate.Load(m.record)).Began(3); began != 1 {
					t.Error("it answered before the intent was on its disk")
				}
			}
			return true
		})
		carry := func(what string, height uint64, signer, want int) {
			signature := c.signedBy(signer, IntentDigest(c.Chain.Committee(0), height))
			c.tell(1, &wire.CarriedIntent{Height: height, Owner: 3, Signature: signature}, 0)
			time.Sleep(time.Second)
			c.locked(func() {
				if answers != want {
					t.Errorf("after %s, it has answered %d times", what, answers)
				}
			})
		}
		carry("an intent before any value", 1, 3, 0)
		c.tell(1, &wire.Value{Height: 1, Value: []byte("height 1 ")}, 0)
		carry("a forged intent", 1, 1, 0)
		carry("an intent for another height", 2, 3, 0)
		carry("a true intent", 1, 3, 1)
	})
}

// The others charge the carrier for what it sends them, and would in the end drop its votes.
func TestColludersCannotMakeACarrierFloodOthers(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.settle(0, 1, 2, 3, 4)
		carried, passedOn := map[uint16]int{}, 0
		c.dropWhen(func(_, to int, m wire.Message) bool {
			if in, ok := m.(*wire.CarriedIntent); ok && to == 1 {
				carried[in.Owner]++
			} else if is[*wire.Testimony](m) {
				passedOn++
			}
			return true
		})
		const hops = 9
		for i := range 20 * hops {
			for _, colluder := range []int{5, 6} {
				c.tell(colluder, &wire.Errand{Height: 1}, 0)
				c.tell(colluder, &wire.Errand{Height: 1, To: []byte{0xff}}, 0)
				c.tell(colluder, &wire.Testimony{Height: 1, Owner: 2, Witness: uint16(colluder)}, 0)
			}
			if i == 20 {
				c.tell(2, &wire.Errand{Height: 1, To: []byte{1<<1 | 1<<3}}, 0)
			}
			c.tell(3, &wire.Testimony{Height: 1, Owner: 2, Witness: 3}, 0)
			time.Sleep(c.members[0].service.schedule.Hop() / 20)
		}
		c.locked(func() {
			if carried[2] != 1 || carried[2]+carried[5]+carried[6] > hops || passedOn != 1 {
				t.Errorf("it carried these members' intents so often: %v, and passed on %d testimonies", carried, passedOn)
			}
		})
	})
}
