package changes

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A world is the store and the peers of one service.
type world struct {
	writes int // of the lineage
	*Service
	mu        sync.Mutex
	certified uint64
	notice    []byte
	sent      []wire.Message
}

func newWorld(chain *spec.Chain) *world {
	w := new(world)
	w.Service = New(Config{
		Awaited: func() {},
		Chain:   chain, Store: w,
		Admit: func(_ context.Context, handovers []*spec.Handover) error { return w.PutHandovers(handovers...) },
		Net:   w, Now: time.Now, Log: slog.New(slog.DiscardHandler),
		WouldHalt: func(m *spec.Motion) bool { return len(m.Remove) == 1 },
		Keys:      func() []keys.Set { return nil }, Contacts: func() []string { return nil },
		Isolated: func() bool { return false }, Own: func() (map[string]spec.Changes, map[string]error) { return nil, nil },
	})
	return w
}

func (w *world) Head() store.Head              { return store.Head{Certified: w.certified} }
func (w *world) Notice(uint64) ([]byte, error) { return w.notice, nil }
func (w *world) Peers() []int                  { return []int{1} }

func (w *world) Send(m wire.Message, _ ...int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent = append(w.sent, m)
}

func (w *world) PutHandovers(handovers ...*spec.Handover) error {
	w.writes++
	return w.Chain.ExtendBy(&spec.Lineage{Handovers: handovers})
}

func request(renewals ...spec.Renewal) *wire.Request {
	return &wire.Request{Changes: spec.Changes{Renewals: renewals}.Bytes()}
}

func (w *world) names() (names []string) {
	_, renewals := w.Requests()
	for _, r := range renewals {
		names = append(names, r.Member.Name)
	}
	return names
}

func TestThePoolHoldsOneValidRequestForEachSeatOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := chaintest.New(1, 7, spec.Params{BlocksPerTerm: 10})
		w, seat := newWorld(net.AtGenesis()), net.Members[5]
		forged := net.Renew(1, 0)[0]
		forged.Sign(net.NewOperator())
		higher := spec.Renewal{Chain: net.Hash(), Member: net.NewSeat(seat.Name, spec.KeyVersion{Level: 2}, net.OperatorOf(seat))}
		higher.Sign(net.OperatorOf(seat))
		first := request(net.Renew(1, 5)...)
		for _, m := range []*wire.Request{
			first, request(net.Renew(1, 2)...), request(higher), // these are passed on
			first, request(higher), request(forged), request(net.Renew(1, 3, 4)...), request(net.Renew(11, 1)...), {},
		} {
			w.Answer(m)
		}
		_, renewals := w.Requests()
		if !slices.Equal(w.names(), []string{"member-005", "member-002"}) || renewals[0].Member.Version.Level != 2 || len(w.sent) != 3 {
			t.Errorf("the pool holds %v, and %d requests were passed on", w.names(), len(w.sent))
		}
		w.certified = 10
		if w.follow(); len(w.names()) > 0 {
			t.Errorf("in the next term, the pool holds %v", w.names())
		}
	})
}

func TestAPaddedMotionIsPassedOnWithoutItsPadding(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	w, motion := newWorld(net.AtGenesis()), net.Move(nil, []string{"zoe"})
	plain := spec.Changes{Motion: motion}.Bytes()
	motion.Approve(net.NewOperator())
	w.Answer(&wire.Request{Changes: spec.Changes{Motion: motion}.Bytes()})
	if len(w.sent) != 1 || !slices.Equal(w.sent[0].(*wire.Request).Changes, plain) {
		t.Errorf("%d messages were sent, or the padding", len(w.sent))
	}
}

func TestOnlyTrueAndWholeHandoversAreLearned(t *testing.T) {
	net := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1})
	handovers, w := net.Handovers(1), newWorld(net.AtGenesis())
	spoiled := handovers[0].Bytes()
	spoiled[len(spoiled)-1] ^= 1
	for name, data := range map[string][]byte{
		"brief": handovers[0].Brief().Bytes(), "skipping one": handovers[1].Bytes(), "spoiled": spoiled, "empty": nil,
	} {
		if learned, err := w.learn(t.Context(), &wire.Lineage{Handovers: [][]byte{data}}); learned || err != nil {
			t.Errorf("%s: learned = %v, with the error %v", name, learned, err)
		}
	}
}

// The store writes the whole lineage each time. After five years of colluders'
// renewals, a newcomer that stored one handover at a time would write 29 GB.
func TestTheHandoversOfOneAnswerAreStoredTogether(t *testing.T) {
	net := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1})
	w := newWorld(net.AtGenesis())
	learned, err := w.learn(t.Context(), newWorld(net.Chain).lineage(0))
	if !learned || err != nil || w.Chain.Newest().Number != 3 || w.writes != 1 {
		t.Errorf("it learned %d handovers in %d writes: %v", w.Chain.Newest().Number, w.writes, err)
	}
}

// Half of those whom it can call never answer.
func TestAMemberWithoutLinksCallsForTheLineageAndHandsInItsRenewal(t *testing.T) {
	net := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1})
	renewal := spec.Changes{Renewals: net.Renew(6, 3)}
	synctest.Test(t, func(t *testing.T) {
		honest, w := newWorld(net.Chain), newWorld(net.AtGenesis())
		w.Isolated, w.Contacts = func() bool { return true }, func() []string { return []string{"honest", "silent"} }
		w.Own = func() (map[string]spec.Changes, map[string]error) {
			return map[string]spec.Changes{"renewal.json": renewal}, nil
		}
		w.Call = func(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
			if name == "silent" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return honest.Answer(m), nil
		}
		go w.Run(t.Context())
		time.Sleep(20 * time.Second)
		if w.Chain.Newest().ID() != net.Newest().ID() || len(honest.names()) != 1 {
			t.Errorf("it knows committee %d, and the other holds renewals of %v", w.Chain.Newest().Number, honest.names())
		}
	})
}

// A mirror that hides the end of the lineage can have an operator sign for a version that the seat has already.
func TestOnlyARenewalThatABlockCouldHoldCountsAsRenewing(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{BlocksPerTerm: 10})
	overtaken := net.Renew(1, 0)
	net.Change(1, spec.Changes{Renewals: net.Renew(1, 0)})
	for name, request := range map[string]spec.Changes{
		"valid": {Renewals: net.Renew(2, 0)}, "overtaken": {Renewals: overtaken},
		"for the next term": {Renewals: net.Renew(11, 0)}, "a motion": {Motion: net.Move(nil, []string{"zoe"})},
	} {
		w := newWorld(net.Chain)
		w.Own = func() (map[string]spec.Changes, map[string]error) {
			return map[string]spec.Changes{"request.json": request}, nil
		}
		if w.reviewOwn(); w.Renewing() != (name == "valid") {
			t.Errorf("with a request that is %s, renewing is %v", name, w.Renewing())
		}
	}
}

func TestAMotionThatMustWaitKeepsNoOtherOut(t *testing.T) {
	net := chaintest.New(1, 7, spec.Params{})
	w := newWorld(net.AtGenesis())
	waiting, mending := net.Move([]string{"member-006"}, nil), net.Move([]string{"member-004", "member-005"}, nil)
	for _, m := range []*spec.Motion{waiting, mending, waiting, mending} {
		w.Answer(&wire.Request{Changes: spec.Changes{Motion: m}.Bytes()})
	}
	if motions, _ := w.Requests(); len(motions) != 2 || len(w.sent) != 2 {
		t.Fatalf("the pool holds %d motions, and %d were passed on", len(motions), len(w.sent))
	}
	if listed := w.Pending(); !strings.Contains(listed[0].What, "waits until") || listed[1].What != "motion 1" {
		t.Errorf("the status lists %+v", listed)
	}
}

func TestARenewalWhosePlaceAnotherTookIsNotCalledSettled(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	overtaken, carried := spec.Changes{Renewals: net.Renew(1, 0)}, spec.Changes{Renewals: net.Renew(1, 0)}
	net.Change(1, carried)
	net.Change(2, spec.Changes{Renewals: net.Renew(2, 0)})
	w := newWorld(net.Chain)
	for name, request := range map[string]spec.Changes{"overtaken": overtaken, "carried": carried} {
		w.Own = func() (map[string]spec.Changes, map[string]error) { return map[string]spec.Changes{name: request}, nil }
		if w.reviewOwn(); (len(w.Pending()) == 1) != (name == "overtaken") {
			t.Errorf("of a renewal that was %s, the status lists %v", name, w.Pending())
		}
	}
}

func TestAFileThatCannotBeReadIsHeldBackUntilItCan(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	w := newWorld(net.Chain)
	w.Own = func() (map[string]spec.Changes, map[string]error) {
		return nil, map[string]error{"renewal.json": syscall.EIO}
	}
	if w.reviewOwn(); len(w.Pending()) != 1 || w.Pending()[0].Refused == "" {
		t.Errorf("it lists %v", w.Pending())
	}
	w.Own = func() (map[string]spec.Changes, map[string]error) {
		return map[string]spec.Changes{"renewal.json": {Renewals: net.Renew(1, 0)}}, nil
	}
	if w.reviewOwn(); !w.Renewing() {
		t.Errorf("once it can be read, it lists %v", w.Pending())
	}
}

// Height 4 ends a term. Its notice is for the next term, and that of height 3 for this one.
func TestARequestIsKeptForTheHeightThatWouldCarryItOut(t *testing.T) {
	net := chaintest.New(1, 7, spec.Params{BlocksPerTerm: 4})
	this, next := net.Renew(4, 1), net.Renew(5, 2)
	w := newWorld(net.AtGenesis())
	for _, c := range []struct {
		certified uint64
		notice    []spec.Renewal
		want      string
	}{
		{2, nil, "renewal of member-001 to version 0.1"},
		{3, this, "renewal of member-001 to version 0.1, which the next block carries out"},
		{3, nil, "renewal of member-002 to version 1.0"},
	} {
		w.certified, w.notice = c.certified, spec.Changes{Renewals: c.notice}.Bytes()
		w.Answer(request(this...))
		w.Answer(request(next...))
		if pending := w.Pending(); len(pending) != 1 || pending[0].What != c.want {
			t.Errorf("after height %d, the status lists %+v", c.certified, pending)
		}
	}
}
