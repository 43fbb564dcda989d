//go:build linux

package main

import (
	"fmt"
	"slices"
)

// relaysOf has the relays that each class of user depends on.
var relaysOf = map[string][]string{"relay": {"0"}, "relayed": {"0", "1"}}

// relays judges a relay that comes back: it is soon on time, and until then denies nothing that was public.
func (j *judge) relays() {
	for _, e := range j.events {
		declined := e.code == "0" || e.code == "503"
		switch {
		case e.kind == "relay-back":
			limit := int64(roundLimit)
			if e.who == 1 && j.step(e.sent) == "relays-restart" {
				limit += setUpTrips * relayTrip
			}
			j.within(failoverPromise, limit, e, e.sent, "it was on time")
		case e.kind == "relay-round" && !declined:
			j.expect(90, e.code != "false", e, "it does not verify")
			j.expect(failoverPromise, e.round >= e.num, e, fmt.Sprint("round ", e.num, " was out"))
		case e.kind == "relay-draw" && !declined && e.code != "429":
			j.expect(failoverPromise, e.code == "ok", e, "that draw was confirmed")
		}
	}
}

// badRelays reports whether any of a user's relays had a fault in a stretch.
// If all had, it also returns when the first was well again.
func (j *judge) badRelays(user event, from, to int64) (some bool, back int64) {
	var ends []int64
	for _, relay := range relaysOf[user.code] {
		spans := j.spans["relay-down"]
		if i := slices.IndexFunc(spans, func(s stretch) bool { return s.note == relay && s.meets(from, to) }); i >= 0 {
			ends = append(ends, spans[i].to)
		}
	}
	if len(ends) > 0 && len(ends) == len(relaysOf[user.code]) {
		back = slices.Min(ends)
	}
	return len(ends) > 0, back
}
