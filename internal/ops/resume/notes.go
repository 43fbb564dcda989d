package resume

import (
	"fmt"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// notePath is an empty file for each resume. The record cannot tell of it, since that may be discarded or lost again.
func (r Request) notePath(height uint64) string {
	return filepath.Join(r.Keys, fmt.Sprint("resumed-at-", height))
}

// warnOfNeighbours says that the member has resumed at the height before or after, or returns "".
func (r Request) warnOfNeighbours() (string, error) {
	for _, height := range []uint64{r.Height - 1, r.Height + 1} {
		if hasResumed, err := durable.Exists(r.notePath(height)); err != nil {
			return "", err
		} else if hasResumed {
			return fmt.Sprintf("WARNING: this member was resumed at height %d. "+
				"Resumes at two heights in a row could give a round two values.", height), nil
		}
	}
	return "", nil
}
