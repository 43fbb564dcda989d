package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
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

// chainsPath follows the server's own URL in every request.
const chainsPath = "/chains/"

// fetch returns the body of a 200.
func (c *Client) fetch(ctx context.Context, server, path string, limit int64) ([]byte, error) {
	if isLookUp(path) {
		return c.fetchInLine(ctx, server, path, limit)
	}
	return c.request(ctx, http.MethodGet, server, path, limit)
}

// request is fetch with any method. A server may close a connection on which this process has long been paused.
// That is no failure of the server's, so the request is made again.
func (c *Client) request(ctx context.Context, method, server, path string, limit int64) ([]byte, error) {
	for {
		attempt, end := c.timed(ctx, timeout+time.Duration(limit/slowestBPS)*time.Second)
		body, err := c.download(attempt, method, server, path, limit)
		if paused := end(); !paused || !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
			return body, err
		}
	}
}

func (c *Client) download(ctx context.Context, method, server, path string, limit int64) ([]byte, error) {
	answer, err := c.send(ctx, method, server, path)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	body, err := io.ReadAll(io.LimitReader(answer, limit+1))
	if err != nil {
		return nil, unavailable(cmp.Or(context.Cause(ctx), err))
	} else if int64(len(body)) > limit {
		return nil, unavailable(fmt.Errorf("its answer is longer than %d bytes", limit))
	}
	return body, nil
}

var errBadRequest = fmt.Errorf("%w (status 400)", ErrUnavailable)

// send returns once an answer has begun. Any status but a success becomes an error, unless it brings a stamp.
func (c *Client) send(ctx context.Context, method, server, path string) (io.ReadCloser, error) {
	// The URL names the chain, so that no cache can answer with another's rounds.
	request, err := http.NewRequestWithContext(ctx, method, server+chainsPath+c.hash.String()+path, nil)
	if err != nil {
		return nil, unavailable(err)
	}
	why := purposeOf(ctx)
	request.Close = why.oneOff
	response, err := c.http.Do(request)
	if errors.Is(err, errSettled) {
		return nil, errSettled
	} else if errors.Is(err, errQueued) {
		return nil, errQueued
	} else if err != nil {
		return nil, unavailable(cmp.Or(context.Cause(ctx), err))
	}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && why.onDate != nil {
		why.onDate(date)
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusAccepted {
		return response.Body, nil
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusOK { // the body of a 101 is the bare connection, which no context ends
		return nil, unavailable(fmt.Errorf("status %d", response.StatusCode))
	}
	var problem struct {
		Detail  string
		Overdue bool
		Stamp   string       // of a draw whose status the server cannot know
		Chain   *beacon.Hash // the one that it serves, if that is not ours
	}
	limit := int64(maxRound)
	if isLookUp(path) {
		limit = maxLookUp
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, limit))
	_ = json.Unmarshal(body, &problem) // the status says enough without it
	switch {
	case isLookUp(path) && problem.Stamp != "": // which is all that a look-up reads
		return io.NopCloser(bytes.NewReader(body)), nil
	case response.StatusCode == http.StatusNotFound && response.Header.Get("Retry-After") != "":
		return nil, ErrNotYet
	case response.StatusCode == http.StatusServiceUnavailable && problem.Overdue:
		return nil, ErrOverdue
	case problem.Chain != nil:
		return nil, fmt.Errorf("%w, %v", ErrWrongChain, *problem.Chain)
	case response.StatusCode == http.StatusBadRequest:
		return nil, fmt.Errorf("%w: %.200q", errBadRequest, problem.Detail)
	case problem.Detail != "": // it is quoted, as it may reach a terminal
		return nil, unavailable(fmt.Errorf("status %d, %.200q", response.StatusCode, problem.Detail))
	}
	return nil, unavailable(fmt.Errorf("status %d", response.StatusCode))
}

// timed allows a request some time to get a connection, and as long again from then on. A request
// that ends early closes its connection, and a new one goes to the request that has waited longest.
// So with one deadline for both, a busy client would close each connection as soon as it had it.
func (c *Client) timed(ctx context.Context, allowed time.Duration) (_ context.Context, end func() (paused bool)) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := c.clock.afterFunc(allowed, func() { cancel(context.DeadlineExceeded) })
	restart := sync.OnceFunc(timer.restart)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { restart() }})
	return ctx, func() bool {
		defer cancel(nil)
		return timer.stop()
	}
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
