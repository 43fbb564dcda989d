package registry

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// MaxParts is how many positions a code can name.
const MaxParts = 10_000_000

// A Code names one part of a claim, and is what a ticket prints.
type Code struct {
	Closes int64   // the closing second, counted from 1970
	Part   uint32  // the position, from 0
	Chain  [4]byte // the start of the chain's hash, so that no checker asks another chain
	ID     ID
	Leaf   [20]byte // the start of the part's leaf in a batch, and zero in a series
}

const (
	secondLayout = "20060102-150405"
	secondDigits = len(secondLayout) - len("-")
	partDigits   = 7
	seriesDigits = 48
	batchDigits  = 80
	codeGroup    = 8
)

// Place encodes all of the code but its Leaf.
func (c Code) Place() []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 40), uint64(c.Closes))
	return append(append(binary.BigEndian.AppendUint32(b, c.Part), c.Chain[:]...), c.ID[:]...)
}

// String begins with the closing second and the position, which a buyer can read with no tool.
// It never has the length of an ID, so a checker that knows no parts refuses it, and cannot call it void.
func (c Code) String() string {
	body := slices.Concat(c.Chain[:], c.ID[:])
	if c.Leaf != [20]byte{} {
		body = append(body, c.Leaf[:]...)
	}
	check := curve.Hash("code-check", c.Place(), c.Leaf[:])
	text := fmt.Appendf(nil, "%s-%0*d", time.Unix(c.Closes, 0).UTC().Format(secondLayout), partDigits, c.Part)
	for group := range slices.Chunk(digits.AppendEncode(nil, append(body, check[:2]...)), codeGroup) {
		text = append(append(text, '-'), group...)
	}
	return string(text)
}

// ParseCode reads a code as a person may have typed it, in the ways that [ParseID] allows.
func ParseCode(text string) (Code, error) {
	typed := strings.Map(plainDigit, text)
	if n := len(typed) - secondDigits - partDigits; n != seriesDigits && n != batchDigits {
		return Code{}, malformed("ticket code", "it should have a date, a time, a position, and six or ten groups of eight")
	}
	// Whatever cannot be read gives a code that is written otherwise.
	closes, _ := time.Parse(strings.ReplaceAll(secondLayout, "-", ""), typed[:secondDigits])
	part, _ := strconv.ParseUint(typed[secondDigits:][:partDigits], 10, 32)
	body, _ := digits.DecodeString(typed[secondDigits+partDigits:])
	in := reader{rest: body}
	c := Code{closes.Unix(), uint32(part), [4]byte(in.next(4)), in.id(), [20]byte(in.next(20))}
	if c.Closes < 0 || strings.Map(plainDigit, c.String()) != typed {
		return Code{}, malformed("ticket code", "it has a typing error")
	}
	return c, c.CheckWindow()
}

// CheckWindow fails if the ID's minute is over an hour after the closing second. With a window
// that is years away, an abandoned ticket would stay pending, and never be seen to be withheld.
func (c Code) CheckWindow() error {
	if c.ID.Closes().Add(-time.Hour).Unix() > c.Closes {
		return invalid("ticket code", "its draw could not be held within an hour of its closing second")
	}
	return nil
}
