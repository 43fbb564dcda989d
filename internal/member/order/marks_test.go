package order

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The model of leases shows that each of its rules is needed. These tests hold the code to them one by one.

// clearedSigner returns the signer of a process that has started with a record, and is cleared for height 1.
func clearedSigner(t *testing.T, r signstate.Record) *signer {
	net := chaintest.New(1, 4, spec.Params{})
	s := &signer{
		committee: NewCommittee(net.Chain.Committee(0)), key: net.Keys[0].Consensus,
		path: filepath.Join(t.TempDir(), "record"), signed: new(atomic.Uint64),
	}
	chaintest.Must(0, r.Save(s.path))
	chaintest.Must(0, s.load())
	s.markChecked()
	s.markCleared(1)
	return s
}

// signForABlock asks for a ballot at height 1.
func (s *signer) signForABlock(turn uint32, step signstate.Step) (wire.Vote, error) {
	at := signstate.Position{Height: 1, Turn: turn, Step: step}
	b := wire.Ballot{Position: at, Block: s.committee.BlockID(1, []byte("height 1 "))}
	return s.sign(b, new(wire.Quorum), func(wire.Ballot) bool { return false })
}

// renewedOnDisk lets the signer renew its intent, and returns what another process would find.
func (s *signer) renewedOnDisk() signstate.Record {
	chaintest.Must(0, s.renewIntent())
	s.flush()
	return chaintest.Must(signstate.Load(s.path))
}

func TestMarksAreDrawnOneAtATimeAndEachFreesOnlyWhatItCovers(t *testing.T) {
	s := clearedSigner(t, signstate.Record{})
	chaintest.Must(0, s.witness(1, nil, true))
	s.markWitnessed()
	withhold := func(turn uint32, step signstate.Step, wantMark, wantLeased uint32) {
		t.Helper()
		if _, err := s.signForABlock(turn, step); err != errWithheld {
			t.Fatalf("step %d of turn %d was not withheld: %v", step, turn, err)
		}
		if r := s.renewedOnDisk(); r.Mark.Number != wantMark || r.Leased != wantLeased {
			t.Fatalf("after step %d of turn %d, mark %d leases turn %d", step, turn, r.Mark.Number, r.Leased)
		}
	}
	withhold(1, signstate.Prevote, 1, 1)
	withhold(1, signstate.Precommit, 1, 1)
	withhold(2, signstate.Prevote, 1, 1)

	s.markWitnessed()
	if free := s.release(); len(free) != 1 || free[0].Turn != 1 || free[0].Step != signstate.Prevote {
		t.Errorf("the mark from before the lock has freed %+v", free)
	}
	if _, leaves := s.pastPrecommit(1, 1); leaves {
		t.Error("the lock leaves as the precommit of a past turn")
	}
	s.renewedOnDisk()
	s.markWitnessed()
	if free := s.release(); len(free) != 2 {
		t.Errorf("the next mark has freed %+v", free)
	}
}

// Another copy of the record may have voted in turn 1, and may hold a lock that has not left.
func TestABegunRecordGoesOnUnderANewMarkAndLocksInNoTurnThatItHadLeased(t *testing.T) {
	begun := signstate.Record{
		Last: signstate.Position{Height: 1, Step: signstate.Precommit}, Noted: 1, Mark: signstate.Mark{Number: 1}, Leased: 1,
	}
	s, twin := clearedSigner(t, begun), clearedSigner(t, begun)
	s.markWitnessed()
	twin.markWitnessed()
	if s.state().mayVote(1) {
		t.Fatal("it may vote under the mark that it found")
	}
	own, other := s.renewedOnDisk().Mark, twin.renewedOnDisk().Mark
	if !own.Outdates(other) || !other.Outdates(own) {
		t.Fatalf("two copies drew %+v and %+v", own, other)
	}
	s.markWitnessed()
	if v, err := s.signForABlock(1, signstate.Prevote); err != errRefused {
		t.Errorf("it prevoted %+v: %v", v.Ballot, err)
	}
	if v, err := s.signForABlock(1, signstate.Precommit); err != nil || locks(v.Ballot) {
		t.Errorf("it precommitted %+v: %v", v.Ballot, err)
	}
}

// Member 0 lacks only member 3 as a witness of its lock. The colluder 2 has kept a testimony from before.
func TestAnAnswerToAnEarlierIntentFreesNoLock(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.settle(0, 1, 3)
		c.dropWhen(func(from, to int, m wire.Message) bool {
			return from == 0 && (to == 3 && isRenewal(m) || is[*wire.Errand](m))
		})
		c.enter(1)
		time.Sleep(time.Second)
		s, digest := c.members[0].service.signer, TestimonyDigest(c.Chain.Committee(0), 1, 0)
		lockLeavesAfter := func(from int, m wire.Message) bool {
			c.tell(from, m, 0)
			time.Sleep(time.Second)
			lock, _ := recorded(s.state().Lock)
			return s.state().mayLeave(lock.Ballot)
		}
		if lockLeavesAfter(3, &wire.Witnessed{Height: 1}) {
			t.Fatal("it counted a late answer to its first intent")
		}
		if lockLeavesAfter(2, &wire.Testimony{Height: 1, Witness: 3, Signature: c.signedBy(3, digest)}) {
			t.Fatal("it counted a testimony for its first intent")
		}
		mark := s.state().Mark
		if !lockLeavesAfter(2, &wire.Testimony{Height: 1, Witness: 3, Signature: c.signedBy(3, marked(digest, mark)), Mark: mark}) {
			t.Error("it did not count a testimony for its newest")
		}
	})
}

// A copy is not always proved stale by an answer that must not clear it, since a witness may have dropped the intent.
func TestABegunRecordIsClearedOnlyByThoseThatHoldNoOtherIntent(t *testing.T) {
	own := answer{began: 1, holds: true, mark: signstate.Mark{Number: 2}}
	for name, test := range map[string]struct {
		answer
		clears bool
	}{
		"no intent":       {answer{}, true},
		"an earlier mark": {answer{began: 1, holds: true, mark: signstate.Mark{Number: 1}}, true},
		"its own mark":    {own, true},
		"a rival mark":    {answer{began: 1, holds: true, mark: signstate.Mark{Number: 2, Nonce: [16]byte{1}}}, false},
		"a later mark":    {answer{began: 1, holds: true, mark: signstate.Mark{Number: 3}}, false},
		"any intent":      {answer{began: 1}, false},
	} {
		s := &Service{Config: Config{Committee: chaintest.New(1, 4, spec.Params{}).Chain.Committee(0)}, poll: newPoll()}
		s.poll.own, s.poll.first = &own, map[int]answer{1: own, 2: test.answer}
		if s.clears(1, true) != test.clears {
			t.Errorf("with a witness that may hold %s, being cleared is %v", name, !test.clears)
		}
	}
}

// Two copies have each drawn a second mark, and one witness holds both. Whichever asks must be shown the other.
func TestEachOfTwoRivalCopiesIsProvedStale(t *testing.T) {
	marks := []signstate.Mark{{Number: 1, Nonce: [16]byte{1}}, {Number: 1, Nonce: [16]byte{2}}}
	for _, own := range marks {
		scenario(t, 4, func(c *cluster) {
			witness := signstate.Record{Noted: 1}
			for _, mark := range marks {
				signature := c.signedBy(0, marked(IntentDigest(c.Chain.Committee(0), 1), mark))
				witness.Witness(signstate.Intent{Signature: signature, Mark: mark})
			}
			begun := signstate.Record{Last: signstate.Position{Height: 1}, Noted: 1, Mark: own}
			chaintest.Must(0, begun.Save(c.members[0].record))
			chaintest.Must(0, witness.Save(c.members[1].record))
			if c.settle(0, 1, 2); c.members[0].service.HasRecord() {
				t.Errorf("it goes by the copy with %+v", own)
			}
		})
	}
}
