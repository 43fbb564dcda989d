package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Kind is one of the five series of records that make up history.
type Kind int

const (
	Seals       Kind = iota // numbered by height, from 1
	Openings                // by round, from 1
	Commitments             // by epoch, from 0
	Shares                  // the encrypted ones, by epoch, from 0
	Claims                  // those that a block registers, by height, from 1
)

var kindNames = [...]string{"seals", "openings", "commitments", "shares", "claims"}

func (k Kind) String() string { return kindNames[k] }

// first returns the lowest number that a record can have.
func (k Kind) first() uint64 {
	if k == Seals || k == Openings || k == Claims {
		return 1
	}
	return 0
}

const (
	checksumSize = 16
	lengthSize   = 2 // before a record of claims
)

// geometry says how records are grouped. A zone is the most that is written or
// checked in one step, and no zone lies in two files.
type geometry struct{ zoneBytes, zonesPerFile int }

var (
	historyGeometry = geometry{zoneBytes: 1 << 20, zonesPerFile: 256}
	// Records leave the disk a file at a time, so the second copy has small files.
	pendingGeometry = geometry{zoneBytes: 1 << 20, zonesPerFile: 1}
)

// A layout places the records of one kind. Each has a slot, found by arithmetic:
//
//	record ‖ checksum (16) ‖ zeros
//
// Openings fill 64 bytes. Any other slot is of whole sectors, so that writing it
// cannot harm a neighbour.
//
// Records of claims vary in length, so each has its length before it, and a slot with room for the
// longest. Only the sectors in use are written, and the rest take no space in a sparse file. A block
// with no claims has a record too, or a lost record would read as an empty block.
//
// A record's size depends on the size of its committee, so the lineage divides the numbers
// into eras. No zone or file lies in two eras, and a new era moves no record of an earlier one.
type layout struct {
	kind      Kind
	chain     *spec.Chain
	dir       string
	geometry  geometry
	perSector uint64
	eras      atomic.Pointer[eras]
}

// An era is a run of records of one size.
type era struct {
	Span
	size, slot       int // in bytes; for claims, size is the most that a record can have
	perZone, perFile uint64
}

type eras struct {
	committees int // how many were known
	list       []era
}

func newLayout(dir string, chain *spec.Chain, kind Kind, g geometry) *layout {
	l := &layout{kind: kind, chain: chain, dir: filepath.Join(dir, kind.String()), geometry: g}
	l.perSector = uint64(max(1, sectorSize/l.eraOf(0).slot))
	return l
}

// recordSize returns the length of a record, by the lineage that is known.
func (l *layout) recordSize(number uint64) int {
	switch l.kind {
	case Seals:
		return l.chain.SealSizeAt(max(1, number))
	case Openings:
		return len(spec.Opening{})
	case Claims:
		return registry.MaxRecordSize
	}
	c := l.chain.CommitteeAt(number)
	if l.kind == Commitments {
		return c.CommitmentsSize()
	}
	return c.SetSize(c.Size()) - c.CommitmentsSize()
}

// recordStart returns where in its slot a record begins.
func (l *layout) recordStart() int {
	if l.kind == Claims {
		return lengthSize
	}
	return 0
}

// eraOf returns the era that holds a number. The last has no end, until a handover gives it one.
func (l *layout) eraOf(number uint64) era {
	known, committees := l.eras.Load(), l.chain.Committees()
	if known == nil || known.committees != len(committees) {
		known = &eras{len(committees), l.findEras(committees)}
		l.eras.Store(known)
	}
	return known.list[sort.Search(len(known.list), func(i int) bool { return known.list[i].First > number })-1]
}

func (l *layout) findEras(committees []*spec.Committee) []era {
	list := []era{l.newEra(0)}
	for _, c := range committees[1:] {
		firsts := []uint64{c.Since}
		if l.kind == Seals { // the seal before a committee's first block ends with a certificate of that committee
			firsts = []uint64{c.HeightOf(c.Since) - 1, c.HeightOf(c.Since)}
		}
		for _, first := range firsts {
			if last := &list[len(list)-1]; l.recordSize(first) != last.size {
				last.End = first
				list = append(list, l.newEra(first))
			}
		}
	}
	return list
}

func (l *layout) newEra(first uint64) era {
	e := era{Span: Span{first, math.MaxUint64}, size: l.recordSize(first)}
	e.slot = l.recordStart() + e.size + checksumSize
	if l.kind != Openings {
		e.slot = wholeSectors(e.slot)
	}
	e.perZone = uint64(max(1, l.geometry.zoneBytes/e.slot))
	e.perFile = e.perZone * uint64(l.geometry.zonesPerFile)
	return e
}

// Locate returns where a record lies, or would lie, in the store in dir.
func Locate(dir string, chain *spec.Chain, kind Kind, number uint64) (path string, offset int64) {
	l := newLayout(dir, chain, kind, historyGeometry)
	return l.path(number), l.offset(number)
}

// group returns the run of so many numbers, counted from 0, that holds a number.
func group(number, size uint64) Span {
	first := number / size * size
	return Span{first, first + size}
}

func (l *layout) zoneOf(number uint64) Span {
	e := l.eraOf(number)
	return group(number, e.perZone).intersect(e.Span)
}

func (l *layout) fileOf(number uint64) Span {
	e := l.eraOf(number)
	return group(number, e.perFile).intersect(e.Span)
}

// sectorsOf widens a span to all the records that share a sector with it.
func (l *layout) sectorsOf(s Span) Span {
	return Span{group(s.First, l.perSector).First, group(s.End-1, l.perSector).End}
}

// name is the number of a file's first slot.
func (l *layout) name(number uint64) string { return fmt.Sprintf("%012d", l.fileOf(number).First) }

func (l *layout) path(number uint64) string { return filepath.Join(l.dir, l.name(number)) }

// numberBits bounds the number in a file's name, so that those of its slots cannot wrap round.
const numberBits = 62

// parseName returns the slots of the file that has a name, if it is one of ours.
func (l *layout) parseName(name string) (slots Span, ok bool) {
	first, err := strconv.ParseUint(name, 10, numberBits)
	return l.fileOf(first), err == nil && filepath.Base(l.path(first)) == name
}

func (l *layout) offset(number uint64) int64 {
	return int64(number-l.fileOf(number).First) * int64(l.eraOf(number).slot)
}

// checksum covers the record's place as well, so that one which is written to
// the wrong slot, file or store counts as damage.
func (l *layout) checksum(number uint64, record []byte) [checksumSize]byte {
	var place [41]byte
	chain := l.chain.Hash()
	copy(place[:], chain[:])
	place[32] = byte(l.kind)
	binary.BigEndian.PutUint64(place[33:], number)
	var sum [sha256.Size]byte
	h := sha256.New()
	h.Write(place[:])
	h.Write(record)
	return [checksumSize]byte(h.Sum(sum[:0]))
}

// A run is the slots of consecutive records, as they lie in a file.
type run struct {
	*layout
	Span
	size, slot int // as in their era
	data       []byte
}

func (l *layout) newRun(s Span) run {
	e := l.eraOf(s.First)
	return run{l, s, e.size, e.slot, make([]byte, int(s.Len())*e.slot)}
}

func (r run) slots(s Span) []byte {
	return r.data[int(s.First-r.First)*r.slot : int(s.End-r.First)*r.slot]
}

func (r run) slotOf(number uint64) []byte { return r.slots(Span{number, number + 1}) }

// recordEnd returns where in its slot a record ends, and its checksum begins.
func (r run) recordEnd(number uint64) int {
	if r.kind == Claims {
		return lengthSize + min(r.size, int(binary.BigEndian.Uint16(r.slotOf(number))))
	}
	return r.size
}

func (r run) record(number uint64) []byte {
	return slices.Clip(r.slotOf(number)[r.recordStart():r.recordEnd(number)])
}

// used returns the sectors that hold a record, if it shares them with no other.
func (r run) used(number uint64) []byte {
	return r.slotOf(number)[:wholeSectors(r.recordEnd(number)+checksumSize)]
}

func (r run) set(number uint64, record []byte) {
	slot, sum := r.slotOf(number), r.checksum(number, record)
	clear(slot)
	if r.kind == Claims {
		binary.BigEndian.PutUint16(slot, uint16(len(record)))
	}
	copy(slot[r.recordStart():], record)
	copy(slot[r.recordEnd(number):], sum[:])
}

func (r run) storedChecksum(number uint64) [checksumSize]byte {
	return [checksumSize]byte(r.slotOf(number)[r.recordEnd(number):])
}

// isBlank reports whether a slot was never written, like most of a young zone.
func (r run) isBlank(number uint64) bool { return r.storedChecksum(number) == [checksumSize]byte{} }

// sound returns the numbers whose checksums are right.
func (r run) sound() (set spans) {
	for number := r.First; number < r.End; number++ {
		if !r.isBlank(number) && r.checksum(number, r.record(number)) == r.storedChecksum(number) {
			set = set.push(Span{number, number + 1})
		}
	}
	return set
}
