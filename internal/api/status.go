package api

import (
	"net/http"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/status"
)

var (
	errNoStatus   = httpd.Later(http.StatusServiceUnavailable, status.NoView)
	errNoEvidence = httpd.Refuse(http.StatusNotFound,
		"this server holds no such proof; ask the member whose /v1/status names it")
)

func (s *server) getStatus(req *request) error {
	req.conn.Detach()
	return s.sendFresh(req, s.Status(), errNoStatus)
}

func (s *server) getEvidence(req *request) error {
	req.conn.Detach()
	return s.sendFresh(req, s.Evidence(string(req.name)), errNoEvidence)
}

func (s *server) sendFresh(req *request, body []byte, missing *httpd.Problem) error {
	if body == nil {
		return missing
	}
	req.conn.Charge(len(body))
	req.conn.Reply(http.StatusOK, body, req.caching(false), httpd.Content(typeJSON, len(body)))
	return nil
}
