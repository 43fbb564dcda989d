package api

import (
	"fmt"
	"net/http"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
)

var (
	errNoRoute    = httpd.Refuse(http.StatusNotFound, "there is no such path; start at /v1/info or /v1/rounds/latest")
	errPruned     = httpd.Refuse(http.StatusGone, "this server no longer keeps those shares; ask another")
	errCatchingUp = httpd.Later(http.StatusServiceUnavailable, "this server is catching up")
	errNoneHeld   = httpd.Later(http.StatusNotFound, "this server holds no round yet")
	errUnreadable = httpd.Later(http.StatusServiceUnavailable,
		"this server cannot read that from its disk; ask another")
)

func badRequest(format string, args ...any) error {
	return httpd.Refuse(http.StatusBadRequest, fmt.Sprintf(format, args...))
}

// otherChain refuses a URL that names a chain other than the one that is served.
// It tells which that is, so that clients can explain the mistake.
func otherChain(served spec.Hash) *httpd.Problem {
	p := httpd.Refuse(http.StatusNotFound, "this server serves only chain "+served.String())
	p.More = map[string]any{"chain": served.String()}
	return p
}
