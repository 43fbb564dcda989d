// Package ledger lists every draw that one organiser has registered, and proves that none is left out.
//
// Each block's claims hash those of the block before. So one verified header fixes all earlier claims,
// and a list of any length costs one check of a seal, and otherwise only hashing.
package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Source is a mirror or an export.
type Source interface {
	// Heights returns the first and the last sealed block of which it has the claims.
	Heights(ctx context.Context) (first, last uint64, err error)
	// Header returns a verified header of a sealed block.
	Header(ctx context.Context, height uint64) (spec.Header, error)
	// Value returns the verified randomness of a round.
	Value(ctx context.Context, round uint64) (spec.Hash, error)
	// Claims returns the records of from one to count blocks, which are not yet believed.
	Claims(ctx context.Context, from, count uint64) ([]*registry.Record, error)
}

// A Query asks for an organiser's draws by their closing time. Both ends are included, and a zero one is open.
type Query struct {
	Organiser spec.Hash
	From, To  time.Time
}

// An Entry is the claim that counts for one ID.
type Entry struct {
	ID     registry.ID
	Claim  registry.Claim
	Round  uint64
	Rivals int // later claims with other lists, which count for nothing
}

// A Ledger is the answer to a query.
type Ledger struct {
	Query           // whose From is set if the source does not reach back to the chain's start
	Entries []Entry // in order of closing time
	Height  uint64  // of the last block that was read
	Anchor  spec.Hash
	Final   bool // no later block can add an entry
}

// Read fails unless it has seen every claim of every block that could hold one of the draws, up to the source's last.
func Read(ctx context.Context, c *spec.Chain, source Source, q Query) (*Ledger, error) {
	first, last, err := source.Heights(ctx)
	if err != nil {
		return nil, err
	}
	l := &Ledger{Query: q, Height: last}
	if first > 1 {
		// A block's claims close before its first round, so an earlier block could hold any that close sooner.
		begins := c.Due(c.RoundsThrough(first-1) + 1)
		if q.From.IsZero() {
			l.From = begins
		} else if registry.FirstHeight(c.Params, q.From) < first {
			return nil, fmt.Errorf("the claims here begin at %s, so an earlier list could not be complete",
				begins.Format(spec.TimeLayout))
		}
	}
	if !l.From.IsZero() {
		first = registry.FirstHeight(c.Params, l.From)
	}
	if !q.To.IsZero() {
		end := registry.FirstHeight(c.Params, q.To) + registry.Window - 1
		l.Height, l.Final = min(last, end), end <= last
	}
	if first > l.Height {
		return nil, fmt.Errorf("the claims here end at %s, before the first time that was asked for",
			c.Due(c.RoundsThrough(last)).Format(spec.TimeLayout))
	}
	anchor, err := source.Header(ctx, l.Height)
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", l.Height, err)
	}
	l.Anchor = anchor.Claims
	if err := l.collect(ctx, c, source, first); err != nil {
		return nil, err
	}
	slices.SortFunc(l.Entries, func(a, b Entry) int { return a.ID.Compare(b.ID) })
	return l, nil
}

// collect follows the hashes from a block to the anchor.
func (l *Ledger) collect(ctx context.Context, c *spec.Chain, source Source, first uint64) error {
	var reached spec.Hash
	places := map[registry.ID]int{}
	for height := first; height <= l.Height; {
		records, err := source.Claims(ctx, height, l.Height-height+1)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("the claims of block %d: %w", height, err)
		}
		for _, r := range records {
			if height > first && r.Before != reached {
				return fmt.Errorf("%w claims: those of block %d do not lead to block %d's", spec.ErrInvalid, height-1, height)
			}
			l.add(c, height, r, places)
			reached, height = r.Hash(c.Hash()), height+1
		}
	}
	if reached != l.Anchor {
		return fmt.Errorf("%w claims: they do not lead to the header of block %d", spec.ErrInvalid, l.Height)
	}
	return nil
}

func (l *Ledger) add(c *spec.Chain, height uint64, r *registry.Record, places map[registry.ID]int) {
	for _, claim := range r.Claims {
		if claim.Organiser != l.Organiser {
			continue
		}
		id := claim.ID(c.Hash())
		if place, seen := places[id]; seen && l.Entries[place].Claim != claim {
			l.Entries[place].Rivals++
		} else if !seen && l.Covers(id) {
			places[id] = len(l.Entries)
			l.Entries = append(l.Entries, Entry{ID: id, Claim: claim, Round: claim.Round(c.Params, id, height)})
		}
	}
}

// Covers reports whether an ID closes within the query's times.
func (q Query) Covers(id registry.ID) bool {
	return !id.Closes().Before(q.From) && (q.To.IsZero() || !id.Closes().After(q.To))
}
