package draws

import (
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/ops/export"
	"tallyglass.example/tallyglass/internal/ops/ledger"
	"tallyglass.example/tallyglass/internal/spec"
)

type ledgerFlags struct {
	cli.SourceFlags
	organiser, export, receipts string
}

func drawLedgerCommand() *cobra.Command {
	var f ledgerFlags
	cmd := &cobra.Command{
		Use:   "list --chain HASH (--url URL | --export DIR) --organiser KEY [--receipts DIR]",
		Short: "List every draw that an organiser has registered, and check its receipts",
		Long: `List reads every claim that the chain holds for those closing times, so a server can
leave none out. It finds draws that were registered and never published.

With --receipts it also verifies each receipt in a folder and below, and reports which
draws have none. A receipt's entrants or bets must lie beside it: under the same name
with another ending, or under any name if their folder has no other receipt.

Exit status 1 means that something is invalid; 2, that the check could not be made;
and 3, that a draw lacks a receipt that could be checked, or that the source ends too early.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cli.Verdict(f.run(cmd)) },
	}
	f.AddSourceFlags(cmd)
	f.AddRangeFlags(cmd, "the first closing time", "the last")
	cmd.Flags().StringVar(&f.organiser, "organiser", "", "the organiser's public `KEY`, as \"draw find\" shows it")
	cmd.Flags().StringVar(&f.export, "export", "", "ask no mirror, and read this `FOLDER` of \"export --claims\"")
	cmd.Flags().StringVar(&f.receipts, "receipts", "", "hold the receipts in this `FOLDER` to the list")
	cli.AddJSONFlag(cmd)
	return cmd
}

func (f *ledgerFlags) run(cmd *cobra.Command) error {
	var q ledger.Query
	if q.Organiser.UnmarshalText([]byte(f.organiser)) != nil {
		return errors.New("--organiser takes a public key: 64 hexadecimal digits")
	}
	chain, source, err := f.source(cmd)
	if err != nil {
		return err
	}
	if _, _, err := f.Rounds(chain); err != nil {
		return err
	}
	q.From, _ = f.From.Times(chain)
	_, q.To = f.To.Times(chain)
	asked := time.Now()
	l, err := ledger.Read(cmd.Context(), chain, source, q)
	if err != nil {
		return err
	}
	rows := ledgerRows(chain, l)
	if f.receipts != "" {
		rows, err = withReceipts(cmd.Context(), beacon.Hash(chain.Hash()), source, l, rows, f.receipts)
	}
	if err != nil {
		return err
	}
	if err := f.report(chain, l, rows).Print(cmd); err != nil {
		return err
	}
	err = verdictOnRows(rows)
	end := chain.Due(chain.RoundsThrough(l.Height))
	toExportsEnd := f.export != "" && q.To.IsZero()
	if err == nil && !l.Final && !toExportsEnd && asked.Sub(end) > ledgerLag {
		return cli.Pending(fmt.Errorf("the claims here end at %s, so later draws may be missing; "+
			"ask another mirror, or bring the export up to date", end.Format(spec.TimeLayout)))

	}
	return err
}

// ledgerLag is how far a source may be behind this machine's clock. Beyond that, it may be hiding the newest draws.
const ledgerLag = 5 * time.Minute

func (f *ledgerFlags) source(cmd *cobra.Command) (*spec.Chain, ledger.Source, error) {
	if (f.export == "") == (len(f.URLs) == 0) {
		return nil, nil, errors.New("name either a mirror with --url or an export with --export")
	} else if f.export == "" {
		remote, err := f.Server(cmd.Context())
		if err != nil {
			return nil, nil, err
		}
		return remote.Chain, ledger.Mirrors{Remote: remote}, remote.Lineage(cmd.Context())
	}
	hash, err := cli.ChainFlag(f.Chain)
	if err != nil {
		return nil, nil, err
	}
	e, err := export.Folder{Dir: f.export, Chain: hash}.Open(cmd.Context())
	if err != nil {
		return nil, nil, err
	}
	return e.Chain, e, nil
}

// A ledgerRow is a registered draw, or a receipt for none.
type ledgerRow struct {
	Status string `json:"status"`
	Draw   string `json:"draw,omitempty"`
	Round  uint64 `json:"round,omitempty"`
	Method string `json:"method,omitempty"`
	Count  uint32 `json:"count,omitempty"` // of entrants, bets or a batch's tickets
	Rivals int    `json:"rivals,omitempty"`
	File   string `json:"file,omitempty"`
	Why    string `json:"why,omitempty"`
}

// What the chain says of a draw.
const (
	rowDrawn      = "drawn"
	rowRegistered = "registered"
	rowVoid       = "void"
	rowTickets    = "tickets"
)

func ledgerRows(chain *spec.Chain, l *ledger.Ledger) (rows []ledgerRow) {
	for _, e := range l.Entries {
		row := ledgerRow{Status: rowDrawn, Draw: e.ID.String(), Round: e.Round, Count: e.Claim.Count, Rivals: e.Rivals}
		claim, err := draw.ParseClaim(beacon.Hash(chain.Hash()), e.Claim.Bytes())
		switch {
		case errors.Is(err, draw.ErrParts):
			row.Status, row.Round, row.Method = rowTickets, 0, "a series or a batch"
		case err != nil || e.Round > chain.LastRound():
			row.Status, row.Round = rowVoid, 0
		case chain.Due(e.Round).After(time.Now()):
			row.Status, row.Method = rowRegistered, describeMethod(claim.Rules)
		default:
			row.Method = describeMethod(claim.Rules)
		}
		rows = append(rows, row)
	}
	return rows
}

func (f *ledgerFlags) report(chain *spec.Chain, l *ledger.Ledger, rows []ledgerRow) *cli.VerdictReport {
	r := cli.NewReport(12)
	r.Add("organiser", l.Organiser)
	if !l.From.IsZero() {
		r.Add("from", l.From.UTC().Format(spec.TimeLayout))
	}
	if !l.To.IsZero() {
		r.Add("to", l.To.UTC().Format(spec.TimeLayout))
	}
	r.Add("draws", len(l.Entries))
	asOf := chain.Due(chain.RoundsThrough(l.Height)).Format(spec.TimeLayout)
	r.Values["final"], r.Values["as_of"], r.Values["rows"] = l.Final, asOf, cli.OrEmpty(rows)
	r.Values["block"], r.Values["claims_hash"] = l.Height, l.Anchor
	if l.Final {
		r.Say("complete", "for good: no later block can register a draw that closes by then")
	} else {
		r.Say("complete", "as of %s; a later block may register more", asOf)
	}
	r.Say("proof", "all claims read lead to %v, in the header of block %d", l.Anchor, l.Height)
	r.AddChain(chain)
	r.AddUnchecked("draws under other keys, unregistered draws, and single tickets, be they registered or postmarked")
	if f.export != "" {
		r.AddUnchecked(`whether the export is the true history: "tallyglass verify" it, and compare its last proof`)
	}
	r.WriteString("\n")
	table := tabwriter.NewWriter(r, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%s\n", row.Status, row.Draw, row.remarks())
	}
	_ = table.Flush() // into memory
	return r
}

func (row ledgerRow) remarks() string {
	var all []string
	add := func(present bool, format string, value any) {
		if present {
			all = append(all, fmt.Sprintf(format, value))
		}
	}
	add(row.Round > 0, "round %d", row.Round)
	add(row.Method != "", "%s", row.Method)
	add(row.Count > 0, "%d entries", row.Count)
	add(row.Rivals > 0, "other lists that came later, and count for nothing: %d", row.Rivals)
	add(row.File != "", "%q", row.File)
	add(row.Why != "", "%q", row.Why)
	return strings.Join(all, "; ")
}
