package change

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
)

// Signed is a signed file that exists only in memory, until its signer has read the text and agreed.
type Signed struct {
	Text   string // what is being signed, in plain words
	Signer string // the name that the key signs for
	File   []byte
	// Objection says why nobody should sign it, unless they insist. Whoever hands a motion in can skip its review.
	Objection error
}

// A Keyring is the operator keys that a signer has at hand.
type Keyring []ed25519.PrivateKey

func (r Keyring) find(public spec.Hex) ed25519.PrivateKey {
	for _, key := range r {
		if bytes.Equal(publicOf(key), public) {
			return key
		}
	}
	return nil
}

// Sign checks and signs the card or the draft in a file. It uses neither the network nor the clock.
// extend may bring a draft's chain up to date.
func Sign(path string, keys Keyring, extend func(*spec.Chain) error) (Signed, error) {
	data, err := keyfolder.ReadPublicFile(path)
	if err != nil {
		return Signed{}, err
	}
	if card, ok := keyfolder.ParseCard(data); ok {
		return keys.signCard(card)
	}
	d, err := parseDraft(data)
	if errors.Is(err, errNoDraft) {
		return Signed{}, fmt.Errorf("%s is not a file to sign; name one that keygen, renew or motion wrote", path)
	} else if err != nil {
		return Signed{}, fmt.Errorf("%s: %w", path, err)
	}
	if err := extend(d.Chain); err != nil {
		return Signed{}, err
	}
	if d.Motion != nil {
		return keys.signMotion(d.Chain.Newest(), d.Changes)
	}
	return keys.signRenewal(d.Chain.Newest(), d.Changes)
}

func (r Keyring) signCard(card keyfolder.Card) (Signed, error) {
	key := r.find(card.Member.OperatorKey)
	if key == nil {
		return Signed{}, refuse("the card was made for another operator key")
	}
	card.Member.ProveOperatorKey(card.Chain, key)
	if err := card.Verify(); err != nil {
		return Signed{}, err
	}
	return Signed{Text: describeCard(card), Signer: card.Member.Name, File: card.JSON()}, nil
}

func (r Keyring) signRenewal(c *spec.Committee, request spec.Changes) (Signed, error) {
	renewal := &request.Renewals[0]
	number, seated := c.Find(renewal.Member.Name)
	if !seated {
		return Signed{}, refuse("no member is called %+q", renewal.Member.Name)
	}
	present, next := r.find(c.Members[number].OperatorKey), r.find(renewal.Member.OperatorKey)
	if present == nil {
		return Signed{}, refuse("this is a renewal of %s, and no --key is that seat's operator key", renewal.Member.Name)
	}
	// Even if the draft has that key's proof. A thief on the server could have put in a key of its own.
	if next == nil {
		return Signed{}, refuse("this would hand the seat to another operator key; if it is yours, add it with --key")
	}
	renewal.Member.ProveOperatorKey(renewal.Chain, next)
	c.SignRenewal(renewal, present)
	if err := c.CheckRenewal(firstHeight(c, request), *renewal); err != nil {
		return Signed{}, err
	}
	return Signed{Text: Describe(c, request), Signer: renewal.Member.Name, File: renewal.JSON()}, nil
}

func (r Keyring) signMotion(c *spec.Committee, request spec.Changes) (s Signed, err error) {
	m := request.Motion
	if err := CheckDraft(c, request); err != nil {
		return Signed{}, err
	}
	for _, voter := range slices.Concat(c.Members, m.Newcomers()) {
		if key := r.find(voter.OperatorKey); key != nil {
			m.Approve(key)
			s.Signer = voter.Name
		}
	}
	if len(m.Approvals) < len(r) {
		return Signed{}, refuse("a --key has no say in this motion; if it is newer than the draft, give --lineage")
	}
	s.Text, s.File, s.Objection = Describe(c, request), m.JSON(), checkGrowth(c, m)
	return s, nil
}

// CheckDraft applies the rules for a motion that need neither its signatures nor the time.
func CheckDraft(c *spec.Committee, request spec.Changes) error {
	return c.CheckDraft(firstHeight(c, request), request.Motion)
}
