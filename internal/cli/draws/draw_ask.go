package draws

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
	"tallyglass.example/tallyglass/internal/cli"
)

// A terminal is an organiser who can be asked about a list.
type terminal struct {
	ctx   context.Context
	out   io.Writer
	lines *bufio.Scanner
	shown bool // all the doubts have been shown at once
}

// newTerminal returns nil if there is nobody to ask.
func newTerminal(ctx context.Context, stderr io.Writer) *terminal {
	if !cli.IsTerminal(os.Stdin) || !cli.IsTerminal(stderr) {
		return nil
	}
	return &terminal{ctx: ctx, out: stderr, lines: bufio.NewScanner(os.Stdin)}
}

var errDeclined = errors.New("nothing was written or sent")

// choose returns the place of the word that was typed.
func (t *terminal) choose(prompt string, words ...string) (int, error) {
	typed := make(chan int, 1)
	go func() {
		chosen := -1
		for chosen < 0 { // a line that was pasted with the command is no answer
			fmt.Fprint(t.out, prompt)
			if !t.lines.Scan() {
				break
			}
			chosen = slices.Index(words, strings.ToLower(strings.TrimSpace(t.lines.Text())))
		}
		typed <- chosen
	}()
	defer fmt.Fprintln(t.out)
	select {
	case chosen := <-typed:
		if chosen >= 0 {
			return chosen, nil
		}
	case <-t.ctx.Done():
	}
	return 0, errDeclined
}

// answer asks about the doubts, as far as one whose answer may change the rest.
func (t *terminal) answer(r *importer.Result) (answers []importer.Answers, err error) {
	if !t.shown && len(r.Doubts) > 1 {
		describeReading(t.out, r)
		describeDoubts(t.out, r.Doubts)
		fmt.Fprintln(t.out)
	}
	t.shown = true
	for _, d := range r.Doubts {
		fmt.Fprintln(t.out, d.Text)
		var words []string
		for i, option := range d.Options {
			words = append(words, strconv.Itoa(i+1))
			fmt.Fprintf(t.out, "  %d  %s\n", i+1, option.Label)
		}
		chosen, err := t.choose("Type a number, or no to stop: ", append(words, "no")...)
		if err != nil || chosen == len(d.Options) {
			return nil, errDeclined
		}
		answers = append(answers, d.Options[chosen].Answer)
		if !d.IsOfRow() {
			break
		}
	}
	return answers, nil
}

// confirm gives no answers if the list is right, and else one that leaves out its first or its last row.
func (t *terminal) confirm(r *importer.Result, game draw.Rules) ([]importer.Answers, error) {
	describeImport(t.out, r, game)
	first, last := r.Ends()
	fmt.Fprintf(t.out, "\nOnce a plan is registered, its list cannot be mended. A header can look like a name.\n"+
		"  first  leaves out row %d, %q\n  last   leaves out row %d, %q\n", first.Row, first.Name, last.Row, last.Name)
	prompt := fmt.Sprintf("Are both entrants, and %d in all? Type yes or no, or first or last: ", len(r.Entrants))
	chosen, err := t.choose(prompt, "first", "last", "yes", "no")
	if err != nil || chosen == 3 {
		return nil, errDeclined
	} else if chosen == 2 {
		return nil, nil
	}
	return []importer.Answers{{Drop: []int{[]int{first.Row, last.Row}[chosen]}}}, nil
}
