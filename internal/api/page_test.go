package api_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestThePageIsCompressedForThoseWhoAcceptThat(t *testing.T) {
	page := strings.Repeat("the page ", 1000)
	s := start(t, func(c *api.Config) { c.Page.HTML = page })
	zipped := get(s.URL, "Accept-Encoding", "br, gzip;q=0.5")
	got := chaintest.Must(io.ReadAll(chaintest.Must(gzip.NewReader(bytes.NewReader(zipped.Body)))))
	if string(got) != page || len(zipped.Body) > len(page)/10 || zipped.Header.Get("Content-Encoding") != "gzip" {
		t.Errorf("got %d bytes for %d, with %v", len(zipped.Body), len(got), zipped.Header)
	}
	for accept, status := range map[string]int{"gzip": 304, "identity": 200, "br, gzip;q=0": 200} {
		a := get(s.URL, "Accept-Encoding", accept, "If-None-Match", zipped.Header.Get("ETag"))
		expect(t, accept, a, status, map[int][]byte{200: []byte(page)}[status])
		if a.Header.Get("Vary") != "Accept-Encoding" || a.Header.Get("Content-Encoding") != "" {
			t.Errorf("%s: %v", accept, a.Header)
		}
	}
}
