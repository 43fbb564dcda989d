package draws

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/ticket"
)

// What a relay keeps in its --office.
const officeKey, officeBatches = "organiser.key", "batches"

// officeIn takes a relay's --office as well as the folder that a program gives to its own office.
func officeIn(path string) (batches, key string) {
	if info, err := os.Stat(filepath.Join(path, officeBatches)); err == nil && info.IsDir() {
		return filepath.Join(path, officeBatches), filepath.Join(path, officeKey)
	}
	return path, officeKey
}

// OpenOffice opens an --office, and makes the folder and its key if there are none.
func OpenOffice(
	ctx context.Context, c *client.Client, dir string, stderr io.Writer,
) (*draw.Organiser, *ticket.Office, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, nil, err
	}
	organiser, err := readOrganiser(filepath.Join(dir, officeKey), stderr)
	if err != nil {
		return nil, nil, err
	}
	office, err := ticket.Open(ctx, c, organiser, filepath.Join(dir, officeBatches))
	if err != nil {
		return nil, nil, fmt.Errorf("--office: %w", err)
	}
	return organiser, office, nil
}

func ticketTakeOverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "take-over FOLDER",
		Short: "Make a copy of an office's folder the original",
		Long: `An office in a copy of its folder gives receipts, but sells and registers nothing.
After take-over, the next office in that copy does both. Run it once, by hand.

First stop the original's office, copy its files once more if you can, and end the copying.
If the copy lacks the last sales of a batch that is not registered, they will be withheld.`,
		Args: cli.OneFile("office's folder"),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, _ := officeIn(args[0])
			err := ticket.TakeOver(cmd.Context(), dir)
			if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s is now the original. Start its office.\n", args[0])
			}
			return err
		},
	}
}

type ticketCheckFlags struct {
	cli.Servers
	key  string
	json bool
}

func (f *ticketCheckFlags) addFlags(cmd *cobra.Command) {
	f.Servers.AddFlags(cmd)
	cmd.Flags().StringVar(&f.key, "key", "", "the organiser's secret key `FILE` (default a relay's own, or organiser.key)")
	cmd.Flags().BoolVar(&f.json, "json", false, "print JSON")
}

func ticketCheckCommand() *cobra.Command {
	var f ticketCheckFlags
	cmd := &cobra.Command{
		Use:   "check --chains FILE FOLDER",
		Short: "Test a backup of an office's folder, with no claim sent and nothing written",
		Long: `Check reads each batch in an office's folder, and compares it with what the chain holds.
It is safe while the office sells. It ends with status 1 if a batch can give no receipts.
It cannot tell of a batch that the folder lacks altogether.`,
		Args: cli.OneFile("office's folder"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.check(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
	f.addFlags(cmd)
	return cmd
}

// chainOfOffice picks the chain that the first sound batch names.
func chainOfOffice(dir string, otherwise cli.ChainPicker) cli.ChainPicker {
	names, _ := fs.Glob(os.DirFS(dir), "*/*.jsonl*")
	hours, _ := fs.Glob(os.DirFS(dir), "slips/*")
	for i := len(hours) - 1; i >= 0 && len(names) == 0; i-- {
		names, _ = fs.Glob(os.DirFS(dir), hours[i]+"/*")
	}
	for _, name := range names {
		if chain, _ := chainOfBatch(filepath.Join(dir, name)); chain != "" {
			return cli.WithHash(chain)
		}
	}
	return otherwise
}

// read returns what is needed to read an office's folder.
func (f *ticketCheckFlags) read(ctx context.Context, path string) (*client.Client, *draw.Organiser, string, error) {
	dir, key := officeIn(path)
	organiser, err := readBatchKey(cmp.Or(f.key, key))
	if err != nil {
		return nil, nil, "", err
	}
	c, err := f.DialChosen(ctx, chainOfOffice(dir, cli.ForDraws))
	return c, organiser, dir, err
}

func (f *ticketCheckFlags) check(ctx context.Context, path string, stdout io.Writer) error {
	c, organiser, dir, err := f.read(ctx, path)
	if err != nil {
		return err
	}
	r, err := ticket.Check(ctx, c, organiser, dir)
	if err != nil {
		return err
	} else if f.json {
		err = json.NewEncoder(stdout).Encode(r)
	} else {
		counts := fmt.Sprintf("whole    %d\ntickets  %d\nwaiting  %d", r.Whole, r.Tickets, r.Waiting)
		_, err = fmt.Fprintln(stdout, strings.Join(append([]string{counts}, r.Faults...), "\nfault    "))
	}
	if len(r.Faults) > 0 {
		return cli.Invalid(fmt.Errorf("%d of its batches can give no receipts", len(r.Faults)))
	}
	return err
}
