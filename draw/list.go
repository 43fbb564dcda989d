package draw

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math/bits"
	"sync"
)

// Limits of a list.
const (
	MaxEntrants = 100_000_000
	maxName     = 1024
	maxLine     = 1 << 16
	maxNumber   = 1<<53 - 1 // the largest that every JSON reader holds exactly
)

// A List is the entrants of a draw, in order. It is safe for concurrent use.
type List struct {
	summary    Summary
	pages      []*page
	titles     titles
	weightedAt int // the first line whose weight is not 1, or 0
	tree       tree
}

// pageSize is a power of two, so that each page is a subtree under the root.
// Pages let a huge list grow without copies, and be hashed on every core.
const pageSize = 1 << 12

type page struct {
	names   string   // concatenated
	ends    []uint32 // of each name, after a first 0
	lines   []uint32 // in the file, for errors
	weights []uint64 // nil in a list that has no weight column
}

// A LineError is what is wrong with a list, and where.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// ErrHeader reports a table that was about to be read as [Text].
var ErrHeader = errors.New("it is the header of a table, and as text it would enter the draw and weights would be lost")

// ReadList reads entrants. A fault in the file is a [*LineError].
func ReadList(r io.Reader, layout Layout) (*List, error) { return ReadListWhile(r, layout, nil) }

// ReadListWhile is [ReadList], and lets the caller examine the entrants while they are being hashed. Until it has
// returned, the list has no summary. The examination may be nil.
func ReadListWhile(r io.Reader, layout Layout, examine func(*List)) (*List, error) {
	if err := layout.check(); err != nil {
		return nil, err
	}
	b := builder{List: &List{summary: Summary{Layout: layout}}, columns: newColumns(layout)}
	in := bufio.NewReaderSize(r, maxLine)
	if err := skipByteOrderMark(in, layout.Encoding); err != nil {
		return nil, err
	}
	for number, more := 1, true; more; number++ {
		line, err := in.ReadSlice('\n')
		line = bytes.TrimSuffix(line, []byte("\n"))
		if len(line) >= maxLine {
			return nil, &LineError{number, fmt.Errorf("it is longer than %d bytes", maxLine-1)}
		}
		more = err == nil
		if !more && err != io.EOF {
			return nil, err
		}
		if err := b.addLine(number, bytes.TrimSuffix(line, []byte("\r"))); err != nil {
			return nil, &LineError{number, err}
		}
	}
	b.closePage()
	if b.Len() == 0 {
		return nil, &LineError{1, errors.New("the list has no entrants")}
	}
	var err error
	var beside sync.WaitGroup
	beside.Go(func() { err = b.findRepeat() })
	if examine != nil {
		beside.Go(func() { examine(b.List) })
	}
	b.summary.Root = b.tree.build(b.List, b.columns.others.Sum(nil))
	beside.Wait()
	if err != nil {
		return nil, err
	}
	return b.List, nil
}

// Summary returns what a plan holds of the list.
func (l *List) Summary() Summary { return l.summary }

// Len returns the number of entrants.
func (l *List) Len() int { return int(l.summary.Count) }

// Name returns the name at a position, counted from 0.
func (l *List) Name(position int) string {
	p, i := l.pages[position/pageSize], position%pageSize
	return p.names[p.ends[i]:p.ends[i+1]]
}

// Weight returns the number of tickets at a position.
func (l *List) Weight(position int) uint64 {
	if p := l.pages[position/pageSize]; p.weights != nil {
		return p.weights[position%pageSize]
	}
	return 1
}

// OtherColumns returns the titles of the CSV columns that do not change anybody's chances.
// A plan binds their contents all the same.
func (l *List) OtherColumns() []string { return l.titles.others }

// Line returns the line of the file that a position came from, counted from 1.
func (l *List) Line(position int) int {
	return int(l.pages[position/pageSize].lines[position%pageSize])
}

// hashedAhead is how many names are normalised at a time, on every core.
const hashedAhead = 16 * pageSize

// findRepeat finds two names that look the same. It uses a table of its own.
// For ten million names, a map is three times as large and four times as slow.
func (l *List) findRepeat() error {
	seed := maphash.MakeSeed()
	table := make([]uint64, 1<<bits.Len(uint(l.Len()+l.Len()/2))) // half a hash, then position + 1
	mask := uint64(len(table) - 1)
	hashes := make([]uint64, min(l.Len(), hashedAhead))
	for position := range l.Len() {
		if position%len(hashes) == 0 {
			l.hashSkeletons(hashes[:min(len(hashes), l.Len()-position)], seed, position)
		}
		hash := hashes[position%len(hashes)]
		slot := hash & mask
		for ; table[slot] != 0; slot = (slot + 1) & mask {
			other := int(uint32(table[slot])) - 1
			if table[slot]>>32 == hash>>32 && Skeleton(l.Name(other)) == Skeleton(l.Name(position)) {
				return &LineError{l.Line(position), repeated(l.Name(position), l.Name(other), l.Line(other))}
			}
		}
		table[slot] = hash>>32<<32 | uint64(position+1)
	}
	return nil
}

// hashSkeletons fills hashes with those of the names from the position first on.
func (l *List) hashSkeletons(hashes []uint64, seed maphash.Seed, first int) {
	onEveryCore(len(hashes), pageSize, func(from, to int) {
		var look []byte
		for i := from; i < to; i++ {
			look = skeletonIn(look, l.Name(first+i))
			hashes[i] = maphash.Bytes(seed, look)
		}
	})
}

func repeated(name, earlier string, line int) error {
	if name == earlier {
		return fmt.Errorf("%q is already on line %d", name, line)
	}
	// Only escapes can show how they differ.
	return fmt.Errorf("%+q looks the same as %+q on line %d", name, earlier, line)
}

type builder struct {
	*List
	columns  columns
	weighted bool   // there is a weight column
	names    []byte // of the last page
	decoded  []byte // the last line, if it was not in UTF-8
}

func (b *builder) addLine(number int, line []byte) (err error) {
	if b.summary.Encoding == Windows1252 {
		b.decoded = appendFromWindows1252(b.decoded[:0], line)
		line = b.decoded
	}
	if len(trim(line)) == 0 {
		return nil
	}
	if b.summary.Format == Text {
		return b.addEntrant(number, trim(line), 1)
	}
	if err := b.columns.cut(line); err != nil || b.columns.isEmpty() {
		return err
	}
	if b.columns.count == 0 {
		b.titles, err = b.columns.readHeader()
		b.weighted = b.columns.weight >= 0
		return err
	}
	name, weight, err := b.columns.readRecord()
	if err != nil {
		return err
	}
	return b.addEntrant(number, name, weight)
}

func (b *builder) addEntrant(number int, name []byte, weight uint64) error {
	switch err := printable(name); {
	case err != nil:
		return fmt.Errorf("the name %w", err)
	case len(bytes.TrimSpace(name)) == 0:
		return errors.New("the name is empty")
	case b.summary.Format == Text && b.Len() == 0 && isHeader(string(name)):
		return ErrHeader
	case bytes.EqualFold(name, []byte("name")):
		return errJoined
	case weight > maxNumber-b.summary.Weight:
		return fmt.Errorf("the weights add up to more than %d", uint64(maxNumber))
	case b.Len() == MaxEntrants:
		return fmt.Errorf("a list holds at most %d entrants", MaxEntrants)
	}
	b.add(number, name, weight)
	return nil
}

func (b *builder) add(number int, name []byte, weight uint64) {
	if b.Len()%pageSize == 0 {
		b.closePage()
		b.pages = append(b.pages, &page{ends: make([]uint32, 1, pageSize+1), lines: make([]uint32, 0, pageSize)})
		if b.weighted {
			b.pages[len(b.pages)-1].weights = make([]uint64, 0, pageSize)
		}
	}
	p := b.pages[len(b.pages)-1]
	b.names = append(b.names, name...)
	p.ends, p.lines = append(p.ends, uint32(len(b.names))), append(p.lines, uint32(number))
	if p.weights != nil {
		p.weights = append(p.weights, weight)
	}
	if weight != 1 && b.weightedAt == 0 {
		b.weightedAt = number
	}
	b.summary.Count++
	b.summary.Weight += weight
}

func (b *builder) closePage() {
	if len(b.pages) > 0 {
		b.pages[len(b.pages)-1].names, b.names = string(b.names), b.names[:0]
	}
}

func trim(b []byte) []byte { return bytes.Trim(b, " \t") }
