package order

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
)

// A copy of a record that was made in the midst of a vote looks like the record of a member that crashed just then,
// and such a member must go on. So whatever a member casts, either its witnesses can tell that a copy lacks it, or
// the copy can do without it. To that end a member renews its intent, under a new mark, as the height goes on.
//
//   - An intent leases the turns up to some number. In those, proposals, prevotes and precommits for nothing leave at
//     once.
//   - A precommit for a block leaves only when an intent is witnessed that was drawn after it was in the record.
//   - A process that finds a begun record goes on only if 2f + 1 answers know of no other intent (see
//     [Service.clears]). It then has every lock that has left. In the turns that the record had leased, it signs only
//     precommits for nothing.
//
// Those contradict nothing, and end the turns even with f members down. The process first draws a mark of its own, so
// that a record with a lock that never left is stale from then on. And a mark is drawn only once the one before is
// witnessed. Otherwise a copy that nobody had heard from could count higher than the one that has voted.
//
// So the record is saved only when a mark is drawn, and no ballot but a lock waits for any disk. A lock waits while no
// timeout runs. That is why a slow disk fails no turn, if the lease keeps ahead of the turns.

const (
	// hopsPerLead is a little less than a turn takes whose proposer is silent.
	hopsPerLead = 8
	// longestLead bounds what a restart costs, since it leaves a member unable to vote for a block in the leased turns.
	longestLead = 4
)

// errWithheld is a ballot that is in the record, and that [signer.release] will give out.
var errWithheld = errors.New("the ballot waits for witnesses")

// A lease is what this process knows of its intents at the height of the record's last ballot. No disk can keep it.
type lease struct {
	drawn     bool               // the record's mark is this process's own
	witnessed bool               // q − 1 others have told this process that they hold it
	drawnAt   signstate.Position // the record's last ballot at that time
	since     time.Time          // when it was drawn
	change    uint64             // which must be saved before anybody is told of it

	turns    uint32             // ballots of so many turns may leave
	locks    signstate.Position // and precommits for a block through this one
	withheld []wire.Vote

	// An earlier process may have cast ballots through this position that the record lacks.
	inherited signstate.Position
}

func locks(b wire.Ballot) bool { return b.Step == signstate.Precommit && someBlock(b.Block) }

// mayLeave reports whether a ballot of the record's may be shown to anybody.
func (h signerState) mayLeave(b wire.Ballot) bool {
	return b.Height == h.Last.Height && b.Turn < h.lease.turns && !(locks(b) && b.After(h.lease.locks))
}

// castVote returns the record's last vote, if that may leave.
func (h signerState) castVote() (wire.Vote, bool) {
	if v, ok := recorded(h.Vote); ok && h.mayLeave(v.Ballot) {
		return v, true
	}
	return wire.Vote{}, false
}

// neededTurn is the last that the member should lease. It asks for the next while it waits for the others' precommits.
func (h signerState) neededTurn() uint32 {
	if h.Last.Step == signstate.Precommit {
		return h.Last.Turn + 1
	}
	return h.Last.Turn
}

// lead is how many turns pass while an intent waits for the disks of a quorum. Colluders cannot make that longer than
// the honest members do. One long wait may have been a pause or a split, so it takes two. A height's first turn has no
// lead, since a lock would have to wait for that intent too.
func (s *signer) lead() uint32 {
	if s.held.neededTurn() == 0 || s.hop == 0 {
		return 0
	}
	return uint32(min(slices.Min(s.held.witnessing[:])/(hopsPerLead*s.hop), longestLead))
}

// excuses reports whether a ballot of this member's may have left with no write to the record.
func (h signerState) excuses(b wire.Ballot) bool {
	return b.Height == h.Last.Height && b.Turn <= h.Leased && !locks(b)
}

func (h signerState) isMarkSaved() bool { return h.saved >= h.lease.change }

func (s *signer) noteDrawn() { s.held.lease.since, s.held.lease.change = time.Now(), s.held.changes }

// markWitnessed follows q − 1 answers to the record's newest intent.
func (s *signer) markWitnessed() {
	s.lock()
	defer s.unlock()
	l := &s.held.lease
	if l.drawn && !l.witnessed {
		s.held.witnessing = [2]time.Duration{time.Since(l.since), s.held.witnessing[0]}
	}
	l.witnessed = true
	if l.drawn {
		l.turns, l.locks = s.held.Leased+1, l.drawnAt
	}
}

// renewIntent draws a new mark, if the last one is witnessed and does not let all of the record's ballots leave.
func (s *signer) renewIntent() error {
	s.lock()
	defer s.unlock()
	h := &s.held
	lock, locked := recorded(h.Lock)
	needed, lead := h.neededTurn(), s.lead()
	enough := h.lease.drawn && needed+lead <= h.Leased && (!locked || h.mayLeave(lock.Ballot))
	if h.lease.witnessed && !enough {
		h.Mark.Number, h.Leased = h.Mark.Number+1, max(h.Leased, needed+2*lead)
		rand.Read(h.Mark.Nonce[:])
		h.lease.drawn, h.lease.witnessed, h.lease.drawnAt = true, false, h.Last
		s.saveSoon()
		s.noteDrawn()
	}
	return h.failed
}

// release gives out the ballots that were withheld, and may leave now.
func (s *signer) release() (free []wire.Vote) {
	s.lock()
	defer s.unlock()
	h := &s.held
	h.lease.withheld = slices.DeleteFunc(slices.Clone(h.lease.withheld), func(v wire.Vote) bool {
		leaves := h.failed == nil && h.mayLeave(v.Ballot)
		if leaves {
			free = append(free, v)
		}
		return leaves
	})
	return free
}

// castWithheld sends the ballots that have their witnesses now. The engine was refused them, so it is fed them as a
// peer's.
func (h *height) castWithheld() {
	for _, v := range h.signer.release() {
		switch {
		case v.Height != h.number:
		case v.Step == signstate.Propose:
			h.sendProposal(v)
		default:
			h.post.tellVote(v)
			if h.fresh(v) {
				h.take(v)
			}
		}
	}
}

// marked returns what is signed of an intent or a testimony. The first intent of a height has no mark.
func marked(digest []byte, m signstate.Mark) []byte {
	if m == (signstate.Mark{}) {
		return digest
	}
	return append(binary.BigEndian.AppendUint32(digest, m.Number), m.Nonce[:]...)
}
