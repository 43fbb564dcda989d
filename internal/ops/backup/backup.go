// Package backup saves a member's node keys, brings them back, and destroys the copies that are done with.
//
// A backup is a tar file of the seeds alone. Nothing else is ever taken out of one, so even an archive
// of a whole key folder cannot bring back a signing record.
package backup

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Seeds are sets of node keys, by their folder within the key folder: "." or "renewed/NAME".
type Seeds map[string]keyfolder.NodeSeed

// Paths returns the names of their files in a backup, in order.
func (s Seeds) Paths() (paths []string) {
	for _, folder := range slices.Sorted(maps.Keys(s)) {
		paths = append(paths, pathOf(folder))
	}
	return paths
}

// has looks in every folder, since an operator may have moved the keys to another.
func (s Seeds) has(seed keyfolder.NodeSeed) bool {
	return slices.Contains(slices.Collect(maps.Values(s)), seed)
}

func pathOf(folder string) string { return path.Join("keys", folder, "secret.key") }

// seedPath passes over the keys that a killed renewal has left half made, which can never get a seat.
var seedPath = regexp.MustCompile(`(?:^|/)keys/(renewed/[^/]+/)?secret\.key$`)

// Held reads and checks the keys in a key folder.
func Held(dir string) (Seeds, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, fmt.Errorf("%w; name the member's folder of keys", err)
	}
	folders, err := keyfolder.SeedFolders(dir)
	if err != nil {
		return nil, err
	}
	seeds := Seeds{}
	for _, folder := range folders {
		within, _ := filepath.Rel(dir, folder) // it lies there
		seeds[filepath.ToSlash(within)], err = keyfolder.LoadNodeSeed(folder)
		if err != nil {
			return nil, err
		}
	}
	return seeds, nil
}

// Read reads and checks the keys in a backup.
func Read(file string) (Seeds, error) {
	data, err := keyfolder.ReadFile(file)
	if err != nil {
		return nil, err
	}
	seeds, archive := Seeds{}, tar.NewReader(bytes.NewReader(data))
	// Without its closing zeros, an archive that was cut between two files would pass for whole.
	for isWhole := bytes.HasSuffix(data, make([]byte, 1024)); isWhole; {
		header, err := archive.Next()
		if err == io.EOF && len(seeds) > 0 {
			return seeds, nil
		} else if err != nil {
			break
		}
		if found := seedPath.FindStringSubmatch(path.Clean(header.Name)); found != nil {
			content, _ := io.ReadAll(io.LimitReader(archive, 1<<10)) // a short one does not parse
			seeds[path.Clean(found[1])], isWhole = keyfolder.ParseNodeSeed(content)
		}
	}
	return nil, fmt.Errorf("%s is damaged, or is no backup of node keys", file)
}

// Write saves all the keys of a key folder in a new file, and reads that back.
func Write(file, dir string) (Seeds, error) {
	seeds, err := Held(dir)
	if err != nil {
		return nil, err
	} else if len(seeds) == 0 {
		return nil, fmt.Errorf("%s holds no keys; mount its disk, or name the member's folder of keys", dir)
	}
	var data bytes.Buffer
	archive := tar.NewWriter(&data)
	for _, folder := range slices.Sorted(maps.Keys(seeds)) {
		content := seeds[folder].File()
		archive.WriteHeader(&tar.Header{Name: pathOf(folder), Mode: 0o600, Size: int64(len(content)), ModTime: time.Now()})
		archive.Write(content)
	}
	if err := archive.Close(); err != nil {
		return nil, err
	}
	if err := durable.CreateWhole(file, data.Bytes(), 0o600); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s exists, and a backup is never overwritten; choose another name", file)
	} else if err != nil {
		return nil, err
	}
	return Check(file, dir)
}

// Check fails unless a backup is sound, and holds all the keys that a key folder does. It returns the backup's.
func Check(file, dir string) (Seeds, error) {
	saved, err := Read(file)
	if err != nil {
		return nil, err
	}
	held, err := Held(dir)
	if err == nil && len(held) == 0 {
		err = fmt.Errorf("%s is sound, but %s holds no keys to compare it with", file, dir)
	}
	for folder, seed := range held {
		if !saved.has(seed) {
			return nil, fmt.Errorf("%s lacks the keys in %s; make a new backup", file, filepath.Join(dir, folder))
		}
	}
	return saved, err
}
