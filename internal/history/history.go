// Package history is the form in which servers pass a chain's past to each other, over the links
// between members and over HTTP alike. A [Want] names some records, [Read] answers it from a store,
// and [Checker.Check] proves an [Answer] before it is stored. Package fetch decides what to ask of whom.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// A Part is one series of numbered records.
type Part uint8

// The parts.
const (
	Seals       Part = iota // by height
	Openings                // by round
	Commitments             // by epoch
	Shares                  // by epoch, encrypted
	Blocks                  // by height: see [Block]
	Claims                  // by height; each has its length before it, in two bytes
	Parts                   // how many there are
)

// Tables are the parts that a store keeps as they are, which is all but [Blocks]. Those that
// make rounds and draws readable come first. They are a small fraction of the bytes.
var Tables = []Part{Openings, Seals, Claims, Commitments, Shares}

// Kind returns the store's name for one of [Tables].
func (p Part) Kind() store.Kind {
	return [Parts]store.Kind{
		Seals: store.Seals, Openings: store.Openings, Commitments: store.Commitments, Shares: store.Shares,
		Claims: store.Claims,
	}[p]
}

func (p Part) String() string {
	if p == Blocks {
		return "blocks"
	}
	return p.Kind().String()
}

// At returns the number of the record that a round needs.
func (p Part) At(c *spec.Chain, round uint64) uint64 {
	switch p {
	case Openings:
		return round
	case Commitments, Shares:
		return c.EpochOf(round)
	}
	return c.HeightOf(c.EpochOf(round))
}

// Size returns the length of a record, counting as many claims as a block can hold, and no notice.
// It is sure only if the chain has the lineage up to that record.
func (p Part) Size(c *spec.Chain, number uint64) int {
	switch p {
	case Seals:
		return c.SealSizeAt(max(number, 1))
	case Openings:
		return len(spec.Opening{})
	case Commitments:
		return c.CommitteeAt(number).CommitmentsSize()
	case Shares:
		committee := c.CommitteeAt(number)
		return c.SetSize(committee.Size()) - committee.CommitmentsSize()
	case Claims:
		return lengthSize + registry.MaxRecordSize
	}
	return claimsOffset(c, max(number, 1)) + registry.MaxRecordSize
}

const lengthSize = 2

// An answer is no larger than these, unless it holds a single record.
const (
	PeerAnswer   = 128 << 10 // so that it holds up a link between members only briefly
	ServerAnswer = 1 << 20   // over HTTP, where each open request has a connection of its own
)

// MostClaims bounds the records of claims in an answer. Most are tiny, and yet each costs a read of the disk.
const MostClaims = 256

// Endless is the End of a [Want] that reaches to the newest record.
const Endless = math.MaxUint64

// A Want asks for the newest of the records from First up to, but not including, End.
type Want struct {
	Part       Part
	First, End uint64
}

// Span returns the numbers that are wanted.
func (w Want) Span() store.Span { return store.Span{First: w.First, End: w.End} }

// An Answer holds consecutive records, end to end, of which the oldest has the number First. If it
// holds none, its sender lacks everything from First up to the End that was asked for. So one
// refusal covers a hole of any size.
type Answer struct {
	Want    Want
	First   uint64
	Records []byte
}

// Split cuts up an answer's records. It fails unless they are whole, and all were asked for.
func (a *Answer) Split(c *spec.Chain) (records [][]byte, err error) {
	for rest := a.Records; len(rest) > 0; {
		number := a.First + uint64(len(records))
		if !a.Want.Span().Has(number) {
			return nil, fmt.Errorf("%w answer: it holds %s that were not asked for", spec.ErrMalformed, a.Want.Part)
		}
		size := len(rest) // of a block, which may be of a committee that is not known yet
		if a.Want.Part == Claims && size >= lengthSize {
			size, rest = int(binary.BigEndian.Uint16(rest)), rest[lengthSize:]
		} else if a.Want.Part != Blocks {
			size = a.Want.Part.Size(c, number)
		}
		if size > len(rest) {
			return nil, fmt.Errorf("%w answer: its %s have the wrong length", spec.ErrMalformed, a.Want.Part)
		}
		records, rest = append(records, rest[:size:size]), rest[size:]
	}
	return records, nil
}

// Reaches returns [spec.ErrUnknownCommittee] if an answer holds a seal or a block that needs more
// lineage than the chain has, and otherwise nil. It checks no signature.
func (a *Answer) Reaches(c *spec.Chain) error {
	rest, epochs := a.Records, c.EpochsPerBlock
	for height := min(max(1, a.First), c.LastRound()); len(rest) > 0; height++ {
		committee := c.CommitteeOfHeight(height)
		var offsets []int // of the block's first and last header, and in a seal of the next block's first
		switch a.Want.Part {
		case Seals:
			offsets = []int{0, (epochs - 1) * committee.EpochSize(), epochs * committee.EpochSize()}
		case Blocks:
			offsets = []int{0, (epochs - 1) * epochsSize(committee) / epochs}
		default:
			return nil
		}
		for _, at := range offsets {
			if h, err := spec.ParseHeader(rest[min(at, len(rest)):]); err == nil && c.Reaches(h) != nil {
				return c.Reaches(h)
			}
		}
		rest = rest[min(len(rest), a.Want.Part.Size(c, height)):]
	}
	return nil
}

// Lacking reports whether a read or a check failed only because the store lacks a record.
func Lacking(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrMissing) ||
		errors.Is(err, store.ErrPruned) || errors.Is(err, spec.ErrUnknownCommittee)
}

// Choose returns the records with which a store would answer, in about so many bytes. If there
// are none, it returns an empty span at the place where the store's hole begins. It reads no disk.
func Choose(c *spec.Chain, s *store.Store, want Want, bytes int) store.Span {
	// A member stores a block's shares and claims before it is certified, and they must not leave until then.
	end := min(want.End, want.Part.At(c, c.RoundsThrough(s.Head().Certified)+1))
	held := []store.Span{{First: 1, End: end}}
	if want.Part != Blocks {
		held = s.Servable(want.Part.Kind())
	}
	held = store.Intersect(held, []store.Span{{End: end}})
	if len(held) == 0 {
		return store.Span{}
	}
	newest := held[len(held)-1]
	oldest := min(max(newest.First, want.First), newest.End)
	most := uint64(bytes / want.Part.Size(c, newest.End-1))
	switch want.Part {
	case Blocks:
		most = 1
	case Claims:
		most = MostClaims
	}
	return store.Span{First: newest.End - min(max(1, most), newest.End-oldest), End: newest.End}
}

// Read answers with the newest run of the wanted records that a store holds, in at most so many bytes.
func Read(c *spec.Chain, s *store.Store, want Want, bytes int) (*Answer, error) {
	run := Choose(c, s, want, bytes)
	a := &Answer{Want: want, First: run.End}
	if want.Part == Openings && !run.Empty() {
		if openings, err := s.Openings(run.First, run.End-1); err == nil { // which is far quicker than one by one
			a.First, a.Records = run.First, make([]byte, 0, len(openings)*len(spec.Opening{}))
			for i := range openings {
				a.Records = append(a.Records, openings[i][:]...)
			}
			return a, nil
		}
	}
	var records [][]byte
	for ; a.First > run.First; a.First-- {
		record, err := read(c, s, want.Part, a.First-1)
		if Lacking(err) && len(records) == 0 && Choose(c, s, want, bytes).End < run.End {
			return Read(c, s, want, bytes) // this read has found it damaged, and older ones may be sound
		}
		bytes -= len(record)
		if Lacking(err) || (bytes < 0 && len(records) > 0) {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", want.Part, err)
		}
		records = append(records, record)
	}
	slices.Reverse(records)
	a.Records = slices.Concat(records...)
	return a, nil
}

func read(c *spec.Chain, s *store.Store, part Part, number uint64) ([]byte, error) {
	switch part {
	case Seals:
		seal, err := s.Seal(number)
		if err != nil {
			return nil, err
		}
		return seal.Bytes(), nil
	case Openings:
		opening, err := s.Opening(number)
		return opening[:], err
	case Commitments:
		return s.Commitments(number)
	case Shares:
		return s.Encrypted(number)
	case Claims:
		claims, err := s.Claims(number)
		if err != nil {
			return nil, err
		}
		return AppendClaims(nil, claims), nil
	}
	return readBlock(c, s, number)
}

// AppendClaims adds a record of claims to those of an answer.
func AppendClaims(records []byte, claims *registry.Record) []byte {
	record := claims.Bytes()
	return append(binary.BigEndian.AppendUint16(records, uint16(len(record))), record...)
}
