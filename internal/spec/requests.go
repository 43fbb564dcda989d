package spec

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Renewal is one operator's request to give its seat new node keys, a new operator key, or both.
type Renewal struct {
	Chain     Hash   `json:"chain"`
	Member    Member `json:"member"`    // the seat as it is to be
	Signature Hex    `json:"signature"` // by the operator key that the seat has now
}

func (r *Renewal) signed(follows []byte) []byte {
	sum := curve.Hash("renewal", r.Chain[:], encodeMember(r.Member), follows)
	return sum[:]
}

// Sign is [Committee.SignRenewal] for a renewal of term 0, which follows no earlier term.
func (r *Renewal) Sign(operator ed25519.PrivateKey) {
	r.Signature = ed25519.Sign(operator, r.signed(nil))
}

// SignRenewal signs a renewal of one of this committee's seats. Its member must have all its proofs.
func (c *Committee) SignRenewal(r *Renewal, operator ed25519.PrivateKey) {
	r.Signature = ed25519.Sign(operator, r.signed(c.followedBy(r)))
}

// followedBy returns the ID that a renewal's seat last had with keys of an earlier term, or nil. The signature
// covers it, so that a renewal after a theft ends any that was planned for a later term, whose keys are stolen too.
func (c *Committee) followedBy(r *Renewal) []byte {
	for ; c != nil; c = c.previous {
		member, seated := c.Find(r.Member.Name)
		if !seated {
			break
		}
		if seat := c.Members[member]; seat.Version.Term < r.Member.Version.Term {
			id := seat.ID(c.chain.hash)
			return id[:]
		}
	}
	return nil
}

func (r *Renewal) misshapen() bool {
	return misshapen(r.Member) || len(r.Signature) != ed25519.SignatureSize
}

// JSON returns the renewal as a file.
func (r *Renewal) JSON() []byte { return render(r) }

// ParseRenewal decodes a signed renewal's file. [Committee.CheckRenewal] checks it.
func ParseRenewal(data []byte) (*Renewal, error) {
	r := new(Renewal)
	if err := parseJSON("renewal", data, r); err != nil {
		return nil, err
	}
	if r.misshapen() {
		return nil, malformed("renewal", wrongLength)
	}
	return r, nil
}

const wrongLength = "a key, proof or signature is missing or has the wrong length"

func encodeRenewal(r Renewal) []byte {
	return slices.Concat(r.Chain[:], encodeMember(r.Member), r.Signature)
}

func (d *decoder) renewal() Renewal {
	return Renewal{d.hash(), d.member(), d.next(ed25519.SignatureSize)}
}

// A Motion is a quorum of operators' decision to change the seats or the timing. To take
// a seat back from its operator key, a motion removes its name and adds it again.
type Motion struct {
	Chain     Hash     `json:"chain"`
	Number    uint64   `json:"number"`           // from 1
	LastRound uint64   `json:"last_round"`       // a block that begins after this round cannot hold it
	Remove    []string `json:"remove,omitempty"` // in increasing order
	Add       []Member `json:"add,omitempty"`    // in increasing order of name

	// Zero leaves a setting as it is.
	LookaheadMS int64 `json:"lookahead_ms,omitempty"`
	TimeoutMS   int64 `json:"timeout_ms,omitempty"`

	Approvals []Approval `json:"approvals,omitempty"` // in increasing order of key
}

// An Approval is one operator's signature on a motion.
type Approval struct {
	OperatorKey Hex `json:"operator_key"`
	Signature   Hex `json:"signature"`
}

func (m *Motion) body() []byte {
	return slices.Concat(m.Chain[:], u64(m.Number), u64(m.LastRound), encodeList(m.Remove, encodeName),
		encodeList(m.Add, encodeMember), u64(uint64(m.LookaheadMS)), u64(uint64(m.TimeoutMS)))
}

// ID returns the hash that operators sign. It covers all but the approvals. It names
// no committee, so that renewals do not spoil a motion that is going round.
func (m *Motion) ID() Hash { return curve.Hash("motion", m.body()) }

// Approve adds an operator's signature.
func (m *Motion) Approve(operator ed25519.PrivateKey) {
	id := m.ID()
	m.insert(Approval{Hex(operator.Public().(ed25519.PublicKey)), ed25519.Sign(operator, id[:])})
}

// Merge adds the approvals from another copy of the motion.
func (m *Motion) Merge(other *Motion) error {
	id := m.ID()
	if other.ID() != id {
		return invalid("motion", "the approvals are of another motion")
	}
	if slices.ContainsFunc(other.Approvals, func(a Approval) bool { return !a.signs(id) }) {
		return invalid("motion", "the signature of an approval is wrong")
	}
	// They are sorted together, since a cheat's copy may hold far too many to insert one by one.
	byKey := func(a, b Approval) int { return bytes.Compare(a.OperatorKey, b.OperatorKey) }
	merged := slices.Concat(other.Approvals, m.Approvals)
	slices.SortStableFunc(merged, byKey)
	m.Approvals = slices.CompactFunc(merged, func(a, b Approval) bool { return byKey(a, b) == 0 })
	return nil
}

func (m *Motion) insert(a Approval) {
	at, found := m.find(a.OperatorKey)
	m.Approvals = slices.Clone(m.Approvals) // copies of a motion may share them
	if found {
		m.Approvals[at] = a
		return
	}
	m.Approvals = slices.Insert(m.Approvals, at, a)
}

func (m *Motion) find(key Hex) (int, bool) {
	return slices.BinarySearchFunc(m.Approvals, key, func(a Approval, key Hex) int {
		return bytes.Compare(a.OperatorKey, key)
	})
}

// Newcomers returns the seats to add, in the form of a committee's members.
func (m *Motion) Newcomers() (members []*Member) {
	for i := range m.Add {
		members = append(members, &m.Add[i])
	}
	return members
}

// Missing returns the names of those members whose approval the motion lacks.
func (m *Motion) Missing(members []*Member) (names []string) {
	for _, member := range members {
		if _, found := m.find(member.OperatorKey); !found {
			names = append(names, member.Name)
		}
	}
	return names
}

func (a Approval) misshapen() bool {
	return len(a.OperatorKey) != ed25519.PublicKeySize || len(a.Signature) != ed25519.SignatureSize
}

func (a Approval) signs(motion Hash) bool {
	return !a.misshapen() && ed25519.Verify(ed25519.PublicKey(a.OperatorKey), motion[:], a.Signature)
}

func (m *Motion) misshapen() bool {
	return slices.ContainsFunc(m.Add, misshapen) || slices.ContainsFunc(m.Approvals, Approval.misshapen)
}

// JSON returns the motion as a file, with the approvals that it has so far.
func (m *Motion) JSON() []byte { return render(m) }

// ParseMotion decodes a motion's file. [Committee.CheckMotion] checks it.
func ParseMotion(data []byte) (*Motion, error) {
	m := new(Motion)
	if err := parseJSON("motion", data, m); err != nil {
		return nil, err
	}
	if m.misshapen() {
		return nil, malformed("motion", wrongLength)
	}
	return m, nil
}

func encodeMotion(m *Motion) []byte {
	approval := func(a Approval) []byte { return slices.Concat(a.OperatorKey, a.Signature) }
	return append(m.body(), encodeList(m.Approvals, approval)...)
}

func (d *decoder) motion() *Motion {
	approval := func() Approval { return Approval{d.next(ed25519.PublicKeySize), d.next(ed25519.SignatureSize)} }
	return &Motion{
		Chain: d.hash(), Number: d.u64(), LastRound: d.u64(),
		Remove: decodeList(d, d.name), Add: decodeList(d, d.member),
		LookaheadMS: int64(d.u64()), TimeoutMS: int64(d.u64()),
		Approvals: decodeList(d, approval),
	}
}

// MaxChangesSize bounds the encoded changes of a block. It has room to replace a third of the largest committee.
const MaxChangesSize = 512 << 10

// Changes are the requests that one block carries out. The block before holds them as its notice.
type Changes struct {
	Motion   *Motion
	Renewals []Renewal // in increasing order of name
}

// Empty reports whether nothing changes.
func (ch Changes) Empty() bool { return ch.Motion == nil && len(ch.Renewals) == 0 }

// Bytes returns the changes' encoding, which is empty if they are.
func (ch Changes) Bytes() []byte {
	if ch.Empty() {
		return nil
	}
	var motions []*Motion
	if ch.Motion != nil {
		motions = append(motions, ch.Motion)
	}
	return append(encodeList(motions, encodeMotion), encodeList(ch.Renewals, encodeRenewal)...)
}

// ParseChanges decodes changes, which go on referring to data. [Committee.Next] checks them.
func ParseChanges(data []byte) (ch Changes, err error) {
	if len(data) == 0 {
		return ch, nil
	}
	if len(data) > MaxChangesSize {
		return ch, malformed("changes", "they are too long")
	}
	d := &decoder{rest: data}
	motions := decodeList(d, d.motion)
	if len(motions) > 0 {
		ch.Motion = motions[0]
	}
	ch.Renewals = decodeList(d, d.renewal)
	if d.short || len(d.rest) > 0 || len(motions) > 1 || ch.Empty() {
		return Changes{}, malformed("changes", "wrong length or number")
	}
	return ch, nil
}

// HashChanges returns what a notice and a handover hold for encoded changes.
func HashChanges(encoded []byte) Hash { return curve.Hash("changes", encoded) }

// seats returns the members that the changes bring in or renew.
func (ch Changes) seats() (members []Member) {
	if ch.Motion != nil {
		members = slices.Clone(ch.Motion.Add)
	}
	for _, r := range ch.Renewals {
		members = append(members, r.Member)
	}
	return members
}
