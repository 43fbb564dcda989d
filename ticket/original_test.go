package ticket

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// A stall is a folder "live" whose office was killed with an open batch. Its copy "copy" lacks the last sale.
type stall struct {
	*testing.T
	client    *client.Client
	link      *link
	organiser *draw.Organiser
	root      string
	codes     []draw.Code
}

const (
	asIfKilled = `for twin in live/waiting/*.last; do mv $twin ${twin%.last}; done`
	reboot     = `for mark in live/original*; do echo '{"mount":"another 7"}' >$mark; done`
)

// withStall runs a shell's line in the middle of the sales.
func withStall(t *testing.T, copying string, use func(*stall)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &stall{T: t, organiser: draw.NewOrganiser(), root: t.TempDir()}
		s.client, s.link, _ = live(t, 1)
		must(s.client.Wait(t.Context(), 1))
		must(0, s.open("used").Close())
		office := s.open("live")
		s.codes = append(s.codes, must(office.Submit(dice, nil)).Code)
		s.shell(copying)
		s.codes = append(s.codes, must(office.Submit(dice, nil)).Code)
		must(0, office.Close())
		s.shell(asIfKilled)
		if s.codes[0].ID() != s.codes[1].ID() || s.link.sent() > 0 {
			t.Fatal("the batch was cut")
		}
		use(s)
	})
}

func (s *stall) path(name string) string { return filepath.Join(s.root, name) }

func (s *stall) open(name string) *Office {
	office := must(Open(s.Context(), s.client, s.organiser, s.path(name)))
	s.Cleanup(func() { office.Close() })
	return office
}

func (s *stall) shell(line string) {
	cmd := exec.Command("sh", "-ec", line)
	cmd.Dir = s.root
	if said, err := cmd.CombinedOutput(); err != nil {
		s.Fatalf("%s: %v: %s", line, err, said)
	}
}

func (s *stall) needReceipts(name string) {
	s.Helper()
	needReceipts(s.T, s.client, s.organiser, s.path(name), s.codes...)
}

// pass waits for so long, and says whether any claim has been sent.
func (s *stall) pass(d time.Duration) (isSent bool) {
	time.Sleep(d)
	synctest.Wait()
	return s.link.sent() > 0
}

func TestACopyRegistersAndSellsNothing(t *testing.T) {
	t.Parallel()
	for name, copying := range map[string]string{
		"by cp":                        "cp -a live copy",
		"by tar":                       "mkdir copy; tar -cf - -C live . | tar -xf - -C copy",
		"with only the spares":         "cp -r live copy; rm -r copy/waiting",
		"with a mark that is emptied":  "cp -r live copy; for mark in copy/original*; do : >$mark; done",
		"into a folder that was used":  "mv used copy; cp -Ru live/. copy",
		"where a used one was removed": "rm -r used; cp -a live copy",
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && name != "by cp" {
				t.Skip("one kind of copy shows the races")
			}
			withStall(t, copying, func(s *stall) {
				standby := s.open("copy")
				_, err := standby.Submit(dice, nil)
				_, errFor := standby.SubmitFor(dice, nil, s.codes[0].Closes())
				if !errors.Is(err, ErrCopy) || !errors.Is(errFor, ErrBusy) || !errors.Is(standby.Copied(), ErrCopy) {
					s.Errorf("a copy's sales give %v, and %v", err, errFor)
				}
				if s.pass(2 * silence) {
					s.Error("a copy sends a claim")
				}
				s.needReceipts("live")
				must(0, standby.Close())
				s.shell("cp -R live/. copy")
				s.needReceipts("copy")
			})
		})
	}
}

func TestFilesThatReachARunningOfficeAreNotRegistered(t *testing.T) {
	withStall(t, "cp -a live copy", func(s *stall) {
		standby := s.open("used")
		s.shell("cp -R copy/. used")
		must(standby.batchOf(s.codes[0].ID()))
		if s.pass(2 * silence) {
			s.Error("it sends another office's claim")
		}
	})
}

func TestTheOriginalGoesOnByItself(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change string
		waits  bool
	}{
		"after a restart":            {"true", false},
		"after a move":               {"mkdir far; mv live far/away; ln -s far/away live", false},
		"with new modes and times":   {"chmod -R g+r live; touch live live/*", false},
		"after a restore over it":    {"tar -cf - -C copy . | tar -xf - -C live", false},
		"after a reboot or remount":  {reboot, true},
		"with a damaged mark":        {"for mark in live/original*; do : >$mark; done", true},
		"from an earlier release":    {"rm live/original*", true},
		"where no birth was told":    {"mark=$(echo live/original*); mv $mark ${mark%-*}-0", false},
		"with a mark's half-written": {"touch live/original-1-2.tmp", false},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && test.change != reboot {
				t.Skip("one kind of start shows the races")
			}
			withStall(t, "cp -a live copy", func(s *stall) {
				s.shell(test.change)
				office := s.open("live")
				if isSent := s.pass(100 * time.Millisecond); isSent == test.waits && runtime.GOOS == "linux" {
					s.Errorf("the claim was sent at once: %v", isSent)
				}
				s.codes = append(s.codes, must(office.Submit(dice, nil)).Code)
				must(0, office.Close())
				s.needReceipts("live")
			})
		})
	}
}

// sellAndReboot leaves one more open batch in "live", and runs a shell's line once its office is closed.
func (s *stall) sellAndReboot(line string) {
	s.shell(reboot)
	office := s.open("live")
	s.codes = append(s.codes, must(office.Submit(dice, nil)).Code)
	must(0, office.Close())
	s.shell(line + "; " + reboot)
}

func TestABatchThatItsSellerEndedWaitsForNobody(t *testing.T) {
	withStall(t, "true", func(s *stall) {
		s.sellAndReboot("true")
		s.open("live")
		if s.pass(silence / 3); s.link.sent() != 1 {
			s.Errorf("%d claims are sent, of one batch that was ended and one that was not", s.link.sent())
		}
	})
}

func TestAnEndedBatchThatIsCopiedInPartWaits(t *testing.T) {
	withStall(t, "cp -a live copy", func(s *stall) {
		s.shell("for twin in copy/waiting/*.1; do cp $twin ${twin%.1}.2.last; done")
		must(0, TakeOver(s.Context(), s.path("copy")))
		if s.open("copy"); s.pass(silence / 3) {
			s.Error("its claim comes first")
		}
	})
}

func TestClaimsThatAwaitTheirTurnHoldNoLaterSaleBack(t *testing.T) {
	withStall(t, "true", func(s *stall) {
		s.sellAndReboot(asIfKilled)
		must(s.open("live").Submit(dice, nil))
		if s.pass(silence / 3); s.link.sent() != 1 {
			s.Errorf("%d claims are sent, and not just the new batch's", s.link.sent())
		}
	})
}

func TestATurnComesWellWithinTheWindow(t *testing.T) {
	t.Parallel()
	for _, period := range []int64{20, 100, 400, 12_000, 60_000} {
		chain := chaintest.New(1, 4, spec.Params{StartMS: 1e12, PeriodMS: period, RoundsPerEpoch: 1, EpochsPerBlock: 1,
			LookaheadMS: 4 * period}).Reader()
		o := &Office{client: must(client.New(chain, []string{"http://127.0.0.1:1"})), folder: &folder{dir: t.TempDir()},
			since: time.Now().UnixMilli()}
		id := draw.NewOrganiser().NewBatch(chain, time.UnixMilli(1e12).Add(time.Hour)).ID()
		lastBegun := chain.Due(chain.EarliestRound(id) + registry.Window - 1).Add(-chain.Lookahead())
		if left := lastBegun.Sub(o.turn(id, 1)); left < o.blocks(60) {
			t.Errorf("with blocks of %d ms, a claim has %v left", period, left)
		}
	}
}

func TestANewFolderWithTheOriginalsInodeIsACopy(t *testing.T) {
	withStall(t, "cp -a live copy", func(s *stall) {
		here := must(durable.PlaceOf(s.path("copy")))
		if here.Born == 0 {
			s.Skip("this file system tells no birth")
		}
		s.shell(fmt.Sprintf("mv copy/original* copy/original-%d-%d", here.Inode, here.Born-1))
		if s.open("copy").Copied() == nil {
			s.Error("it is taken for the original")
		}
	})
}

func TestACopyThatTakesOverLetsTheSellerGoFirst(t *testing.T) {
	withStall(t, "cp -a live copy", func(s *stall) {
		must(0, TakeOver(s.Context(), s.path("copy")))
		for range 2 { // a restart does not end the wait
			office := s.open("copy")
			if s.pass(silence / 3) {
				s.Error("its claim comes first")
			}
			must(0, office.Close())
		}
		office := s.open("copy")
		s.needReceipts("live")
		must(office.Result(s.Context(), must(office.Submit(dice, nil)).Code, nil))
	})
}

func TestACopyThatTakesOverRegistersWhatItHas(t *testing.T) {
	withStall(t, "cp -a live copy", func(s *stall) {
		standby := s.open("copy")
		if TakeOver(s.Context(), s.path("copy")) == nil || TakeOver(s.Context(), s.root) == nil {
			s.Error("a folder that is in use, or no office's, is taken over")
		}
		must(0, standby.Close())
		time.Sleep(100 * time.Second) // so that a wait would use much of what is left of the window
		must(0, TakeOver(s.Context(), s.path("copy")))
		office := s.open("copy")
		if !s.pass(100 * time.Millisecond) {
			s.Error("an old batch waits")
		}
		must(office.Result(s.Context(), s.codes[0], nil))
		s.shell("cp -Ru copy/. live")
		if s.open("live").Copied() == nil {
			s.Error("the old original stays one, though it has become a standby")
		}
	})
}

func TestACheckSendsAndWritesNothing(t *testing.T) {
	withStall(t, "cp -a live copy; rm copy/lock copy/waiting/*.1", func(s *stall) {
		files := func() (all []string) {
			must(0, filepath.WalkDir(s.root, func(path string, entry fs.DirEntry, err error) error {
				all = append(all, fmt.Sprint(path, must(entry.Info()).ModTime()))
				return err
			}))
			return all
		}
		need := func(name, want string) {
			before := files()
			got := string(must(json.Marshal(must(Check(s.Context(), s.client, s.organiser, s.path(name))))))
			if !strings.Contains(got, want) || !reflect.DeepEqual(before, files()) {
				s.Errorf("%s: got %s, want %s and no change", name, got, want)
			}
		}
		need("copy", `{"whole":0,"tickets":0,"waiting":1,"faults":[]}`)
		s.shell("cp -R copy crashed; for file in crashed/*/*; do : >$file; done")
		need("crashed", `{"whole":0,"tickets":0,"waiting":0,"faults":[]}`)
		if s.pass(2 * silence) {
			s.Error("a check sends a claim")
		}
		s.needReceipts("live")
		s.open("live")
		synctest.Wait()
		need("live", `{"whole":1,"tickets":2,"waiting":0,"faults":[]}`)
		for _, state := range []string{retiredDir, spareDir} {
			s.shell(fmt.Sprintf("mkdir only-%s; cp -R live/%[1]s only-%[1]s", state))
			need("only-"+state, `{"whole":1,"tickets":2,"waiting":0,"faults":[]}`)
		}
		need("copy", "lacks draws")
		must(0, os.RemoveAll(s.path("copy/spare")))
		s.shell("for file in copy/waiting/*; do : >$file; done")
		need("copy", `"whole":0,"tickets":0,"waiting":0,"faults":["read`)
		if _, err := Check(s.Context(), s.client, draw.NewOrganiser(), s.path("live")); !errors.Is(err, draw.ErrOtherKey) {
			s.Errorf("with another key: %v", err)
		}
		if _, err := Check(s.Context(), s.client, s.organiser, s.root); err == nil {
			s.Error("a folder that is no office's passes")
		}
	})
}

func TestACheckNamesABatchThatWasNeverRegistered(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a window")
	}
	withStall(t, "true", func(s *stall) {
		must(s.client.Wait(s.Context(), s.client.Chain().EarliestRound(s.codes[0].ID())+2*registry.Window))
		r := must(Check(s.Context(), s.client, s.organiser, s.path("live")))
		if r.Whole+r.Waiting > 0 || !strings.Contains(fmt.Sprint(r.Faults), "not registered in time") {
			s.Errorf("%+v", r)
		}
	})
}

// A disk's snapshot has a mark of its own place, from another mount. That counts as no mark does.
func TestASnapshotBesideAStoppedSellerWithholdsNothing(t *testing.T) {
	if known.Bug(t, "OC3", "draw 1: the ticket is withheld") {
		return
	}
	withStall(t, "cp -a live copy; rm copy/original*", func(s *stall) {
		must(s.open("copy").Result(s.Context(), s.codes[0], nil))
		s.needReceipts("live")
	})
}
