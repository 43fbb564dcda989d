package dial_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/dial"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// answerOnce is a name server that knows only bücher.test, which is this machine.
func answerOnce(conn net.Conn) {
	defer conn.Close()
	var size uint16
	var m dnsmessage.Message
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	} else if query, _ := io.ReadAll(io.LimitReader(conn, int64(size))); m.Unpack(query) != nil {
		return
	}
	q := m.Questions[0]
	m.Response, m.RecursionAvailable = true, true
	if q.Name.String() != "xn--bcher-kva.test." {
		m.RCode = dnsmessage.RCodeNameError
	} else if q.Type == dnsmessage.TypeA {
		m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
			Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
	}
	answer := chaintest.Must(m.Pack())
	conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

// Each has its default dialler, and only the name server is the test's.
func TestClientsMirrorsAndMembersReachAPeerWhileDNSIsDown(t *testing.T) {
	var isDown atomic.Bool
	system := net.DefaultResolver
	defer func() { net.DefaultResolver = system }()
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		if isDown.Load() {
			return nil, os.ErrDeadlineExceeded
		}
		near, far := net.Pipe()
		go answerOnce(far)
		return near, nil
	}}
	t.Setenv("NO_PROXY", "*")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusTeapot)
	}))
	defer server.Close()
	host, port := "bücher.test", fmt.Sprint(":", server.Listener.Addr().(*net.TCPAddr).Port)
	peers := filepath.Join(t.TempDir(), "peers.json")
	chaintest.Must(0, os.WriteFile(peers, fmt.Appendf(nil, `{"ann": %q}`, dial.ASCII(host)+port), 0o600))

	reader := chaintest.Must(client.New(chaintest.New(1, 4, spec.Params{}).Reader(), []string{"http://" + host + port}))
	mirror := chaintest.Must(upstream.New("http://" + host + port))
	member := chaintest.Must(ceremony.OpenDirectory(peers, slog.New(slog.DiscardHandler)))
	for _, down := range []bool{false, true} {
		isDown.Store(down)
		if _, err := reader.Transcript(t.Context(), 1); !strings.Contains(fmt.Sprint(err), "status 418") {
			t.Errorf("with DNS down %v, a client got %v", down, err)
		}
		if _, err := mirror.Status(t.Context()); !strings.Contains(fmt.Sprint(err), "status 418") {
			t.Errorf("with DNS down %v, a mirror got %v", down, err)
		}
		if conn, err := member.Dial(t.Context(), "ann"); err != nil {
			t.Errorf("with DNS down %v, a member got %v", down, err)
		} else {
			conn.Close()
		}
	}
}
