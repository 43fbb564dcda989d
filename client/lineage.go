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
	compareAgain = time.Minute // is about how long it is before a server that gave no lineage, or no total, is asked again
	// pageWait is how long a slow server may hold answers up, for each page of the lineage.
	// What it says later still counts.
	pageWait       = 2 * hedge
	compareTimeout = 2 * timeout
	// newsLimit is how long a server may go on with pages of handovers that the client has already.
	newsLimit = 2 * timeout
)

// lineage is a client's watch over the changes of committee.
type lineage struct {
	trusted *beacon.Hash // a committee that the true lineage holds
	// verifying has one place, which servers' pages get in the order in which they came.
	// So only the first pays for decoding the keys.
	verifying chan struct{}

	first chan struct{} // is closed once answers need not wait for the first comparison

	mu        sync.Mutex
	compareAt time.Time     // it is zero until the first comparison begins
	latest    chan struct{} // is like first, for the last comparison that answers must wait for
	missed    []string      // the servers that have failed to give their lineage, and are not being asked
	againAt   time.Time     // when they are asked again
	err       error         // the conflict
	stopped   chan struct{} // is closed when err is set
}

func newLineage() *lineage {
	first := make(chan struct{})
	return &lineage{verifying: make(chan struct{}, 1), first: first, latest: first, stopped: make(chan struct{})}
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
	if isClosed(l.stopped) {
		return l.err
	}
	return nil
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
	_, err := c.learnWhole(ctx, server, chain, changes)
	return err
}

// learnWhole is learn, and reports whether the server named a total. One that names none may lack handovers.
func (c *Client) learnWhole(
	ctx context.Context, server string, chain *beacon.Chain, changes bool,
) (whole bool, err error) {
	known, query := chain.Committees(), ""
	from := len(known) - 1
	if changes {
		query = "&changes=true"
		if brief := slices.IndexFunc(known, func(c beacon.Committee) bool { return c.Members == nil }); brief >= 0 {
			from = brief
		}
	}
	newsAt := time.Now()
	err = spec.ReadLineage(uint64(max(1, from)), func(from uint64) ([]byte, error) {
		whole = false // only the last page counts, and an empty one without a total is not passed on
		if time.Since(newsAt) > newsLimit {
			return nil, unavailable(errors.New("its pages teach nothing"))
		}
		return c.fetch(ctx, server, fmt.Sprintf("/v1/lineage?from=%d%s", from, query), spec.MaxLineageSize)
	}, func(l *spec.Lineage) error {
		whole = l.Total != spec.UnknownTotal
		c.lineage.verifying <- struct{}{}
		defer func() { <-c.lineage.verifying }()
		before := chain.Committees()
		err := chain.VerifyLineage(newsIn(l, before).JSON())
		if knowledge(chain.Committees()) > knowledge(before) {
			newsAt = time.Now()
		}
		// This keeps its place meanwhile, so that no answer is let go between the check and its verdict.
		if conflict, ok := errors.AsType[*spec.ConflictError](err); ok {
			if trusted, reached := c.lineage.trustedIn(chain); !reached || conflict.Committee < trusted {
				return errLacksTrusted
			}
			c.lineage.stop(&ServerError{redacted(server), err})
		}
		return err
	})
	if err != nil {
		return false, fmt.Errorf("the lineage: %w", err)
	}
	return whole, nil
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
// No server can prove that it has left no handover out, so each call hears them all, for up to 10 s.
func (c *Client) Committees(ctx context.Context) ([]beacon.Committee, error) {
	c.lineage.mu.Lock()
	heardAll := c.compareAll(false)
	c.lineage.mu.Unlock()
	select {
	case <-heardAll:
	case <-ctx.Done(): // which ask reports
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

// compareIfDue begins a comparison of all servers' lineages, if it is time for one. Only a call does
// this, so an unused client sends nothing. staying says that the client is about to open streams.
func (c *Client) compareIfDue(staying bool) {
	l := c.lineage
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.chain != nil && overdue(l.compareAt, c.now()) >= 0 {
		c.compareAll(staying)
	} else if len(l.missed) > 0 && overdue(l.againAt, c.now()) >= 0 {
		c.compareMissed()
	}
}

// compareMissed asks again the servers that gave no lineage. The caller holds the lineage's lock.
func (c *Client) compareMissed() {
	l, compared := c.lineage, make(chan struct{})
	// A client that was idle would have asked long ago, so it answers nothing until it has.
	if overdue(l.againAt, c.now()) > time.Minute {
		l.latest = compared
	}
	var asking sync.WaitGroup
	for _, server := range l.missed {
		asking.Go(func() { c.compare(purpose{oneOff: true}.attach(context.Background()), server) })
	}
	l.missed = nil
	c.closeWhenHeard(&asking, compared)
}

// overdue returns how long ago something fell due. It reads both of the machine's
// clocks, since one stands still while the machine sleeps, and the other can be set back.
func overdue(due, now time.Time) time.Duration {
	return max(now.Sub(due), now.Round(0).Sub(due))
}

// compareAll asks every server for its lineage in the background. The channel is closed
// when all have answered or failed. The caller holds the lineage's lock.
func (c *Client) compareAll(staying bool) (heardAll <-chan struct{}) {
	l, now, compared := c.lineage, c.now(), make(chan struct{})
	var settled <-chan struct{}
	if l.compareAt.IsZero() {
		compared = l.first
		if staying { // from then on, its streams ask, and need the connections
			settled = l.first
		}
	}
	// A client that has followed the beacon all along has missed no handover, so its rounds are not held up.
	if !c.feed.streaming() || overdue(l.compareAt, now) > time.Minute {
		l.latest = compared
	}
	l.compareAt, l.missed = now.Add(compareEvery), nil
	first, _ := c.feed.pick(nil, false)
	second, _ := c.feed.pick([]int{first}, false)
	var asking sync.WaitGroup
	for i, server := range c.servers {
		why := purpose{oneOff: true}
		if i == first || i == second { // the client will use these connections again
			why = purpose{needed: fromTheStart(), settled: settled}
		}
		asking.Go(func() { c.compare(why.attach(context.Background()), server) })
	}
	return c.closeWhenHeard(&asking, compared)
}

// closeWhenHeard closes compared once the prompt servers have been heard, and its result once all have.
func (c *Client) closeWhenHeard(asking *sync.WaitGroup, compared chan struct{}) (heardAll <-chan struct{}) {
	done := make(chan struct{})
	go func() {
		asking.Wait()
		close(done)
	}()
	go func() {
		c.awaitPromptServers(done)
		close(compared)
	}()
	return done
}

// awaitPromptServers returns once every server that is prompt has had its lineage checked. Only pages
// that have been proved make that time longer, so a server that holds no key cannot draw it out.
func (c *Client) awaitPromptServers(heardAll <-chan struct{}) {
	const fullPage = spec.MaxLineageSize / 4 // the JSON of a page is at least this long, unless it is the last
	for waited := 0; waited == 0 || waited <= len(c.chain.Lineage())/fullPage; waited++ {
		over := make(chan struct{})
		timer := afterListening(pageWait, func() { close(over) })
		select {
		case <-heardAll:
			timer.stop()
			return
		case <-over:
		}
		// The pages that came in time are checked first, however long a forger's makes that take.
		c.lineage.verifying <- struct{}{}
		<-c.lineage.verifying
	}
}

func (c *Client) compare(ctx context.Context, server string) {
	attempt, cancel := context.WithCancel(ctx)
	defer cancel()
	began, timer := time.Now(), afterListening(compareTimeout, cancel)
	whole, _ := c.learnWhole(attempt, server, c.chain, false)
	listened := timer.stop()
	if whole {
		return
	} else if listened < timeout/2 && time.Since(began) >= timeout {
		c.compare(ctx, server) // this process was paused, which the transport counts against a handshake
		return
	}
	l := c.lineage
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.missed) == 0 {
		l.againAt = c.now().Add(between(compareAgain/2, compareAgain*3/2)) // so that a crowd does not come all at once
	}
	if !slices.Contains(l.missed, server) {
		l.missed = append(l.missed, server)
	}
}

// verdict says whether a verified answer may be returned, once the lineages have been compared.
// Every answer passes through it.
func (c *Client) verdict(ctx context.Context) error {
	c.compareIfDue(false) // the call may have begun before the machine slept
	c.lineage.mu.Lock()
	latest := c.lineage.latest
	c.lineage.mu.Unlock()
	select {
	case <-latest:
		return c.lineage.conflict()
	case <-ctx.Done():
		return ctx.Err()
	}
}
