package order

import (
	"crypto/ed25519"
	"math"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// fixedTime is the time of every block and vote. Nothing depends on it, and
// without it a ballot has one signature however often it is signed.
var fixedTime = time.Unix(1, 0).UTC()

// A Committee translates between this project's ballots and CometBFT's types.
// Peers' bytes never reach CometBFT: every member builds its messages itself.
type Committee struct {
	members    *spec.Committee
	id         string
	validators *types.ValidatorSet // sorted by address
	index      []int32             // by member: its place among validators
}

// NewCommittee returns the voters of a committee's heights.
func NewCommittee(members *spec.Committee) *Committee {
	c := &Committee{members: members, id: members.Chain().Hash().String()[:types.MaxChainIDLen]}
	var validators []*types.Validator
	for _, m := range members.Members {
		validators = append(validators, types.NewValidator(cmted.PubKey(m.ConsensusKey), 1))
	}
	c.validators = types.NewValidatorSet(validators)
	for _, v := range validators {
		i, _ := c.validators.GetByAddress(v.Address)
		c.index = append(c.index, i)
	}
	return c
}

func (c *Committee) validator(member int) *types.Validator {
	return c.validators.Validators[c.index[member]]
}

// consensusParams are spelt out, because a block's ID hashes some of them and
// CometBFT's defaults differ between releases.
var consensusParams = types.ConsensusParams{
	Block:     types.BlockParams{MaxBytes: 1 << 20, MaxGas: -1},
	Evidence:  types.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: time.Hour, MaxBytes: 0},
	Validator: types.ValidatorParams{PubKeyTypes: []string{types.ABCIPubKeyTypeEd25519}},
}

// state returns the genesis of a CometBFT chain whose only height is this one.
func (c *Committee) state(height uint64, validators *types.ValidatorSet) sm.State {
	return sm.State{
		Version: sm.InitStateVersion, ChainID: c.id, InitialHeight: int64(height), LastBlockTime: fixedTime,
		Validators: validators, NextValidators: validators, LastValidators: types.NewValidatorSet(nil),
		LastHeightValidatorsChanged: int64(height), LastHeightConsensusParamsChanged: int64(height),
		ConsensusParams: consensusParams,
	}
}

// inOrder returns the validators, with the priorities that make CometBFT give turns in the given order.
func (c *Committee) inOrder(order schedule.Order) *types.ValidatorSet {
	set, n := c.validators.Copy(), c.members.Size()
	for turn := range n {
		set.Validators[c.index[order.Proposer(uint32(turn))]].ProposerPriority = int64(n - turn)
	}
	set.IncrementProposerPriority(1)
	return set
}

// envelope returns the CometBFT block that holds a value. It is a single small
// part, and the same for any proposer and any order.
func (c *Committee) envelope(height uint64, value []byte) (wire.BlockID, *types.Part) {
	proposer := c.validators.Validators[0].Address
	block, err := c.state(height, c.validators).MakeBlock(int64(height), types.Txs{value}, &types.Commit{}, nil, proposer)
	if err != nil {
		panic(err) // only a later height's time can fail
	}
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		panic(err)
	}
	return fromBlockID(types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}), parts.GetPart(0)
}

// BlockID returns what votes call a value at a height.
func (c *Committee) BlockID(height uint64, value []byte) wire.BlockID {
	id, _ := c.envelope(height, value)
	return id
}

func fromBlockID(id types.BlockID) (out wire.BlockID) {
	copy(out.Hash[:], id.Hash)
	copy(out.Name[:], id.PartSetHeader.Hash)
	return out
}

func toBlockID(id wire.BlockID) types.BlockID {
	if !someBlock(id) {
		return types.BlockID{}
	}
	return types.BlockID{Hash: id.Hash[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: id.Name[:]}}
}

func voteType(step signstate.Step) cmtproto.SignedMsgType {
	if step == signstate.Prevote {
		return cmtproto.PrevoteType
	}
	return cmtproto.PrecommitType
}

func ballotOf(v *types.Vote) wire.Ballot {
	step := signstate.Precommit
	if v.Type == cmtproto.PrevoteType {
		step = signstate.Prevote
	}
	position := signstate.Position{Height: uint64(v.Height), Turn: uint32(v.Round), Step: step}
	return wire.Ballot{Position: position, Block: fromBlockID(v.BlockID)}
}

func (c *Committee) toVote(v wire.Vote) *types.Vote {
	return &types.Vote{
		Type: voteType(v.Step), Height: int64(v.Height), Round: int32(v.Turn),
		BlockID: toBlockID(v.Block), Timestamp: fixedTime,
		ValidatorAddress: c.validator(int(v.Member)).Address, ValidatorIndex: c.index[v.Member], Signature: v.Signature[:],
	}
}

func toProposal(v wire.Vote) *types.Proposal {
	return &types.Proposal{
		Type: cmtproto.ProposalType, Height: int64(v.Height), Round: int32(v.Turn), POLRound: -1,
		BlockID: toBlockID(v.Block), Timestamp: fixedTime, Signature: v.Signature[:],
	}
}

func (c *Committee) signBytes(v wire.Vote) []byte {
	if v.Step == signstate.Propose {
		return types.ProposalSignBytes(c.id, toProposal(v).ToProto())
	}
	return types.VoteSignBytes(c.id, c.toVote(v).ToProto())
}

// Sign signs a ballot as a member. It guards against nothing: see signer.
func (c *Committee) Sign(member int, key ed25519.PrivateKey, b wire.Ballot) wire.Vote {
	v := wire.Vote{Ballot: b, Member: uint16(member)}
	v.Signature = [64]byte(ed25519.Sign(key, c.signBytes(v)))
	return v
}

// Valid reports whether a vote is well formed and signed by the member it names.
func (c *Committee) Valid(v wire.Vote) bool {
	return c.wellFormed(v) && c.validator(int(v.Member)).PubKey.VerifySignature(c.signBytes(v), v.Signature[:])
}

func (c *Committee) wellFormed(v wire.Vote) bool {
	return int(v.Member) < c.members.Size() && v.Step >= signstate.Propose && v.Step <= signstate.Precommit &&
		v.Height >= 1 && v.Height < math.MaxInt64 && v.Turn < math.MaxInt32
}

// validQuorum is [verifier.validQuorum] for votes that no engine will be fed.
func (c *Committee) validQuorum(q *wire.Quorum) bool { return newVerifier(c).validQuorum(q) }

// unanimous reports whether all of a quorum's votes are for the same block, or all for none.
func unanimous(q *wire.Quorum) bool {
	for _, v := range q.Votes {
		if v.Block != q.Votes[0].Block {
			return false
		}
	}
	return len(q.Votes) > 0
}

// decides reports whether a quorum, if it is valid, commits a block.
func decides(q *wire.Quorum) bool {
	return unanimous(q) && q.Votes[0].Step == signstate.Precommit && someBlock(q.Votes[0].Block)
}

// votes lists the votes in a set, by member. Once the set has a majority, it
// lists only that.
func (c *Committee) votes(set *types.VoteSet) *wire.Quorum {
	q := new(wire.Quorum)
	majority, hasMajority := set.TwoThirdsMajority()
	for member, i := range c.index {
		if v := set.GetByIndex(i); v != nil && (!hasMajority || v.BlockID.Equals(majority)) {
			q.Votes = append(q.Votes, wire.Vote{Ballot: ballotOf(v), Member: uint16(member), Signature: [64]byte(v.Signature)})
		}
	}
	return q
}
