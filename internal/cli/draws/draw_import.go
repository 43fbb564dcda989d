package draws

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

type importFlags struct {
	list            listFlags
	game            draw.Rules
	drums           []string
	out             string
	bracket, asJSON bool
	eachTicket      bool
}

func drawImportCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import [--out list.csv] FILE",
		Short: "Turn a workbook, a table or names into the plain list that a plan binds",
		Long: `Import reads an .xlsx workbook, a CSV file, or a name on each line, and prints a plain
list with each entrant's name and tickets. "commit" does the same first, by itself.
The FILE - is standard input.

It shows every row that it left out, and every one that is in doubt, such as a sum,
a title or a repeated name. On a terminal it asks about those. With none, it refuses,
and names the flags that answer.

A file may have 128 MiB and 10,000,000 cells. A workbook may have 32 MiB, and 256 MiB
once it is unpacked.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if (len(args) == 1) == (f.list.path != "") {
				return errors.New(`name one file; see "tallyglass draw import --help"`)
			} else if cmd.Flags().Changed("bets") && len(f.drums) == 0 {
				return errors.New(`name the game of these bets with --drum, such as "6 of 49"`)
			} else if len(args) == 1 {
				f.list.path = args[0]
			}
			return f.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	f.list.addFlags(cmd)
	flags.BoolVar(&f.bracket, "bracket", false, "it is for a bracket")
	flags.Uint64Var(&f.game.Seeds, "seeds", 0, "  with `N` seeds")
	flags.StringArrayVar(&f.drums, "drum", nil, "it is of bets on `NUMBERS` such as \"6 of 49\"; repeat it for each drum")
	addLottoFlags(flags, &f.game.Lotto)
	flags.StringVar(&f.out, "out", "", "write the plain list to this `FILE`, which is never overwritten")
	flags.BoolVar(&f.asJSON, "json", false, "print the entrants, the rows left out and the doubts as JSON")
	flags.BoolVar(&f.eachTicket, "each-ticket", false, `give each ticket or ballot a row of its own, such as "North #17"`)
	cmd.MarkFlagsMutuallyExclusive("each-ticket", "json")
	cmd.MarkFlagsMutuallyExclusive("each-ticket", "drum")
	return cmd
}

func (f *importFlags) run(ctx context.Context, stdout, stderr io.Writer) error {
	if f.bracket || f.game.Seeds > 0 {
		f.game.Method = draw.Bracket
	}
	if err := addDrums(&f.game, f.drums); err != nil {
		return err
	}
	if err := checkGame(f.game); err != nil {
		return err
	}
	file, err := cli.OpenInput(f.list.path)
	if err != nil {
		return err
	}
	defer file.Close()
	source, err := f.list.source(file)
	if err != nil {
		return err
	}
	terminal := newTerminal(ctx, stderr)
	if f.asJSON {
		terminal = nil
	}
	r, err := f.list.imported(source, f.game, terminal, false)
	if err != nil {
		return err
	}
	if f.asJSON {
		err = printReading(stdout, r)
	}
	describeImport(stderr, r, f.game)
	switch {
	case err != nil:
	case len(r.Doubts) > 0:
		err = refuseDoubts(stderr, f.list.path, r.Doubts)
	case f.eachTicket && r.Weight() > maxNumbered:
		err = fmt.Errorf("--each-ticket numbers at most %d tickets, and the list has %d; "+
			`give that flag and this file to "draw commit" instead`, maxNumbered, r.Weight())
	case f.out != "":
		err = saveList(f.out, f.plain(r))
	case !f.asJSON:
		_, err = stdout.Write(f.plain(r))
	}
	return err
}

// maxNumbered keeps the numbered list within the cells that an import reads.
const maxNumbered = 4_000_000

func (f *importFlags) plain(r *importer.Result) []byte {
	if !f.eachTicket {
		return r.File()
	}
	numbered := importer.Result{Layout: draw.Layout{Format: draw.CSV}}
	for _, e := range r.Entrants {
		for ticket := range e.Weight {
			name := fmt.Sprintf("%s #%d", e.Name, ticket+1)
			numbered.Entrants = append(numbered.Entrants, importer.Entry{Name: name, Weight: 1})
		}
	}
	return numbered.File()
}

// imported imports a file again and again, for as long as it has doubts and there is a terminal to answer them.
// If the list will be final, the organiser must then confirm it too.
func (f *listFlags) imported(
	source importer.Source, game draw.Rules, asked *terminal, isFinal bool,
) (*importer.Result, error) {
	answers, err := f.answered()
	for err == nil {
		var r *importer.Result
		r, err = importer.Import(source, answers, game)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.path, err)
		} else if (len(r.Doubts) == 0 && !isFinal) || asked == nil {
			return r, nil
		}
		var more []importer.Answers
		if len(r.Doubts) > 0 {
			more, err = asked.answer(r)
		} else {
			more, err = asked.confirm(r, game)
		}
		if err == nil && len(more) == 0 {
			return r, nil
		}
		for _, answer := range more {
			answers = answers.With(answer)
		}
	}
	return nil, err
}

// printReading adds to each option the flags that give its answer.
func printReading(w io.Writer, r *importer.Result) error {
	type option struct {
		importer.Option
		Flags string `json:"flags"`
	}
	type doubt struct {
		importer.Doubt
		Options []option `json:"options"`
	}
	doubts := make([]doubt, len(r.Doubts))
	for i, d := range r.Doubts {
		doubts[i].Doubt = d
		for _, o := range d.Options {
			doubts[i].Options = append(doubts[i].Options, option{o, flagsFor(o.Answer)})
		}
	}
	return json.NewEncoder(w).Encode(struct {
		Doubts []doubt `json:"doubts"`
		*importer.Result
	}{doubts, r})
}

// saveList never overwrites another list, since that may be the only copy of one that a plan binds.
func saveList(path string, plain []byte) error {
	err := durable.CreateWhole(path, plain, 0o600)
	if !errors.Is(err, fs.ErrExist) {
		return err
	} else if held, _ := os.ReadFile(path); !bytes.Equal(held, plain) {
		return fmt.Errorf("%s exists, and is another list; choose another --out", path)
	}
	return durable.Flush(path)
}

// describeImport shows what became of every row that is not simply an entrant, and the ends of the list.
func describeImport(w io.Writer, r *importer.Result, game draw.Rules) {
	describeReading(w, r)
	if n := len(r.Entrants); n > 0 && len(r.Doubts) == 0 {
		fmt.Fprintf(w, "list      %d entries, with %d tickets in all\n", n, r.Weight())
		fmt.Fprintf(w, "first     %q\nlast      %q\n", r.Entrants[0].Name, r.Entrants[n-1].Name)
		describeSeeds(w, min(n, int(game.Seeds)), func(i int) string { return r.Entrants[i].Name })
	}
}

func describeReading(w io.Writer, r *importer.Result) {
	var text strings.Builder // there may be a million lines
	if r.Reading.Sheet != "" {
		fmt.Fprintf(&text, "sheet     %q\n", r.Reading.Sheet)
	}
	if r.Reading.Encoding != "" {
		fmt.Fprintf(&text, "encoding  %q\n", r.Reading.Encoding)
	}
	if r.Reading.Decimal != "" {
		fmt.Fprintf(&text, "decimals  begin at %q\n", r.Reading.Decimal)
	}
	if r.Description != "" && len(r.Doubts) == 0 {
		fmt.Fprintf(&text, "imported  %s\n", r.Description)
	}
	for _, row := range r.LeftOut {
		if len(r.Doubts) == 0 || row.Kind != "header" { // which may be among the doubts
			fmt.Fprintf(&text, "left out  row %d, %.80q: %s\n", row.Row, row.Text, row.Why)
		}
	}
	for _, row := range r.Kept {
		fmt.Fprintf(&text, "counts    row %d, %.80q, though %s\n", row.Row, row.Text, row.Why)
	}
	if len(r.Hidden) > 0 && len(r.Doubts) == 0 {
		fmt.Fprintf(&text, "hidden    a spreadsheet does not show all that counts: %s\n", strings.Join(r.Hidden, ", "))
	}
	fmt.Fprint(w, text.String())
}

func describeSeeds(w io.Writer, seeds int, name func(position int) string) {
	for i := range seeds {
		fmt.Fprintf(w, "seed %-4d %q\n", i+1, name(i))
	}
}

func describeDoubts(w io.Writer, doubts []importer.Doubt) {
	var text strings.Builder
	for _, d := range doubts {
		fmt.Fprintf(&text, "in doubt  %s\n", d.Text)
		for _, option := range d.Options {
			fmt.Fprintf(&text, "            %-24s %s\n", flagsFor(option.Answer), option.Label)
		}
	}
	fmt.Fprint(w, text.String())
}

func refuseDoubts(w io.Writer, path string, doubts []importer.Doubt) error {
	describeDoubts(w, doubts)
	var flags []string
	for _, option := range doubts[0].Options {
		flags = append(flags, flagsFor(option.Answer))
	}
	flags = upTo(3, flags)
	more := ""
	if len(doubts) > 1 {
		more = ", and answer the other " + strconv.Itoa(len(doubts)-1) + " above"
	}
	return fmt.Errorf("%s: %.300s (mend the file, or give %s%s)", path, doubts[0].Text, strings.Join(flags, " or "), more)
}

// acceptList imports the list, and returns it once the organiser has had the chance to see a misreading. With nobody
// to ask, it refuses a list that is in doubt. It comes before the plan, whose times would pass during the questions.
func (f *commitFlags) acceptList(ctx context.Context, stderr io.Writer) (list *draw.List, err error) {
	if f.list.path == "" {
		return nil, errNoList
	}
	file, err := cli.OpenInput(f.list.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	source, err := f.list.source(file)
	if err != nil {
		return nil, err
	}
	terminal := newTerminal(ctx, stderr)
	if f.yes || f.dryRun {
		terminal = nil
	}
	// An unregistered plan is not final until its hash is published.
	isFinal := terminal != nil && !f.unregistered
	read := readAhead(source)
	r, err := f.list.imported(source, f.rules, terminal, isFinal)
	if errors.Is(err, importer.ErrTooLarge) && (f.given("format") || drawsNumbers(f.rules.Method)) {
		list, err = f.list.readLarge(io.MultiReader(bytes.NewReader(source.Data), file), f.rules, stderr)
		if err == nil && isFinal {
			err = terminal.confirmLarge(list)
		}
		return list, err
	} else if errors.Is(err, importer.ErrTooLarge) {
		return nil, fmt.Errorf("%w; if it is a plain list already, give --format to bind it with no search for slips", err)
	} else if err != nil {
		return nil, err
	}
	if !isFinal { // or else it has been shown
		describeImport(stderr, r, f.rules)
	}
	if len(r.Doubts) > 0 {
		return nil, refuseDoubts(stderr, f.list.path, r.Doubts)
	}
	list, f.plain, err = listOf(source, read, r)
	return list, err
}
