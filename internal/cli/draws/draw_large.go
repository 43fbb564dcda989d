package draws

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
)

// readLarge reads a file that is too large to import as a plain list. It refuses every flag that it cannot obey.
func (f *listFlags) readLarge(file io.Reader, game draw.Rules, stderr io.Writer) (*draw.List, error) {
	left, err := f.answered()
	if err != nil {
		return nil, err
	} else if drawsNumbers(game.Method) && f.format == "" {
		left.Separator = importer.None
	}
	answers := left
	layout := asItIs(left)
	if !slices.Equal(left.Names, []string{"name"}) {
		layout.NameColumns = left.Names
	}
	if left.Tickets != importer.None && left.Tickets != importer.InName {
		layout.WeightColumn = left.Tickets
	}
	var list *draw.List
	var doubts []importer.Doubt
	if drawsNumbers(game.Method) {
		list, doubts, err = importer.ReadBets(file, layout, answers, game)
		err = inFile(f.path, err)
	} else {
		list, err = readList(file, f.path, layout)
	}
	if err != nil {
		return nil, err
	}
	left.Separator, left.Names, left.Keep = "", nil, nil
	if left.Header != nil && *left.Header == map[draw.Format]int{draw.Text: 0, draw.CSV: 1}[layout.Format] {
		left.Header = nil
	}
	isUnweighted := list.Summary().Weight == list.Summary().Count
	for answer, isObeyed := range map[*string]bool{
		&left.Tickets:  left.Tickets == layout.WeightColumn || (left.Tickets == importer.None && isUnweighted),
		&left.Encoding: layout.Encoding != "" || strings.EqualFold(left.Encoding, "utf-8"),
		&left.Seed:     left.Seed == importer.None,
		&left.Rest:     left.Rest == "keep",
	} {
		if isObeyed {
			*answer = ""
		}
	}
	if flags := flagsFor(left); flags != "" {
		return nil, fmt.Errorf("%s is too large to import, which %s needs; change the file itself", f.path, flags)
	}
	return list, refuseBets(stderr, f.path, doubts)
}

func refuseBets(stderr io.Writer, path string, doubts []importer.Doubt) error {
	if len(doubts) == 0 {
		return nil
	}
	for i := range doubts {
		doubts[i].Options = doubts[i].Options[1:] // the first leaves the row out
	}
	describeDoubts(stderr, doubts)
	if len(doubts) == importer.MostDoubts {
		fmt.Fprintf(stderr, "in doubt  perhaps more, since the check ends after %d rows\n", len(doubts))
	}
	return fmt.Errorf("%s: %.300s (mend the file, which is too large for a flag to drop a row)", path, doubts[0].Text)
}

// confirmLarge is [terminal.confirm] for a list of which no row can be left out.
func (t *terminal) confirmLarge(list *draw.List) error {
	fmt.Fprintf(t.out, "read as   %s\nfirst     %q\nlast      %q\n",
		list.Description(), list.Name(0), list.Name(list.Len()-1))
	fmt.Fprintln(t.out, "\nOnce a plan is registered, its list cannot be mended.")
	chosen, err := t.choose(fmt.Sprintf("Are both entrants, and %d in all? Type yes or no: ", list.Len()), "yes", "no")
	if err != nil || chosen != 0 {
		return errDeclined
	}
	return nil
}
