package api_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/valyala/fasthttp/fasthttputil"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The tests of connections and streams stay on sockets, since only those reach the poller that serves on Linux.
func dial(t testing.TB, url string) net.Conn {
	c := chaintest.Must(bubble.Dial(t.Context(), "tcp", strings.TrimPrefix(url, "http://")))
	t.Cleanup(func() { c.Close() })
	return c
}

func request(c net.Conn, path string) { fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", path) }

func answer(c net.Conn) apitest.Answer {
	response, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		return apitest.Answer{Body: []byte(err.Error())}
	}
	body, _ := io.ReadAll(response.Body)
	return apitest.Answer{Status: response.StatusCode, Header: response.Header, Body: body}
}

func expectLater(t *testing.T, what string, a apitest.Answer, status int) {
	t.Helper()
	if expect(t, what, a, status, nil); a.Header.Get("Retry-After") == "" {
		t.Errorf("%s has no Retry-After", what)
	}
}

func TestConnectionsAreBoundedAndMirrorsStillGetIn(t *testing.T) {
	for status, limit := range map[int]func(*api.Limits){
		503: func(l *api.Limits) { l.Connections = 3 },
		429: func(l *api.Limits) { l.PerAddress = 3 },
	} {
		reserved := apitest.Listen()
		s := start(t, func(c *api.Config) { limit(&c.Limits); c.Reserved = reserved })
		s.Open(1)
		first, _, _ := dial(t, s.URL), dial(t, s.URL), dial(t, s.URL)
		s.await("connections", 3)
		expectLater(t, "one more", get(s.URL+"/v1/rounds/1"), status)
		first.Close()
		s.await("connections", 2)
		expect(t, "after one has left", get(s.URL+"/v1/rounds/1"), 200, nil)
		expect(t, "the reserved way in", get("http://"+reserved.Addr().String()+"/v1/rounds/1"), 200, nil)
	}
}

func TestAClientThatHangsUpFreesItsPlace(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	s := start(t)
	s.Open(1)
	patient := dial(t, s.URL)
	request(patient, "/v1/rounds/2?wait=60s")
	for _, path := range []string{"rounds/2?wait=60s", "rounds/9?wait=60s", "history/openings/2/99?wait=60s", "history/seals/9/99?wait=60s", "stream?from=2"} {
		c := dial(t, s.URL)
		request(c, "/v1/"+path)
		s.await("waiting", 2)
		request(c, "/v1/"+path) // unread bytes must not hide the end
		c.Close()
		s.await("connections", 1)
	}
	s.Open(2)
	expect(t, "the client that stayed", answer(patient), 200, round(2).JSON())
}

func TestAFloodIsSlowedAndMirrorsAreNot(t *testing.T) {
	reserved := apitest.Listen()
	s := start(t, func(c *api.Config) { c.Limits.Rate, c.Reserved = 2, reserved })
	s.Open(1)
	var a apitest.Answer
	for i := 0; i < 100 && a.Status != 429; i++ {
		a = get(s.URL + "/v1/rounds/1")
	}
	expectLater(t, "the flood", a, 429)
	for range 20 {
		expect(t, "the reserved way in", get("http://"+reserved.Addr().String()+"/v1/rounds/1"), 200, nil)
	}
}

// The stranger's replay is slowed to the rate, and so keeps it spent for 40 s.
func TestWhatAMirrorNeedsToKeepUpIsServedThoughTheRateIsSpent(t *testing.T) {
	t.Parallel()
	s := start(t, func(c *api.Config) { c.Limits.Rate = 1 })
	s.Open(40)
	go io.Copy(io.Discard, newStreamer(t, s.URL).open("from=1", "1.1").body)
	for _, path := range []string{"history/openings/40/105", "history/seals/1/3", "history/shares/1/2"} {
		apitest.Eventually(t, path+" is refused", func() bool { return get(s.URL+"/v1/"+path).Status == 429 })
	}
	vital := []string{"history/openings/40/104", "history/seals/1/2", "rounds/latest", "lineage?from=1&changes=true"}
	for _, path := range vital {
		expect(t, path, get(s.URL+"/v1/"+path), 200, nil)
	}
}

func TestASlowSenderIsCutOff(t *testing.T) {
	s := start(t, func(c *api.Config) { c.Limits.ReadTimeout = 50 * time.Millisecond })
	c := dial(t, s.URL)
	fmt.Fprint(c, "GET /v1/info HTTP/1.1\r\nHo")
	expect(t, "half a request", answer(c), 408, nil)
	s.await("connections", 0)
}

// pipes are connections that hold only a few writes, so a reader that never
// reads soon stalls its answer.
func startOnPipes(t testing.TB, change func(*api.Limits)) (s *apitest.Server, dial func() net.Conn) {
	l := fasthttputil.NewInmemoryListener()
	s = apitest.Start(t, func(c *api.Config) { c.Listener.Close(); c.Listener = l; change(&c.Limits) })
	return s, func() net.Conn { return chaintest.Must(l.Dial()) }
}

func TestStalledReadersDenyNobody(t *testing.T) {
	s, dial := startOnPipes(t, func(l *api.Limits) { l.LargeBytes, l.Workers, l.WriteTimeout = 1, 1, time.Hour })
	s.Open(12)
	ask := func(path string) apitest.Answer {
		c := dial()
		defer c.Close()
		request(c, path)
		return answer(c)
	}
	paths := []string{"/v1/rounds?from=1", "/v1/rounds/1/transcript", "/v1/epochs/1/shares", "/v1/history/seals/1/4"}
	want := map[string][]byte{}
	for _, path := range paths {
		want[path] = ask(path).Body
	}
	for i := range 20 {
		deaf := dial()
		t.Cleanup(func() { deaf.Close() })
		go io.WriteString(deaf, strings.Repeat("GET "+paths[i%len(paths)]+" HTTP/1.1\r\nHost: x\r\n\r\n", 50))
		for _, path := range paths {
			expect(t, path, ask(path), 200, want[path])
		}
	}
	s.Open(13)
	expect(t, "the newest round", ask("/v1/rounds/13"), 200, round(13).JSON())
	expect(t, "a mirror's opening", ask("/v1/history/openings/13/77"), 200, recordsFrom(13, round(13).Proof.Opening[:]))
	newest := s.Store.Head().Sealed
	expect(t, "a mirror's seal", ask(fmt.Sprintf("/v1/history/seals/%d/99", newest)), 200, recordsFrom(newest, network.Seal(newest).Bytes()))
}

func TestAReaderThatNeverReadsIsCutOff(t *testing.T) {
	s := start(t, func(c *api.Config) { c.Limits.WriteTimeout = 50 * time.Millisecond })
	s.Open(12)
	deaf := dial(t, s.URL)
	s.await("connections", 1)
	go io.WriteString(deaf, strings.Repeat("GET /v1/rounds?from=1 HTTP/1.1\r\nHost: x\r\n\r\n", 5000))
	s.await("connections", 0)
}

func TestTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	defer issuer.Close()
	s := start(t, func(c *api.Config) { c.TLS = &tls.Config{Certificates: issuer.TLS.Certificates} })
	s.Open(1)
	response := chaintest.Must(issuer.Client().Get(strings.Replace(s.URL, "http", "https", 1) + "/v1/rounds/1"))
	defer response.Body.Close()
	if body := chaintest.Must(io.ReadAll(response.Body)); !bytes.Equal(body, round(1).JSON()) {
		t.Errorf("got %s", body)
	}
}

var serverError = regexp.MustCompile(`HTTP/1.1 5\d\d [\w ]+\r\n`)

// FuzzRequest sends any bytes and then ends its half of the connection, which also
// ends any wait. The server must answer in HTTP, never with a 5xx, and then close.
func FuzzRequest(f *testing.F) {
	if runtime.GOOS != "linux" {
		f.Skip("only Linux tells that a client has hung up")
	}
	l := chaintest.Must(net.ListenUnix("unix", &net.UnixAddr{Net: "unix"})) // TCP would run out of ports
	s := apitest.Start(f, func(c *api.Config) {
		c.Listener.Close()
		c.Listener, c.Page.HTML = l, "the page"
		c.Status = func() []byte { return []byte("{}") }
	})
	s.Open(5)
	for _, path := range []string{
		"rounds/latest", "rounds/2/transcript?wait=1ms", "rounds?from=2&count=9", "epochs/1/shares", "epochs/1/seal",
		"rounds?at=2027-01-15T08:00:03Z", "history/openings/1/99", "history/seals/1/99", "stream?from=2", "rounds/6?wait=60s",
	} {
		f.Add([]byte("GET " + named + "/v1/" + path + " HTTP/1.1\r\nHost: x\r\n\r\n"))
		f.Add([]byte("GET /v1/" + path + " HTTP/1.1\r\nHost: x\r\nAccept: " + api.Binary +
			";q=1\r\nIf-None-Match: *\r\nLast-Event-ID: 1\r\n\r\n"))
	}
	f.Add([]byte("GET /v1/info HT"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		c := chaintest.Must(net.DialUnix("unix", nil, l.Addr().(*net.UnixAddr)))
		defer c.Close()
		c.SetDeadline(time.Now().Add(5 * time.Second))
		go func() {
			c.Write(data)
			c.CloseWrite()
		}()
		said, err := io.ReadAll(c)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the server never finished, after %.200q", said)
		}
		if _, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(said)), nil); err != nil {
			t.Fatalf("%.200q is no answer: %v", said, err)
		}
		if failure := serverError.Find(said); failure != nil {
			t.Fatalf("the server failed: %q", failure)
		}
	})
}

func TestHTTPAtItsEdges(t *testing.T) {
	s := start(t)
	s.Open(1)
	const host = " HTTP/1.1\r\nHost: x\r\n"
	smuggled := "GET /v1/rounds/1" + host + "\r\n"
	for sent, want := range map[string]string{
		"GET /v1/rounds/1 HTTP/1.0\r\n\r\n": "200",
		smuggled + "HEAD /v1/info" + host + "\r\nGET /x" + host + "Connection: close\r\n\r\n" + smuggled: "200 200 404",
		"GET http://x/v1/rounds/1" + host + "Connection: close\r\n\r\n":                                  "200",
		"GET /v1/info" + host + fmt.Sprintf("Content-Length: %d\r\n\r\n", len(smuggled)) + smuggled:      "400",
		"GET /v1/info" + host + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + smuggled:                 "400",
		"POST /v1/info" + host + "\r\n" + smuggled:                                                       "405",
		"\x16\x03\x01 nonsense\r\n\r\n" + smuggled:                                                       "400",
	} {
		c := dial(t, s.URL)
		io.WriteString(c, sent)
		var statuses []string
		for _, rest := range strings.Split(string(chaintest.Must(io.ReadAll(c))), "HTTP/1.1 ")[1:] {
			statuses = append(statuses, rest[:3])
		}
		if got := strings.Join(statuses, " "); got != want {
			t.Errorf("%q got %s, want %s", sent, got, want)
		}
		c.Close()
	}
}

// Some give up just as the broadcaster takes them, and all must get exactly one answer.
func TestACrowdGetsEachRoundOnce(t *testing.T) {
	s := start(t)
	s.Open(1)
	s.Seal(3)
	const rounds, patient = 9, 150
	var crowd sync.WaitGroup
	for i := range patient + 10 {
		c, accept, wait := dial(t, s.URL), []string{"*/*", api.Binary}[i%2], "30s"
		if i >= patient {
			wait = "500us"
		}
		crowd.Go(func() {
			for number := uint64(2); number <= rounds; {
				fmt.Fprintf(c, "GET /v1/rounds/%d?wait=%s HTTP/1.1\r\nHost: x\r\nAccept: %s\r\n\r\n", number, wait, accept)
				if a := answer(c); a.Status != 404 || i < patient {
					expect(t, "a waiter", a, 200, [][]byte{round(number).JSON(), round(number).Bytes()}[i%2])
					number++
				}
			}
		})
	}
	for number := uint64(2); number <= rounds; number++ {
		apitest.Eventually(t, "the crowd waits", func() bool { return s.gauge("waiting") > patient })
		s.Open(number)
	}
	crowd.Wait()
}

func TestWhatAMirrorNeedsToKeepUpIsServedThoughEveryPlaceIsTaken(t *testing.T) {
	s := start(t, func(c *api.Config) { c.Limits = api.MemberLimits(); c.Limits.Connections = 1 })
	s.Open(2)
	request(dial(t, s.URL), "/v1/rounds/3?wait=60s")
	s.await("waiting", 1)
	s.wantStatus(200, "/v1/history/openings/2/66?wait=10s", "/v1/history/seals/1/2", "/v1/rounds/latest", "/v1/lineage")
	s.wantStatus(404, "/v1/history/openings/3/67?wait=60s") // at once, since a visit may not stay
	s.wantStatus(503, "/v1/rounds/1", "/v1/history/shares/1/2")
}

func TestAMirrorThatIsSeveralHandoversBehindGetsThemThoughTheRateIsSpent(t *testing.T) {
	t.Parallel()
	changing := chaintest.Changing(1, network.Params)
	s := start(t, func(c *api.Config) { c.Chain, c.Limits.Rate = changing.Chain, 1 })
	s.Open(40)
	go io.Copy(io.Discard, newStreamer(t, s.URL).open("from=1", "1.1").body)
	apitest.Eventually(t, "the rate is spent", func() bool { return get(s.URL+"/v1/info").Status == 429 })
	var got []*spec.Handover
	err := spec.ReadLineage(1, func(from uint64) ([]byte, error) {
		return get(fmt.Sprint(s.URL, "/v1/lineage?changes=true&from=", from)).Body, nil
	}, func(page *spec.Lineage) error {
		got = append(got, page.Handovers...)
		return nil
	})
	if err != nil || len(got) != 3 {
		t.Errorf("it got %d of 3 handovers: %v", len(got), err)
	}
}

// Each header that is parsed takes 64 bytes or more for as long as its request waits.
func TestARequestOfManyShortHeadersIsRefused(t *testing.T) {
	s := start(t)
	for headers, status := range map[string]int{
		strings.Repeat("a:\r\n", 1000):                     431,
		"Trailer: " + strings.Repeat("a,", 1000) + "a\r\n": 431,
		"a:" + strings.Repeat("b", 3900) + "\r\n":          200,
		strings.Repeat("a: b, c\r\n", 50):                  200,
	} {
		c := dial(t, s.URL)
		fmt.Fprintf(c, "GET /v1/info HTTP/1.1\r\nHost: x\r\n%s\r\n", headers)
		expect(t, headers[:20], answer(c), status, nil)
	}
}
