package main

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

	"tallyglass.example/tallyglass/draw/importer"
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
	if !isTerminal(os.Stdin) || !isTerminal(stderr) {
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

func (t *terminal) confirm() error {
	fmt.Fprintln(t.out, "\nOnce a plan is registered, its list cannot be mended.")
	if chosen, err := t.choose("Was the list read rightly? Type yes or no: ", "yes", "no"); err != nil || chosen != 0 {
		return errDeclined
	}
	return nil
}
