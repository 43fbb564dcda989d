package spec

import (
	"bytes"
	"fmt"
	"strconv"
)

// LastRank is the highest rank that a compact stream can have. Servers write to rank 0 first.
const LastRank = 255

// A Copy is all of a round that its seal does not give. Nothing in it is to be believed before [Chain.CheckRound].
type Copy struct {
	Number  uint64
	Opening Opening
}

// Event returns the copy as a compact stream sends it.
func (c Copy) Event() []byte { return fmt.Appendf(nil, "id: %d\ndata: %x\n\n", c.Number, c.Opening[:]) }

// ParseCopy decodes the fields id and data of a compact stream's unnamed event.
func ParseCopy(id, data []byte) (Copy, error) {
	number, ok := parseDecimal(id)
	if !ok || number == 0 {
		return Copy{}, malformed("copy", "its id is not a round's number")
	}
	var opening Hex
	if opening.UnmarshalText(data) != nil || len(opening) != len(Opening{}) || !isLowerCase(data) {
		return Copy{}, malformed("copy", "its data is not an opening")
	}
	return Copy{number, Opening(opening)}, nil
}

// HeadEvent is the name of the event that carries a [StreamHead].
const HeadEvent = "head"

// A StreamHead is a server's word on what it holds. It tells a reader what to fetch, and proves nothing.
type StreamHead struct {
	Sealed    uint64 // the newest sealed height, or 0
	Committee Hash   // the [Committee.ID] of the newest in the server's lineage
}

// Event returns the head as a compact stream sends it.
func (h StreamHead) Event() []byte {
	return fmt.Appendf(nil, "event: %s\ndata: %d %s\n\n", HeadEvent, h.Sealed, h.Committee)
}

// SealedIn returns the height that a head's data names, or 0.
func SealedIn(head []byte) uint64 {
	digits, _, _ := bytes.Cut(head, []byte(" "))
	if height, ok := parseDecimal(digits); ok {
		return height
	}
	return 0
}

// parseDecimal accepts one spelling of each number that is exact in JavaScript.
func parseDecimal(text []byte) (uint64, bool) {
	n, err := strconv.ParseUint(string(text), 10, 53)
	return n, err == nil && (len(text) == 1 || text[0] != '0')
}

func isLowerCase(digits []byte) bool { return !bytes.ContainsAny(digits, "ABCDEF") }
