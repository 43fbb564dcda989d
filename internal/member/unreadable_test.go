package member_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func copyFolder(to, from string) {
	chaintest.Must(0, os.RemoveAll(to))
	chaintest.Must(0, os.CopyFS(to, os.DirFS(from)))
}

// holdings opens the member whose folders are in dir, and says what it would go by.
func (b *beacon) holdings(dir string) (string, error) {
	chain := b.chain.AtGenesis()
	s, err := member.OpenServices(member.Config{
		Chain: chain, Record: keyfolder.RecordPath(dir + "/keys"), Dir: dir + "/data", Log: slog.New(slog.DiscardHandler),
	}, struct{ member.Transport }{})
	if err != nil {
		return "", err
	}
	_, lost := s.Store().Tip()
	return fmt.Sprintf("height %d (%v), %d handovers, a record: %v",
		s.Store().Head().Certified, lost, chain.Newest().Number, s.Condition().HasRecord), s.Close()
}

func isHistory(path string) bool {
	return slices.ContainsFunc([]store.Kind{store.Seals, store.Openings, store.Commitments, store.Shares, store.Claims},
		func(kind store.Kind) bool { return strings.Contains(path, "/"+kind.String()) })
}

// The files are found by looking, so that a new kind of file is held to the rule too.
func TestNoFileThatCannotBeReadIsReplacedOrTakenForAbsent(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		var holdOpen atomic.Bool // so that a height keeps its files
		b, all := newBeacon(t, func(m *machine) {
			m.adjust = func(cfg *member.Config) {
				cfg.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
					return out, func(ctx context.Context, from int, message wire.Message, size int) {
						if _, certifies := message.(*wire.Signatures); !certifies || !holdOpen.Load() {
							in(ctx, from, message, size)
						}
					}
				}
			}
		})
		m, saved := all[0], t.TempDir()
		b.wantRounds(1, 1, all...)
		m.stop()
		copyFolder(saved+"/old", m.data)
		m.start()
		m.renew(1)
		b.wantRounds(firstRound(m.awaitCommittee(1))+1, firstRound(b.chain.Newest())+1, m)
		holdOpen.Store(true)
		b.until("a height stayed open", func() bool { return m.status().Agreement.Alarming() })
		b.until("it had a height's files", func() bool {
			found, _ := filepath.Glob(string(heightdir.Beside(m.keys)) + "/*/seed")
			return len(found) > 0
		})
		for _, each := range all {
			each.stop()
		}
		copyFolder(saved+"/keys", m.keys)
		copyFolder(saved+"/data", m.data)
		for _, rare := range []string{"data/evidence/d.two-ballots.json", "keys/handing-on"} {
			chaintest.Must(0, os.MkdirAll(filepath.Dir(saved+"/"+rare), 0o700))
			chaintest.Must(0, os.WriteFile(saved+"/"+rare, nil, 0o600))
		}

		for _, data := range []string{"data", "old"} {
			dir := t.TempDir()
			reset := func() { copyFolder(dir+"/keys", saved+"/keys"); copyFolder(dir+"/data", saved+"/"+data) }
			reset()
			want, waits := chaintest.Must(b.holdings(dir)), 0
			chaintest.EachPart(saved, []string{"keys", "data"}, func(paths ...string) {
				reset()
				var heals []func()
				for _, path := range paths {
					if _, err := os.Stat(dir + "/" + path); err == nil {
						heals = append(heals, chaintest.MakeUnopenable(dir+"/"+path))
					}
				}
				got, err := b.holdings(dir)
				if durable.IsUnreadable(err) && !isHistory(paths[0]) {
					waits++
				} else if got != want || err != nil {
					t.Errorf("beside %s, without %v: it went on with %s, not %s: %v", data, paths, got, want, err)
				}
				for _, heal := range heals {
					heal()
				}
				for _, path := range paths {
					if _, err := os.Stat(dir + "/" + path + ".hidden"); err == nil {
						t.Errorf("beside %s: %s was replaced", data, path)
					}
				}
				if got, err := b.holdings(dir); got != want || err != nil {
					t.Errorf("beside %s, once %v can be read: it has %s, not %s: %v", data, paths, got, want, err)
				}
			})
			t.Logf("beside %s it has %s, and %d faults make it wait", data, want, waits)
		}
	})
}

func TestMembersWaitUntilTheirFilesCanBeReadOrAreGivenUp(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		b.wantRounds(1, 1, all...)
		var heals []func()
		for i, m := range all {
			m.stop()
			paths := []string{keyfolder.RecordPath(m.keys)}
			if i > 1 {
				paths = chaintest.Must(filepath.Glob(m.keys + "/pending/blocks/tip.*"))
			}
			for _, path := range paths {
				heals = append(heals, chaintest.MakeUnopenable(path))
			}
			m.start()
			b.until("it said what it waits for", func() bool { return m.log.count("file="+paths[0]) > 0 })
		}
		record := keyfolder.RecordPath(all[0].keys)
		chaintest.Must(0, os.Rename(record, record+".given-up"))
		for _, heal := range heals[1:] {
			heal()
		}
		b.wantNewBlocks(all...)
		b.until("it had a record again", func() bool { _, err := signstate.Load(record); return err == nil })
		all[3].stop()
		b.wantNewBlocks(all[:3]...)
	})
}

func TestAMemberThatCannotReadItsHistoryVotesAndFetchesIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		b.wantRounds(1, 1, all...)
		victim := all[0]
		victim.stop()
		for _, pattern := range []string{victim.data + "/store/", victim.keys + "/pending/blocks/"} {
			for _, path := range slices.Concat(chaintest.Must(filepath.Glob(pattern+"*/*")), chaintest.Must(filepath.Glob(pattern+"*.*"))) {
				if isHistory(path) || strings.HasSuffix(path, ".0") {
					chaintest.MakeUnopenable(path)
				}
			}
		}
		victim.start()
		all[3].stop()
		b.wantNewBlocks(all[:3]...)
		b.wantRounds(1, 8, victim)
	})
}
