package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"time"
)

// cutLineage leaves a lineage with its first handovers.
func (f forger) cutLineage(rd *read, length int) {
	var lineage struct{ Handovers []string }
	json.Unmarshal(f.Bodies[rd.Bodies[0]], &lineage)
	kept := lineage.Handovers[:min(length, len(lineage.Handovers))]
	body, _ := json.Marshal(map[string]any{"handovers": kept, "total": len(kept)})
	rd.Bodies = f.body(body)
}

// eachLineage changes the lineages that one mirror gave.
func (f forger) eachLineage(change func(*read)) {
	for i, rd := range f.Reads {
		if f.Servers[rd.Server] == "mirror-1" && rd.Ask == askLineage && rd.Status == http.StatusOK {
			change(&f.Reads[i])
		}
	}
}

func (f forger) replace(rd *read, old, with string) {
	rd.Bodies = f.body(bytes.Replace(f.Bodies[rd.Bodies[0]], []byte(old), []byte(with), 1))
}

func (f forger) index(kind string) int {
	return slices.IndexFunc(f.Spans, func(s span) bool { return s.Kind == kind })
}

// changeForgeries doctor the record of a run with a renewal and a motion.
var changeForgeries = []forgery{
	{"another handover", oneLineage, func(f forger) { f.spoil(f.last(askLineage)) }},
	{"a false handover", verifies, func(f forger) { f.spoil(f.last(askLineage)) }},
	{"a lineage that shrinks", oneLineage, func(f forger) { f.cutLineage(f.last(askLineage), 1) }},
	{"rounds before their handover", oneLineage, func(f forger) {
		f.eachLineage(func(rd *read) {
			if rd.Got.Before(f.End.Add(-5 * time.Second)) {
				f.cutLineage(rd, 0)
			}
		})
	}},
	{"a server that never names the total", oneLineage, func(f forger) {
		f.eachLineage(func(rd *read) { f.replace(rd, `,"total":2`, "") })
	}},
	{"a total that shrinks with a lost disk", oneLineage, func(f forger) {
		rd := f.last(askLineage)
		f.cutLineage(rd, 1)
		step := span{Kind: spanStep, Name: stepsThatLoseHistory[0], From: rd.Sent, To: rd.Got}
		fault := span{Kind: spanFault, Servers: []int{rd.Server}, From: rd.Sent, To: rd.Got}
		f.Spans = append(f.Spans, step, fault)
	}},
	{"a server without the lineage", oneLineage, func(f forger) {
		f.eachLineage(func(rd *read) { rd.Status = http.StatusServiceUnavailable })
	}},
	{"a round of a retired committee", rightCommittee, func(f forger) {
		rd := f.last(askStream)
		newest, first := headerIn(f.Bodies[rd.Bodies[0]]), headerIn(f.Bodies[f.streamed(1).Bodies[0]])
		f.replace(rd, hex.EncodeToString(newest.committee[:]), hex.EncodeToString(first.committee[:]))
	}},
	{"a cached range that ends at a handover of no new length", httpRules, func(f forger) {
		chain, _ := parseChain(f.Info)
		chain.readLineage(f.Bodies[f.last(askLineage).Bodies[0]])
		rd := f.last(askRange)
		rd.Number, rd.Count, rd.Cache = chain.Committees()[1].FirstRound-1, 2, "public, max-age=9"
		rd.Bodies = slices.Concat(f.streamed(rd.Number).Bodies, f.body([]byte("]")))
	}},
	{"a change that nobody asked for", asAsked, func(f forger) { f.Spans[f.index(spanChange)].Kind = "" }},
	{"a change that never came", asAsked, func(f forger) {
		f.Spans = append(f.Spans, span{Kind: spanChange, Name: "remove node-0"})
	}},
	{"a newcomer that serves nothing", agrees, func(f forger) {
		f.drop(func(rd read) bool { return f.Servers[rd.Server] == joiner })
	}},
}
