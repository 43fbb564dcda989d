package spec

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
)

// A Chain is a verified genesis, and as much of its lineage as has been verified. It only
// ever learns more, through [Chain.Extend]. It is safe for concurrent use.
//
// The members, the lookahead and the timeout in its Genesis are those of committee 0.
type Chain struct {
	Genesis
	hash       Hash
	committees atomic.Pointer[[]*Committee] // by number; replaced under mu, and changed only beyond its end

	firstScheme func() *dealing.Scheme
	schemes     [16]atomic.Pointer[dealing.Scheme] // of later committees, by number

	mu        sync.Mutex
	accepted  uint64 // the epoch after the latest whose certificate has passed
	certified passed
	prepared  [32]*preparedRound  // by round
	proved    map[Hash]bool       // recent members whose keys and proofs were good
	owners    map[string]keyOwner // of every key that the lineage has ever held
}

// maxProved is more than the requests that can be pending at once.
const maxProved = 2 * MaxMembers

func (c *Chain) begin(first *Committee) {
	first.chain, c.firstScheme = c, sync.OnceValue(first.newScheme)
	c.owners = map[string]keyOwner{}
	c.noteOwners(first)
	c.committees.Store(&[]*Committee{first})
}

// AtGenesis returns a separate chain that knows only the genesis.
func (c *Chain) AtGenesis() *Chain {
	fresh, first := &Chain{Genesis: c.Genesis, hash: c.hash}, *c.Committee(0)
	fresh.begin(&first)
	fresh.firstScheme = c.firstScheme // its tables are costly, and name no Chain
	return fresh
}

// Hash returns the chain's identity.
func (c *Chain) Hash() Hash { return c.hash }

// Committees returns the known committees, by number. The caller must not change the list.
func (c *Chain) Committees() []*Committee { return slices.Clip(*c.committees.Load()) }

// Committee returns the committee with a number, or nil if it is not known.
func (c *Chain) Committee(number uint64) *Committee {
	if known := c.Committees(); number < uint64(len(known)) {
		return known[number]
	}
	return nil
}

// Newest returns the newest known committee.
func (c *Chain) Newest() *Committee {
	known := c.Committees()
	return known[len(known)-1]
}

// CommitteeAt returns the committee of an epoch. It presumes that the newest known one goes
// on for ever, so it is sure only up to the block after the newest that the caller has checked.
func (c *Chain) CommitteeAt(epoch uint64) *Committee {
	known := c.Committees()
	return known[sort.Search(len(known), func(i int) bool { return known[i].Since > epoch })-1]
}

// CommitteeOfRound is [Chain.CommitteeAt] for a round, from 1.
func (c *Chain) CommitteeOfRound(round uint64) *Committee { return c.CommitteeAt(c.EpochOf(round)) }

// CommitteeOfHeight is [Chain.CommitteeAt] for a height, from 1.
func (c *Chain) CommitteeOfHeight(height uint64) *Committee {
	return c.CommitteeAt(c.FirstEpoch(height))
}

// CommitteeOf returns the committee that a header names, if that held the header's epoch.
func (c *Chain) CommitteeOf(h Header) (*Committee, error) {
	if h.Chain != c.hash {
		return nil, errOtherChain
	}
	newest := c.Newest() // first, so that a handover meanwhile cannot make the unknown look invalid
	if committee := c.CommitteeAt(h.Epoch); committee.id == h.Committee {
		return committee, nil
	}
	if h.Epoch >= newest.Since+uint64(c.EpochsPerBlock) && c.withID(h.Committee, newest) == nil {
		return nil, unknownCommittee(h.Epoch)
	}
	return nil, errOtherCommittee
}

// Reaches returns [ErrUnknownCommittee] if a header's check would need more lineage, and otherwise
// nil. It checks no signature, so that one can fetch the lineage before any costly work.
func (c *Chain) Reaches(h Header) error {
	newest := c.Newest()
	committee, err := c.CommitteeOf(h)
	if errors.Is(err, ErrUnknownCommittee) {
		return err
	}
	if committee == newest && h.NextCommittee != h.Committee && c.endsBlock(h.Epoch) {
		return unknownCommittee(h.Epoch + 1)
	}
	return nil
}

// withID returns the committee that has a hash, among those up to newest, or nil.
func (c *Chain) withID(id Hash, newest *Committee) *Committee {
	known := c.Committees()
	for i := int(newest.Number); i >= 0; i-- {
		if known[i].id == id {
			return known[i]
		}
	}
	return nil
}

func (c *Chain) detailedCommitteeOf(h Header) (*Committee, error) {
	committee, err := c.CommitteeOf(h)
	if err == nil && !committee.Detailed() {
		return nil, fmt.Errorf("%w: epoch %d needs the lineage with its changes", ErrUnknownCommittee, h.Epoch)
	}
	return committee, err
}

func unknownCommittee(epoch uint64) error {
	return fmt.Errorf("%w: the known lineage does not reach epoch %d", ErrUnknownCommittee, epoch)
}

// The methods below are those of committee 0, for tools and tests whose chain never changes.
// Anything that may meet a handover must ask the [Committee] of its epoch.

func (c *Chain) Size() int                  { return c.Committee(0).Size() }
func (c *Chain) Quorum() int                { return c.Committee(0).Quorum() }
func (c *Chain) Scheme() *dealing.Scheme    { return c.Committee(0).Scheme() }
func (c *Chain) SigningKeys() multisig.Keys { return c.Committee(0).SigningKeys() }
func (c *Chain) EpochSize() int             { return c.Committee(0).EpochSize() }
func (c *Chain) SealSize() int              { return c.SealSizeAt(1) }
func (c *Chain) NewEpoch(previous *Header, pinned Hash, v, commitments, shares []byte) Epoch {
	return c.Committee(0).NewEpoch(previous, pinned, v, commitments, shares)
}
