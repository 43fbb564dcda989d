// Package resume checks whether a member that has lost its signing record, or the block that it
// voted for, may vote again by its operator's choice. No check can prove that this is safe. They
// catch the mistakes that can be seen: above all, a height that has passed.
package resume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/host"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	pickupTimeout = 15 * time.Second
	newsDelay     = 2 * time.Second // for the member's next heartbeat, and a mirror's copy of a view
)

// ErrRefused marks a check that was made and failed, unlike one that could not be made.
var ErrRefused = errors.New("not resuming")

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, args...))
}

// A Request asks for one member to resume.
type Request struct {
	Keys   string // the member's folder of keys
	Height uint64
	// GiveUp abandons the block that was being voted on at that height. The member's record may be sound.
	GiveUp bool
	// Servers begin with the running member's own API.
	Servers []*upstream.Server
	// IgnoreClaims skips the checks that rest on what other members say of themselves.
	// Otherwise colluders could prevent every resume, and so end the chain.
	IgnoreClaims bool
	// RiskFork accepts a resume that has a [Findings.ForkWarning]. Otherwise too many lost records would end the chain.
	RiskFork bool
	// LastRound is the newest round that any reader ever got, as the operator has found out. Nil is refused.
	LastRound *uint64
	// LastSealed is likewise the last round that any reader's seal or stamp covers. It may be a lookahead later.
	LastSealed *uint64
	// ReadersLineage extends a chain by the handovers that a reader has shown. It is nil if none has.
	ReadersLineage func(*spec.Chain) error
}

// Findings are what a request's checks showed.
type Findings struct {
	Seat   *keyfolder.Seat // in the committee that decides the height
	Needed int             // resumes, this one included; 0 if claims were ignored, or a block is given up
	// NextCue is when the next height could begin. A resume is safe only if the member never took part there.
	NextCue time.Time
	Absent  []string // members that may hold the height unseen
	Mirrors int      // among the servers
	// ForkWarning is set if this resume, with those that have been made and are still needed, is enough for a fork,
	// or if the member has resumed at a neighbouring height.
	ForkWarning string
}

// Do checks a request, and then writes the member's record, or asks it to give up. Findings from before are
// not enough, since the height may have been certified while the operator read them.
func (r Request) Do(ctx context.Context) (Findings, error) {
	found, err := r.Check(ctx)
	if err != nil {
		return found, err
	}
	if err := durable.Replace(r.notePath(r.Height), nil, 0o644); err != nil {
		return found, err
	}
	if r.GiveUp {
		return found, heightdir.Beside(r.Keys).AskToGiveUp(r.Height)
	}
	return found, signstate.Resume(keyfolder.RecordPath(found.Seat.Folder), r.Height)
}

// AwaitPickup returns once the member goes by its new record, and has had time to tell
// the others. A resume that follows this one then counts it.
func (r Request) AwaitPickup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pickupTimeout)
	defer cancel()
	heights := heightdir.Beside(r.Keys)
	for poll := time.Tick(200 * time.Millisecond); ctx.Err() == nil; <-poll {
		if waits, err := heights.IsAskedToGiveUp(r.Height); r.GiveUp && (waits || err != nil) {
			continue
		}
		view, err := r.Servers[0].Status(ctx)
		hasRecord := func(m status.Member) bool {
			return m.Name == view.ViewOf && m.Says != nil && m.Says.HasRecord &&
				(!r.GiveUp || m.Says.Resumed || m.Says.Certified >= r.Height)
		}
		if err == nil && slices.ContainsFunc(view.Members, hasRecord) {
			time.Sleep(newsDelay)
			return nil
		}
	}
	return fmt.Errorf("the resume is written, but the member has not picked it up in %v; "+
		"read its log, and see that it runs with --keys %s", pickupTimeout, r.Keys)
}

// Check changes nothing.
func (r Request) Check(ctx context.Context) (found Findings, err error) {
	// No server's emptiness shows that a chain has not begun, and one that has not has nothing to lose.
	if r.Height == 1 {
		return found, refuse("members that have lost all their data wait at height 1 too, and would make every round " +
			"a second time; run tallyglass restore, or hold a new ceremony if no server has a block of this chain")
	}
	found, err = r.askOwnMember(ctx)
	if err != nil {
		return found, err
	}
	if err := r.checkWork(); err != nil {
		return found, err
	}
	for _, server := range r.Servers {
		if err := r.checkHoldings(ctx, server, found.Seat.Committee.Chain()); err != nil {
			return found, err
		}
	}
	for _, server := range r.Servers[1:] {
		view, err := server.Status(ctx)
		if err != nil {
			return found, fmt.Errorf("asking %s: %w; leave out a server that does not answer", server.URL, err)
		}
		if err := r.checkClaims(view); err != nil {
			return found, err
		}
		if view.Relays > 0 {
			found.Mirrors++
		}
	}
	if err := r.checkReadersLineage(found.Seat.Committee.Chain()); err != nil {
		return found, err
	}
	if err := r.checkNotice(ctx, found.Seat.Committee.Chain()); err != nil {
		return found, err
	}
	if err := r.checkPublished(found.Seat.Committee.Chain()); err != nil {
		return found, err
	}
	warning, err := r.warnOfNeighbours()
	found.ForkWarning = strings.TrimSpace(found.ForkWarning + " " + warning)
	if found.ForkWarning != "" && !r.RiskFork {
		return found, refuse("%s Only if the operators together prefer that risk to the end of the chain, add --risk-fork",
			found.ForkWarning)
	}
	return found, err
}

// checkReadersLineage catches a handover that only readers still hold. They get it a lookahead before they need its
// seal, so their numbers do not show it. It must fit on the servers' lineage, which retired keys cannot make it do.
func (r Request) checkReadersLineage(chain *spec.Chain) error {
	if r.ReadersLineage == nil {
		return nil
	}
	failure := r.ReadersLineage(chain)
	if err := r.checkLineage("a reader", chain); err != nil { // the handovers before a false one count
		return err
	}
	if failure != nil {
		return fmt.Errorf("%w; that lineage proves nothing, so give another reader's, or none", failure)
	}
	return nil
}

// checkNotice catches a handover of the height that a new block would not repeat, since the block before gave no
// notice of it. It is of a release without notices, or the member holds a block before it that was replaced.
func (r Request) checkNotice(ctx context.Context, chain *spec.Chain) error {
	if chain.HandoverHeight() != r.Height {
		return nil
	}
	records, err := r.Servers[0].Claims(ctx, chain, r.Height-1, 1)
	if err != nil {
		return fmt.Errorf("asking %s: %w", r.Servers[0].URL, err)
	}
	if !records[0].Announces(chain.Newest().Handover()) {
		return refuse("the block at height %d has a handover of which this member's newest block gave no notice, so no "+
			"other can take its place; find a server that holds it, and run tallyglass restore", r.Height)
	}
	return nil
}

// checkPublished catches members that have all gone back to old folders, and so look just like a beacon that has
// halted. No server can tell, since one that has run all along may have been cut off. Only the readers can.
func (r Request) checkPublished(chain *spec.Chain) error {
	sealed := chain.RoundsThrough(r.Height - 2) // the block before the height is sealed only by the height's own
	if r.LastRound != nil && *r.LastRound > sealed {
		return refuse("round %d was published, so height %d is certified, and its rounds would be made a second "+
			"time; find a server that holds that round, and run tallyglass restore", *r.LastRound, r.Height)
	}
	if r.LastSealed != nil && *r.LastSealed > sealed {
		return refuse("round %d was sealed, so height %d is certified, and its block would be replaced, with its draws; "+
			"find a server that holds that block, and run tallyglass restore", *r.LastSealed, r.Height)
	}
	if r.LastRound == nil || r.LastSealed == nil {
		return refuse("no server can show that height %d was never certified, since it may be on an old folder, or have "+
			"been cut off; ask the readers for the newest round that any of them ever got, and for the last round that "+
			"any of their seals or stamps covers, and give those as --last-round and --last-sealed", r.Height)
	}
	return nil
}

func (r Request) checkRecord(seat *keyfolder.Seat) error {
	held, err := signstate.Load(keyfolder.RecordPath(seat.Folder))
	switch {
	case err == nil && r.GiveUp && held.HasPassed(r.Height):
		return refuse("this member's signing record shows that it has been past height %d, so that is certified; "+
			"restore its data from a mirror", r.Height)
	case err == nil && r.GiveUp && held.Resumed == r.Height-1:
		return refuse("this member was resumed at height %d, so giving up the next block could seal two blocks there; "+
			"see \"Members hold two blocks of one height\" in the runbook", held.Resumed)
	case err == nil && !r.GiveUp && held.Resumed == r.Height:
		return refuse("this member has resumed at height %d already", r.Height)
	case err == nil && !r.GiveUp:
		return refuse("this member has a sound signing record, so it needs no resume; leave the record as it is")
	case err != nil && !signstate.Lost(err):
		return err
	case host.OwnedByAnother(r.Keys):
		return fmt.Errorf("%s belongs to another user, who could not read the new record; run this as that user", r.Keys)
	}
	return nil
}

// checkWork catches a member whose data is older than what it keeps beside its keys.
func (r Request) checkWork() error {
	heights, err := heightdir.Beside(r.Keys).Heights()
	if err != nil {
		return err
	}
	if len(heights) > 0 && slices.Max(heights) > r.Height {
		return refuse("this member has worked on height %d, so height %d is certified; restore its data from a mirror",
			slices.Max(heights), r.Height)
	}
	return nil
}

func (r Request) askOwnMember(ctx context.Context) (Findings, error) {
	own := r.Servers[0]
	view, err := own.Status(ctx)
	if err != nil {
		return Findings{}, fmt.Errorf("asking %s: %w; start the member, and give its API as the first --url", own.URL, err)
	}
	chain, err := own.Chain(ctx, view.Chain)
	if err != nil {
		return Findings{}, fmt.Errorf("asking %s: %w", own.URL, err)
	}
	if err := keyfolder.LoadLineage(r.Keys, chain); err != nil {
		return Findings{}, err
	}
	if err := r.checkLineage("this member", chain); err != nil {
		return Findings{}, err
	}
	seat, err := keyfolder.FindSeat(r.Keys, chain.CommitteeOfHeight(r.Height))
	if err != nil {
		return Findings{}, err
	}
	if seat == nil {
		return Findings{}, refuse("the keys in %s have no seat at height %d; check --keys and --url", r.Keys, r.Height)
	}
	self := slices.IndexFunc(view.Members, func(m status.Member) bool { return m.Name == seat.Name() })
	if self < 0 || view.Relays > 0 || view.ViewOf != seat.Name() {
		return Findings{}, fmt.Errorf("%s is not the member whose keys are in %s; give that one's API as the first --url",
			own.URL, r.Keys)
	}
	if err := r.checkRecord(seat); err != nil {
		return Findings{}, err
	}
	says := view.Members[self].Says
	if says == nil {
		return Findings{}, fmt.Errorf("%w answer: %s says nothing of itself", spec.ErrMalformed, own.URL)
	}
	// A record that cannot be read may still be in use. A resumed one in its place would forget its votes.
	if says.HasRecord && !r.GiveUp {
		return Findings{}, refuse("this member still has its signing record in memory, and writes it again with its " +
			"next vote; leave it running, and check its disk")
	}
	if says.Certified+1 != r.Height {
		return Findings{}, refuse("this member waits at height %d, and not at %d; see tallyglass status",
			says.Certified+1, r.Height)
	}
	found := Findings{Seat: seat, Absent: view.Absent()}
	found.NextCue = schedule.OfCommittee(chain.CommitteeOfHeight(r.Height + 1)).Start(r.Height + 1)
	if resume := view.Agreement.Resume; resume != nil && !r.IgnoreClaims && !r.GiveUp {
		found.Needed = resume.Needed
	}
	if !r.GiveUp { // which takes a whole quorum
		found.ForkWarning = view.ForkWarning(max(1, found.Needed))
	}
	return found, r.checkClaims(view)
}

// checkHoldings asks what a server has itself, which for a mirror may be more than any member has.
func (r Request) checkHoldings(ctx context.Context, server *upstream.Server, chain *spec.Chain) error {
	certified, err := server.Newest(ctx, chain, history.Blocks)
	if err != nil {
		return fmt.Errorf("asking %s: %w; leave out a server that does not answer", server.URL, err)
	}
	if certified >= r.Height {
		return refuse("%s says that height %d is certified; if the members do not fetch it, run tallyglass restore",
			server.URL, r.Height)
	}
	if err := server.Lineage(ctx, chain, chain.ExtendBy); err != nil {
		return fmt.Errorf("asking %s: %w; leave out a server that does not answer", server.URL, err)
	}
	return r.checkLineage(server.URL, chain)
}

// checkLineage catches a handover that has outlived its block. Members that know it make no new block
// at its height unless they give the old one up. Below that height every block is sealed.
func (r Request) checkLineage(holder string, chain *spec.Chain) error {
	const proof = "%s holds a handover which proves that height %d is certified; find a server that holds that " +
		"block, and run tallyglass restore"
	switch height := chain.HandoverHeight(); {
	case height > r.Height:
		return refuse(proof, holder, height)
	case height == r.Height && !r.GiveUp:
		return refuse(proof+"; if none does, see --give-up", holder, height)
	}
	return nil
}

func (r Request) checkClaims(view status.Report) error {
	if r.IgnoreClaims {
		return nil
	}
	for _, m := range view.Members {
		if m.Says != nil && m.Says.Certified >= r.Height {
			return refuse("%s says that height %d is certified; if its block does not come in a minute, "+
				"see --ignore-claims", m.Name, m.Says.Certified)
		}
	}
	switch a := view.Agreement; {
	case a.Height != r.Height:
		return refuse("%s sees the members wait at height %d, and not at %d", view.ViewOf, a.Height, r.Height)
	case r.GiveUp && !a.Alarming():
		return refuse("as %s sees it, agreement has not stopped; see tallyglass status", view.ViewOf)
	case !r.GiveUp && a.Resume == nil:
		return refuse("as %s sees it, no more members need to resume, or that would not help; see tallyglass status",
			view.ViewOf)
	}
	return nil
}
