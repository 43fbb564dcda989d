package api

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/valyala/fasthttp"

	"tallyglass.example/tallyglass/beacon"
)

const (
	typeJSON    = "application/json"
	typeProblem = "application/problem+json"

	cacheForever = "public, max-age=31536000, immutable"
	// Caches count in whole seconds, so any lifetime at all could outlast a round.
	cacheAsk   = "no-cache"
	cacheNever = "no-store"
)

// A document is an answer, rendered.
type document struct {
	body      []byte
	mediaType string
	etag      string
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// newDocument derives the tag from the bytes alone, so all servers agree on it.
// Two checksums give 64 bits, and cost next to nothing even on a megabyte.
func newDocument(body []byte, mediaType string) *document {
	return &document{body, mediaType, fmt.Sprintf(`"%08x%08x"`, crc32.ChecksumIEEE(body), crc32.Checksum(body, castagnoli))}
}

// describe sets the headers, and reports whether the reader needs the body.
func (doc *document) describe(ctx *fasthttp.RequestCtx, caching string) bool {
	h := &ctx.Response.Header
	h.Set("Cache-Control", caching)
	h.Set("ETag", doc.etag)
	h.Set("Vary", "Accept")
	if held := ctx.Request.Header.Peek("If-None-Match"); bytes.Contains(held, []byte(doc.etag)) || string(held) == "*" {
		h.SetStatusCode(http.StatusNotModified)
		return false
	}
	h.SetContentType(doc.mediaType)
	return true
}

func (doc *document) send(ctx *fasthttp.RequestCtx, caching string) {
	if doc.describe(ctx, caching) {
		ctx.Response.SetBodyRaw(doc.body)
	}
}

// sendLarge renders a document in its turn, and sends it within the budget of
// bytes, which it holds until the reader has taken them or is cut off.
func (d *door) sendLarge(ctx *fasthttp.RequestCtx, caching string, render func() (*document, error)) error {
	var doc *document
	err := d.large.run(func() error {
		if d.largeBytes.Load() >= int64(d.limits.LargeBytes) {
			return errBusy
		}
		return d.read(func() (err error) {
			if doc, err = render(); err == nil {
				d.largeBytes.Add(int64(len(doc.body)))
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	d.charge(len(doc.body))
	body := &budgeted{bytes.NewReader(doc.body), &d.largeBytes}
	if !doc.describe(ctx, caching) {
		return body.Close()
	}
	ctx.Response.SetBodyStream(body, len(doc.body))
	return nil
}

// budgeted is a body that returns its size to a budget. The engine closes it once.
type budgeted struct {
	*bytes.Reader
	budget *atomic.Int64
}

var _ io.ReadCloser = (*budgeted)(nil)

func (b *budgeted) Close() error {
	b.budget.Add(-b.Size())
	return nil
}

// A rendered round is in every form that a reader can ask for.
type rendered struct {
	number       uint64
	json, binary *document
	event        []byte // as the stream sends it
}

func render(r *beacon.Round) *rendered {
	json := r.JSON()
	event := strconv.AppendUint(append(make([]byte, 0, len(json)+32), "id: "...), r.Number, 10)
	event = append(event, "\ndata: "...)
	start := len(event)
	event = append(append(event, json...), '\n')
	return &rendered{r.Number, newDocument(event[start:len(event)-1], typeJSON), newDocument(r.Bytes(), Binary), event}
}

// recentRounds have a cache of their own, which old reads cannot flush.
const recentRounds = 1024

// A roundCache has one slot for all the rounds that are equal modulo its length.
// A hit takes no lock; of many who miss together, one renders.
type roundCache []roundSlot

type roundSlot struct {
	held atomic.Pointer[rendered]
	mu   sync.Mutex
}

// round returns a round that the store holds.
func (d *door) round(number uint64) (*rendered, error) {
	recent := d.Store.Head().Round-number < recentRounds
	slot := &d.old[number%uint64(len(d.old))]
	if recent {
		slot = &d.recent[number%recentRounds]
	}
	if r := slot.held.Load(); r != nil && r.number == number {
		return r, nil
	}
	if recent {
		return d.fill(slot, number)
	}
	var r *rendered
	err := d.disk.run(func() (err error) {
		r, err = d.fill(slot, number)
		return err
	})
	return r, err
}

func (s *server) fill(slot *roundSlot, number uint64) (r *rendered, err error) {
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if r = slot.held.Load(); r != nil && r.number == number {
		return r, nil
	}
	err = s.read(func() error {
		round, err := s.Store.Round(number)
		if err == nil {
			r = render(round)
			slot.held.Store(r)
		}
		return err
	})
	return r, err
}

// A transcriptCache keeps the transcripts that many ask for at once.
type transcriptCache [64]atomic.Pointer[transcript]

type transcript struct {
	number uint64
	*document
}
