package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	compareEvery = 24 * time.Hour
	compareAgain = time.Hour        // after a comparison that some server missed
	compareRest  = 10 * time.Minute // on average, after a first comparison of only two servers
	// recentFor is how long after it began a trusted committee is taken to have lost few of its keys.
	recentFor = 30 * 24 * time.Hour
	// firstCompareWait is how long a slow server may hold up a client's first answers. What it says later still counts.
	firstCompareWait = 2 * hedge
	compareTimeout   = 2 * timeout
	// newsLimit is how long a server may go on with pages of handovers that the client has already.
	newsLimit = 2 * timeout
)

// lineage is a client's watch over the changes of committee.
type lineage struct {
	trusted *beacon.Hash // a committee that the true lineage holds
	// verifying keeps servers' answers apart, so that only the first pays for decoding the keys.
	verifying sync.Mutex

	first    chan struct{} // is closed once answers need not wait for the first comparison
	endFirst func()

	mu        sync.Mutex
	compareAt time.Time
	latest    chan struct{} // is like first, for the last comparison that found the client with no stream
	err       error         // the conflict
	stopped   chan struct{} // is closed when err is set
}

func newLineage() *lineage {
	first := make(chan struct{})
	return &lineage{first: first, latest: first,
		endFirst: sync.OnceFunc(func() { close(first) }), stopped: make(chan struct{})}
}

// trustedIn returns the number of the newest committee that is beyond doubt, if a chain has it.
func (l *lineage) trustedIn(chain *beacon.Chain) (number uint64, ok bool) {
	if l.trusted == nil {
		return 0, true
	}
	at := slices.IndexFunc(chain.Committees(), func(c beacon.Committee) bool { return c.Hash == *l.trusted })
	return uint64(max(0, at)), at >= 0
}

func (l *lineage) conflict() error {
	select {
	case <-l.stopped:
		return l.err
	default:
		return nil
	}
}

func (l *lineage) stop(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = err
		close(l.stopped)
	}
}

// learn extends a chain by all the lineage that a server has. It asks for the newest
// known handover again, which is enough to see whether the server agrees with all before.
func (c *Client) learn(ctx context.Context, server string, chain *beacon.Chain, changes bool) error {
	known, query := chain.Committees(), ""
	from := len(known) - 1
	if changes {
		query = "&changes=true"
		if brief := slices.IndexFunc(known, func(c beacon.Committee) bool { return c.Members == nil }); brief >= 0 {
			from = brief
		}
	}
	newsAt := time.Now()
	err := spec.ReadLineage(uint64(max(1, from)), func(from uint64) ([]byte, error) {
		if time.Since(newsAt) > newsLimit {
			return nil, unavailable(errors.New("its pages teach nothing"))
		}
		return c.fetch(ctx, server, fmt.Sprintf("/v1/lineage?from=%d%s", from, query), spec.MaxLineageSize)
	}, func(l *spec.Lineage) error {
		c.lineage.verifying.Lock()
		defer c.lineage.verifying.Unlock()
		before := chain.Committees()
		err := chain.VerifyLineage(newsIn(l, before).JSON())
		if knowledge(chain.Committees()) > knowledge(before) {
			newsAt = time.Now()
		}
		// Under the lock, so that no answer is let go between the check and its verdict.
		if conflict, ok := errors.AsType[*spec.ConflictError](err); ok {
			if trusted, reached := c.lineage.trustedIn(chain); !reached || conflict.Committee < trusted {
				return errLacksTrusted
			}
			c.lineage.stop(&ServerError{redacted(server), err})
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the lineage: %w", err)
	}
	return nil
}

// knowledge grows with each handover that is learned, and again when its changes are.
func knowledge(known []beacon.Committee) int {
	return len(known) + len(slices.DeleteFunc(known, func(c beacon.Committee) bool { return c.Members == nil }))
}

// newsIn leaves out the handovers that could teach nothing. A new client reads the same lineage from all
// its servers at once, and would otherwise pay for each certificate as many times as it has servers.
func newsIn(l *spec.Lineage, known []beacon.Committee) *spec.Lineage {
	detailed := map[[2]spec.Hash]bool{} // by old and new committee, so that what is left out cannot run in a circle
	for i, c := range known[1:] {
		detailed[[2]spec.Hash{spec.Hash(known[i].Hash), spec.Hash(c.Hash)}] = c.Members != nil
	}
	return &spec.Lineage{Handovers: slices.DeleteFunc(slices.Clone(l.Handovers), func(h *spec.Handover) bool {
		hasMembers, held := detailed[[2]spec.Hash{h.Header.Committee, h.Header.NextCommittee}]
		return held && (hasMembers || h.Changes == nil)
	})}
}

var errLacksTrusted = fmt.Errorf("%w lineage: it lacks the committee that this client trusts", beacon.ErrInvalid)

// reachTrusted confirms a server's genesis.
// Each server's answer has a chain of its own, so a false lineage spoils no other.
func (c *Client) reachTrusted(ctx context.Context, server string, chain *beacon.Chain) error {
	if _, ok := c.lineage.trustedIn(chain); ok {
		return nil
	}
	if err := c.learn(ctx, server, chain, false); err != nil {
		return err
	}
	if _, ok := c.lineage.trustedIn(chain); !ok {
		return errLacksTrusted
	}
	return nil
}

// learnMembers fetches the names and other keys of a round's committee, if the client lacks them.
func (c *Client) learnMembers(ctx context.Context, server string, round uint64) error {
	lacking := func(c beacon.Committee) bool { return c.FirstRound <= round && c.Members == nil }
	if !slices.ContainsFunc(c.chain.Committees(), lacking) {
		return nil
	}
	return c.learn(ctx, server, c.chain, true)
}

// unproven turns an unknown committee into a lie, once the server has had its chance to prove it.
func unproven(err error) error {
	if errors.Is(err, beacon.ErrUnknownCommittee) {
		return fmt.Errorf("%w answer: its server's lineage does not lead to its committee", beacon.ErrInvalid)
	}
	return err
}

// Committees returns all the chain's committees with their members' names, oldest first.
func (c *Client) Committees(ctx context.Context) ([]beacon.Committee, error) {
	// No server can prove that it has left no handover out, so all are heard first.
	c.lineage.mu.Lock()
	if !c.lineage.compareAt.IsZero() {
		c.lineage.compareAt = c.now()
	}
	c.lineage.mu.Unlock()
	c.compareLineages(ctx, false)
	if err := c.lineage.verdict(ctx); err != nil {
		return nil, fmt.Errorf("cannot get the committees: %w", err)
	}
	return ask(ctx, c, query[[]beacon.Committee]{
		what: "the committees", path: fmt.Sprint("/v1/lineage?from=", len(c.chain.Committees())), limit: spec.MaxLineageSize,
		screen: func(ctx context.Context, server string, _ []byte) error { return c.learn(ctx, server, c.chain, true) },
		verify: func([]byte) ([]beacon.Committee, error) {
			committees := c.chain.Committees()
			if committees[len(committees)-1].Members == nil {
				return nil, ErrNotYet
			}
			return committees, nil
		}})
}

// compareLineages asks the servers for their lineages in the background, if that is due. Only a call starts
// this, so an unused client sends nothing. A crowd that starts together must not dial every server, so a client
// that is to stay begins with the two that it will follow. One that may make only this call needs them all.
func (c *Client) compareLineages(ctx context.Context, staying bool) {
	l, now := c.lineage, c.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.chain == nil || now.Before(l.compareAt) {
		return
	}
	first, _ := c.feed.pick(nil, false)
	second, _ := c.feed.pick([]int{first}, false)
	onlyTwo := l.compareAt.IsZero() && len(c.servers) > 2 && (staying || c.trustsRecent())
	var settled <-chan struct{}
	if l.compareAt.IsZero() && staying { // from then on, its streams ask, and need the connections
		settled = l.first
	}
	end := l.endFirst
	if !l.compareAt.IsZero() && !c.feed.streaming() { // an idle client may have missed a handover, just as a new one
		ended := make(chan struct{})
		l.latest, end = ended, sync.OnceFunc(func() { close(ended) })
	}
	l.compareAt = now.Add(compareEvery)
	if onlyTwo {
		l.compareAt = now.Add(between(compareRest/2, compareRest*3/2))
	}
	var asking sync.WaitGroup
	tried := []int{first, second}
	for i, server := range c.servers {
		if inUse := i == first || i == second; inUse || !onlyTwo {
			why := purpose{oneOff: !inUse, settled: settled}
			asking.Go(func() {
				// One of only two that fails is replaced by the next that the client would follow.
				for !c.compare(why.attach(context.WithoutCancel(ctx)), server) && onlyTwo {
					next, ok := c.nextToCompare(&tried)
					if !ok {
						return
					}
					server, why.needed = c.servers[next], true
				}
			})
		}
	}
	time.AfterFunc(firstCompareWait, func() {
		l.verifying.Lock() // the pages that came in time are checked first, however long that takes
		defer l.verifying.Unlock()
		end()
	})
	go func() {
		asking.Wait()
		end()
	}()
}

// nextToCompare returns a server in place of one that has failed, while the first answers are still held back.
func (c *Client) nextToCompare(tried *[]int) (server int, ok bool) {
	c.lineage.mu.Lock()
	defer c.lineage.mu.Unlock()
	select {
	case <-c.lineage.first:
		return 0, false
	default:
	}
	server, ok = c.feed.pick(*tried, false)
	*tried = append(*tried, server)
	return server, ok
}

// trustsRecent reports whether the user has named a committee that began lately.
func (c *Client) trustsRecent() bool {
	number, _ := c.lineage.trustedIn(c.chain)
	return c.lineage.trusted != nil && c.now().Sub(c.Due(c.chain.Committees()[number].FirstRound)) < recentFor
}

func (c *Client) compare(ctx context.Context, server string) (heard bool) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	if c.learn(ctx, server, c.chain, false) == nil {
		return true
	}
	c.lineage.mu.Lock()
	defer c.lineage.mu.Unlock()
	if again := c.now().Add(compareAgain); again.Before(c.lineage.compareAt) {
		c.lineage.compareAt = again
	}
	return false
}

// verdict says whether a verified answer may be returned. A client's first answers wait for its first comparison.
func (l *lineage) verdict(ctx context.Context) error {
	l.mu.Lock()
	latest := l.latest
	l.mu.Unlock()
	select {
	case <-latest:
		return l.conflict()
	case <-ctx.Done():
		return ctx.Err()
	}
}
