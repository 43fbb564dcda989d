package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// maxInfoSize has room for the largest committee.
const maxInfoSize = 4 << 20

// Progress counts tiles, and may be read while the work goes on.
type Progress struct{ Done, Total atomic.Uint64 }

// An Export is one whose files have been checked, but for the tiles.
type Export struct {
	Chain *spec.Chain // with the export's handovers
	Index spec.Index
	files Files

	HasClaims bool
}

// ErrNone reports a place that has no export at all, as when a path is mistyped.
var ErrNone = errors.New("it holds no export of this chain")

// Open checks all of an export but its tiles. A web server does not list its files, so foreign ones go unseen.
func (s Site) Open(ctx context.Context) (*Export, error) {
	if _, err := s.Read(ctx, spec.IndexFile, spec.MaxIndexSize); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", s.Server.URL, ErrNone)
	}
	return open(ctx, s, s.Chain)
}

// Open checks all of an export but its tiles, and that the folder has no other file.
func (f Folder) Open(ctx context.Context) (*Export, error) {
	if _, err := os.Stat(filepath.Join(f.Dir, "chains")); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(`%s: %w; name the folder that has "chains" in it`, f.Dir, ErrNone)
	}
	l, err := f.list()
	if err != nil {
		return nil, err
	} else if l.foreign != "" {
		return nil, fmt.Errorf("%q: %w export: this file is no part of one of this chain", l.foreign, spec.ErrInvalid)
	} else if len(l.leftovers) > 0 {
		return nil, unfinished(l.leftovers[0], "this file is left over")
	} else if _, err := os.Stat(f.Path(spec.IndexFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, unfinished(f.Path(spec.IndexFile), "this file is missing")
	}
	e, err := open(ctx, f, f.Chain)
	if err != nil {
		return nil, err
	}
	return e, f.checkListed(l, e.Index)
}

// checkListed fails if the folder has a tile or a handover that its index lacks.
func (f Folder) checkListed(l listing, index spec.Index) error {
	unlisted := "this file is not listed in " + f.Path(spec.IndexFile)
	for number := range l.tiles {
		if number < index.FirstTile || number > index.LastTile {
			return unfinished(f.Path(spec.TileFile(number)), unlisted)
		}
	}
	for number := range l.claims {
		if !l.tiles[number] || !l.claims[index.FirstTile] {
			return unfinished(f.Path(spec.ClaimsFile(number)), "this file's tile, or the first tile's claims, are missing")
		}
	}
	for number := range l.handovers {
		if number > index.Handovers {
			return unfinished(f.Path(spec.HandoverFile(number)), unlisted)
		}
	}
	return nil
}

func unfinished(path, fault string) error {
	return fmt.Errorf("%s: %w export: %s; if the export was interrupted, run it again", path, spec.ErrInvalid, fault)
}

func open(ctx context.Context, files Files, hash spec.Hash) (*Export, error) {
	c, err := load(ctx, files, spec.InfoFile, maxInfoSize, func(data []byte) (*spec.Chain, error) {
		c, err := spec.VerifyInfo(hash, data)
		if err != nil {
			return nil, err
		}
		return c, checkSame(data, c.Info())
	})
	if err != nil {
		return nil, err
	}
	index, err := load(ctx, files, spec.IndexFile, spec.MaxIndexSize, c.ParseIndex)
	if err != nil {
		return nil, err
	}
	if err := loadHandovers(ctx, files, c, index.Handovers); err != nil {
		return nil, err
	}
	lineage := c.ExportedLineage(index.Handovers)
	_, err = load(ctx, files, spec.LineageFile, len(lineage), func(data []byte) (any, error) {
		return nil, checkSame(data, lineage)
	})
	if err != nil {
		return nil, err
	}
	e := &Export{Chain: c, Index: index, files: files}
	return e, e.findClaims(ctx)
}

func checkSame(data, written []byte) error {
	if !bytes.Equal(data, written) {
		return errAltered
	}
	return nil
}

// CheckTiles checks every tile. See [Export.CheckRounds].
func (e *Export) CheckTiles(ctx context.Context, progress *Progress, signers *audit.Signers) (*spec.Round, error) {
	first, last := e.Chain.RoundsOf(e.Index)
	return e.CheckRounds(ctx, first, last, progress, signers)
}

// CheckRounds checks the tiles of some rounds on every core, and that each leads to the next.
// It counts who has signed those rounds, and returns the last.
func (e *Export) CheckRounds(
	ctx context.Context, first, last uint64, progress *Progress, signers *audit.Signers,
) (*spec.Round, error) {
	c := e.Chain
	number, end := c.TileOf(first), c.TileOf(last)+1
	progress.Total.Store(end - number)
	oldest, size := number, tilesPerBatch(c, end-number)
	check := func(ctx context.Context, batch int) ([]*spec.Tile, error) {
		from := oldest + uint64(batch)*size
		return e.checkBatch(ctx, from, min(size, end-from))
	}
	var before *spec.Tile
	err := audit.InOrder(ctx, int((end-oldest-1)/size+1), check, func(tiles []*spec.Tile) error {
		for _, tile := range tiles {
			if before != nil {
				if err := checkLink(e.files, number-1, before, tile); err != nil {
					return err
				}
			}
			for _, epoch := range tile.Blocks.Epochs {
				if h := epoch.Header; h.Epoch >= c.EpochOf(first) && h.Epoch <= c.EpochOf(last) {
					signers.Add(c, h, epoch.Certificate)
				}
			}
			before, number = tile, number+1
			progress.Done.Add(1)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	place := int((last - 1) % uint64(c.RoundsPerTile()))
	return c.Round(before.Blocks.Epochs[place/c.RoundsPerEpoch], last, before.Openings[place]), nil
}

func tilesPerBatch(c *spec.Chain, tiles uint64) uint64 {
	return audit.BatchSize(tiles, audit.RoundsPerBatch/uint64(c.RoundsPerTile()))
}

// checkBatch checks every certificate, and not only those that prove a tile, since a verdict names their signers.
func (e *Export) checkBatch(ctx context.Context, from, count uint64) ([]*spec.Tile, error) {
	tiles := make([]*spec.Tile, count)
	err := audit.ReadEach(ctx, len(tiles), func(i int) (err error) {
		tiles[i], err = loadTile(ctx, e.files, e.Chain, from+uint64(i))
		return err
	})
	if err != nil {
		return nil, err
	}
	good, err := e.Chain.CheckTiles(tiles)
	if err != nil {
		return nil, blame(e.files, spec.TileFile(from+uint64(good)), err)
	}
	return tiles, audit.ReadEach(ctx, len(tiles), func(i int) error {
		return e.checkClaimsOf(ctx, from+uint64(i), tiles[i])
	})
}

// loadTile only decodes.
func loadTile(ctx context.Context, files Files, c *spec.Chain, number uint64) (*spec.Tile, error) {
	return load(ctx, files, spec.TileFile(number), c.MaxTileSize(), func(data []byte) (*spec.Tile, error) {
		return upstream.ParseTile(c, number, data)
	})
}
