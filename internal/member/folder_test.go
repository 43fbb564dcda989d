package member

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// onRealKeys returns the settings of one of four members, whose keys are in a folder of their own.
func onRealKeys(t *testing.T) (cfg Config, dir string) {
	var cards []keyfolder.Card
	for _, name := range []string{"b", "d", "f", "h"} {
		dir = filepath.Join(t.TempDir(), "keys")
		cards = append(cards, chaintest.Must(keyfolder.Keygen(dir, name, name+".example:7400")))
	}
	p := chaintest.Must(schedule.Derive(spec.Params{StartMS: 4e12, PeriodMS: 2000}, 4)).Params
	chain, _, err := ceremony.Assemble(p, cards)
	return Config{
		Chain: chaintest.Must(chain, err), Record: keyfolder.RecordPath(dir), Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
	}, dir
}

// withItsFolderMadeAnew opens a member, and then does what an operator does to take its seat back on the same server.
func withItsFolderMadeAnew(t *testing.T) (s *Services, dir string) {
	cfg, dir := onRealKeys(t)
	s = chaintest.Must(OpenServices(cfg, new(stubTransport)))
	t.Cleanup(func() { s.Close() })
	chaintest.Must(0, os.Rename(dir, dir+".old"))
	chaintest.Must(keyfolder.Keygen(dir, "h", "h.example:7400"))
	return s, dir
}

func TestAMemberErasesOnlyAFileThatHoldsTheKeysThatItMeans(t *testing.T) {
	s, dir := withItsFolderMadeAnew(t)
	old, path := s.roster.Sets()[0], keyfolder.SeedPath(dir)
	other := chaintest.Must(os.ReadFile(path))
	for name, content := range map[string][]byte{"other keys": other, "keys that are half written": other[:40]} {
		chaintest.Must(0, os.WriteFile(path, content, 0o600))
		err := s.keyFolder.erase(old)
		if left, _ := os.ReadFile(path); err == nil || !bytes.Equal(left, content) {
			t.Errorf("of %s, %d bytes are left, and the error is %v", name, len(left), err)
		}
	}
	os.Remove(path)
	if s.keyFolder.erase(old) == nil {
		t.Error("it claims to have erased keys that were moved away")
	}
	chaintest.Must(0, os.Rename(keyfolder.SeedPath(dir+".old"), path))
	if err := s.keyFolder.erase(old); err != nil || !keyfolder.HoldsNoKeys(dir) {
		t.Errorf("its own keys were not erased: %v", err)
	}
}

func TestAMemberNeverWritesTheSigningRecordOfOtherKeys(t *testing.T) {
	s, dir := withItsFolderMadeAnew(t)
	before := chaintest.Must(os.ReadFile(keyfolder.RecordPath(dir)))
	err := s.agreement.Load().order.Note(1)
	if after := chaintest.Must(os.ReadFile(keyfolder.RecordPath(dir))); err == nil || !bytes.Equal(before, after) {
		t.Errorf("noting a height gave the error %v, and changed the record from %x to %x", err, before, after)
	}
}

func TestAMemberWhoseFolderHoldsOtherKeysEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := withItsFolderMadeAnew(t)
		s.agreement.Load().started = true // so that only the watch on the folder runs
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := s.followCommittees(ctx, new(errgroup.Group)); err == nil || errors.Is(err, errLeft) {
			t.Errorf("after a minute, it has ended with %v", err)
		}
	})
}

// Its memory may hold the only sound copy of the keys, and a restart would take the file for other keys.
func TestAMemberOutlivesDamageToAKeyFileWithoutAChecksum(t *testing.T) {
	cfg, dir := onRealKeys(t)
	line := bytes.TrimSpace(chaintest.Must(os.ReadFile(keyfolder.SeedPath(dir))))
	write := func(digits []byte) {
		chaintest.Must(0, os.WriteFile(keyfolder.SeedPath(dir), append([]byte("TALLYGLASS-SECRET-SEED-1-"), digits...), 0o600))
	}
	digits := line[len(line)-64:]
	write(digits)
	chaintest.Must(0, os.Remove(keyfolder.CardPath(dir))) // renewed and restored keys have none
	s := chaintest.Must(OpenServices(cfg, new(stubTransport)))
	defer s.Close()
	digits[bytes.IndexAny(digits, "0123456789")] ^= 1
	write(digits)
	if err := errors.Join(s.checkKeyFolders(), s.agreement.Load().order.Note(1)); err != nil {
		t.Errorf("it ends with: %v", err)
	}
	if s.keyFolder.erase(s.roster.Sets()[0]) == nil {
		t.Error("it erased a file that may hold other keys")
	}
}

func TestALinkThatLeadsNowhereIsNotTakenForAbsentKeys(t *testing.T) {
	for _, link := range []string{"renewed", "renewed/1", "renewed/1/secret.key"} {
		_, dir := onRealKeys(t)
		path := filepath.Join(dir, link)
		chaintest.Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		chaintest.Must(0, os.Symlink(filepath.Join(dir, "a disk that is not mounted"), path))
		folder := keyFolder{dir: dir, loaded: map[string]bool{}, complaints: map[string]bool{}}
		if _, err := folder.newKeys(); err == nil || folder.unusable == nil {
			t.Errorf("a member takes %s for absent, and would stop for good without the keys there", link)
		}
	}
}

func TestAFolderOfKeysThatCannotBeReadIsNotTakenForAnEmptyOne(t *testing.T) {
	for _, unreadable := range []string{"renewed", "renewed/1"} {
		cfg, dir := onRealKeys(t)
		path := filepath.Join(dir, unreadable)
		chaintest.Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		chaintest.Must(0, os.Symlink(path, path)) // a loop, since permissions do not stop root
		s, err := OpenServices(cfg, new(stubTransport))
		if err == nil {
			s.Close()
			t.Errorf("a member starts though it cannot read %s", unreadable)
		}
		if _, err := keyfolder.FindSeat(dir, cfg.Chain.Newest()); err == nil {
			t.Errorf("the tools find a seat though they cannot read %s", unreadable)
		}
	}
}

// Version 2 summed its records otherwise, so they look damaged to whoever does not know that.
func TestTheSigningRecordOfVersion2StopsAMemberBeforeItChangesAnything(t *testing.T) {
	cfg, dir := onRealKeys(t)
	body := []byte{0: 2, 8: 7, 40: 0}
	sum := curve.Hash("record", body)
	chaintest.Must(0, os.WriteFile(cfg.Record, append(body, sum[:]...), 0o600))
	if _, err := OpenServices(cfg, new(stubTransport)); !errors.Is(err, signstate.ErrVersion) {
		t.Errorf("opening gave %v", err)
	}
	if _, err := os.Stat(filepath.Join(dir, "pending")); err == nil || len(chaintest.Must(os.ReadDir(cfg.Dir))) > 0 {
		t.Error("it wrote to its folders first")
	}
}

func TestAMemberReportsDamageToItsKeyFileOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		cfg, dir := onRealKeys(t)
		cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
		s := chaintest.Must(OpenServices(cfg, new(stubTransport)))
		defer s.Close()
		s.agreement.Load().started = true // so that only the watch on the folder runs
		file := chaintest.Must(os.ReadFile(keyfolder.SeedPath(dir)))
		for want := range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			err := s.followCommittees(ctx, new(errgroup.Group))
			cancel()
			if got := bytes.Count(log.Bytes(), []byte("a file of node keys is damaged")); err != nil || got != want {
				t.Errorf("it ended with %v, and reported damage %d times and not %d", err, got, want)
			}
			file[len(file)-10] ^= 1
			chaintest.Must(0, os.WriteFile(keyfolder.SeedPath(dir), file, 0o600))
		}
	})
}

// The entry in the folder is a link, so its size and time stay the same while the file behind it fails.
func TestARequestIsReadAgainAfterAnError(t *testing.T) {
	f, path := &requestFolder{dir: t.TempDir()}, filepath.Join(t.TempDir(), "file")
	chaintest.Must(0, os.WriteFile(path, chaintest.New(1, 4, spec.Params{}).Renew(2, 0)[0].JSON(), 0o600))
	chaintest.Must(0, os.Symlink(path, filepath.Join(f.dir, "renewal.json")))
	heal := chaintest.MakeUnreadable(path)
	if requests, unreadable := f.read(); len(requests) > 0 || unreadable["renewal.json"] == nil {
		t.Errorf("a bad disk gives %d requests, and the errors %v", len(requests), unreadable)
	}
	heal()
	if requests, unreadable := f.read(); len(requests) != 1 || len(unreadable) > 0 {
		t.Errorf("a disk that is well again gives %d requests, and the errors %v", len(requests), unreadable)
	}
}
