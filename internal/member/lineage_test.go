package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
	"tallyglass.example/tallyglass/internal/upstream"
)

// lineages answers each member's calls from a chain of its own, with one handover a page.
type lineages struct {
	stubTransport
	byName map[string]*chaintest.Network
	hung   string                        // the one whose calls never end
	sealed map[*chaintest.Network]uint64 // the height of each chain's newest seal, if it has one
}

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

// One peer has the keys of the genesis's quorum, and denies that it has retired, or shows successors of its own.
func TestAnEmptyMemberHearsEveryPeersLineageBeforeItTakesOne(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	for _, handovers := range []uint64{0, 1, 4} {
		fork := chaintest.New(1, 7, truth.Params)
		for i := range handovers {
			fork.Change(2+i, spec.Changes{Renewals: fork.Renew(2+i, int(i))})
		}
		peers := &lineages{byName: map[string]*chaintest.Network{"member-001": fork, "member-003": truth}}
		s := chaintest.Must(OpenServices(Config{
			Chain: truth.AtGenesis(), Keys: chaintest.New(1, 7, truth.Params).Keys[6], Dir: t.TempDir(),
			Record: filepath.Join(t.TempDir(), "record"), Log: slog.New(slog.DiscardHandler),
			Now: func() time.Time { return truth.Due(1).Add(time.Hour) },
		}, peers))
		defer s.Close()
		var err error
		for tries := 0; tries < 10 && err == nil && s.Chain.Newest().Number == 0; tries++ { // a busy machine may miss the second
			err = s.settleLineage(t.Context())
		}
		if handovers == 0 && (err != nil || s.Chain.Newest().ID() != truth.Newest().ID()) {
			t.Errorf("it knows committee %d (error: %v)", s.Chain.Newest().Number, err)
		}
		if said := fmt.Sprint(err); handovers > 0 && strings.Count(said, "member-001")*strings.Count(said, "member-003") != 1 {
			t.Errorf("the operator is not told both names: %s", said)
		}
		if handovers > 0 && (!errors.Is(err, spec.ErrConflict) || s.Chain.Newest().Number > 0) {
			t.Errorf("beside a fork of %d, it took committee %d (error: %v)", handovers, s.Chain.Newest().Number, err)
		}
	}
}

// Only the thief answers at first. Of seven members, two may collude.
func TestAFooledMemberEndsForGoodOnceMoreContradictItThanCanCollude(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	config := Config{
		Keys: fork.Keys[6], Dir: t.TempDir(), Record: filepath.Join(t.TempDir(), "record"),
		Log: slog.New(slog.DiscardHandler), Now: func() time.Time { return truth.Due(1).Add(time.Hour) },
	}
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	peers := &lineages{byName: map[string]*chaintest.Network{"member-001": fork}}
	open := func() (*Services, error) {
		config.Chain = truth.AtGenesis()
		return OpenServices(config, peers)
	}
	s := chaintest.Must(open())
	for s.Chain.Newest().Number == 0 {
		chaintest.Must(0, s.settleLineage(t.Context()))
	}
	chaintest.Must(0, s.Close())

	s = chaintest.Must(open())
	once, stop := context.WithCancel(t.Context())
	stop()
	peers.byName["member-002"], peers.byName["member-003"] = truth, truth
	if err := s.confirmLineage(once); err != nil {
		t.Errorf("two ended it: %v", err)
	}
	peers.byName["member-004"] = truth
	if err := s.confirmLineage(once); !errors.Is(err, spec.ErrConflict) {
		t.Errorf("three gave %v", err)
	}
	chaintest.Must(0, s.Close())
	if _, err := open(); !errors.Is(err, spec.ErrConflict) {
		t.Errorf("the next start gave %v", err)
	}
}

// fooledBy opens an empty member of seven, which has taken a fork from the only peer that answered.
func fooledBy(t *testing.T, fork *chaintest.Network) (*Services, *lineages) {
	peers := &lineages{byName: map[string]*chaintest.Network{"member-001": fork}}
	s := chaintest.Must(OpenServices(Config{
		Chain: fork.AtGenesis(), Keys: chaintest.New(1, 7, fork.Params).Keys[6], Dir: t.TempDir(),
		Record: filepath.Join(t.TempDir(), "record"), Log: slog.New(slog.DiscardHandler),
		Now: func() time.Time { return fork.Due(1).Add(time.Hour) },
	}, peers))
	t.Cleanup(func() { s.Close() })
	for s.Chain.Newest().Number == 0 {
		chaintest.Must(0, s.settleLineage(t.Context()))
	}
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
	if err := s.confirmLineage(ctx); !errors.Is(err, spec.ErrConflict) || ctx.Err() != nil {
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
	if err := s.confirmLineage(t.Context()); err != nil || !s.mayErase(s.roster.Sets()[0]) {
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

// The member has nothing to doubt until a thief gives it a handover, or only blocks of a committee that has retired.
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
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			g, ctx := errgroup.WithContext(ctx)
			s.guardLineage(ctx, g)
			take(s)
			if err := g.Wait(); !errors.Is(err, spec.ErrConflict) || !s.hasMark(unconfirmed) {
				t.Errorf("with a handover: %v; it ended with %v, and keeps its keys: %v", handsOver, err, s.hasMark(unconfirmed))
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
		s.guardLineage(ctx, g)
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
		s.guardLineage(ctx, g)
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

// The member doubts its lineage since its blocks have run out, and the thief is the first to answer the comparison.
func TestAComparisonTakesNoHandoverBeforeAHearing(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	synctest.Test(t, func(t *testing.T) {
		peers := allShow(truth)
		peers.byName["member-001"] = fork
		s := openAmong(t, truth, quickThief{peers})
		chaintest.Must(0, s.doubt())
		g, ctx := errgroup.WithContext(t.Context())
		s.guardLineage(ctx, g)
		if err := g.Wait(); !errors.Is(err, spec.ErrConflict) || s.Chain.Newest().Number > 0 || s.hasMark(contradicted) {
			t.Errorf("it took committee %d, and ended with %v", s.Chain.Newest().Number, err)
		}
	})
}

// guarded runs a member's defence of its lineage until the test ends.
func guarded(t *testing.T, s *Services) {
	g, ctx := errgroup.WithContext(t.Context())
	s.guardLineage(ctx, g)
	t.Cleanup(func() { g.Wait() })
}

// The server has the genesis's keys, and goes on with that committee's blocks. It answers before any peer.
func TestARunningMemberHearsItsPeersBeforeItTakesAServersBlock(t *testing.T) {
	p := spec.Params{StartMS: time.Now().Add(-time.Hour).UnixMilli(), EpochsPerBlock: 1, RoundsPerEpoch: 2}
	truth, fork := chaintest.Changing(1, p), chaintest.New(1, 7, p)
	address, stop := apitest.Live(fork, fork.RoundsThrough(7))
	defer stop()
	s := openAmong(t, truth, allShow(truth))
	guarded(t, s)
	err := s.fetcher.CopyNewest(t.Context(), chaintest.Must(upstream.New(address)))
	if s.store.Head().Certified > 0 {
		t.Errorf("it stored the forged block of height %d (error: %v)", s.store.Head().Certified, err)
	}
}

// One peer hangs, so each hearing takes its whole second. The first is held while the clock is a year fast.
func TestAMembersHearingLastsThirtySecondsAndNoneBeforeItBegan(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	synctest.Test(t, func(t *testing.T) {
		peers := allShow(n)
		peers.hung = "member-001"
		s := openAmong(t, n, peers)
		settle, right := s.settleAgain(t.Context()), s.Now()
		for _, step := range []struct{ clock, wait time.Duration }{
			{365 * 24 * time.Hour, time.Second}, {0, time.Second}, {time.Second, 0}, {30 * time.Second, 0}, {31 * time.Second, time.Second},
		} {
			s.Now = func() time.Time { return right.Add(step.clock) }
			began := time.Now()
			if err := settle(); err != nil || time.Since(began) != step.wait {
				t.Errorf("at %v it waited for %v (error: %v)", step.clock, time.Since(began), err)
			}
		}
	})
}

// confirmAmong has a member of seven, of which two may collude, confirm a lineage with a short list of peers.
func confirmAmong(t *testing.T, held, other *chaintest.Network, agreeing, contradicting int) (*Services, error) {
	peers := &lineages{byName: map[string]*chaintest.Network{}}
	var names []string
	for i, n := range append(slices.Repeat([]*chaintest.Network{held}, agreeing), slices.Repeat([]*chaintest.Network{other}, contradicting)...) {
		names = append(names, fmt.Sprintf("member-%03d", i))
		peers.byName[names[i]] = n
	}
	s := openAmong(t, held, peers)
	s.Contacts = func() []string { return names }
	chaintest.Must(0, errors.Join(s.store.PutHandovers(held.Handovers(1)...), s.doubt()))
	return s, s.confirmLineage(t.Context())
}

func TestAShortListOfPeersDoesNotLowerHowManyMayCollude(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	if s, err := confirmAmong(t, truth, fork, 3, 2); err != nil || s.hasMark(unconfirmed) {
		t.Errorf("beside two thieves it still doubts, or has ended with %v", err)
	}
	for honest := 1; honest <= 3; honest++ {
		if _, err := confirmAmong(t, fork, truth, 2, honest); !errors.Is(err, spec.ErrConflict) {
			t.Errorf("fooled by two thieves, beside %d honest peers, it gave %v", honest, err)
		}
	}
}

// The list names the member itself, which is member-006, the two thieves that have fooled it, and two honest peers.
func TestAMembersOwnAnswerDoesNotHelpThievesToOutnumberAShortList(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	peers := allShow(fork)
	peers.byName["member-002"], peers.byName["member-003"] = truth, truth
	s := openAmong(t, fork, peers)
	s.Contacts = func() []string { return []string{"member-000", "member-001", "member-002", "member-003", "member-006"} }
	chaintest.Must(0, errors.Join(s.store.PutHandovers(fork.Handovers(1)...), s.doubt()))
	if err := s.confirmLineage(t.Context()); !errors.Is(err, spec.ErrConflict) {
		t.Errorf("it goes on with the forgery (error: %v), and still doubts it: %v", err, s.hasMark(unconfirmed))
	}
}

// The member holds the true lineage. It sees just what one would that two thieves had fooled, and that one must end.
func TestOneThiefCannotEndAMemberWithAShortListOfPeers(t *testing.T) {
	if known.Bug(t, "AQ4", "one thief ended it") {
		return
	}
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork := chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	if _, err := confirmAmong(t, truth, fork, 2, 1); err != nil {
		t.Errorf("one thief ended it: %v", err)
	}
}

// replacedHandover returns seven prompt peers. Of those, member-001 has kept a certified handover of
// height 2 to itself. A resume has put a block without one in its place, and the others have gone on from that.
func replacedHandover() (truth, hidden *chaintest.Network, peers *lineages) {
	truth = chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	hidden = chaintest.New(1, 7, truth.Params)
	hidden.Change(2, spec.Changes{Renewals: hidden.Renew(2, 0)})
	peers = allShow(truth)
	peers.byName["member-001"], peers.sealed = hidden, map[*chaintest.Network]uint64{truth: 9, hidden: 1}
	return truth, hidden, peers
}

// The colluder shows its handover in the hearing, or only after it.
func TestAHandoverThatAResumeReplacedFoolsNoEmptyMember(t *testing.T) {
	for _, inTheHearing := range []bool{true, false} {
		truth, hidden, peers := replacedHandover()
		if !inTheHearing {
			peers.byName["member-001"] = truth
		}
		synctest.Test(t, func(t *testing.T) {
			s := openAmong(t, truth, peers)
			if err := s.settleLineage(t.Context()); err != nil {
				t.Errorf("one colluder ended it: %v", err)
			}
			if err := s.store.PutHandovers(hidden.Handovers(1)...); s.Chain.Newest().Number > 0 {
				t.Errorf("it took the replaced handover (error: %v)", err)
			}
		})
	}
}

// The member has been away since before the handover's height, but not for so long that its blocks have run out.
func TestAHandoverThatAResumeReplacedFoolsNoMemberWithBlocksInHand(t *testing.T) {
	truth, _, peers := replacedHandover()
	synctest.Test(t, func(t *testing.T) {
		s := openAmong(t, truth, peers)
		s.Now = func() time.Time { return truth.Due(0) }
		guarded(t, s)
		if err := s.compareLineage(t.Context(), "member-001"); s.Chain.Newest().Number > 0 {
			t.Errorf("it took the replaced handover (error: %v)", err)
		}
	})
}

// Two deny the handover, and they could be thieves. Their word counts for nothing once its committee has certified a block.
func TestNoMoreThanCanColludeCannotOutvoteAHandover(t *testing.T) {
	for _, sealed := range []uint64{1, 2} {
		without, with, peers := replacedHandover()
		peers.byName, peers.sealed[with] = allShow(with).byName, sealed
		peers.byName["member-002"], peers.byName["member-003"] = without, without
		synctest.Test(t, func(t *testing.T) {
			s := openAmong(t, with, peers)
			err, tookOffice := s.settleLineage(t.Context()), sealed == 2
			if (s.Chain.Newest().Number == 1) != tookOffice || errors.Is(err, spec.ErrConflict) == tookOffice {
				t.Errorf("with seal %d, it knows committee %d (error: %v)", sealed, s.Chain.Newest().Number, err)
			}
		})
	}
}
