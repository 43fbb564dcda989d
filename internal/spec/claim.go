package spec

import (
	"crypto/ed25519"
	"fmt"
	"regexp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Claim is an organiser's signed word that a plan is its only one under a name, on the day of a round.
type Claim struct {
	Organiser Hash // an Ed25519 key
	Name      string
	Round     uint64
	Plan      Hash
	Signature [ed25519.SignatureSize]byte
}

// MaxClaimSize is the length of an encoded claim with the longest name.
const MaxClaimSize = 32 + 1 + 63 + 8 + 32 + ed25519.SignatureSize

// A Day is a day of UTC, counted from 1970.
type Day uint32

const secondsPerDay = 24 * 60 * 60

func (d Day) String() string { return time.Unix(int64(d)*secondsPerDay, 0).UTC().Format(time.DateOnly) }

// ParseDay reads a day such as 2030-01-31.
func ParseDay(text string) (Day, error) {
	t, err := time.Parse(time.DateOnly, text)
	if err != nil || t.Unix() < 0 {
		return 0, fmt.Errorf("%.40q is not a day such as 2030-01-31", text)
	}
	return Day(t.Unix() / secondsPerDay), nil
}

// DayOf returns the day on which a round is due.
func (p Params) DayOf(round uint64) Day { return Day(p.Due(round).Unix() / secondsPerDay) }

var drawNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// CheckDrawName fails unless a draw may have this name.
func CheckDrawName(name string) error {
	if !drawNamePattern.MatchString(name) {
		return fmt.Errorf("%.70q is not a draw's name: use 1 to 63 of a-z, 0-9 and the hyphen, and no hyphen first", name)
	}
	return nil
}

// NameKey stands for an organiser and a name. With a day, it is a draw's identity.
func NameKey(organiser Hash, name string) Hash {
	return curve.Hash("draw-name", organiser[:], encodeName(name))
}

// NameKey is [NameKey] of the claim's organiser and name.
func (c *Claim) NameKey() Hash { return NameKey(c.Organiser, c.Name) }

// SamePlan reports whether two claims name one plan and one round.
func (c *Claim) SamePlan(other *Claim) bool { return c.Round == other.Round && c.Plan == other.Plan }

func (c *Claim) body() []byte {
	return slices.Concat(c.Organiser[:], encodeName(c.Name), u64(c.Round), c.Plan[:])
}

// Bytes returns the claim's binary form.
func (c *Claim) Bytes() []byte { return append(c.body(), c.Signature[:]...) }

// hash is what the organiser signs, and the claim's leaf in a batch.
func (c *Claim) hash(chain Hash) Hash { return curve.Hash("claim", chain[:], c.body()) }

// NewClaim signs a claim.
func NewClaim(chain Hash, organiser ed25519.PrivateKey, name string, round uint64, plan Hash) *Claim {
	c := &Claim{Organiser: Hash(organiser.Public().(ed25519.PublicKey)), Name: name, Round: round, Plan: plan}
	signed := c.hash(chain)
	copy(c.Signature[:], ed25519.Sign(organiser, signed[:]))
	return c
}

func (d *decoder) claim() *Claim {
	return &Claim{d.hash(), d.name(), d.u64(), d.hash(), [ed25519.SignatureSize]byte(d.next(ed25519.SignatureSize))}
}

// ParseClaim decodes a claim's binary form, and checks nothing.
func ParseClaim(data []byte) (*Claim, error) {
	d := decoder{rest: data}
	c := d.claim()
	if d.short || len(d.rest) > 0 {
		return nil, malformed("claim", "wrong length")
	}
	return c, nil
}

// CheckClaim checks a claim's name, round and signature.
func (c *Chain) CheckClaim(claim *Claim) error {
	if err := CheckDrawName(claim.Name); err != nil {
		return invalid("claim", err)
	}
	if claim.Round < 1 || claim.Round > c.LastRound() {
		return invalid("claim", "there is no such round")
	}
	signed := claim.hash(c.hash)
	if !ed25519.Verify(claim.Organiser[:], signed[:], claim.Signature[:]) || !PrimeOrder(claim.Organiser[:]) {
		return invalid("claim", "the organiser has not signed it for this chain")
	}
	return nil
}

type claimJSON struct {
	Organiser Hash   `json:"organiser"`
	Name      string `json:"name"`
	Round     uint64 `json:"round"`
	Plan      Hash   `json:"plan_hash"`
	Signature Hex    `json:"signature"`
}

func (c *Claim) document() claimJSON {
	return claimJSON{c.Organiser, c.Name, c.Round, c.Plan, c.Signature[:]}
}

func (doc claimJSON) claim() (*Claim, error) {
	if len(doc.Signature) != ed25519.SignatureSize {
		return nil, malformed("claim", "the signature has the wrong length")
	}
	return &Claim{doc.Organiser, doc.Name, doc.Round, doc.Plan, [ed25519.SignatureSize]byte(doc.Signature)}, nil
}

// JSON returns the claim as it is served.
func (c *Claim) JSON() []byte { return render(c.document()) }

// VerifyClaim decodes and checks a claim's JSON.
func (c *Chain) VerifyClaim(data []byte) (*Claim, error) {
	var doc claimJSON
	if err := parseJSON("claim", data, &doc); err != nil {
		return nil, err
	}
	claim, err := doc.claim()
	if err != nil {
		return nil, err
	}
	return claim, c.CheckClaim(claim)
}

// SameDraw reports whether two claims have one organiser, name and day.
func (p Params) SameDraw(a, b *Claim) bool {
	return a.Organiser == b.Organiser && a.Name == b.Name && p.DayOf(a.Round) == p.DayOf(b.Round)
}

// Rivals reports whether two claims name different plans for one draw.
func (p Params) Rivals(a, b *Claim) bool { return p.SameDraw(a, b) && !a.SamePlan(b) }
