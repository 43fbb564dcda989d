package httpd

import (
	"encoding/binary"
	"net/http"
)

// Large answers leave in pieces of about smallBody, so a reader that stalls on
// one holds no more than if it had stalled on a small one.

// A RangeResponse is an answer of numbered items, which never change.
type RangeResponse struct {
	First, Last uint64
	Length      int // of the whole body
	MediaType   string
	Render      RenderItems
	// Prepare, if set, comes before each piece but the first. It is not run in the queue, so it may wait.
	Prepare func(first, last uint64)
}

// RenderItems appends some of a range's items to b.
type RenderItems func(b []byte, first, last uint64) ([]byte, error)

// SendRange renders each piece in a queue, and only when the one before has been
// taken, so a reader causes no more work than it takes bytes.
func (c *Conn) SendRange(q *Queue, r RangeResponse, caching string) error {
	c.Detach()
	var piece []byte
	next, step := r.First, max(1, smallBody*(r.Last-r.First+1)/uint64(r.Length))
	advance := func() (err error) {
		last := min(r.Last, next+step-1)
		piece, err = r.Render(piece[:0], next, last)
		next = last + 1
		return err
	}
	if err := q.Run(c, advance); err != nil {
		return err
	}
	c.Charge(r.Length)
	if next > r.Last {
		c.Send(NewDocument(piece, r.MediaType), caching)
		return nil
	}
	// The items never change, so a range's start and its end name it.
	if !c.begin(newBodyHeaders(binary.BigEndian.AppendUint64(piece, r.Last), r.MediaType, r.Length), caching) {
		return nil
	}
	left := r.Length
	for len(piece) <= left && c.Write(piece) {
		left -= len(piece)
		if next <= r.Last && r.Prepare != nil {
			r.Prepare(next, min(r.Last, next+step-1))
		}
		if next > r.Last || q.resumeUnless(c.closed, advance) != nil {
			break
		}
	}
	c.closing = c.closing || left > 0 // which tells the reader that it was cut short
	return nil
}

// A SharedBody is a document that can only be rendered whole.
type SharedBody struct {
	// These four together name the document. Requests with the same name
	// get the same bytes, so each route needs a Kind of its own.
	Kind    string
	Number  uint64
	Binary  bool
	Edition any // for one that changes; it must be comparable

	Keep   bool // after its last reader has left
	Urgent bool // it is never queued or refused, so few documents may be urgent at a time
	Render func() (*Document, error)
}

// SendShared sends from the one copy that all of a document's readers share. If
// that is dropped while this reader stalls, it is rendered again.
func (c *Conn) SendShared(q *Queue, s SharedBody, caching string) error {
	bodies, key := c.endpoint.bodies, bodyKey{s.Kind, s.Number, s.Binary, s.Edition}
	if doc := bodies.small(key); doc != nil {
		c.Charge(len(doc.Body))
		c.Send(doc, caching)
		return nil
	} else if !s.Urgent && c.isOverloaded() {
		return errBusy
	}
	c.Detach()
	entry := bodies.open(key)
	defer bodies.close(entry, s.Keep)
	queued := false
	doc, err := bodies.load(entry, s.renderBy(func(job func() error) error { queued = true; return q.Run(c, job) }))
	if err == errBusy && !queued {
		// The refusal was another reader's. A hog could otherwise deny everybody a document, by always asking first.
		err = q.Run(c, func() (err error) { doc, err = bodies.loadAlone(entry, s.Render); return err })
	}
	if err != nil {
		return err
	} else if !c.mayHave(len(doc.Body)) {
		return errFull
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	headers, length, piece := doc.bodyHeaders, len(doc.Body), cut(*buffer, doc.Body)
	c.Charge(length)
	if !c.begin(headers, caching) {
		return nil
	}
	for sent := 0; c.Write(piece); {
		sent += len(piece)
		if sent == length {
			return nil
		}
		doc := bodies.use(entry)
		if doc == nil && c.Pause(c.Charge(length)) {
			doc = s.reload(bodies, entry, q)
		}
		if doc == nil || doc.etag != headers.etag {
			break
		}
		rest := c.tryWrite(doc.Body[sent:])
		sent, piece = length-len(rest), cut(piece, rest)
	}
	c.closing = true // which tells the reader that it was cut short
	return nil
}

// reload returns nil if the document cannot be rendered again. It may join the
// rendering of a new reader, whose refusal is no reason to cut this answer short.
func (s SharedBody) reload(bodies *bodyCache, entry *bodyEntry, q *Queue) *Document {
	for {
		doc, err := bodies.load(entry, s.renderBy(q.resume))
		if err != errBusy {
			return doc
		}
	}
}

// renderBy returns Render as a job for a queue, unless the document is urgent.
func (s SharedBody) renderBy(queue func(job func() error) error) func() (*Document, error) {
	if s.Urgent {
		return s.Render
	}
	return func() (doc *Document, err error) {
		err = queue(func() (err error) {
			doc, err = s.Render()
			return err
		})
		return doc, err
	}
}

// cut copies the next piece, so that a write which blocks does not pin the whole.
func cut(piece, rest []byte) []byte { return append(piece[:0], rest[:min(len(rest), smallBody)]...) }

// begin sends the head of an answer, and reports whether its body is to follow.
func (c *Conn) begin(h bodyHeaders, caching string) bool {
	if c.clientHolds(h) {
		c.Reply(http.StatusNotModified, nil, caching, h.tag)
		return false
	}
	c.Reply(http.StatusOK, nil, caching, h.tag, h.content)
	return !c.head && !c.broken
}
