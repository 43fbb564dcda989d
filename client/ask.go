package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// hedge is the time between waves of requests: one server, a second, two
	// more, and then all the rest.
	hedge = 250 * time.Millisecond
	// linger is how long after the winner a server may answer, and keep its place in the
	// order. Its request goes on for longer, since cancelling one closes its connection.
	linger = time.Second
	// refusalWait is how long silent servers may hold up a plausible refusal.
	refusalWait = 900 * time.Millisecond

	timeout    = 5 * time.Second // for the smallest answer
	slowestBPS = 64 << 10        // bytes a second; a larger answer gets longer

	firstRetry = 50 * time.Millisecond
	lastRetry  = 800 * time.Millisecond

	maxRound    = 16 << 10
	maxDocument = 4 << 20 // a genesis or transcript of the largest committee fits twice
)

// A query is one thing that any server could answer.
type query[T any] struct {
	what, path string
	limit      int64 // on the answer's bytes
	// screen, if set, makes the cheap checks of an answer before verify makes the
	// costly ones. It may ask the same server for more.
	screen func(ctx context.Context, server string, body []byte) error
	verify func(body []byte) (T, error)
	// confirm, if set, has the last word on a verified answer. It too may ask the server for more.
	confirm func(ctx context.Context, server string, value T) error
	// plausible, if set, picks the failures that are probably the true answer.
	plausible func(error) bool
	// due, if set, is when the answer should appear. Servers are then asked to
	// hold the request, and asked again for as long as they fail.
	due time.Time
	// prepare, if set, runs before a request that is sent ahead of the due time.
	prepare func(ctx context.Context, server string)

	verifying  chan struct{}   // has a place for each core
	settled    chan struct{}   // is closed once no more answers are wanted
	leftBehind context.Context // ends when the servers that are still silent have lost their place
}

type reply[T any] struct {
	server string
	value  T
	err    error
}

// ask returns the first answer to q that verifies.
func ask[T any](ctx context.Context, c *Client, q query[T]) (none T, err error) {
	if ctx.Err() != nil {
		return none, q.failure(failures{ctx.Err()}, nil, nil)
	}
	dialled := c.chain != nil
	if dialled {
		c.compareLineages(ctx)
	}
	c.checkSpare(ctx)
	q.verifying, q.settled = make(chan struct{}, runtime.GOMAXPROCS(0)), make(chan struct{})
	requests, cancel := context.WithCancel(context.WithoutCancel(ctx))
	leftBehind, leave := context.WithCancel(context.Background())
	q.leftBehind = leftBehind
	defer func() {
		close(q.settled)
		if err != nil && (!q.due.IsZero() || q.limit > maxRound) { // a small read is cheaper than a handshake
			cancel()
			return
		}
		time.AfterFunc(linger, leave)
		time.AfterFunc(timeout, cancel)
	}()
	servers, warmSpare := c.servers.order()
	var askedAt []time.Time // by place
	failed, winner := map[string]error{}, 0
	early, patience := q.untilExpected(c), hedge
	if early == 0 {
		early = c.slowness.allowance()
		// Each failure brings in another server, which says nothing about slowness.
		defer func() { c.slowness.note(waitedFor(askedAt, winner), waitedFor(askedAt, len(failed)+1)) }()
	} else if warmSpare { // asking it costs little, so that is done as soon as a round is later than usual
		patience = c.pace.patience()
	}

	// A late round or a busy network looks the same at every server, and to every client.
	// If all then dialled all, the handshakes would make the next round late too. So a
	// client that is running asks its primary and its spare, and others only slowly.
	allowed := len(servers)
	var nextWidening <-chan time.Time
	if c.running() && len(servers) > 2 {
		allowed, nextWidening = 2, time.After(early+between(2*hedge, refusalWait))
	}
	replies, asked := make(chan reply[T]), 0
	launch := func(count int) {
		for ; count > 0 && asked < min(allowed, len(servers)); count, asked = count-1, asked+1 {
			go q.run(requests, c, servers, asked, replies)
			askedAt = append(askedAt, time.Now())
		}
	}
	widen := func() {
		if asked < len(servers) && c.servers.widenTo(servers[asked]) {
			allowed++
			launch(1)
		}
	}
	launch(1)
	waves := planWaves(time.Now().Add(early), patience, len(servers))
	nextWave, refusalDue := time.After(time.Until(waves[0].at)), time.After(refusalWait)
	var giveUp <-chan time.Time
	for !q.due.IsZero() || len(failed) < asked {
		select {
		case <-c.lineage.stopped:
			return none, q.failure(failures{c.lineage.conflict()}, nil, nil)
		case r := <-replies:
			err := c.lineage.conflict()
			if r.err == nil && dialled {
				err = c.lineage.verdict(ctx)
			}
			if err != nil {
				return none, q.failure(failures{err}, nil, nil)
			}
			if r.err == nil {
				winner = slices.Index(servers, r.server)
				c.servers.promote(r.server)
				for _, server := range servers[:asked] {
					if failed[server] != nil {
						c.servers.demote(server)
					}
				}
				return r.value, nil
			}
			late := errors.Is(r.err, ErrNotYet) || errors.As(r.err, new(*StaleError))
			if failed[r.server] == nil {
				if !late {
					allowed++ // the fault is this server's own, so another takes its place
				}
				launch(1)
			}
			fault := &ServerError{redacted(r.server), r.err}
			failed[r.server] = fault
			if r.err != errPending {
				c.report(fault)
			}
			if q.due.IsZero() && q.plausible != nil && q.plausible(r.err) {
				giveUp = refusalDue
			} else if q.due.IsZero() && giveUp == nil && len(failed) == asked {
				widen()
			}
		case <-nextWave:
			launch(waves[0].servers)
			waves = waves[1:]
			if len(waves) > 0 {
				nextWave = time.After(time.Until(waves[0].at))
			}
		case <-nextWidening:
			widen()
			if asked < len(servers) {
				nextWidening = time.After(c.servers.untilWidening())
			}
		case <-giveUp:
			return none, q.failure(nil, servers, failed)
		case <-ctx.Done():
			return none, q.failure(failures{ctx.Err()}, servers, failed)
		}
	}
	return none, q.failure(nil, servers, failed)
}

// waitedFor returns how long ago the server in some place was asked, or 0 if it was not.
func waitedFor(askedAt []time.Time, place int) time.Duration {
	if place >= len(askedAt) {
		return 0
	}
	return time.Since(askedAt[place])
}

// A wave is some more servers to ask, if no answer has come by a time.
type wave struct {
	at      time.Time
	servers int
}

// planWaves counts from when an answer can first be expected.
func planWaves(start time.Time, patience time.Duration, servers int) []wave {
	return []wave{{start.Add(patience), 1}, {start.Add(2 * hedge), 2}, {start.Add(3 * hedge), servers}}
}

// untilExpected returns how long it is until the answer can first appear.
func (q query[T]) untilExpected(c *Client) time.Duration {
	if q.due.IsZero() {
		return 0
	}
	return max(0, c.pace.expected(q.due).Sub(c.now()))
}

// failure names what was wanted, and then why and each server's fault, in the order of asking.
func (q query[T]) failure(why failures, servers []string, failed map[string]error) error {
	for _, server := range servers {
		if err := failed[server]; err != nil {
			why = append(why, err)
		}
	}
	return fmt.Errorf("cannot get %s: %w", q.what, why)
}

// run puts q to one of the servers: once, or until it is settled if q has a due time.
func (q query[T]) run(ctx context.Context, c *Client, servers []string, place int, replies chan<- reply[T]) {
	ctx = c.handshakes.attach(ctx, &need{server: servers[place], settled: q.settled,
		urgent:  place == 0 && !q.due.IsZero(), // each held request needs a connection of its own
		patient: place > 0 && c.running()})
	backoff := delay.Backoff{Min: firstRetry, Max: lastRetry}
	for {
		r := reply[T]{server: servers[place]}
		start := time.Now()
		keepPlace := context.AfterFunc(q.leftBehind, func() { c.servers.demote(servers[place]) })
		r.value, r.err = q.try(ctx, c, r.server)
		keepPlace()
		// "Not yet" is no fault before the due time.
		notYet := errors.Is(r.err, ErrNotYet)
		if !notYet || !c.now().Before(q.due) {
			select {
			case replies <- r:
			case <-q.settled:
				return
			}
		}
		if r.err == nil || q.due.IsZero() {
			return
		}
		// The jitter keeps a crowd of clients from coming back all at once.
		longest := backoff.Next()
		pause := between(longest/2, longest) - time.Since(start)
		if notYet && place > 1 && c.now().Sub(q.due) > tolerance {
			// The beacon has probably halted. No mirror has room for every client, so the
			// servers after the spare share about one held request between them.
			pause = between(0, 2*tolerance*time.Duration(len(servers)-2))
		}
		if !delay.SleepUnless(q.settled, pause) {
			return
		}
	}
}

// errSettled ends a request whose query is over. No caller sees it.
var errSettled = errors.New("no longer wanted")

// try makes one request, and checks its answer.
func (q query[T]) try(ctx context.Context, c *Client, server string) (none T, err error) {
	if q.prepare != nil && c.now().Before(q.due) {
		q.prepare(ctx, server)
	}
	var hold time.Duration
	if !q.due.IsZero() {
		hold = (min(max(0, q.due.Sub(c.now())), askAhead) + tolerance).Round(time.Second)
	}
	body, err := c.fetch(ctx, server, q.path, q.limit, hold)
	select {
	case <-q.settled:
		return none, errSettled
	default:
	}
	if err == nil && q.screen != nil {
		err = q.screen(ctx, server, body)
	}
	if err != nil {
		return none, err
	}
	// A true answer is the costliest to check, and 39 liars can each send one.
	// Checked together, they would all take 39 times as long.
	select {
	case q.verifying <- struct{}{}:
	case <-q.settled:
		return none, errSettled
	}
	value, err := q.verify(body)
	if err != nil || q.confirm != nil { // a success ends the query, so it keeps its place
		<-q.verifying
	}
	if err == nil && q.confirm != nil {
		err = q.confirm(ctx, server, value)
	}
	return value, err
}

// oneOff marks the context of requests whose connection is not worth a server's keeping.
type oneOff struct{}

// fetch returns the body of a 200. The server may hold the request for a time.
func (c *Client) fetch(ctx context.Context, server, path string, limit int64, hold time.Duration) ([]byte, error) {
	return c.request(ctx, http.MethodGet, server, path, limit, hold)
}

// request is fetch with any method.
func (c *Client) request(
	ctx context.Context, method, server, path string, limit int64, hold time.Duration,
) ([]byte, error) {
	// The URL names the chain, so that no cache can answer with another's rounds.
	address := server + "/chains/" + c.hash.String() + path
	if hold > 0 {
		address += "?wait=" + hold.String()
	}
	ctx, cancel := c.timed(ctx, hold+timeout+time.Duration(limit/slowestBPS)*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, address, nil)
	if err != nil {
		return nil, unavailable(err)
	}
	request.Close = ctx.Value(oneOff{}) != nil
	response, err := c.http.Do(request)
	if err != nil {
		return nil, unavailable(cmp.Or(context.Cause(ctx), err))
	}
	defer response.Body.Close()
	if !request.Close {
		c.servers.noteAnswer(server)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, limit+1))
	switch {
	case err != nil:
		return nil, unavailable(cmp.Or(context.Cause(ctx), err))
	case int64(len(body)) > limit:
		return nil, unavailable(fmt.Errorf("its answer is longer than %d bytes", limit))
	case response.StatusCode == http.StatusOK || response.StatusCode == http.StatusAccepted:
		return body, nil
	case response.StatusCode == http.StatusNotFound && response.Header.Get("Retry-After") != "":
		return nil, ErrNotYet
	}
	var problem struct {
		Detail string
		Chain  *beacon.Hash // the one that it serves, if that is not ours
	}
	_ = json.Unmarshal(body, &problem) // the status says enough without it
	if problem.Chain != nil {
		return nil, fmt.Errorf("%w, %v", ErrWrongChain, *problem.Chain)
	}
	why := fmt.Sprint("status ", response.StatusCode)
	if problem.Detail != "" {
		why += fmt.Sprintf(", %.200q", problem.Detail) // quoted, as it may reach a terminal
	}
	return nil, unavailable(errors.New(why))
}

// timed allows a request some time to get a connection, and as long again from then on. A request
// that ends early closes its connection, and a new one goes to the request that has waited longest.
// So with one deadline for both, a busy client would close each connection as soon as it had it.
func (c *Client) timed(ctx context.Context, allowed time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(allowed, func() {
		c.timedOut.Store(true)
		cancel(context.DeadlineExceeded)
	})
	restart := sync.OnceFunc(func() { timer.Reset(allowed) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { restart() }})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// running reports whether the client is past its start, in which it may ask all its servers quickly.
// A round ends that, and so does a timeout, since by then it has asked them all.
func (c *Client) running() bool { return c.timedOut.Load() || c.newestNumber() > 0 }

// unavailable keeps only err's text, so that a server's timeout cannot be
// taken for the end of the caller's context.
func unavailable(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("no answer in time")
	} else if inner, ok := errors.AsType[*url.Error](err); ok {
		err = inner.Err
	}
	return fmt.Errorf("%w (%v)", ErrUnavailable, err)
}

// between returns a random duration from least to most.
func between(least, most time.Duration) time.Duration { return least + rand.N(most-least+1) }
