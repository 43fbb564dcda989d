package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const namesSeparator = "it names the separator"

var (
	encodings  = strings.Fields("windows-1252 windows-1250 windows-1251 macintosh shift_jis gb18030 big5 euc-kr")
	separators = []string{"\t", ";", ",", "|"}

	markup = regexp.MustCompile(`(?i)^(\{\\rtf|%PDF|<\?xml|<!doctype|<html)`)
	quoted = regexp.MustCompile(`"[^"]*"`)
	// A spreadsheet quotes a cell that has a line break, also when it copies a single column.
	brokenCell = regexp.MustCompile(`(?m)^"[^"\n]*(""[^"\n]*)*\n([^"]|"")*"$`)
	declaring  = regexp.MustCompile(`(?i)^"?sep=([\t;,|])"?[\t;,|]*\n`)
)

func decode(data []byte, label string) (string, error) {
	encoding, err := htmlindex.Get(label)
	if err != nil {
		return "", fmt.Errorf("there is no encoding %.40q", label)
	}
	if encoding != unicode.UTF8 || !utf8.Valid(data) {
		data, _, err = transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), data)
		data = bytes.ToValidUTF8(data, []byte("\ufffd"))
	} else {
		data = bytes.TrimPrefix(data, []byte("\ufeff"))
	}
	return strings.ReplaceAll(strings.ReplaceAll(string(data), "\r\n", "\n"), "\r", "\n"), err
}

// firstLines returns no more than so many.
func firstLines(most int, text string) []string {
	return first(most, strings.SplitN(text, "\n", most+1))
}

// readText gives no rows if the organiser has yet to name the encoding.
func (r *reading) readText(data []byte, isTable bool) ([]row, error) {
	text, err := decode(data, cmp.Or(r.Encoding, "utf-8"))
	if err != nil {
		return nil, err
	} else if strings.Contains(text, "\x00") || markup.MatchString(text) {
		return nil, errors.New(`this is no plain text and no .xlsx workbook; ` +
			`save it as "CSV UTF-8", or as .xlsx with no password`)
	}
	isUTF16 := bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff"))
	if r.Encoding == "" && !isUTF16 && !utf8.Valid(data) {
		r.askEncoding(data, text)
		return nil, nil
	}
	text = strings.TrimPrefix(text, "\ufeff")
	separator := r.Separator
	if declared := declaring.FindStringSubmatch(text); declared != nil {
		r.leave(row{1, []string{strings.TrimSpace(declared[0])}}, "title", namesSeparator)
		text, separator = text[len(declared[0])-1:], cmp.Or(separator, declared[1])
	}
	if separator == "" {
		separator = r.separatorOf(text, isTable)
		if separator == None && len(r.Doubts) == 0 && !r.asksLess && hasBrokenCell(text) {
			separator = "\t"
		}
	}
	r.Reading.Separator = separator
	cells := strings.Count(text, "\n")
	switch {
	case separator != None && !slices.Contains(separators, separator):
		return nil, errors.New("a separator is a comma, a semicolon, a bar or a tab")
	case cells > maxCells, separator != None && cells+strings.Count(text, separator) > maxCells:
		return nil, errTooManyCells
	case separator != None:
		return r.records(unpadded(text, separator), separator, cells+1)
	}
	lines, rows := strings.Split(text, "\n"), make([]row, 0, cells+1)
	for i := range lines {
		rows = appendRow(rows, i+1, lines[i:i+1])
	}
	return rows, nil
}

func hasBrokenCell(text string) bool {
	return strings.Contains(text, `"`) && brokenCell.MatchString(text)
}

func (r *reading) askEncoding(data []byte, text string) {
	before, _, _ := strings.Cut(text, "\ufffd")
	number := strings.Count(before, "\n") + 1
	options := each(encodings, func(encoding string) Option {
		start, _ := decode(first(1<<20, data), encoding) // the label is known
		shown := row{cells: firstLines(number, start)}.cell(number - 1)
		return Option{fmt.Sprintf("%s: %.40q", encoding, shown), Answers{Encoding: encoding}}
	})
	const why = `row %d is not in UTF-8, so name the file's encoding, or save it as "CSV UTF-8"`
	r.ask("encoding", fmt.Sprintf(why, number), []int{number}, options...)
}

// appendRow tidies the cells in place, and skips an empty row.
func appendRow(rows []row, number int, cells []string) []row {
	for i, cell := range cells {
		cells[i] = Tidy(cell)
	}
	return appendTidy(rows, number, cells)
}

func appendTidy(rows []row, number int, cells []string) []row {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	if len(cells) == 0 {
		return rows
	}
	return append(rows, row{number, cells})
}

// separatorOf returns the sign that most of the first lines have outside quotes. In a file that is no table
// by its name, it asks.
func (r *reading) separatorOf(text string, isTable bool) string {
	start := firstLines(100, text)
	lines := strings.Split(quoted.ReplaceAllString(strings.Join(start, "\n"), ""), "\n")
	lines = filter(lines, func(line string) bool { return Tidy(line) != "" })
	linesWith := func(sign string) int {
		return count(lines, func(line string) bool { return strings.Contains(strings.TrimSpace(line), sign) })
	}
	best := slices.MaxFunc(separators, func(a, b string) int { return linesWith(a) - linesWith(b) })
	if linesWith(best) == 0 && isTable {
		return r.unlessCounted(text, ",")
	} else if linesWith(best) == 0 {
		return r.unlessCounted(text, None)
	}
	cut := each(start, func(line string) []string {
		return each(strings.Split(strings.ReplaceAll(line, `"`, ""), best), Tidy)
	})
	isHeader := func(cells []string) bool { return len(cells) > 1 && slices.ContainsFunc(cells, isTitle) }
	if isTable || best == "\t" || slices.ContainsFunc(first(nearTop, cut), isHeader) {
		return best
	}
	at := slices.IndexFunc(cut, func(cells []string) bool { return len(cells) > 1 && isDigits(cells[len(cells)-1]) })
	if at < 0 && 2*linesWith(best) <= len(lines) {
		return r.unlessCounted(text, None)
	} else if at < 0 {
		at = slices.IndexFunc(cut, func(cells []string) bool { return len(cells) > 1 })
	}
	return r.askSeparator(row{at + 1, start[at : at+1]}, best)
}

// unlessCounted returns the separator that the first lines suggest, but asks if any line ends in another and a number.
func (r *reading) unlessCounted(text, separator string) string {
	number := 0
	for line := range strings.SplitSeq(text, "\n") {
		number++
		line = strings.TrimRight(line, " ")
		start := strings.TrimRightFunc(line, isDigit)
		before := strings.TrimRight(start, " ")
		if r.former || start == line || len(before) < 2 {
			continue
		} else if sign := before[len(before)-1:]; sign != separator && slices.Contains(separators, sign) {
			return r.askSeparator(row{number, []string{line}}, sign)
		}
	}
	return separator
}

func (r *reading) askSeparator(w row, sign string) string {
	r.ask("separator", fmt.Sprintf("%v: it may be one name, or a row of a table", w), []int{w.number},
		Option{"each whole line is a name", Answers{Separator: None}},
		Option{fmt.Sprintf("%q stands between columns", sign), Answers{Separator: sign}})
	return None
}

// unpadded takes away spaces beside quotes, which people type and the standard does not allow.
func unpadded(text, sign string) string {
	if strings.Contains(text, sign+` "`) {
		text = regexp.MustCompile(`([`+sign+`]) +("[^"])`).ReplaceAllString(text, "$1$2")
	}
	if strings.Contains(text, `" `) {
		text = regexp.MustCompile(`([^"]") +([`+sign+`\n]|$)`).ReplaceAllString(text, "$1$2")
	}
	return text
}

// isJoined finds the rows that two stray quotes, such as ditto marks, have made one.
func (r *reading) isJoined(cells []string, separator string) bool {
	if !slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		return false
	}
	lines := strings.Split(strings.Join(cells, separator), "\n")
	isRow := func(line string) bool { return strings.Count(line, separator) == len(cells)-1 }
	isLong := len(lines)+len(cells) > 3
	if r.former {
		return isLong && count(lines, isRow) == len(lines)
	}
	isBetweenDittos := func(cell string) bool { // each of which was all of its cell
		cell = strings.Trim(cell, " ")
		return strings.Contains(cell, "\n") && strings.Contains(cell, separator) &&
			strings.Contains(separator+"\n", cell[:1]) && strings.Contains(separator+"\n", cell[len(cell)-1:])
	}
	return slices.ContainsFunc(cells, isBetweenDittos) ||
		(isLong && (count(lines, isRow) >= 2 || slices.ContainsFunc(lines[1:len(lines)-1], isRow)))
}

func (r *reading) records(text, separator string, most int) ([]row, error) {
	rows, in := make([]row, 0, most), bufio.NewReader(nil)
	open := func(at int, isLazy bool) *csv.Reader {
		in.Reset(strings.NewReader(text[at:]))
		reader := csv.NewReader(in)
		reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes, reader.ReuseRecord = rune(separator[0]), -1, isLazy, true
		return reader
	}
	reader, base := open(0, false), 0
	var spare []string // many rows' cells are allocated at once
	for number, at := 1, 0; ; number++ {
		for ; strings.HasPrefix(text[at:], "\n"); at++ { // the library skips empty lines
			number++
		}
		cells, err := reader.Read()
		end := base + int(reader.InputOffset())
		// A quote inside a cell is a letter. Reading all of a file so would let a quote that is not closed swallow rows.
		if errors.Is(err, csv.ErrBareQuote) {
			reader = open(at, true)
			cells, err = reader.Read()
			end = at + int(reader.InputOffset())
			if slices.ContainsFunc(cells, func(cell string) bool {
				return strings.Contains(cell, "\n") && !strings.Contains(text[at:end], strings.ReplaceAll(cell, `"`, `""`)+`"`)
			}) {
				err = csv.ErrQuote
			}
			reader, base = open(end, false), end
		}
		if err == io.EOF {
			return rows, nil
		} else if err != nil {
			return nil, fmt.Errorf("row %d: a quote is not closed, or text follows it", number)
		}
		if r.isJoined(cells, separator) {
			r.joined[number] = true
		}
		if len(cells) > len(spare) {
			spare = make([]string, len(cells)+1000)
		}
		kept := spare[:copy(spare, cells):len(cells)]
		rows, spare, at = appendRow(rows, number, kept), spare[len(cells):], end
	}
}
