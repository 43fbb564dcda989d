package draws

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/ops/ledger"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// What a folder of receipts adds to a row.
const (
	rowValid       = "valid"
	rowInvalid     = "invalid"
	rowUnchecked   = "unchecked"   // its list is not there, or a file cannot be read
	rowUnpublished = "unpublished" // it was drawn, and has no receipt
	rowUnlisted    = "unlisted"    // a receipt for no draw of this list
)

// A foundReceipt is a file that looks like a receipt, with the files that may be its list.
type foundReceipt struct {
	path  string
	plan  *draw.Plan
	lists []string
}

// withReceipts returns a row for each receipt in a folder, and keeps those of the draws that have none.
func withReceipts(
	ctx context.Context, chain beacon.Hash, source ledger.Source, l *ledger.Ledger, rows []ledgerRow, dir string,
) (all []ledgerRow, _ error) {
	found, err := findReceipts(dir)
	if err != nil {
		return nil, err
	}
	checked := make([]ledgerRow, len(found))
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for i, receipt := range found {
		checks.Go(func() error {
			if ctx.Err() == nil {
				checked[i] = receipt.check(ctx, chain, source, l, rows)
			}
			return ctx.Err()
		})
	}
	if err := checks.Wait(); err != nil {
		return nil, err
	}
	published := map[string]bool{}
	for _, row := range checked {
		published[row.Draw] = true
	}
	for _, row := range rows {
		if row.Status == rowDrawn {
			row.Status = rowUnpublished
		}
		if !published[row.Draw] {
			all = append(all, row)
		}
	}
	all = append(all, checked...)
	slices.SortStableFunc(all, func(a, b ledgerRow) int { return cmp.Compare(a.Draw, b.Draw) })
	return all, nil
}

func findReceipts(dir string) (found []foundReceipt, _ error) {
	others, receipts := map[string][]string{}, map[string]int{} // by folder
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
		path := filepath.Join(dir, name)
		if err != nil {
			return fmt.Errorf("in %s: %w", dir, err)
		}
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			return err
		}
		plan, err := planInFile(path)
		if plan == nil {
			others[filepath.Dir(path)] = append(others[filepath.Dir(path)], path)
			return err
		}
		found = append(found, foundReceipt{path: path, plan: plan})
		receipts[filepath.Dir(path)]++
		return nil
	})
	stem := func(path string) string { return strings.TrimSuffix(path, filepath.Ext(path)) }
	for i, r := range found {
		for _, other := range others[filepath.Dir(r.path)] {
			if receipts[filepath.Dir(r.path)] == 1 || stem(other) == stem(r.path) {
				found[i].lists = append(found[i].lists, other)
			}
		}
	}
	return found, err
}

// planInFile returns nil for a file that is no receipt. A proof or a hidden list has a plan, but not its hash.
func planInFile(path string) (*draw.Plan, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const headSize = 16 << 20 // which has room for a genesis too, if a program has sorted the fields
	head, err := io.ReadAll(io.LimitReader(file, headSize))
	if err != nil || !bytes.Contains(head, []byte(`"plan_hash"`)) {
		return nil, err
	}
	return planIn(bytes.NewReader(bytes.TrimPrefix(head, []byte(cli.ByteOrderMark)))), nil
}

// check takes the ID from the list, and never from the receipt, which only says where to look.
func (f foundReceipt) check(
	ctx context.Context, chain beacon.Hash, source ledger.Source, l *ledger.Ledger, rows []ledgerRow,
) ledgerRow {
	if f.plan.Registration == nil {
		return ledgerRow{Status: rowUnlisted, File: f.path, Why: "its draw was not registered"}
	}
	id := registry.ID(f.plan.ID())
	byID := func(e ledger.Entry, id registry.ID) int { return e.ID.Compare(id) }
	i, listed := slices.BinarySearchFunc(l.Entries, id, byID)
	if !listed {
		row := ledgerRow{Status: rowUnlisted, Draw: id.String(), File: f.path, Why: "it is of another key, chain or time"}
		isOurs := f.plan.Chain == chain && f.plan.Registration.Organiser == beacon.Hash(l.Organiser) && l.Covers(id)
		if isOurs && l.Final {
			row.Status, row.Why = rowInvalid, "the chain holds no such draw"
		} else if isOurs {
			row.Status, row.Why = rowUnchecked, "the chain holds no such draw so far"
		}
		return row
	}
	row, entry := rows[i], l.Entries[i]
	row.Status, row.File = rowValid, f.path
	r, list, err := f.verify(draw.Trust{Chain: chain, Draw: beacon.DrawID(entry.ID)})
	value, unknown := source.Value(ctx, entry.Round) // a receipt's own proof could be by retired keys
	switch {
	case errors.Is(err, spec.ErrInvalid): // a file that is only malformed may never have been a receipt
		row.Status, row.Why = rowInvalid, err.Error()
	case err != nil:
		row.Status, row.Why = rowUnchecked, err.Error()
	case !bytes.Equal(r.Stamp.Claim, entry.Claim.Bytes()) || r.Round.Number != entry.Round ||
		(unknown == nil && r.Round.Randomness != beacon.Hash(value)):
		row.Status, row.Why = rowInvalid, "its proof is of another history than the list"
	case unknown != nil:
		row.Status, row.Why = rowUnchecked, "its value could not be compared: "+unknown.Error()
	case list == nil && f.plan.Entrants != nil:
		row.Status, row.Why = rowUnchecked, "its numbers are right, but no file beside it has its bets"
	}
	return row
}

// verify passes over a file that is not the plan's list, since that shows no fault in the receipt.
func (f foundReceipt) verify(trust draw.Trust) (r *draw.Receipt, bound *draw.List, err error) {
	r, err = readReceipt(f.path, trust, func(plan *draw.Plan, layout draw.Layout) (*draw.List, error) {
		for _, path := range f.lists {
			list, reading, err := (&listFlags{path: path}).bound(plan, layout)
			if err == nil && plan.CheckList(list) == nil && (reading == nil || reading.IsBoundBy(plan)) {
				bound = list
				break
			}
		}
		return bound, nil
	})
	if errors.Is(err, draw.ErrNeedList) {
		err = errors.New("no file beside it is the list that its plan binds")
	}
	return r, bound, err
}

func verdictOnRows(rows []ledgerRow) error {
	counts := map[string]int{}
	for _, row := range rows {
		counts[row.Status]++
	}
	if counts[rowInvalid] > 0 {
		return cli.Invalid(fmt.Errorf("receipts that are invalid: %d", counts[rowInvalid]))
	} else if counts[rowUnpublished]+counts[rowUnchecked] > 0 {
		return cli.Pending(fmt.Errorf("draws with no receipt: %d; receipts that could not be checked: %d",
			counts[rowUnpublished], counts[rowUnchecked]))

	}
	return nil
}
