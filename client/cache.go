package client

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// WithCache has [Dial] start from the handovers that earlier runs have checked, which the client keeps in a folder.
// Nobody else may be able to write there. A file that is damaged, or was made in another folder, is passed over,
// and so is a folder that cannot be written. Any number of clients and chains may share one.
//
// After 7,200 handovers that saves about 6 s of CPU at each start. There is none by default, because a library cannot
// know where a program may write. Give one to a program that starts often. See journal/keeping-the-lineage.md.
func WithCache(folder string) Option {
	return func(c *Client) { c.lineage.kept = &kept{folder: folder, chain: c.hash} }
}

// worthKeeping is how many handovers take about as long to check as a round takes to fetch. Fewer leave no file.
const worthKeeping = 32

// kept is a chain's file in the folder of [WithCache]. It holds a tag and then the lineage, as a server would send it.
// The tag is under the folder's own secret, so nothing stands in for a check that was not made here.
type kept struct {
	folder string
	chain  beacon.Hash
	saved  atomic.Int64 // the file's [knowledge]
}

func (k *kept) path() string { return filepath.Join(k.folder, k.chain.String()+".lineage") }

// tag makes a secret if there is none. Of two clients that do so at once, one loses its file.
func (k *kept) tag(lineage []byte) ([]byte, error) {
	path := filepath.Join(k.folder, "secret")
	secret, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(secret) != sha256.Size) {
		secret = make([]byte, sha256.Size)
		rand.Read(secret)
		err = replace(path, secret)
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(k.chain[:])
	mac.Write(lineage)
	return mac.Sum(nil), err
}

// replace does not sync, since the tag shows what a power cut has spoiled.
func replace(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), "unfinished-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

// recall extends a new chain by what is kept, unless that lacks the trusted committee. It might then be a forgery
// that an earlier run was shown, and would shut out the true lineage.
func (l *lineage) recall(chain *beacon.Chain) {
	if l.kept == nil {
		return
	}
	file, err := os.ReadFile(l.kept.path())
	if err != nil || len(file) < sha256.Size {
		return
	}
	stated, data := file[:sha256.Size], file[sha256.Size:]
	if tag, err := l.kept.tag(data); err != nil || !bytes.Equal(tag, stated) {
		return
	}
	if _, reached := l.trustedIn(chain); !reached {
		brings := func(h *spec.Handover) bool { return h.Header.NextCommittee == spec.Hash(*l.trusted) }
		if page, err := spec.ParseLineage(data); err != nil || !slices.ContainsFunc(page.Handovers, brings) {
			return
		}
	}
	_ = chain.RecallLineage(data) // what it lacks is fetched
	l.recalled.Store(uint64(len(chain.Committees()) - 1))
	l.kept.saved.Store(int64(knowledge(chain.Committees())))
}

// keep saves a chain's lineage if that has grown. A failure costs only the next run's time.
func (l *lineage) keep(chain *beacon.Chain) {
	if l.kept == nil || l.conflict() != nil || len(chain.Committees()) <= worthKeeping {
		return
	}
	known := int64(knowledge(chain.Committees()))
	if _, reached := l.trustedIn(chain); !reached || known <= l.kept.saved.Load() {
		return
	}
	l.kept.saved.Store(known)
	data := chain.Lineage()
	if tag, err := l.kept.tag(data); err == nil {
		_ = replace(l.kept.path(), append(tag, data...))
	}
}
