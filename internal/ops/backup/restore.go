package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Restore puts those of some keys in a key folder that it lacks or holds damaged, and returns them.
// If it holds other keys in the place of any, nothing is written.
func Restore(saved Seeds, dir string) (Seeds, error) {
	sound, _ := Held(dir) // what is wrong there is what a restore is for
	wanted, isAbsent := Seeds{}, map[string]bool{}
	for folder, seed := range saved {
		if sound.has(seed) { // a copy in a second folder would get a second signing record
			continue
		}
		path := keyfolder.SeedPath(filepath.Join(dir, folder))
		data, err := durable.Read(path)
		if err != nil {
			return nil, err
		}
		if held, isSound := keyfolder.ParseNodeSeed(data); !isSound {
			wanted[folder], isAbsent[folder] = seed, data == nil
		} else if held != seed {
			return nil, fmt.Errorf("%s holds other keys than the backup, and keys are never overwritten; check both paths", path)
		}
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY)) // the member's own
	defer lock.Close()
	isStopped, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	for folder, seed := range wanted {
		// A record that lies there without its keys may come from a snapshot, unless a running member keeps it up.
		if err := put(seed, filepath.Join(dir, folder), isStopped && isAbsent[folder]); err != nil {
			return nil, err
		}
	}
	return wanted, nil
}

func put(seed keyfolder.NodeSeed, folder string, distrustsRecord bool) error {
	if err := durable.MkdirAll(folder); err != nil {
		return err
	}
	if record := keyfolder.RecordPath(folder); distrustsRecord {
		if err := durable.Rename(record, record+".given-up"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := os.Remove(keyfolder.SeedPath(folder)); err != nil && !errors.Is(err, fs.ErrNotExist) { // it is damaged
		return err
	}
	if err := durable.CreateSecret(keyfolder.SeedPath(folder), seed.File()); err != nil {
		return err
	}
	_, err := keyfolder.LoadNodeSeed(folder)
	return err
}
