package member

import (
	"cmp"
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
		return durable.UnlessDamage(durable.Replace(s.unconfirmedMark(), nil, 0o644))
	})
}

// unconfirmedMark is a file that exists while the lineage may rest on the word of colluders alone.
func (s *Services) unconfirmedMark() string { return filepath.Join(s.Dir, "unconfirmed") }

// contradictedMark is a file that exists once that lineage has proved to be false.
func (s *Services) contradictedMark() string { return filepath.Join(s.Dir, "contradicted") }

// checkNotContradicted keeps a member from serving a forged history again after a restart.
func (s *Services) checkNotContradicted() error {
	if _, err := os.Stat(s.contradictedMark()); err != nil {
		return nil
	}
	return fmt.Errorf("%w: more members than can collude prove another history than %s holds, so retired keys have "+
		"forged that one; tell the other operators, and start again with an empty data folder", spec.ErrConflict, s.Dir)
}

// confirmLineage goes on calling, if too many were silent when the lineage was settled. It
// fails once more of them contradict it than can collude, and returns nil once that can no longer happen.
func (s *Services) confirmLineage(ctx context.Context) error {
	if _, err := os.Stat(s.unconfirmedMark()); err != nil {
		return nil
	}
	keep := func(l *spec.Lineage) error { return s.store.PutHandovers(l.Handovers...) }
	unheard := slices.Clone(s.contacts())
	faults, contradicting := spec.Faults(len(unheard)), 0
	backoff := delay.Backoff{Min: time.Second, Max: time.Minute}
	for {
		outcomes := make([]error, len(unheard))
		var calls sync.WaitGroup
		for i, name := range unheard {
			calls.Go(func() { outcomes[i] = s.lineageOf(name, 0)(ctx, s.Chain, keep) })
		}
		calls.Wait()
		var silent []string
		for i, err := range outcomes {
			if errors.Is(err, spec.ErrConflict) {
				contradicting++
			} else if err != nil {
				silent = append(silent, unheard[i])
			}
		}
		unheard = silent
		switch {
		case contradicting > faults:
			return cmp.Or(durable.Replace(s.contradictedMark(), nil, 0o644), s.checkNotContradicted())
		case contradicting+len(unheard) <= faults:
			_ = os.Remove(s.unconfirmedMark()) // if it stays, the next start only asks again
			return nil
		case !delay.Sleep(ctx, backoff.Next()):
			return nil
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
