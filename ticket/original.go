package ticket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// The first claim for a batch is final, and one from a copy may leave out later sales. So only the original folder
// registers, and it lets the seller go first unless that has surely ended. See journal/copies-of-an-office.md.

// ErrCopy reports an office whose folder is a copy, so that it only gives receipts. It wraps [ErrBusy].
var ErrCopy = fmt.Errorf("%w: its folder is a copy", ErrBusy)

// A mark is a file that is named after the original's place. A name reaches even a copy that replaces no file.
type mark struct {
	Mount string `json:"mount"`    // within which the folder's lock proves that the last seller has ended
	Since int64  `json:"since_ms"` // when batches were found whose seller may be running elsewhere
}

var markName = regexp.MustCompile(`^original-(\d+)-(\d+)$`)

// marks returns the path of the folder's own mark, which may not be there yet, and those of other folders.
func (f *folder) marks() (here durable.Place, own string, others []string, _ error) {
	here, unknown := durable.PlaceOf(f.dir)
	names, err := f.namesIn(".")
	own = filepath.Join(f.dir, fmt.Sprintf("original-%d-%d", here.Inode, here.Born))
	for name := range names {
		switch has := markName.FindStringSubmatch(name); {
		case has == nil:
		case has[1] == fmt.Sprint(here.Inode) && (has[2] == fmt.Sprint(here.Born) || has[2] == "0" || here.Born == 0):
			own = filepath.Join(f.dir, name)
		default:
			others = append(others, filepath.Join(f.dir, name))
		}
	}
	return here, own, others, cmp.Or(unknown, err)
}

// occupy returns the time in the folder's mark, which it writes if there is none of this mount. It fails in a copy.
func (f *folder) occupy() (since int64, _ error) {
	here, own, others, err := f.marks()
	if err != nil {
		return 0, err
	} else if others != nil {
		return 0, fmt.Errorf("%w; to go on from it, stop this office and the original's, and run "+
			"\"tallyglass ticket take-over %s\"", ErrCopy, f.dir)
	}
	var saved mark
	text, _ := os.ReadFile(own) // without it, the office only waits longer
	if json.Unmarshal(text, &saved) == nil && saved.Mount == here.Mount && here.Mount != "" {
		return saved.Since, nil
	}
	since, err = f.writeMark(own, here)
	if err != nil { // a full disk must not keep sold tickets from their claim
		slog.Warn("a copy of the folder could be taken for the original", "why", err)
	}
	return since, nil
}

func (f *folder) writeMark(path string, here durable.Place) (since int64, _ error) {
	if ids, err := f.unretired(); err != nil || len(ids) > 0 {
		since = time.Now().UnixMilli()
	}
	text, _ := json.Marshal(mark{here.Mount, since})                        // which cannot fail
	return since, durable.ReplaceShared(path, bytes.NewReader(text), 0o644) // root may write it for an office
}

// turn returns when a batch that was read from the folder may be claimed. It need not wait if its seller has ended it,
// or if it is old by its ID. A healthy seller needs four blocks to cut a batch and get it into one, with one to spare.
func (o *Office) turn(id beacon.DrawID, draws int) time.Time {
	if _, err := os.Lstat(twinOf(o.folder.pathOf(waitingDir, id), draws) + lastSuffix); err == nil {
		return time.Time{}
	}
	chain, wait := o.client.Chain(), min(max(o.blocks(4), silence), o.blocks(registry.Window/4))
	begun := id.Closes().Add(min(time.Minute, o.blocks(registry.Window/2)) + draw.Notice(chain) - chain.Lookahead())
	return time.UnixMilli(min(o.since, begun.UnixMilli(), time.Now().UnixMilli())).Add(wait)
}

// TakeOver makes a copy of an office's folder the original, so that the next office in it sells and registers.
// Stop the original's office first: if the copy lacks the last sales of a batch that nobody has registered,
// those will be withheld. Call it once, by hand, and never at each start.
func TakeOver(ctx context.Context, dir string) error {
	f := &folder{dir: dir}
	if err := f.checkExists(); err != nil {
		return err
	}
	lock, err := lockFolder(ctx, dir)
	if err != nil {
		return err
	}
	defer lock.release()
	here, own, others, err := f.marks()
	if err == nil {
		_, err = f.writeMark(own, here)
	}
	for i := 0; i < len(others) && err == nil; i++ {
		err = os.Remove(others[i])
	}
	return cmp.Or(err, durable.FlushOne(dir))
}

// checkExists keeps a mistyped name from passing for an office that has sold nothing.
func (f *folder) checkExists() error {
	names, err := f.namesIn(".")
	if err == nil && !names[waitingDir] && !names[retiredDir] && !names[spareDir] && !names[slipsDir] {
		return fmt.Errorf("%s is no office's folder", f.dir)
	}
	return err
}
