package api_test

import (
	"fmt"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
)

func TestThroughNginx(t *testing.T) {
	s := start(t, period(time.Minute), func(c *api.Config) { c.Page.HTML = "the page" })
	s.Open(1)
	url := apitest.Nginx(t, s.URL)
	expect(t, "the page", get(url+"/"), 200, []byte("the page"))
	url += named
	stream := events(t, url+"/v1/stream", "1")
	for number := uint64(2); number <= 6; number++ {
		path, want := fmt.Sprint(url, "/v1/rounds/", number), round(number)
		// All that could go stale passes through the cache just before the tick.
		expect(t, "not yet", get(path), 404, nil)
		expect(t, "latest before", get(url+"/v1/rounds/latest"), 200, round(number-1).JSON())
		before := get(url + "/v1/rounds?from=1&count=6")
		waiter := later(path + "?wait=30s")
		counted := later(fmt.Sprint(url, "/v1/stream?count=1&role=second&from=", number))
		s.await("waiting", 3)

		s.Open(number)
		expect(t, "a stream that ends", <-counted, 200, []byte(greeting+event(number)))
		expect(t, "the waiter", <-waiter, 200, want.JSON())
		expect(t, "latest after", get(url+"/v1/rounds/latest"), 200, want.JSON())
		expect(t, "binary", get(path, "Accept", api.Binary), 200, want.Bytes())
		stream(number)
		if after := get(url + "/v1/rounds?from=1&count=6"); len(after.Body) <= len(before.Body) {
			t.Error("a short range was kept")
		}
	}

	s.Stop() // from here on, only the cache can answer
	cached := get(url+"/v1/rounds/4", "Accept", "text/html, */*")
	expect(t, "a cached round", cached, 200, round(4).JSON())
	if h := cached.Header; h.Get("X-Cache") != "HIT" || h.Get("Access-Control-Allow-Origin") != "*" || h.Get("Cache-Control") != forever {
		t.Errorf("its headers are %v", h)
	}
	expect(t, "with another wait", get(url+"/v1/rounds/4?wait=7s"), 200, round(4).JSON())
	expect(t, "in binary", get(url+"/v1/rounds/4", "Accept", api.Binary), 200, round(4).Bytes())
	expect(t, "by its tag", get(url+"/v1/rounds/4", "If-None-Match", cached.Header.Get("ETag")), 304, nil)
	expect(t, "HEAD", apitest.Do("HEAD", url+"/v1/rounds/4"), 200, []byte{})
	expect(t, "a whole range", get(url+"/v1/rounds?from=1&count=6"), 200, nil)
	expect(t, "latest", get(url+"/v1/rounds/latest"), 503, nil)
}

func TestNginxLimitsEachReader(t *testing.T) {
	s := start(t)
	s.Open(1)
	// The header stands in for addresses that this machine does not have.
	url := apitest.Nginx(t, s.URL, "readers 1000;", "readers 2; set_real_ip_from 127.0.0.1; real_ip_header X-From;")
	for i, from := range []string{"2001:db8:a:1::1", "2001:db8:a:2::1"} {
		go get(url+"/v1/rounds/2?wait=30s", "X-From", from)
		s.await("waiting", i+1)
	}
	for from, status := range map[string]int{"2001:db8:b::1": 429, "2001:db9::1": 200, "192.0.2.1": 200} {
		expect(t, from, get(url+"/v1/rounds/1", "X-From", from), status, nil)
	}
	s.Open(2)
}

func TestNginxCountsAnIPv4NetworkAsOneReader(t *testing.T) {
	s := start(t)
	s.Open(1)
	url := apitest.Nginx(t, s.URL, "readers 1000;", "readers 2; set_real_ip_from 127.0.0.1; real_ip_header X-From;")
	for i, from := range []string{"192.0.2.1", "192.0.2.2"} {
		go get(url+"/v1/rounds/2?wait=30s", "X-From", from)
		s.await("waiting", i+1)
	}
	expect(t, "another network", get(url+"/v1/rounds/1", "X-From", "192.0.3.1"), 200, nil)
	a := get(url+"/v1/rounds/1", "X-From", "192.0.2.3")
	expectLater(t, "the same network", a, 429)
	if a.Header.Get("Content-Type") != "application/problem+json" || a.Header.Get("Cache-Control") != "no-store" {
		t.Errorf("its headers are %v", a.Header)
	}
	s.Open(2)
}
