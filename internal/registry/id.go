// Package registry holds the formats with which a draw is registered in a block, and their
// checks, as docs/REGISTRY.md defines them. It does no I/O, and reads no clock.
//
// An organiser publishes an [ID], and later signs a [Claim] for it. Members put the claim in a
// block, of whose claims every server keeps a [Record]. The first claim for an ID is the draw,
// and a [Stamp] proves which one that is, or that there is none.
//
// This package does not know what a claim's numbers mean. That is the business of package draw.
package registry

import (
	"bytes"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// Window is how many blocks may hold the claim for an ID. It bounds the length of a stamp and
// the work of a look-up, and it lets an ID that was never used be proved void.
const Window = 256

// An ID names one draw. It is the closing minute, and then 160 bits of a hash of the terms.
// With 128 bits, an organiser could search for two sets of terms that have one ID.
type ID [24]byte

// Closes returns the closing time, at which nobody can yet know the draw's value.
func (id ID) Closes() time.Time { return time.Unix(60*int64(binary.BigEndian.Uint32(id[:])), 0).UTC() }

// Earliest returns the first round that the draw may use. It is due two periods and 5 s after
// closing, because members may open a round a little early, and a ticket seller's clock may be slow.
func (id ID) Earliest(p spec.Params) uint64 { return earliest(p, id.Closes()) }

func earliest(p spec.Params, closes time.Time) uint64 {
	notBefore := closes.Add(closingGap(p))
	return p.RoundAt(notBefore.Add(-time.Millisecond)) + 1
}

func closingGap(p spec.Params) time.Duration { return 2*p.Period() + 5*time.Second }

// FirstHeight returns the first block that may hold a claim for the ID, which is that of its earliest round.
func (id ID) FirstHeight(p spec.Params) uint64 { return FirstHeight(p, id.Closes()) }

// FirstHeight is [ID.FirstHeight] for any closing time.
func FirstHeight(p spec.Params, closes time.Time) uint64 {
	return p.HeightOf(p.EpochOf(earliest(p, closes)))
}

// LastHeight returns the last block that may hold a claim for the ID.
func (id ID) LastHeight(p spec.Params) uint64 { return id.FirstHeight(p) + Window - 1 }

// Timely reports whether the block at a height may hold a claim for the ID.
func (id ID) Timely(p spec.Params, height uint64) bool {
	return id.FirstHeight(p) <= height && height <= id.LastHeight(p)
}

// Compare orders IDs as a block lists them.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

const (
	minuteLayout = "20060102-1504"
	minuteDigits = len(minuteLayout) - len("-")
	digestDigits = 32
	checkDigits  = 3
	groupDigits  = 7
)

// digits are Crockford's, which leave out the letters that people take for 0 and 1.
var digits = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ").WithPadding(base32.NoPadding)

// String returns the ID as a ticket prints it. The closing time can be read from it with no tool,
// so an organiser cannot print "closes at eight" beside an ID that closed in the morning.
// The last digits are a checksum, since a mistyped ID would otherwise be proved void.
func (id ID) String() string {
	check := curve.Hash("draw-id-check", id[:])
	rest := digits.EncodeToString(id[4:]) + digits.EncodeToString(check[:])[:checkDigits]
	groups := []string{id.Closes().Format(minuteLayout)}
	for ; rest != ""; rest = rest[groupDigits:] {
		groups = append(groups, rest[:groupDigits])
	}
	return strings.Join(groups, "-")
}

// ParseID reads an ID as a person may have typed it: in either case, with or without its hyphens
// or spaces, and with the letters O, I and L for the digits that they look like.
func ParseID(text string) (ID, error) {
	typed := strings.Map(plainDigit, text)
	if len(typed) != minuteDigits+digestDigits+checkDigits {
		return ID{}, malformed("draw ID", "it should have a date, a time, and five groups of seven letters and digits")
	}
	closes, timeErr := time.Parse(strings.ReplaceAll(minuteLayout, "-", ""), typed[:minuteDigits])
	digest, digestErr := digits.DecodeString(typed[minuteDigits:][:digestDigits])
	var id ID
	binary.BigEndian.PutUint32(id[:], uint32(closes.Unix()/60))
	copy(id[4:], digest)
	if timeErr != nil || digestErr != nil || strings.Map(plainDigit, id.String()) != typed {
		return ID{}, malformed("draw ID", "it has a typing error")
	}
	return id, nil
}

// plainDigit returns the digit that a typed character stands for, or -1 if it only separates digits.
func plainDigit(c rune) rune {
	switch c {
	case '-', ' ':
		return -1
	case 'O', 'o':
		return '0'
	case 'I', 'i', 'L', 'l':
		return '1'
	}
	if 'a' <= c && c <= 'z' {
		return c - 'a' + 'A'
	}
	return c
}

func malformed(what, why string) error { return fmt.Errorf("%w %s: %s", spec.ErrMalformed, what, why) }
func invalid(what, why string) error   { return fmt.Errorf("%w %s: %s", spec.ErrInvalid, what, why) }
