package draw

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
)

// WriteTo writes the receipt's file. It streams, since a result can be as long as the list.
func (r *Receipt) WriteTo(w io.Writer) (int64, error) {
	counted := &counter{Writer: w}
	out := bufio.NewWriterSize(counted, 1<<16) // it keeps the first error for Flush
	plan := bytes.ReplaceAll(bytes.TrimSpace(r.Plan.JSON()), []byte("\n"), []byte("\n  "))
	fmt.Fprintf(out, "{\n  \"plan_hash\": \"%v\",\n  \"plan\": %s,\n", r.Plan.Hash(), plan)
	if r.Extra > 0 {
		fmt.Fprintf(out, "  \"extra\": %d,\n", r.Extra)
	}
	out.WriteString(`  "result": {`)
	writeArray(out, "", "winners", r.Result.Winners, appendName)
	writeArray(out, ",", "alternates", r.Result.Alternates, appendName)
	writeArray(out, "", "sample", r.Result.Sample, appendName)
	writeArray(out, "", "order", r.Result.Order, appendName)
	writeArray(out, "", "bracket", r.Result.Bracket, appendMatch)
	writeArray(out, "", "integers", r.Result.Integers, appendInteger)
	writeArray(out, "", "drums", r.Result.Drums, func(b []byte, numbers []int64) []byte {
		return append(appendIntegers(append(b, '['), numbers, ", "), ']')
	})
	writeArray(out, ",", "bonus", r.Result.Bonus, appendInteger)
	fmt.Fprintf(out, "\n  },\n  \"round\": %s,\n  \"info\": %s",
		bytes.TrimSpace(r.Round.JSON()), bytes.TrimSpace(r.Chain.Info()))
	if lineage := lineageOf(r.Chain, r.Round, r.Stamp); len(lineage) > 0 {
		fmt.Fprintf(out, ",\n  \"lineage\": [\"%s\"]", strings.Join(lineage, `","`))
	}
	if r.Stamp != nil {
		fmt.Fprintf(out, ",\n  \"stamp\": \"%x\"", r.Stamp.Bytes())
	}
	if r.Announcement != nil {
		fmt.Fprintf(out, ",\n  \"announcement\": \"%x\"", r.Announcement.Bytes())
	}
	out.WriteString("\n}\n")
	err := out.Flush()
	return counted.bytes, err
}

// MarshalJSON gives the receipt's file, so that [Verify] takes what json.Marshal makes of a receipt.
func (r Receipt) MarshalJSON() ([]byte, error) {
	if r.Plan == nil || r.Round == nil || r.Chain == nil {
		return nil, errors.New("a receipt needs its plan, round and chain")
	}
	var file bytes.Buffer
	_, err := r.WriteTo(&file)
	return file.Bytes(), err
}

func writeArray[T any](out *bufio.Writer, before, field string, items []T, appendItem func([]byte, T) []byte) {
	if len(items) == 0 {
		return
	}
	fmt.Fprintf(out, "%s\n    %q: [", before, field)
	separator := "\n      "
	for _, item := range prefetched(items) {
		out.Write(appendItem(append(out.AvailableBuffer(), separator...), item))
		separator = ",\n      "
	}
	out.WriteString("\n    ]")
}

// WriteText writes a line for each thing drawn: what it is, its number and its
// value, with tabs between. Names are written by [AppendCell].
func (r Result) WriteText(w io.Writer) error {
	out := bufio.NewWriterSize(w, 1<<16)
	name := AppendCell
	writeLines(out, "winner", r.Winners, name)
	writeLines(out, "alternate", r.Alternates, name)
	writeLines(out, "sample", r.Sample, name)
	writeLines(out, "place", r.Order, name)
	writeLines(out, "integer", r.Integers, appendInteger)
	writeLines(out, "drum", r.Drums, func(b []byte, numbers []int64) []byte { return appendIntegers(b, numbers, " ") })
	writeLines(out, "bonus", r.Bonus, appendInteger)
	writeLines(out, "match", r.Bracket, func(b []byte, m Match) []byte {
		b = name(b, m[0])
		if m[1] == "" {
			return append(b, "\tbye"...)
		}
		return name(append(b, "\tv\t"...), m[1])
	})
	return out.Flush()
}

// AppendCell adds a name to a line with tabs. One that a spreadsheet would run as a formula, or take the quotes off,
// gets a space before it. No name begins with a space of its own.
func AppendCell(b []byte, name string) []byte {
	if name != "" && strings.IndexByte(`=+@-"`, name[0]) >= 0 {
		b = append(b, ' ')
	}
	return append(b, name...)
}

func writeLines[T any](out *bufio.Writer, kind string, items []T, appendItem func([]byte, T) []byte) {
	for i, item := range prefetched(items) {
		b := appendInteger(append(append(out.AvailableBuffer(), kind...), '\t'), int64(i+1))
		out.Write(append(appendItem(append(b, '\t'), item), '\n'))
	}
}

// prefetched is slices.All, but reads names a batch ahead. Those of a long
// result lie all over the list, and waiting for each in turn takes seconds.
func prefetched[T any](items []T) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for i, item := range items {
			if i%batch == 0 {
				switch ahead := any(items[i:min(i+batch, len(items))]).(type) {
				case []string:
					touch(ahead)
				case []Match:
					for k := range ahead {
						touch(ahead[k][:])
					}
				}
			}
			if !yield(i, item) {
				return
			}
		}
	}
}

// touch brings both ends of each name into the cache. If it were inlined, the
// compiler would see that its sum is not used, and drop the reads.
//
//go:noinline
func touch(names []string) (sum byte) {
	for _, name := range names {
		if name != "" {
			sum += name[0] + name[len(name)-1]
		}
	}
	return sum
}

func appendInteger(b []byte, x int64) []byte { return strconv.AppendInt(b, x, 10) }

func appendIntegers(b []byte, numbers []int64, between string) []byte {
	for i, x := range numbers {
		if i > 0 {
			b = append(b, between...)
		}
		b = appendInteger(b, x)
	}
	return b
}

// appendName quotes a printable name, which needs just two escapes.
func appendName(b []byte, name string) []byte {
	b = append(b, '"')
	if strings.IndexByte(name, '"') < 0 && strings.IndexByte(name, '\\') < 0 {
		return append(append(b, name...), '"')
	}
	for _, c := range []byte(name) {
		if c == '"' || c == '\\' {
			b = append(b, '\\')
		}
		b = append(b, c)
	}
	return append(b, '"')
}

func appendMatch(b []byte, m Match) []byte {
	b = appendName(append(b, '['), m[0])
	if m[1] == "" {
		return append(b, ", null]"...)
	}
	return append(appendName(append(b, ", "...), m[1]), ']')
}

// A counter is a writer that counts what passes through it.
type counter struct {
	io.Writer
	bytes int64
}

func (c *counter) Write(b []byte) (int, error) {
	n, err := c.Writer.Write(b)
	c.bytes += int64(n)
	return n, err
}
