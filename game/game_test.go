package game

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chance"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func firstWord(seed beacon.Hash) uint64 {
	block := chance.Block(seed, 0)
	return binary.BigEndian.Uint64(block[:])
}

// A fakeBeacon has a round every 2 s from the start of synctest's clock.
type fakeBeacon struct {
	net    *chaintest.Network
	chain  *beacon.Chain
	latest func() (uint64, error)
}

func newBeacon(seed uint64) *fakeBeacon {
	n := chaintest.New(seed, 4, spec.Params{StartMS: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), RoundsPerEpoch: 2})
	return &fakeBeacon{n, n.Reader(), func() (uint64, error) { return n.RoundAt(time.Now()), nil }}
}

func (b *fakeBeacon) Chain() *beacon.Chain { return b.chain }

func (b *fakeBeacon) round(number uint64) *beacon.Round {
	return must(b.chain.VerifyRound(b.net.Open(number).JSON()))
}

func (b *fakeBeacon) Latest(context.Context) (*beacon.Round, error) {
	number, err := b.latest()
	return b.round(number), err
}

func TestEveryInputChangesTheResult(t *testing.T) {
	b, server := newBeacon(1), NewServer([32]byte{1})
	match := func(name string, secret Secret) Source {
		c := server.sign(commitmentJSON{Chain: b.chain.Hash(), Round: 1, Name: name, Terms: "x"}, secret)
		return must(server.Deal(c, b.round(1), secret))
	}
	seen := map[string]bool{}
	for _, s := range []Source{From(b.round(1)), From(b.round(2)), From(newBeacon(2).round(1)),
		match("a", Secret{}), match("b", Secret{}), match("a", Secret{1})} {
		for _, label := range []string{"a", "a\x00", "A"} {
			for _, result := range [][]int{must(s.Shuffle(label, 52)), must(s.Sample(label, 52, 52))} {
				if seen[fmt.Sprint(result)] {
					t.Errorf("%q repeats a result", label)
				}
				seen[fmt.Sprint(result)] = true
			}
		}
	}
}

func TestEqualCardsAreShuffledByPosition(t *testing.T) {
	s, cards := From(newBeacon(1).round(1)), strings.Fields("land land land elf elf dragon")
	got := must(Shuffled(s, "deck", cards))
	for i, position := range must(s.Shuffle("deck", 6)) {
		if got[i] != cards[position] {
			t.Errorf("card %d is %s", i, got[i])
		}
	}
}

func TestAMadeUpRoundGivesNothing(t *testing.T) {
	for _, round := range []*beacon.Round{nil, {Number: 1, Randomness: beacon.Hash{1}}} {
		if _, err := From(round).Die("a", 6); err != errUnverified {
			t.Error(err)
		}
	}
}

func TestAMatch(t *testing.T) {
	b, other, server := newBeacon(1), newBeacon(2), NewServer([32]byte{1})
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(3 * time.Second)
		agreed := Agreed{server.Key(), "table 7", "ann and bob"}
		commit := func(a Agreed) (*Commitment, Secret) {
			c, secret, err := server.Commit(b.chain, a.Name, a.Terms, time.Second)
			return must(c, err), secret
		}
		c, secret := commit(agreed)
		m := must(Restore(must(Accept(t.Context(), b, c.JSON(), agreed)).Save()))
		round := b.round(c.Round())
		dealt := must(must(server.Deal(c, round, secret)).Shuffle("deck", 52))
		if !slices.Equal(dealt, must(must(m.Check(round, secret)).Shuffle("deck", 52))) || m.Compare(c.JSON()) != nil {
			t.Error("the player and the server disagree")
		}
		if err := m.Compare(m.Save()); err != nil {
			t.Errorf("another player's accepted match: %v", err)
		}

		second, otherSecret := commit(agreed)
		elsewhere, _ := commit(Agreed{Name: "table 8", Terms: agreed.Terms})
		accept := func(b Beacon, a Agreed) error { return errOf(Accept(t.Context(), b, c.JSON(), a)) }
		for name, test := range map[string][2]error{
			"another secret":             {errOf(m.Check(round, otherSecret)), beacon.ErrInvalid},
			"another chain's round":      {errOf(m.Check(other.round(c.Round()), secret)), beacon.ErrWrongChain},
			"two commitments":            {m.Compare(second.JSON()), ErrTwoCommitments},
			"two matches":                {m.Compare(elsewhere.JSON()), beacon.ErrInvalid},
			"another chain":              {accept(other, agreed), beacon.ErrWrongChain},
			"another server":             {accept(b, Agreed{beacon.Hash{1}, agreed.Name, agreed.Terms}), beacon.ErrInvalid},
			"another name":               {accept(b, Agreed{agreed.Server, "table 8", agreed.Terms}), beacon.ErrInvalid},
			"other terms":                {accept(b, Agreed{agreed.Server, agreed.Name, "ann and eve"}), beacon.ErrInvalid},
			"restoring what is not kept": {errOf(Restore(c.JSON())), beacon.ErrMalformed},
		} {
			if !errors.Is(test[0], test[1]) {
				t.Errorf("%s: %v", name, test[0])
			}
		}
		if errOf(m.Check(b.round(c.Round()+1), secret)) == nil || errOf(NewServer([32]byte{2}).Deal(c, round, secret)) == nil {
			t.Error("another round or another server deals")
		}
	})
}

func errOf[T any](_ T, err error) error { return err }

func TestALateCommitmentIsRefused(t *testing.T) {
	b, server, halted := newBeacon(1), NewServer([32]byte{1}), errors.New("stale")
	const ms = time.Millisecond
	// Round 10 is due at 20 s.
	commitment := server.sign(commitmentJSON{Chain: b.chain.Hash(), Round: 10, Name: "a", Terms: "b"}, Secret{}).JSON()
	for name, test := range map[string]struct {
		clock, answer time.Duration
		latest        uint64
		fault, want   error
	}{
		"just in time":                       {15_999 * ms, 0, 7, nil, nil},
		"in time, with a slow mirror":        {15_999 * ms, 500 * ms, 8, nil, nil},
		"at the deadline":                    {16_000 * ms, 0, 7, nil, ErrTooLate},
		"overdue in a halt":                  {60_000 * ms, 0, 7, nil, ErrTooLate},
		"a slow clock":                       {3_000 * ms, 0, 9, nil, ErrTooLate},
		"a slow clock, and a delayed answer": {3_000 * ms, time.Minute, 10, nil, ErrTooLate},
		"no current round":                   {3_000 * ms, 0, 1, halted, halted},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(test.clock)
			b.latest = func() (uint64, error) { time.Sleep(test.answer); return test.latest, test.fault }
			if _, err := Accept(t.Context(), b, commitment, Agreed{server.Key(), "a", "b"}); !errors.Is(err, test.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestTheServerNamesTheFirstRoundThatLeavesTimeForDelivery(t *testing.T) {
	chain := newBeacon(1).chain
	synctest.Test(t, func(t *testing.T) {
		for range 9 {
			time.Sleep(500 * time.Millisecond)
			c, _, _ := NewServer([32]byte{}).Commit(chain, "a", "b", time.Second)
			if left := time.Until(Deadline(chain, c.Round())); left <= time.Second || left > 3*time.Second {
				t.Errorf("%v are left", left)
			}
		}
	})
}
