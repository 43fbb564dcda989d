package draw

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/strictjson"
)

func malformed(what string, why any) error {
	return fmt.Errorf("%w %s: %v", beacon.ErrMalformed, what, why)
}

func invalid(what string, why error) error {
	return fmt.Errorf("%w %s: %w", beacon.ErrInvalid, what, why)
}

func parse(what string, data []byte, v any) error {
	if err := strictjson.Unmarshal(data, v); err != nil {
		return malformed(what, err)
	}
	return nil
}

// render writes a document for people to read as well.
func render(v any) []byte {
	var b bytes.Buffer
	e := json.NewEncoder(&b)
	e.SetEscapeHTML(false)
	e.SetIndent("", "  ")
	if err := e.Encode(v); err != nil {
		panic(err) // only this package's own types come here
	}
	return b.Bytes()
}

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
	writeArray(out, "", "integers", r.Result.Integers, func(b []byte, x int64) []byte { return strconv.AppendInt(b, x, 10) })
	fmt.Fprintf(out, "\n  },\n  \"round\": %s,\n  \"info\": %s\n}\n", bytes.TrimSpace(r.Round.JSON()), bytes.TrimSpace(r.Chain.Info()))
	err := out.Flush()
	return counted.bytes, err
}

func writeArray[T any](out *bufio.Writer, before, field string, items []T, appendItem func([]byte, T) []byte) {
	if len(items) == 0 {
		return
	}
	fmt.Fprintf(out, "%s\n    %q: [", before, field)
	separator := "\n      "
	for _, item := range items {
		out.Write(appendItem(append(out.AvailableBuffer(), separator...), item))
		separator = ",\n      "
	}
	out.WriteString("\n    ]")
}

// appendName quotes a printable name, which needs just two escapes.
func appendName(b []byte, name string) []byte {
	b = append(b, '"')
	for _, c := range []byte(name) {
		if c == '"' || c == '\\' {
			b = append(b, '\\')
		}
		b = append(b, c)
	}
	return append(b, '"')
}

func appendMatch(b []byte, m Match) []byte {
	if b = appendName(append(b, '['), m[0]); m[1] == "" {
		return append(b, ", null]"...)
	}
	return append(appendName(append(b, ", "...), m[1]), ']')
}

type counter struct {
	io.Writer
	bytes int64
}

func (c *counter) Write(b []byte) (int, error) {
	n, err := c.Writer.Write(b)
	c.bytes += int64(n)
	return n, err
}

func (r *Receipt) isExactly(data []byte) bool {
	rest := remainder(data)
	_, err := r.WriteTo(&rest)
	return err == nil && len(rest) == 0
}

// A remainder is the bytes that are expected to be written next.
type remainder []byte

func (r *remainder) Write(b []byte) (int, error) {
	rest, ok := bytes.CutPrefix(*r, b)
	if !ok {
		return 0, errors.New("other bytes were expected")
	}
	*r = rest
	return len(b), nil
}
