package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
)

// listFlags say how "draw commit" reads the entrants. The other steps go by the plan.
type listFlags struct {
	path, format, encoding, separator, weightColumn string
	nameColumns                                     []string
}

var (
	tableFlags  = []string{"separator", "name-column", "weight-column"}
	layoutFlags = append([]string{"format", "encoding"}, tableFlags...)

	// These give what a draw.Layout holds for each value of a flag.
	encodings  = map[string]string{"utf-8": "", draw.Windows1252: draw.Windows1252}
	separators = map[string]string{",": "", ";": ";", "|": "|", "tab": "\t"}
)

func (f *listFlags) addFlags(cmd *cobra.Command) {
	addListFlags(cmd, &f.path)
	flags := cmd.Flags()
	flags.StringVar(&f.format, "format", "", "  read it as `text` or csv (default: csv if its name ends in .csv or .tsv)")
	flags.StringVar(&f.encoding, "encoding", "", "  in `utf-8` or windows-1252 (default: guessed)")
	flags.StringVar(&f.separator, "separator", "", "  with this `SIGN` between columns: , ; | or tab (default: guessed)")
	flags.StringArrayVar(&f.nameColumns, "name-column", nil,
		"  take names from the column with this `TITLE`; repeat it to join first and last names (default \"name\")")
	flags.StringVar(&f.weightColumn, "weight-column", "",
		"  and tickets from the one with this `TITLE` (default \"weight\", if there is one)")
}

func (f *listFlags) read(given func(flag string) bool) (*draw.List, error) {
	if f.path == "" {
		return nil, errNoList
	}
	file, err := os.Open(f.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var in io.ReadSeeker = file
	if _, err := file.Seek(0, io.SeekCurrent); err != nil { // it is read twice, which a pipe does not allow
		data, err := io.ReadAll(file)
		if err != nil {
			return nil, err
		}
		in = bytes.NewReader(data)
	}
	layout, err := f.layout(in, given)
	if err != nil {
		return nil, err
	}
	if _, err := in.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	switch list, err := readList(in, f.path, layout); {
	case given("bets") && err == nil && !strings.ContainsAny(list.Name(0), "0123456789"):
		return nil, fmt.Errorf("%s starts with a header; remove it, since every line counts as a bet", f.path)
	case given("bets"):
		return list, err
	case errors.Is(err, draw.ErrHeader):
		return nil, fmt.Errorf("%w; give --format csv, or remove that line", err)
	case errors.Is(err, draw.ErrColumns):
		return nil, fmt.Errorf("%w; choose among them with --name-column and --weight-column", err)
	case err == nil && list.LooksLikeTable() && !given("format"):
		return nil, fmt.Errorf(`%s looks like a table, with %q as its first line; if it is one, start it with a header `+
			`such as name,weight and give --format csv; if every whole line is an entrant, give --format text`,
			f.path, list.Name(0))
	case err != nil:
		return nil, err
	case sumRow.MatchString(list.Name(list.Len() - 1)):
		return nil, fmt.Errorf("%s ends with %q, which is a sum and no entrant; remove it", f.path, list.Name(list.Len()-1))
	default:
		return list, nil
	}
}

// These are guesses for organisers, which the page makes too, and no rules of a draw.
var (
	sumRow       = regexp.MustCompile(`(?i)^((grand )?total\W*\d*|\(\d+ rows\))$`)
	ticketsTitle = regexp.MustCompile(`(?i)^(number of )?(tickets|entries|chances)$`)
)

// layout guesses whatever the flags leave open.
func (f *listFlags) layout(in io.Reader, given func(flag string) bool) (draw.Layout, error) {
	format, extension := draw.Text, strings.ToLower(filepath.Ext(f.path))
	if given("format") {
		format = draw.Format(f.format)
	} else if (!given("bets") && (extension == ".csv" || extension == ".tsv")) || slices.ContainsFunc(tableFlags, given) {
		format = draw.CSV
	}
	layout, err := draw.GuessLayout(in, format)
	if err != nil {
		return layout, err
	}
	layout.NameColumns, layout.WeightColumn = f.nameColumns, f.weightColumn
	if given("weight-column") && f.weightColumn == "" {
		return layout, errors.New("--weight-column takes the title of a column")
	}
	if encoding, known := encodings[strings.ToLower(f.encoding)]; known {
		layout.Encoding = encoding
	} else if given("encoding") {
		return layout, fmt.Errorf("--encoding is utf-8 or windows-1252, not %q", f.encoding)
	}
	if separator, known := separators[f.separator]; known {
		layout.Separator = separator
	} else if given("separator") {
		return layout, fmt.Errorf(`--separator is ",", ";", "|" or "tab", not %q`, f.separator)
	}
	return layout, nil
}
