package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

const (
	drawsPath = "/v1/draws"
	maxResult = 1000 // numbers or positions in the answer to a look-up, which a stranger's claim must not make costly
)

var (
	errNotPost  = httpd.Refuse(http.StatusBadRequest, "send a claim with a POST that has the parameter claim")
	errNoBlocks = httpd.Later(http.StatusServiceUnavailable, "this server holds no sealed block yet")
	errNoClaims = httpd.Later(http.StatusServiceUnavailable, "this server cannot bring a claim into a block; ask another")

	poolProblems = map[error]*httpd.Problem{
		pool.ErrTaken: httpd.Refuse(http.StatusConflict, pool.ErrTaken.Error()),
		pool.ErrLate:  httpd.Refuse(http.StatusGone, pool.ErrLate.Error()),
		pool.ErrEarly: httpd.Later(http.StatusTooEarly, pool.ErrEarly.Error()),
		pool.ErrFull:  httpd.Later(http.StatusServiceUnavailable, pool.ErrFull.Error()),
	}
)

// sitOutPeak holds a request for a time, and then until no round is being delivered. Nothing about
// a draw is urgent to a fraction of a second, so a flood of such requests need never delay a round.
func (s *server) sitOutPeak(req *request, first time.Duration) {
	req.conn.Pause(first + offpeak.Delay(s.Chain.Params, s.Now().Add(first)))
}

// offPeak runs a handler for draws. A refusal comes late, which makes a flood of bad requests cheap.
func offPeak(h handler) handler {
	return func(s *server, req *request) error {
		s.sitOutPeak(req, 0)
		err := h(s, req)
		if err != nil {
			s.sitOutPeak(req, httpd.RefusalWait)
		}
		return err
	}
}

func (s *server) postClaim(req *request) error {
	claims, err := registry.ParseSigned(req.query.claim)
	if !req.conn.IsPost() {
		return errNotPost
	} else if err != nil || len(claims) != 1 {
		return badRequest("claim must be one signed claim of %d bytes, in hexadecimal", registry.SignedSize)
	} else if !s.TakesClaims() {
		return errNoClaims // an organiser who was told 202 would wait a block before it tried another server
	}
	err = req.queue().Run(req.conn, func() error { return s.Pool.Add(claims[0], req.conn.Network()) })
	if problem, ok := poolProblems[err]; ok {
		return problem
	} else if errors.Is(err, spec.ErrInvalid) {
		return badRequest("%v", err)
	} else if err == nil {
		req.conn.Reply(http.StatusAccepted, nil, req.caching(false), "Content-Length: 0\r\n")
	}
	return err
}

func (s *server) getDraw(req *request) error {
	id, err := registry.ParseID(string(req.name))
	if err != nil {
		return badRequest("%v", err)
	}
	s.recallDraw(req, id)
	if req.query.wait > 0 {
		s.awaitStamp(req, id)
	}
	head := s.Store.Head()
	if head.Sealed == 0 {
		return errNoBlocks
	}
	queue := req.queue()
	if !s.Pool.Recent(id) {
		queue = req.queues[costSearch]
	}
	render := func() (*httpd.Document, error) {
		// A search of old blocks may have waited in its queue until the next round is nearly due.
		time.Sleep(offpeak.Delay(s.Chain.Params, s.Now()))
		stamp, err := s.Pool.Stamp(id, head.Sealed)
		if err != nil {
			return nil, err
		}
		if stamp.Claim == nil && !stamp.Void && (!s.CaughtUp() || s.mayHaveServedBlock(head.Sealed+1+sealed.blocksLater)) {
			return nil, errCatchingUp // the blocks that it lacks may hold the claim
		}
		overdue := stamp.Claim != nil && stamp.Round > head.Round && stamp.Round <= s.Chain.RoundAt(s.Now())
		if overdue && (!s.CaughtUp() || s.mayHaveServed(stamp.Round)) {
			refusal := *errCatchingUp // its round may be out, but its stamp is true either way
			refusal.More = map[string]any{"stamp": spec.Hex(stamp.Bytes())}
			req.conn.Charge(2 * len(stamp.Bytes()))
			return nil, &refusal
		}
		if queue != req.queue() {
			blocks := stamp.Height + 1 - id.FirstHeight(s.Chain.Params)
			req.conn.Charge(int(blocks) * registry.MaxRecordSize)
			queue.Refund(req.conn, uint32(registry.Window-blocks))
		}
		return s.renderDraw(stamp, head.Round)
	}
	body := httpd.SharedBody{Kind: "draw " + id.String(), Number: head.Sealed + head.Round, Render: render}
	return req.conn.SendShared(queue, body, req.caching(false))
}

// awaitStamp holds a look-up for as long as its ID is pending, and its reader wants to wait.
func (s *server) awaitStamp(req *request, id registry.ID) {
	var searched uint64
	s.await(req, req.query.wait, func(head store.Head) bool {
		pending := s.Pool.Pending(id, searched+1, head.Sealed)
		searched = head.Sealed
		return !pending
	})
	s.sitOutPeak(req, 0)
}

// drawJSON is the answer to a look-up. The stamp proves all the rest, which is for people who use curl.
type drawJSON struct {
	ID     string          `json:"id"`
	Status string          `json:"status"`
	Due    string          `json:"due,omitempty"`
	Result *draw.Outcome   `json:"result,omitempty"`
	Stamp  spec.Hex        `json:"stamp"`
	Round  json.RawMessage `json:"round,omitempty"`
}

func (s *server) renderDraw(stamp *registry.Stamp, newest uint64) (*httpd.Document, error) {
	doc := drawJSON{ID: stamp.ID.String(), Status: "void", Stamp: stamp.Bytes()}
	var claim *draw.Claim
	var unread error
	if stamp.Claim != nil && stamp.Round <= s.Chain.LastRound() {
		claim, unread = draw.ParseClaim(beacon.Hash(s.Chain.Hash()), stamp.Claim.Bytes()) // a senseless one is nil
	}
	switch {
	case stamp.Claim == nil && !stamp.Void:
		doc.Status = "pending"
	case errors.Is(unread, draw.ErrParts):
		doc.Status = "parts"
	case claim != nil && stamp.Round > newest:
		doc.Status, doc.Due = "registered", s.Chain.Due(stamp.Round).Format(spec.TimeLayout)
	case claim != nil:
		round, err := s.Store.Round(stamp.Round)
		if err != nil {
			return nil, err
		}
		doc.Status, doc.Due, doc.Round = "drawn", round.Due.Format(spec.TimeLayout), round.JSON()
		doc.Result = new(claim.Outcome(beacon.Hash(round.Randomness), maxResult))
	}
	body, err := json.Marshal(doc)
	return httpd.NewDocument(append(body, '\n'), typeJSON), err
}
