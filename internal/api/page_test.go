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

func TestTheLiveViewHasAPageOfItsOwn(t *testing.T) {
	s := start(t, func(c *api.Config) {
		c.Page = api.Page{HTML: "whole", Policy: "one", Live: &api.Page{HTML: "live", Policy: "two; frame-ancestors 'none'"}}
	})
	for path, want := range map[string][2]string{"/": {"whole", "one"}, "/d/live": {"whole", "one"}, "/live": {"live", "two"}} {
		a := get(s.URL + path)
		if got := [2]string{string(a.Body), a.Header.Get("Content-Security-Policy")}; got != want {
			t.Errorf("%s: got %q, want %q", path, got, want)
		}
	}
}

func TestTheGenesisIsCompressedForThoseWhoAcceptThat(t *testing.T) {
	s := start(t)
	for path, want := range map[string][]byte{"/v1/info": network.Info(), "/v1/info?brief=true": network.BriefInfo()} {
		expect(t, path, get(s.URL+path, "Accept-Encoding", "identity"), 200, want)
		cached := get(s.URL+api.ChainPath(network.Hash())+path, "Accept-Encoding", "gzip", "X-Forwarded-For", "192.0.2.1")
		expect(t, "for a proxy's cache, "+path, cached, 200, want)
		zipped := get(s.URL+path, "Accept-Encoding", "gzip")
		got := chaintest.Must(io.ReadAll(chaintest.Must(gzip.NewReader(bytes.NewReader(zipped.Body)))))
		if !bytes.Equal(got, want) || zipped.Header.Get("Vary") != "Accept-Encoding" {
			t.Errorf("%s: got %s, with %v", path, got, zipped.Header)
		}
	}
}
