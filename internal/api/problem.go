package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
)

// A problem is a refusal, served as in RFC 9457.
type problem struct {
	Status int
	Detail string
	Retry  time.Duration // 0 if asking again cannot help
}

var (
	errNoRoute    = &problem{http.StatusNotFound, "there is no such path; start at /v1/info or /v1/rounds/latest", 0}
	errMethod     = &problem{http.StatusMethodNotAllowed, "use GET or HEAD", 0}
	errPruned     = &problem{http.StatusGone, "this server no longer keeps those shares; ask another", 0}
	errRate       = &problem{http.StatusTooManyRequests, "this server takes few requests; read from a mirror", time.Second}
	errCrowding   = &problem{http.StatusTooManyRequests, "your address holds too many connections", time.Second}
	errFull       = &problem{http.StatusServiceUnavailable, "this server holds too many connections", time.Second}
	errBusy       = &problem{http.StatusServiceUnavailable, "this server is busy with other large or old reads", time.Second}
	errCatchingUp = &problem{http.StatusServiceUnavailable, "this server is catching up", time.Second}
	errUnreadable = &problem{http.StatusServiceUnavailable, "this server cannot read that from its disk; ask another", time.Second}
	errStopping   = &problem{http.StatusServiceUnavailable, "this server is stopping", time.Second}
)

func badRequest(format string, args ...any) *problem {
	return &problem{Status: http.StatusBadRequest, Detail: fmt.Sprintf(format, args...)}
}

func (p *problem) Error() string { return p.Detail }
func (p *problem) title() string { return http.StatusText(p.Status) }

func (p *problem) body() []byte {
	b, _ := json.Marshal(struct { // strings and a number cannot fail
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}{p.title(), p.Status, p.Detail})
	return append(b, '\n')
}

func (s *server) refuse(ctx *fasthttp.RequestCtx, err error) {
	p, ok := err.(*problem)
	if !ok {
		// The store logs its own damage, once. A reader could repeat this at will.
		s.Log.Debug("a read failed", "error", err)
		p = errUnreadable
	}
	h := &ctx.Response.Header
	h.SetStatusCode(p.Status)
	h.SetContentType(typeProblem)
	h.Set("Cache-Control", cacheNever)
	if p.Retry > 0 {
		// Rounded down, so that an obedient client is never late for a round.
		h.Set("Retry-After", strconv.FormatInt(max(1, int64(p.Retry/time.Second)), 10))
		h.Set("Access-Control-Expose-Headers", "Retry-After")
	}
	ctx.SetBody(p.body())
}

// unreadable answers what did not parse as a request.
func (s *server) unreadable(ctx *fasthttp.RequestCtx, err error) {
	p := badRequest("that is not an HTTP request that this server takes")
	if errors.As(err, new(*fasthttp.ErrSmallBuffer)) {
		p = &problem{Status: http.StatusRequestHeaderFieldsTooLarge, Detail: "a request may be 4 KiB"}
	} else if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() {
		p = &problem{Status: http.StatusRequestTimeout, Detail: "the request took too long to arrive"}
	}
	s.refuse(ctx, p)
	s.metrics.answered(p.Status)
}
