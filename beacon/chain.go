package beacon

import (
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// Every refusal by this package wraps one of these errors.
var (
	// ErrMalformed reports input that is not in the specified form.
	ErrMalformed = spec.ErrMalformed
	// ErrInvalid reports well-formed input that fails a check.
	ErrInvalid = spec.ErrInvalid
	// ErrWrongChain reports a genesis, or a server, of some other chain.
	ErrWrongChain = spec.ErrWrongChain
	// ErrUnknownCommittee reports an answer that needs more of the lineage. Pass
	// that to [Chain.VerifyLineage], and check the answer again.
	ErrUnknownCommittee = spec.ErrUnknownCommittee
	// ErrConflict reports that a committee's keys have signed two histories. No rule
	// can say which is true, so stop using the chain until its operators have explained.
	ErrConflict = spec.ErrConflict
)

// TimeLayout is the form in which due times are served: RFC 3339, in UTC, with milliseconds.
const TimeLayout = "2006-01-02T15:04:05.000Z"

// A Hash is a SHA-256 digest. In text it is 64 lower-case hexadecimal digits.
type Hash [32]byte

// String returns the hash in hexadecimal.
func (h Hash) String() string { return spec.Hash(h).String() }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return spec.Hash(h).MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error { return (*spec.Hash)(h).UnmarshalText(text) }

// ParseHash reads 64 lower-case hexadecimal digits.
func ParseHash(text string) (h Hash, err error) {
	err = h.UnmarshalText([]byte(text))
	return h, err
}

// A Chain is a verified genesis, with as much of its lineage as it has been given. Answers
// are checked against it. Get one from [VerifyInfo] and keep it: it is costly to make, and
// safe for concurrent use.
type Chain struct{ spec *spec.Chain }

// VerifyInfo checks that data, the body of /v1/info, is the genesis of the chain
// with the trusted hash. It also checks every member's keys.
func VerifyInfo(trusted Hash, data []byte) (*Chain, error) {
	return newChain(spec.VerifyInfo(spec.Hash(trusted), data))
}

// ParseInfo is [VerifyInfo] for whichever chain data describes. Anybody can make
// a chain, so the caller must still compare [Chain.Hash] with one that it trusts.
func ParseInfo(data []byte) (*Chain, error) { return newChain(spec.ParseInfo(data)) }

func newChain(c *spec.Chain, err error) (*Chain, error) {
	if err != nil {
		return nil, err
	}
	return &Chain{c}, nil
}

// Hash returns the chain's identity.
func (c *Chain) Hash() Hash { return Hash(c.spec.Hash()) }

// Info returns the genesis exactly as every server serves it at /v1/info.
func (c *Chain) Info() []byte { return c.spec.Info() }

// Period returns the time between rounds.
func (c *Chain) Period() time.Duration { return c.spec.Period() }

// LastRound returns the last round that is due within the year 9999. The first round is 1.
func (c *Chain) LastRound() uint64 { return c.spec.LastRound() }

// Due returns when a round is due. Rounds past [Chain.LastRound] are due a period after it.
func (c *Chain) Due(round uint64) time.Time { return c.spec.Due(round) }

// RoundAt returns the newest round that is due at t, or 0 if none is.
// The first round after t is therefore RoundAt(t) + 1.
func (c *Chain) RoundAt(t time.Time) uint64 { return c.spec.RoundAt(t) }

// EpochOf returns a round's epoch, under whose number its shares and its seal
// are served. Epochs count from 0.
func (c *Chain) EpochOf(round uint64) uint64 { return c.spec.EpochOf(round) }
