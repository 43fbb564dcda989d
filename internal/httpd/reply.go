package httpd

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Lines of header that tell caches what they may do with an answer.
const (
	CacheForever = "Cache-Control: public, max-age=31536000, immutable\r\n"
	// CacheAsk gives no lifetime. Caches count in whole seconds, so any could outlast a round.
	CacheAsk   = "Cache-Control: no-cache\r\n"
	CacheNever = "Cache-Control: no-store\r\n"
)

// A Document is an answer, rendered. It must not be changed.
type Document struct {
	Body []byte
	bodyHeaders
}

// bodyHeaders are what an answer's headers say of its body.
type bodyHeaders struct {
	etag         string
	tag, content string // lines of header
}

// NewDocument takes over a body.
func NewDocument(body []byte, mediaType string) *Document {
	return &Document{body, newBodyHeaders(body, mediaType, len(body))}
}

// NewCompressed returns a body as it is and in gzip, each with a tag of its own. The caller picks by Accept-Encoding.
func NewCompressed(body []byte, mediaType string) (plain, zipped *Document) {
	plain = NewDocument(body, mediaType)
	var packed bytes.Buffer // which takes every write
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression)
	w.Write(body)
	w.Close()
	zipped = NewDocument(packed.Bytes(), mediaType)
	zipped.content += "Content-Encoding: gzip\r\n"
	plain.tag, zipped.tag = tagLines(plain.etag, "Accept-Encoding"), tagLines(zipped.etag, "Accept-Encoding")
	return plain, zipped
}

// Answer returns all that is sent for a plain GET of the document.
func (d *Document) Answer(caching string) []byte {
	return append(appendHead(nil, http.StatusOK, false, caching, d.tag, d.content), d.Body...)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// newBodyHeaders derives the tag from bytes alone, so all servers agree on it.
// Two checksums give 64 bits, and cost next to nothing even on a megabyte.
func newBodyHeaders(tagged []byte, mediaType string, length int) bodyHeaders {
	etag := fmt.Sprintf(`"%08x%08x"`, crc32.ChecksumIEEE(tagged), crc32.Checksum(tagged, castagnoli))
	return bodyHeaders{etag, tagLines(etag, "Accept"), Content(mediaType, length)}
}

func tagLines(etag, varies string) string { return "ETag: " + etag + "\r\nVary: " + varies + "\r\n" }

// Content returns the lines of header that give a body's type and length.
func Content(mediaType string, length int) string {
	return "Content-Type: " + mediaType + "\r\nContent-Length: " + strconv.Itoa(length) + "\r\n"
}

// Send answers with a document, or with 304 if the client has it already.
func (c *Conn) Send(doc *Document, caching string) {
	if c.clientHolds(doc.bodyHeaders) {
		c.Reply(http.StatusNotModified, nil, caching, doc.tag)
	} else if !c.mayHave(len(doc.Body)) {
		c.refuse(errFull)
	} else {
		c.Reply(http.StatusOK, doc.Body, caching, doc.tag, doc.content)
	}
}

func (c *Conn) clientHolds(h bodyHeaders) bool {
	held := c.Header("If-None-Match")
	return len(held) > 0 && (bytes.Contains(held, []byte(h.etag)) || string(held) == "*")
}

// smallBody is sent in one write with its headers.
const smallBody = 8 << 10

var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, smallBody+1024)) }}

// Reply sends an answer. Each of headers is whole lines.
func (c *Conn) Reply(status int, body []byte, headers ...string) {
	c.endpoint.metrics.Answered(status)
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	out := appendHead((*buffer)[:0], status, c.closing, headers...)
	switch {
	case c.head:
		c.Write(out)
	case len(body) <= smallBody:
		c.Write(append(out, body...))
	default:
		_ = c.Write(out) && c.Write(body)
	}
}

func appendHead(b []byte, status int, closing bool, headers ...string) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(status), 10)
	b = append(append(append(b, ' '), http.StatusText(status)...), "\r\nAccess-Control-Allow-Origin: *\r\n"...)
	b = append(b, dateLine()...)
	for _, lines := range headers {
		b = append(b, lines...)
	}
	if closing {
		return append(b, "Connection: close\r\n\r\n"...)
	}
	return append(b, keepAlive+"\r\n"...)
}

// keepAlive stops Node's fetch from closing a connection that has been idle for 4 seconds.
// Every endpoint's IdleTimeout must be longer.
const keepAlive = "Keep-Alive: timeout=60\r\n"

// Write sends more of an answer, and reports whether that worked.
func (c *Conn) Write(b []byte) bool {
	if c.broken || len(b) == 0 { // whatever followed a failed write would leave a gap
		return !c.broken
	}
	keepDeadline(&c.writeBy, c.endpoint.limits.WriteTimeout, c.stream.SetWriteDeadline)
	_, err := c.stream.Write(b)
	c.broken = err != nil
	return err == nil
}

// Abandoned reports whether a write has failed, or the client has hung up.
func (c *Conn) Abandoned() bool { return c.broken || c.gone() }

// tryWrite returns what of b cannot be sent without waiting. TLS might always wait.
func (c *Conn) tryWrite(b []byte) (rest []byte) {
	if c.stream != c.socket {
		return b
	}
	return b[c.socket.TryWrite(b):]
}

type date struct {
	second int64
	line   string
}

var lastDate atomic.Pointer[date]

func dateLine() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &date{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		lastDate.Store(last)
	}
	return last.line
}
