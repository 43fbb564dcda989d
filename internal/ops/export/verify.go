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

// CheckTiles checks every tile on every core, and that each leads to the next. It counts who has signed them,
// and returns the last round.
func (e *Export) CheckTiles(ctx context.Context, progress *Progress, signers *audit.Signers) (*spec.Round, error) {
	progress.Total.Store(e.Index.LastTile - e.Index.FirstTile + 1)
	var before *spec.Tile
	for first := e.Index.FirstTile; first <= e.Index.LastTile; {
		tiles := make([]*spec.Tile, min(uint64(tilesPerStep()), e.Index.LastTile-first+1))
		err := each(ctx, len(tiles), func(ctx context.Context, i int) (err error) {
			defer progress.Done.Add(1)
			number := first + uint64(i)
			check := func(data []byte) (*spec.Tile, error) { return checkTile(e.Chain, number, data) }
			tiles[i], err = load(ctx, e.files, spec.TileFile(number), e.Chain.MaxTileSize(), check)
			if err != nil {
				return err
			}
			return e.checkClaimsOf(ctx, number, tiles[i])
		})
		if err != nil {
			return nil, err
		}
		for _, tile := range tiles {
			if before != nil {
				err = checkLink(e.files, first-1, before, tile)
			}
			if err != nil {
				return nil, err
			}
			for _, epoch := range tile.Blocks.Epochs {
				signers.Add(e.Chain, epoch.Header, epoch.Certificate)
			}
			before, first = tile, first+1
		}
	}
	_, last := e.Chain.RoundsOf(e.Index)
	epochs, openings := before.Blocks.Epochs, before.Openings
	return e.Chain.Round(epochs[len(epochs)-1], last, openings[len(openings)-1]), nil
}

// checkTile checks every certificate, and not only those that prove the tile, since a verdict names their signers.
func checkTile(c *spec.Chain, number uint64, data []byte) (*spec.Tile, error) {
	tile, err := upstream.ParseTile(c, number, data)
	if err != nil {
		return nil, err
	}
	if _, err := c.CheckTile(tile); err != nil {
		return nil, err
	}
	for _, e := range tile.Blocks.Epochs {
		if err := c.CheckCertificate(e.Header, e.Certificate); err != nil {
			return nil, err
		}
	}
	return tile, nil
}
