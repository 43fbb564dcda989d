package draw

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

// columns reads CSV lines. encoding/csv would not do: which files are accepted
// decides who wins, so it has to be a rule that any language can repeat.
type columns struct {
	count        int // 0 until the header is read
	name, weight int // the places of these columns
	weighted     bool
	fields       [][]byte // of the last line
}

func (c *columns) readHeader(line []byte) (ignored []string, err error) {
	if err := c.cut(line); err != nil {
		return nil, err
	}
	names, weights := 0, 0
	for i, field := range c.fields {
		switch string(lowerASCII(field)) {
		case "name":
			c.name, names = i, names+1
		case "weight":
			c.weight, weights = i, weights+1
		default:
			ignored = append(ignored, string(field))
		}
	}
	if names != 1 || weights > 1 {
		return nil, errors.New(`a CSV file starts with a header that has one "name" column and at most one "weight" column, such as: name,weight`)
	}
	c.count, c.weighted = len(c.fields), weights == 1
	return ignored, nil
}

func (c *columns) readRecord(line []byte) (name []byte, weight uint64, err error) {
	if err := c.cut(line); err != nil {
		return nil, 0, err
	}
	if len(c.fields) != c.count {
		return nil, 0, fmt.Errorf("it has %d fields, and the header has %d", len(c.fields), c.count)
	}
	if !c.weighted {
		return c.fields[c.name], 1, nil
	}
	text := c.fields[c.weight]
	if weight, err = strconv.ParseUint(string(text), 10, 53); err != nil || text[0] == '0' {
		return nil, 0, fmt.Errorf("a weight is a whole number from 1 to %d, not %.40q", uint64(maxNumber), text)
	}
	return c.fields[c.name], weight, nil
}

// cut sets c.fields to those of a line, which it overwrites.
func (c *columns) cut(line []byte) (err error) {
	c.fields = c.fields[:0]
	for more := true; more; {
		var field []byte
		if line = trim(line); len(line) > 0 && line[0] == '"' {
			if field, line, err = unquote(line[1:]); err != nil {
				return err
			}
			var stray []byte
			if stray, line, more = bytes.Cut(line, []byte(",")); len(trim(stray)) > 0 {
				return errors.New("there is text after a closing quote")
			}
		} else {
			field, line, more = bytes.Cut(line, []byte(","))
		}
		c.fields = append(c.fields, trim(field))
	}
	return nil
}

// unquote reads up to the closing quote. It overwrites what it has read.
func unquote(line []byte) (field, rest []byte, err error) {
	field = line[:0]
	for i := 0; i < len(line); i++ {
		if line[i] == '"' {
			if i++; i == len(line) || line[i] != '"' {
				return field, line[i:], nil
			}
		}
		field = append(field, line[i])
	}
	return nil, nil, errors.New("a quote is not closed on this line")
}

func lowerASCII(text []byte) []byte {
	lower := bytes.Clone(text)
	for i, b := range lower {
		if 'A' <= b && b <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return lower
}
