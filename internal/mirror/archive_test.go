package mirror_test

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// archiveOf serves an export of one tile.
func archiveOf(t *testing.T, tile []byte) *upstream.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, name, _ := strings.Cut(r.URL.Path, "/v1/"); name {
		case spec.IndexFile:
			w.Write(spec.Index{}.JSON())
		case spec.TileFile(0):
			w.Write(tile)
		default:
			t.Errorf("an archive, which has no say in hearings, was asked for %s", name)
		}
	}))
	t.Cleanup(server.Close)
	return chaintest.Must(upstream.New(server.URL))
}

// withoutFirstTile stands for a server that lacks the seals and openings of the first 120 rounds.
func withoutFirstTile(t *testing.T, target string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a := apitest.Get(target+r.RequestURI, "Accept", r.Header.Get("Accept"))
		for part, oldest := range map[history.Part]uint64{history.Openings: 121, history.Seals: 31} {
			if !apitest.Asks(r, part) || a.Status != 200 || binary.BigEndian.Uint64(a.Body) >= oldest {
				continue
			}
			if cut := 8 + int(oldest-binary.BigEndian.Uint64(a.Body))*part.Size(net.Chain, 1); cut < len(a.Body) {
				a.Body = append(binary.BigEndian.AppendUint64(nil, oldest), a.Body[cut:]...)
			} else {
				a.Body = make([]byte, 8)
			}
		}
		w.Header()["Retry-After"] = a.Header["Retry-After"]
		w.WriteHeader(max(a.Status, 200))
		w.Write(a.Body)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestThePastThatUpstreamsLackComesFromAnArchive(t *testing.T) {
	t.Parallel()
	node := apitest.Start(t)
	node.Open(490)
	forgetful := withoutFirstTile(t, proxy(t, node.URL, same))
	without := start(t, config("", node.Now, forgetful))
	without.awaitStatus("/v1/tiles/1", 200)
	if a := apitest.Get(without.url + "/v1/tiles/0"); a.Status != 503 {
		t.Errorf("with no archive: %d", a.Status)
	}
	tile, forged := net.Tile(0).Bytes(), net.Tile(0).Bytes()
	copy(forged[48:], forged[:48])
	for _, dir := range []string{t.TempDir(), ""} { // a mirror, and a relay
		c := config(dir, node.Now, forgetful)
		c.Archives = []*upstream.Server{archiveOf(t, forged), archiveOf(t, tile)}
		m := start(t, c)
		m.awaitStatus("/v1/tiles/0", 200)
		if !bytes.Equal(apitest.Get(m.url+"/v1/tiles/0").Body, tile) {
			t.Error("it serves another tile")
		}
		m.stop()
	}
}
