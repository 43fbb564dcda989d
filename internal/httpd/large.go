package httpd

import (
	"encoding/binary"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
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
		if next > r.Last || q.resume(c, nil, advance) != nil {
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
	doc, err := c.load(s, entry, q.run)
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
			doc, _ = c.load(s, entry, q.resume) // a failure cuts the answer short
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

// A runner is [Queue.run] or [Queue.resume].
type runner func(c *Conn, needless <-chan struct{}, job func() error) error

// load returns a document, and has it rendered unless it is held. Each of its readers waits in its own network's turn,
// and the first to get a worker renders it for all. If they waited for the first to ask, a hog could hold anything up.
func (c *Conn) load(s SharedBody, e *bodyEntry, run runner) (*Document, error) {
	bodies, deadline := c.endpoint.bodies, time.Now().Add(maxQueueWait)
	doc, r, inCompany := bodies.want(e)
	if doc != nil {
		return doc, nil
	}
	if s.Urgent {
		bodies.renderOnce(e, r, s.Render)
	} else if !r.taken.Load() {
		err := run(c, r.begun, func() error { bodies.renderOnce(e, r, s.Render); return nil })
		if err != nil && inCompany { // another reader may have a place, and one is enough for a crowd
			delay.SleepUnless(r.begun, time.Until(deadline))
		}
	}
	if !r.taken.Load() {
		return nil, errBusy
	}
	<-r.done
	return r.doc, r.err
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
