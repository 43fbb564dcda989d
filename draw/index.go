package draw

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/beacon"
)

// Index returns a list of bets as a file from which a ticket's proofs come without hashing the rest. It is as private
// as the list, and can always be made again. ticketOf gives a bet's ticket, in the form that is compared. The file is:
//
//	the mark, and the list's root and key
//	for each page, its root, and where its lines end
//	for each bet, the checksum of its ticket
//	the checksum of all that
//	the bets, each on a line
func (l *List) Index(ticketOf func(bet string) string) io.WriterTo { return index{l, ticketOf} }

type index struct {
	list     *List
	ticketOf func(bet string) string
}

const (
	indexMark = "Tallyglass index 1\n"
	hashSize  = len(beacon.Hash{})
	pageEntry = hashSize + 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func ticketSum(ticket string) uint32 { return crc32.Checksum([]byte(ticket), castagnoli) }

func (x index) WriteTo(w io.Writer) (int64, error) {
	l := x.list
	head, end := slices.Concat([]byte(indexMark), l.summary.Root[:], l.tree.key[:]), 0
	for i, p := range l.pages {
		end += len(p.names) + len(p.lines)
		head = binary.BigEndian.AppendUint64(append(head, l.tree.pages[i][:]...), uint64(end))
	}
	sums := make([]byte, 4*l.Len())
	onEveryCore(l.Len(), pageSize, func(from, to int) {
		for i := from; i < to; i++ {
			binary.BigEndian.PutUint32(sums[4*i:], ticketSum(x.ticketOf(l.Name(i))))
		}
	})
	counted := &counter{Writer: w}
	out := bufio.NewWriterSize(counted, 1<<20) // it keeps the first error for Flush
	out.Write(head)
	out.Write(sums)
	out.Write(binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, sums)))
	for i := range l.Len() {
		out.WriteString(l.Name(i))
		out.WriteByte('\n')
	}
	err := out.Flush()
	return counted.bytes, err
}

// ErrIndex reports a file that is damaged, or is no index of the plan's bets. That says nothing of the draw.
var ErrIndex = errors.New("it is damaged, or is not the index of this plan's bets")

// ProveFromIndex returns the proofs of a ticket's bets, each checked against the plan. That the ticket has no
// others rests on whoever made the index. ticketOf is that of [List.Index], and the ticket is in its form.
func (p *Plan) ProveFromIndex(file io.ReaderAt, ticketOf func(string) string, ticket string) ([]*Proof, error) {
	if p.Entrants == nil || p.Method.drawsEntrants() {
		return nil, errors.New("this plan binds no bets")
	}
	x, err := readIndex(file, p.Entrants)
	if err != nil {
		return nil, err
	}
	var proofs []*Proof
	page := &indexPage{number: -1}
	for position, sum := 0, ticketSum(ticket); position < int(p.Entrants.Count); position++ {
		if binary.BigEndian.Uint32(x.sums[4*position:]) != sum {
			continue
		} else if page.number != position/pageSize {
			page, err = x.readPage(position / pageSize)
		}
		if err != nil {
			return nil, err
		}
		proof, err := x.prove(p, page, position)
		if err != nil {
			return nil, err
		} else if ticketOf(proof.Name) == ticket {
			proofs = append(proofs, proof)
		}
	}
	if proofs == nil {
		return nil, fmt.Errorf("the ticket %q is %w", ticket, ErrNotListed)
	}
	return proofs, nil
}

type indexFile struct {
	io.ReaderAt
	tree
	starts []int64 // of each page's lines, and then their end
	sums   []byte
}

func readIndex(file io.ReaderAt, list *Summary) (*indexFile, error) {
	pages, start := (int(list.Count)-1)/pageSize+1, indexMark+string(list.Root[:])
	size := len(start) + hashSize + pages*pageEntry + 4*int(list.Count)
	head := make([]byte, size+4)
	if _, err := file.ReadAt(head, 0); err != nil && err != io.EOF {
		return nil, err
	}
	isWhole := crc32.Checksum(head[:size], castagnoli) == binary.BigEndian.Uint32(head[size:])
	if !isWhole || string(head[:len(start)]) != start {
		return nil, ErrIndex
	}
	x := &indexFile{ReaderAt: file, tree: tree{key: beacon.Hash(head[len(start):])}, starts: []int64{int64(len(head))}}
	x.sums = head[len(start)+hashSize : size]
	for range pages {
		x.pages = append(x.pages, beacon.Hash(x.sums))
		x.starts = append(x.starts, int64(len(head))+int64(binary.BigEndian.Uint64(x.sums[hashSize:])))
		x.sums = x.sums[pageEntry:]
	}
	return x, nil
}

type indexPage struct {
	number   int
	names    []string
	pathFrom func(position int) []beacon.Hash
}

func (x *indexFile) readPage(page int) (*indexPage, error) {
	size := min(max(0, x.starts[page+1]-x.starts[page]), pageSize*(maxName+1))
	lines, err := io.ReadAll(io.NewSectionReader(x, x.starts[page], size))
	if err != nil {
		return nil, err
	}
	names := strings.SplitN(strings.TrimSuffix(string(lines), "\n"), "\n", pageSize)
	leaves := make([]beacon.Hash, len(names))
	for i, name := range names {
		leaves[i] = leaf(hideName(x.salt(page*pageSize+i), name), 1)
	}
	return &indexPage{page, names, x.pathsIn(page, leaves)}, nil
}

func (x *indexFile) prove(p *Plan, page *indexPage, position int) (*Proof, error) {
	if len(page.names) <= position%pageSize {
		return nil, ErrIndex
	}
	proof := &Proof{*p, uint64(position), page.names[position%pageSize], 1, x.salt(position), page.pathFrom(position)}
	if printable([]byte(proof.Name)) != nil || !proof.reaches(p.Entrants) {
		return nil, ErrIndex
	}
	return proof, nil
}
