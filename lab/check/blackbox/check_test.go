package main

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"
)

// A forger doctors a copy of a real run's record.
type forger struct {
	*record
	t *testing.T
}

// last returns the last good answer of one kind.
func (f forger) last(ask string) *read {
	for i, rd := range slices.Backward(f.Reads) {
		if rd.Ask == ask && rd.Status == http.StatusOK && rd.Got.Before(f.End) {
			return &f.Reads[i]
		}
	}
	f.t.Fatalf("the record has no %s", ask)
	return nil
}

// streamed returns a round as a stream first brought it.
func (f forger) streamed(round uint64) read {
	return f.Reads[slices.IndexFunc(f.Reads, func(rd read) bool {
		return rd.Ask == askStream && rd.Number == round && rd.Status == http.StatusOK
	})]
}

func (f forger) span(kind string) span {
	return f.Spans[slices.IndexFunc(f.Spans, func(s span) bool { return s.Kind == kind })]
}

func (f forger) body(data []byte) []int {
	f.Bodies = append(f.Bodies, data)
	return []int{len(f.Bodies) - 1}
}

// spoil changes a digit near the end of an answer.
func (f forger) spoil(rd *read) {
	data := bytes.Clone(f.Bodies[rd.Bodies[0]])
	data[bytes.LastIndexByte(data[:len(data)-20], '0')] = '1'
	rd.Bodies = f.body(data)
}

// inHalt adds an answer from a mirror near the end of the halt.
func (f forger) inHalt(rd read) {
	rd.Server = len(f.Servers) - 1
	rd.Sent = f.span(spanHalt).To.Add(-time.Second)
	rd.Got = rd.Sent
	f.Reads = append(f.Reads, rd)
}

func (f forger) drop(which func(read) bool) { f.Reads = slices.DeleteFunc(f.Reads, which) }

func within(rd read, from time.Time, d time.Duration) bool {
	return span{From: from, To: from.Add(d)}.holds(rd.Got)
}

type forgery struct {
	name   string
	broken promise
	doctor func(forger)
}

var forgeries = []forgery{
	{"another round", oneValue, func(f forger) { f.spoil(f.last(askStream)) }},
	{"another transcript", oneValue, func(f forger) { f.spoil(f.last(askTranscript)) }},
	{"other shares", oneValue, func(f forger) { f.spoil(f.last(askShares)) }},
	{"a false round", verifies, func(f forger) { f.spoil(f.last(askLatest)) }},
	{"a false transcript", verifies, func(f forger) { f.spoil(f.last(askTranscript)) }},
	{"a false seal", verifies, func(f forger) { f.spoil(f.last(askSeal)) }},
	{"false shares", verifies, func(f forger) { f.spoil(f.last(askShares)) }},
	{"the wrong round", verifies, func(f forger) { f.last(askPoll).Number-- }},
	{"a round too soon", notEarly, func(f forger) { f.last(askPoll).Got = f.streamed(1).Got }},
	{"a gap in a stream", gapFree, func(f forger) { f.last(askStream).Number-- }},
	{"a gap in a range", gapFree, func(f forger) {
		rd := f.last(askRange)
		rd.Bodies = rd.Bodies[1:]
	}},
	{"lost rounds", durable, func(f forger) {
		f.drop(func(rd read) bool { return rd.Server == 1 && rd.Ask == askRange })
	}},
	{"lost shares", durable, func(f forger) { f.last(askShares).Status = http.StatusServiceUnavailable }},
	{"a round denied", noRetreat, func(f forger) { f.last(askRange).Status = http.StatusNotFound }},
	{"an older latest", noRetreat, func(f forger) { f.last(askLatest).Bodies = f.streamed(1).Bodies }},
	{"a round in the halt", halts, func(f forger) { f.inHalt(f.streamed(9)) }},
	{"no past in the halt", readable, func(f forger) {
		f.inHalt(read{Ask: askLatest, Status: http.StatusServiceUnavailable})
	}},
	{"healthy in the halt", alarms, func(f forger) {
		f.inHalt(read{Ask: askHealth, Status: http.StatusOK, Bodies: f.body([]byte(`{"round":3}`))})
	}},
	{"on time in the halt", alarms, func(f forger) {
		f.inHalt(read{Ask: askStatus, Status: http.StatusOK, Bodies: f.body([]byte("on time"))})
	}},
	{"a cached latest", httpRules, func(f forger) { f.last(askLatest).Cache = "public, max-age=9" }},
	{"a server error", httpRules, func(f forger) { f.last(askRound).Status = http.StatusInternalServerError }},
	{"a crash", staysUp, func(f forger) { f.Spans = append(f.Spans, span{Kind: spanRunning, Failed: true}) }},
	{"only sealed rounds", agrees, func(f forger) {
		f.drop(func(rd read) bool { return within(rd, f.span(spanStep).To.Add(10*time.Second), time.Hour) })
	}},
	{"a pause everywhere", cadence, func(f forger) {
		f.drop(func(rd read) bool { return within(rd, f.span(spanStep).To, 6*time.Second) })
	}},
	{"a pause at one server", delivery, func(f forger) {
		f.drop(func(rd read) bool { return rd.Server == 1 && within(rd, f.span(spanStep).To, 6*time.Second) })
	}},
	{"no return", returns, func(f forger) {
		f.End = f.End.Add(returnLimit)
		f.drop(func(rd read) bool { return within(rd, f.span(spanHalt).To, time.Hour) })
	}},
	{"no recovery", recovers, func(f forger) { f.Spans = append(f.Spans, span{Kind: spanRecovery, Failed: true}) }},
}

func TestTheCheckerCatchesEachForgery(t *testing.T) {
	catchEach(t, "testdata/record.jsonl.gz", slices.Concat(forgeries, drawForgeries))
	catchEach(t, "testdata/changes.jsonl.gz", changeForgeries)
	for _, p := range promises {
		if !breaks(slices.Concat(forgeries, changeForgeries, drawForgeries), p) {
			t.Errorf("no forgery breaks %s", p.name)
		}
	}
}

func breaks(forgeries []forgery, p promise) bool {
	return slices.ContainsFunc(forgeries, func(f forgery) bool { return f.broken == p })
}

func catchEach(t *testing.T, path string, forgeries []forgery) {
	genuine, err := loadRecord(path)
	if err != nil {
		t.Fatal(err)
	}
	v := newVerifier()
	judge := func(t *testing.T, doctor func(forger)) verdicts {
		rec := *genuine
		rec.Reads, rec.Spans, rec.Bodies = slices.Clone(rec.Reads), slices.Clone(rec.Spans), slices.Clone(rec.Bodies)
		doctor(forger{&rec, t})
		all, err := check(&rec, v)
		if err != nil {
			t.Fatal(err)
		}
		return all
	}
	for p, verdict := range judge(t, func(forger) {}) {
		if verdict.failures > 0 || (verdict.checks == 0 && breaks(forgeries, p)) {
			t.Errorf("the genuine record must keep %s: %+v", p.name, verdict)
		}
	}
	for _, forgery := range forgeries {
		t.Run(forgery.name, func(t *testing.T) {
			all := judge(t, forgery.doctor)
			if all[forgery.broken].failures == 0 || all.print(io.Discard) == 0 {
				t.Errorf("%s was judged to be kept", forgery.broken.name)
			}
		})
	}
}
