package member_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The files are found by looking, so that a new kind of file is held to the rule too.
func TestOfAllItsFilesOnlyAnUnreadableSeedStopsAMember(t *testing.T) {
	t.Parallel()
	b, all := newBeacon(t)
	b.wantRounds(1, 1, all...)
	victim := all[0]
	victim.stop()
	var files []string
	for _, dir := range []string{victim.keys, victim.data} {
		filepath.WalkDir(dir, func(path string, e fs.DirEntry, _ error) error {
			if e.Type().IsRegular() && path != keyfolder.SeedPath(victim.keys) {
				files = append(files, path)
			}
			return nil
		})
	}
	for _, path := range files {
		makeUnopenable(path)
	}
	chaintest.MakeUnreadable(keyfolder.RecordPath(victim.keys))
	chaintest.MakeUnreadable(string(heightdir.Beside(victim.keys)))
	victim.start()
	b.until("it voted again", func() bool {
		r := victim.status()
		return len(r.Members) > 0 && r.Members[0].Says != nil && r.Members[0].Says.Votes
	})
	all[3].stop()
	b.wantNewBlocks(all[:3]...)
	b.wantRounds(1, 8, victim)
}

// makeUnopenable is for files that are written in place, and so would be written through any other link.
func makeUnopenable(path string) {
	chaintest.Must(0, os.Remove(path))
	chaintest.Must(0, os.Symlink(filepath.Base(path), path))
}
