package api

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/httpd"
)

// FewOpenings are sent without queueing behind large reads: that is how the
// newest round reaches the mirrors below this server.
const FewOpenings = 64

// smallRecord is the most bytes that count as one small read.
const smallRecord = 32 << 10

// HistoryPath returns the path, after /v1/, that asks for some records.
func HistoryPath(want history.Want) string {
	return fmt.Sprintf("history/%s/%d/%d", want.Part, min(want.First, maxNumber), min(want.End, maxNumber))
}

func parseWant(name []byte) (want history.Want, err error) {
	fields := bytes.SplitN(name, []byte("/"), 3)
	for want.Part < history.Parts && want.Part.String() != string(fields[0]) {
		want.Part++
	}
	if want.Part == history.Parts || len(fields) < 3 {
		return want, errNoRoute
	}
	want.First, err = parseNumber("first", fields[1], 0, maxNumber)
	if err == nil {
		want.End, err = parseNumber("end", fields[2], want.First, maxNumber)
	}
	return want, err
}

// getHistory serves other servers what a member's peers get over its links: the number of the answer's
// first record in eight bytes, and then the records. A certified block's dealer sets are decided, so
// even the newest shows nothing that could bias a value.
func (s *server) getHistory(req *request) error {
	want, err := parseWant(req.name)
	if err == nil && req.query.given&waitParameter != 0 {
		err = s.awaitHistory(req, want)
	}
	if err != nil {
		return err
	}
	if want.Part != history.Blocks && want.First < want.End {
		s.recall(req, want.Part, want.End-1, want.End-1) // an answer is the newest run
	}
	req.conn.Detach() // there may be many holes
	run, head := history.Choose(s.Chain, s.Store, want, history.ServerAnswer), s.Store.Head()
	want.First, want.End = run.First, run.End
	// Without the newest records the mirrors below this server would stop, so large reads must not hold those up.
	urgentFrom := uint64(math.MaxUint64)
	switch want.Part {
	case history.Openings:
		urgentFrom = head.Round + 1 - min(head.Round, FewOpenings)
	case history.Seals:
		urgentFrom = head.Sealed
	case history.Blocks:
		urgentFrom = head.Certified
	}
	render := func() (*httpd.Document, error) {
		a, err := history.Read(s.Chain, s.Store, want, history.ServerAnswer)
		if err != nil {
			return nil, err
		}
		return httpd.NewDocument(slices.Concat(binary.BigEndian.AppendUint64(nil, a.First), a.Records), Binary), nil
	}
	shared := httpd.SharedBody{Kind: HistoryPath(want), Urgent: run.Empty() || run.First >= urgentFrom, Render: render}
	queue := req.queue()
	if !run.Empty() && int(run.Len())*want.Part.Size(s.Chain, run.First) <= smallRecord {
		queue = req.queues[costRecord] // so that a repair does not wait behind its own server's download of the past
	}
	return req.conn.SendShared(queue, shared, req.caching(false))
}

// awaitHistory returns nil once the chain has come as far as the first record that is wanted.
func (s *server) awaitHistory(req *request, want history.Want) error {
	if want.First > want.Part.At(s.Chain, s.Chain.LastRound()) {
		return badRequest("the chain will never have such %s", want.Part)
	}
	switch want.Part {
	case history.Openings:
		return s.awaitRound(req, want.First)
	case history.Seals:
		return s.awaitBlock(req, sealed, want.First, req.query.wait)
	case history.Commitments, history.Shares:
		return s.awaitBlock(req, certified, s.Chain.HeightOf(want.First), req.query.wait)
	}
	return s.awaitBlock(req, certified, want.First, req.query.wait)
}
