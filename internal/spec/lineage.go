package spec

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
)

// A Lineage is a run of consecutive handovers, as one answer holds them.
type Lineage struct {
	Handovers []*Handover
	// Total is how many handovers the server says that it has. If that is more
	// than the reader knows of, it asks again.
	Total uint64
	// Pins answer the heights that were asked for, in their order. Each is the header and
	// the certificate with which that height's seal ends, unchecked, or is empty.
	Pins []Hex
}

// MostPins is how many heights one request may ask for.
const MostPins = 256

// UnknownTotal is the total of a server that may lack handovers which it has served before. Its answer names none.
const UnknownTotal = math.MaxUint64

const (
	// lineagePage is the size at which an answer ends, in bytes of encoded handovers.
	lineagePage = 256 << 10
	// MaxLineageSize bounds the JSON of one answer, which may end with the longest handover.
	MaxLineageSize = 2 << 20
)

type lineageJSON struct {
	Handovers []Hex   `json:"handovers"`
	Total     *uint64 `json:"total,omitempty"`
	Pins      []Hex   `json:"pins,omitempty"`
}

// JSON returns the lineage in the form of an answer, however long it is.
func (l *Lineage) JSON() []byte {
	doc := lineageJSON{Handovers: []Hex{}, Pins: l.Pins}
	if l.Total != UnknownTotal {
		doc.Total = &l.Total
	}
	b := []byte(lineageStart)
	for i, h := range l.Handovers {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(hex.AppendEncode(append(b, '"'), h.Bytes()), '"')
	}
	return append(b, render(doc)[len(lineageStart):]...)
}

// lineageStart is how every server begins an answer. The handovers that follow are megabytes
// of digits, on which the JSON library would spend as long as their certificates take.
const lineageStart = `{"handovers":[`

// cutHandovers decodes the handovers of an answer in the form that [Lineage.JSON] gives, and returns the answer without
// them. It cuts nothing from any other form.
func cutHandovers(data []byte) (handovers []Hex, rest []byte) {
	rest, ok := bytes.CutPrefix(data, []byte(lineageStart+`"`))
	for ok && len(handovers) < maxValues {
		digits, after, _ := bytes.Cut(rest, []byte(`"`))
		h, err := hex.AppendDecode(nil, digits)
		if err != nil || !bytes.Equal(hex.AppendEncode(nil, h), digits) {
			break
		}
		handovers = append(handovers, h)
		if bytes.HasPrefix(after, []byte("]")) {
			return handovers, append([]byte(lineageStart), after...)
		}
		rest, ok = bytes.CutPrefix(after, []byte(`,"`))
	}
	return nil, data
}

// LineageJSON returns the answer that begins at a handover's number.
func (c *Chain) LineageJSON(from uint64, withChanges bool) []byte {
	return c.LineagePage(from, withChanges).JSON()
}

// LineagePage returns as many handovers as one answer holds, from a number on.
func (c *Chain) LineagePage(from uint64, withChanges bool) *Lineage {
	all := c.Handovers(1)
	l, size := Lineage{Total: uint64(len(all))}, 0
	for number := max(from, 1); number <= l.Total && size < lineagePage; number++ {
		h := all[number-1]
		if !withChanges {
			h = h.Brief()
		}
		l.Handovers, size = append(l.Handovers, h), size+len(h.Bytes())
	}
	return &l
}

// ParseLineage decodes an answer. Nothing in it is to be believed before [Chain.Extend].
func ParseLineage(data []byte) (*Lineage, error) {
	var doc lineageJSON
	cut, rest := cutHandovers(data)
	if err := parseJSON("lineage", rest, &doc); err != nil {
		return nil, err
	}
	if doc.Handovers == nil {
		return nil, malformed("lineage", "the handovers are missing")
	}
	l := &Lineage{Total: UnknownTotal, Pins: doc.Pins}
	if doc.Total != nil {
		l.Total = *doc.Total
	}
	for _, encoded := range append(cut, doc.Handovers...) {
		h, err := ParseHandover(encoded)
		if err != nil {
			return nil, err
		}
		l.Handovers = append(l.Handovers, h)
	}
	return l, nil
}

// VerifyLineage decodes an answer and extends the chain by it. Handovers before a refused one stay.
func (c *Chain) VerifyLineage(data []byte) (*Lineage, error) {
	l, err := ParseLineage(data)
	if err != nil {
		return nil, err
	}
	return l, c.ExtendBy(l)
}

// ReadLineage takes all that one server has, beginning at a number. fetch asks the server, and keep
// extends the chain. A server whose handovers do not fit on, or that has fewer than the reader, may
// have forked off earlier. It is read again from the start, where the conflict shows.
func ReadLineage(from uint64, fetch func(from uint64) ([]byte, error), keep func(*Lineage) error) error {
	total, err := readPages(from, fetch, keep)
	if from > 1 && (errors.Is(err, ErrUnknownCommittee) || (err == nil && total > 0 && total < from)) {
		_, err = readPages(1, fetch, keep)
	}
	if errors.Is(err, ErrUnknownCommittee) {
		return invalid("lineage", "it skips a handover")
	}
	return err
}

// readPages takes each handover once, so a server can keep it going only with true ones.
func readPages(from uint64, fetch func(uint64) ([]byte, error), keep func(*Lineage) error) (total uint64, err error) {
	var last *Handover
	for {
		data, err := fetch(from)
		if err != nil {
			return 0, err
		}
		l, err := ParseLineage(data)
		if err != nil {
			return 0, err
		}
		for _, h := range l.Handovers {
			if last != nil && h.Header.Committee != last.Header.NextCommittee {
				return 0, invalid("lineage", "its handovers are not consecutive")
			}
			last = h
		}
		from += uint64(len(l.Handovers))
		if l.Total == UnknownTotal && len(l.Handovers) == 0 {
			return from - 1, nil // or fewer
		}
		if err := keep(l); err != nil || from > l.Total || len(l.Handovers) == 0 {
			return l.Total, err
		}
	}
}

// HandoverHeight returns the height of the block that holds the newest known handover, or 0 if there is none.
// A handover bears that block's certificate, so it proves the height certified even to one who lacks the block.
func (c *Chain) HandoverHeight() uint64 { return c.HeightOf(c.Newest().Since) - 1 }
