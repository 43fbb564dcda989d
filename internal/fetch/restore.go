package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	// A restore waits this long for servers that answer without giving what it
	// wants, and for those that have failed once to say how far they reach.
	refusalWait = 2 * time.Second
	// outageWait is for servers that do not answer, since a restore may take hours.
	outageWait = time.Minute
)

// An Incomplete restore has stored all that the servers would give.
type Incomplete struct{ Reasons []error }

func (e Incomplete) Error() string   { return upstream.Failures(e.Reasons).Error() }
func (e Incomplete) Unwrap() []error { return e.Reasons }

var (
	errLacks      = errors.New("it does not hold them")
	errUnreadable = errors.New("the disk does not give back what was written")
	errOvertaken  = errors.New("a server gave a newer state at the last moment")
)

type restore struct {
	*Fetcher
	scrubbing atomic.Bool
	newest    map[*upstream.Server]error // how the last try to copy its newest state ended; under the fetcher's lock
}

// Restore copies the servers' newest state, and then fills holes until none is
// left, or with onlyRecent until [Fetcher.HasRecent]. Meanwhile it reads what the
// store held, so that damage there becomes holes too. It returns [Incomplete] if
// the servers give nothing more, and fails if any of them proves another lineage than the store's.
func (f *Fetcher) Restore(ctx context.Context, onlyRecent bool) error {
	f.Hearings = f.hearingsOfServers()
	defer f.Hearings.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &restore{Fetcher: f, newest: map[*upstream.Server]error{}}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return f.follow(ctx, func(s *upstream.Server, err error) {
			f.Expect(f.Chain.HandoverHeight()) // the folder is not complete without a handover's block
			f.locked(func() { r.newest[s] = err })
		})
	})
	defer context.AfterFunc(f.Hearings.life, cancel)()
	if !onlyRecent {
		r.scrubbing.Store(true)
		group.Go(func() error {
			defer r.scrubbing.Store(false)
			return f.Store.Scrub(ctx)
		})
	}
	group.Go(func() error {
		defer cancel()
		defer r.noteUnheard()
		return r.await(ctx, onlyRecent)
	})
	err := group.Wait()
	if err := cmp.Or(context.Cause(f.Hearings.life), err); err != nil {
		return err
	}
	// A copy that was under way may have moved the head since await looked.
	if !f.HasRecent() || (!onlyRecent && !f.complete(1)) {
		return Incomplete{[]error{errOvertaken}}
	}
	return nil
}

// hearingsOfServers need over half of the servers, since the silent ones may be the honest ones. A server that lacks
// a block confirms it by naming its committee, since the last copy of a chain's end may be at one mirror.
// A restore goes on to wait for every server, names those that it has not heard, and fails if one contradicts it.
func (c Config) hearingsOfServers() *Hearings {
	return NewHearings(Verifier{
		Chain: c.Chain, Keeper: c.Store, Witnesses: func() []Witness { return Witnesses(c.Chain, c.Servers) }, Log: c.Log,
		Objected: func(url string, conflict error, _ *hearing.Machine) error { return contradiction(url, conflict) },
	})
}

// contradiction is for a server that has proved another lineage. It may have been too slow to be heard before thieves.
func contradiction(url string, conflict error) error {
	return fmt.Errorf("%s proves another history than the folder now holds: %w; ask the members' operators which "+
		"is true, leave out the servers that have the other, and empty the folder if this one is right", url, conflict)
}

// await returns when the restore is done, or can get no further.
func (r *restore) await(ctx context.Context, onlyRecent bool) error {
	began, movedAt, changed := time.Now(), time.Now(), r.Store.Head().Changed
	for announced := false; delay.Sleep(ctx, upstream.MinPause); {
		if head := r.Store.Head(); head.Changed != changed || r.scrubbing.Load() {
			movedAt, changed = time.Now(), head.Changed
		}
		awaits := r.awaitsNewest()
		if awaits && time.Since(began) < outageWait {
			continue
		}
		reached, refused, reasons := r.standing()
		if incomplete := (Incomplete{reasons}); awaits && errors.Is(incomplete, ErrUnconfirmed) {
			return incomplete
		}
		if reached == len(r.Servers) || (reached > 0 && time.Since(began) > refusalWait) {
			if !announced && r.HasRecent() {
				announced = true
				r.Log.Info("the newest state is restored, which is enough to start the member", "round", r.Store.Head().Round)
			}
			if (onlyRecent && announced) || (!r.scrubbing.Load() && r.complete(1)) {
				return ctx.Err() // which may be why the scrub ended
			}
		}
		if still := time.Since(movedAt); still > outageWait || (still > refusalWait && refused) {
			return Incomplete{reasons}
		}
	}
	return ctx.Err()
}

// Unheard returns the addresses of the servers that gave [Fetcher.Restore] no newest state. Any of
// them may hold a newer one than the store's, even if the restore has succeeded.
func (f *Fetcher) Unheard() (urls []string) {
	f.locked(func() { urls = f.unheard })
	return urls
}

func (r *restore) noteUnheard() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unheard = nil
	for _, s := range r.Servers {
		if err, tried := r.newest[s]; !tried || err != nil {
			r.unheard = append(r.unheard, s.URL)
		}
	}
}

// awaitsNewest reports whether some server is still on its first try, or has shown a state that too few confirm
// yet. It may be the only one that has the newest state.
func (r *restore) awaitsNewest() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, err := range r.newest {
		if errors.Is(err, history.ErrUnproved) {
			return true
		}
	}
	return len(r.newest) < len(r.Servers)
}

// standing counts the servers whose newest state was copied. It reports whether each of those has lied or has
// denied all that is wanted, or if there is none, whether all have lied. It also gives each server's reason.
func (r *restore) standing() (reached int, refused bool, reasons []error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m, hopeful, liars := r.machine, 0, 0
	for _, s := range m.servers {
		err, tried := r.newest[s.server]
		if history.IsLie(err) {
			liars++
		} else if tried && err == nil {
			reached, err = reached+1, s.err
			if !history.IsLie(err) && (err != nil || !m.deniesAll(s)) {
				hopeful++
			}
		}
		if err == nil {
			err = errLacks
		}
		reasons = append(reasons, fmt.Errorf("%s: %w", s.server.URL, err))
	}
	if slices.ContainsFunc(m.view.unreadable[:], notEmpty) {
		reasons = slices.Insert(reasons, 0, errUnreadable)
	}
	return reached, hopeful == 0 && (reached > 0 || liars == len(m.servers)), reasons
}

// deniesAll reports whether a source has been asked in vain for everything that can be fetched.
func (m *machine) deniesAll(s *source) bool {
	for _, part := range history.Tables {
		if len(m.fetchable[part].without(s.denied[part])) > 0 {
			return false
		}
	}
	return s.brokeClaim || !m.offersBlock(s)
}

// HasRecent reports whether the store holds all that a member needs to take part:
// the tip, the rounds still to be opened, and the lookahead before them twice over.
func (f *Fetcher) HasRecent() bool {
	head, recent := f.Store.Head().Round, uint64(2*f.Chain.Newest().LookaheadMS/f.Chain.PeriodMS)+1
	return f.complete(1 + head - min(head, recent))
}

// complete reports whether the store holds the newest block that is known, and everything from a round on.
func (f *Fetcher) complete(from uint64) bool {
	known := f.KnownHeight()
	v := viewOf(f.Store)
	return v.certified >= known && v.holdsFrom(f.Chain, from, history.Tables)
}
