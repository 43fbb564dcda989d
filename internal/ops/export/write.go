package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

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
	// Progress counts the tiles that the folder lacked, and Checked those that are then read back.
	Progress, Checked Progress

	WithClaims bool // a folder that has claims gets them in any case

	folder Folder
	held   listing
	quick  atomic.Int64 // the server that last gave a good tile
}

// Run writes only whole and verified files, and the index last. So it may be killed at any time, and run again.
// It succeeds only if the whole folder is then sound.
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
		return index, err
	}
	if err := j.Lineage(ctx); err != nil {
		return index, err
	}
	index, err = j.plan(ctx)
	if err != nil {
		return index, err
	}
	if err := j.writeTiles(ctx, index); err != nil {
		return index, err
	}
	if err := j.writeClaims(ctx, index); err != nil {
		return index, err
	}
	index, err = j.finish(ctx, index)
	if err != nil {
		return index, err
	}
	return index, j.checkOldFiles(ctx, index)
}

// checkOldFiles fails if what the folder held before is damaged or of another history. It replaces nothing,
// since the folder may be right and the servers wrong.
func (j *Job) checkOldFiles(ctx context.Context, index spec.Index) error {
	_, err := open(ctx, j.folder, j.Chain.Hash())
	err = cmp.Or(err, j.folder.checkListed(j.held, index))
	if isAllNew := j.Progress.Total.Load() > index.LastTile-index.FirstTile; err == nil && !isAllNew {
		_, err = (&Export{Chain: j.Chain, Index: index, files: j.folder}).CheckTiles(ctx, &j.Checked, new(audit.Signers))
	}
	if history.IsLie(err) {
		return fmt.Errorf("%w; move that file away, and run this again", err)
	}
	return err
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
	newest, err := j.newest(ctx)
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

// newest asks every server, so that one which is behind cannot cut the export short.
func (j *Job) newest(ctx context.Context) (uint64, error) {
	c := j.Chain
	held := func(ctx context.Context, s *upstream.Server) (uint64, error) {
		r, err := upstream.Following(ctx, s, c, c.ExtendBy, func() (*spec.Round, error) { return s.LastStored(ctx, c) })
		if err != nil {
			return 0, err
		} else if err := c.CheckRound(r); err != nil {
			return 0, err
		}
		return r.Number, nil
	}
	var asking sync.WaitGroup
	rounds := make([]uint64, len(j.Servers))
	for i, s := range j.Servers {
		asking.Go(func() { rounds[i], _ = held(ctx, s) }) // if all fail, they are asked again
	}
	asking.Wait()
	if newest := slices.Max(rounds); newest > 0 {
		j.quick.Store(int64(slices.Index(rounds, newest)))
		return newest, nil
	}
	return audit.Retrying(ctx, j.Servers, &j.quick, held)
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
	for numbers := range slices.Chunk(missing, tilesPerStep()) {
		tiles := make([]*spec.Tile, len(numbers))
		err := each(ctx, len(numbers), func(ctx context.Context, i int) (err error) {
			defer j.Progress.Done.Add(1)
			tiles[i], err = j.fetch(ctx, numbers[i])
			return err
		})
		if err == nil {
			err = j.join(ctx, numbers, tiles)
		}
		if err == nil {
			err = each(ctx, len(numbers), func(_ context.Context, i int) error {
				return j.write(spec.TileFile(numbers[i]), tiles[i].Bytes())
			})
		}
		if err != nil {
			return err
		}
		for _, number := range numbers {
			j.held.tiles[number] = true
		}
	}
	return nil
}

// fetch passes over a server that lacks the tile or forges it.
func (j *Job) fetch(ctx context.Context, number uint64) (*spec.Tile, error) {
	c := j.Chain
	from := func(ctx context.Context, s *upstream.Server) (*spec.Tile, error) {
		return upstream.Following(ctx, s, c, c.ExtendBy, func() (*spec.Tile, error) {
			data, err := s.File(ctx, c.Hash(), spec.TileFile(number), c.MaxTileSize())
			if err != nil {
				return nil, err
			}
			return checkTile(c, number, data)
		})
	}
	tile, err := audit.Retrying(ctx, j.Servers, &j.quick, from)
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
		return j.heldTile(ctx, number)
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

// heldTile does not check the tile again.
func (j *Job) heldTile(ctx context.Context, number uint64) (*spec.Tile, error) {
	return load(ctx, j.folder, spec.TileFile(number), j.Chain.MaxTileSize(), func(data []byte) (*spec.Tile, error) {
		return upstream.ParseTile(j.Chain, number, data)
	})
}

// finish writes all but the tiles. It leaves out later handovers than theirs, which no hearing has covered.
func (j *Job) finish(ctx context.Context, index spec.Index) (spec.Index, error) {
	c := j.Chain
	last, err := j.heldTile(ctx, index.LastTile)
	if err != nil {
		return index, err
	}
	index.Handovers = c.CommitteeAt(last.Blocks.NextHeader.Epoch + 1).Number
	for number := uint64(1); number <= index.Handovers && err == nil; number++ {
		if !j.held.handovers[number] {
			err = j.write(spec.HandoverFile(number), c.Committee(number).Handover().Bytes())
		}
	}
	err = errors.Join(err, j.write(spec.InfoFile, c.Info()), j.write(spec.LineageFile, c.ExportedLineage(index.Handovers)))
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
