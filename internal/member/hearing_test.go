package member

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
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
	guarded(t, s)
	return s, peers
}

// Two may collude. Thieves of the others' keys must make new links, and may close those once they have signed.
func TestAnAgreedBlockNeedsAHearingUnlessMoreThanCanColludeSignOverOlderLinks(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	synctest.Test(t, func(t *testing.T) {
		s, peers := upToDate(t, n, allShow(n))
		seat := s.roster.SeatIn(s.Chain.Newest())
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
			err := s.settleAgreed(seat, []int{0, 1, 2, 3, seat.Self})
			if calls := peers.calls.Swap(0); err != nil || (calls > 0) != step.hears {
				t.Errorf("after %s it made %d calls (error: %v)", step.what, calls, err)
			}
		}
	})
}

func TestWhatIsFalseOrOldCostsAMemberNoHearing(t *testing.T) {
	truth, hidden, shown := replacedHandover()
	synctest.Test(t, func(t *testing.T) {
		s, peers := upToDate(t, truth, shown)
		apitest.PutSeal(truth, s.store, 3)
		unsigned := *truth.Seal(4)
		unsigned.NextCertificate = truth.Seal(5).NextCertificate
		_, _ = s.fetcher.CheckSeal(4, &unsigned)
		chaintest.Must(s.fetcher.CheckSeal(3, truth.Seal(3)))
		chaintest.Must(0, s.fetcher.HearBeforeHandovers(hidden.Handovers(1)))
		if calls := peers.calls.Load(); calls > 0 {
			t.Errorf("it made %d calls", calls)
		}
		if chaintest.Must(s.fetcher.CheckSeal(4, truth.Seal(4))); peers.calls.Load() == 0 {
			t.Error("it made no call for a new seal")
		}
	})
}

// The member's clock stood still from just before the handover of height 3, so by that clock
// the old committee is still in office. Its peers' seals show that the next has taken over.
func TestAClockThatStoodStillDoesNotKeepARetiredCommitteeInOffice(t *testing.T) {
	p := spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2}
	truth, fork := chaintest.New(1, 7, p), chaintest.New(1, 7, p)
	truth.Change(3, spec.Changes{Renewals: truth.Renew(3, 0)})
	synctest.Test(t, func(t *testing.T) {
		shown := allShow(truth)
		shown.sealed = map[*chaintest.Network]uint64{truth: 9}
		s, _ := upToDate(t, truth, shown)
		config := s.fetcher.Config
		config.Now = s.Now
		if err := chaintest.Must(fetch.New(config).CheckSeal(1, fork.Seal(1)))(); !errors.Is(err, history.ErrUnlinked) {
			t.Errorf("it took a seal on the word of retired keys alone (error: %v)", err)
		}
	})
}

// answering has running members' own code answer the calls.
type answering struct {
	lineages
	members map[string]*Services
}

func (a *answering) Call(_ context.Context, name string, m wire.Message) (wire.Message, error) {
	if answer := a.members[name].Answer(m); answer != nil {
		return wire.Parse(wire.Encode(answer))
	}
	return nil, errors.New("it gave no answer")
}

// The others have certified the new block of height 2, and none after it. Their newest seal
// names only its first epoch. The colluder shows its handover in the hearing, or gives it just before.
func TestAHandoverThatAResumeReplacedFoolsNoMemberBeforeTheNewBlockIsSealed(t *testing.T) {
	truth := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2})
	hidden := chaintest.New(1, 7, truth.Params)
	replaced := hidden.Change(2, spec.Changes{Renewals: hidden.Renew(2, 0)})
	for _, inTheHearing := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			honest, colluder := openAmong(t, truth, allShow(truth)), openAmong(t, truth, allShow(truth))
			apitest.PutSeal(truth, honest.store, 1)
			apitest.PutSeal(hidden, colluder.store, 1)
			peers := &answering{members: map[string]*Services{}}
			for _, name := range honest.contacts() {
				peers.members[name] = honest
			}
			if inTheHearing {
				peers.members["member-001"] = colluder
			}
			s := openAmong(t, truth, peers)
			s.Now = func() time.Time { return truth.Due(0) }
			guarded(t, s)
			if err := s.fetcher.HearBeforeHandovers([]*spec.Handover{replaced}); err != nil {
				t.Errorf("one colluder ended it: %v", err)
			}
			if err := s.store.PutHandovers(replaced); s.Chain.Newest().Number > 0 {
				t.Errorf("it took the replaced handover (error: %v)", err)
			}
		})
	}
}

// The block of height 2 that a resume replaced was plain, and two colluders hold it. The
// new one hands over. The others show that handover in the hearing, or one gives it just before.
func TestAPlainBlockThatAResumeReplacedKeepsNoMemberFromATrueHandover(t *testing.T) {
	truth := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2})
	hidden := chaintest.New(1, 7, truth.Params)
	handover := truth.Change(2, spec.Changes{Renewals: truth.Renew(2, 0)})
	for _, inTheHearing := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			honest, colluder := openAmong(t, truth, allShow(truth)), openAmong(t, truth, allShow(truth))
			if inTheHearing {
				apitest.PutSeal(truth, honest.store, 1)
			}
			apitest.PutSeal(hidden, colluder.store, 1)
			peers := &answering{members: map[string]*Services{}}
			for _, name := range honest.contacts() {
				peers.members[name] = honest
			}
			peers.members["member-001"], peers.members["member-002"] = colluder, colluder
			s := openAmong(t, truth, peers)
			s.Now = func() time.Time { return truth.Due(0) }
			guarded(t, s)
			if err := s.fetcher.HearBeforeHandovers([]*spec.Handover{handover}); err != nil {
				t.Errorf("the colluders ended it: %v", err)
			} else if err := s.store.PutHandovers(handover); s.Chain.Newest().Number == 0 {
				t.Errorf("it refused the true handover: %v", err)
			}
		})
	}
}

// altering lets a test change the answers of some peers.
type altering struct {
	*answering
	alter func(name string, answer *wire.History)
}

func (a altering) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	answer, err := a.answering.Call(ctx, name, m)
	if h, ok := answer.(*wire.History); ok {
		a.alter(name, h)
	}
	return answer, err
}

// As above, but the one colluder puts the last header of the replaced block in its newest seal, in place of the first.
func TestALastHeaderInASealKeepsNoMemberFromATrueHandover(t *testing.T) {
	truth := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2})
	hidden := chaintest.New(1, 7, truth.Params)
	handover := truth.Change(2, spec.Changes{Renewals: truth.Renew(2, 0)})
	forged, last := *hidden.Seal(1), hidden.Seal(2).Epochs[1]
	forged.NextHeader, forged.NextCertificate = last.Header, last.Certificate
	for _, inTheHearing := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			honest, colluder := openAmong(t, truth, allShow(truth)), openAmong(t, truth, allShow(truth))
			if inTheHearing {
				apitest.PutSeal(truth, honest.store, 1)
			}
			apitest.PutSeal(hidden, colluder.store, 1)
			peers := &answering{members: map[string]*Services{}}
			for _, name := range honest.contacts() {
				peers.members[name] = honest
			}
			peers.members["member-001"] = colluder
			s := openAmong(t, truth, altering{peers, func(name string, answer *wire.History) {
				if name == "member-001" && answer.Want.Part == history.Seals {
					answer.Records = forged.Bytes()
				}
			}})
			s.Now = func() time.Time { return truth.Due(0) }
			guarded(t, s)
			if err := s.fetcher.HearBeforeHandovers([]*spec.Handover{handover}); err != nil {
				t.Errorf("the colluder ended it: %v", err)
			} else if err := s.store.PutHandovers(handover); s.Chain.Newest().Number == 0 {
				t.Errorf("it refused the true handover: %v", err)
			}
		})
	}
}

// One honest peer takes the true handover just after it has shown its lineage. Two colluders hold the replaced block.
func TestAPeerThatTakesAHandoverDuringAHearingIsNotCountedAgainstIt(t *testing.T) {
	truth := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2})
	hidden := chaintest.New(1, 7, truth.Params)
	handover := truth.Change(2, spec.Changes{Renewals: truth.Renew(2, 0)})
	synctest.Test(t, func(t *testing.T) {
		honest, colluder := openAmong(t, truth, allShow(truth)), openAmong(t, truth, allShow(truth))
		ahead := openAmong(t, truth, allShow(truth))
		apitest.PutSeal(truth, ahead.store, 1)
		apitest.PutSeal(hidden, colluder.store, 1)
		peers := &answering{members: map[string]*Services{}}
		for _, name := range honest.contacts() {
			peers.members[name] = honest
		}
		peers.members["member-001"], peers.members["member-002"] = colluder, colluder
		s := openAmong(t, truth, overtaken{peers, ahead})
		s.Now = func() time.Time { return truth.Due(0) }
		guarded(t, s)
		if err := s.fetcher.HearBeforeHandovers([]*spec.Handover{handover}); err != nil {
			t.Errorf("the colluders ended it: %v", err)
		} else if err := s.store.PutHandovers(handover); s.Chain.Newest().Number == 0 {
			t.Errorf("it refused the true handover: %v", err)
		}
	})
}

// overtaken has member-000 show its seals and blocks from a store that is ahead of its lineage.
type overtaken struct {
	*answering
	ahead *Services
}

func (o overtaken) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	want, ok := m.(*wire.WantHistory)
	if ok && name == "member-000" && (want.Part == history.Seals || want.Part == history.Blocks) {
		return wire.Parse(wire.Encode(o.ahead.Answer(m)))
	}
	return o.answering.Call(ctx, name, m)
}
