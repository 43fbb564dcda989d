package api

import (
	"bytes"
	"cmp"
	"net/http"
	"regexp"
	"strings"

	"tallyglass.example/tallyglass/internal/httpd"
)

// A Page is what a browser gets at /, and at /d/ID, where it shows that draw. At /live it shows only the newest round.
type Page struct {
	HTML   string
	Policy string // its Content-Security-Policy
	Live   *Page  // a smaller one that is enough for /live, if there is one
}

func (p Page) live() *Page { return cmp.Or(p.Live, &p) }

func (p Page) render() compressed { return compress([]byte(p.HTML), "text/html; charset=utf-8") }

// compressed is a large document that never changes, in both of its encodings.
type compressed struct{ plain, zipped *httpd.Document }

func compress(body []byte, mediaType string) (c compressed) {
	c.plain, c.zipped = httpd.NewCompressed(body, mediaType)
	return c
}

// chargedTo returns the encoding that a request accepts, and charges it for that.
func (c compressed) chargedTo(req *request) *httpd.Document {
	doc := c.plain
	if quality(string(req.conn.Header("Accept-Encoding")), "gzip") > 0 {
		doc = c.zipped
	}
	req.conn.Charge(len(doc.Body))
	return doc
}

// livePath is the only one that another site may put in a frame.
const livePath = "/live"

// typedID lets a mistyped ID through, so that the page can explain it, but nothing that is unsafe in a header.
var typedID = regexp.MustCompile(`^([\w%+.,-]+/?)?$`)

func (s *server) getPage(req *request) error {
	if s.Page.HTML == "" || req.namesChain || !typedID.Match(req.name) {
		return errNoRoute
	} else if to := tidyAddress(req); to != "" {
		req.conn.Reply(http.StatusFound, nil, "Location: "+to+"\r\nContent-Length: 0\r\n", httpd.CacheAsk)
		return nil
	}
	req.conn.Detach()
	page, policy := s.page, s.Page.Policy
	if req.route.path == livePath {
		page, policy = s.livePage, strings.TrimSuffix(s.Page.live().Policy, "; frame-ancestors 'none'")
	}
	safety := "X-Content-Type-Options: nosniff\r\nContent-Security-Policy: " + policy + "\r\n"
	req.conn.Send(page().chargedTo(req), req.caching(false)+safety)
	return nil
}

// tidyAddress returns where the page is, if that is not quite where it was asked for. The page finds
// its mirror by its own address. The result is relative, since a proxy may have put a prefix in front.
func tidyAddress(req *request) string {
	id, hasSlash := bytes.CutSuffix(req.name, []byte("/"))
	if req.route.path == livePath {
		id = []byte(livePath[1:])
	}
	switch {
	case hasSlash, len(id) == 0 && req.route.path != "/":
		return "../" + string(id)
	case len(req.conn.Query) > 0:
		// Shared links pick up parameters. They must work, yet not walk past a cache.
		return "./" + string(id)
	}
	return ""
}
