package api

import (
	"fmt"
	"time"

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
	s.recallSeals(req, req.query.heights)
	heights, queue := req.query.heights, req.queue()
	var edition any
	if heights != nil {
		kind += fmt.Sprint(heights)
		edition = pinsEdition{s.Store.Head().Changed, time.Now().Unix()}
	}
	usual := heights != nil && len(heights) <= fewPins && (from+1 >= total || (!changes && from+fewHandovers > total))
	if usual {
		queue = req.queues[costRecord] // so that a crowd that is late does not wait behind downloads of the past
	}
	shared := httpd.SharedBody{
		Kind: kind, Number: total<<32 | from, // so that a new handover is never hidden by an older copy
		Edition: edition,
		Keep:    !short && (heights == nil || usual),
		// Every follower needs the newest handover to go on, and asks from the one before.
		Urgent: heights == nil && (short || from+1 >= total),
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
			page.Pins = s.pins(heights)
			return httpd.NewDocument(page.JSON(), typeJSON), nil
		},
	}
	// A client sets its clock by its servers'.
	return req.conn.SendShared(queue, shared, req.caching(false)+"Access-Control-Expose-Headers: Date\r\n")
}

// A pinsEdition ends when the store changes. It also ends each second, since a pin may be empty for a passing reason.
type pinsEdition struct {
	changed <-chan struct{}
	second  int64
}

// A client that starts asks for the heights around the present, and for all the handovers, of which five years have 65.
const fewPins, fewHandovers = 8, 128

// pins leaves a pin empty if its seal is lacking or cannot be read. The server then only confirms nothing.
func (s *server) pins(heights []uint64) (pins []spec.Hex) {
	for _, height := range heights {
		var pin spec.Hex
		if seal, err := s.storedOrRecalledSeal(height); err == nil {
			pin = append(seal.NextHeader.Bytes(), seal.NextCertificate...)
		}
		pins = append(pins, pin)
	}
	return pins
}
