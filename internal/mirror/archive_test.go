package mirror_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/upstream"
)

// archiveOf serves an export of the first tiles. Those that are nil are missing.
func archiveOf(t *testing.T, tiles ...[]byte) *upstream.Server {
	files := map[string][]byte{spec.IndexFile: spec.Index{LastTile: uint64(len(tiles) - 1)}.JSON()}
	for i, tile := range tiles {
		files[spec.TileFile(uint64(i))] = tile
	}
	server := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, name, _ := strings.Cut(r.URL.Path, "/v1/")
		switch file, isKnown := files[name]; {
		case !isKnown:
			t.Errorf("an archive, which has no say in hearings, was asked for %s", name)
		case file == nil:
			http.NotFound(w, r)
		default:
			w.Write(file)
		}
	}))
	t.Cleanup(server.Close)
	return apitest.Upstream(server.URL)
}

// withoutFirstTiles stands for a server that lacks the seals and openings of so many tiles of 120 rounds.
func withoutFirstTiles(t *testing.T, target string, tiles uint64) string {
	server := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a := apitest.Get(target+r.RequestURI, "Accept", r.Header.Get("Accept"))
		for part, oldest := range map[history.Part]uint64{history.Openings: 120*tiles + 1, history.Seals: 30*tiles + 1} {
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
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(490)
		forgetful := withoutFirstTiles(t, proxy(t, node.URL, same), 1)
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
	})
}

func TestABadTileOfAnArchiveKeepsNoOtherFromBeingFetched(t *testing.T) {
	t.Parallel()
	sound, damaged := net.Tile(1).Bytes(), net.Tile(1).Bytes()
	damaged[100] ^= 1
	for name, middle := range map[string][]byte{"missing": nil, "damaged": damaged, "cut short": sound[:len(sound)-1]} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				node := apitest.Start(t)
				node.Open(490)
				forgetful := withoutFirstTiles(t, proxy(t, node.URL, same), 3)
				c := config(t.TempDir(), node.Now, forgetful)
				c.Archives = []*upstream.Server{archiveOf(t, net.Tile(0).Bytes(), middle, net.Tile(2).Bytes())}
				m := start(t, c)
				for _, round := range []uint64{1, 119, 120, 241, 360} {
					a := m.awaitStatus(fmt.Sprint("/v1/rounds/", round), 200)
					if !bytes.Equal(a.Body, apitest.Round(round).JSON()) {
						t.Errorf("it serves another round %d", round)
					}
				}
			})
		})
	}
}
