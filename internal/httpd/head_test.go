package httpd

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func inputOf(text string) *input {
	return &input{Reader: bufio.NewReaderSize(strings.NewReader(text), maxRequest)}
}

func TestAHeadIsReadWithoutWhatIsMeantForOthers(t *testing.T) {
	const start, end = "GET /a HTTP/1.1\r\nHost: x\r\n", "\r\naccept: b\r\n\r\n"
	fill := func(name string, length int) string {
		return name + strings.Repeat("c", length-len(start+name+end))
	}
	for headers, want := range map[string]error{
		fill("Cookie: ", maxRequest):                    nil,
		fill("Cookie: ", maxRequest+1):                  nil,
		fill("Authorization: ", maxHead):                nil,
		fill("Cookie: a\r\n ", maxHead):                 nil,
		"Cookie: " + strings.Repeat("a,", 1000):         nil,
		fill("Cookie: ", maxHead+1):                     errTooLong,
		fill("If-None-Match: ", maxRequest+1):           errTooLong,
		strings.Repeat("Cookie: a\r\n", 1000) + "b: c":  errTooLong,
		"Cookie: ,\r\nb: " + strings.Repeat("a,", 1000): errTooLong,
	} {
		in := inputOf(start + headers + end + "next")
		err := in.readHead(func() {})
		rest, _ := io.ReadAll(in)
		if err != want || (err == nil && (string(in.header.Peek("Accept")) != "b" || string(rest) != "next")) {
			t.Errorf("%.30q of %d bytes gave %v, and left %.30q", headers, len(headers), err, rest)
		}
	}
}

// Another parser may take a lone CR for the end of a line, and so find a body.
func TestALongHeadIsRefusedForALoneCRAsAShortOneIs(t *testing.T) {
	for length := maxRequest - 50; length < maxRequest+5; length++ { // so that the CR is at each end of a piece
		for after, good := range map[string]bool{"": true, "\rContent-Length: 5": false, "\r": false, "\x00": false} {
			in := inputOf("GET /a HTTP/1.1\r\nHost: x\r\nb:" + strings.Repeat("c", length) + after + "\r\n\r\n")
			if err := in.readHead(func() {}); (err == nil) != good {
				t.Fatalf("%q after %d bytes gave %v", after, length, err)
			}
		}
	}
}

func TestEveryHeaderThatIsAskedForIsKept(t *testing.T) {
	asks, count := regexp.MustCompile(`(?:\.Header|header\.Peek|header\.PeekAll)\("([\w-]+)"\)`), 0
	files := append(chaintest.Must(filepath.Glob("*.go")), chaintest.Must(filepath.Glob("../api/*.go"))...)
	for _, file := range files {
		if strings.HasSuffix(file, "_test.go") || file == "head.go" {
			continue
		}
		for _, ask := range asks.FindAllStringSubmatch(string(chaintest.Must(os.ReadFile(file))), -1) {
			if count++; !usedHeader.MatchString(ask[1] + ":") {
				t.Errorf("%s asks for %s, which a long request would lose", file, ask[1])
			}
		}
	}
	if count < 6 {
		t.Errorf("only %d were found", count)
	}
}

// A parser with room for everything must find the same request, and the same end of it.
func FuzzALongHeadMeansTheSame(f *testing.F) {
	for _, after := range []string{
		"\r\n\r\n", "\r\nContent-Length: 5\r\n\r\nhello", "\r\nContent-Length : 5\r\n\r\n", "\nAccept: a\r\n b\r\n\r\n",
		"\r\n Content-Length: 5\r\n\r\n", "\r\nTransfer-Encoding: chunked\r\n\r\n", "\r\nConnection: close\n\nGET /",
	} {
		f.Add("Host: x\r\nCookie: ", uint16(maxRequest), after)
	}
	f.Fuzz(func(t *testing.T, before string, length uint16, after string) {
		text := "GET /a HTTP/1.1\r\n" + before + strings.Repeat("c", int(length)) + after
		in, roomy := inputOf(text), bufio.NewReaderSize(strings.NewReader(text), len(text)+1)
		var want fasthttp.RequestHeader
		if in.readHead(func() {}) != nil || want.Read(roomy) != nil {
			return
		}
		got := &in.header
		if got.ContentLength() != want.ContentLength() || got.ConnectionClose() != want.ConnectionClose() ||
			!bytes.Equal(got.Peek("Accept"), want.Peek("Accept")) ||
			!bytes.Equal(chaintest.Must(io.ReadAll(in)), chaintest.Must(io.ReadAll(roomy))) {
			t.Errorf("it was read as %.300q", got.RawHeaders())
		}
	})
}

func TestALongHeadGetsThroughTLS(t *testing.T) {
	head := "GET /a HTTP/1.1\r\nHost: x\r\nCookie: " + strings.Repeat("c", maxHead-100) + "\r\n\r\n"
	for _, record := range []int{1400, maxRequest, 16 << 10} {
		s := startServer(t, "TLS")
		secure := tls.Client(s.dialTCP(), &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		go func() {
			for piece := range slices.Chunk([]byte(head+head), record) {
				secure.Write(piece)
			}
		}()
		(&testClient{secure, t, bufio.NewReader(secure)}).want("/a", "/a")
	}
}
