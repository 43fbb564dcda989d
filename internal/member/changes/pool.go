package changes

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/background"
)

// A pool holds the requests that the next handover could carry out: one renewal for each seat, and every motion,
// since one that must wait may not keep out the one that would mend matters. Motions are few, because each
// needs a quorum of the operators. The pool is safe for concurrent use, and reading never waits for a check.
type pool struct {
	checking  sync.Mutex // held to change anything
	committee *spec.Committee
	height    uint64

	mu       sync.Mutex
	requests []spec.Changes // each is one request; the oldest first, so that none can be crowded out
}

func (p *pool) all() []spec.Changes {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.requests
}

func (p *pool) replace(requests []spec.Changes) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests = requests
}

// moveTo drops what a block at a height could not carry out.
func (p *pool) moveTo(c *spec.Committee, height uint64) {
	p.checking.Lock()
	defer p.checking.Unlock()
	if p.committee == c && p.height == height {
		return
	}
	p.committee, p.height = c, height
	p.replace(slices.DeleteFunc(slices.Clone(p.all()), func(r spec.Changes) bool { return check(c, height, r) != nil }))
}

// add keeps a request if it is valid and new, and returns it as a block would hold it, or else
// nothing. That leaves out any approvals with which a stranger has padded a motion.
func (p *pool) add(r spec.Changes) spec.Changes {
	p.checking.Lock()
	defer p.checking.Unlock()
	requests := slices.Clone(p.all())
	rival := slices.IndexFunc(requests, func(held spec.Changes) bool { return areRivals(held, r) })
	if rival >= 0 && !outranks(r, requests[rival]) {
		return spec.Changes{} // it could gain nothing, so it is not even checked
	}
	// New keys take milliseconds each, and dozens come together, to all members at once.
	if background.Each(1, func(int) error { return check(p.committee, p.height, r) }) != nil {
		return spec.Changes{}
	}
	if r.Motion != nil {
		r = p.committee.Select(p.height, []*spec.Motion{r.Motion}, nil)
	}
	r, _ = spec.ParseChanges(r.Bytes()) // which lets go of the message that it came in
	if rival >= 0 {
		requests[rival] = r
	} else {
		requests = append(requests, r)
	}
	p.replace(requests)
	return r
}

// seatOf returns the name that a renewal is for, or "" for a motion.
func seatOf(r spec.Changes) string {
	if r.Motion != nil {
		return ""
	}
	return r.Renewals[0].Member.Name
}

// areRivals reports whether two requests renew one seat, or are one motion.
func areRivals(a, b spec.Changes) bool {
	if a.Motion != nil && b.Motion != nil {
		return a.Motion.ID() == b.Motion.ID()
	}
	return seatOf(a) == seatOf(b)
}

func outranks(r, held spec.Changes) bool {
	return r.Motion == nil && held.Motion == nil && r.Renewals[0].Member.Version.Above(held.Renewals[0].Member.Version)
}

// isAmong reports whether some changes hold a request.
func isAmong(r, all spec.Changes) bool {
	if r.Motion != nil {
		return all.Motion != nil && all.Motion.ID() == r.Motion.ID()
	}
	same := func(other spec.Renewal) bool { return bytes.Equal(other.Signature, r.Renewals[0].Signature) }
	return slices.ContainsFunc(all.Renewals, same)
}

// parseRequest takes only one request at a time.
func parseRequest(data []byte) (r spec.Changes, ok bool) {
	r, err := spec.ParseChanges(data)
	return r, err == nil && !r.Empty() && len(r.Renewals) <= 1 && (r.Motion == nil || len(r.Renewals) == 0)
}

func check(c *spec.Committee, height uint64, r spec.Changes) error {
	if r.Motion != nil {
		return c.CheckMotion(height, r.Motion)
	}
	return c.CheckRenewal(height, r.Renewals[0])
}

// settled reports whether a request, or a later one in its place, is in force.
func settled(c *spec.Committee, r spec.Changes) bool {
	if r.Motion != nil {
		return r.Motion.Number <= c.Motions
	}
	member, seated := c.Find(seatOf(r))
	return seated && !r.Renewals[0].Member.Version.Above(c.Members[member].Version)
}

// wasCarried reports whether a renewal's keys have had their seat in this committee or an earlier one.
func wasCarried(c *spec.Committee, r spec.Renewal) bool {
	for ; c != nil; c = c.Previous() {
		member, seated := c.Find(r.Member.Name)
		if seated && c.Members[member].Version == r.Member.Version && c.Members[member].ID(r.Chain) == r.Member.ID(r.Chain) {
			return true
		}
	}
	return false
}

func describe(r spec.Changes) string {
	if r.Motion != nil {
		return fmt.Sprintf("motion %d", r.Motion.Number)
	}
	name := strings.Trim(fmt.Sprintf("%+q", seatOf(r)), `"`)
	return fmt.Sprintf("renewal of %s to version %v", name, r.Renewals[0].Member.Version)
}
