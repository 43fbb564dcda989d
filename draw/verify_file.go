package draw

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
)

// maxDecoded bounds a receipt that has to be decoded, which takes many times its size.
const maxDecoded = 512 << 20

// VerifyFile is [Verify] for a receipt that may be huge. One that is still
// exactly as [Receipt.WriteTo] wrote it is never held in memory. Any other is
// read whole, or left without a verdict if it is over 512 MiB.
func VerifyFile(file io.ReaderAt, size int64, trust Trust, entrants func(Layout) (*List, error)) (*Receipt, error) {
	var doc receiptJSON
	if json.Unmarshal(withoutResult(file, size), &doc) == nil {
		if entrants != nil {
			entrants = remember(doc.Plan.layout(), entrants)
		}
		r, err := doc.repeat(trust.Chain, entrants)
		if err == nil && r.isWrittenIn(file, size) {
			return trust.judge(r)
		} else if err != nil && size > maxDecoded {
			return nil, err
		}
	}
	if size > maxDecoded {
		return nil, errors.New("the receipt is over 512 MiB, and is not byte for byte what its plan gives; " +
			"run the plan again, and compare")
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, size))
	if err != nil {
		return nil, err
	}
	return Verify(data, trust, entrants)
}

func (r *Receipt) isWrittenIn(file io.ReaderAt, size int64) bool {
	n, err := r.WriteTo(&comparer{want: io.NewSectionReader(file, 0, size)})
	return err == nil && n == size
}

// remember reads the list once in the expected layout: it may come from a pipe.
func remember(expected Layout, entrants func(Layout) (*List, error)) func(Layout) (*List, error) {
	once := sync.OnceValues(func() (*List, error) { return entrants(expected) })
	return func(layout Layout) (*List, error) {
		if layout.equal(expected) {
			return once()
		}
		return entrants(layout)
	}
}

// The bytes that WriteTo puts on either side of a result, and how near they are
// to the ends of the file.
const (
	beforeResult, maxHead = "\n  \"result\": {", 16 << 10
	afterResult, maxTail  = "\n  },\n  \"round\": {", 16 << 20 // which has room for a long lineage
)

// withoutResult reads the rest of a receipt, if it is laid out as by WriteTo.
func withoutResult(file io.ReaderAt, size int64) []byte {
	head, _ := io.ReadAll(io.NewSectionReader(file, 0, maxHead)) // a failure leaves no match
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(0, size-maxTail), maxTail))
	end, start := bytes.Index(head, []byte(beforeResult)), bytes.LastIndex(tail, []byte(afterResult))
	if end < 0 || start < 0 {
		return nil
	}
	return slices.Concat(head[:end+len(beforeResult)], tail[start:])
}

// A comparer is a writer that fails unless it is given what want holds.
type comparer struct {
	want   io.Reader
	buffer []byte
}

func (c *comparer) Write(b []byte) (int, error) {
	c.buffer = slices.Grow(c.buffer[:0], len(b))[:len(b)]
	if _, err := io.ReadFull(c.want, c.buffer); err != nil || !bytes.Equal(b, c.buffer) {
		return 0, errors.New("other bytes were expected")
	}
	return len(b), nil
}
