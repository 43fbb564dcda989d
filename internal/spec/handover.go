package spec

import (
	"bytes"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Handover is a committee's certified word on which committee follows it.
// Handover number k brings in committee k.
type Handover struct {
	Header      Header      // the last of the old committee
	Certificate Certificate // any valid one, so it may differ between servers
	Removed     []int       // the old numbers of the certificate keys that go
	Added       []AddedKey
	ChangesHash Hash
	// Changes are encoded. A brief handover leaves them out, since rounds and seals need only the keys.
	Changes []byte
}

// An AddedKey is a new certificate key, with its member's number in the new committee.
type AddedKey struct {
	Member int
	Key    []byte
}

// MaxHandoverSize bounds an encoded handover.
const MaxHandoverSize = HeaderSize + MaxCertificateSize + MaxMembers*(4+curve.G2Size) + MaxChangesSize + 64

// NewHandover returns the handover to a committee from [Committee.Next], given the certified header that names it.
func (c *Committee) NewHandover(last Header, cert Certificate) *Handover {
	h := &Handover{Header: last, Certificate: cert, Changes: c.changes.Bytes()}
	h.ChangesHash = HashChanges(h.Changes)
	for member, k := range c.previous.keys {
		if !slices.Contains(c.keys, k) {
			h.Removed = append(h.Removed, member)
		}
	}
	for member, k := range c.keys {
		if k.since == c.Since {
			h.Added = append(h.Added, AddedKey{member, k.certificate})
		}
	}
	return h
}

// Brief returns the handover without its changes.
func (h *Handover) Brief() *Handover {
	brief := *h
	brief.Changes = nil
	return &brief
}

// IsCopyOf reports whether h says what a checked handover does, in as many bytes. Another header may have
// certified the same committee, and a header has many certificates, so those two may differ.
func (h *Handover) IsCopyOf(checked *Handover) bool {
	other := *h
	other.Header, other.Certificate = checked.Header, checked.Certificate
	return len(h.Certificate) == len(checked.Certificate) && bytes.Equal(other.Bytes(), checked.Bytes())
}

// Bytes returns the handover's encoding.
func (h *Handover) Bytes() []byte {
	added := func(a AddedKey) []byte { return append(u16(a.Member), a.Key...) }
	return slices.Concat(h.Header.Bytes(), u16(len(h.Certificate)), h.Certificate,
		encodeList(h.Removed, u16), encodeList(h.Added, added), h.ChangesHash[:], h.Changes)
}

// ParseHandover decodes a handover, which keeps a copy of data.
func ParseHandover(data []byte) (*Handover, error) {
	if len(data) > MaxHandoverSize {
		return nil, malformed("handover", "it is too long")
	}
	d := &decoder{rest: bytes.Clone(data)}
	header := cursor(d.next(HeaderSize))
	h := &Handover{Header: header.header(), Certificate: d.next(d.u16()), Removed: decodeList(d, d.u16)}
	h.Added = decodeList(d, func() AddedKey { return AddedKey{d.u16(), d.next(curve.G2Size)} })
	h.ChangesHash = d.hash()
	if d.short {
		return nil, malformed("handover", "it is cut short")
	}
	if len(d.rest) > 0 {
		h.Changes = d.rest
	}
	return h, nil
}

// Follow checks a handover from this committee, and returns the next one. The chain is not
// extended. It takes the quorum's word that the changes were valid, and checks no operator's signature.
func (c *Committee) Follow(h *Handover) (*Committee, error) {
	if h.Header.NextCommittee == h.Header.Committee {
		return nil, invalid("handover", "its header names no new committee")
	}
	if err := c.CheckCertificate(h.Header, h.Certificate); err != nil {
		return nil, err
	}
	next, err := c.successorBy(h)
	if err != nil {
		return nil, err
	}
	if err := next.decodeNewKeys(); err != nil {
		return nil, err
	}
	return next, nil
}

// successorBy returns the committee of a handover, with its details if both sides have them.
// It makes all the checks that need only hashing, which take a twentieth of the time.
func (c *Committee) successorBy(h *Handover) (*Committee, error) {
	if h.Header.Epoch >= c.EpochOf(c.LastRound()+1) {
		return nil, invalid("handover", "it is after the chain's last round")
	}
	keys, ok := h.keysAfter(c.keys)
	if !ok {
		return nil, invalid("handover", "its lists of keys do not fit the committee")
	}
	height := c.HeightOf(h.Header.Epoch)
	next := c.successor(height, keys, h.ChangesHash)
	if next.id != h.Header.NextCommittee {
		return nil, invalid("handover", "it does not hash to the committee that its header names")
	}
	if h.Changes != nil && HashChanges(h.Changes) != h.ChangesHash {
		return nil, invalid("handover", "its changes are not the ones that it hashes")
	}
	if h.Changes != nil && c.Detailed() {
		ch, err := ParseChanges(h.Changes)
		if err != nil {
			return nil, err
		}
		next, err = c.apply(height, ch)
		if err != nil {
			return nil, err
		}
		if next.id != h.Header.NextCommittee {
			return nil, invalid("handover", "its changes lead to other keys")
		}
	}
	next.handover = h
	return next, nil
}

// keysAfter allows one way to write each change of keys: the lists rise, and no key is added that was there.
func (h *Handover) keysAfter(old []*keySet) (keys []*keySet, ok bool) {
	removed, keys := h.Removed, make([]*keySet, 0, len(old))
	for member, k := range old {
		if len(removed) > 0 && removed[0] == member {
			removed = removed[1:]
			continue
		}
		keys = append(keys, k)
	}
	if n := len(keys) + len(h.Added); len(removed) > 0 || n < MinMembers || n > MaxMembers {
		return nil, false
	}
	for i, a := range h.Added {
		same := func(k *keySet) bool { return bytes.Equal(k.certificate, a.Key) }
		repeated := slices.ContainsFunc(old, same) || slices.ContainsFunc(keys, same)
		if repeated || a.Member > len(keys) || (i > 0 && a.Member <= h.Added[i-1].Member) {
			return nil, false
		}
		keys = slices.Insert(keys, a.Member, newBriefKeySet(a.Key, h.Header.Epoch+1))
	}
	return keys, true
}

// Knows reports whether a handover can teach the chain nothing, because it names two committees
// that are known to follow each other. It does not look at the certificate, which would cost a pairing.
func (c *Chain) Knows(h *Handover) bool {
	known := c.CommitteeAt(h.Header.Epoch + 1)
	return known.Number > 0 && known.handover.Header == h.Header && (known.Detailed() || h.Changes == nil)
}

// Recall is [Chain.Extend] for a handover that the caller has checked before, and has kept where
// nobody else could change it. It checks the hashes, but no certificate, and decodes no key.
func (c *Chain) Recall(h *Handover) error {
	next, err := c.CommitteeAt(h.Header.Epoch).successorBy(h)
	if err != nil {
		return err
	}
	return c.Add(next)
}

// CheckHandover returns the committee that [Chain.Extend] would learn from a handover, or has already.
func (c *Chain) CheckHandover(h *Handover) (*Committee, error) {
	if h.Header.Chain != c.hash {
		return nil, errOtherChain
	}
	from := c.withID(h.Header.Committee, c.Newest())
	if from == nil {
		return nil, fmt.Errorf("%w: a handover does not follow from the known lineage", ErrUnknownCommittee)
	}
	next, err := from.Follow(h)
	if err != nil {
		return nil, err
	}
	if c.Knows(h) {
		return c.Committee(next.Number), nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return next, c.checkConflict(next)
}

// A ConflictError is an [ErrConflict] that says whose keys have signed two histories.
type ConflictError struct {
	Committee uint64
	signed    string
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("%v: committee %d has certified %s", ErrConflict, e.Committee, e.signed)
}

func (e *ConflictError) Unwrap() error { return ErrConflict }

// HasSeenCertify reports whether the chain has checked a certificate of a committee, or of a later one.
func (c *Chain) HasSeenCertify(committee *Committee) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.accepted > committee.Since
}

// checkConflict needs c.mu.
func (c *Chain) checkConflict(next *Committee) error {
	known := c.Committee(next.Number)
	if known != nil && known.id != next.id {
		return &ConflictError{next.Number - 1, fmt.Sprintf("two successors, %v and %v", known.id, next.id)}
	}
	if known == nil && c.accepted >= next.Since {
		return &ConflictError{next.Number - 1,
			fmt.Sprintf("a handover in epoch %d, and also epoch %d without it", next.Since-1, c.accepted-1)}
	}
	return nil
}

// Extend checks a handover, and adds its committee to the chain. A handover that is known
// changes nothing, unless it has the changes that a brief one lacked. h must not be changed afterwards.
func (c *Chain) Extend(h *Handover) error {
	next, err := c.CheckHandover(h)
	if err != nil {
		return err
	}
	return c.Add(next)
}

// Add is the second half of [Chain.Extend], for one who must save a handover between its check and
// its use. The committee comes from [Chain.CheckHandover] or [Committee.Follow], after one that the chain has.
func (c *Chain) Add(next *Committee) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if before := c.Committee(next.Number - 1); next.handover == nil || before == nil || before.id != next.previous.id {
		return invalid("handover", "it does not follow from the known lineage")
	}
	if err := c.checkConflict(next); err != nil {
		return err
	}
	committees := *c.committees.Load()
	if next.Number == uint64(len(committees)) {
		committees = append(committees, next)
	} else if next.Detailed() && !committees[next.Number].Detailed() {
		committees = slices.Clone(committees)
		committees[next.Number] = next
	}
	c.noteOwners(next)
	c.committees.Store(&committees)
	return nil
}

// Handovers returns the known handovers from a number on. The first is number 1.
func (c *Chain) Handovers(from uint64) (handovers []*Handover) {
	known := c.Committees()
	for _, committee := range known[min(max(from, 1), uint64(len(known))):] {
		handovers = append(handovers, committee.handover)
	}
	return handovers
}
