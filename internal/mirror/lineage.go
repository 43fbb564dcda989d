package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A mirror whose blocks have run out takes its lineage from the upstreams that answer in time, and those may all be
// thieves of a retired quorum's keys. So the others keep their say. If the first lineage that one of them shows
// contradicts what was taken without it, the mirror ends, as it would have at its start.

// errContradicted ends a mirror that may hold a forged history.
var errContradicted = errors.New("this mirror may hold forged rounds")

// absentees are the upstreams that were not heard when the lineage was settled, and have not been since.
// They are kept in a file, or a restart would make the mirror sure of a forgery.
type absentees struct {
	path string

	mu    sync.Mutex
	byURL map[string]absence
}

type absence struct {
	Committee    uint64 `json:"committee"` // the newest that the mirror knew before
	Contradicted bool   `json:"contradicted"`
}

// loadAbsentees fails if one of the upstreams has contradicted the folder.
func (c Config) loadAbsentees() (*absentees, error) {
	a := &absentees{path: filepath.Join(c.Dir, "unheard.json")}
	data, err := durable.Read(a.path)
	if err != nil {
		return nil, err
	}
	damaged := data != nil && json.Unmarshal(data, &a.byURL) != nil
	if damaged || a.byURL == nil {
		a.byURL = map[string]absence{}
	}
	for _, u := range c.Upstreams {
		if damaged { // any of them may have been listed
			a.byURL[u.URL] = absence{}
		}
		if a.byURL[u.URL].Contradicted {
			return nil, contradiction(u.URL)
		}
	}
	return a, nil
}

func contradiction(url string) error {
	return fmt.Errorf("%w: %w: %s proves another history than the one that was taken while it was silent; ask the "+
		"members' operators which is true, leave out the upstreams that have the other, and empty the folder if that "+
		"upstream is right", errContradicted, spec.ErrConflict, url)
}

// add notes upstreams that have had no say on what follows a committee.
func (a *absentees) add(urls []string, committee uint64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	before := len(a.byURL)
	for _, url := range urls {
		if _, listed := a.byURL[url]; !listed {
			a.byURL[url] = absence{Committee: committee}
		}
	}
	if len(a.byURL) == before {
		return nil
	}
	return a.save()
}

// hear takes the outcome of reading an upstream's lineage, which is nil or a conflict.
func (a *absentees) hear(url string, outcome error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	absent, listed := a.byURL[url]
	if !listed {
		return nil
	}
	conflict, ok := errors.AsType[*spec.ConflictError](outcome)
	if outcome == nil || (ok && conflict.Committee < absent.Committee) {
		delete(a.byURL, url)
		return a.save()
	}
	a.byURL[url] = absence{Committee: absent.Committee, Contradicted: true}
	return errors.Join(contradiction(url), a.save())
}

func (a *absentees) save() error {
	data, _ := json.Marshal(a.byURL) // it holds only strings, numbers and truth values
	return durable.UnlessDamage(durable.Replace(a.path, data, 0o644))
}

// hearingLasts is how long a settled lineage is taken to be current without
// any newer block, as in a halt. No committee retires and loses its keys so soon.
const hearingLasts = 30 * time.Second

// A hearing is the last settling of the lineage.
type hearing struct {
	mu      sync.Mutex // held while one is under way
	beganIn uint64     // the round, since the monotonic clock stands still while a machine sleeps
	failure error
}

// isFresh is false for a hearing that seems to lie ahead. The clock was fast then, so nobody knows how old it is.
func (h *hearing) isFresh(due uint64, period time.Duration) bool {
	return h.beganIn > 0 && h.beganIn <= due && due <= h.beganIn+uint64(hearingLasts/period)
}

// settleLineage hears every upstream's lineage before anything is stored, if the mirror's blocks have run out.
// That can be so at its start, and also after it has been paused or cut off. A failure is final.
func (m *mirror) settleLineage(ctx context.Context) error {
	h := &m.hearing
	h.mu.Lock()
	defer h.mu.Unlock()
	due := m.Chain.RoundAt(m.Now())
	if h.failure == nil && !h.isFresh(due, m.Chain.Period()) && due > m.Chain.RoundsThrough(m.store.Head().Certified) {
		h.beganIn, h.failure = due, m.fetcher.SettleLineage(ctx, nil, m.absentees.add)
	}
	return h.failure
}
