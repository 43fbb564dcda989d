package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// firstHeight returns the height of a tile's first block.
func firstHeight(c *spec.Chain, tile uint64) uint64 { return tile*uint64(c.BlocksPerTile()) + 1 }

func tileOfHeight(c *spec.Chain, height uint64) uint64 {
	return (height - 1) / uint64(c.BlocksPerTile())
}

// writeClaims gives each tile its claims, if they were asked for or the folder has some.
func (j *Job) writeClaims(ctx context.Context, index spec.Index) error {
	if !j.WithClaims && len(j.held.claims) == 0 {
		return nil
	}
	err := each(ctx, int(index.LastTile-index.FirstTile+1), func(ctx context.Context, i int) error {
		number := index.FirstTile + uint64(i)
		if j.held.claims[number] {
			return nil
		}
		tile, err := loadTile(ctx, j.folder, j.Chain, number)
		if err != nil {
			return err
		}
		data, err := audit.Retrying(ctx, j.Servers, j.Quick, func(ctx context.Context, s *upstream.Server) ([]byte, error) {
			return fetchClaims(ctx, j.Chain, s, number, tile)
		})
		if err != nil {
			return fmt.Errorf("the claims of tile %d: %w", number, err)
		}
		return j.write(spec.ClaimsFile(number), data)
	})
	for number := index.FirstTile; number <= index.LastTile && err == nil; number++ {
		j.held.claims[number] = true
	}
	return err
}

func fetchClaims(
	ctx context.Context, c *spec.Chain, s *upstream.Server, number uint64, tile *spec.Tile,
) (data []byte, _ error) {
	var all []*registry.Record
	for len(all) < c.BlocksPerTile() {
		records, err := s.Claims(ctx, c, firstHeight(c, number)+uint64(len(all)), uint64(c.BlocksPerTile()-len(all)))
		if err != nil {
			return nil, err
		}
		all = append(all, records...)
	}
	for _, record := range all {
		data = history.AppendClaims(data, record)
	}
	return data, checkClaims(c, tile, all)
}

func checkClaims(c *spec.Chain, tile *spec.Tile, records []*registry.Record) error {
	for i, record := range records {
		if err := record.Check(tile.Blocks.Epochs[i*c.EpochsPerBlock].Header); err != nil {
			return err
		}
	}
	return nil
}

// loadClaims returns a record for each block of a tile, and checks them with a function.
func (e *Export) loadClaims(
	ctx context.Context, number uint64, check func([]*registry.Record) error,
) ([]*registry.Record, error) {
	c, blocks := e.Chain, e.Chain.BlocksPerTile()
	limit := blocks * history.Claims.MaxRecord(c)
	return load(ctx, e.files, spec.ClaimsFile(number), limit, func(data []byte) ([]*registry.Record, error) {
		want := history.Want{Part: history.Claims, First: firstHeight(c, number), End: firstHeight(c, number+1)}
		split, err := (&history.Answer{Want: want, First: want.First, Records: data}).Split(c)
		if err != nil || len(split) != blocks {
			return nil, errAltered
		}
		records, err := history.ParseClaims(split)
		if err != nil {
			return nil, err
		}
		return records, check(records)
	})
}

// checkClaimsOf holds a tile's claims to its headers, if the export has claims.
func (e *Export) checkClaimsOf(ctx context.Context, number uint64, tile *spec.Tile) error {
	if !e.HasClaims {
		return nil
	}
	check := func(records []*registry.Record) error { return checkClaims(e.Chain, tile, records) }
	_, err := e.loadClaims(ctx, number, check)
	return err
}

// findClaims looks for the first tile's claims, since a web server lists no files.
func (e *Export) findClaims(ctx context.Context) error {
	limit := e.Chain.BlocksPerTile() * history.Claims.MaxRecord(e.Chain)
	_, err := e.files.Read(ctx, spec.ClaimsFile(e.Index.FirstTile), limit)
	e.HasClaims = !errors.Is(err, fs.ErrNotExist) && !errors.As(err, new(*upstream.Refusal))
	return ctx.Err()
}

// Heights returns the export's first and last block, for package ledger.
func (e *Export) Heights(context.Context) (first, last uint64, err error) {
	if !e.HasClaims {
		err = errors.New(`this export holds no claims; add them with "tallyglass export --claims"`)
	}
	return firstHeight(e.Chain, e.Index.FirstTile), firstHeight(e.Chain, e.Index.LastTile+1) - 1, err
}

// Header checks the tile of a block, and returns that block's first header.
func (e *Export) Header(ctx context.Context, height uint64) (spec.Header, error) {
	c, number := e.Chain, tileOfHeight(e.Chain, height)
	tiles, err := e.checkBatch(ctx, number, 1)
	if err != nil {
		return spec.Header{}, err
	}
	return tiles[0].Blocks.Epochs[int(height-firstHeight(c, number))*c.EpochsPerBlock].Header, nil
}

// Value checks the tile of a round, and returns that round's randomness.
func (e *Export) Value(ctx context.Context, round uint64) (spec.Hash, error) {
	c := e.Chain
	if _, last := c.RoundsOf(e.Index); round > last {
		return spec.Hash{}, fmt.Errorf("this export ends with round %d", last)
	}
	tiles, err := e.checkBatch(ctx, c.TileOf(round), 1)
	if err != nil {
		return spec.Hash{}, err
	}
	return c.Randomness(round, tiles[0].Openings[(round-1)%uint64(c.RoundsPerTile())]), nil
}

// Claims returns the unchecked records of from one to count blocks.
func (e *Export) Claims(ctx context.Context, from, count uint64) ([]*registry.Record, error) {
	number := tileOfHeight(e.Chain, from)
	records, err := e.loadClaims(ctx, number, func([]*registry.Record) error { return nil })
	if err != nil {
		return nil, err
	}
	records = records[from-firstHeight(e.Chain, number):]
	return slices.Clip(records[:min(count, uint64(len(records)))]), nil
}
