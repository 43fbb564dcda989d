//go:build linux

package main

import (
	"cmp"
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
