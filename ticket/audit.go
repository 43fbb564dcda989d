package ticket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
)

// A Span is the ticket numbers from First through Last.
type Span struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// Numbers accounts for the numbers of an office's postmarked tickets.
type Numbers struct {
	Organiser beacon.Hash `json:"organiser,omitzero"`
	// Next is the number after the last. Only a ticket that you buy now can show that no later ones are hidden.
	Next uint64 `json:"next"`
	// Slips is how many have true postmarks, and Sold how many tickets they hold.
	Slips int    `json:"slips"`
	Sold  uint64 `json:"sold"`
	// Unsold are in slips that show no postmark. That none came is only the office's word, and so are their plans.
	Unsold []Span `json:"unsold"`
	// Gaps are in no sound slip, so they may hide any draws.
	Gaps []Span `json:"gaps"`
	// Twice are in two sold slips.
	Twice []Span `json:"twice"`
	// Faults has a line for each file that is damaged or false.
	Faults []string `json:"faults"`
}

// Audit checks each slip in an office's folder that has numbers from some one on. It needs no key, and only the
// folder "slips". It writes nothing and takes no lock, so it is safe while the office sells.
func Audit(ctx context.Context, c *client.Client, dir string, from uint64) (*Numbers, error) {
	f := &folder{dir: dir}
	names, err := f.slips(time.Time{})
	if err := cmp.Or(f.checkExists(), err); err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name slipName) bool { return name.end <= from })
	if len(names) > 0 { // or a retired committee's postmark would pass
		if _, err := c.Committees(ctx); err != nil {
			return nil, err
		}
	}
	keys, faults := make([]beacon.Hash, len(names)), make([]error, len(names))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < len(names) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			keys[i], faults[i] = f.audit(c.Chain(), &names[i])
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	n := &Numbers{Next: from, Unsold: []Span{}, Gaps: []Span{}, Twice: []Span{}, Faults: []string{}}
	var sound []slipName
	for i, name := range names {
		n.Organiser = cmp.Or(n.Organiser, keys[i])
		switch {
		case errors.Is(faults[i], beacon.ErrWrongChain) && len(sound) == 0, errors.Is(faults[i], fs.ErrPermission):
			return nil, faults[i]
		case faults[i] != nil:
			n.Faults = append(n.Faults, faults[i].Error())
		case keys[i] != n.Organiser:
			n.Faults = append(n.Faults, fmt.Sprintf("%s: it is of another organiser, %v", f.slipPath(name.file), keys[i]))
		default:
			name.first = max(name.first, from)
			sound = append(sound, name)
		}
	}
	n.count(sound)
	return n, nil
}

// audit follows a slip that has been sold since it was listed.
func (f *folder) audit(chain *beacon.Chain, name *slipName) (organiser beacon.Hash, _ error) {
	sheet, err := f.readSheet(chain, name.file)
	if errors.Is(err, fs.ErrNotExist) && !name.isSold {
		name.file, name.isSold = name.file[:len(name.file)-len(unsoldSuffix)]+soldSuffix, true
		sheet, err = f.readSheet(chain, name.file)
	}
	if err != nil {
		return organiser, err
	} else if !name.isSold {
		return sheet.Slip().Organiser, nil
	} else if _, err := draw.ReadSlip(chain, sheet.Ticket(0)); err != nil {
		return organiser, fmt.Errorf("%s: %w", f.slipPath(name.file), err)
	}
	return sheet.Slip().Organiser, nil
}

// count goes by the sold slips. An unsold one only explains numbers that none of them has.
func (n *Numbers) count(slips []slipName) {
	slices.SortStableFunc(slips, func(a, b slipName) int { return cmp.Compare(a.first, b.first) })
	soldTo := n.Next
	var between []slipName // the unsold slips that reach beyond soldTo
	explain := func(end uint64) {
		for _, s := range between {
			n.Gaps = extended(n.Gaps, soldTo, min(s.first, end))
			n.Unsold = extended(n.Unsold, max(soldTo, s.first), min(s.end, end))
			soldTo = max(soldTo, min(s.end, end))
		}
		n.Gaps = extended(n.Gaps, soldTo, end)
	}
	for _, s := range slips {
		n.Next = max(n.Next, s.end)
		if !s.isSold {
			between = append(between, s)
			continue
		}
		n.Slips, n.Sold = n.Slips+1, n.Sold+s.end-s.first
		n.Twice = extended(n.Twice, s.first, min(soldTo, s.end))
		explain(s.first)
		soldTo = max(soldTo, s.end)
		between = slices.DeleteFunc(between, func(s slipName) bool { return s.end <= soldTo })
	}
	explain(n.Next)
}

// extended adds the numbers from first to before end, if there are any.
func extended(spans []Span, first, end uint64) []Span {
	if first >= end {
		return spans
	} else if n := len(spans); n > 0 && spans[n-1].Last+1 >= first {
		spans[n-1].Last = max(spans[n-1].Last, end-1)
		return spans
	}
	return append(spans, Span{first, end - 1})
}
