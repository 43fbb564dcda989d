//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// These plain readers ask for tiles and for the lineage. They number the relays after the servers.

const tilePromise = 88

func (d *driver) sources() []*process { return slices.Concat(d.servers, d.relays[:]) }

// askTile records one answer, and returns its code.
func (d *driver) askTile(source int, tile uint64) string {
	p, e := d.sources()[source], event{kind: "tile", who: source, num: tile, sent: now()}
	status, header, body := fetchURL(fmt.Sprintf("%s/chains/%s/v1/tiles/%d", p.url, d.Chain, tile))
	if e.sent < p.honest.Load() {
		return ""
	}
	e.got, e.code = now(), strconv.Itoa(status)
	if status == 200 {
		e = d.tileIn(e, body)
	}
	if strings.Contains(header.Get("Cache-Control"), "immutable") {
		e.value = 1
	}
	e.note = strings.TrimSpace(p.name + " " + e.note)
	emit(e)
	return e.code
}

// tileIn verifies a tile. The first time that it sees those bytes, it records each round in them.
func (d *driver) tileIn(e event, body []byte) event {
	doc := d.verified(event{who: d.Members - 1, note: fmt.Sprint("tile ", e.num)}, body, func(*event) error {
		tile, err := d.chain.VerifyTile(body)
		if err != nil {
			return err
		} else if tile.Number != e.num {
			return fmt.Errorf("it is tile %d", tile.Number)
		}
		for _, r := range tile.Rounds {
			emit(event{kind: "tile-round", num: r.Number, code: "200", bytes: digest(r.JSON())})
		}
		return nil
	})
	e.code, e.bytes, e.note = doc.code, doc.bytes, doc.note
	return e
}

// askTotal records how many handovers a source says that there are, and reports whether it said so.
func (d *driver) askTotal(source int) bool {
	p, sent := d.sources()[source], now()
	_, _, body := fetchURL(p.url + "/chains/" + d.Chain + "/v1/lineage")
	var lineage struct{ Total *uint64 }
	if json.Unmarshal(body, &lineage) != nil || lineage.Total == nil || sent < p.honest.Load() {
		return false
	}
	emit(event{kind: "total", who: source, num: *lineage.Total, sent: sent, code: "200", note: p.name})
	return true
}

// readTiles asks for any tile up to the one that is not yet whole. Half of its questions go to mirrors and relays.
func (d *driver) readTiles() {
	random := rand.New(rand.NewPCG(seed, tilePromise))
	for range time.Tick(250 * time.Millisecond) {
		source := d.Members + random.IntN(mirrors+len(d.relays))
		if random.IntN(2) == 0 {
			source = random.IntN(d.Members)
		}
		go d.askTile(source, random.Uint64N(d.chain.TileOf(d.newest.Load())+1))
		go d.askTotal(source)
	}
}

// finalTiles counts those that no resume can change any more.
func (d *driver) finalTiles() (count uint64) {
	for finalFrom(d.chain, count) < d.newest.Load() {
		count++
	}
	return count
}

// probeTiles is probe for the newest tile and the lineage.
func (d *driver) probeTiles(source int) {
	tiles := d.finalTiles()
	for began := now(); now() < began+60_000; time.Sleep(time.Duration(40+4*d.Members) * time.Millisecond) {
		knowsTotal := d.askTotal(source)
		if (tiles == 0 || d.askTile(source, tiles-1) == "200") && knowsTotal {
			return
		}
	}
}

// exportTiles has no fault. It asks every source for every tile, and exports them with the liar in the list.
func (d *driver) exportTiles() {
	tiles, deadline := d.finalTiles(), now()+30_000
	if tiles == 0 {
		missed("no tile was final yet", tilePromise, 98)
		return
	}
	for source, p := range d.sources() {
		for tile := range tiles {
			code := d.askTile(source, tile)
			for ; code != "200" && now() < deadline; code = d.askTile(source, tile) {
				wait(0.2)
			}
			witness(tilePromise, code == "200", "%s answered %s for tile %d", p.name, code, tile)
		}
	}
	d.expect(98, 0, d.reading("export", "--out", "history", "--url", "http://"+liarAddress)...)
	d.expect(98, 0, "verify", "--chain", d.Chain, "history")
	for tile := range tiles {
		body, _ := os.ReadFile(filepath.Join(d.path("work", "history", "chains"), d.Chain, "v1/tiles", fmt.Sprint(tile)))
		emit(d.tileIn(event{kind: "tile-file", num: tile}, body))
	}
}
