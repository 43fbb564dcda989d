package api

import (
	"net"
	"time"

	"github.com/valyala/fasthttp"

	"tallyglass.example/tallyglass/internal/store"
)

// heartbeat keeps proxies from closing a stream during a halt, and finds
// readers that have gone.
const heartbeat = 15 * time.Second

// The stream ends with the connection, so it needs no framing, and each round
// is one write of bytes that all streams share.
const streamPreamble = "HTTP/1.1 200 OK\r\n" +
	"Content-Type: text/event-stream\r\n" +
	"Cache-Control: no-store\r\n" +
	"Access-Control-Allow-Origin: *\r\n" +
	"X-Accel-Buffering: no\r\n" +
	"Connection: close\r\n\r\n"

func (d *door) getStream(ctx *fasthttp.RequestCtx) error {
	next, err := d.streamStart(ctx)
	if err != nil {
		return err
	}
	headOnly := ctx.IsHead()
	ctx.HijackSetNoResponse(true)
	ctx.Hijack(func(c net.Conn) {
		if headOnly {
			d.write(c, []byte(streamPreamble))
		} else if d.write(c, []byte(streamPreamble+"retry: 1000\n\n")) {
			d.stream(c, next)
		}
	})
	return nil
}

// streamStart returns the round after Last-Event-ID, or else from, or else the newest.
func (d *door) streamStart(ctx *fasthttp.RequestCtx) (uint64, error) {
	q, err := parseQuery(ctx, fromParameter)
	if err != nil {
		return 0, err
	}
	head := d.Store.Head().Round
	next := max(1, head)
	if id := ctx.Request.Header.Peek("Last-Event-ID"); len(id) > 0 {
		next, err = parseNumber("Last-Event-ID", id, 0, d.Chain.LastRound())
		next++
	} else if q.from > d.Chain.LastRound() {
		err = badRequest("from must be a whole number from 1 to %d", d.Chain.LastRound())
	} else if q.from > 0 {
		next = q.from
	}
	if err == nil && next >= head && !d.CaughtUp() {
		err = errCatchingUp
	}
	return next, err
}

func (d *door) stream(c net.Conn, next uint64) {
	for {
		if !d.await(heartbeat, func(h store.Head) bool { return h.Round >= next }) {
			// A server that has fallen behind lets its readers go elsewhere.
			if !d.CaughtUp() || !d.write(c, []byte(":\n\n")) {
				return
			}
			continue
		}
		if d.rate != nil && next < d.Store.Head().Round {
			time.Sleep(d.rate.Reserve().Delay()) // replaying history costs what reading it does
		}
		r, err := d.round(next)
		if err != nil || !d.write(c, r.event) {
			return // the reader resumes from the last round that it got
		}
		next++
	}
}

func (d *door) write(c net.Conn, b []byte) bool {
	_ = c.SetWriteDeadline(time.Now().Add(d.limits.WriteTimeout)) // the write reports a closed connection
	_, err := c.Write(b)
	return err == nil
}
