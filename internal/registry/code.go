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

// A Code names one part of a claim or of a slip, and is what a ticket prints.
type Code struct {
	Closes int64   // the closing second, counted from 1970
	Part   uint32  // the position, from 0
	Chain  [4]byte // the start of the chain's hash, so that no checker asks another chain
	ID     ID
	Leaf   [20]byte // the start of the part's leaf in a batch, and zero in a series

	// A postmarked ticket has these in place of Part, ID and Leaf.
	Number uint64   // among all of its organiser's
	Slip   [32]byte // the slip's hash
}

// OnSlip reports whether the code is that of a postmarked ticket.
func (c Code) OnSlip() bool { return c.Slip != [32]byte{} }

const (
	secondLayout = "20060102-150405"
	secondDigits = len(secondLayout) - len("-")
	partDigits   = 7
	seriesDigits = 48
	batchDigits  = 80
	slipDigits   = 64
	numberDigits = 16 // at most, and at least partDigits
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
	if c.OnSlip() {
		body := slices.Concat(c.Chain[:], c.Slip[:])
		front := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(c.Closes)), c.Number)
		check := curve.Hash("slip-code-check", front, body)
		return c.text(c.Number, append(body, check[:4]...))
	}
	body := slices.Concat(c.Chain[:], c.ID[:])
	if c.Leaf != [20]byte{} {
		body = append(body, c.Leaf[:]...)
	}
	check := curve.Hash("code-check", c.Place(), c.Leaf[:])
	return c.text(uint64(c.Part), append(body, check[:2]...))
}

func (c Code) text(number uint64, body []byte) string {
	text := fmt.Appendf(nil, "%s-%0*d", time.Unix(c.Closes, 0).UTC().Format(secondLayout), partDigits, number)
	for group := range slices.Chunk(digits.AppendEncode(nil, body), codeGroup) {
		text = append(append(text, '-'), group...)
	}
	return string(text)
}

// ParseCode reads a code as a person may have typed it, in the ways that [ParseID] allows.
func ParseCode(text string) (Code, error) {
	typed := strings.Map(plainDigit, text)
	width, n := partDigits, len(typed)-secondDigits-partDigits
	onSlip := n >= slipDigits && n <= slipDigits+numberDigits-partDigits
	if onSlip {
		width += n - slipDigits
	} else if n != seriesDigits && n != batchDigits {
		return Code{}, malformed("ticket code",
			"it should have a date, a time, a number, and six, eight or ten groups of eight")
	}
	// Whatever cannot be read gives a code that is written otherwise.
	closes, _ := time.Parse(strings.ReplaceAll(secondLayout, "-", ""), typed[:secondDigits])
	number, _ := strconv.ParseUint(typed[secondDigits:][:width], 10, 53)
	body, _ := digits.DecodeString(typed[secondDigits+width:])
	in := reader{rest: body}
	c := Code{Closes: closes.Unix(), Chain: [4]byte(in.next(4))}
	if onSlip {
		c.Number, c.Slip = number, in.hash()
	} else {
		c.Part, c.ID, c.Leaf = uint32(number), in.id(), [20]byte(in.next(20))
	}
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
