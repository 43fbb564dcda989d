package api

import (
	"tallyglass.example/tallyglass/internal/api/httpd"
	"tallyglass.example/tallyglass/internal/spec"
)

// getLineage serves from the chain, which the store extends only by what is durable.
func (s *server) getLineage(req *request) error {
	total, changes := s.Chain.Newest().Number, req.query.changes
	from := min(max(1, req.query.from), total+1)
	kind := "brief lineage"
	if changes {
		kind = "lineage"
	}
	shared := httpd.SharedBody{
		Kind: kind, Number: total<<32 | from, // so that a new handover is never hidden by an older copy
		Keep: true,
		// Every follower needs the newest handover to go on, and asks from the one before.
		Urgent: from+1 >= total,
		Render: func() (*httpd.Document, error) {
			return httpd.NewDocument(s.Chain.LineageJSON(from, changes), typeJSON), nil
		},
	}
	if req.conn.OverRate && changes && from+1 < total { // a short page, after which the reader asks for the next
		shared.Kind, shared.Keep, shared.Urgent = "short lineage", false, true
		shared.Render = func() (*httpd.Document, error) {
			page := spec.Lineage{Handovers: s.Chain.Handovers(from)[:2], Total: total}
			return httpd.NewDocument(page.JSON(), typeJSON), nil
		}
	}
	return req.conn.SendShared(req.queue(), shared, req.caching(false))
}
