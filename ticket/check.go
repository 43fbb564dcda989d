package ticket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
)

// A Report says what a folder is good for.
type Report struct {
	// Whole is how many batches have all the draws that their stamps or postmarks hold, and Tickets how many those are.
	Whole   int `json:"whole"`
	Tickets int `json:"tickets"`
	// Waiting is how many are not registered yet. The original may have sold more of these.
	Waiting int `json:"waiting"`
	// Faults has a line for each other batch, which names its file.
	Faults []string `json:"faults"`
}

// Check compares each batch in an office's folder, or in a backup of one, with its stamp or postmark. It sends no
// claim, writes nothing and takes no lock, so it is safe at any time. It cannot tell of a batch that the folder lacks.
func Check(ctx context.Context, c *client.Client, organiser *draw.Organiser, dir string) (*Report, error) {
	f := &folder{dir: dir, organiser: organiser, chain: c.Chain().Hash()}
	if err := f.checkExists(); err != nil {
		return nil, err
	}
	ids, waiting, err := f.allBatches()
	if err != nil {
		return nil, err
	}
	slips, err := Audit(ctx, c, dir, 0)
	if err != nil {
		return nil, err
	} else if slips.Organiser != (beacon.Hash{}) && slips.Organiser != organiser.Key() {
		return nil, fmt.Errorf("%w %v", draw.ErrOtherKey, slips.Organiser)
	}
	each := make([]Report, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for i, id := range ids {
		group.Go(func() (err error) {
			each[i], err = f.check(ctx, c, id, waiting[id])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	all := &Report{Whole: slips.Slips, Tickets: int(slips.Sold), Faults: slips.Faults}
	for _, r := range each {
		all.Whole, all.Tickets, all.Waiting = all.Whole+r.Whole, all.Tickets+r.Tickets, all.Waiting+r.Waiting
		all.Faults = append(all.Faults, r.Faults...)
	}
	return all, nil
}

// allBatches returns the registered batches' IDs in order, and the files of those that are waiting.
func (f *folder) allBatches() ([]beacon.DrawID, map[beacon.DrawID][]string, error) {
	waiting, err := f.waiting()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	ids := slices.Collect(maps.Keys(waiting))
	for _, state := range []string{retiredDir, spareDir} {
		names, err := f.namesIn(state)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		for name := range names {
			if id, ok := idIn(name); ok {
				ids = append(ids, id)
			}
		}
	}
	slices.SortFunc(ids, func(a, b beacon.DrawID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids), waiting, nil
}

func (f *folder) check(ctx context.Context, c *client.Client, id beacon.DrawID, waiting []string) (Report, error) {
	stamp, err := c.Stamp(ctx, id) // first, or a batch that is still selling could seem short
	if err != nil {
		return Report{}, err
	}
	copies, unread := f.copiesOf(id, waiting)
	switch {
	case isNotOurFolder(unread):
		return Report{}, unread
	case stamp.Claim == nil && errors.Is(unread, draw.ErrNoDraws): // which a crash in the first write leaves
		return Report{}, nil
	case unread != nil:
		return Report{Faults: []string{unread.Error()}}, nil
	case !stamp.Final:
		return Report{Waiting: 1}, nil
	case stamp.Claim == nil:
		return Report{Faults: []string{copies[0].path + ": it was not registered in time"}}, nil
	}
	_, registered, err := registeredIn(copies, stamp)
	if err != nil {
		return Report{Faults: []string{err.Error()}}, nil
	}
	return Report{Whole: 1, Tickets: registered.Len()}, nil
}
