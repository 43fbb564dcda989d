package draw

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"tallyglass.example/tallyglass/beacon"
)

// Save writes the draws from a position on, and returns the position at which the next call must go on.
// The file shows every plan of the batch, so it is not for publishing.
func (b *Batch) Save(w io.Writer, from int) (next int, _ error) {
	b.mu.RLock()
	parts := b.parts[from:]
	b.mu.RUnlock()
	out := bufio.NewWriter(w)
	if from == 0 && len(parts) > 0 {
		out.Write(jsonLine(b.head))
	}
	for i := range parts {
		out.Write(jsonLine(&parts[i]))
	}
	return from + len(parts), out.Flush()
}

// ErrNoDraws reports a batch's file that ends before its first draw, so that no ticket can have been given out.
var ErrNoDraws = errors.New("the file holds no draw of a batch")

const (
	// shortestPart is less than any draw's line, and so bounds how many draws some damaged bytes have held.
	shortestPart = 32
	// mostDamaged is after how many damaged lines in a row a file is given up. With a damaged head, all are.
	mostDamaged = 64
)

// ReadBatch reads what [Batch.Save] wrote for a chain. It leaves out a last line that a crash has cut short.
//
// If only some draws are damaged, it returns a [LineError] for the first, together with a batch in which
// all the others have their positions. The leaf of a lost draw is zero, which harms no other.
func (o *Organiser) ReadBatch(chain beacon.Hash, r io.Reader) (*Batch, error) {
	in := bufio.NewReader(r)
	head, err := readHead(in)
	if err != nil {
		return nil, err
	}
	b := o.batchOf(head)
	var lines, size int // of the damage since the last sound draw
	var damage error
	for number := 2; err == nil && lines < mostDamaged; number++ {
		var line []byte
		line, err = in.ReadBytes('\n')
		if err != nil && err != io.EOF {
			return nil, err
		}
		isSound := b.readPart(line, size/shortestPart)
		if isSound {
			lines, size = 0, 0
		} else if err == nil {
			lines, size = lines+1, size+len(line)
			damage = cmp.Or[error](damage, &LineError{number, malformed("batch", "the file is damaged")})
		}
	}
	switch { // only a sound draw shows that the head is not damaged
	case b.Len() == 0:
		return nil, cmp.Or(damage, ErrNoDraws)
	case head.Chain != chain:
		return nil, fmt.Errorf("%w: the batch is for the chain %v", beacon.ErrWrongChain, head.Chain)
	case head.Organiser != o.Key():
		return nil, fmt.Errorf("%w %v", ErrOtherKey, head.Organiser)
	}
	return b, damage
}

// ErrOtherKey reports a batch that another organiser has made.
var ErrOtherKey = errors.New("the batch needs the key of the organiser")

func readHead(in *bufio.Reader) (head batchHead, _ error) {
	line, err := in.ReadBytes('\n')
	if err == io.EOF {
		return head, ErrNoDraws
	} else if err != nil {
		return head, err
	} else if err := parse("batch", line, &head); err != nil {
		return head, &LineError{1, err}
	} else if head.Version != version {
		return head, fmt.Errorf("the batch is of version %d, and this program knows only %d", head.Version, version)
	}
	return head, nil
}

// readPart adds a line's draw at the position that its check shows, if no more than so many before it are lost.
func (b *Batch) readPart(line []byte, mayLack int) bool {
	var p part
	if json.Unmarshal(line, &p) != nil || partPlan(p.Rules, p.Entrants, beacon.Hash{}).checkPart(nil) != nil {
		return false
	}
	for lost := range min(mayLack+1, MaxBatch-len(b.parts)) {
		t := b.ticketOf(len(b.parts)+lost, p)
		if leaf := partLeaf(t.Chain, t.Code, t.plan()); binary.BigEndian.Uint32(leaf[:]) == p.Check {
			b.parts = append(append(b.parts, make([]part, lost)...), p)
			b.leaves = append(append(b.leaves, make([]beacon.Hash, lost)...), leaf)
			return true
		}
	}
	return false
}
