// Package game turns a verified round into dice, shuffles, samples and weighted picks,
// and runs matches with hidden cards. docs/guides/games.md shows both.
//
// # Results that everybody may see
//
//	die, err := game.From(round).Die("table 7, turn 12", 6)
//
// Anybody who has the round and the label gets the same result, and other labels give independent ones.
// A result is fair only if its round, label and bounds were fixed before the round's [Deadline].
// Whoever can choose one of them later can choose the result.
//
// # Hidden cards
//
// Every player could work out a deck that comes from a round alone. So a [Server] commits to a
// secret and a coming round, and deals from both. Each player calls [Accept] on the
// commitment when it arrives, and [Match.Check] on the secret after the match.
package game

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chance"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/label"
)

// MaxCount is the most numbers that one result has.
const MaxCount = 10_000_000

// maxBound is the largest number that every language holds exactly.
const maxBound = 1<<53 - 1

// A Source gives the results of one round or match. It has no state, so
// it is safe for concurrent use, and the order of calls does not matter.
type Source struct {
	key *beacon.Hash // behind a pointer, so that printing a match's Source does not show it
}

var errUnverified = errors.New("results come only from a round that a chain or client has verified")

func isVerified(round *beacon.Round) bool { return round != nil && round.Chain() != beacon.Hash{} }

// From returns the source of a round's public results.
func From(round *beacon.Round) Source {
	if !isVerified(round) {
		return Source{}
	}
	chain := round.Chain()
	return newSource("game-round", chain[:], binary.BigEndian.AppendUint64(nil, round.Number), round.Randomness[:])
}

func newSource(tag string, parts ...[]byte) Source {
	return Source{new(beacon.Hash(curve.Hash(tag, parts...)))}
}

// Die returns a number from 1 to sides. It is the first of [Source.Dice].
func (s Source) Die(label string, sides int) (int, error) {
	dice, err := s.Dice(label, 1, sides)
	if err != nil {
		return 0, err
	}
	return dice[0], nil
}

// Dice returns count independent numbers from 1 to sides.
func (s Source) Dice(label string, count, sides int) ([]int, error) {
	return s.numbers(diceMethod, label, count, sides)
}

// Shuffle returns the positions 0 to n − 1 in a uniform order.
func (s Source) Shuffle(label string, n int) ([]int, error) {
	return s.numbers(shuffleMethod, label, n, n)
}

// Sample returns count different positions from 0 to n − 1, in a uniform order.
// A larger sample with the same label begins with the smaller one.
func (s Source) Sample(label string, count, n int) ([]int, error) {
	return s.numbers(sampleMethod, label, count, n)
}

// Shuffled returns a copy of cards in the order of [Source.Shuffle]. Cards may be equal.
func Shuffled[Card any](s Source, label string, cards []Card) ([]Card, error) {
	order, err := s.Shuffle(label, len(cards))
	if err != nil {
		return nil, err
	}
	shuffled := make([]Card, len(cards))
	for i, position := range order {
		shuffled[i] = cards[position]
	}
	return shuffled, nil
}

// Pick returns the position of one weight, with a chance of exactly its share of their total.
// Weights are decimal numbers, such as "79.4". They are text because a float64 cannot hold that number.
func (s Source) Pick(label string, weights []string) (int, error) {
	whole, total, err := wholeWeights(weights)
	if err != nil {
		return 0, err
	}
	seed, err := s.seed("pick", label, whole...)
	if err != nil {
		return 0, err
	}
	return holderOf((&chance.Stream{Seed: seed}).Below(total), whole), nil
}

// A method takes nothing but uniform numbers, so tests can walk every sequence of them and count.
type method struct {
	name    string
	bound   string // what errors call it
	repeats bool
}

var (
	diceMethod    = method{"dice", "sides", true}
	shuffleMethod = method{"shuffle", "cards", false}
	sampleMethod  = method{"sample", "positions", false}
)

func (m method) run(below func(bound uint64) uint64, count, bound int) []int {
	if !m.repeats {
		return chance.Pick(below, count, bound)
	}
	dice := make([]int, count)
	for i := range dice {
		dice[i] = 1 + int(below(uint64(bound)))
	}
	return dice
}

func (s Source) numbers(m method, label string, count, bound int) ([]int, error) {
	switch {
	case bound < 1 || int64(bound) > maxBound:
		return nil, fmt.Errorf("the number of %s is from 1 to 2^53 − 1, not %d", m.bound, bound)
	case count < 1 || count > MaxCount:
		return nil, fmt.Errorf("a result has from 1 to %d numbers, not %d", MaxCount, count)
	case count > bound && !m.repeats:
		return nil, fmt.Errorf("a sample of %d needs as many positions, and there are %d", count, bound)
	}
	seed, err := s.seed(m.name, label, uint64(bound))
	if err != nil {
		return nil, err
	}
	return m.run((&chance.Stream{Seed: seed}).Below, count, bound), nil
}

func (s Source) seed(method, text string, bounds ...uint64) (seed beacon.Hash, err error) {
	if s.key == nil {
		return seed, errUnverified
	}
	if err := label.Check("label", text); err != nil {
		return seed, err
	}
	// This is curve.Hash, on a buffer that seldom leaves the stack.
	b := append(append(make([]byte, 0, 256), curve.Domain+"game\x00"...), s.key[:]...)
	b = appendText(appendText(b, method), text)
	for _, bound := range bounds {
		b = binary.BigEndian.AppendUint64(b, bound)
	}
	return sha256.Sum256(b), nil
}

func appendText(b []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint64(b, uint64(len(text))), text...)
}
