package heightdir

import (
	"os"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// An operator gives up a height's lost block by putting a request in its folder. The member acts on that once,
// and leaves a mark, which lasts as long as the folder.
const giveUpRequest, givenUpMark = "give-up", "given-up"

// Has reports whether a height has a file, which may be damaged.
func (d Dir) Has(height uint64, name string) (bool, error) {
	return durable.Exists(filepath.Join(d.folder(height), name))
}

// AskToGiveUp is for the operator's command. The file is synced before it has its name, since the member may remove it.
func (d Dir) AskToGiveUp(height uint64) error {
	path, err := d.Path(height, giveUpRequest)
	if err == nil {
		err = durable.Save(path, nil)
	}
	return saving(height, err)
}

// IsAskedToGiveUp reports whether a request waits for the member.
func (d Dir) IsAskedToGiveUp(height uint64) (bool, error) { return d.Has(height, giveUpRequest) }

// MarkGivenUp is for the member, which must then call [Dir.EndRequest].
func (d Dir) MarkGivenUp(height uint64) error { return d.Put(height, givenUpMark, nil) }

// IsGivenUp reports whether the member has given up a block of this height.
func (d Dir) IsGivenUp(height uint64) (bool, error) { return d.Has(height, givenUpMark) }

// EndRequest durably removes the request, so that a later start does not act on it again.
func (d Dir) EndRequest(height uint64) error {
	if err := os.RemoveAll(filepath.Join(d.folder(height), giveUpRequest)); err != nil {
		return err
	}
	return durable.Flush(d.folder(height))
}
