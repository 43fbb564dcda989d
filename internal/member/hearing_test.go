package member

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/reveal"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// counted counts a member's calls, and says when its links came up.
type counted struct {
	*lineages
	calls    atomic.Int32
	linkedAt map[int]time.Time
}

func (c *counted) LinkedAt(peer int) time.Time { return c.linkedAt[peer] }

func (c *counted) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	c.calls.Add(1)
	return c.lineages.Call(ctx, name, m)
}

// upToDate opens a member of seven whose blocks have not run out.
func upToDate(t *testing.T, n *chaintest.Network, shown *lineages) (*Services, *counted) {
	peers := &counted{lineages: shown, linkedAt: map[int]time.Time{}}
	s := openAmong(t, n, peers)
	s.Now = func() time.Time { return n.Due(0) }
	return s, peers
}

// Two may collude. Thieves of the others' keys must make new links, and may close those once they have signed.
func TestAnAgreedBlockNeedsAHearingUnlessMoreThanCanColludeSignOverOlderLinks(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	synctest.Test(t, func(t *testing.T) {
		s, peers := upToDate(t, n, allShow(n))
		seat := s.roster.SeatIn(s.Chain.Newest())
		mayTake, height := s.mayTakeAgreed(t.Context(), seat), uint64(0)
		link := func(members ...int) {
			for _, member := range members {
				peers.linkedAt[seat.Peer(member)] = time.Now()
			}
		}
		for _, step := range []struct {
			what  string
			do    func()
			hears bool
		}{
			{"a start", func() { link(0, 1, 2, 3, 4, 5) }, true},
			{"no change", func() {}, false},
			{"one signer's new link", func() { link(0, 4, 5) }, false},
			{"a second signer's", func() { link(1) }, true},
			{"that hearing", func() {}, false},
			{"two closed links", func() { link(0); delete(peers.linkedAt, seat.Peer(1)) }, true},
		} {
			time.Sleep(time.Second)
			step.do()
			time.Sleep(time.Second)
			height++
			taken := mayTake(n.Block(height)[0], []int{0, 1, 2, 3, seat.Self})
			if calls := peers.calls.Swap(0); !taken || (calls > 0) != step.hears {
				t.Errorf("after %s it made %d calls (taken: %v)", step.what, calls, taken)
			}
		}
	})
}

// Thieves hold a whole agreement with the member, and only two machines on its list answer.
func TestAnAgreedBlockWaitsUntilMoreConfirmItThanCanCollude(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	synctest.Test(t, func(t *testing.T) {
		two := &lineages{byName: map[string]*chaintest.Network{"member-000": n, "member-001": n}}
		s := openAmong(t, n, &outgrown{two, allShow(n), time.Now().Add(time.Minute)})
		mayTake, began := s.mayTakeAgreed(t.Context(), s.roster.SeatIn(s.Chain.Newest())), time.Now()
		for !mayTake(n.Block(1)[0], []int{0, 1, 2, 3, 6}) && time.Since(began) < time.Hour {
			time.Sleep(time.Second)
		}
		if waited := time.Since(began); waited < time.Minute || waited > 70*time.Second {
			t.Errorf("it waited for %v", waited)
		}
	})
}

func TestWhatIsFalseOrOldCostsAMemberNoHearing(t *testing.T) {
	truth, hidden := chaintest.New(1, 7, removing("member-005").Params), removing("member-005")
	shown := allShow(truth)
	synctest.Test(t, func(t *testing.T) {
		s, peers := upToDate(t, truth, shown)
		apitest.PutSeal(truth, s.store, 3)
		unsigned := *truth.Seal(4)
		unsigned.NextCertificate = truth.Seal(5).NextCertificate
		_, _ = s.fetcher.CheckSeal(t.Context(), 4, &unsigned)
		_ = s.hearings.Confirm(t.Context(), truth.Block(6)[1], false) // which does not begin its block
		chaintest.Must(s.fetcher.CheckSeal(t.Context(), 3, truth.Seal(3)))
		_ = s.admit(t.Context(), hidden.Handovers(1))
		if calls := peers.calls.Load(); calls > 0 {
			t.Errorf("it made %d calls", calls)
		}
		if chaintest.Must(s.fetcher.CheckSeal(t.Context(), 4, truth.Seal(4))); peers.calls.Load() == 0 {
			t.Error("it made no call for a new seal")
		}
	})
}

// The member's clock stood still from just before the handover of height 3, so by that clock
// the old committee is still in office. Its peers' seals show that the next has taken over.
func TestAClockThatStoodStillDoesNotKeepARetiredCommitteeInOffice(t *testing.T) {
	p := spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2}
	truth, fork := chaintest.New(1, 7, p), chaintest.New(1, 7, p).DealOtherwise()
	truth.Change(3, spec.Changes{Renewals: truth.Renew(3, 0)})
	synctest.Test(t, func(t *testing.T) {
		shown := allShow(truth)
		shown.sealed = map[*chaintest.Network]uint64{truth: 9}
		s, _ := upToDate(t, truth, shown)
		if _, err := s.fetcher.CheckSeal(t.Context(), 1, fork.Seal(1)); !errors.Is(err, fetch.ErrUnconfirmed) {
			t.Errorf("it took a seal on the word of retired keys alone (error: %v)", err)
		}
	})
}

// The thief's round is of a committee that has retired. The member must still take the true handover before it.
func TestARoundBeyondAMembersBlocksIsNotBelieved(t *testing.T) {
	truth := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	forged := chaintest.New(1, 7, truth.Params).Open(2 * reveal.Pipeline).Bytes()
	synctest.Test(t, func(t *testing.T) {
		s := openAmong(t, truth, allShow(truth))
		chaintest.Must(0, s.updateLinks(s.store.Head()))
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer stop()
		go s.reveal.Run(ctx)
		s.route(ctx, s.roster.SeatIn(s.Chain.Newest()).Peer(1), &wire.Newest{Round: forged}, len(forged))
		time.Sleep(time.Second)
		if err := s.hearings.Hold(ctx); err != nil || s.Chain.Newest().ID() != truth.Newest().ID() {
			t.Errorf("it holds committee %d (error: %v)", s.Chain.Newest().Number, err)
		}
	})
}

// answering has running members' own code answer the calls.
type answering struct {
	lineages
	members map[string]*Services
}

func (a *answering) Call(_ context.Context, name string, m wire.Message) (wire.Message, error) {
	if a.members[name] == nil {
		return nil, errors.New("it is down")
	}
	return wire.Parse(wire.Encode(a.members[name].Answer(m)))
}

// Thieves have another block in place of the handover's, and one honest peer holds the true one.
// The others know the handover alone, so they would confirm either.
func TestOnePeerThatHoldsAHandoversBlockKeepsAnotherOut(t *testing.T) {
	p := spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2}
	truth, fork := chaintest.New(1, 7, p), chaintest.New(1, 7, p).DealOtherwise()
	for _, n := range []*chaintest.Network{truth, fork} {
		n.Change(3, spec.Changes{Renewals: n.Renew(3, 0)})
	}
	synctest.Test(t, func(t *testing.T) {
		peers := &answering{members: map[string]*Services{}}
		s, holder, lacking := openAmong(t, truth, peers), openAmong(t, truth, peers), openAmong(t, truth, peers)
		for _, m := range []*Services{s, holder, lacking} {
			chaintest.Must(0, m.store.PutHandovers(truth.Handovers(1)...))
		}
		apitest.PutSeal(truth, holder.store, 2)
		peers.members = map[string]*Services{"member-001": holder, "member-002": lacking, "member-003": lacking}
		if _, err := s.fetcher.CheckSeal(t.Context(), 2, fork.Seal(2)); !errors.Is(err, fetch.ErrUnconfirmed) {
			t.Errorf("the forged seal gave %v", err)
		}
		if _, err := s.fetcher.CheckSeal(t.Context(), 2, truth.Seal(2)); err != nil {
			t.Errorf("the true seal gave %v", err)
		}
	})
}

// The block of a known handover was lost and given up, and the members have certified another. They have all restarted,
// so none has old links. One colluder shows the lost block's header.
func TestOneColluderCannotKeepMembersFromARedoneHandover(t *testing.T) {
	p := spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2}
	lost, redone := chaintest.New(1, 7, p), chaintest.New(1, 7, p).DealOtherwise()
	for _, n := range []*chaintest.Network{lost, redone} {
		n.Change(3, spec.Changes{Renewals: n.Renew(3, 0)})
	}
	first := redone.Block(3)[0]
	synctest.Test(t, func(t *testing.T) {
		peers := &answering{members: map[string]*Services{}}
		for _, name := range listOf(5)() {
			peers.members[name] = openAmong(t, lost, peers)
			chaintest.Must(0, peers.members[name].store.PutHandovers(lost.Handovers(1)...))
		}
		apitest.PutSeal(lost, peers.members["member-004"].store, 2)
		var agreeing sync.WaitGroup
		for _, name := range listOf(4)() {
			s := peers.members[name]
			s.machines.Store(name, hearing.Itself)
			mayTake, began := s.mayTakeAgreed(t.Context(), s.roster.SeatIn(s.Chain.Committee(0))), time.Now()
			agreeing.Go(func() {
				for !mayTake(first, []int{0, 1, 2, 3, 6}) && delay.Sleep(t.Context(), time.Second) {
					if time.Since(began) > time.Minute {
						t.Errorf("%s still waits", name)
						return
					}
				}
			})
		}
		agreeing.Wait()
	})
}

// The chain began with seven members, and has grown to the 120 that the list names. Only colluders answer the empty member.
func TestThievesOfASmallEarlyCommitteeNeedAsManyMachinesAsTheListAllows(t *testing.T) {
	fork := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	for thieves, fooled := range map[int]bool{39: false, 40: true} {
		synctest.Test(t, func(t *testing.T) {
			peers := &lineages{byName: map[string]*chaintest.Network{}}
			for _, name := range listOf(thieves)() {
				peers.byName[name] = fork
			}
			s := openAmong(t, fork, peers)
			s.Contacts = listOf(120)
			if err := s.hearings.Hold(t.Context()); (s.Chain.Newest().Number > 0) != fooled {
				t.Errorf("beside %d thieves, it holds committee %d (error: %v)", thieves, s.Chain.Newest().Number, err)
			}
		})
	}
}

// dialledIn peers answer over their links, and the listed ones by calls.
type dialledIn struct {
	counted
	to *Services
}

func (d *dialledIn) Send(m wire.Message, to ...int) {
	if want, ok := m.(*wire.WantWord); ok {
		go d.to.route(context.Background(), to[0], d.to.giveWord(want), 0)
	}
}

// The list names three peers, which then go. Three others have dialled the member before that, and one dials again.
func TestUnlistedPeersConfirmOnlyOverOldLinks(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	synctest.Test(t, func(t *testing.T) {
		peers := &dialledIn{counted: counted{lineages: allShow(n), linkedAt: map[int]time.Time{}}}
		s := openAmong(t, n, peers)
		peers.to, s.Contacts, s.Now = s, listOf(3), func() time.Time { return n.Due(0) }
		seat := s.roster.SeatIn(s.Chain.Newest())
		for _, member := range []int{3, 4, 5} {
			peers.linkedAt[seat.Peer(member)] = time.Now().Add(-time.Second)
		}
		chaintest.Must(0, holdFor(t, s, time.Minute))
		clear(peers.byName)
		s.Now = func() time.Time { return n.Due(0).Add(fetch.NoLeakFor) } // before that, two of seven would do
		if err := s.hearings.Hold(t.Context()); err != nil {
			t.Errorf("three old links gave %v", err)
		}
		peers.linkedAt[seat.Peer(3)] = time.Now()
		if err := s.hearings.Hold(t.Context()); !errors.Is(err, fetch.ErrUnconfirmed) {
			t.Errorf("two old links and a new one gave %v", err)
		}
	})
}

// A restart has ended all old links, and the list names nobody who is left. Three newcomers have dialled the member.
func TestARestartedMemberCountsUnlistedPeersOnlyUntilTheirKeysMayHaveLeaked(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	for _, c := range []struct {
		since   time.Duration // its blocks ran out
		linked  []int
		confirm bool
	}{
		{fetch.NoLeakFor - time.Second, []int{3, 4, 5}, true},
		{fetch.NoLeakFor, []int{3, 4, 5}, false},
		{0, []int{3, 4}, false},
		{0, []int{0, 1, 2}, false}, // those are listed, so they must answer calls
	} {
		synctest.Test(t, func(t *testing.T) {
			peers := &dialledIn{counted: counted{lineages: &lineages{}, linkedAt: map[int]time.Time{}}}
			s := openAmong(t, n, peers)
			peers.to, s.Contacts, s.Now = s, listOf(3), func() time.Time { return n.Due(0).Add(c.since) }
			for _, member := range c.linked {
				peers.linkedAt[s.roster.SeatIn(s.Chain.Newest()).Peer(member)] = time.Now()
			}
			if err := s.hearings.Hold(t.Context()); (err == nil) != c.confirm {
				t.Errorf("links to %v, %v after its blocks ran out, gave %v", c.linked, c.since, err)
			}
			// Such words free no keys, and lift no doubt.
			mark := s.pathsOf(unconfirmed)[0]
			chaintest.Must(0, os.WriteFile(mark, nil, 0o600))
			if s.noteWitnesses(); !s.mayHaveMark(unconfirmed) {
				t.Errorf("links to %v counted as witnesses", c.linked)
			}
		})
	}
}

// linkedTeller gives a lineage over a link. Calls bring no handover, and only name the genesis's committee.
type linkedTeller struct {
	*lineages
	handover *spec.Handover
	to       *Services
}

func (l *linkedTeller) Send(m wire.Message, to ...int) {
	if want, ok := m.(*wire.WantLineage); ok && want.After == 0 {
		go l.to.route(context.Background(), to[0], &wire.Lineage{Handovers: [][]byte{l.handover.Bytes()}}, 100)
	}
}

// It fetches no block, so only a peer's word can tell it to ask for the handover.
func TestAMemberLearnsOfAHandoverFromItsLinks(t *testing.T) {
	n := removing("member-005")
	synctest.Test(t, func(t *testing.T) {
		peers := &linkedTeller{lineages: allShow(chaintest.New(1, 7, n.Params)), handover: n.Handovers(1)[0]}
		s := openAmong(t, n, peers)
		peers.to = s
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		s.route(ctx, 1, &wire.HeightClaim{Committee: 1}, 20)
		if err := s.changes.Run(ctx); err != nil || s.Chain.Newest().Number != 1 {
			t.Errorf("it knows committee %d (error: %v)", s.Chain.Newest().Number, err)
		}
	})
}
