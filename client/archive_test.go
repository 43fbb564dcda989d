package client_test

import (
	"bytes"
	"context"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var secondTile = sync.OnceValue(func() []byte { return network().Tile(1).Bytes() })

// exported is a web server with two tiles. It closes each connection after one answer.
func exported(missing int, page string) server {
	files := map[string][]byte{"0": firstTile(), "1": secondTile()}
	return func(r *http.Request) (*http.Response, error) {
		response, _ := respond(missing, []byte(page))
		if tile := files[path.Base(r.URL.Path)]; isTile(r) && tile != nil {
			response, _ = respond(200, tile)
		} else if isLineage(r) {
			response, _ = respond(200, []byte(`{"handovers":[],"total":0,"pins":[""]}`))
		}
		response.Header = http.Header{"Connection": {"close"}}
		return response, nil
	}
}

func TestAnExportIsReadHoweverItsServerRefusesAMissingFile(t *testing.T) {
	for status, page := range map[int]string{404: `{"detail":"Not Found"}`, 403: "", 400: "", 200: "<html>"} {
		bubble(t, http.StatusText(status), func(t *testing.T) {
			advanceTo(300)
			r, err := newFleet(exported(status, page)).client().Get(t.Context(), 5)
			wantRound(t, 5, r, err)
		})
	}
}

// The first read is so slow that the client tries streams too.
func TestAWatchOnASlowExportGoesOnToTheNextTile(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(300)
		ctx, cancel := context.WithTimeout(t.Context(), 2*promised)
		defer cancel()
		next := uint64(116)
		for r, err := range newFleet(slow(600*time.Millisecond, exported(404, ""))).client().Watch(ctx, next) {
			if wantRound(t, next, r, err); next == 125 {
				break
			}
			next++
		}
	})
}

func TestABurstAtAnExportThatClosesEachConnectionIsAnsweredInTime(t *testing.T) {
	for status, page := range map[int]string{404: "", 400: "", 200: "<html>"} {
		bubble(t, http.StatusText(status), func(t *testing.T) {
			advanceTo(300)
			wantBurstInTime(t, startMirrors(t, 1, slow(50*time.Millisecond, exported(status, page))).clientOf(reader()))
		})
	}
}

func wantBurstInTime(t *testing.T, c *client.Client) {
	began := time.Now()
	var reads sync.WaitGroup
	for number := uint64(1); number <= 240; number += 6 {
		reads.Go(func() {
			if _, err := c.Get(t.Context(), number); err != nil {
				t.Error(err)
			}
		})
	}
	if reads.Wait(); time.Since(began) > promised {
		t.Errorf("it took %v", time.Since(began))
	}
}

// withLongLineage serves a chain's lineage as an export does that has thousands of handovers.
func withLongLineage(n *chaintest.Network) server {
	files := map[string][]byte{
		spec.LineageFile: make([]byte, spec.MaxLineageSize+1),
		spec.IndexFile:   spec.Index{Handovers: n.Newest().Number}.JSON(),
	}
	for i, h := range n.Handovers(1) {
		files[spec.HandoverFile(uint64(i+1))] = h.Bytes()
	}
	rest := serving(n, 0)
	return func(r *http.Request) (*http.Response, error) {
		if _, name, _ := strings.Cut(r.URL.Path, "/v1/"); files[name] != nil {
			return respond(200, files[name])
		}
		return rest(r)
	}
}

func TestAnExportsHandoversAreReadSinglyIfItsLineageIsTooLong(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := newClientOf(changing(), newFleet(withLongLineage(changing())))
		if r, err := c.Get(t.Context(), 25); err != nil || !bytes.Equal(r.JSON(), changing().Open(25).JSON()) {
			t.Errorf("it gave %v, %v", r, err)
		}
	})
}

// A slow export is asked for a stream too.
func TestOnlyAMissingTileIsReportedOfAnExport(t *testing.T) {
	for _, delay := range []time.Duration{0, 600 * time.Millisecond} {
		bubble(t, delay.String(), func(t *testing.T) {
			advanceTo(500)
			var reported atomic.Int64
			c := newFleet(slow(delay, exported(404, ""))).client(client.WithReport(func(fault *client.ServerError) {
				if strings.Contains(fault.Error(), "404") {
					reported.Add(1)
				}
			}))
			r, err := c.Wait(t.Context(), 5)
			wantRound(t, 5, r, err)
			if time.Sleep(promised); reported.Load() > 0 {
				t.Errorf("%d reports of a tile that is there", reported.Load())
			}
			if _, err := c.Get(t.Context(), 300); err == nil || reported.Load() == 0 {
				t.Errorf("a missing tile gave %v, and %d reports", err, reported.Load())
			}
		})
	}
}
