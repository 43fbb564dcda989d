package postmark

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Both chains begin when a fake clock does.
var (
	params = spec.Params{StartMS: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()}
	seven  = sync.OnceValue(func() *chaintest.Network { return chaintest.New(1, 7, params) })
	full   = sync.OnceValue(func() *chaintest.Network { return chaintest.New(1, 120, params) })
)

func rosterOf(n *chaintest.Network, member int) *roster.Roster {
	return roster.New(keys.Set{Private: n.Keys[member]})
}

func seatOf(n *chaintest.Network, member int) *roster.Seat {
	return rosterOf(n, member).SeatIn(n.Committee(0))
}

// after is the standing of a sound member, half a period after a round.
func after(n *chaintest.Network, round uint64) Standing {
	return Standing{Now: n.Due(round).Add(n.Period() / 2), Spent: round, Sealed: round + 200, CaughtUp: true}
}

func TestASlipIsSignedOnlyWhileItsRoundIsSecretAndNear(t *testing.T) {
	n := seven()
	for name, c := range map[string]struct {
		round  uint64
		change func(*Standing)
		want   error
	}{
		"the nearest round":              {12, func(at *Standing) { at.Now = n.Due(11).Add(-1) }, nil},
		"a period before":                {12, func(at *Standing) { at.Now = n.Due(11) }, slips.ErrLate},
		"the farthest round":             {16, func(at *Standing) { at.Now = n.Due(10) }, nil},
		"beyond the horizon":             {16, func(at *Standing) { at.Now = n.Due(10).Add(-1) }, slips.ErrEarly},
		"its clock was set back":         {13, func(at *Standing) { at.Spent = 13 }, slips.ErrLate},
		"its round is not sealed":        {13, func(at *Standing) { at.Sealed = 12 }, slips.ErrUnready},
		"it has not caught up":           {13, func(at *Standing) { at.CaughtUp = false }, slips.ErrUnready},
		"its rounds are long overdue":    {13, func(at *Standing) { at.Spent = 4 }, slips.ErrUnready},
		"its rounds are a little behind": {13, func(at *Standing) { at.Spent = 8 }, nil},
	} {
		at := after(n, 10)
		c.change(&at)
		if _, err := NewBook(n.Chain).Sign(seatOf(n, 0), at, 1, false, n.Slip("ann", c.round, 0)); err != c.want {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// The oracle remembers everything, so the book may lose nothing as it turns its pages.
func TestASlipIsSignedIfAndOnlyIfItsNumbersRise(t *testing.T) {
	n, random := seven(), rand.New(rand.NewPCG(1, 2))
	book, seat := NewBook(n.Chain), seatOf(n, 0)
	var signed []spec.Slip
	for step := range uint64(400) {
		now := step / 8
		round := now + 2 + random.Uint64N(5)
		slip := n.Slip(fmt.Sprint(random.IntN(2)), round, 10*round+random.Uint64N(7)*5)
		clashes := slices.ContainsFunc(signed, func(s spec.Slip) bool {
			rises := s.Round < round && s.End() <= slip.First || s.Round > round && s.First >= slip.End()
			return s.Organiser == slip.Organiser && s != slip.Slip && !rises
		})
		_, err := book.Sign(seat, after(n, now), 1, false, slip)
		if err == nil {
			signed = append(signed, slip.Slip)
		}
		if clashes && err != slips.ErrUsed || !clashes && err != nil {
			t.Fatalf("step %d: a slip that clashes: %v; got %v", step, clashes, err)
		}
	}
	if len(signed) < 40 || len(signed) > 360 {
		t.Errorf("%d of 400 were signed, which tests little", len(signed))
	}
}

func TestAForgedSlipTakesNothingFromItsKey(t *testing.T) {
	n := seven()
	book, forged := NewBook(n.Chain), n.Slip("ann", 5, 0)
	forged.First = 1000
	if _, err := book.Sign(seatOf(n, 0), after(n, 1), 1, true, forged); !errors.Is(err, spec.ErrInvalid) {
		t.Fatal(err)
	}
	chaintest.Must(book.Sign(seatOf(n, 0), after(n, 1), 2, false, n.Slip("ann", 5, 0)))
}

func TestStrangersLeaveASponsorRoomForListedOrganisers(t *testing.T) {
	n := full()
	book, seat, made := NewBook(n.Chain), seatOf(n, 0), 0
	fill := func(now uint64, sponsor int, listed bool) (count int) {
		for ; ; count++ {
			made++
			_, err := book.Sign(seat, after(n, now), sponsor, listed, n.Slip(fmt.Sprint(made), now+4, 0))
			if err == slips.ErrFull {
				return count
			} else if err != nil {
				t.Fatal(err)
			}
		}
	}
	if got := []int{fill(0, 1, false), fill(0, 1, true), fill(0, 2, true)}; !slices.Equal(got, []int{4, 12, 16}) {
		t.Errorf("in one round, strangers, then the listed, and then another sponsor brought %v", got)
	}
	keys, now := map[bool]int{false: 4, true: 12}, uint64(1)
	for _, listed := range []bool{false, true} {
		for count := 1; count > 0; now++ {
			count = fill(now, 1, listed)
			keys[listed] += count
		}
	}
	if keys[false] != 768 || keys[true] != 256 {
		t.Errorf("one sponsor has brought %v keys", keys)
	}
	// A key that is known needs no room, and its numbers hold until a day after its last slip.
	chaintest.Must(book.Sign(seat, after(n, now), 1, false, n.Slip("1", now+4, 10)))
	day := now + 4 + uint64(keptFor/n.Period())
	if _, err := book.Sign(seat, after(n, day), 1, false, n.Slip("1", day+4, 19)); err != slips.ErrUsed {
		t.Errorf("after a day, a number that was used gives %v", err)
	}
	if fill(day+300, 1, false) != 4 || len(book.keys) != 4 || len(book.pages) != 1 {
		t.Errorf("after a day, the book has %d keys and %d pages", len(book.keys), len(book.pages))
	}
}

// A post keeps what is sent.
type post struct {
	members int
	sent    []wire.Message
}

func (p *post) Send(m wire.Message, _ ...int) { p.sent = append(p.sent, m) }
func (p *post) Peers() []int                  { return rand.Perm(p.members) }

func signatureOf(n *chaintest.Network, member int, slip spec.Slip) Signature {
	point := n.Keys[member].Certificate.Sign(spec.PostmarkTag, n.Committee(0).PostmarkMessage(slip))
	return point.Bytes()
}

func answerOf(n *chaintest.Network, slip spec.Slip, signature Signature) *wire.SlipSignatures {
	return &wire.SlipSignatures{Signatures: []wire.SlipSignature{{Slip: slip.Hash(n.Hash()), Signature: signature}}}
}

func finish(s *Sponsor, now time.Time) {
	for s.Busy() {
		s.Step(now)
	}
}

func TestWrongSignersAreFoundOnceInTenMinutes(t *testing.T) {
	n, net := seven(), &post{members: 7}
	var liars []string
	var order []uint64
	s := NewSponsor(net, func(name string) { liars = append(liars, name) })
	seat := seatOf(n, 0)
	gather := func(now time.Time, rounds ...uint64) {
		var all []spec.Slip
		for _, round := range rounds {
			slip := n.Slip("ann", round, 0)
			all = append(all, slip.Slip)
			s.Begin(Request{seat, slip, round == 6, signatureOf(n, 0, slip.Slip), func(p spec.Postmark) {
				if order = append(order, round); n.CheckPostmark(slip.Slip, p) != nil {
					t.Errorf("round %d has a wrong postmark", round)
				}
			}}, now)
		}
		for member := 1; member < 7; member++ {
			for _, slip := range all {
				first := map[int]Signature{1: signatureOf(n, 3, slip), 2: {}}
				if lie, ok := first[member]; ok {
					s.Receive(member, answerOf(n, slip, lie))
				}
				s.Receive(member, answerOf(n, slip, signatureOf(n, member, slip)))
				s.Receive(99, answerOf(n, slip, Signature{})) // a peer with no seat
			}
			finish(s, now)
		}
	}
	gather(n.Due(0), 3, 5, 6)
	if !slices.Equal(order, []uint64{6, 3, 5}) || len(net.sent) != 2 {
		t.Errorf("the postmarks came in the order %v, for %d messages", order, len(net.sent))
	}
	gather(n.Due(0).Add(liarPenalty-1), 7)
	if slices.Sort(liars); !slices.Equal(liars, []string{"member-001", "member-002"}) {
		t.Errorf("the liars are %v", liars)
	}
	if gather(n.Due(0).Add(liarPenalty), 8); len(liars) != 4 || len(order) != 5 || len(s.open) != 0 {
		t.Errorf("the liars are %v, with postmarks for %v", liars, order)
	}
}

// A watchedPost notes when each message is sent.
type watchedPost struct {
	post
	at []time.Time
}

func (p *watchedPost) Send(m wire.Message, to ...int) {
	p.post.Send(m)
	p.at = append(p.at, time.Now())
}

func newService(n *chaintest.Network, net wire.Network) *Service {
	return New(Config{
		Chain: n.Chain, Roster: rosterOf(n, 0), Net: net, Now: time.Now, Log: slog.New(slog.DiscardHandler),
		Standing: func() Standing { return after(n, n.RoundAt(time.Now())) },
	})
}

func TestSigningWaitsWhileARoundIsDueAndListedSlipsThenPassAFlood(t *testing.T) {
	n := seven()
	synctest.Test(t, func(t *testing.T) {
		net := new(watchedPost)
		s := newService(n, net)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go s.Run(ctx)
		time.Sleep(time.Until(n.Due(1)) - 100*time.Millisecond)
		for i := range 20 {
			s.Deliver(ctx, 1+i%5, &wire.WantSignatures{Slips: n.Slip(fmt.Sprint(i), 5, 0).Bytes()}, 0)
			synctest.Wait()
		}
		listed := n.Slip("ann", 5, 0)
		s.Deliver(ctx, 1, &wire.WantSignatures{Listed: true, Slips: listed.Bytes()}, 0)
		time.Sleep(time.Second)
		synctest.Wait()
		place := slices.IndexFunc(net.sent, func(m wire.Message) bool {
			return m.(*wire.SlipSignatures).Signatures[0].Slip == listed.Hash(n.Hash())
		})
		if len(net.sent) != 21 || place > 1 || net.at[0].Sub(n.Due(1)) < 250*time.Millisecond {
			t.Errorf("%d answers began %v after the due time, with the listed one at %d", len(net.sent), net.at[0].Sub(n.Due(1)), place)
		}
	})
}

func TestStrangersCannotSpendASponsorsWholeAccount(t *testing.T) {
	n, payer := seven(), new(account.Account)
	synctest.Test(t, func(t *testing.T) {
		payer.SetLimits(account.Sizes{Members: 120, Speed: 1e6, Period: n.Period(), Fast: 1 << 16}.OfLink(1, true))
		for range 5 {
			payer.ChargeWork(account.Rest, 250*time.Millisecond)
		}
		s := newService(n, new(post))
		for _, listed := range []bool{false, true} {
			s.Deliver(account.With(t.Context(), payer), 1, &wire.WantSignatures{Listed: listed}, 0)
		}
		if len(s.unlisted.notices) != 0 || len(s.listed.notices) != 1 {
			t.Errorf("an overdrawn sponsor has %d unlisted messages waiting, and %d listed", len(s.unlisted.notices), len(s.listed.notices))
		}
	})
}

func FuzzOnlySoundSlipsAreSigned(f *testing.F) {
	n := seven()
	sound := n.Slip("ann", 5, 0)
	f.Add(wire.Encode(&wire.WantSignatures{Slips: slices.Concat(sound.Bytes(), sound.Bytes()[:9])}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, _ := wire.Parse(data)
		if _, ok := m.(*wire.WantSignatures); !ok {
			return
		}
		net := new(post)
		s := newService(n, net)
		s.Standing = func() Standing { return after(n, 1) }
		_ = s.answer(1, m)
		for _, reply := range net.sent {
			for _, signed := range reply.(*wire.SlipSignatures).Signatures {
				if signed.Slip != sound.Hash(n.Hash()) {
					t.Errorf("%x got a signature", data)
				}
			}
		}
	})
}

// BenchmarkCosts times the work for one slip among 120 members.
func BenchmarkCosts(b *testing.B) {
	n := full()
	seat, slip := seatOf(n, 0), n.Slip("ann", 5, 0)
	b.Run("signing", func(b *testing.B) {
		for b.Loop() {
			chaintest.Must(NewBook(n.Chain).Sign(seat, after(n, 1), 1, false, slip))
		}
	})
	var signatures []Signature
	for member := range 120 {
		signatures = append(signatures, signatureOf(n, member, slip.Slip))
	}
	for _, liars := range []int{0, 1, 39} {
		b.Run(fmt.Sprint("sponsoring beside liars=", liars), func(b *testing.B) {
			for b.Loop() {
				s, done := NewSponsor(&post{members: 120}, func(string) {}), false
				s.Begin(Request{seat, slip, false, signatures[0], func(spec.Postmark) { done = true }}, n.Due(1))
				for member := 1; !done; member++ {
					signature := signatures[member]
					if member <= liars {
						signature = signatures[0]
					}
					s.Receive(member, answerOf(n, slip.Slip, signature))
					finish(s, n.Due(1))
				}
			}
		})
	}
	b.Run("verifying", func(b *testing.B) {
		for postmark := n.Postmark(slip.Slip); b.Loop(); {
			chaintest.Must(0, n.CheckPostmark(slip.Slip, postmark))
		}
	})
}
