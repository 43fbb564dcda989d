package upstream

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
)

// One answer of an archive is made from so many tiles, of which a few are fetched side by side.
const tilesPerAnswer, tilesAtOnce = 32, 4

// ErrExport is the failure of a server of an export's files, when it is asked for the present lineage.
var ErrExport = errors.New(`it serves an export, and is no mirror; give it to "verify", "get" or a mirror's --archive`)

// AsArchive returns the same server, for one that has only an export's files. [Server.History] then reads its tiles.
func (s Server) AsArchive() *Server {
	s.archive = true
	return &s
}

// IsArchive reports whether the server came from [Server.AsArchive].
func (s *Server) IsArchive() bool { return s.archive }

// File returns one of the files of an export. Every member and mirror has the tiles too.
func (s *Server) File(ctx context.Context, chain spec.Hash, name string, limit int) ([]byte, error) {
	return s.get(ctx, api.ChainPath(chain)+"/v1/"+name, 0, limit)
}

// LastStored returns the newest round in the server's store. Unlike [Server.Latest], it works in a catch-up.
func (s *Server) LastStored(ctx context.Context, c *spec.Chain) (*spec.Round, error) {
	number, err := s.Newest(ctx, c, history.Openings)
	if err != nil {
		return nil, err
	}
	return s.round(ctx, c, fmt.Sprint("rounds/", max(1, number)))
}

// ParseTile decodes a tile that must have a number, and whose committees the chain must know.
func ParseTile(c *spec.Chain, number uint64, data []byte) (*spec.Tile, error) {
	tile, err := c.ParseTile(data)
	if err == nil && tile.Blocks.Epochs[0].Header.Epoch != c.FirstEpoch(number*uint64(c.BlocksPerTile())+1) {
		return nil, fmt.Errorf("%w tile: it is not number %d", spec.ErrInvalid, number)
	}
	return tile, err
}

// historyFromTiles answers as a mirror would that held only the seals and openings of the archive's tiles.
func (s *Server) historyFromTiles(ctx context.Context, c *spec.Chain, want history.Want) (*history.Answer, error) {
	perTile := uint64(c.RoundsPerTile())
	if want.Part == history.Seals {
		perTile = uint64(c.BlocksPerTile())
	} else if want.Part != history.Openings {
		return &history.Answer{Want: want}, nil
	}
	body, err := s.File(ctx, c.Hash(), spec.IndexFile, spec.MaxIndexSize)
	if err != nil {
		return nil, err
	}
	index, err := c.ParseIndex(body)
	if err != nil {
		return nil, err
	}
	oldest, end := index.FirstTile*perTile+1, min(want.End, (index.LastTile+1)*perTile+1)
	if end <= oldest {
		return &history.Answer{Want: want}, nil
	} else if end <= want.First {
		return &history.Answer{Want: want, First: end}, nil
	}
	first := max(want.First, oldest, end-min(end, tilesPerAnswer*perTile))
	firstTile := (first - 1) / perTile
	records := make([][][]byte, (end-2)/perTile-firstTile+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tilesAtOnce)
	for i := range records {
		group.Go(func() (err error) {
			records[i], err = s.recordsOfTile(ctx, c, want.Part, firstTile+uint64(i))
			if isMissing(err) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	from, to := newestRun(records)
	if from == to {
		return &history.Answer{Want: want, First: first}, nil
	}
	first = max(first, (firstTile+uint64(from))*perTile+1)
	end = min(end, (firstTile+uint64(to))*perTile+1)
	wanted := slices.Concat(records[from:to]...)[(first-1)%perTile:][:end-first]
	return &history.Answer{Want: want, First: first, Records: slices.Concat(wanted...)}, nil
}

// isMissing reports whether a web server says that it has no such file. An object store says so with 403.
func isMissing(err error) bool {
	refusal, refused := errors.AsType[*Refusal](err)
	return refused && slices.Contains([]int{http.StatusForbidden, http.StatusNotFound, http.StatusGone}, refusal.Status)
}

// newestRun returns the bounds of the last tiles in a row that have records.
func newestRun(tiles [][][]byte) (from, to int) {
	to = len(tiles)
	for to > 0 && tiles[to-1] == nil {
		to--
	}
	from = to
	for from > 0 && tiles[from-1] != nil {
		from--
	}
	return from, to
}

func (s *Server) recordsOfTile(
	ctx context.Context, c *spec.Chain, part history.Part, number uint64,
) (records [][]byte, err error) {
	body, err := s.File(ctx, c.Hash(), spec.TileFile(number), c.MaxTileSize())
	if err != nil {
		return nil, err
	}
	tile, err := ParseTile(c, number, body)
	if err == nil {
		err = c.Reaches(tile.Blocks.NextHeader)
	}
	switch {
	case errors.Is(err, spec.ErrUnknownCommittee): // handovers are taken only from those who have a say in hearings
		return nil, errors.New("its tile needs handovers that no upstream has given yet")
	case err != nil:
		return nil, err
	case part == history.Seals:
		for _, seal := range c.Seals(tile) {
			records = append(records, seal.Bytes())
		}
	default:
		for _, opening := range tile.Openings {
			records = append(records, opening[:])
		}
	}
	return records, nil
}
