package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// jointEvery is the least time between two joint reads of one thing at one server. In a halt, each read of the latest
// round must hear every server. Without this, a crowd's load would then grow by as many times as it has servers.
const jointEvery = time.Second

// A call is one request, which answers all the callers that have joined it before it was sent.
// So none gets an answer that is older than itself.
type call struct {
	at      time.Time // when it may enter the line, and then when it was sent
	closed  bool      // it has been sent, or nobody wants it any more
	callers int
	cancel  func()

	done chan struct{} // is closed when the rest is set
	body []byte
	err  error
}

type callKey struct {
	path string
	kind kind
}

// calls holds the last call for each thing at one server.
type calls struct {
	mu   sync.Mutex
	last map[callKey]*call
}

func (c *Client) lineTo(server string) *line { return c.lines[slices.Index(c.servers, server)] }

// fetch returns the body of a 200, which the caller must not change.
func (c *Client) fetch(ctx context.Context, server, path string, limit int64) ([]byte, error) {
	return c.request(ctx, http.MethodGet, server, path, limit)
}

// request is fetch with any method. A read that has stalled on a kept connection is raced on a new one.
func (c *Client) request(ctx context.Context, method, server, path string, limit int64) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, unavailable(context.Cause(ctx))
	}
	l := c.lineTo(server)
	joined := l.join(ctx, method, path, limit)
	defer l.leave(joined)
	overdue, stop := c.clock.after(stalled)
	defer stop()
	for rival := new(call); ; {
		select {
		case <-joined.done:
			return joined.body, joined.err
		case <-overdue:
			overdue = nil
			if purposeOf(ctx).kind < feeding && l.doubt() { // feeds and hearings have their own rules for silence
				rival = l.join(ctx, method, path, limit)
				defer l.leave(rival)
			}
		case <-rival.done:
			if !errors.Is(rival.err, ErrUnavailable) || isNoFile(rival.err) {
				return rival.body, rival.err
			}
			rival = new(call)
		case <-ctx.Done():
			return nil, unavailable(context.Cause(ctx))
		}
	}
}

func (l *line) join(ctx context.Context, method, path string, limit int64) *call {
	l.calls.mu.Lock()
	defer l.calls.mu.Unlock()
	key := callKey{path, purposeOf(ctx).kind}
	if last := l.calls.last[key]; last != nil && !last.closed {
		last.callers++
		return last
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	made := &call{at: l.calls.nextAt(key), callers: 1, cancel: cancel, done: make(chan struct{})}
	l.calls.last[key] = made
	pause := time.Until(made.at)
	go func() {
		defer close(made.done)
		defer cancel()
		shut := sync.OnceFunc(func() { l.calls.shut(key, made) })
		defer shut()
		if pause > 0 {
			delay.Sleep(ctx, pause)
		}
		// A server may close a connection on which this process has long been paused. That is no failure of the server's.
		for again := true; again; {
			pauses := l.client.clock.read().pauses
			made.body, made.err = l.download(ctx, method, path, limit, shut)
			again = l.client.clock.read().pauses > pauses && errors.Is(made.err, ErrUnavailable) && ctx.Err() == nil
		}
	}()
	return made
}

// leave ends a call that nobody wants. If it has been sent it gets time to finish, which keeps its connection open.
func (l *line) leave(left *call) {
	if isClosed(left.done) {
		return
	}
	l.calls.mu.Lock()
	defer l.calls.mu.Unlock()
	left.callers--
	if left.callers == 0 && left.closed {
		time.AfterFunc(timeout, left.cancel)
	} else if left.callers == 0 {
		left.closed, left.at = true, left.at.Add(-jointEvery) // it puts the next one off no further
		left.cancel()
	}
}

// shut lets no more callers join a call, and forgets it once it holds no other back.
func (c *calls) shut(key callKey, sent *call) {
	forget := func() {
		if c.last[key] == sent {
			delete(c.last, key)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !sent.closed {
		sent.closed, sent.at = true, time.Now()
	}
	if key.kind != joint {
		forget()
		return
	}
	time.AfterFunc(jointEvery, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		forget()
	})
}

// nextAt returns when the call that a caller would join may enter the line. It needs the lock.
func (c *calls) nextAt(key callKey) time.Time {
	switch last := c.last[key]; {
	case last == nil || key.kind != joint:
		return time.Now()
	case last.closed:
		return later(time.Now(), last.at.Add(jointEvery))
	default:
		return last.at
	}
}

// untilJoint returns how long a joint read would be held back.
func (c *calls) untilJoint(path string) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Until(c.nextAt(callKey{path, joint}))
}
