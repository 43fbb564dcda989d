package order

import (
	"bytes"
	"crypto/sha256"
	"sync"

	"github.com/cometbft/cometbft/crypto"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
)

// A verifier checks the signatures of one height's votes, many at a time, and remembers the good ones.
// Under CometBFT's rules, which are those of ZIP 215, a batch accepts just what single checks would.
// It is safe for concurrent use.
type verifier struct {
	committee *Committee

	mu   sync.Mutex
	good map[statement][64]byte // one signature each, though a colluder can make any number
}

// A statement is a member, and the hash of what it has signed.
type statement struct {
	member uint16
	signed [sha256.Size]byte
}

func newVerifier(c *Committee) *verifier {
	return &verifier{committee: c, good: map[statement][64]byte{}}
}

func (c *verifier) knows(s statement, signature []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	good, ok := c.good[s]
	return ok && bytes.Equal(good[:], signature)
}

// valid returns those of some votes that pass [Committee.Valid], in any order.
func (c *verifier) valid(votes []wire.Vote) []wire.Vote {
	valid := make([]wire.Vote, 0, len(votes))
	var (
		unknown    []wire.Vote
		statements []statement
		ballot     wire.Ballot // most votes have that of the one before
		signed     []byte
		hash       [sha256.Size]byte
	)
	batch := cmted.NewBatchVerifier()
	for _, v := range votes {
		if !c.committee.wellFormed(v) {
			continue
		}
		if v.Ballot != ballot {
			ballot, signed = v.Ballot, c.committee.signBytes(v)
			hash = sha256.Sum256(signed)
		}
		if s := (statement{v.Member, hash}); c.knows(s, v.Signature[:]) {
			valid = append(valid, v)
		} else if err := batch.Add(c.committee.validator(int(v.Member)).PubKey, signed, v.Signature[:]); err == nil {
			unknown, statements = append(unknown, v), append(statements, s)
		}
	}
	_, passed := batch.Verify() // which checks them singly if the batch fails
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, v := range unknown {
		if passed[i] {
			valid, c.good[statements[i]] = append(valid, v), v.Signature
		}
	}
	return valid
}

// validQuorum reports whether q or more distinct members cast these votes, all
// in one step of one turn.
func (c *verifier) validQuorum(q *wire.Quorum) bool {
	return len(q.Votes) >= c.committee.members.Quorum() && q.Votes[0].Step != signstate.Propose &&
		isOneStep(q.Votes) && len(c.valid(q.Votes)) == len(q.Votes)
}

// isOneStep reports whether votes are all of one step, and in the order of their members, with one each.
func isOneStep(votes []wire.Vote) bool {
	for i, v := range votes {
		if v.Position != votes[0].Position || (i > 0 && v.Member <= votes[i-1].Member) {
			return false
		}
	}
	return true
}

// validators returns the committee's, with keys that check no signature again. So the engine
// still takes no vote on trust, whether it is fed that or finds it in its log.
func (c *verifier) validators() *types.ValidatorSet {
	set := c.committee.validators.Copy()
	for member, i := range c.committee.index {
		set.Validators[i].PubKey = recallingKey{set.Validators[i].PubKey, uint16(member), c}
	}
	return set
}

type recallingKey struct {
	crypto.PubKey
	member   uint16
	verifier *verifier
}

func (k recallingKey) VerifySignature(signed, signature []byte) bool {
	known := k.verifier.knows(statement{k.member, sha256.Sum256(signed)}, signature)
	return known || k.PubKey.VerifySignature(signed, signature)
}
