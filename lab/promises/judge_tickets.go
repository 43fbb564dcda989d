//go:build linux

package main

import (
	"cmp"
	"slices"
	"strings"
)

// tickets judges the offices: each ticket that they sold is registered, and has one result, from a secret round.
func (j *judge) tickets() {
	sold, results, collected := map[string]event{}, map[string]event{}, map[string]bool{}
	salesEnd := 15_000 + 3*j.chain.Period().Milliseconds()
	for _, e := range j.events {
		if !strings.HasPrefix(e.kind, "ticket") || e.code == "pending" {
			continue
		}
		j.expect(officePromise, e.code == "ok", e, "")
		switch code := e.note; {
		case e.code != "ok":
		case e.kind == "ticket":
			j.expect(83, sold[code].kind == "", e, "that code was sold before")
			sold[code] = e
			for _, s := range j.spans["halt"] {
				j.expect(officePromise, e.sent < s.from+salesEnd || e.got > s.to, e, "it was sold long into a halt")
			}
		case e.kind == "ticket-prove":
			collected[code] = true
		}
		if e.value != 0 {
			first := cmp.Or(results[e.note], e)
			results[e.note] = first
			j.expect(83, e.num == first.num && e.value == first.value, e, "it has had another round or result")
			j.expect(83, cmp.Or(j.anywhere[e.num], never) > int64(e.bytes), e, "its round was public as it closed")
		}
	}
	for code, e := range sold {
		if j.played[receiptsStep] {
			j.expect(officePromise, collected[code], e, "in the end its office could not prove it")
		}
	}
}

// postmarks judges the studios. An order has one ticket, soon, and that has one result, from a round that was secret
// when the ticket closed and whenever its buyer accepted it.
func (j *judge) postmarks() {
	sold, owners, results, repeated := map[string]event{}, map[uint64]string{}, map[string]uint64{}, map[string]bool{}
	for _, e := range j.events {
		if !strings.HasPrefix(e.kind, "order") {
			continue
		}
		public := cmp.Or(j.anywhere[e.num], never)
		switch e.kind {
		case "order", "order-again":
			if j.expect(orderPromise, e.code == "ok", e, ""); e.code != "ok" {
				continue
			}
			sold[e.note], owners[e.value] = cmp.Or(sold[e.note], e), cmp.Or(owners[e.value], e.note)
			repeated[e.note] = e.kind == "order-again"
			j.expect(orderPromise, e.value == sold[e.note].value, e, "it has had another ticket")
			j.expect(orderPromise, owners[e.value] == e.note, e, "another order has had that ticket")
			j.expect(postmarkPromise, public > int64(e.bytes), e, "its round was public as it closed")
			if e.kind == "order" && j.owesPostmarks(e.sent, min(e.got, e.sent+saleLimit)) {
				j.within(promptPromise, saleLimit, e, e.sent, "it came")
			}
		case "order-accepted":
			j.expect(postmarkPromise, public > e.got, e, "its round was public")
		case "order-result":
			if j.expect(postmarkPromise, e.code == "ok", e, ""); e.code == "ok" {
				results[e.note] = cmp.Or(results[e.note], e.value)
				j.expect(postmarkPromise, e.value == results[e.note], e, "it has had another result")
			}
		case "order-audit":
			j.expect(orderPromise, e.num == 0, e, "")
		}
	}
	for order, e := range sold {
		if j.played[postmarksStep] {
			j.expect(orderPromise, repeated[order], e, "it was not given again after the crash")
			j.expect(postmarkPromise, results[order] != 0, e, "it never had a result")
		}
	}
}

// owesPostmarks reports whether P85d applies: the studio, its mirrors and their members are sound, and a quorum has
// been running this release for 5 s.
func (j *judge) owesPostmarks(from, to int64) bool {
	from -= roundLimit
	bad, _ := j.badMirrors(from, to)
	return bad == 0 && !j.during("beyond", from, to) && !j.during("studio-down", from, to) &&
		!strings.HasPrefix(j.step(from), "upgrade") && !strings.HasPrefix(j.step(to), "upgrade") &&
		!slices.ContainsFunc(j.Followed, func(member int) bool { return j.isBad(member, from, to) })
}
