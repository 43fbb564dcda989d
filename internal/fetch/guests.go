package fetch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/upstream"
)

// relistEvery is for a halt, in which no block has the list renewed, though a mirror may get a new disk.
const relistEvery = time.Minute

// Guests are the mirrors that were following the chain while a member could vote, each with the ID of its store.
//
// If a quorum's disks are all restored by accident, no member is left to tell them so. Their lists are restored too,
// and name the mirrors that may have seen what came after. So the member votes once each of those has shown its newest
// block from the same store. Any other mirror may only echo restored members. With no list, every mirror is a guest,
// and its store must be older than any block that the member may have lost. See journal/guests.md.
type Guests struct {
	Path    string // of the list
	Mirrors []*upstream.Server
	Waits   func() bool      // reports whether the member has yet to get leave to vote
	Next    func() time.Time // is [Fetcher.NextStart]

	mu     sync.Mutex
	list   map[string]string      // IDs by URL; empty if there is none yet
	waived bool                   // the operator has put [anyStore] in its place
	unread error                  // why the list is not known
	heard  map[string]mirrorsWord // by URL, of the mirrors whose newest block the member knows of
}

type mirrorsWord struct {
	upstream.Held
	// early is for a word from before the first seal. No mirror can catch up then, and a relay has forgotten nothing.
	early bool
}

func (w mirrorsWord) isLevel() bool { return w.CaughtUp || w.early }

const (
	onceSure  = "once every operator has confirmed that no member's disk was restored, "
	anyStore  = "any"
	waiveList = `put just the word "` + anyStore + `" in the file "guests" in this member's keys folder.`
)

// NextStart returns when work may begin on the first block that is not known. It is zero until a seal is known, since
// nothing can tell a chain that begins late from one that has lost everything.
func (f *Fetcher) NextStart() time.Time {
	known := f.KnownHeight()
	if known <= 1 {
		return time.Time{}
	}
	return schedule.Schedule{Params: f.Chain.CommitteeOfHeight(known + 1).Params}.Start(known + 1)
}

// isReplaced reports whether a mirror may have had another store when the member lost a block.
func (g *Guests) isReplaced(address string, held mirrorsWord, next time.Time) bool {
	if id, listed := g.list[address]; listed {
		return held.ID != id
	}
	return len(g.list) == 0 && !g.waived && held.ID != "" && !next.IsZero() && !held.Since.Before(next)
}

// Missing says what keeps the mirrors from giving leave to vote, and what ends that. It is empty if nothing does.
// Until they have been waited for, all must answer, since one that is no guest may have come back and seen more.
func (g *Guests) Missing(waited bool) string {
	next := g.Next()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unread != nil {
		return "cannot read its list of guests, and its log says why. Mend that, or " + onceSure + waiveList
	}
	var guests, replaced, silent, late []string
	vouched := false
	for _, s := range g.Mirrors {
		_, listed := g.list[s.URL]
		held, answered := g.heard[s.URL]
		if listed || len(g.list) == 0 {
			guests, vouched = append(guests, s.URL), vouched || (held.isLevel() && (held.ID != "" || next.IsZero()))
		}
		switch {
		case answered && g.isReplaced(s.URL, held, next):
			replaced = append(replaced, s.URL)
		case (listed && !answered) || (len(g.list) == 0 && !held.isLevel()):
			silent = append(silent, s.URL)
		case !held.isLevel():
			late = append(late, s.URL)
		}
	}
	switch {
	case silent != nil:
		return fmt.Sprintf("waits for the mirrors %+q, which may hold blocks that it has lost. Bring them back. "+
			"If one is gone, then "+onceSure+"take it off restore-from and restart the member.", origins(silent))
	case replaced != nil:
		return fmt.Sprintf("waits since the mirrors %+q have new stores, which may lack blocks that it has lost. "+
			"Unless the old ones can be brought back, then "+onceSure+waiveList, origins(replaced))
	case guests == nil:
		return fmt.Sprintf("waits for the mirrors %+q, which restore-from no longer names. "+
			"Name them again, or "+onceSure+waiveList, origins(slices.Sorted(maps.Keys(g.list))))
	case !vouched && len(g.list) == 0:
		return "waits since no mirror in restore-from names a store. Add one of this release that has a disk, " +
			"let proxies pass on Tallyglass-Store, and restart the member."
	case !vouched || (!waited && late != nil):
		return fmt.Sprintf("waits for the mirrors %+q to start and catch up.", origins(late))
	}
	return ""
}

// origins leaves out users and paths, which may be secrets, since a member's status is public.
func origins(addresses []string) (short []string) {
	for _, address := range addresses {
		if u, err := url.Parse(address); err == nil {
			short = append(short, u.Scheme+"://"+u.Host)
		}
	}
	return short
}

// load takes a list that is lost or damaged for none. Only what no accident writes stands for the operator's word.
func (g *Guests) load() error {
	var list map[string]string
	file, err := durable.Read(g.Path)
	if data, lost := durable.StripChecksum(file); lost == nil {
		err = json.Unmarshal(data, &list)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.list, g.waived, g.unread = list, string(bytes.TrimSpace(file)) == anyStore, err
	return err
}

// hear notes a mirror's word, and reports whether the member needs no other from it.
func (g *Guests) hear(address string, held mirrorsWord) bool {
	next := g.Next()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.heard == nil {
		g.heard = map[string]mirrorsWord{}
	}
	g.heard[address] = held
	return held.isLevel() && !g.isReplaced(address, held, next) && (held.ID != "" || held.Forgets) && g.unread == nil
}

// visit is [Fetcher.CopyNewest] for a member with guests. It reports whether its first vote may need another visit.
func (f *Fetcher) visit(ctx context.Context, s *upstream.Server) (again bool, err error) {
	held, failure := s.Held(ctx, f.Chain.Hash()) // first, so that the copy has all that it tells of
	if err := f.CopyNewest(ctx, s); err != nil || failure != nil {
		return f.Guests.Waits(), err
	}
	known := f.KnownHeight()
	if (held.Sealed == 0 || held.Sealed < known) && f.Guests.hear(s.URL, mirrorsWord{held, known <= 1}) {
		return false, nil
	}
	s.Close() // on a new connection, a balancer may choose the guest
	return f.Guests.Waits(), nil
}

// keepGuests renews the list once a block, from when the member may vote. Until then it sees whether that is waived.
func (f *Fetcher) keepGuests(ctx context.Context) {
	g := f.Guests
	beat := func() bool { return delay.Sleep(ctx, offpeak.UntilBeat(f.Chain.Params, time.Now(), idleTick)) }
	for told := false; g.Waits(); {
		if err := g.load(); err != nil && !told {
			told = true
			f.Log.Warn("the list of guests cannot be read, so only other members can let this one vote", "error", err)
		}
		if !beat() {
			return
		}
	}
	// Only this goroutine writes the list. Those on it count as level with the member until they show otherwise.
	seen, best := map[string]upstream.Held{}, uint64(0)
	for address, id := range g.list {
		seen[address] = upstream.Held{ID: id, Sealed: f.Store.Head().Sealed}
	}
	for ctx.Err() == nil {
		asked, at := f.Store.Head().Certified, time.Now()
		f.askGuests(ctx, seen)
		level := map[string]string{}
		for _, s := range g.Mirrors {
			best = max(best, seen[s.URL].Sealed)
		}
		for _, s := range g.Mirrors {
			if held := seen[s.URL]; held.ID != "" && held.Sealed+1 >= best {
				level[s.URL] = held.ID
			}
		}
		// The file may have been lost or waived meanwhile. One that cannot be read holds no list, and is replaced too.
		_ = g.load()
		if len(level) > 0 && !maps.Equal(level, g.list) { // no list at all would ask less than an old one
			data, _ := json.Marshal(level) // which cannot fail
			if err := durable.Save(g.Path, data); err != nil {
				f.Log.Warn("the list of guests cannot be saved; check the disk", "error", err)
			} else {
				f.Log.Info("listed the mirrors that follow the chain", "guests", slices.Sorted(maps.Keys(level)))
			}
		}
		for beat() && f.Store.Head().Certified == asked && time.Since(at) < relistEvery {
		}
	}
}

// askGuests updates what was seen of each mirror that has a store. One that is silent keeps its last word, and none
// counts as ahead of the member, or a liar could push the others off the list.
func (f *Fetcher) askGuests(ctx context.Context, seen map[string]upstream.Held) {
	words := make([]upstream.Held, len(f.Guests.Mirrors))
	var asking sync.WaitGroup
	for i, s := range f.Guests.Mirrors {
		asking.Go(func() { words[i], _ = s.Held(ctx, f.Chain.Hash()) })
	}
	asking.Wait()
	for i, held := range words {
		if held.ID != "" {
			held.Sealed = min(held.Sealed, f.Store.Head().Sealed)
			seen[f.Guests.Mirrors[i].URL] = held
		}
	}
}
