package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// This file follows docs/REGISTRY.md, so that the product's verifier is not the only judge of a stamp.
const (
	claimSize   = 192
	termsSize   = 116
	idSize      = 24
	window      = 256 // blocks
	minuteAt    = 32  // the offsets of a claim's fields
	waitAt      = 36
	numbersAt   = 72
	countAt     = 180
	previousAt  = 104 // the offsets of a header's fields
	claimsAt    = 264
	closeMargin = 5 * time.Second // besides two periods, between a closing time and its earliest round
)

func hash(tag string, parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte("tallyglass/v1/"+tag+"\x00"), slices.Concat(parts...)))
	return sum[:]
}

// A drawID is an ID's bytes, in hexadecimal.
type drawID string

func (c *chain) hash(tag string, data []byte) []byte {
	chainHash := c.Hash()
	return hash(tag, chainHash[:], data)
}

func (c *chain) idOf(claim []byte) drawID {
	return drawID(hex.EncodeToString(slices.Concat(claim[minuteAt:waitAt], c.hash("draw-id", claim[:termsSize])[:20])))
}

func (id drawID) bytes() []byte {
	data, _ := hex.DecodeString(string(id)) // only idOf makes IDs
	return data
}

func (id drawID) closes() time.Time {
	return time.Unix(60*int64(binary.BigEndian.Uint32(id.bytes())), 0).UTC()
}

// text is the ID as a ticket shows it.
func (id drawID) text() string {
	encoding := base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")
	digits := encoding.EncodeToString(slices.Concat(id.bytes()[4:], hash("draw-id-check", id.bytes())))
	text := id.closes().Format("20060102-1504")
	for group := range 5 {
		text += "-" + digits[7*group:][:7]
	}
	return text
}

func (c *chain) earliestRound(id drawID) uint64 {
	after := id.closes().Add(2*c.Period() + closeMargin).Sub(c.Due(0))
	return uint64(max((after+c.Period()-1)/c.Period(), 1))
}

// firstHeight is that of the first block of an ID's window.
func (c *chain) firstHeight(id drawID) uint64 { return c.heightOf(c.earliestRound(id)) }

// A stamp is what one answer proves of an ID.
type stamp struct {
	height uint64 // of the last block that it covers
	claim  []byte // in that block, if any
	round  uint64 // of the draw, if there is a claim
	final  bool
}

// drawAnswer is the body of a look-up.
type drawAnswer struct {
	ID, Status, Stamp string
	Due               time.Time
	Result, Round     json.RawMessage
}

// stampHeight reads a stamp's height without verifying it.
func (c *chain) stampHeight(text string) uint64 {
	data, _ := hex.DecodeString(text) // verifying refuses what is not hexadecimal
	if len(data) < headerSize {
		return 0
	}
	return parseHeader(data).epoch/c.EpochsPerBlock() + 1
}

// verifyDraw checks a look-up's stamp twice over, and that the fields for people say what the stamp proves.
func (v *verifier) verifyDraw(d *document, id drawID, body []byte) error {
	var answer drawAnswer
	err := json.Unmarshal(body, &answer)
	data, notHex := hex.DecodeString(answer.Stamp)
	if err := errors.Join(err, notHex); err != nil {
		return err
	}
	s, err := v.chain.readStamp(id, data)
	d.stamp, d.due = s, answer.Due
	if s != nil {
		d.claim("the header of epoch", parseHeader(data).epoch, data[:headerSize])
	}
	if answer.Round != nil {
		err = errors.Join(err, v.verifyRound(d, answer.Round))
		d.claim("the result of "+answer.ID+" in round", d.number, answer.Result)
	}
	if err != nil {
		return err
	}
	public, err := v.chain.VerifyStamp(beacon.DrawID(id.bytes()), data)
	if err != nil {
		return err
	}
	if !bytes.Equal(public.Claim, s.claim) || public.Round != s.round || public.Final != s.final {
		return fmt.Errorf("the public verifier reads %+v, and the documents %+v", public, s)
	}
	status, due := "void", time.Time{}
	switch {
	case !s.final:
		status = "pending"
	case s.claim == nil || s.claim[numbersAt] == noMethod:
	case d.number == s.round:
		status, due = "drawn", v.chain.Due(s.round)
	case answer.Round == nil:
		status, due = "registered", v.chain.Due(s.round)
	}
	if answer.ID != id.text() || answer.Status != status || !answer.Due.Equal(due) {
		return fmt.Errorf("it calls %s %s for %v, but the stamp gives round %d", answer.ID, answer.Status, answer.Due, s.round)
	}
	return nil
}

// readStamp makes every check but that of the certificate. It returns what the stamp says even if that is false.
func (c *chain) readStamp(id drawID, data []byte) (*stamp, error) {
	if len(data) <= 2*headerSize {
		return nil, errors.New("the stamp lacks its headers")
	}
	var err error
	require := func(holds bool, otherwise string) {
		if !holds && err == nil {
			err = errors.New(otherwise)
		}
	}
	next := func(n int) []byte {
		require(len(data) >= n, "the stamp is cut short")
		part := make([]byte, n)
		data = data[copy(part, data):]
		return part
	}
	last, after := next(headerSize), next(headerSize)
	next(int(next(1)[0]))
	s := &stamp{height: parseHeader(last).epoch/c.EpochsPerBlock() + 1}
	require(bytes.Equal(after[previousAt:][:32], hash("header", last)), "the headers are not linked")
	require(parseHeader(after).epoch == s.height*c.EpochsPerBlock(), "the second header does not begin a block")
	first := c.firstHeight(id)
	if s.height >= first+window {
		return nil, errors.New("the stamp is from after the window")
	}
	if s.height >= first {
		field := next(32)
		for height := first; height <= s.height; height++ {
			root, found, skips := readStep(id, next)
			if found != nil && height == s.height {
				s.claim = next(claimSize)
				require(bytes.Equal(c.hash("claim", s.claim), found) && c.idOf(s.claim) == id, "the claim is another")
				wait := uint64(binary.BigEndian.Uint32(s.claim[waitAt:]))
				s.round = max(c.earliestRound(id)+wait, c.firstRoundOfBlock(height))
			} else {
				require(skips, "a step does not skip the ID")
			}
			field = hash("claims", field, root)
		}
		require(bytes.Equal(field, last[claimsAt:]), "the steps do not give the header's claims")
	}
	require(len(data) == 0, "the stamp goes on after its end")
	s.final = s.claim != nil || s.height == first+window-1
	return s, err
}

// readStep returns a block's root, and either the hash of its claim for the ID, or whether it proves that there is none.
func readStep(id drawID, next func(int) []byte) (root, found []byte, skips bool) {
	levels := int(next(1)[0]) - 1
	if levels < 0 {
		return make([]byte, 32), nil, true
	}
	index, a, b, claim := next(1)[0], next(idSize), next(idSize), next(32)
	root = hash("claim-leaf", a, b, claim)
	for k := range levels {
		if index>>k&1 == 0 {
			root = hash("node", root, next(32))
		} else {
			root = hash("node", next(32), root)
		}
	}
	if bytes.Equal(a, id.bytes()) {
		return root, claim, false
	}
	above, below := bytes.Compare(id.bytes(), a) > 0, bytes.Compare(id.bytes(), b) < 0
	return root, nil, (above && below) || (bytes.Compare(a, b) >= 0 && (above || below))
}
