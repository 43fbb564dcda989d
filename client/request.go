package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode"

	"tallyglass.example/tallyglass/beacon"
)

const (
	timeout    = 5 * time.Second // for the smallest answer
	slowestBPS = 64 << 10        // bytes a second; a larger answer gets longer

	maxRound    = 16 << 10
	maxDocument = 4 << 20 // a genesis or transcript of the largest committee fits twice
)

// download makes one request. Its time begins when it has a connection, and onSend is called. A request that ends early
// closes its connection, so with one deadline for both, a busy client would close each as soon as it had it.
func (l *line) download(ctx context.Context, method, path string, limit int64, onSend func()) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	answer, err := l.send(ctx, method, path, func() {
		onSend()
		allowed := timeout + time.Duration(limit/slowestBPS)*time.Second
		context.AfterFunc(ctx, l.client.clock.afterFunc(allowed, func() { cancel(context.DeadlineExceeded) }).stop)
	})
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	if !answer.isSuccess() {
		return answer.refusal()
	}
	body, err := io.ReadAll(io.LimitReader(answer, limit+1))
	if err != nil {
		return nil, unavailable(cmp.Or(context.Cause(ctx), err))
	} else if int64(len(body)) > limit {
		return nil, tooLong{unavailable(fmt.Errorf("its answer is longer than %d bytes", limit))}
	}
	return body, nil
}

// tooLong is the failure of an answer that is over its limit.
type tooLong struct{ error }

func (e tooLong) Unwrap() error { return e.error }

// An answer keeps its connection until it is closed.
type answer struct {
	ctx      context.Context // of its request
	cancel   func()          // of this attempt
	response *http.Response
	line     *line
	*turn
	whole bool // it has been read to its end
}

// send returns once an answer has begun. It tries twice, since a server may close an idle connection just then.
// An attempt that the client itself has abandoned does not count.
func (l *line) send(ctx context.Context, method, path string, onSend func()) (*answer, error) {
	// The URL names the chain, so that no cache can answer with another's rounds.
	c := l.client
	request, err := http.NewRequestWithContext(ctx, method, c.servers[l.server]+"/chains/"+c.hash.String()+path, nil)
	if err != nil {
		return nil, unavailable(err)
	}
	for retried := false; ; {
		t, err := l.await(ctx, path)
		if err == errQueued {
			return nil, err
		} else if err != nil {
			return nil, unavailable(cmp.Or(context.Cause(ctx), err))
		}
		onSend()
		if ctx.Err() != nil { // which is no reason to lose the connection
			l.giveBack(t)
			return nil, unavailable(context.Cause(ctx))
		}
		if t.conn.own == nil {
			request.Close = t.oneOff
		}
		sent := time.Now()
		t.conn.askedAt.CompareAndSwap(0, int64(c.clock.now()))
		attempt, cancel := context.WithCancel(ctx)
		keep := context.AfterFunc(t.conn.alive, cancel)
		response, err := t.conn.http.Do(request.WithContext(attempt))
		a, isKept := &answer{ctx: ctx, cancel: cancel, response: response, line: l, turn: t}, keep()
		if !isKept {
			a.Close()
			continue
		} else if err == nil {
			t.conn.askedAt.Store(0)
			t.conn.isQuick.Store(time.Since(sent) < quick)
			l.noteAnswer(a.isSuccess() && !response.Close && time.Since(sent) < 2*hedge+t.conn.distance)
			if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && t.onDate != nil {
				t.onDate(date)
			}
			return a, nil
		}
		a.Close()
		if retried || ctx.Err() != nil || t.conn.own == nil {
			return nil, unavailable(cmp.Or(context.Cause(ctx), err))
		}
		retried = true
	}
}

func (a *answer) Read(b []byte) (int, error) {
	n, err := a.response.Body.Read(b)
	a.whole = a.whole || err == io.EOF
	return n, err
}

// Close ends the connection too, if that is of no more use. HTTP/2 would keep one on which a stream has fallen silent.
// A mirror that is catching up refuses streams, and if each attempt cost a handshake, a crowd would be busy with those
// just when it was ready. An old one ends all the same, since a balancer may have tied it to a machine that refuses.
func (a *answer) Close() {
	if a.response != nil {
		a.response.Body.Close()
	}
	a.cancel()
	spoilt := (!a.whole || a.response.Close) && (a.conn.room == 1 || a.kind == feeding)
	if spoilt || (isStream(a.path) && !a.isSuccess() && time.Since(a.conn.since) > idleLimit) {
		a.conn.spoilt.Store(true)
	}
	if a.conn.spoilt.Load() && a.conn.room == 1 {
		a.conn.close()
	} else if a.conn.spoilt.Load() && context.Cause(a.ctx) == context.DeadlineExceeded {
		a.conn.abandon()
	}
	a.line.giveBack(a.turn)
}

func (a *answer) isSuccess() bool {
	return a.response.StatusCode == http.StatusOK || a.response.StatusCode == http.StatusAccepted
}

var errBadRequest = fmt.Errorf("%w (status 400)", ErrUnavailable)

// refusal turns any status but a success into an error, unless it brings a stamp.
func (a *answer) refusal() ([]byte, error) {
	response, path := a.response, a.path
	if response.StatusCode < http.StatusOK { // the body of a 101 is the bare connection, which no context ends
		return nil, unavailable(fmt.Errorf("status %d", response.StatusCode))
	}
	var problem struct {
		Detail  string
		Overdue bool
		Held    uint64       // its newest round, if it will not call that the latest
		Stamp   string       // of a draw whose status the server cannot know
		Chain   *beacon.Hash // the one that it serves, if that is not ours
	}
	limit := int64(maxRound)
	if isLookUp(path) {
		limit = maxLookUp
	}
	body, _ := io.ReadAll(io.LimitReader(a, limit))
	_ = json.Unmarshal(body, &problem) // the status says enough without it
	switch {
	case isLookUp(path) && problem.Stamp != "": // which is all that a look-up reads
		return body, nil
	case response.StatusCode == http.StatusNotFound && response.Header.Get("Retry-After") != "":
		return nil, ErrNotYet
	case response.StatusCode == http.StatusServiceUnavailable && problem.Overdue:
		return nil, ErrOverdue
	case problem.Chain != nil:
		return nil, fmt.Errorf("%w, %v", ErrWrongChain, *problem.Chain)
	case response.StatusCode == http.StatusBadRequest:
		return nil, fmt.Errorf("%w: %.200q", errBadRequest, problem.Detail)
	}
	err := unavailable(fmt.Errorf("status %d", response.StatusCode))
	if problem.Detail != "" { // it is quoted, as it may reach a terminal
		err = unavailable(fmt.Errorf("status %d, %.200q", response.StatusCode, problem.Detail))
	}
	if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusForbidden {
		return nil, noSuchFile{err}
	} else if response.StatusCode == http.StatusConflict {
		return nil, usedSlip{err}
	} else if c := a.line.client; path == latestPath && problem.Held > 0 && problem.Held < c.oldestCurrent() {
		return nil, staleRefusal{err, c.servers[a.line.server], problem.Held}
	}
	return nil, err
}

// unavailable keeps only err's text, so that a server's timeout cannot be
// taken for the end of the caller's context.
func unavailable(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("no answer in time")
	} else if inner, ok := errors.AsType[*url.Error](err); ok {
		err = inner.Err
	}
	// A server chooses some of the text, such as the names in its certificate, and it may reach a terminal.
	return fmt.Errorf("%w (%s)", ErrUnavailable, strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, err.Error()))
}
