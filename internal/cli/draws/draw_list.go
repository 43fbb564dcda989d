package draws

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
	"tallyglass.example/tallyglass/internal/cli"
)

// listFlags name an organiser's file, and answer the questions about it.
type listFlags struct {
	path, format, header string
	answers              importer.Answers
}

var (
	tableFlags  = []string{"separator", "header", "name-column", "weight-column", "seed-column", "decimal-mark", "repeats"}
	answerFlags = append([]string{"format", "encoding", "sheet", "keep-row", "drop-row", "doubtful-rows"}, tableFlags...)
)

func (f *listFlags) addFlags(cmd *cobra.Command) {
	flags, a := cmd.Flags(), &f.answers
	flags.StringVar(&f.path, "entrants", "", "the `FILE` of entrants")
	flags.StringVar(&f.path, "bets", "", "or, for a draw of numbers, the `FILE` with a ticket and its bet on each line")
	cmd.MarkFlagsMutuallyExclusive("entrants", "bets")
	flags.StringVar(&f.format, "format", "", "  read it as `text`, with a name on each whole line, or as csv")
	flags.StringVar(&a.Encoding, "encoding", "", "  in this `ENCODING`, such as windows-1252 (default: utf-8)")
	flags.StringVar(&a.Separator, "separator", "", "  with this `SIGN` between columns: , ; | or tab")
	flags.StringVar(&a.Sheet, "sheet", "", "  from the workbook's sheet with this `NAME`")
	flags.StringVar(&f.header, "header", "", "  with the columns' titles in this `ROW`, or none")
	flags.StringArrayVar(&a.Names, "name-column", nil,
		"  take names from this `COLUMN`, by title or number; repeat it to join first and last names")
	flags.StringVar(&a.Tickets, "weight-column", "",
		"  and tickets from this `COLUMN`, or in-name as in \"Ann x3\", or none")
	flags.StringVar(&a.Seed, "seed-column", "", "  and a bracket's seeds from this `COLUMN`, or none")
	flags.StringVar(&a.Decimal, "decimal-mark", "", "  in whose numbers this `SIGN` begins the fraction: . or ,")
	flags.StringVar(&a.Repeats, "repeats", "",
		"  `add` the tickets of a name on several rows, count it once, or hold apart names that differ in case")
	flags.IntSliceVar(&a.Keep, "keep-row", nil, "  keep these `ROWS`, which are in doubt")
	flags.IntSliceVar(&a.Drop, "drop-row", nil, "  leave out these `ROWS`")
	flags.StringVar(&a.Rest, "doubtful-rows", "", "  and `keep` or drop every other row that is in doubt")
}

// addQuietFlags is for the steps after "commit", which seldom need an answer, since a plan states them.
func (f *listFlags) addQuietFlags(cmd *cobra.Command) {
	f.addFlags(cmd)
	for _, name := range answerFlags {
		cmd.Flags().Lookup(name).Hidden = true
	}
}

func (f *listFlags) answered() (importer.Answers, error) {
	a := f.answers
	if a.Separator == "tab" {
		a.Separator = "\t"
	}
	if f.format == string(draw.Text) {
		a.Separator = importer.None
	} else if f.format != "" && f.format != string(draw.CSV) {
		return a, fmt.Errorf("--format is text or csv, not %q", f.format)
	}
	if row, err := strconv.Atoi(f.header); err == nil || f.header == importer.None {
		a.Header = &row
	} else if f.header != "" {
		return a, fmt.Errorf("--header takes the number of a row, or none, not %q", f.header)
	}
	return a, nil
}

// flagsFor spells an option's answer as the command line has it.
func flagsFor(a importer.Answers) string {
	var words []string
	add := func(flag, value string) {
		if strings.ContainsAny(value, " ;|'\"$&()<>*?#`\\") {
			value = "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
		}
		if value != "" {
			words = append(words, "--"+flag, value)
		}
	}
	if a.Separator == importer.None {
		return "--format text"
	} else if a.Header != nil && *a.Header == 0 {
		return "--header none"
	} else if a.Header != nil {
		add("header", strconv.Itoa(*a.Header))
	}
	for flag, value := range map[string]string{
		"encoding": a.Encoding, "separator": a.Separator, "sheet": a.Sheet, "weight-column": a.Tickets,
		"seed-column": a.Seed, "decimal-mark": a.Decimal, "repeats": a.Repeats,
	} {
		add(flag, value)
	}
	for _, column := range a.Names {
		add("name-column", column)
	}
	for _, row := range a.Keep {
		add("keep-row", strconv.Itoa(row))
	}
	for _, row := range a.Drop {
		add("drop-row", strconv.Itoa(row))
	}
	return strings.Join(words, " ")
}

// source reads a file as far as it takes to see that it is too large to import.
func (f *listFlags) source(file *os.File) (source importer.Source, err error) {
	source.Name = f.path
	if f.format == string(draw.CSV) {
		source.Name += ".csv"
	}
	var data bytes.Buffer
	if info, err := file.Stat(); err == nil {
		data.Grow(int(min(info.Size(), importer.MaxBytes+1)) + bytes.MinRead)
	}
	_, err = data.ReadFrom(io.LimitReader(file, importer.MaxBytes+1))
	source.Data = data.Bytes()
	return source, err
}

// bound reads the list of a plan, which may be nil if it is unreadable. The file is the plain list, or one that
// gives it when it is imported, and then the reading is returned too. The caller must still check the list.
func (f *listFlags) bound(plan *draw.Plan, layout draw.Layout) (*draw.List, *importer.Result, error) {
	if f.path == "" {
		return nil, nil, nil // package draw says so if the plan cannot do without it
	}
	file, err := cli.OpenInput(f.path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	answers, err := f.answered()
	if err != nil {
		return nil, nil, err
	} else if plan == nil || !importer.MayBeImported(plan) {
		list, err := readList(file, f.path, layout)
		return list, nil, err
	}
	source, err := f.source(file)
	if err != nil {
		return nil, nil, err
	}
	list, err := readList(io.MultiReader(bytes.NewReader(source.Data), file), f.path, layout)
	if err == nil && plan.CheckList(list) == nil {
		return list, nil, nil
	}
	reading, imported, why := importer.Find(source, answers, plan)
	const advice = `use the plain list that "draw commit" wrote, or the file that it was given`
	switch {
	case why == nil:
		return imported, reading, nil
	case errors.Is(why, importer.ErrCannotTell):
		err = cli.Pending(fmt.Errorf("%s: %w; %s, with the same flags for its rows and columns", f.path, why, advice))
	case err != nil && !drawsNumbers(plan.Method):
		err = cli.Invalid(fmt.Errorf("%s does not give the plan's list: %w; %s", f.path, why, advice))
	}
	return list, nil, err
}

func readList(f io.Reader, path string, layout draw.Layout) (*draw.List, error) {
	list, err := draw.ReadList(f, layout)
	debug.FreeOSMemory() // so that a huge result does not come on top of what reading needed
	return list, inFile(path, err)
}

// inFile names the file that a line number belongs to.
func inFile(path string, err error) error {
	if errors.As(err, new(*draw.LineError)) {
		return fmt.Errorf("%s, %w", path, err)
	}
	return err
}

// asItIs returns the layout in which a file would be a plain list already. It holds no cell of the file.
func asItIs(a importer.Answers) draw.Layout {
	layout := draw.Layout{Format: draw.CSV}
	if a.Separator == importer.None {
		layout.Format = draw.Text
	} else if a.Separator != "," {
		layout.Separator = a.Separator
	}
	if strings.EqualFold(a.Encoding, draw.Windows1252) {
		layout.Encoding = draw.Windows1252
	}
	return layout
}

// A strictReader reads a file as a plain list.
type strictReader func(draw.Layout) (*draw.List, error)

// readAhead begins to read a file in the layout that its name suggests, on the cores that an import leaves idle.
func readAhead(source importer.Source) strictReader {
	read := func(layout draw.Layout) (*draw.List, error) {
		return draw.ReadList(bytes.NewReader(source.Data), layout)
	}
	likely := draw.Layout{Format: draw.Text}
	if strings.EqualFold(filepath.Ext(source.Name), ".csv") {
		likely.Format = draw.CSV
	}
	ahead := sync.OnceValues(func() (*draw.List, error) { return read(likely) })
	if len(source.Data) <= importer.MaxBytes {
		go ahead()
	}
	return func(layout draw.Layout) (*draw.List, error) {
		if reflect.DeepEqual(layout, likely) {
			return ahead()
		}
		return read(layout)
	}
}

// listOf returns what a plan is to bind. That is the file itself if it is a plain list already, and else
// the plain list, whose bytes are returned too.
func listOf(source importer.Source, read strictReader, r *importer.Result) (list *draw.List, plain []byte, err error) {
	list, err = read(asItIs(r.Reading))
	if errors.Is(err, draw.ErrHeader) && r.Layout.Format == draw.CSV && len(r.LeftOut) == 0 {
		return nil, nil, fmt.Errorf("%w; give --format csv, or remove that line", inFile(source.Name, err))
	}
	at := -1
	differs := func(e importer.Entry) bool {
		at++
		return list.Name(at) != e.Name || list.Weight(at) != e.Weight
	}
	if err == nil && list.Len() == len(r.Entrants) && !slices.ContainsFunc(r.Entrants, differs) {
		return list, nil, nil
	}
	plain = r.File()
	list, err = draw.ReadList(bytes.NewReader(plain), r.Layout)
	return list, plain, err
}
