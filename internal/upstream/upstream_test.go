package upstream_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// FuzzAnswer gives every fetch the same bytes. Whatever then passes its check
// must be the chain's own, in its one encoding.
func FuzzAnswer(f *testing.F) {
	net, round := apitest.Network(), apitest.Round
	var body atomic.Pointer[[]byte]
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(*body.Load()) }))
	defer liar.Close()
	s := chaintest.Must(upstream.New(liar.URL))
	seals := slices.Concat(net.Seal(1).Bytes(), net.Seal(2).Bytes())
	openings := slices.Concat(round(2).Proof.Opening[:], round(3).Proof.Opening[:], round(4).Proof.Opening[:])
	shares := slices.Concat(apitest.Shares(0).Commitments, apitest.Shares(0).Encrypted)
	for _, seed := range [][]byte{seals, openings, shares, round(3).Bytes(), nil} {
		f.Add(seed)
	}
	sealed := func(epoch uint64) (spec.Epoch, error) { e, _ := net.Epoch(epoch); return e, nil }
	sealsPass := func(seals []*spec.Seal) bool {
		_, err := net.CheckSeals(seals)
		return err == nil && history.CheckLinks(net.Chain, 1, nil, seals) == nil
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		ctx := t.Context()
		body.Store(new(append(binary.BigEndian.AppendUint64(nil, 1), data...)))
		if got, err := s.Seals(ctx, net.Chain, 1, 2, 0); (err == nil && sealsPass(got)) !=
			(len(data) > 0 && len(data)%net.SealSize() == 0 && bytes.HasPrefix(seals, data)) {
			t.Errorf("as seals: %v", err)
		}
		body.Store(new(append(binary.BigEndian.AppendUint64(nil, 2), data...)))
		if got, err := s.Openings(ctx, net.Chain, 2, 3, 0); (err == nil && upstream.CheckOpenings(ctx, net.Chain, 2, got, sealed) == nil) !=
			(len(data) > 0 && len(data)%48 == 0 && bytes.HasPrefix(openings, data)) {
			t.Errorf("as openings: %v", err)
		}
		body.Store(&data)
		if got, err := s.Shares(ctx, net.Chain, 0); (err == nil && net.CheckShares(round(1).Proof.Header, got) == nil) != bytes.Equal(data, shares) {
			t.Errorf("as shares: %v", err)
		}
		if got, err := s.Latest(ctx, net.Chain); err == nil && net.CheckRound(got) == nil && !bytes.Equal(data, round(got.Number).Bytes()) {
			t.Error("it passed as a round")
		}
	})
}

func TestARedirectIsNotFollowed(t *testing.T) {
	victim := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was followed") }))
	defer victim.Close()
	liar := httptest.NewServer(http.RedirectHandler(victim.URL, http.StatusFound))
	defer liar.Close()
	if _, err := chaintest.Must(upstream.New(liar.URL)).Openings(t.Context(), apitest.Network().Chain, 1, 1, 0); err == nil {
		t.Error("a redirect passed as an answer")
	}
}

func TestAPasswordIsSentAndNeverShown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "hunter2" {
			t.Errorf("the password came as %q", password)
		}
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	s := chaintest.Must(upstream.New("http://me:hunter2@" + server.Listener.Addr().String()))
	if _, err := s.Status(t.Context()); strings.Contains(s.URL+err.Error(), "hunter2") {
		t.Errorf("%s: %v", s.URL, err)
	}
}

// Package http hands such an answer's connection over as its body, and no context ends a read from that.
func TestAServerThatSwitchesProtocolsHoldsNobody(t *testing.T) {
	closed := make(chan bool, 2)
	switcher := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n")
		conn.SetDeadline(time.Now().Add(20 * time.Second))
		_, err := io.Copy(io.Discard, conn)
		closed <- err == nil
	}))
	defer switcher.Close()
	s, chain := chaintest.Must(upstream.New(switcher.URL)), apitest.Network().Chain
	if _, err := s.Latest(t.Context(), chain); err == nil || !<-closed {
		t.Errorf("a fetch stayed until the server hung up: %v", err)
	}
	if s.Submit(t.Context(), chain, *apitest.Claim("new")); !<-closed {
		t.Error("a claim stayed until the server hung up")
	}
}
