package spec

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// Limits of a genesis.
const (
	MinMembers        = 4
	MaxMembers        = 1024
	MaxEpochsPerBlock = 1024

	// MaxSetsSize bounds the dealer sets of a block, and so every message between members.
	MaxSetsSize = 8 << 20

	maxBlocksPerTerm = 1 << 40
	maxStartMS       = 253402300799999 // the end of the year 9999
	maxDurationMS    = 366 * 24 * 3600 * 1000
)

// The forms in which a chain can decide and keep an epoch's encrypted shares.
const (
	FormRaw   = "raw"   // a row for each dealer
	FormMixed = "mixed" // a row for each round
)

// A Genesis is everything that a chain's hash commits to.
type Genesis struct {
	Params
	Members []Member `json:"members"` // in increasing order of name
}

// Params are a chain's settings.
type Params struct {
	StartMS        int64  `json:"genesis_unix_ms"`  // round r is due at StartMS + r·PeriodMS
	PeriodMS       int64  `json:"period_ms"`        // between rounds
	RoundsPerEpoch int    `json:"rounds_per_epoch"` // B: rounds mixed from one dealer set
	EpochsPerBlock int    `json:"cap"`
	LookaheadMS    int64  `json:"lookahead_ms"`    // from starting on a block to its first round
	TimeoutMS      int64  `json:"timeout_ms"`      // how long members wait for a proposer
	BlocksPerTerm  uint64 `json:"blocks_per_term"` // a term is the time in which a renewal is valid
	Form           string `json:"form"`            // of the encrypted shares
}

// Faults returns f, how many of n members may be faulty.
func Faults(n int) int { return (n - 1) / 3 }

// OldDisks returns how many of n members may come back with an old or a resumed signing record, beside
// f colluders, without the risk of a second value. That is two at 120 members, and none at 3f + 1.
// No design allows more, if q members must be able to go on after all of them have restarted.
func OldDisks(n int) int { return n - 3*Faults(n) - 1 }

// DescribeOldDisks says what [OldDisks] means for n members.
func DescribeOldDisks(n int) string {
	if OldDisks(n) == 0 {
		return fmt.Sprintf("none: beside %d colluding, one old or resumed signing record could give a round two values; "+
			"%d members would allow for 2", Faults(n), n+2)
	}
	return fmt.Sprintf("%d: beside %d colluding, more old or resumed signing records could give a round two values",
		OldDisks(n), Faults(n))
}

// Quorum returns q, how many of n members deal into a set, sign a certificate
// and open a round.
func Quorum(n int) int { return n - Faults(n) }

// Check fails unless the settings suit n members.
func (p Params) Check(n int) error {
	duration := func(ms int64) bool { return ms >= 1 && ms <= maxDurationMS }
	switch most := Quorum(n) - Faults(n); {
	case n < MinMembers || n > MaxMembers:
		return fmt.Errorf("a chain needs %d to %d members, not %d", MinMembers, MaxMembers, n)
	case p.RoundsPerEpoch < 1 || p.RoundsPerEpoch > most:
		return fmt.Errorf("%d members allow 1 to %d rounds an epoch, not %d", n, most, p.RoundsPerEpoch)
	case p.StartMS < 0 || p.StartMS > maxStartMS:
		return fmt.Errorf("the start must be in the years 1970 to 9999")
	case !duration(p.PeriodMS) || !duration(p.LookaheadMS) || !duration(p.TimeoutMS):
		return fmt.Errorf("the period, lookahead and timeout must each be from 1 ms to a year")
	case p.EpochsPerBlock < 1 || p.EpochsPerBlock > MaxEpochsPerBlock:
		return fmt.Errorf("the cap must be 1 to %d epochs, not %d", MaxEpochsPerBlock, p.EpochsPerBlock)
	case p.BlocksPerTerm < 1 || p.BlocksPerTerm > maxBlocksPerTerm:
		return fmt.Errorf("a term must be 1 to 2^40 blocks, not %d", p.BlocksPerTerm)
	case p.Form != FormRaw && p.Form != FormMixed:
		return fmt.Errorf("the form of the shares must be %q or %q, not %q", FormMixed, FormRaw, p.Form)
	}
	return nil
}

// LookaheadLimit is the number of blocks that a lookahead must stay under. A list that is sent at its
// closing time reaches a block one lookahead later, so half of the 256 that may register it must be left.
const LookaheadLimit = 128

// CheckLookahead fails if a lookahead is too long for p's blocks. No proof
// rests on this rule, so it binds those who choose the settings, and not readers.
func (p Params) CheckLookahead(ms int64) error {
	if limit := LookaheadLimit * p.blockMS(); ms >= limit {
		return fmt.Errorf("the lookahead must be under %d blocks, which cover %d ms, "+
			"or draws could not be registered in time", LookaheadLimit, limit)
	}
	return nil
}

func (p Params) blockMS() int64 { return int64(p.EpochsPerBlock*p.RoundsPerEpoch) * p.PeriodMS }

// SetSize is the length of an epoch's commitments and encrypted shares, with n members.
func (p Params) SetSize(n int) int {
	rows := Quorum(n)
	if p.Form == FormMixed {
		rows = p.RoundsPerEpoch
	}
	return Quorum(n)*dealing.CommitmentSize + rows*n*curve.G1Size
}

// Period returns the time between rounds.
func (p Params) Period() time.Duration { return time.Duration(p.PeriodMS) * time.Millisecond }

// LastRound returns the last round that is due within the year 9999.
func (p Params) LastRound() uint64 { return uint64((maxStartMS - p.StartMS) / p.PeriodMS) }

// LateAfter is how long after its due time a round counts as late.
// Servers and clients then take the one before it for stale. At a period of 2 s,
// it gives the promised new round every 5 s.
const LateAfter = 3 * time.Second

// Due returns when a round is due. Rounds past LastRound are due a period after it.
func (p Params) Due(round uint64) time.Time {
	return time.UnixMilli(p.StartMS + int64(min(round, p.LastRound()+1))*p.PeriodMS).UTC()
}

// RoundAt returns the newest round that is due at t, or 0 if none is.
func (p Params) RoundAt(t time.Time) uint64 {
	return uint64(max(0, t.UnixMilli()-p.StartMS) / p.PeriodMS)
}

// EpochOf returns a round's epoch. Rounds count from 1, and epochs from 0.
func (p Params) EpochOf(round uint64) uint64 { return (round - 1) / uint64(p.RoundsPerEpoch) }

// FirstRound returns the first round of an epoch.
func (p Params) FirstRound(epoch uint64) uint64 { return epoch*uint64(p.RoundsPerEpoch) + 1 }

// HeightOf returns the height of the block that decides an epoch. Heights count from 1.
func (p Params) HeightOf(epoch uint64) uint64 { return epoch/uint64(p.EpochsPerBlock) + 1 }

// FirstEpoch returns the first epoch of the block at a height.
func (p Params) FirstEpoch(height uint64) uint64 { return (height - 1) * uint64(p.EpochsPerBlock) }

// RoundsThrough returns the last round of the block at a height, or 0 for height 0.
func (p Params) RoundsThrough(height uint64) uint64 { return p.FirstRound(p.FirstEpoch(height+1)) - 1 }

// TermOf returns the term of the block at a height. Terms count from 0.
func (p Params) TermOf(height uint64) uint64 { return (height - 1) / p.BlocksPerTerm }

// endsBlock reports whether an epoch is the last of its block.
func (p Params) endsBlock(epoch uint64) bool { return (epoch+1)%uint64(p.EpochsPerBlock) == 0 }

// NewChain checks every setting, key and proof of g.
func NewChain(g Genesis) (*Chain, error) {
	return newChain(g, func(members []Member) ([]pvss.Key, []curve.G2, error) { return verifyMembers(Hash{}, members) })
}

func newChain(g Genesis, readKeys func([]Member) ([]pvss.Key, []curve.G2, error)) (*Chain, error) {
	if err := g.Check(len(g.Members)); err != nil {
		return nil, invalid("genesis", err)
	}
	encryption, signers, err := readKeys(g.Members)
	if err != nil {
		return nil, err
	}
	first, owners := &Committee{Params: g.Params}, map[string]string{}
	for i, m := range g.Members {
		if i > 0 && m.Name <= g.Members[i-1].Name {
			return nil, invalid("genesis", fmt.Sprintf("the name %q is repeated or out of order", m.Name))
		}
		if m.Version != (KeyVersion{}) {
			return nil, invalid("genesis", fmt.Sprintf("the keys of %s have a version", m.Name))
		}
		for _, k := range m.keys() {
			if owner, taken := owners[string(k)]; taken {
				return nil, invalid("genesis", fmt.Sprintf("%s and %s have a key in common", owner, m.Name))
			}
			owners[string(k)] = m.Name
		}
		decoded := func() (keyPoints, error) { return keyPoints{signers[i], encryption[i]}, nil }
		first.Members, first.keys = append(first.Members, &m), append(first.keys, &keySet{m.CertificateKey, 0, decoded})
	}
	c := &Chain{Genesis: g}
	first.id, c.hash = g.hashes()
	c.begin(first)
	return c, nil
}

// hashes returns the first committee's hash and the chain's. It checks nothing.
func (g Genesis) hashes() (committee, chain Hash) {
	var keys [][]byte
	for _, m := range g.Members {
		keys = append(keys, m.CertificateKey)
	}
	committee = hashCommittee(Hash{}, 0, keys, g.membersHash())
	chain = curve.Hash("chain", committee[:], u64(uint64(g.StartMS)), u64(uint64(g.PeriodMS)),
		u64(uint64(g.RoundsPerEpoch)), u64(uint64(g.EpochsPerBlock)), u64(uint64(g.LookaheadMS)),
		u64(uint64(g.TimeoutMS)), u64(g.BlocksPerTerm), []byte(g.Form))
	return committee, chain
}

func (g Genesis) membersHash() Hash {
	return curve.Hash("members", encodeList(g.Members, encodeMember))
}

type info struct {
	Chain   Hash    `json:"chain"`
	Genesis Genesis `json:"genesis"`
}

// ParseInfo checks a genesis file, which is also the body of /v1/info. The
// caller must still compare the chain's hash with one that it trusts, which
// [VerifyInfo] does.
func ParseInfo(data []byte) (*Chain, error) {
	doc, err := decodeInfo(data)
	if err != nil {
		return nil, err
	}
	return NewChain(doc.Genesis)
}

// ErrWrongChain reports a genesis, or a server, of some other chain.
var ErrWrongChain = errors.New("it serves another chain")

// VerifyInfo is [ParseInfo] for the chain with a hash that the caller trusts.
// Checking the keys is costly, so it refuses any other genesis before that.
func VerifyInfo(trusted Hash, data []byte) (*Chain, error) {
	g, err := decodeInfoOf(trusted, data)
	if err != nil {
		return nil, err
	}
	return NewChain(g)
}

// ReloadInfo is [VerifyInfo] for a chain whose genesis the caller has verified
// before. It skips the proofs of the members' keys, which are most of the cost.
func ReloadInfo(verified Hash, data []byte) (*Chain, error) {
	g, err := decodeInfoOf(verified, data)
	if err != nil {
		return nil, err
	}
	return newChain(g, parseKeys)
}

func decodeInfoOf(chain Hash, data []byte) (Genesis, error) {
	doc, err := decodeInfo(data)
	if err == nil && doc.Chain != chain {
		err = fmt.Errorf("%w, %v", ErrWrongChain, doc.Chain)
	}
	return doc.Genesis, err
}

// decodeInfo holds a genesis file to the hash that it names.
func decodeInfo(data []byte) (doc info, err error) {
	if err := parseJSON("genesis", data, &doc); err != nil {
		return doc, err
	}
	if m := doc.Genesis.Members; m == nil || slices.ContainsFunc(m, misshapen) {
		return doc, malformed("genesis", "the members are missing, or a key or proof has the wrong length")
	}
	if _, hash := doc.Genesis.hashes(); hash != doc.Chain {
		return doc, invalid("genesis", "it does not hash to the chain that it names")
	}
	return doc, nil
}

// Info returns the genesis file.
func (c *Chain) Info() []byte { return render(info{c.hash, c.Genesis}) }

// BriefInfo returns as much of the genesis as leads to the chain's hash and verifies rounds.
func (c *Chain) BriefInfo() []byte {
	doc := struct {
		Chain    Hash   `json:"chain"`
		Settings Params `json:"settings"`
		Keys     []Hex  `json:"certificate_keys"`
		Members  Hash   `json:"members"`
	}{Chain: c.hash, Settings: c.Genesis.Params, Members: c.Genesis.membersHash()}
	for _, m := range c.Genesis.Members {
		doc.Keys = append(doc.Keys, m.CertificateKey)
	}
	return render(doc)
}
