// Package export writes a chain's past as plain files, which any web server can serve, and checks such files.
// docs/SPEC.md has their names and formats, under "Exports".
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Files are those of an export, and are not yet believed.
type Files interface {
	// Read fails with [fs.ErrNotExist] if the file is absent, and refuses one that is over the limit.
	Read(ctx context.Context, name string, limit int) ([]byte, error)
	// Path returns what a user calls the file.
	Path(name string) string
}

// A Site is an export at a web server.
type Site struct {
	Server *upstream.Server
	Chain  spec.Hash
}

func (s Site) Path(name string) string { return s.Server.URL + "/" + prefix(s.Chain) + name }

func (s Site) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	data, err := audit.Retrying(ctx, []*upstream.Server{s.Server}, new(atomic.Int64),
		func(ctx context.Context, server *upstream.Server) ([]byte, error) {
			return server.File(ctx, s.Chain, name, limit)
		})
	if refusal, ok := errors.AsType[*upstream.Refusal](err); ok && refusal.Status == http.StatusNotFound {
		return nil, fs.ErrNotExist
	}
	return data, err
}

// A Folder is an export on a disk.
type Folder struct {
	Dir   string
	Chain spec.Hash
}

func prefix(chain spec.Hash) string { return "chains/" + chain.String() + "/v1/" }

func (f Folder) Path(name string) string { return filepath.Join(f.Dir, prefix(f.Chain), name) }

func (f Folder) Read(_ context.Context, name string, limit int) ([]byte, error) {
	if info, err := os.Stat(f.Path(name)); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() || info.Size() > int64(limit) { // reading a pipe could take for ever
		return nil, fmt.Errorf("%w file: it is too long, or is no plain file", spec.ErrMalformed)
	}
	return os.ReadFile(f.Path(name))
}

// lockFile lies at the top of a folder while an export writes to it.
const lockFile = "export.lock"

// A listing is what a folder holds, by the files' names alone.
type listing struct {
	tiles, handovers map[uint64]bool
	claims           map[uint64]bool // by tile
	leftovers        []string        // the paths of what an interrupted export leaves
	foreign          string          // the path of some file that no export of this chain has
}

func (f Folder) list() (listing, error) {
	l := listing{tiles: map[uint64]bool{}, handovers: map[uint64]bool{}, claims: map[uint64]bool{}}
	err := fs.WalkDir(os.DirFS(f.Dir), ".", func(at string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		name, ours := strings.CutPrefix(at, prefix(f.Chain))
		name, temporary := strings.CutSuffix(name, ".tmp")
		number, _ := strconv.ParseUint(path.Base(name), 10, 64) // the name is held to it below
		isTile, isHandover := name == spec.TileFile(number), number > 0 && name == spec.HandoverFile(number)
		known := isTile || isHandover || name == spec.InfoFile || name == spec.LineageFile || name == spec.IndexFile
		isClaims := name == spec.ClaimsFile(number)
		switch {
		case !entry.Type().IsRegular(), at != lockFile && (!ours || !(known || isClaims)):
			l.foreign = filepath.Join(f.Dir, at)
			return fs.SkipAll
		case temporary || at == lockFile:
			l.leftovers = append(l.leftovers, filepath.Join(f.Dir, at))
		case isTile:
			l.tiles[number] = true
		case isClaims:
			l.claims[number] = true
		case isHandover:
			l.handovers[number] = true
		}
		return nil
	})
	if err != nil {
		return l, fmt.Errorf("in %s: %w", f.Dir, err)
	}
	return l, nil
}

// load reads a file and checks it. Any failure names the file.
func load[T any](ctx context.Context, files Files, name string, limit int, check func([]byte) (T, error)) (T, error) {
	var value T
	data, err := files.Read(ctx, name, limit)
	if err == nil {
		value, err = check(data)
	}
	switch {
	case err == nil:
		return value, nil
	case errors.Is(err, fs.ErrNotExist):
		err = errMissing
	case errors.Is(err, spec.ErrUnknownCommittee):
		err = fmt.Errorf("%w file: the export's handovers do not lead to its committee", spec.ErrInvalid)
	case errors.Is(err, spec.ErrWrongChain):
		err = fmt.Errorf("%w file: it is not this chain's genesis", spec.ErrInvalid)
	}
	return value, fmt.Errorf("%s: %w", files.Path(name), err)
}

var (
	errMissing = fmt.Errorf("%w export: this file is missing", spec.ErrInvalid)
	errAltered = fmt.Errorf("%w file: it is not as an export writes it", spec.ErrInvalid)
)

// loadHandovers extends a chain by an export's first handovers.
func loadHandovers(ctx context.Context, files Files, c *spec.Chain, count uint64) error {
	for number := uint64(1); number <= count; number++ {
		_, err := load(ctx, files, spec.HandoverFile(number), spec.MaxHandoverSize, func(data []byte) (any, error) {
			h, err := spec.ParseHandover(data)
			if err != nil {
				return nil, err
			} else if h.Changes == nil || h.Header.Committee != c.Committee(number-1).ID() {
				return nil, errAltered
			}
			return nil, c.Extend(h)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkLink fails unless a tile leads to the one after it.
func checkLink(files Files, number uint64, tile, next *spec.Tile) error {
	if tile.Blocks.NextHeader != next.Blocks.Epochs[0].Header {
		return fmt.Errorf("%s: %w tile: it is of another history than tile %d",
			files.Path(spec.TileFile(number)), spec.ErrInvalid, number+1)
	}
	return nil
}

// tilesPerStep keeps every core busy, and bounds the memory.
func tilesPerStep() int { return 32 * runtime.GOMAXPROCS(0) }

// each runs more jobs at once than there are cores, since they also wait for the network and the disk.
func each(ctx context.Context, count int, job func(ctx context.Context, i int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0) + 4)
	for i := 0; i < count && running.Err() == nil; i++ {
		group.Go(func() error { return job(running, i) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
