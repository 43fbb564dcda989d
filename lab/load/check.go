package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A document is something that has one form.
type document struct {
	kind    kind   // numbered, transcript or seal
	number  uint64 // the round, or a seal's height
	variant uint64 // a seal's hash, since each server may show another certificate in it
}

func (d document) String() string {
	return fmt.Sprint(map[kind]string{numbered: "round ", transcript: "transcript ", seal: "seal "}[d.kind], d.number)
}

type sample struct {
	document
	body []byte
}

// A checker verifies the first answer for each document, away from the readers,
// and compares the others with it by a hash under a secret key.
type checker struct {
	chain *spec.Chain
	seed  maphash.Seed
	// sources give the lineage, when an answer is of a committee that the chain lacks.
	sources []string

	rounds, large chan sample // apart, so that no round waits for a transcript
	verifiers     sync.WaitGroup
	commitments   map[uint64][]byte // verified, by epoch

	openings openings

	mu     sync.Mutex
	hashes map[document]uint64
	took   map[uint64]time.Duration // to verify each round
	found  *tally
}

func newChecker(chain *spec.Chain) *checker {
	c := &checker{
		chain: chain, seed: maphash.MakeSeed(), rounds: make(chan sample, 2*oldRounds), large: make(chan sample, 1024),
		commitments: map[uint64][]byte{}, hashes: map[document]uint64{}, took: map[uint64]time.Duration{},
		found:    newTally(),
		openings: openings{epochs: map[uint64]spec.Epoch{}, refused: map[uint64]string{}, proved: map[uint64]string{}},
	}
	c.verifiers.Go(func() { c.verifyAll(c.rounds) })
	c.verifiers.Go(func() { c.verifyAll(c.large) })
	return c
}

// numberIn returns the round that a body says it is, or 0.
func numberIn(body []byte) uint64 {
	rest, _ := bytes.CutPrefix(body, []byte(`{"round":`))
	return leadingNumber(rest)
}

// checkNumber reports whether an answer says that it is of the round that was asked for.
func (c *checker) checkNumber(round uint64, answer *response) bool {
	if numberIn(answer.body) != round {
		c.wrong("round %d was answered with %.40q", round, answer.body)
		return false
	}
	if early := c.chain.Due(round).Sub(answer.arrived); early > 0 {
		c.wrong("round %d came %v before it was due", round, early)
	}
	return true
}

func (c *checker) hash(body []byte) uint64 { return maphash.Bytes(c.seed, body) }

// compare returns the hash of the first body that was served as a document. It does not keep this one.
func (c *checker) compare(d document, hash uint64, body []byte) (first uint64) {
	c.mu.Lock()
	first, seen := c.hashes[d]
	if !seen {
		first, c.hashes[d] = hash, hash
	}
	c.mu.Unlock()
	if d.kind == seal {
		c.noteSeal(d.number, body)
	}
	switch {
	case hash != first:
		c.wrong("%v was served as two different answers", d)
	case !seen && d.kind == numbered:
		c.rounds <- sample{d, bytes.Clone(body)}
	case !seen:
		c.large <- sample{d, bytes.Clone(body)}
	}
	return first
}

func (c *checker) wrong(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found.wrong(format, args...)
}

func (c *checker) verifyAll(samples <-chan sample) {
	for s := range samples {
		var err error
		took := cpuTimeOf(func() { err = c.verify(s) })
		if errors.Is(err, spec.ErrUnknownCommittee) {
			c.fetchLineage()
			err = c.verify(s)
		}
		if err != nil {
			c.wrong("%v: %v", s.document, err)
		}
		c.noteVerified(s, took)
	}
}

func (c *checker) noteVerified(s sample, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found.Verified++
	if s.kind != numbered {
		return
	}
	digest := spec.Hash(sha256.Sum256(s.body))
	if known, ok := c.found.Digests[s.number]; ok && known != digest {
		c.found.wrong("%v has two forms that verify", s.document)
	}
	c.took[s.number], c.found.Digests[s.number] = max(took, c.took[s.number]), digest
}

// cpuTimeOf leaves out the time for which a task waited for a core, since a real client has cores of its own.
func cpuTimeOf(task func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // every thread has that clock
	task()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// fetchLineage reports no failure, since the answer that needed the lineage then counts as wrong.
func (c *checker) fetchLineage() {
	ctx, cancel := context.WithTimeout(context.Background(), Grace)
	defer cancel()
	for _, url := range c.sources {
		if server, err := upstream.New(url); err == nil {
			_ = server.Lineage(ctx, c.chain, c.chain.ExtendBy)
		}
	}
}

func (c *checker) verify(s sample) error {
	switch s.kind {
	case transcript:
		return c.verifyTranscript(s.body)
	case seal:
		verified, err := c.chain.VerifySeal(s.body)
		if err == nil && c.chain.HeightOf(verified.Epochs[0].Header.Epoch) != s.number {
			return errors.New("it is the seal of another block")
		}
		return err
	}
	return c.verifyRound(s.body)
}

func (c *checker) verifyRound(body []byte) error {
	r, err := c.chain.VerifyRound(body)
	if err == nil && !bytes.Equal(body, r.JSON()) {
		return errors.New("it is valid, but not in the one form that is served")
	}
	return err
}

// verifyTranscript checks an epoch's commitments once, as they are most of the work.
func (c *checker) verifyTranscript(body []byte) error {
	epoch := c.chain.EpochOf(numberIn(body))
	if c.commitments[epoch] == nil {
		t, err := c.chain.VerifyTranscript(body)
		if err != nil {
			return err
		}
		c.commitments[epoch] = t.Commitments()
	}
	r, err := c.chain.VerifyRound(roundOf(body))
	if err == nil && !bytes.Equal(body, c.chain.Transcript(r, c.commitments[epoch]).JSON()) {
		return errors.New("it is not the round with its epoch's commitments")
	}
	return err
}

// roundOf returns the round within a transcript, or nil.
func roundOf(transcript []byte) []byte {
	var fields map[string]json.RawMessage
	if json.Unmarshal(transcript, &fields) != nil {
		return nil
	}
	delete(fields, "dealers")
	round, _ := json.Marshal(fields) // they were JSON a moment ago
	return round
}

// finish waits until all that was checked has been verified. It adds what it has found to a
// tally, and the time that each round took to verify to the lag of all its deliveries.
func (c *checker) finish(t *tally) {
	close(c.rounds)
	close(c.large)
	c.verifiers.Wait()
	t.add(c.found)
	for number, round := range t.Rounds {
		round.Verifying = c.took[number]
		round.Lag = round.Lag.Shifted(round.Verifying)
		round.Slowest += round.Verifying
	}
}
