package ticket

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
)

// needReceipts opens a folder anew, and asks it for results.
func needReceipts(t *testing.T, c *client.Client, organiser *draw.Organiser, dir string, codes ...draw.Code) {
	t.Helper()
	office := must(Open(t.Context(), c, organiser, dir))
	defer office.Close()
	for _, code := range codes {
		if _, err := office.Result(t.Context(), code, nil); err != nil {
			t.Errorf("draw %d: %v", code.Part(), err)
		}
	}
}

func savedBatch(c *client.Client, organiser *draw.Organiser, at time.Time) (*draw.Batch, []byte) {
	b, text := organiser.NewBatch(c.Chain(), at), new(bytes.Buffer)
	for range 3 {
		must(b.Add(dice, nil, time.Unix(at.Unix()-5, 0)))
	}
	must(b.Save(text, 0))
	return b, text.Bytes()
}

func TestADamagedHeadIsTakenFromAnotherCopy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ beforeEnd, backupLines int }{
		"in the secret":            {9, 2},
		"in the line's end":        {0, 2},
		"beside a head of its own": {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, _, _ := live(t, 1)
				f := &folder{dir: t.TempDir(), organiser: draw.NewOrganiser()}
				b, text := savedBatch(c, f.organiser, time.Now())
				path, lines := f.pathOf(waitingDir, b.ID()), slices.Collect(bytes.Lines(text))
				must(0, os.Mkdir(filepath.Dir(path), 0o700))
				must(0, os.WriteFile(path+".bak", slices.Concat(lines[:test.backupLines]...), 0o600))
				text[len(lines[0])-1-test.beforeEnd] ^= 1
				must(0, os.WriteFile(path, text, 0o600))
				for range 2 {
					needReceipts(t, c, f.organiser, f.dir, b.Ticket(0).Code, b.Ticket(1).Code, b.Ticket(2).Code)
				}
			})
		})
	}
}

func TestASlowCopyHasEveryEarlierBatch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, link, _ := live(t, 1)
		link.losing.Store(true)
		organiser, dir, backup := draw.NewOrganiser(), t.TempDir(), t.TempDir()
		take := func(name string) { must(0, os.CopyFS(filepath.Join(backup, name), os.DirFS(filepath.Join(dir, name)))) }
		office := must(Open(t.Context(), c, organiser, dir))
		code := must(office.Submit(dice, nil)).Code
		take(retiredDir)
		link.losing.Store(false)
		must(office.Result(t.Context(), code, nil))
		must(0, office.Close())
		for _, entry := range must(os.ReadDir(dir)) {
			if entry.IsDir() && entry.Name() != retiredDir {
				take(entry.Name())
				_ = os.Truncate(office.folder.pathOf(entry.Name(), code.ID()), 100) // as a restore by cp may
			}
		}
		needReceipts(t, c, organiser, backup, code)
		needReceipts(t, c, organiser, dir, code)
	})
}

func TestARestoreGivesAFolderNoSecondSeller(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		organiser, dir := draw.NewOrganiser(), filepath.Join(t.TempDir(), "batches")
		office := must(Open(t.Context(), c, organiser, dir))
		defer office.Close()
		must(0, os.Remove(filepath.Join(dir, "lock")))
		if second, err := Open(t.Context(), c, organiser, dir); err == nil {
			t.Error("two offices share a folder")
			second.Close()
		}
		must(0, os.Rename(dir, dir+".old"))
		defer must(Open(t.Context(), c, organiser, dir)).Close()
		if _, err := office.Submit(dice, nil); err == nil {
			t.Error("an office sells into another's folder")
		}
	})
}

func TestARemovedWaitingFolderLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, link, _ := live(t, 1)
		link.losing.Store(true)
		organiser, dir := draw.NewOrganiser(), t.TempDir()
		office := must(Open(t.Context(), c, organiser, dir))
		code := must(office.Submit(dice, nil)).Code
		must(0, os.Rename(filepath.Join(dir, waitingDir), filepath.Join(dir, "gone")))
		must(0, office.Close())
		if _, err := os.Stat(office.folder.pathOf(waitingDir, code.ID())); err != nil {
			t.Errorf("the next office would not send the claim: %v", err)
		}
		link.losing.Store(false)
		needReceipts(t, c, organiser, dir, code)
	})
}

func TestABatchOfWhichOnlyTheSpareIsLeftIsTakenUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, link, _ := live(t, 1)
		link.losing.Store(true)
		organiser, dir := draw.NewOrganiser(), t.TempDir()
		office := must(Open(t.Context(), c, organiser, dir))
		code := must(office.Submit(dice, nil)).Code
		must(0, office.Close())
		must(0, os.RemoveAll(filepath.Join(dir, waitingDir)))
		office = must(Open(t.Context(), c, organiser, dir))
		defer office.Close()
		office.mu.Lock()
		defer office.mu.Unlock()
		if office.batches[code.ID()] == nil {
			t.Error("the next office does not send the claim")
		}
	})
}

// newFolder has no office.
func newFolder(t *testing.T, c *client.Client) *folder {
	f := must(openFolder(t.Context(), t.TempDir(), draw.NewOrganiser(), c.Chain().Hash()))
	t.Cleanup(func() { f.lock.release() })
	return f
}

func drawsIn(f *folder, b *draw.Batch) int {
	copies, err := f.read(b.ID())
	if err != nil {
		return 0
	}
	return copies[0].draws.Len()
}

func TestABatchOutlivesItsRetiredFileAtAnyAge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		f, past := newFolder(t, c), time.Now().AddDate(-1, 0, 0)
		old, text := savedBatch(c, f.organiser, past)
		next, _ := savedBatch(c, f.organiser, time.Now())
		retired := f.pathOf(retiredDir, old.ID())
		for _, b := range []*draw.Batch{old, next} {
			must(0, f.begin(b).save(b.Len()-1))
			f.retire(b.ID(), f.pathOf(waitingDir, b.ID()))
			must(0, os.Chtimes(retired, past, past))
		}
		must(0, os.WriteFile(retired, text[:len(text)/2], 0o600))
		if n := drawsIn(f, old); n != 3 {
			t.Errorf("an old copy over the retired file leaves %d draws of 3", n)
		}
		must(0, os.Remove(retired))
		if n := drawsIn(f, old); n != 3 {
			t.Errorf("a backup that took the retired files a year ago has %d draws of 3", n)
		}
	})
}

func TestASpareNeedsNoLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		elsewhere, err := os.MkdirTemp("/dev/shm", "spare")
		if err != nil {
			t.Skip("there is no second file system, to which a link would fail")
		}
		defer os.RemoveAll(elsewhere)
		c, _, _ := live(t, 1)
		f := newFolder(t, c)
		must(0, os.Symlink(elsewhere, filepath.Join(f.dir, spareDir)))
		b, text := savedBatch(c, f.organiser, time.Now())
		file := f.begin(b)
		needSpare := func(when string) {
			if spare, _ := os.ReadFile(f.pathOf(spareDir, b.ID())); !bytes.Equal(spare, must(os.ReadFile(file.path))) {
				t.Errorf("the spare differs after %s", when)
			}
		}
		must(0, file.save(2))
		needSpare("the first write")
		must(b.Add(dice, nil, b.Ticket(0).Code.Closes()))
		must(0, file.save(3))
		needSpare("the second")
		must(0, file.takeBack(int64(len(text))))
		needSpare("a write is taken back")
	})
}

func TestASpareIsMendedWithItsFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		f := newFolder(t, c)
		b, text := savedBatch(c, f.organiser, time.Now())
		file := f.begin(b)
		must(0, file.save(2))
		for _, restored := range [][]string{{waitingDir, spareDir}, {spareDir}} {
			for _, dir := range restored {
				must(0, writeWhole(f.pathOf(dir, b.ID()), text[:len(text)/2]))
			}
			file.mend()
			if !bytes.Equal(must(os.ReadFile(f.pathOf(spareDir, b.ID()))), text) {
				t.Errorf("the spare stays short after a restore of %v", restored)
			}
		}
	})
}

func TestARestoreOverAStoppedOfficeKeepsItsLastSales(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		f := newFolder(t, c)
		b, _ := savedBatch(c, f.organiser, time.Now())
		file, backup := f.begin(b), map[string][]byte{}
		must(0, file.save(2))
		for _, path := range must(filepath.Glob(filepath.Join(f.dir, "*", "*"))) {
			backup[path] = must(os.ReadFile(path))
		}
		must(b.Add(dice, nil, b.Ticket(0).Code.Closes()))
		must(0, file.save(3))
		must(0, f.lock.release())
		for range 2 { // before the stamp, and after it
			for path, text := range backup {
				must(0, os.WriteFile(path, text, 0o600))
			}
			if drawsIn(f, b) != 4 {
				t.Fatal("the last sales are lost")
			}
			needReceipts(t, c, f.organiser, f.dir, b.Ticket(0).Code, b.Ticket(3).Code)
			if left := must(f.waiting()); len(left) > 0 {
				t.Errorf("%v are not retired", left)
			}
		}
	})
}

func TestAWriteThatFailsAtTheTwinIsTakenBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		f := newFolder(t, c)
		b, _ := savedBatch(c, f.organiser, time.Now())
		file := f.begin(b)
		must(0, file.save(2))
		must(b.Add(dice, nil, b.Ticket(0).Code.Closes()))
		must(0, os.Mkdir(file.path+".4", 0o700))
		if file.save(3) == nil {
			t.Error("a ticket leaves that a restore would destroy")
		}
		if saved, isExact := file.end(time.Minute); saved != 3 || !isExact || drawsIn(f, b) != 3 {
			t.Errorf("the claim has %d draws, and the folder %d", saved, drawsIn(f, b))
		}
	})
}

func TestACutWaitsForTheLastWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		f := newFolder(t, c)
		b, _ := savedBatch(c, f.organiser, time.Now())
		if saved, isExact := f.begin(b).end(time.Minute); saved != 3 || !isExact || drawsIn(f, b) != 3 {
			t.Errorf("the claim has %d draws, and the folder %d", saved, drawsIn(f, b))
		}
	})
}

// A kill can leave the twin a write behind the file, or only its name.
func TestARestoreKeepsWhatWasClaimedAfterAKill(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := live(t, 1)
		for _, written := range [][]string{{""}, {"", ".3"}} {
			f := newFolder(t, c)
			b, text := savedBatch(c, f.organiser, time.Now())
			file := f.begin(b)
			must(0, file.save(2))
			must(b.Add(dice, nil, b.Ticket(0).Code.Closes()))
			var last bytes.Buffer
			must(b.Save(&last, 3))
			for _, end := range written {
				must(0, appendAt(file.path+end, last.Bytes(), int64(len(text))))
			}
			claimed := drawsIn(f, b)
			for _, path := range []string{file.path, file.twin, f.pathOf(spareDir, b.ID())} {
				must(0, os.WriteFile(path, text, 0o600))
			}
			if left := drawsIn(f, b); left != claimed {
				t.Fatalf("the claim has %d draws, and the folder %d", claimed, left)
			}
			must(0, f.lock.release())
			needReceipts(t, c, f.organiser, f.dir, b.Ticket(0).Code, b.Ticket(2).Code)
			if left := must(f.waiting()); len(left) > 0 {
				t.Errorf("%v are not retired", left)
			}
		}
	})
}
