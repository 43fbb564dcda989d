package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// maxReaders bounds the reads under way, each of which takes a descriptor and a thread.
const maxReaders = 128

// Open opens the store in dir, or makes an empty one. It refuses one that another
// process has open, or that holds another chain. Damage does not make it fail, but an
// unreadable tip or lineage does, with a [durable.UnreadableError]. It extends the chain by the stored lineage.
func Open(dir string, chain *spec.Chain, log *slog.Logger) (*Store, error) {
	if err := LoadLineage(dir, chain); err != nil {
		return nil, err
	}
	s, err := openLocked(dir, chain, log, historyGeometry)
	if err != nil {
		return nil, err
	}
	s.identify()
	s.start()
	return s, nil
}

// OpenMember is [Open] with a second copy of the newest blocks in pendingDir, which
// should be on another disk. Each copy first gets what only the other has.
// Either may be on an old disk, so neither stands in for what cannot be read of the other.
func OpenMember(dir, pendingDir string, chain *spec.Chain, log *slog.Logger) (*Store, error) {
	// Neither copy can find its records without the lineage, which either may have lost. Only the copy
	// beside the keys is taken on trust, since the other folder may have been copied from somebody else.
	if err := LoadLineage(pendingDir, chain); err != nil {
		return nil, err
	}
	s, err := openLocked(dir, chain, log, historyGeometry)
	if err != nil {
		return nil, err
	}
	pending, err := openLocked(pendingDir, chain, log, pendingGeometry)
	if err == nil {
		err = s.attachPending(pending)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.start()
	return s, nil
}

func (s *Store) start() {
	s.background.Go(s.scrub)
	s.background.Go(s.syncOpenings)
}

// Inspect opens a store for reading alone, and changes nothing. It shows the records
// that [Open] would restore from the redo file and the tip's, as if that had been done.
func Inspect(dir string, chain *spec.Chain, log *slog.Logger) (*Store, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, fmt.Errorf("there is no store in %s", dir)
	}
	if err := CheckPlain(dir); err != nil {
		return nil, err
	}
	s := newStore(osDisk{}, dir, chain, log, historyGeometry)
	s.readOnly = true
	_ = s.fail(errors.New("the store was opened for reading alone"))
	return s.lockAndLoad()
}

// CheckChain fails if the store in dir holds another chain. It changes nothing, and the store may be in use or absent.
func CheckChain(dir string, chain *spec.Chain) error {
	s := newStore(osDisk{}, dir, chain, slog.New(slog.DiscardHandler), historyGeometry)
	s.readOnly = true
	if err := s.loadStateFiles(); err != nil {
		return fmt.Errorf("the store in %s: %w", dir, err)
	}
	return nil
}

func openLocked(dir string, chain *spec.Chain, log *slog.Logger, g geometry) (*Store, error) {
	if _, err := durable.Exists(dir); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	// This saves the folder's own name, and the small files that a member or a mirror keeps beside it.
	if err := durable.Flush(dir); err != nil {
		return nil, err
	}
	return newStore(osDisk{}, dir, chain, log, g).lockAndLoad()
}

func newStore(d disk, dir string, chain *spec.Chain, log *slog.Logger, g geometry) *Store {
	newStateFile := func(name string, copies int) stateFile {
		return stateFile{disk: d, chain: chain.Hash(), path: filepath.Join(dir, name), copies: copies}
	}
	s := &Store{
		chain: chain, log: log, dir: dir, disk: d, tipFile: newStateFile("tip", 2),
		lineageFile: newLineageFile(d, dir, chain),
		damageLog:   rate.Sometimes{First: 10, Interval: 10 * time.Second},
		readers:     make(chan struct{}, maxReaders), closing: make(chan struct{}), wroteOpenings: make(chan struct{}, 1),
	}
	for kind := range Kind(len(s.tables)) {
		t := &table{layout: newLayout(dir, chain, kind, g), store: s}
		t.indexFile = newStateFile(kind.String()+".index", 2)
		if t.perSector > 1 {
			t.redoFile = newStateFile(kind.String()+".redo", 1)
		}
		t.contents.Store(new(contents))
		s.tables[kind] = t
	}
	s.tip.Store(new(tip))
	s.publishHead()
	return s
}

func (s *Store) lockAndLoad() (*Store, error) {
	// The lock is on the folder, since a file for it could be damaged.
	lock := flock.New(s.dir, flock.SetFlag(os.O_RDONLY))
	if held, err := lock.TryLock(); err != nil {
		return nil, cmp.Or(durable.Judge(s.dir, err), err)
	} else if !held {
		return nil, fmt.Errorf("the store in %s is %w; stop the process that has it, or use another folder",
			s.dir, ErrInUse)
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("the store in %s: %w", s.dir, err), lock.Close())
	}
	s.lock = lock
	return s, nil
}

func (s *Store) load() error {
	if err := s.loadStateFiles(); err != nil {
		return err
	}
	saved, err := extend(s.chain, s.lineageFile.value, s.chain.Extend)
	if err != nil {
		return err
	}
	s.savedHandovers = saved
	for _, t := range s.tables {
		if err := t.load(); err != nil {
			return err
		}
	}
	if err := s.loadTip(); err != nil {
		return err
	}
	s.publishHead()
	if s.readOnly {
		return nil
	}
	for _, t := range s.tables {
		if err := errors.Join(t.saveIndex(), t.indexFile.repair()); err != nil {
			return err
		}
	}
	return errors.Join(s.tipFile.repair(), s.saveLineage(s.chain.Handovers(1)))
}

// loadStateFiles also decides whose store this is, before anything is changed.
func (s *Store) loadStateFiles() error {
	files := []*stateFile{&s.tipFile, &s.lineageFile}
	for _, t := range s.tables {
		files = append(files, &t.indexFile, &t.redoFile)
	}
	if !s.readOnly {
		err := flush(s.disk, s.dir)
		for _, f := range files {
			err = errors.Join(err, f.flush())
		}
		if err != nil {
			return err
		}
	}
	if err := cmp.Or(s.tipFile.loadKnown(), s.lineageFile.loadKnown()); err != nil {
		return err
	}
	for _, f := range files[2:] { // which tell of history, and so are not worth a wait
		if err := f.load(); err != nil {
			return err
		}
	}
	for _, f := range files {
		s.reportUnread(f)
	}
	// A stray file of another chain among our own is only damage.
	ours := slices.ContainsFunc(files, func(f *stateFile) bool { return f.value != nil })
	for _, f := range files {
		if f.foreign != nil && !ours {
			return fmt.Errorf("it holds chain %v; use another folder for chain %v", *f.foreign, s.chain.Hash())
		}
	}
	return nil
}

func (s *Store) reportUnread(f *stateFile) {
	if f.unread != nil {
		s.log.Warn("a copy of a file cannot be read, and is left as it is", "error", f.unread)
	}
}

// Close closes the store. No other call may be running, or follow.
func (s *Store) Close() (err error) {
	close(s.closing)
	s.background.Wait()
	err = s.tables[Openings].syncShared()
	if s.failure() == nil {
		err = s.saveIndexes()
	}
	if s.pending != nil {
		err = errors.Join(err, s.pending.Close())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

func (s *Store) saveIndexes() error {
	for _, t := range s.tables {
		t.mu.Lock()
		err := s.fail(t.saveIndex())
		t.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
