package api

import (
	"net/http"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
)

const postmarksPath = "/v1/postmarks"

var slipProblems = map[error]*httpd.Problem{
	slips.ErrUsed:     httpd.Refuse(http.StatusConflict, slips.ErrUsed.Error()),
	slips.ErrLate:     httpd.Refuse(http.StatusGone, slips.ErrLate.Error()),
	slips.ErrEarly:    httpd.Later(http.StatusTooEarly, slips.ErrEarly.Error()),
	slips.ErrFull:     httpd.Later(http.StatusServiceUnavailable, slips.ErrFull.Error()),
	slips.ErrBusy:     httpd.Later(http.StatusServiceUnavailable, slips.ErrBusy.Error()),
	slips.ErrUnready:  httpd.Later(http.StatusServiceUnavailable, slips.ErrUnready.Error()),
	slips.ErrNoQuorum: httpd.Later(http.StatusServiceUnavailable, slips.ErrNoQuorum.Error()),
}

// postSlip is as under [offPeak], but a full sponsor says so at once, since
// its mirror must try another. The desk keeps that refusal rare.
func (s *server) postSlip(req *request) error {
	s.sitOutPeak(req, 0)
	err := s.answerSlip(req)
	if err != nil && err != slipProblems[slips.ErrFull] {
		s.sitOutPeak(req, httpd.RefusalWait)
	}
	return err
}

func (s *server) answerSlip(req *request) error {
	slip, err := spec.ParseSignedSlip(req.query.slip)
	if !req.conn.IsPost() || len(req.query.slip) != spec.SignedSlipSize {
		return badRequest("POST with the parameter slip: a signed one of %d bytes, in hexadecimal", spec.SignedSlipSize)
	} else if err != nil {
		return badRequest("%v", err)
	} else if s.Postmark == nil {
		return slipProblems[slips.ErrUnready]
	}
	err = req.queue().Run(req.conn, func() error {
		if err := slip.Check(s.Chain.Hash()); err != nil {
			return badRequest("%v", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	postmark, err := s.Postmark(slip)
	if problem, ok := slipProblems[err]; ok {
		return problem
	} else if err == nil {
		req.conn.Send(httpd.NewDocument(postmark.JSON(), typeJSON), req.caching(false))
	}
	return err
}
