package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// lineages answers each member's calls from a chain of its own, with one handover a page.
type lineages struct {
	stubTransport
	byName map[string]*chaintest.Network
	hung   string                        // the one whose calls never end
	sealed map[*chaintest.Network]uint64 // the height of each chain's newest seal, if it has one
}

func (l *lineages) LinkedAt(int) time.Time { return time.Time{} }

func (l *lineages) Send(wire.Message, ...int) {}

func (l *lineages) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	if name == l.hung {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	net := l.byName[name]
	if net == nil {
		return nil, errors.New("it is down")
	}
	if want, ok := m.(*wire.WantWord); ok {
		word := &wire.Word{Committee: net.Newest().ID()}
		for _, height := range want.Heights {
			if height > 1 && height <= l.sealed[net]+1 {
				seal := net.Seal(height - 1)
				word.Headers = append(word.Headers, append(seal.NextHeader.Bytes(), seal.NextCertificate...))
			}
		}
		return word, nil
	}
	if want, ok := m.(*wire.WantHistory); ok {
		answer := &wire.History{Want: history.Want(*want), First: l.sealed[net]}
		if answer.First > 0 {
			answer.Records = net.Seal(answer.First).Bytes()
		}
		return answer, nil
	}
	answer := &wire.Lineage{After: m.(*wire.WantLineage).After}
	if rest := net.Handovers(answer.After + 1); len(rest) > 0 {
		answer.Handovers = [][]byte{rest[0].Bytes()}
	}
	return answer, nil
}

// holdFor lets a member hold the hearings that it wants for some time.
func holdFor(t *testing.T, s *Services, d time.Duration) error {
	ctx, stop := context.WithTimeout(t.Context(), d)
	defer stop()
	return s.holdHearings(ctx)
}

// markUnconfirmed leaves what an earlier release did when it had heard too few.
func markUnconfirmed(s *Services) error { return os.WriteFile(s.pathsOf(unconfirmed)[0], nil, 0o600) }

// Two peers have the keys of the genesis's quorum, and deny that it has retired, or show successors of their own.
// The honest ones answer one after another, and each only after a minute.
func TestAnEmptyMemberTakesOnlyTheLineageThatMoreConfirmThanCanCollude(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	for _, handovers := range []uint64{0, 1, 4} {
		fork := chaintest.New(1, 7, truth.Params)
		for i := range handovers {
			fork.Change(2+i, spec.Changes{Renewals: fork.Renew(2+i, int(i))})
		}
		synctest.Test(t, func(t *testing.T) {
			peers := &lineages{byName: map[string]*chaintest.Network{"member-000": fork, "member-001": fork}}
			s := openAmong(t, truth, peers)
			s.Contacts = listOf(7)
			for _, honest := range []string{"member-002", "member-003", "member-004"} {
				err := holdFor(t, s, time.Minute)
				if held := s.Chain.Newest(); err != nil || truth.Committee(held.Number).ID() != held.ID() {
					t.Fatalf("beside a fork of %d, it took committee %d (error: %v)", handovers, held.Number, err)
				}
				if _, err := s.fetcher.CheckSeal(t.Context(), 9, fork.Seal(9)); err == nil {
					t.Fatalf("beside a fork of %d, it would take a forged seal", handovers)
				}
				synctest.Wait()
				peers.byName[honest] = truth
			}
			if err := holdFor(t, s, time.Minute); err != nil || s.Chain.Newest().ID() != truth.Newest().ID() {
				t.Errorf("beside a fork of %d, it knows committee %d (error: %v)", handovers, s.Chain.Newest().Number, err)
			}
		})
	}
}

// Of seven members, two may collude.
func TestAFooledMemberEndsForGoodOnceMoreContradictItThanCanCollude(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	synctest.Test(t, func(t *testing.T) {
		s, peers := fooledBy(t, fork)
		s.Now = func() time.Time { return truth.Due(0) } // so only its mark makes it ask
		peers.byName["member-002"], peers.byName["member-003"] = truth, truth
		if err := holdFor(t, s, time.Minute); err != nil {
			t.Errorf("two ended it: %v", err)
		}
		synctest.Wait()
		peers.byName["member-004"] = truth
		if err := holdFor(t, s, time.Minute); !errors.Is(err, spec.ErrConflict) {
			t.Errorf("three gave %v", err)
		}
		if err := s.checkNotContradicted(); !errors.Is(err, spec.ErrConflict) {
			t.Errorf("the next start would give %v", err)
		}
	})
}

// fooledBy opens a member of seven, into whose folder an earlier release has taken a fork from the only peer that answered.
func fooledBy(t *testing.T, fork *chaintest.Network) (*Services, *lineages) {
	peers := &lineages{byName: map[string]*chaintest.Network{"member-001": fork}}
	s := openAmong(t, fork, peers)
	chaintest.Must(0, errors.Join(markUnconfirmed(s), s.store.PutHandovers(fork.Handovers(1)...)))
	return s, peers
}

func TestAColluderThatNeverFinishesItsAnswerKeepsNoMemberFooled(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	s, peers := fooledBy(t, fork)
	peers.byName["member-002"], peers.byName["member-003"], peers.byName["member-004"] = truth, truth, truth
	peers.hung = "member-001"
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	if err := s.holdHearings(ctx); !errors.Is(err, spec.ErrConflict) || ctx.Err() != nil {
		t.Errorf("it ended with %v, and its patience with %v", err, ctx.Err())
	}
}

// The fork removes the member, and goes on for long enough. No honest peer has been heard yet.
func TestAForgedRemovalErasesNoKeys(t *testing.T) {
	fork := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2})
	fork.Change(2, spec.Changes{Motion: fork.Move([]string{"member-006"}, nil)})
	s, peers := fooledBy(t, fork)
	for _, height := range []uint64{1, 2, 36} {
		apitest.PutSeal(fork, s.store, height)
		for round := fork.RoundsThrough(height-1) + 1; round <= fork.RoundsThrough(height); round++ {
			chaintest.Must(0, s.store.PutOpenings(round, fork.Open(round).Proof.Opening))
		}
	}
	if s.mayErase(s.roster.Sets()[0]) {
		t.Error("it would erase its keys")
	}

	for _, name := range s.contacts() { // so the removal was true after all
		peers.byName[name] = fork
	}
	err := s.hearings.Hold(t.Context())
	if s.noteWitnesses(); err != nil || !s.mayErase(s.roster.Sets()[0]) || s.mayHaveMark(unconfirmed) {
		t.Errorf("it keeps its keys though all agree (error: %v)", err)
	}
}

// openAmong opens an empty member of seven, an hour into its chain.
func openAmong(t *testing.T, n *chaintest.Network, peers Transport) *Services {
	s := chaintest.Must(OpenServices(Config{
		Chain: n.AtGenesis(), Keys: chaintest.New(1, 7, n.Params).Keys[6], Dir: t.TempDir(),
		Record: filepath.Join(t.TempDir(), "record"), Log: slog.New(slog.DiscardHandler),
		Now: func() time.Time { return n.Due(1).Add(time.Hour) },
	}, peers))
	t.Cleanup(func() { s.Close() })
	return s
}

// allShow returns seven peers that show a network's lineage.
func allShow(n *chaintest.Network) *lineages {
	peers := &lineages{byName: map[string]*chaintest.Network{}}
	for i := range 7 {
		peers.byName[fmt.Sprintf("member-%03d", i)] = n
	}
	return peers
}

// Somehow the member has come to hold a thief's handover, or only blocks of a committee that has retired.
func TestWhatARunningMemberTakesOnceItsBlocksHaveRunOutIsCompared(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	for _, handsOver := range []bool{true, false} {
		fork := chaintest.New(1, 7, truth.Params)
		take := func(s *Services) { apitest.PutSeal(fork, s.store, 40) }
		if handsOver {
			h := fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
			take = func(s *Services) { chaintest.Must(0, s.store.PutHandovers(h)) }
		}
		synctest.Test(t, func(t *testing.T) {
			s := openAmong(t, truth, allShow(truth))
			take(s)
			if err := holdFor(t, s, time.Minute); !errors.Is(err, spec.ErrConflict) || !s.mayHaveMark(contradicted) {
				t.Errorf("with a handover: %v; it ended with %v", handsOver, err)
			}
		})
	}
}

// The thief is the first to reach a running member whose blocks have run out. All its peers would answer at once.
func TestARunningMemberHearsItsPeersBeforeItTakesAHandover(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	forged := fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	synctest.Test(t, func(t *testing.T) {
		s := openAmong(t, truth, allShow(truth))
		s.changes.Contacts = func() []string { return nil } // so that its own call does not come first
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { return s.holdHearings(ctx) })
		g.Go(func() error { return s.changes.Run(ctx) })
		s.changes.Deliver(ctx, 1, &wire.Lineage{Handovers: [][]byte{forged.Bytes()}}, 100)
		if err := g.Wait(); err != nil || s.Chain.Newest().ID() != truth.Newest().ID() {
			t.Errorf("it does not hold the true lineage (error: %v)", err)
		}
	})
}

// A linkedThief gives a member its store over a link at once, while the calls to the others take 200 ms.
type linkedThief struct {
	*lineages
	chain  *spec.Chain
	store  *store.Store
	victim *Services
}

func (l *linkedThief) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	time.Sleep(200 * time.Millisecond)
	return l.lineages.Call(ctx, name, m)
}

func (l *linkedThief) Send(m wire.Message, to ...int) {
	if want, ok := m.(*wire.WantHistory); ok {
		go l.victim.fetcher.ReceiveAnswer(to[0], chaintest.Must(history.Read(l.chain, l.store, history.Want(*want), history.PeerAnswer)))
	}
}

// The thief shows no handover, but goes on with the blocks of a committee that has retired.
func TestARunningMemberHearsItsPeersBeforeItTakesABlock(t *testing.T) {
	offerForgedBlock(t, time.Hour)
}

// By its clock, which stood still with its machine, the member's blocks have not run out.
func TestAMemberThatWakesWithItsClockUnmovedHearsItsPeers(t *testing.T) {
	offerForgedBlock(t, -time.Second)
}

// offerForgedBlock has a thief reach an empty member first, whose clock stands so long after the first round.
func offerForgedBlock(t *testing.T, clock time.Duration) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	synctest.Test(t, func(t *testing.T) {
		thief := &linkedThief{lineages: allShow(truth), chain: fork.Chain}
		thief.linked, thief.store = []int{1}, chaintest.Must(store.Open(t.TempDir(), fork.AtGenesis(), apitest.Quiet))
		defer thief.store.Close()
		apitest.PutSeal(fork, thief.store, 40)
		s := openAmong(t, truth, thief)
		thief.victim, s.Now = s, func() time.Time { return truth.Due(1).Add(clock) }
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { return s.holdHearings(ctx) })
		g.Go(func() error { return s.fetcher.Follow(ctx) })
		s.fetcher.ReceiveHeight(1, thief.store.Head().Certified, false)
		if err := g.Wait(); s.store.Head().Certified >= 40 {
			t.Errorf("it stored a forged block (error: %v)", err)
		}
	})
}

// quickThief lets member-001 answer a call at once, and the others after 200 ms.
type quickThief struct{ *lineages }

func (q quickThief) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	if name != "member-001" {
		time.Sleep(200 * time.Millisecond)
	}
	return q.lineages.Call(ctx, name, m)
}

// The thief is the first to answer, and the honest peers outnumber it.
func TestAQuickThiefNeitherFoolsNorEndsAMember(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	synctest.Test(t, func(t *testing.T) {
		peers := allShow(truth)
		peers.byName["member-001"] = fork
		s := openAmong(t, truth, quickThief{peers})
		if err := holdFor(t, s, time.Minute); err != nil || s.Chain.Newest().ID() != truth.Newest().ID() {
			t.Errorf("it took committee %d, and ended with %v", s.Chain.Newest().Number, err)
		}
	})
}

// The server has the genesis's keys, and goes on with that committee's blocks. It answers before any peer.
func TestARunningMemberHearsItsPeersBeforeItTakesAServersBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := spec.Params{StartMS: time.Now().Add(-time.Hour).UnixMilli(), EpochsPerBlock: 1, RoundsPerEpoch: 2}
		truth, fork := chaintest.Changing(1, p), chaintest.New(1, 7, p)
		address, stop := apitest.Live(fork, fork.RoundsThrough(7))
		defer stop()
		s := openAmong(t, truth, allShow(truth))
		err := s.fetcher.CopyNewest(t.Context(), apitest.Upstream(address))
		if s.store.Head().Certified > 0 {
			t.Errorf("it stored the forged block of height %d (error: %v)", s.store.Head().Certified, err)
		}
	})
}

// heardAmong has a member of seven, of which two may collude, hold hearings with a short list of peers. The list names
// the member itself too. The member holds the lineage of held, and some peers show truth, and some the fork.
func heardAmong(t *testing.T, held, truth, fork *chaintest.Network, honest, thieves int) (newest spec.Hash, err error) {
	synctest.Test(t, func(t *testing.T) {
		peers := &lineages{byName: map[string]*chaintest.Network{"member-006": fork}}
		for i, name := range listOf(honest + thieves)() {
			peers.byName[name] = map[bool]*chaintest.Network{true: truth, false: fork}[i < honest]
		}
		s := openAmong(t, held, peers)
		s.Contacts = func() []string { return append(listOf(honest+thieves)(), "member-006") }
		s.machines.Store("member-006", hearing.Itself)
		chaintest.Must(0, s.store.PutHandovers(held.Handovers(1)...))
		err = holdFor(t, s, time.Minute)
		newest = s.Chain.Newest().ID()
	})
	return newest, err
}

func truthAndFork() (truth, fork *chaintest.Network) {
	truth = chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork = chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	return truth, fork
}

// Not even with its own answer can two thieves fool it. So it need not end for fewer than three.
func TestAShortListOfPeersDoesNotLowerHowManyMayCollude(t *testing.T) {
	truth, fork := truthAndFork()
	empty := chaintest.New(1, 7, truth.Params)
	for honest := range 4 {
		want := map[bool]*chaintest.Network{true: truth, false: empty}[honest == 3].Newest().ID()
		if newest, err := heardAmong(t, empty, truth, fork, honest, 2); err != nil || newest != want {
			t.Errorf("beside two thieves and %d honest peers, it holds %v (error: %v)", honest, newest, err)
		}
		if _, err := heardAmong(t, truth, truth, fork, honest, 2); err != nil {
			t.Errorf("beside %d honest peers, two thieves ended it: %v", honest, err)
		}
	}
	if _, err := heardAmong(t, fork, truth, fork, 3, 2); !errors.Is(err, spec.ErrConflict) {
		t.Errorf("it goes on with a forgery (error: %v)", err)
	}
}

func TestOneThiefCannotEndAMemberWithAShortListOfPeers(t *testing.T) {
	truth, fork := truthAndFork()
	if _, err := heardAmong(t, truth, truth, fork, 2, 1); err != nil {
		t.Errorf("one thief ended it: %v", err)
	}
}

// Two deny the handover with later seals. They could be thieves, and a handover is final.
func TestNoMoreThanCanColludeCannotOutvoteAHandover(t *testing.T) {
	without, with := chaintest.New(1, 7, removing("member-005").Params), removing("member-005")
	for _, sealed := range []uint64{1, 2} {
		peers := allShow(with)
		peers.byName["member-002"], peers.byName["member-003"] = without, without
		peers.sealed = map[*chaintest.Network]uint64{without: 9, with: sealed}
		synctest.Test(t, func(t *testing.T) {
			s := openAmong(t, with, peers)
			if err := s.hearings.Hold(t.Context()); err != nil || s.Chain.Newest().Number != 1 {
				t.Errorf("with seal %d, it knows committee %d (error: %v)", sealed, s.Chain.Newest().Number, err)
			}
		})
	}
}
