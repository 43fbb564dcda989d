package api_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

func TestThroughNginx(t *testing.T) {
	s := start(t, period(time.Minute), func(c *api.Config) { c.Page.HTML = "the page" })
	s.Seal(3)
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
		expect(t, "binary by its URL", get(path+"?binary=true"), 200, want.Bytes())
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
	expect(t, "in binary", get(url+"/v1/rounds/4?binary=true"), 200, round(4).Bytes())
	expect(t, "by its tag", get(url+"/v1/rounds/4", "If-None-Match", cached.Header.Get("ETag")), 304, nil)
	expect(t, "HEAD", apitest.Do("HEAD", url+"/v1/rounds/4"), 200, []byte{})
	expect(t, "a whole range", get(url+"/v1/rounds?from=1&count=6"), 200, nil)
	expect(t, "latest", get(url+"/v1/rounds/latest"), 503, nil)
}

// By the HTML standard, an EventSource comes back after a stream's end, and never after an error.
func TestAnEventSourceIsToldToComeBack(t *testing.T) {
	s := start(t)
	s.Open(1)
	comesBack := func(what, url string) {
		a := get(url+named+"/v1/stream", "Accept", "text/event-stream", "Last-Event-ID", "1")
		expect(t, what, a, 200, []byte(greeting))
		if a.Header.Get("Content-Type") != "text/event-stream" || a.Header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s: %v", what, a.Header)
		}
		expectLater(t, what+", for others", get(url+named+"/v1/stream"), 503)
	}
	s.Behind.Store(true)
	comesBack("catching up", s.URL)
	expect(t, "a bad request", get(s.URL+"/v1/stream", "Accept", "text/event-stream", "Last-Event-ID", "x"), 400, nil)
	s.Behind.Store(false)
	url := apitest.Nginx(t, s.URL)
	s.Behind.Store(true)
	comesBack("catching up behind nginx", url)
	s.Stop()
	comesBack("dead behind nginx", url)
}

func TestNginxLimitsEachReader(t *testing.T) {
	s := start(t)
	s.Open(1)
	// The header stands in for addresses that this machine does not have.
	url := apitest.Nginx(t, s.URL, "readers 1000;", "readers 2;", "real_ip_header proxy_protocol", "real_ip_header X-From")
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
	url := apitest.Nginx(t, s.URL, "readers 1000;", "readers 2;", "real_ip_header proxy_protocol", "real_ip_header X-From")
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

// A port that takes both kinds of address gives an IPv4 reader one of IPv6, and all of those begin alike.
func TestNginxTellsIPv4NetworksApartOnAnIPv6Port(t *testing.T) {
	probe, err := net.Listen("tcp6", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6")
	}
	probe.Close()
	s := start(t)
	s.Open(1)
	url := apitest.Nginx(t, s.URL, "listen 127.0.0.1:", "listen [::ffff:127.0.0.1]:", "backlog=4096;\n        limit_conn",
		"ipv6only=off; limit_conn", "callers 1200;", "callers 4;", "readers 1000;", "readers 3;")
	ask := func(from, path string) net.Conn {
		conn := dialFrom(t, from, url)
		conn.SetDeadline(time.Now().Add(30 * time.Second))
		request(conn, path)
		return conn
	}
	for i := range 3 {
		ask(fmt.Sprint("127.1.0.", 1+i), "/v1/rounds/2?wait=30s")
		s.await("waiting", i+1)
	}
	expect(t, "the same network", answer(ask("127.1.0.4", "/v1/rounds/1")), 429, nil)
	expect(t, "another network", answer(ask("127.1.1.1", "/v1/rounds/1")), 200, round(1).JSON())
	s.Open(2)
}

// nginx makes its cache's folder, but not the one above that, and Debian's package has no /var/cache/nginx.
func TestNginxsCacheNeedsNoFolderToBeMadeFirst(t *testing.T) {
	conf := chaintest.Must(os.ReadFile("../../deploy/nginx.conf"))
	if !regexp.MustCompile(`proxy_cache_path /var/cache/[^/ ]+ `).Match(conf) {
		t.Error("the cache's folder is not directly in /var/cache")
	}
}

// lookUps is how many readers of one network look a draw up at once.
const lookUps = 20

// lookUpsThatPass makes those look-ups, of draws that close at some time, and counts those that nginx passes to a mirror.
func lookUpsThatPass(t *testing.T, closes time.Time) (passed int) {
	reached, release := make(chan bool, 2*lookUps), make(chan struct{})
	mirror := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			reached <- true
			<-release
		}
	}))
	defer mirror.Close()
	url := apitest.Nginx(t, mirror.URL)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer close(release)
	for i := range lookUps {
		asking.Go(func() {
			get(fmt.Sprint(url, named, "/v1/draws/", closes.UTC().Format("20060102-1504-"), i))
			reached <- false
		})
	}
	for range lookUps {
		if <-reached {
			passed++
		}
	}
	return passed
}

// searchPlaces is how many look-ups of old draws may wait at a mirror whose searches a test holds.
const searchPlaces = 16

// One stranger takes every place, and goes on asking after the readers have come.
func TestNginxLetsNoNetworkTakeEveryPlaceForSearches(t *testing.T) {
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	held := api.HoldSearches(t)
	held.URL = apitest.Nginx(t, held.URL)
	release := sync.OnceFunc(func() { close(held.Release) })
	defer release()
	// Three ask, since the queue may take one for the stranger. They share a search, so they lose places one by one.
	const readers, before, after = 3, 2 * searchPlaces, 8 * searchPlaces
	type outcome struct {
		ofReader bool
		status   int
	}
	outcomes := make(chan outcome, before+readers+after)
	for wave, count := range []byte{before, readers, after} {
		for i := range count {
			network, id := 100+i, held.ID
			if wave != 1 {
				network = 0
				id[len(id)-1-wave] ^= 1 + i
			}
			asking.Go(func() { outcomes <- outcome{wave == 1, held.LookUp(network, id)} })
		}
		for range count {
			<-held.Arrived
		}
	}
	found := 0
	for i := range cap(outcomes) {
		if i == cap(outcomes)-searchPlaces { // all the others have lost their places
			release()
		}
		if o := <-outcomes; o.ofReader && o.status == http.StatusOK {
			found++
		}
	}
	if found == 0 {
		t.Error("no reader found the draw")
	}
}

// A studio's servers share a network, and all look its draw up as that falls due.
func TestNginxPassesANetworksLookUpsOfRecentDraws(t *testing.T) {
	if passed := lookUpsThatPass(t, time.Now()); passed != lookUps {
		t.Errorf("only %d look-ups passed", passed)
	}
}

// sendToNginx opens a connection, and sends some bytes as they are.
func sendToNginx(t *testing.T, url, text string) net.Conn {
	conn := chaintest.Must(net.Dial("tcp", strings.TrimPrefix(url, "http://")))
	t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, text) // nginx may have closed it already
	return conn
}

func TestNginxGivesUpOnHalfARequestWithinSeconds(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.Open(1)
	conn := sendToNginx(t, apitest.Nginx(t, s.URL), "GET /v1/info HTTP/1.1\r\n")
	conn.SetReadDeadline(time.Now().Add(30 * time.Second))
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is still open")
	}
}

// This nginx has 4,096 connections, and no firewall before it. The timeout is long, as if the stranger kept opening more.
func TestHalfRequestsFromOneAddressDoNotFillNginx(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.Open(1)
	url := apitest.Nginx(t, s.URL, "client_header_timeout 5s", "client_header_timeout 60s")
	for range 4800 {
		sendToNginx(t, url, "GET /v1/info HTTP/1.1\r\n")
		time.Sleep(time.Millisecond)
	}
	conn := dialFrom(t, "127.1.0.1", url)
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	request(conn, "/v1/rounds/1")
	expect(t, "a newcomer from another network", answer(conn), 200, round(1).JSON())
}

func TestShortConnectionsFromOneAddressDoNotUseUpNginxsPorts(t *testing.T) {
	churnAtFewPorts(t, "GET /v1/info", 200, 700)
}

func TestShortStreamsFromOneAddressDoNotUseUpNginxsPorts(t *testing.T) {
	churnAtFewPorts(t, "GET /v1/stream?from=2", 200, 700)
}

// The mirror ends the connection after these, but nginx has the whole answer, and was quicker one time in ten.
func TestLastAnswersToOneAddressDoNotUseUpNginxsPorts(t *testing.T) {
	t.Run("head", func(t *testing.T) { churnAtFewPorts(t, "HEAD /v1/stream", 200, 4000) })
	t.Run("refusal", func(t *testing.T) { churnAtFewPorts(t, "DELETE /v1/info", 405, 4000) })
}

// churnAtFewPorts has one address make a request and hang up, many times, and then wants a newcomer to be served.
// It plays the test again in a network namespace with only 200 ports. That has no TCP timestamps, without
// which Linux keeps a port for a minute after its connection has closed.
func churnAtFewPorts(t *testing.T, asked string, status, times int) {
	const inside = "TALLYGLASS_TEST_HAS_FEW_PORTS"
	const setUp = `(ip link set lo up && cd /proc/sys/net/ipv4 && echo 0 >tcp_timestamps && echo 40000 40199 >ip_local_port_range)`
	if os.Getenv(inside) == "" {
		if exec.Command("unshare", "--net", "sh", "-c", setUp).Run() != nil {
			t.Skip("this user cannot set up a network namespace")
		}
		play := exec.Command("unshare", "--net", "sh", "-c", setUp+` && exec "$0" "$@"`,
			chaintest.Must(os.Executable()), "-test.v", "-test.run=^"+t.Name()+"$")
		play.Env = append(os.Environ(), inside+"=1")
		if said, err := play.CombinedOutput(); err != nil {
			t.Errorf("%s", said)
		} else if strings.Contains(string(said), "--- SKIP") {
			t.Skipf("%s", said)
		}
		return
	}
	s := start(t)
	s.Open(1)
	url := apitest.Nginx(t, s.URL)
	for range times {
		conn := sendToNginx(t, url, asked+" HTTP/1.1\r\nHost: a\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		conn.(*net.TCPConn).SetLinger(0) // so that the stranger's own port is free at once
		if conn.Close(); err != nil || response.StatusCode != status {
			break
		}
	}
	newcomer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, 1), Port: 50000}}
	conn := chaintest.Must(newcomer.Dial("tcp", strings.TrimPrefix(url, "http://")))
	defer conn.Close()
	request(conn, "/v1/rounds/1")
	expect(t, "a newcomer from another network", answer(conn), 200, round(1).JSON())
}

func TestNginxRefusesBadRequestsWithProblemDocuments(t *testing.T) {
	s := start(t)
	s.Open(1)
	url := apitest.Nginx(t, s.URL)
	for request, status := range map[string]int{
		"GET /%zz HTTP/1.1": 400, "GET / HTTP/1.1\r\nX: " + strings.Repeat("x", 9000): 400, "TRACE / HTTP/1.1": 405,
	} {
		a := chaintest.Must(http.ReadResponse(bufio.NewReader(sendToNginx(t, url, request+"\r\nHost: a\r\n\r\n")), nil))
		if a.Body.Close(); a.StatusCode != status || a.Header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("%.20q gives %d with %v", request, a.StatusCode, a.Header)
		}
	}
}

// The sound mirror holds streams, which must not make it seem the busier one.
func TestNginxSendsNoMoreReadsToAMirrorThatOwesOne(t *testing.T) {
	s := start(t)
	s.Open(1)
	var hung atomic.Int32
	hanging := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/rounds/latest" {
			hung.Add(1)
			<-t.Context().Done()
		} else if r.URL.Path == "/v1/stream" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(hanging.Close)
	second := fmt.Sprintf("server %v max_fails=0; keepalive 1024;", hanging.Listener.Addr())
	url := apitest.Nginx(t, s.URL, "keepalive 1024;", second)
	for range 4 {
		stream := chaintest.Must(http.Get(url + "/v1/stream"))
		defer stream.Body.Close()
	}
	var served atomic.Int32
	for sent := int32(1); sent <= 10; sent++ {
		go func() {
			if apitest.Get(url+"/v1/rounds/latest").Status == 200 && t.Context().Err() == nil {
				served.Add(1)
			}
		}()
		apitest.Eventually(t, "the read is served or hangs", func() bool { return served.Load()+hung.Load() == sent })
	}
	if hung.Load() > 1 {
		t.Errorf("%d of 10 reads hang", hung.Load())
	}
}

// The second mirror is as if paused: its kernel accepts connections, and nothing answers.
func TestNginxPassesOverAPausedMirror(t *testing.T) {
	if known.Bug(t, "YS3", "a read hangs") {
		return
	}
	s, paused := start(t), apitest.Listen()
	defer paused.Close()
	s.Open(1)
	url := apitest.Nginx(t, s.URL, "keepalive 1024;", fmt.Sprintf("server %v max_fails=0; keepalive 1024;", paused.Addr()))
	reader := http.Client{Timeout: 5 * time.Second}
	for range 2 {
		answer, err := reader.Get(url + "/v1/rounds/latest")
		if err != nil {
			t.Fatalf("a read hangs: %v", err)
		}
		answer.Body.Close()
	}
}
