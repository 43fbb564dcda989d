package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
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

// read returns the list, and any signs that it was misread.
func (f *listFlags) read(given func(flag string) bool) (*draw.List, []doubt, error) {
	if f.path == "" {
		return nil, nil, errNoList
	}
	file, err := os.Open(f.path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	var in io.ReadSeeker = file
	if _, err := file.Seek(0, io.SeekCurrent); err != nil { // it is read twice, which a pipe does not allow
		data, err := io.ReadAll(file)
		if err != nil {
			return nil, nil, err
		}
		in = bytes.NewReader(data)
	}
	layout, err := f.layout(in, given)
	if err != nil {
		return nil, nil, err
	}
	if _, err := in.Seek(0, io.SeekStart); err != nil {
		return nil, nil, err
	}
	switch list, err := readList(in, f.path, layout); {
	case given("bets") && err == nil && !strings.ContainsAny(list.Name(0), "0123456789"):
		return nil, nil, fmt.Errorf("%s starts with a header; remove it, since every line counts as a bet", f.path)
	case given("bets"):
		return list, nil, err
	case errors.Is(err, draw.ErrHeader):
		return nil, nil, fmt.Errorf("%w; give --format csv, or remove that line", err)
	case errors.Is(err, draw.ErrColumns):
		return nil, nil, fmt.Errorf("%w; choose among them with --name-column and --weight-column, "+
			"or add a header if that line is an entrant", err)
	case err != nil:
		return nil, nil, err
	default:
		return list, doubtsAbout(list, layout, given), nil
	}
}

// acceptList reads the list, and returns it once the organiser has had the chance to see a misreading. With nobody
// to ask, it refuses a list that is in doubt. It comes before the plan, whose times would pass during the question.
func (f *commitFlags) acceptList(ctx context.Context, stderr io.Writer) (*draw.List, error) {
	list, doubts, err := f.list.read(f.given)
	switch {
	case err != nil:
		return nil, err
	case f.yes || f.dryRun:
		describeDoubts(stderr, doubts)
		return list, nil
	case len(doubts) == 0 && f.unregistered: // nothing is final until the organiser publishes the hash
		return list, nil
	case isTerminal(os.Stdin) && isTerminal(stderr):
		return list, askAbout(ctx, list, doubts, stderr)
	case len(doubts) > 0:
		describeDoubts(stderr, doubts[1:])
		return nil, fmt.Errorf("%s: %s; to take the list as it is, give --yes", f.list.path, doubts[0].text)
	}
	return list, nil
}

func describeDoubts(w io.Writer, doubts []doubt) {
	for _, d := range doubts {
		fmt.Fprintf(w, "Warning: %s.\n", d.text)
	}
}

// askAbout shows how a list was read, and fails unless the organiser says that this is right.
func askAbout(ctx context.Context, list *draw.List, doubts []doubt, stderr io.Writer) error {
	fmt.Fprintf(stderr, "list      %d entries, with %d tickets in all\nread as   %s\n",
		list.Len(), ticketsIn(list), list.Description())
	if others := list.OtherColumns(); len(others) > 0 {
		fmt.Fprintf(stderr, "unused    the columns %q\n", others)
	}
	describeEnds(stderr, list)
	describeDoubts(stderr, doubts)
	fmt.Fprintln(stderr, "\nOnce a plan is registered or published, its list cannot be mended.")
	agreed := make(chan bool, 1)
	go func() {
		lines, answer := bufio.NewScanner(os.Stdin), ""
		for answer != "yes" && answer != "no" { // a line that was pasted with the command is no answer
			fmt.Fprint(stderr, "Was the list read rightly? Type yes or no: ")
			if !lines.Scan() {
				break
			}
			answer = strings.ToLower(strings.TrimSpace(lines.Text()))
		}
		agreed <- answer == "yes"
	}()
	var yes bool
	select {
	case yes = <-agreed:
	case <-ctx.Done():
	}
	fmt.Fprintln(stderr)
	if !yes {
		return errors.New("nothing was written or sent")
	}
	return nil
}

// describeEnds shows the first and last entrants, by which an organiser can see that a list was misread.
func describeEnds(w io.Writer, list *draw.List) {
	fmt.Fprintf(w, "first     %q\nlast      %q\n", list.Name(0), list.Name(list.Len()-1))
}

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
