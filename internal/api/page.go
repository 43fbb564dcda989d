package api

import (
	"net/http"
	"regexp"

	"tallyglass.example/tallyglass/internal/httpd"
)

// A Page is what a browser gets at /, and at /d/ID, where it shows that draw.
type Page struct {
	HTML   string
	Policy string // its Content-Security-Policy
}

// typedID lets a mistyped ID through, so that the page can explain it, but nothing that is unsafe in a header.
var typedID = regexp.MustCompile(`^[\w%+.,-]*$`)

func (s *server) getPage(req *request) error {
	if s.Page.HTML == "" || req.namesChain || !typedID.Match(req.name) {
		return errNoRoute
	} else if len(req.conn.Query) > 0 {
		// Shared links pick up parameters. They must work, yet not walk past a cache.
		req.conn.Reply(http.StatusFound, nil, "Location: ./"+string(req.name)+"\r\nContent-Length: 0\r\n", httpd.CacheAsk)
		return nil
	}
	req.conn.Charge(len(s.page.Body))
	safety := "X-Content-Type-Options: nosniff\r\nContent-Security-Policy: " + s.Page.Policy + "\r\n"
	req.conn.Send(s.page, req.caching(false)+safety)
	return nil
}
