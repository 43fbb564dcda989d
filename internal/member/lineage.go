package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

var errNoLineage = errors.New("the call brought no lineage")

// settleLineage hears everybody's lineage before the member takes anything from anybody,
// if its blocks have run out. A thief may then hold the keys of the newest committee that it knows.
func (s *Services) settleLineage(ctx context.Context) error {
	if s.Chain.RoundAt(s.Now()) <= s.Chain.RoundsThrough(s.store.Head().Certified) {
		return nil
	}
	known := s.Chain.Newest().Number
	readers := map[string]fetch.LineageReader{}
	for _, name := range s.contacts() {
		readers[name] = s.lineageOf(name, known)
	}
	return s.fetcher.SettleLineage(ctx, readers, func(unheard []string, _ uint64) error {
		if len(unheard) <= spec.Faults(len(readers)) {
			return nil
		}
		return s.setMark(unconfirmed)
	})
}

// A mark is an empty file that says how far the stored lineage can be trusted.
type mark string

const (
	unconfirmed  mark = "unconfirmed"  // it may rest on the word of colluders alone
	contradicted mark = "contradicted" // it has proved to be false
)

// pathsOf has a place beside each copy of the lineage, since either copy fills the other if that is emptied.
func (s *Services) pathsOf(m mark) []string {
	return []string{filepath.Join(s.Dir, string(m)), filepath.Join(s.pending("blocks"), string(m))}
}

func (s *Services) setMark(m mark) (err error) {
	for _, path := range s.pathsOf(m) {
		err = errors.Join(err, durable.UnlessDamage(durable.Replace(path, nil, 0o644)))
	}
	return err
}

func (s *Services) hasMark(m mark) bool {
	return slices.ContainsFunc(s.pathsOf(m), func(path string) bool { _, err := os.Stat(path); return err == nil })
}

// checkNotContradicted keeps a member from serving a forged history again after a restart.
func (s *Services) checkNotContradicted() error {
	if s.hasMark(contradicted) {
		return s.contradiction()
	}
	return nil
}

func (s *Services) contradiction() error {
	return fmt.Errorf("%w: more members than can collude prove another history than this one holds, so retired keys "+
		"have forged it; tell the other operators, empty both %s and %s, and start again",
		spec.ErrConflict, s.Dir, s.pending("blocks"))
}

// confirmLineage goes on calling, if too many were silent when the lineage was settled. It
// fails once more of them contradict it than can collude, and returns nil once that can no longer happen.
// No call waits for another, or a colluder that never finished its answer would keep the member fooled.
func (s *Services) confirmLineage(ctx context.Context) error {
	if !s.hasMark(unconfirmed) {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	names := s.contacts()
	outcomes := make(chan error, len(names))
	for _, name := range names {
		calls.Go(func() { outcomes <- s.compareLineage(ctx, name) })
	}
	faults, unheard, contradicting := spec.Faults(len(names)), len(names), 0
	for range names {
		err := <-outcomes
		switch {
		case errors.Is(err, spec.ErrConflict):
			unheard, contradicting = unheard-1, contradicting+1
		case err == nil:
			unheard--
		}
		if contradicting > faults {
			return errors.Join(s.contradiction(), s.setMark(contradicted))
		}
		if contradicting+unheard <= faults {
			for _, path := range s.pathsOf(unconfirmed) {
				_ = os.Remove(path) // if it stays, the next start only asks again
			}
			break
		}
	}
	return nil
}

// compareLineage calls a member until it has shown a lineage, or ctx ends. It returns how the last try went.
func (s *Services) compareLineage(ctx context.Context, name string) error {
	keep := func(l *spec.Lineage) error { return s.store.PutHandovers(l.Handovers...) }
	backoff := delay.Backoff{Min: time.Second, Max: time.Minute}
	for {
		err := s.lineageOf(name, 0)(ctx, s.Chain, keep)
		if err == nil || errors.Is(err, spec.ErrConflict) || !delay.Sleep(ctx, backoff.Next()) {
			return err
		}
	}
}

// lineageOf reads a member's handovers after a committee, by calls. It asks for the newest known one again, which shows
// whether that member agrees with all before. Only if it does not, is it asked for what others have given.
func (s *Services) lineageOf(name string, committee uint64) fetch.LineageReader {
	return func(ctx context.Context, heard *spec.Chain, keep func(*spec.Lineage) error) error {
		agreed, skips := committee, true
		for {
			after := agreed
			if skips {
				after = max(agreed+1, heard.Newest().Number) - 1
			}
			page, err := s.callForHandovers(ctx, name, after)
			if err != nil {
				return err
			}
			fits := len(page) > 0 && page[0].Header.Committee == heard.Committee(after).ID()
			if !fits && after == agreed {
				return nil
			}
			if !fits {
				skips = false
				continue
			}
			if err := keep(&spec.Lineage{Handovers: page}); err != nil {
				return err
			}
			agreed = min(after+uint64(len(page)), heard.Newest().Number) // a liar may repeat handovers
		}
	}
}

// callForHandovers returns a page of a member's handovers after a committee, unchecked.
func (s *Services) callForHandovers(ctx context.Context, name string, after uint64) (page []*spec.Handover, err error) {
	answer, err := s.transport.Call(ctx, name, &wire.WantLineage{After: after})
	lineage, ok := answer.(*wire.Lineage)
	if !ok {
		return nil, errors.Join(errNoLineage, err)
	}
	for _, data := range lineage.Handovers {
		h, err := spec.ParseHandover(data)
		if err != nil || h.Changes == nil { // a brief one would leave this member without its peers' keys
			return nil, errNoLineage
		}
		page = append(page, h)
	}
	return page, nil
}
