package draws

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/history"
)

type drawVerifyFlags struct {
	chain, hidden, plan, draw string
	list                      listFlags
	reading                   *importer.Result // if the file that was given had to be imported
}

func drawVerifyCommand() *cobra.Command {
	var f drawVerifyFlags
	cmd := &cobra.Command{
		Use:   "verify --chain HASH --draw ID --entrants FILE receipt.json",
		Short: "Repeat a draw from its receipt, offline",
		Long: `Verify checks the round in a receipt, repeats the draw, and prints the result.

A registered draw's receipt proves that its plan was fixed before anybody could know
the value, and is the only one for its ID. But an organiser can register many IDs, so
give --draw the one that you had before its closing time, as on your ticket. For an
unregistered draw, give --plan the hash that was published before the round.
Either proves nothing if it is copied from the receipt.

Exit status 0 means valid; 1, invalid; 2, that the check could not be made; and
3, that no fault was found, but the draw is not shown to be fair, as you gave neither,
or as your file holds more than the plan binds, or no way to read it was found.`,
		Args:   cli.OneFile("receipt"),
		PreRun: cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			r, list, err := f.verify(cmd, args[0])
			if err != nil {
				return err
			}
			if err := cli.NameByFlag(cmd, r.Chain); err != nil {
				return err
			} else if cli.WantsJSON(cmd) {
				value := calls.ReceiptValues(r)
				value["valid"], value["list_checked"] = true, list != nil
				maps.Copy(value, f.remarks(r))
				maps.Copy(value, cli.OriginOf(r.Chain, r.Round).Values)
				return cli.PrintResult(cmd, value, "")
			}
			f.describeReceipt(cmd.OutOrStdout(), r, list)
			return printDrawn(cmd.OutOrStdout(), r.Result)
		},
	}
	f.addFlags(cmd)
	cli.AddLineageFlag(cmd)
	cli.AddJSONFlag(cmd)
	return cmd
}

func (f *drawVerifyFlags) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.chain, "chain", "", "the chain's `HASH`, from a source that you trust")
	f.list.addQuietFlags(cmd)
	cmd.Flags().StringVar(&f.hidden, "hidden", "", "or the `FILE` that \"draw hide\" made from them")
	cmd.MarkFlagsMutuallyExclusive("entrants", "bets", "hidden")
	cmd.Flags().StringVar(&f.draw, "draw", "", "the draw's `ID`, as you had it before its closing time")
	cmd.Flags().StringVar(&f.plan, "plan", "", "or the plan's `HASH`, as it was published before the round")
}

// readTrust reads the flags --chain, --draw and --plan, of which the last two may be left out.
func readTrust(cmd *cobra.Command, chain, id, plan string) (trust draw.Trust, err error) {
	hash, err := cli.ChainFlag(chain)
	trust.Chain = beacon.Hash(hash)
	if err == nil && cmd.Flags().Changed("draw") {
		trust.Draw, err = calls.ParseID("--draw", id)
	}
	if err == nil && cmd.Flags().Changed("plan") {
		trust.Plan, err = planFlag(plan)
	}
	return trust, err
}

func (f *drawVerifyFlags) verify(cmd *cobra.Command, path string) (*draw.Receipt, *draw.List, error) {
	trust, err := readTrust(cmd, f.chain, f.draw, f.plan)
	if err != nil {
		return nil, nil, err
	}
	var list *draw.List
	var r *draw.Receipt
	if f.hidden != "" {
		r, err = readWithHiddenList(path, trust, f.hidden)
	} else {
		r, err = readReceipt(path, trust, func(plan *draw.Plan, layout draw.Layout) (_ *draw.List, err error) {
			list, f.reading, err = f.list.bound(plan, layout)
			return list, err
		})
	}
	unproven, isUnproven := errors.AsType[*draw.UnprovenError](err)
	switch {
	case errors.As(err, new(*draw.LineError)):
		return nil, nil, cli.Invalid(fmt.Errorf("%w; so this is not the list of a valid draw", err))
	case errors.Is(err, draw.ErrNeedList):
		return nil, nil, errNoList
	case errors.Is(err, draw.ErrUnboundList):
		return nil, nil, cli.Invalid(errNoEntrants)
	case history.IsLie(err):
		return nil, nil, cli.Invalid(fmt.Errorf("%s: %w", path, err))
	case err != nil && !isUnproven:
		return nil, nil, err
	case isUnproven && unproven.Claimed.Stamp != nil:
		return nil, nil, fmt.Errorf("%s: %w; give --draw the ID that you had before its closing time, %s",
			path, err, unproven.Claimed.Plan.Registration.Closes)
	case isUnproven:
		return nil, nil, fmt.Errorf("%s: %w; give --plan the hash that the organiser published before %s, "+
			"and do not copy it from the receipt", path, err, unproven.Claimed.Plan.Due)
	}
	if f.reading != nil && !f.reading.IsBoundBy(r.Plan) {
		describeReading(cmd.ErrOrStderr(), f.reading)
		return nil, nil, cli.Pending(fmt.Errorf("%s holds the plan's list, but its other rows, columns or sheets are not "+
			"those that the plan binds, or it is a workbook that was saved again; "+
			"check with the plain list, or with the file as it was imported", f.list.path))

	}
	return r, list, nil
}

// remarks has all that the text says beside "valid", for a program.
func (f *drawVerifyFlags) remarks(r *draw.Receipt) cli.Object {
	value := r.Age().Values()
	if read := f.reading; read != nil {
		value["imported"] = cli.Object{"reading": read.Reading, "description": read.Description,
			"left_out": read.LeftOut, "kept": read.Kept, "hidden": read.Hidden}
	}
	return value
}

func describeAge(w io.Writer, age draw.Age) {
	if age.Late {
		fmt.Fprintln(w, "late      the plan reached the chain after its closing time, so nothing shows that its ID is older")
	} else if !age.Announced.IsZero() {
		fmt.Fprintf(w, "announced the chain held this ID by %s\n", age.Announced.Format(beacon.TimeLayout))
	}
}

// findAnnouncement only warns of a failure, since no result depends on it.
func findAnnouncement(ctx context.Context, c *client.Client, stamp *beacon.Stamp, stderr io.Writer) *beacon.Stamp {
	found, err := draw.FindAnnouncement(ctx, c, stamp)
	if err != nil {
		fmt.Fprintf(stderr, "Warning: the ID's announcement could not be fetched, so try again later: %v\n", err)
	}
	return found
}

func (f *drawVerifyFlags) describeReceipt(w io.Writer, r *draw.Receipt, list *draw.List) {
	byDraw := f.draw != ""
	if byDraw {
		fmt.Fprintln(w, "valid     this is the result of the draw whose ID you gave")
	} else {
		fmt.Fprintln(w, "valid     this is the result of the plan whose hash you gave")
	}
	describePlan(w, r.Plan)
	if r.Stamp != nil {
		describeRound(w, r.Chain, r.Round.Number)
		describeAge(w, r.Age())
	}
	fmt.Fprint(w, cli.OriginOf(r.Chain, r.Round))
	if r.Extra > 0 {
		fmt.Fprintf(w, "extended  by %d\n", r.Extra)
	}
	if len(r.Plan.Extensions) > 0 {
		fmt.Fprintln(w, "note      which of the plan's sizes to stop at could be chosen after the round")
	}
	if f.reading != nil {
		describeReading(w, f.reading)
		fmt.Fprintln(w, "note      read so, your file gives the plan's list, and the plan binds all that is left out")
	} else {
		describeList(w, r.Plan, list)
	}
	describeStrata(w, r.Plan, list)
	describeSeeds(w, int(r.Plan.Seeds), list.Name)
	switch {
	case r.Plan.Entrants == nil:
	case drawsNumbers(r.Plan.Method) && list == nil:
		fmt.Fprintln(w, "note      the file of bets was not checked; give it with --bets, or one bet to \"draw check\"")
	case drawsNumbers(r.Plan.Method):
		fmt.Fprintln(w, "note      your file of bets is the one that the plan binds")
	case list == nil:
		fmt.Fprintln(w, "note      the other names are hidden, and are not shown to be real entrants, each listed once")
	}
	if byDraw {
		fmt.Fprintf(w, "proved    the plan was fixed before anybody could know the value\n"+
			"proved    the value is from after the closing time\n"+
			"proved    no other plan counts for this ID\n"+
			"\n%s\nNot proved: that the list is honest, or that the prizes went as drawn.\n\n", readersRule)
		return
	}
	fmt.Fprint(w, "\nThe draw was fair only if that hash was published before the round was due, and no other was.\n"+
		"A receipt cannot show that.\n\n")
}

func readWithHiddenList(path string, trust draw.Trust, hiddenPath string) (*draw.Receipt, error) {
	receipt, err := cli.ReadDocument(path)
	if err != nil {
		return nil, err
	}
	hidden, err := cli.ReadDocument(hiddenPath)
	if err != nil {
		return nil, err
	}
	return draw.VerifyHidden(receipt, trust, hidden)
}

// readReceipt streams a regular file, and reads a pipe or standard input whole. entrants is given the plan that
// the receipt states, which is not checked yet.
func readReceipt(
	path string, trust draw.Trust, entrants func(*draw.Plan, draw.Layout) (*draw.List, error),
) (*draw.Receipt, error) {
	listFor := func(receipt io.Reader) func(draw.Layout) (*draw.List, error) {
		plan := planIn(receipt)
		return func(layout draw.Layout) (*draw.List, error) { return entrants(plan, layout) }
	}
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		data, err := cli.ReadDocument(path)
		if err != nil {
			return nil, err
		}
		return draw.Verify(data, trust, listFor(bytes.NewReader(data)))
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	head, _ := io.ReadAll(io.LimitReader(f, int64(len(cli.ByteOrderMark)))) // a failure comes again
	start := int64(len(head) - len(bytes.TrimPrefix(head, []byte(cli.ByteOrderMark))))
	text := io.NewSectionReader(f, start, info.Size()-start)
	return draw.VerifyFile(text, text.Size(), trust, listFor(io.NewSectionReader(text, 0, 512<<20)))
}

// planIn reads a receipt only as far as its plan, and returns nil if it has none.
func planIn(receipt io.Reader) *draw.Plan {
	fields := json.NewDecoder(receipt)
	_, err := fields.Token()
	for err == nil && fields.More() {
		var value json.RawMessage
		key, _ := fields.Token() // a failure comes again
		err = fields.Decode(&value)
		if key == "plan" {
			plan, _ := draw.ParsePlan(value)
			return plan
		}
	}
	return nil
}
