package lock

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"filippo.io/age"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/secrecy"
)

// This file wraps age's file key for a round: docs/GAMES.md, "Locked files".

const (
	fileKeySize = 16
	secretSize  = 16 + fileKeySize // random bytes, and then the file key
)

// A Recipient is an [age.Recipient] for one round and label. Get it from [To].
type Recipient struct {
	header Header
	v      []byte // from a verified seal
	chain  *beacon.Chain
}

// Wrap implements [age.Recipient]. It fails from the round's [Deadline] on.
func (r *Recipient) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	if r.chain == nil || len(fileKey) != fileKeySize {
		return nil, errors.New("a lock needs a Recipient from lock.To, and a file key of 16 bytes")
	}
	if err := secrecy.CheckClock(r.chain, r.header.Round, time.Now()); err != nil {
		return nil, err
	}
	secret := make([]byte, secretSize-fileKeySize, secretSize)
	rand.Read(secret)
	return wrap(r.header, r.v, append(secret, fileKey...))
}

// WrapWithLabels implements [age.RecipientWithLabels], so that age refuses a second recipient beside this one.
func (r *Recipient) WrapWithLabels(fileKey []byte) ([]*age.Stanza, []string, error) {
	stanzas, err := r.Wrap(fileKey)
	return stanzas, []string{rand.Text()}, err
}

func wrap(h Header, v, secret []byte) ([]*age.Stanza, error) {
	key, err := curve.ParseG2(v)
	if err != nil {
		return nil, fmt.Errorf("%w seal: round %d has no key", beacon.ErrInvalid, h.Round)
	}
	context := h.context(v)
	t := ephemeral(context, secret)
	th, _ := t.Mul1(pvss.H) // which is in G1
	u := curve.AppendG2(nil, t.Public2())
	body := slices.Concat(u, mask(context, u, th, key, secret))
	return []*age.Stanza{{Type: stanzaType, Args: h.arguments(), Body: body}}, nil
}

// An Identity is an [age.Identity] for one round and label. Get it from [With].
// age gives out a large file's start before it has checked the end, so act on nothing until you have read it all.
type Identity struct {
	header  Header
	opening curve.G1
	v       []byte
}

// With returns the identity that opens a verified round's files with one label.
func With(round *beacon.Round, label string) (*Identity, error) {
	if round == nil || round.Chain() == (beacon.Hash{}) {
		return nil, errors.New("only a round that a chain or client has verified opens a file")
	}
	header, err := newHeader(round.Chain(), round.Number, label)
	if err != nil {
		return nil, err
	}
	proof := round.Bytes()[8:] // S ‖ V ‖ …
	opening, err := curve.ParseG1(proof[:curve.G1Size])
	return &Identity{header, opening, proof[curve.G1Size:][:curve.G2Size]}, err
}

// Unwrap implements [age.Identity].
func (i *Identity) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	if len(stanzas) != 1 || stanzas[0].Type != stanzaType || !slices.Equal(stanzas[0].Args, i.header.arguments()) {
		return nil, fmt.Errorf("%w: the file is not locked to this round and label alone", age.ErrIncorrectIdentity)
	}
	body := stanzas[0].Body
	if len(body) != curve.G2Size+secretSize {
		return nil, errAltered
	}
	u := body[:curve.G2Size]
	point, err := curve.ParseG2(u)
	if err != nil {
		return nil, errAltered
	}
	context := i.header.context(i.v)
	secret := mask(context, u, i.opening, point, body[curve.G2Size:])
	// Only one who knew the secret could have made U for this context. The round is out, so time gives nothing away.
	if !bytes.Equal(u, curve.AppendG2(nil, ephemeral(context, secret).Public2())) {
		return nil, errAltered
	}
	return secret[secretSize-fileKeySize:], nil
}

// context is all that a file is bound to. Each part has a fixed length.
func (h Header) context(v []byte) []byte {
	return slices.Concat(h.Chain[:], binary.BigEndian.AppendUint64(nil, h.Round), v, h.label[:])
}

// ephemeral derives the sender's scalar from what it encrypts, as Fujisaki and Okamoto do.
func ephemeral(context, secret []byte) *curve.Secret {
	high := curve.Hash("lock-scalar", context, secret, []byte{0})
	low := curve.Hash("lock-scalar", context, secret, []byte{1})
	return curve.NewSecret(bytes.NewReader(slices.Concat(high[:], low[:])))
}

// mask hides a secret under e(p, q), or uncovers it.
func mask(context, u []byte, p curve.G1, q curve.G2, secret []byte) []byte {
	shared, _ := bls.Pair([]curve.G1{p}, []curve.G2{q}) // it fails only if the lengths differ
	pad := curve.Hash("lock-mask", context, u, shared.Marshal())
	subtle.XORBytes(pad[:], pad[:], secret)
	return pad[:]
}
