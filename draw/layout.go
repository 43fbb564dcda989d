package draw

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"tallyglass.example/tallyglass/beacon"
)

// A Format says whether a file of entrants is a table.
type Format string

// The formats.
const (
	Text Format = "text" // a name on each line
	CSV  Format = "csv"  // a header line, and then a record for each entrant
)

// Windows1252 is the one encoding that a list may have besides UTF-8.
const Windows1252 = "windows-1252"

const maxNameColumns = 4

// A Layout says how a file of entrants is read. A plan binds it, so a checker
// never guesses. Each field but the first is left empty for its default.
type Layout struct {
	Format       Format   `json:"format"`
	Encoding     string   `json:"encoding,omitempty"`      // Windows1252, in place of UTF-8
	Separator    string   `json:"separator,omitempty"`     // ";", "|" or a tab, in place of a comma
	NameColumns  []string `json:"name_columns,omitempty"`  // titles, in place of "name"; their fields are joined
	WeightColumn string   `json:"weight_column,omitempty"` // a title, in place of "weight"

	// Source is a hash of the file that the list was imported from, if that holds more than the list.
	// It plays no part in reading a list.
	Source beacon.Hash `json:"source,omitzero"`
	// Reading says how that file was imported, in words that package importer knows. It plays no part here either.
	Reading string `json:"reading,omitempty"`
}

var separatorNames = map[string]string{"": "commas", ";": "semicolons", "|": "bars", "\t": "tabs"}

func (l Layout) check() error {
	switch {
	case l.Format != Text && l.Format != CSV:
		return fmt.Errorf("a list's format is %q or %q, not %q", Text, CSV, l.Format)
	case l.Encoding != "" && l.Encoding != Windows1252:
		return fmt.Errorf("a list that is not in UTF-8 must be in %s, not in %.40q", Windows1252, l.Encoding)
	case l.Format == Text && (l.Separator != "" || len(l.chosenTitles()) > 0):
		return errors.New("a text list has no separator and no columns")
	case separatorNames[l.Separator] == "":
		return fmt.Errorf("a separator other than the comma is a semicolon, a bar or a tab, not %.40q", l.Separator)
	case len(l.NameColumns) > maxNameColumns:
		return fmt.Errorf("a name is joined from at most %d columns", maxNameColumns)
	case printable([]byte(l.Reading)) != nil:
		return errors.New("what it says of its file's reading is not printable")
	}
	for _, title := range l.chosenTitles() {
		if printable([]byte(title)) != nil || columnTitle(title) == "" {
			return fmt.Errorf("%.40q cannot be the title of a column", title)
		}
	}
	return nil
}

func (l Layout) chosenTitles() []string {
	if l.WeightColumn == "" {
		return l.NameColumns
	}
	return append(slices.Clone(l.NameColumns), l.WeightColumn)
}

func (l Layout) equal(other Layout) bool {
	return l.Format == other.Format && l.Encoding == other.Encoding && l.Separator == other.Separator &&
		slices.Equal(l.NameColumns, other.NameColumns) && l.WeightColumn == other.WeightColumn
}

const byteOrderMark = "\ufeff"

// skipByteOrderMark refuses a mark that says that the file is in another encoding.
func skipByteOrderMark(in *bufio.Reader, encoding string) error {
	peeked, err := in.Peek(len(byteOrderMark))
	switch start := string(peeked); {
	case err != nil && err != io.EOF:
		return err
	case strings.HasPrefix(start, "\xff\xfe") || strings.HasPrefix(start, "\xfe\xff"):
		return &LineError{1, errors.New(`the file is in UTF-16; save it as "CSV UTF-8", or as text in UTF-8`)}
	case start == byteOrderMark && encoding != "":
		return &LineError{1, fmt.Errorf("its byte order mark says that the file is in UTF-8, not in %s", encoding)}
	case start == byteOrderMark:
		_, _ = in.Discard(len(byteOrderMark)) // they were just seen
	}
	return nil
}

// windows1252 has the characters of the bytes 0x80 to 0x9F. Every other byte is its own code point.
var windows1252 = []rune("€\u0081‚ƒ„…†‡ˆ‰Š‹Œ\u008dŽ\u008f\u0090‘’“”•–—˜™š›œ\u009džŸ")

func appendFromWindows1252(b, line []byte) []byte {
	for _, c := range line {
		r := rune(c)
		if 0x80 <= c && c < 0xA0 {
			r = windows1252[c-0x80]
		}
		b = utf8.AppendRune(b, r)
	}
	return b
}

// Description says in words how the list was read.
func (l *List) Description() string {
	encoding := "UTF-8"
	if l.summary.Encoding == Windows1252 {
		encoding = "Windows-1252"
	}
	if l.summary.Format == Text {
		return fmt.Sprintf("text in %s, with a name on each line and one ticket each", encoding)
	}
	tickets := "one ticket each"
	if l.titles.weight != "" {
		tickets = `tickets from "` + l.titles.weight + `"`
	}
	return fmt.Sprintf(`a table in %s, with %s between its columns, names from "%s" and %s`,
		encoding, separatorNames[l.summary.Separator], strings.Join(l.titles.names, `" + "`), tickets)
}
