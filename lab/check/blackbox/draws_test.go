package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"time"
)

func (f forger) answer(rd read) (answer drawAnswer) {
	if rd.Ask == askDraw && rd.Status == http.StatusOK {
		json.Unmarshal(f.Bodies[rd.Bodies[0]], &answer)
	}
	return answer
}

// lookUp returns the last look-up with a status, of one ID or else of any.
func (f forger) lookUp(id drawID, status string) *read {
	for i, rd := range slices.Backward(f.Reads) {
		if (id == "" || rd.ID == id) && f.answer(rd).Status == status {
			return &f.Reads[i]
		}
	}
	f.t.Fatalf("the record has no draw that is %s", status)
	return nil
}

// drawn returns the last look-up of a draw that has been held.
func (f forger) drawn() *read { return f.lookUp("", "drawn") }

// eachOf changes the requests of one kind for an ID.
func (f forger) eachOf(id drawID, ask string, change func(*read)) {
	for i, rd := range f.Reads {
		if rd.ID == id && rd.Ask == ask {
			change(&f.Reads[i])
		}
	}
}

// spoilStamp changes a stamp's digit. A negative place counts from its end.
func (f forger) spoilStamp(rd *read, place int) {
	stamp := f.answer(*rd).Stamp
	spoilt := []byte(stamp)
	place = (place + len(stamp)) % len(stamp)
	spoilt[place] = "10"[min(spoilt[place]-'0', 1)]
	f.replace(rd, stamp, string(spoilt))
}

// replayPending has a server give the last pending answer for a draw once more, at some time.
func (f forger) replayPending(id drawID, server int, at time.Time) {
	rd := *f.lookUp(id, "pending")
	rd.Server, rd.Sent, rd.Got = server, at, at
	f.Reads = append(f.Reads, rd)
}

// sentSooner has the newest registered draw's claims wait some blocks longer, and keeps no fault to blame that on.
func (f forger) sentSooner(blocks time.Duration) {
	chain, _ := parseChain(f.Info)
	var id drawID
	for _, rd := range f.Reads {
		answer := f.answer(rd)
		if answer.Status == "registered" && chain.stampHeight(answer.Stamp) >= chain.firstHeight(rd.ID)+uint64(blocks) {
			id = rd.ID
		}
	}
	f.eachOf(id, askRegister, func(rd *read) { rd.Sent = rd.Sent.Add(-blocks*chain.blockTime() - handOnLimit) })
	f.Spans = slices.DeleteFunc(f.Spans, func(s span) bool { return s.Kind == spanFault || s.Kind == spanBeyond })
}

var drawForgeries = []forgery{
	{"another claim", oneClaim, func(f forger) { f.spoilStamp(f.drawn(), -40) }},
	{"a claim that nobody sent", oneClaim, func(f forger) {
		id := f.drawn().ID
		f.drop(func(rd read) bool { return rd.ID == id && rd.Ask == askRegister })
	}},
	{"a claim with a false signature", oneClaim, func(f forger) {
		f.eachOf(f.drawn().ID, askRegister, func(rd *read) {
			rd.Claim = bytes.Clone(rd.Claim)
			rd.Claim[claimSize] ^= 1
		})
	}},
	{"a false claim", verifies, func(f forger) { f.spoilStamp(f.drawn(), -40) }},
	{"a false certificate", verifies, func(f forger) { f.spoilStamp(f.drawn(), 4*headerSize+20) }},
	{"the stamp of another ID", verifies, func(f forger) { f.drawn().ID = f.lookUp("", "pending").ID }},
	{"a draw called void", verifies, func(f forger) { f.replace(f.drawn(), `"drawn"`, `"void"`) }},
	{"a stamp of another block", oneValue, func(f forger) { f.spoilStamp(f.drawn(), 2*claimsAt) }},
	{"another result", oneValue, func(f forger) { f.replace(f.drawn(), `"positions":[`, `"positions":[1`) }},
	{"a false signature accepted", httpRules, func(f forger) {
		refused := func(rd read) bool { return rd.Ask == askRegister && rd.Status == http.StatusBadRequest }
		f.Reads[slices.IndexFunc(f.Reads, refused)].Status = http.StatusAccepted
	}},
	{"a claim from after its round", blind, func(f forger) {
		f.eachOf(f.drawn().ID, askRegister, func(rd *read) { rd.Sent = f.End })
	}},
	{"a round before its claim", blind, func(f forger) { f.replayPending(f.drawn().ID, 0, f.End) }},
	{"a round before the closing time", blind, func(f forger) {
		rd := f.drawn()
		const layout = "2006-01-02T15:04:05.000Z"
		f.replace(rd, f.answer(*rd).Due.Format(layout), rd.ID.closes().Format(layout))
	}},
	{"a buried draw", found, func(f forger) {
		f.eachOf(f.drawn().ID, askDraw, func(rd *read) {
			if f.Servers[rd.Server] == "mirror-1" {
				rd.Status = http.StatusServiceUnavailable
			}
		})
	}},
	{"a confirmation taken back", pending, func(f forger) {
		rd := f.drawn()
		f.replayPending(rd.ID, rd.Server, rd.Got.Add(time.Millisecond))
	}},
	{"a newer pending answer", pending, func(f forger) {
		// A second chain, in which this claim's block was empty, would give such an answer.
		rd := f.drawn()
		stamp, older := f.answer(*rd).Stamp, f.lookUp(rd.ID, "pending")
		f.replace(older, f.answer(*older).Stamp, stamp[:4*headerSize]+"00")
	}},
	{"a server that hears late", spreads, func(f forger) { f.replayPending(f.drawn().ID, 0, f.End.Add(time.Minute)) }},
	{"a claim that misses two blocks", registers, func(f forger) { f.sentSooner(2) }},
	{"a claim that misses one block", prompt, func(f forger) { f.sentSooner(1) }},
}
