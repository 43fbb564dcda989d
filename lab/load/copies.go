package load

import (
	"encoding/hex"
	"errors"
	"strings"
	"sync"

	"tallyglass.example/tallyglass/internal/spec"
)

// openings holds what a process needs to judge copies, which are bare openings of sealed rounds.
type openings struct {
	mu      sync.Mutex
	epochs  map[uint64]spec.Epoch
	refused map[uint64]string // the last false opening of each round, so that a liar costs one pairing
	proved  map[uint64]string
}

// noteSeal keeps the epochs of a block's first true seal. All seals are also verified later, away from the waiters.
func (c *checker) noteSeal(height uint64, body []byte) {
	c.openings.mu.Lock()
	defer c.openings.mu.Unlock()
	if _, known := c.openings.epochs[c.chain.FirstEpoch(height)]; known {
		return
	}
	parsed, err := c.chain.VerifySeal(body)
	if err != nil {
		return
	}
	for _, epoch := range parsed.Epochs {
		c.openings.epochs[epoch.Header.Epoch] = epoch
	}
}

// opens reports whether an opening, in hexadecimal, is that of a round. It verifies at once,
// since a waiter must know whether to go on waiting, but only until one has passed.
func (c *checker) opens(round uint64, opening string) bool {
	o := &c.openings
	o.mu.Lock()
	defer o.mu.Unlock()
	if proved, ok := o.proved[round]; ok || o.refused[round] == opening {
		return ok && proved == opening
	}
	var r *spec.Round
	var err error
	took := cpuTimeOf(func() { r, err = c.verifyCopy(round, opening) })
	if err != nil {
		o.refused[round] = opening
		return false
	}
	o.proved[round] = opening
	c.noteVerified(sample{document{kind: numbered, number: round}, r.JSON()}, took)
	return true
}

func (c *checker) verifyCopy(round uint64, text string) (*spec.Round, error) {
	opening, err := hex.DecodeString(strings.TrimSuffix(text, "\n"))
	epoch, sealed := c.openings.epochs[c.chain.EpochOf(round)]
	if err != nil || len(opening) != len(spec.Opening{}) || !sealed {
		return nil, errors.New("it is no opening of a sealed round")
	}
	r := c.chain.Round(epoch, round, spec.Opening(opening))
	return r, c.chain.CheckRound(r)
}

// checkCopy reports whether a copy is true. The process must have had the round's seal.
func (w *worker) checkCopy(round uint64, from *server, answer *response) bool {
	if early := w.chain.Due(round).Sub(answer.arrived); early > 0 {
		w.checker.wrong("round %d came %v before it was due", round, early)
	}
	if proved, ok := w.proved[round]; ok && proved == string(answer.body) {
		return true
	}
	opening := string(answer.body)
	if !w.checker.opens(round, opening) {
		w.blame(from, "round %d: the copy %.100q is false", round, opening)
		return false
	}
	w.proved[round] = opening
	return true
}

// blame counts a wrong answer, unless its server was made to lie.
func (w *worker) blame(from *server, format string, args ...any) {
	if from.mayLie {
		w.tally.Counts[lies]++
	} else {
		w.checker.wrong(format, args...)
	}
}
