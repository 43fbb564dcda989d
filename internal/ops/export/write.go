package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A Job makes a folder hold the tiles of the rounds from First through Last. The folder keeps the tiles that it has,
// and gets all that lie between, so that it is always one run.
type Job struct {
	audit.Remote
	Dir string
	// First is 0 to begin where the folder does, or else with round 1. Last is 0 for the newest tile that is final.
	First, Last uint64
	// Progress counts the tiles that the folder lacked.
	Progress Progress

	WithClaims bool // a folder that has claims gets them in any case

	folder Folder
	held   listing
	old    *spec.Index // of the last run that finished, if that is known
}

// Run writes only whole and verified files, and the index last. So it may be killed at any time, and run again.
// It checks no tile again that lies inside the folder's index, so its work does not grow with the years.
// The job's chain must be at its genesis.
func (j *Job) Run(ctx context.Context) (index spec.Index, err error) {
	unlock, err := j.claim()
	if err != nil {
		return index, err
	}
	defer unlock()
	var handovers uint64
	for j.held.handovers[handovers+1] {
		handovers++
	}
	// The folder's come first, so that servers with another lineage are found out.
	if err := loadHandovers(ctx, j.folder, j.Chain, handovers); err != nil {
		return index, damaged(err)
	}
	if err := j.Lineage(ctx); err != nil {
		return index, err
	}
	index, err = j.plan(ctx)
	if err != nil {
		return index, err
	}
	if err := j.checkLooseTiles(ctx, index); err != nil {
		return index, damaged(err)
	}
	if err := j.writeTiles(ctx, index); err != nil {
		return index, err
	}
	if err := j.writeClaims(ctx, index); err != nil {
		return index, err
	}
	return j.finish(ctx, index, handovers)
}

// damaged is for a fault in what the folder held before.
// That is not replaced, since it may be right and the servers wrong.
func damaged(err error) error {
	if history.IsLie(err) {
		return fmt.Errorf("%w; move that file away, and run this again", err)
	}
	return err
}

// checkLooseTiles checks those that no finished run has listed, and those to which others are about to be joined.
func (j *Job) checkLooseTiles(ctx context.Context, index spec.Index) error {
	held := j.held.tiles
	loose := func(number uint64) bool {
		return held[number] && (j.old == nil || number <= j.old.FirstTile || number >= j.old.LastTile ||
			!held[number-1] || !held[number+1])
	}
	for first := index.FirstTile; first <= index.LastTile; first++ {
		if !loose(first) {
			continue
		}
		run := spec.Index{FirstTile: first, LastTile: first}
		for loose(run.LastTile + 1) {
			run.LastTile++
		}
		e := Export{Chain: j.Chain, Index: run, files: j.folder}
		if _, err := e.CheckTiles(ctx, new(Progress), new(audit.Signers)); err != nil {
			return err
		}
		first = run.LastTile
	}
	return nil
}

// claim keeps other exports out of the folder, lists it, and clears away what a killed one has left.
func (j *Job) claim() (unlock func(), err error) {
	j.folder = Folder{j.Dir, j.Chain.Hash()}
	if err := os.MkdirAll(j.Dir, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(j.Dir, lockFile))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another export is writing to %s; wait until it has ended", j.Dir)
	}
	unlock = func() {
		_ = os.Remove(lock.Path()) // first, or it could be the next export's; a check names it if it stays
		_ = lock.Unlock()          // which the end of the process does too
	}
	j.held, err = j.folder.list()
	if err == nil && j.held.foreign != "" {
		err = fmt.Errorf("%q is no part of an export of this chain; remove it, or name an empty folder", j.held.foreign)
	}
	for _, path := range j.held.leftovers {
		if err == nil && path != lock.Path() {
			err = os.Remove(path)
		}
	}
	if err != nil {
		unlock()
	}
	return unlock, err
}

// plan returns the tiles that the folder is to hold.
func (j *Job) plan(ctx context.Context) (index spec.Index, err error) {
	c := j.Chain
	newest, err := j.Highest(ctx)
	if err != nil {
		return index, fmt.Errorf("the newest round: %w", err)
	}
	// A resume can change a tile's last bytes until a round of the second block after it is out.
	wait := c.RoundsThrough(1) + 1
	index = spec.Index{FirstTile: c.TileOf(max(1, j.First)), LastTile: c.TileOf(max(1, j.First, j.Last))}
	if _, last := c.RoundsOf(index); newest < last+wait {
		return index, fmt.Errorf("round %d can be exported once round %d is out, which is due at %s, "+
			`and the newest here is %d; if the chain has ended, save its last rounds with "tallyglass watch --json"`,
			max(1, j.First, j.Last), last+wait, c.Due(last+wait).Format(spec.TimeLayout), newest)
	} else if j.Last == 0 {
		index.LastTile = c.TileOf(newest-wait+1) - 1
	}
	// An index that is absent or damaged is made anew from the tiles that are there.
	if old, err := load(ctx, j.folder, spec.IndexFile, spec.MaxIndexSize, c.ParseIndex); err == nil {
		j.old = &old
		if j.First == 0 {
			index.FirstTile = min(old.FirstTile, index.LastTile)
		}
		index.FirstTile, index.LastTile = min(index.FirstTile, old.FirstTile), max(index.LastTile, old.LastTile)
	} else if !history.IsLie(err) {
		return index, err
	}
	for number := range j.held.tiles {
		index.FirstTile, index.LastTile = min(index.FirstTile, number), max(index.LastTile, number)
	}
	if _, last := c.RoundsOf(index); last > newest {
		return index, fmt.Errorf("%s reaches round %d, and the newest at these servers is %d", j.Dir, last, newest)
	}
	return index, nil
}

// writeTiles works from the newest down. That one has a hearing, and its hashes then fix each tile before it.
// So nothing that retired keys have forged is ever written, where a web server might pass it on.
func (j *Job) writeTiles(ctx context.Context, index spec.Index) error {
	var missing []uint64
	for number := index.FirstTile; number <= index.LastTile; number++ {
		if !j.held.tiles[number] {
			missing = append(missing, number)
		}
	}
	slices.Reverse(missing)
	j.Progress.Total.Store(uint64(len(missing)))
	batches := slices.Collect(slices.Chunk(missing, int(tilesPerBatch(j.Chain, uint64(len(missing))))))
	fetch := func(ctx context.Context, i int) ([]*spec.Tile, error) { return j.fetchBatch(ctx, batches[i]) }
	taken := 0
	return audit.InOrder(ctx, len(batches), fetch, func(tiles []*spec.Tile) error {
		numbers := batches[taken]
		taken++
		if err := j.join(ctx, numbers, tiles); err != nil {
			return err
		}
		for _, number := range numbers {
			j.held.tiles[number] = true
		}
		return each(ctx, len(numbers), func(_ context.Context, i int) error {
			defer j.Progress.Done.Add(1)
			return j.write(spec.TileFile(numbers[i]), tiles[i].Bytes())
		})
	})
}

// fetchBatch checks some tiles together. From any false one on, it checks each as it comes, to pass over its server.
func (j *Job) fetchBatch(ctx context.Context, numbers []uint64) ([]*spec.Tile, error) {
	tiles := make([]*spec.Tile, len(numbers))
	fetchFrom := func(from int, checked bool) error {
		return audit.ReadEach(ctx, len(numbers)-from, func(i int) (err error) {
			tiles[from+i], err = j.fetch(ctx, numbers[from+i], checked)
			return err
		})
	}
	if err := fetchFrom(0, false); err != nil {
		return nil, err
	}
	good, _ := j.Chain.CheckTiles(tiles)
	return tiles, fetchFrom(good, true)
}

// fetch passes over a server that lacks the tile or, if it is to be checked, forges it.
func (j *Job) fetch(ctx context.Context, number uint64, checked bool) (*spec.Tile, error) {
	c := j.Chain
	from := func(ctx context.Context, s *upstream.Server) (*spec.Tile, error) {
		return upstream.Following(ctx, s, c, c.ExtendBy, func() (*spec.Tile, error) {
			data, err := s.File(ctx, c.Hash(), spec.TileFile(number), c.MaxTileSize())
			if err != nil {
				return nil, err
			}
			tile, err := upstream.ParseTile(c, number, data)
			if err == nil && checked {
				_, err = c.CheckTiles([]*spec.Tile{tile})
			}
			return tile, err
		})
	}
	tile, err := audit.Retrying(ctx, j.Servers, j.Quick, from)
	if err != nil {
		return nil, fmt.Errorf("tile %d: %w", number, err)
	}
	return tile, nil
}

// join holds some new tiles, newest first, to each other and to those in the folder.
func (j *Job) join(ctx context.Context, numbers []uint64, tiles []*spec.Tile) error {
	tileAt := func(number uint64) (*spec.Tile, error) {
		if i := slices.Index(numbers, number); i >= 0 {
			return tiles[i], nil
		}
		return loadTile(ctx, j.folder, j.Chain, number)
	}
	link := func(number uint64) error {
		tile, err := tileAt(number)
		next, nextErr := tileAt(number + 1)
		if err := errors.Join(err, nextErr); err != nil {
			return err
		}
		return checkLink(j.folder, number, tile, next)
	}
	for i, number := range numbers {
		var err error
		if i > 0 || j.held.tiles[number+1] {
			err = link(number)
		} else {
			err = j.Confirm(ctx, &tiles[i].Blocks)
		}
		if err == nil && number > 0 && j.held.tiles[number-1] {
			err = link(number - 1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// finish writes all but the tiles. It leaves out later handovers than theirs, which no hearing has covered.
// So many of the folder's handovers have been checked.
func (j *Job) finish(ctx context.Context, index spec.Index, checked uint64) (spec.Index, error) {
	c := j.Chain
	last, err := loadTile(ctx, j.folder, c, index.LastTile)
	if err != nil {
		return index, err
	}
	index.Handovers = c.CommitteeAt(last.Blocks.NextHeader.Epoch + 1).Number
	err = j.folder.checkListed(j.held, index)
	for number := checked + 1; number <= index.Handovers && err == nil; number++ {
		if !j.held.handovers[number] {
			err = j.write(spec.HandoverFile(number), c.Committee(number).Handover().Bytes())
		} else if h, unread := loadHandover(ctx, j.folder, number, c.Committee(number-1).ID()); unread != nil {
			err = unread
		} else {
			err = blame(j.folder, spec.HandoverFile(number), c.Extend(h))
		}
	}
	if err != nil {
		return index, damaged(err)
	}
	err = errors.Join(j.write(spec.InfoFile, c.Info()), j.write(spec.LineageFile, c.ExportedLineage(index.Handovers)))
	if err != nil {
		return index, err
	}
	if err := j.write(spec.IndexFile, index.JSON()); err != nil {
		return index, err
	}
	return index, durable.Flush(j.folder.Path(spec.IndexFile)) // for the names of the new folders
}

// write lets everybody read the file, since a web server runs as a user of its own.
func (j *Job) write(name string, data []byte) error {
	path := j.folder.Path(name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.Replace(path, data, 0o644)
}
