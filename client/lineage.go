package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// newsLimit is how long a server may go on with pages of handovers that the client has already.
const newsLimit = 2 * timeout

// lineage is a client's watch over the changes of committee.
type lineage struct {
	trusted *beacon.Hash // a committee that the true lineage holds
	given   uint64       // the newest handover that the client has from its caller, and not on a server's word alone
	kept    *kept        // or nil
	// verifying has one place, which servers' pages get in the order in which they came.
	// So only the first pays for decoding the keys.
	verifying chan struct{}

	once    sync.Once
	err     error         // the conflict
	stopped chan struct{} // is closed when err is set
}

func newLineage() *lineage {
	return &lineage{verifying: make(chan struct{}, 1), stopped: make(chan struct{})}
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
	l.once.Do(func() {
		l.err = err
		close(l.stopped)
	})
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
	known := chain.Committees()
	from := len(known) - 1
	if brief := slices.IndexFunc(known, func(c beacon.Committee) bool { return c.Members == nil }); changes && brief >= 0 {
		from = brief
	}
	read, err := c.learnFrom(ctx, server, chain, asking{from: uint64(from), changes: changes})
	return read.total != spec.UnknownTotal && err == nil, err
}

// learnEnough is learn for an answer that needs more lineage. If it succeeds and that does not suffice, the server has
// named a total, and so has lied. One that names none may be behind, and is asked again, since one URL may stand for
// several mirrors that answer in turn.
func (c *Client) learnEnough(
	ctx context.Context, server string, chain *beacon.Chain, changes bool, suffices func() bool,
) error {
	const turns = 3
	for range turns {
		whole, err := c.learnWhole(ctx, server, chain, changes)
		if err != nil || suffices() || whole {
			return err
		}
	}
	return errNoTotal
}

// An asking says what is wanted of a server's lineage.
type asking struct {
	from    uint64 // the first handover's number
	changes bool
	heights []uint64 // whose pins are wanted
	// onPage, if set, is called when a page has come. Its result is called when that has been checked,
	// with the numbers of its handovers if they have passed, and more are to follow.
	onPage func() (checked func(first, last uint64))
}

func (a asking) path() string {
	path := fmt.Sprint("/v1/lineage?from=", a.from)
	if a.changes {
		path += "&changes=true"
	}
	if len(a.heights) > 0 {
		path += "&heights=" + strings.ReplaceAll(strings.Trim(fmt.Sprint(a.heights), "[]"), " ", ",")
	}
	return path
}

// A reading is what one server has shown of its lineage.
type reading struct {
	through uint64 // the number of its last handover that has passed the checks
	total   uint64
	pins    []spec.Hex
}

// learnFrom takes a server's handovers from some number on.
func (c *Client) learnFrom(
	ctx context.Context, server string, chain *beacon.Chain, a asking,
) (read reading, err error) {
	newsAt, wantsPins := time.Now(), len(a.heights) > 0
	pages := pager{client: c, server: server}
	err = spec.ReadLineage(max(1, a.from), func(first uint64) ([]byte, error) {
		a.from, read.total = first, spec.UnknownTotal // only the last page counts, and an empty one may not be passed on
		if time.Since(newsAt) > newsLimit {
			return nil, unavailable(errors.New("its pages teach nothing"))
		}
		heights := a.heights
		body, err := pages.fetch(ctx, a)
		a.heights = nil
		if len(heights) > 0 && errors.Is(err, errBadRequest) { // a mirror that has no pins can still show a handover
			return pages.fetch(ctx, a)
		} else if len(heights) > 0 && err == nil {
			if page, err := spec.ParseLineage(body); err == nil {
				read.pins = page.Pins
			}
		}
		return body, err
	}, func(l *spec.Lineage) (err error) {
		if wantsPins || len(l.Pins) == 0 { // an export gives a pin unasked, and is never up to date
			read.total = l.Total
		}
		if a.onPage != nil {
			checked := a.onPage()
			defer func() {
				if err != nil || read.through >= l.Total {
					checked(1, 0)
				} else {
					checked(a.from, read.through)
				}
			}()
		}
		c.lineage.verifying <- struct{}{}
		defer func() { <-c.lineage.verifying }()
		before := chain.Committees()
		err = chain.VerifyLineage(newsIn(l, before).JSON())
		if knowledge(chain.Committees()) > knowledge(before) {
			newsAt = time.Now()
		}
		if err == nil && len(l.Handovers) > 0 {
			read.through = a.from + uint64(len(l.Handovers)) - 1
			if read.through >= l.Total || l.Total == spec.UnknownTotal {
				c.lineage.keep(chain) // before any answer is let go, since the program may then end
			}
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
		return read, fmt.Errorf("the lineage: %w", err)
	}
	return read, nil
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
	reached := func() bool {
		_, ok := c.lineage.trustedIn(chain)
		return ok
	}
	if reached() {
		return nil
	}
	if err := c.learnEnough(ctx, server, chain, false, reached); err != nil {
		return err
	}
	if !reached() {
		return errLacksTrusted
	}
	return nil
}

// learnMembers fetches the names and other keys of a round's committee, if the client lacks them.
func (c *Client) learnMembers(ctx context.Context, server string, round uint64) error {
	lacking := func(c beacon.Committee) bool { return c.FirstRound <= round && c.Members == nil }
	known := func() bool { return !slices.ContainsFunc(c.chain.Committees(), lacking) }
	if known() {
		return nil
	}
	return c.learnEnough(ctx, server, c.chain, true, known)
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
// It fails with [ErrUnavailable] unless one of them says that it has caught up.
func (c *Client) Committees(ctx context.Context) ([]beacon.Committee, error) {
	c.hearAll(ctx) // if that ends, ask reports it
	return ask(ctx, c, query[[]beacon.Committee]{
		what: "the committees", path: fmt.Sprint("/v1/lineage?from=", len(c.chain.Committees())), limit: spec.MaxLineageSize,
		screen: func(ctx context.Context, server string, _ []byte) error {
			whole, err := c.learnWhole(ctx, server, c.chain, true)
			if err == nil && !whole {
				return errNoTotal
			}
			return err
		},
		verify: func([]byte) ([]beacon.Committee, error) {
			committees := c.chain.Committees()
			if committees[len(committees)-1].Members == nil {
				return nil, errLacksChanges
			}
			return committees, nil
		},
		release: func(ctx context.Context, _ []beacon.Committee) error {
			return c.verdict(ctx, subject{strict: c.strict})
		}})
}

// Lookahead returns [beacon.Chain.Lookahead], once the chain has the changes of all the committees that the client
// knows. Any server that holds those will do, so unlike [Client.Committees] it works while all are restarting.
func (c *Client) Lookahead(ctx context.Context) (time.Duration, error) {
	if err := c.verdict(ctx, subject{}); err != nil {
		return 0, fmt.Errorf("cannot get the changes of members: %w", err)
	}
	known := c.chain.Committees()
	if known[len(known)-1].Members != nil {
		return c.chain.Lookahead(), nil
	}
	return ask(ctx, c, query[time.Duration]{
		what: "the changes of members", path: fmt.Sprint("/v1/lineage?from=", len(known)), limit: spec.MaxLineageSize,
		screen: func(ctx context.Context, server string, _ []byte) error { return c.learn(ctx, server, c.chain, true) },
		verify: func([]byte) (time.Duration, error) {
			if c.chain.Committees()[len(known)-1].Members == nil {
				return 0, errLacksChanges
			}
			return c.chain.Lookahead(), nil
		}})
}

var errLacksChanges = unavailable(errors.New("it lacks the newest changes"))

// errNoTotal is the failure of a server that is catching up, and so may lack the newest handovers.
var errNoTotal = unavailable(errors.New("it does not know whether its lineage is complete"))
