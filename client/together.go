package client

import (
	"context"
	"sync"
	"time"
)

// togetherEvery is the least time between two joint requests for one thing at one server.
const togetherEvery = time.Second

// together holds a client's joint requests. In a halt, each read of the latest round must hear every
// server. Without these, a crowd's load would then grow by as many times as it has servers.
type together struct {
	mu   sync.Mutex
	last map[string]*jointRequest // by URL
}

// A jointRequest answers all the reads that joined it before it was sent.
// So none gets an answer that is older than itself.
type jointRequest struct {
	at     time.Time // when it may be sent
	closed bool      // it has been sent, or nobody wants it any more
	reads  int       // that still want it
	cancel func()

	done chan struct{} // is closed when the rest is set
	body []byte
	err  error
}

// fetchTogether is fetch by a joint request, whose first connection waits for no budget.
func (c *Client) fetchTogether(ctx context.Context, server, path string, limit int64) ([]byte, error) {
	t, url := &c.together, server+path
	r := t.join(url, func(ctx context.Context) ([]byte, error) {
		return c.fetch(purpose{needed: fromTheStart(), brief: c.feed.isWanted()}.attach(ctx), server, path, limit)
	})
	defer t.leave(r)
	select {
	case <-r.done:
		return r.body, r.err
	case <-ctx.Done():
		return nil, errSettled
	}
}

// delay returns how long it would be until every server's joint request for a path had been sent.
func (t *together) delay(servers []string, path string) (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, server := range servers {
		if last := t.last[server+path]; last != nil && last.closed {
			longest = max(longest, time.Until(last.at)+togetherEvery)
		} else if last != nil {
			longest = max(longest, time.Until(last.at))
		}
	}
	return longest
}

func (t *together) join(url string, fetch func(context.Context) ([]byte, error)) *jointRequest {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.last[url]
	if last != nil && !last.closed {
		last.reads++
		return last
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &jointRequest{at: time.Now(), reads: 1, cancel: cancel, done: make(chan struct{})}
	if last != nil {
		r.at = last.at.Add(togetherEvery)
	}
	t.last[url] = r
	go func() {
		defer close(r.done)
		turn := newAlarm(time.Until(r.at))
		defer turn.Stop()
		select {
		case <-turn.rang:
		case <-ctx.Done():
		}
		t.mu.Lock()
		r.closed = true
		t.mu.Unlock()
		time.AfterFunc(togetherEvery, func() { t.forget(url, r) })
		r.body, r.err = fetch(ctx)
	}()
	return r
}

func (t *together) leave(r *jointRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r.reads--
	if r.reads == 0 {
		r.closed = true
		r.cancel()
	}
}

func (t *together) forget(url string, r *jointRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last[url] == r {
		delete(t.last, url)
	}
}
