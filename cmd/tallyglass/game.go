package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/game"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
)

func gameCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "game",
		Short: "Turn a round and a label into dice, a shuffle, a sample or a weighted pick",
		Long: `Anybody who has the round and the label gets the same result, so everybody can
see it. It is fair if all your flags were fixed some seconds before the round.
For hidden cards, see "tallyglass match".

Each --label gives one line, with tabs between its numbers or cards.`,
	}
	cmd.AddCommand(diceCommand(), shuffleCommand(), sampleCommand(), pickCommand())
	return withSubcommandsOnly(cmd)
}

// withSubcommandsOnly makes a mistyped subcommand an error, where cobra would print the help and succeed.
func withSubcommandsOnly(cmd *cobra.Command) *cobra.Command {
	cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	return cmd
}

func diceCommand() *cobra.Command {
	var f gameFlags
	cmd := f.command("dice", "", "Roll dice, which count from 1")
	count := cmd.Flags().Int("count", 1, "how many dice")
	sides := cmd.Flags().Int("sides", 6, "how many sides each has")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.play(cmd, nil, func(s game.Source, label string) ([]int, error) { return s.Dice(label, *count, *sides) })
	}
	return cmd
}

func shuffleCommand() *cobra.Command {
	var f gameFlags
	cmd := f.command("shuffle", " (--of N | CARD...)", "Shuffle cards, which may be equal, or the positions from 0")
	size := deckFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, cards []string) error {
		return f.play(cmd, cards, func(s game.Source, label string) ([]int, error) { return s.Shuffle(label, *size) })
	}
	return cmd
}

func sampleCommand() *cobra.Command {
	var f gameFlags
	cmd := f.command("sample", " --count K (--of N | CARD...)", "Take some cards, or positions from 0, none of them twice")
	size, count := deckFlag(cmd), cmd.Flags().Int("count", 1, "how many to take")
	cmd.RunE = func(cmd *cobra.Command, cards []string) error {
		return f.play(cmd, cards, func(s game.Source, label string) ([]int, error) { return s.Sample(label, *count, *size) })
	}
	return cmd
}

func pickCommand() *cobra.Command {
	var f gameFlags
	cmd := f.command("pick", " WEIGHT...", "Pick the position, from 0, of one of some weights such as 79.4")
	cmd.RunE = func(cmd *cobra.Command, weights []string) error {
		return f.play(cmd, nil, func(s game.Source, label string) ([]int, error) {
			position, err := s.Pick(label, weights)
			return []int{position}, err
		})
	}
	return cmd
}

// deckFlag returns where the number of cards will be, whether they are counted by --of or named.
func deckFlag(cmd *cobra.Command) *int {
	size := cmd.Flags().Int("of", 0, "the number `N` of positions, if no cards are named")
	cmd.Args = func(cmd *cobra.Command, cards []string) error {
		if cmd.Flags().Changed("of") == (len(cards) > 0) {
			return errors.New("either name the cards, or give their number with --of")
		}
		for _, card := range cards {
			if strings.ContainsAny(card, "\t\r\n") {
				return fmt.Errorf("the card %q holds a tab or a line break", card)
			}
		}
		*size += len(cards)
		return nil
	}
	return size
}

type gameFlags struct {
	getFlags
	matchFiles
	number uint64
	labels []string
	json   bool
}

func (f *gameFlags) command(name, arguments, short string) *cobra.Command {
	cmd := &cobra.Command{Use: name + " --url URL --chain HASH --round N --label TEXT" + arguments, Short: short}
	f.AddFlags(cmd)
	flags := cmd.Flags()
	flags.Uint64Var(&f.number, "round", 0, "the round's number `N`")
	flags.StringArrayVar(&f.labels, "label", nil, "the `TEXT` that tells this result from others; repeat it for more")
	flags.BoolVar(&f.wait, "wait", false, "wait for the round if it does not exist yet")
	flags.BoolVar(&f.json, "json", false, "print one JSON object for each label")
	f.addMatchFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("round", "accepted", "commitment")
	cmd.MarkFlagsMutuallyExclusive("round", "secret")
	cmd.MarkFlagsMutuallyExclusive("round", "accepted", "key")
	return cmd
}

func (f *gameFlags) play(cmd *cobra.Command, cards []string, method func(game.Source, string) ([]int, error)) error {
	if len(f.labels) == 0 {
		return errors.New("say what the result is for with --label")
	}
	source, common, err := f.source(cmd)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	for _, label := range f.labels {
		r := common
		r.Label = label
		r.Result, err = method(source, label)
		if err != nil {
			return err
		}
		r.Name(cards)
		if f.json {
			json.NewEncoder(out).Encode(r) // Flush reports a failure
		} else {
			out.Write(lineOf(r))
		}
	}
	return out.Flush()
}

func lineOf(r calls.GameResult) (line []byte) {
	for i, number := range r.Result {
		if r.Cards != nil {
			line = append(line, r.Cards[i]...)
		} else {
			line = strconv.AppendInt(line, int64(number), 10)
		}
		line = append(line, '\t')
	}
	line[len(line)-1] = '\n' // no result is empty
	return line
}

// source also returns what all its results have in common.
func (f *gameFlags) source(cmd *cobra.Command) (source game.Source, r calls.GameResult, err error) {
	r.Method, r.Round = cmd.Name(), f.number
	commitment, open, err := f.readMatch()
	if err != nil {
		return source, r, err
	} else if commitment != nil {
		r.Round, r.Match = commitment.Round(), new(commitment.ID())
		if err := f.Choose(cli.WithHash(commitment.Chain().String())); err != nil {
			return source, r, err
		}
	}
	round, err := f.numbered(cmd.Context(), r.Round)
	if err != nil {
		return source, r, err
	}
	r.Chain = round.Chain()
	if commitment == nil {
		return game.From(round), r, nil
	}
	source, err = open(round)
	return source, r, cli.Verdict(err)
}
