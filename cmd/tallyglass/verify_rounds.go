package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// roundsPerCheck share two pairings.
const roundsPerCheck = 256

// savedRounds checks a file of rounds of any length, which must follow each other with no gap.
type savedRounds struct {
	chain       *spec.Chain
	waiting     [][]byte
	first, last *spec.Round
	dealers     []string // if the file is one transcript
	signers     audit.Signers
}

// verify takes one transcript, or any number of rounds and of arrays of rounds.
func (s *savedRounds) verify(path string) error {
	in, err := cli.OpenInput(path)
	if err != nil {
		return err
	}
	defer in.Close()
	var fault error // which is of an earlier entry than the one that was last read
	err = cli.EachJSONIn(in, path, func(value json.RawMessage) error {
		fault = s.add(value)
		return fault
	})
	if errors.As(err, new(*fs.PathError)) {
		return err
	} else if err != nil && fault == nil {
		return cli.Invalid(err)
	} else if err == nil {
		fault = s.end()
	}
	if fault != nil {
		return cli.FileVerdict(path, fault)
	}
	return nil
}

func (s *savedRounds) add(value json.RawMessage) error {
	values := []json.RawMessage{value}
	if value[0] == '[' {
		values = nil
		_ = json.Unmarshal(value, &values) // it has been read as JSON already
	}
	for _, round := range values {
		s.waiting = append(s.waiting, round)
	}
	if len(s.waiting) >= roundsPerCheck*runtime.GOMAXPROCS(0) {
		return s.checkWaiting()
	}
	return nil
}

func (s *savedRounds) end() error {
	var probe struct{ Dealers json.RawMessage }
	if s.first == nil && len(s.waiting) == 0 {
		return errors.New("it holds no round")
	} else if s.first != nil || len(s.waiting) > 1 || json.Unmarshal(s.waiting[0], &probe) != nil || probe.Dealers == nil {
		return s.checkWaiting()
	}
	t, err := s.chain.VerifyTranscript(s.waiting[0])
	if err != nil {
		return err
	}
	for _, d := range t.Dealers {
		s.dealers = append(s.dealers, cli.PrintableName(d.Name))
	}
	return s.take(t.Round)
}

func (s *savedRounds) checkWaiting() error {
	parts := slices.Collect(slices.Chunk(s.waiting, roundsPerCheck))
	good, faults := make([][]*spec.Round, len(parts)), make([]error, len(parts))
	_ = upstream.Each(context.Background(), len(parts), func(i int) error { // no job fails, so the first fault is named
		good[i], faults[i] = s.chain.VerifyRounds(parts[i])
		return nil
	})
	s.waiting = nil
	for i, rounds := range good {
		for _, r := range rounds {
			if err := s.take(r); err != nil {
				return err
			}
		}
		if faults[i] != nil && s.last != nil {
			return fmt.Errorf("after round %d: %w", s.last.Number, faults[i])
		} else if faults[i] != nil {
			return faults[i]
		}
	}
	return nil
}

// take holds a verified round to the one before.
func (s *savedRounds) take(r *spec.Round) error {
	header, before := r.Proof.Header, s.last
	s.last = r
	switch {
	case before == nil:
		s.first = r
	case r.Number != before.Number+1:
		return fmt.Errorf("round %d follows round %d, so the file has a gap or a repeat", r.Number, before.Number)
	case header == before.Proof.Header:
		return nil
	case header.Previous != before.Proof.Header.Hash():
		return fmt.Errorf("rounds %d and %d are of two different histories", before.Number, r.Number)
	}
	s.signers.Add(s.chain, header, r.Proof.Certificate)
	return nil
}
