package member

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Member 0 renews at height 2, so the last round of its old keys is round 2. The store checks no opening.
func TestKeysAreErasedOnlyWhenNoRoundCanNeedThem(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 4000})
	handover := net.Change(2, spec.Changes{Renewals: net.Renew(2, 0)})
	for name, c := range map[string]struct {
		first, last uint64 // of the rounds on the disk
		erase       bool
	}{
		"a round early":            {1, 1 + EraseAfter, false},
		"one of theirs is missing": {2, 2 + EraseAfter, false},
		"in time":                  {1, 2 + EraseAfter, true},
	} {
		s := chaintest.Must(OpenServices(Config{
			Chain: net.AtGenesis(), Keys: net.Keys[0], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
			Log: slog.New(slog.DiscardHandler),
		}, newLinks()))
		defer s.Close()
		old, renewed := s.roster.Sets()[0], keys.Set{Private: net.KeysOf(net.Newest())[0]}
		s.roster.Add(renewed)
		openings := make([]spec.Opening, c.last+1-c.first)
		if err := errors.Join(s.store.PutHandovers(handover), s.store.PutOpenings(c.first, openings...)); err != nil {
			t.Fatal(err)
		}
		witness(s)
		if s.mayErase(old) != c.erase {
			t.Errorf("%s: erasing is %v", name, !c.erase)
		}
		if s.mayErase(renewed) || s.mayErase(keys.Set{Private: keys.Derive(keys.Seed{})}) {
			t.Errorf("%s: the new keys may be erased, or those that have yet to get a seat", name)
		}
	}
}

// Member 0 renews at height 2, and no peer is known to hold that handover.
func TestTheStatusShowsOldKeysForAsLongAsTheyAreKept(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 4000})
	handover := net.Change(2, spec.Changes{Renewals: net.Renew(2, 0)})
	s := chaintest.Must(OpenServices(Config{
		Chain: net.AtGenesis(), Keys: net.Keys[0], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
		Log: slog.New(slog.DiscardHandler),
	}, unlinked{}))
	defer s.Close()
	s.roster.Add(keys.Set{Private: net.KeysOf(net.Newest())[0]})
	want := func(when string, shown bool) {
		chaintest.Must(0, s.eraseOldKeys())
		table := chaintest.Must(status.Parse(s.monitor.JSON())).Table()
		if strings.Contains(table, "old node keys are not erased") != shown {
			t.Errorf("%s, the status is:\n%s", when, table)
		}
	}
	chaintest.Must(0, s.store.PutHandovers(handover))
	want("while rounds need the keys", false)
	chaintest.Must(0, s.store.PutOpenings(1, make([]spec.Opening, 2+EraseAfter)...))
	want("while they are kept", true)
	witness(s)
	want("once the handover is confirmed", false)
}

// witness does what the log tells an operator whose peers have gone.
func witness(s *Services) {
	chaintest.Must(0, os.WriteFile(s.witnessedPath(), []byte(s.Chain.Newest().ID().String()+"\n"), 0o600))
}

// unlinked is a transport that reaches nobody, for a member that is asked only for its status.
type unlinked struct{ Transport }

func (unlinked) Peers() []int           { return nil }
func (unlinked) LinkedAt(int) time.Time { return time.Time{} }
func (unlinked) Refused(int) error      { return nil }

// Member 0 renews at height 2. Its new keys may be in what it cannot read, so it must not end as one that has left.
func TestAMemberThatCannotReadAllItsKeysDoesNotStopForGood(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 4000})
	handover := net.Change(2, spec.Changes{Renewals: net.Renew(2, 0)})
	for name, c := range map[string]struct {
		spoil func(renewed string) error
		left  bool
	}{
		"no new keys": {func(string) error { return nil }, true},
		"a folder":    {func(renewed string) error { return os.Symlink(renewed, renewed) }, false},
		"a file":      {func(renewed string) error { return os.MkdirAll(keyfolder.SeedPath(renewed+"/1"), 0o700) }, false},

		"a mount point":        {func(renewed string) error { return os.Mkdir(renewed, 0o700) }, false},
		"an inner mount point": {func(renewed string) error { return os.MkdirAll(renewed+"/1", 0o700) }, false},
		"a link to one":        {func(renewed string) error { return os.Symlink(t.TempDir(), renewed) }, false},
		"keys that were erased": {func(renewed string) error {
			return errors.Join(os.MkdirAll(renewed+"/1", 0o700), os.WriteFile(keyfolder.RecordPath(renewed+"/1"), nil, 0o600))
		}, true},
	} {
		dir := t.TempDir()
		s := chaintest.Must(OpenServices(Config{
			Chain: net.AtGenesis(), Keys: net.Keys[0], Record: keyfolder.RecordPath(dir), Dir: t.TempDir(),
			Log: slog.New(slog.DiscardHandler),
		}, newLinks()))
		defer s.Close()
		chaintest.Must(0, errors.Join(c.spoil(keyfolder.RenewedPath(dir)),
			s.store.PutHandovers(handover), s.store.PutOpenings(1, make([]spec.Opening, 2+EraseAfter)...)))
		witness(s)
		for range 2 { // only the first look complains
			_ = s.takeUpNewKeys()
		}
		if err := s.eraseOldKeys(); err == nil || errors.Is(err, errLeft) != c.left {
			t.Errorf("%s: it ends with: %v", name, err)
		}
	}
}

// A leaver needs the first block whose cue is past its last round. If blocks are long, that comes after the 192 rounds.
func TestALeaversLinksOutlastTheBlockThatLetsItEraseItsKeys(t *testing.T) {
	const span = 256
	net := chaintest.New(1, 4, spec.Params{PeriodMS: 1000, RoundsPerEpoch: 2, EpochsPerBlock: span / 2, LookaheadMS: (span + 10) * 1000})
	net.Change(1, spec.Changes{Motion: net.Move([]string{"member-003"}, []string{"zoe"})})
	s := &Services{Config: Config{Chain: net.Chain}, roster: roster.New(keys.Set{Private: net.Keys[0]})}
	for certified, seats := range map[uint64]int{3: 2, 4: 2, 5: 1} { // height 4's cue is the first after the handover
		head := store.Head{Certified: certified, Round: uint64(schedule.Of(net.Chain).Cue(certified))}
		if live := s.liveSeats(head); len(live) != seats {
			t.Errorf("at height %d, there are links for %d committees", certified, len(live))
		}
	}
}

// Accounts outlast a committee's agreement. If its queues kept their memory, the next could hear no vote.
func TestAnAgreementThatEndsGivesTheAccountsTheirMemoryBack(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	s := chaintest.Must(OpenServices(Config{
		Chain: net.AtGenesis(), Keys: net.Keys[0], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
		Log: slog.New(slog.DiscardHandler),
	}, newLinks()))
	defer s.Close()
	const room = 4000
	var sender account.Account
	sender.SetLimits(account.Sizes{Members: 4, Speed: 1, Period: 1, Fast: room / 4}.OfLink(1, true))
	for _, m := range []wire.Message{&wire.Vote{}, &wire.Vouch{}} {
		s.Deliver(account.With(t.Context(), &sender), 1, m, 100)
	}
	if sender.Hold(account.Agreement, room-500, false) {
		t.Fatal("the two messages were not both charged")
	}
	if s.agreement.Load().end(); !sender.Hold(account.Agreement, room, false) {
		t.Error("they are still charged")
	}
}

// Links are numbered in no fixed order, so the mesh must be told which of a seat's are the newer.
func TestARenewedLinkIsKnownForTheNewer(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	net.Change(1, spec.Changes{Renewals: net.Renew(1, 1)})
	r := roster.New(keys.Set{Private: net.Keys[0]})
	renewed, first := r.SeatIn(net.Newest()), r.SeatIn(net.Committee(0))
	if links := roster.Links([]*roster.Seat{first, renewed}); links[renewed.Peer(1)].Since <= links[first.Peer(1)].Since {
		t.Error("it is not")
	}
}
