package apitest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// Proxy relays to a server, and lets change alter each good answer. Of an answer
// about history it gets only the records, and if it returns nil for those the whole body is empty.
func Proxy(t testing.TB, target string, change func(r *http.Request, body []byte) []byte) string {
	s := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a := Get(target+strings.Replace(r.RequestURI, "wait=10000ms", "wait=50ms", 1), "Accept", api.Binary)
		if a.Status == http.StatusOK {
			head := 0
			if strings.Contains(r.URL.Path, "/history/") {
				head = 8
			}
			body := a.Body
			a.Body = change(r, body[head:])
			if a.Body != nil {
				a.Body = slices.Concat(body[:head], a.Body)
			}
		}
		w.Header()["Retry-After"] = a.Header["Retry-After"]
		w.WriteHeader(max(a.Status, http.StatusOK))
		w.Write(a.Body)
	}))
	t.Cleanup(s.Close)
	return s.URL
}

// Asks reports whether a request is for a part of history.
func Asks(r *http.Request, part history.Part) bool {
	return strings.Contains(r.URL.Path, "/history/"+part.String()+"/")
}

// AsksFor reports whether a request is for records among which is a certain one.
func AsksFor(r *http.Request, part history.Part, number uint64) bool {
	var first, end uint64
	_, rest, _ := strings.Cut(r.URL.Path, "/history/"+part.String()+"/")
	_, err := fmt.Sscanf(rest, "%d/%d", &first, &end)
	return err == nil && first <= number && number < end
}
