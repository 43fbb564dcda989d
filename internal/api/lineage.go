package api

import (
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
)

// shortPage is how many handovers a request gets that is answered only because it is vital.
const shortPage = 2

// getLineage serves from the chain, which the store extends only by what is durable. A server that may lack
// handovers still gives those that it has, since the past cannot be checked without them. But it names no total.
func (s *server) getLineage(req *request) error {
	whole := s.knowsLineage() // before the chain is read, which only grows
	total, changes := s.Chain.Newest().Number, req.query.changes
	from := min(max(1, req.query.from), total+1)
	short := req.conn.OverRate && changes && from+shortPage <= total
	kind := "brief lineage"
	if short {
		kind = "short lineage"
	} else if changes {
		kind = "lineage"
	}
	if !whole {
		kind += " without a total"
	}
	shared := httpd.SharedBody{
		Kind: kind, Number: total<<32 | from, // so that a new handover is never hidden by an older copy
		Keep: !short,
		// Every follower needs the newest handover to go on, and asks from the one before.
		Urgent: short || from+1 >= total,
		Render: func() (*httpd.Document, error) {
			page := &spec.Lineage{Total: total}
			if short {
				page.Handovers = s.Chain.Handovers(from)[:shortPage]
			} else {
				page = s.Chain.LineagePage(from, changes)
			}
			if !whole {
				page.Total = spec.UnknownTotal
			}
			return httpd.NewDocument(page.JSON(), typeJSON), nil
		},
	}
	return req.conn.SendShared(req.queue(), shared, req.caching(false))
}
