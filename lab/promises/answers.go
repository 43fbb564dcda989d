//go:build linux

package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
)

var plainClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8}}

// fetch asks one server. The status is 0 if no whole answer came in time.
func (d *driver) fetch(server int, path string) (status int, header http.Header, body []byte) {
	return fetchURL(d.servers[server].url + "/chains/" + d.Chain + path)
}

func fetchURL(url string) (status int, header http.Header, body []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	answer, err := plainClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
	if err != nil {
		return 0, nil, nil
	}
	defer answer.Body.Close()
	body, err = io.ReadAll(answer.Body)
	if err != nil {
		return 0, nil, nil
	}
	return answer.StatusCode, answer.Header, body
}

// ask makes one request, records it, and returns its last event.
func (d *driver) ask(server int, kind string, num uint64, id string) event {
	path := map[string]string{
		"http-latest": "/v1/rounds/latest", "http-health": "/healthz", "http-draw": "/v1/draws/" + id,
		"http-round":      fmt.Sprintf("/v1/rounds/%d?wait=0s", num),
		"http-range":      fmt.Sprintf("/v1/rounds?from=%d&count=100", num),
		"http-transcript": fmt.Sprintf("/v1/rounds/%d/transcript?wait=0s", num),
		"http-seal":       fmt.Sprintf("/v1/epochs/%d/seal", d.chain.EpochOf(max(num, 1))),
	}[kind]
	e := event{kind: kind, who: server, num: num, sent: now(), note: id}
	status, header, body := d.fetch(server, path)
	e.got, e.code = now(), strconv.Itoa(status)
	if e.sent < d.servers[server].honest.Load() {
		return event{}
	}
	if cache := header.Get("Cache-Control"); status != 0 {
		later := status == 404 || status == 429 || status == 503
		goodAnswer := status == 200 && (kind != "http-latest" || !strings.Contains(cache, "max-age"))
		goodRefusal := later && cache == "no-store" && header.Get("Retry-After") != ""
		if !goodAnswer && !goodRefusal {
			witness(46, false, "%s answered %s with %d, Cache-Control %q and Retry-After %q", d.Names[server], path, status,
				cache, header.Get("Retry-After"))
		}
	}
	switch {
	case status != 200:
	case kind == "http-health":
		var health struct {
			Round   uint64
			Missing map[string]uint64
		}
		json.Unmarshal(body, &health)
		e.num = health.Round
		for _, count := range health.Missing {
			e.value += count
		}
	case kind == "http-range":
		var rounds []json.RawMessage
		if json.Unmarshal(body, &rounds) != nil || len(rounds) == 0 {
			e.code, e.note = "false", "it is no list of rounds"
			break
		}
		var last event
		for i, round := range rounds {
			e.num = num + uint64(i)
			last = d.roundIn(e, round)
			emit(last)
		}
		return last
	case kind == "http-transcript":
		e = d.transcriptIn(e, body)
	case kind == "http-seal":
		e = d.sealIn(e, body, num)
	case kind == "http-draw":
		e = d.drawIn(e, body, id)
	default:
		e = d.roundIn(e, body)
	}
	emit(e)
	return e
}

// verified checks a document once, however often it is served, and fills in what it says.
func (d *driver) verified(e event, body []byte, verify func(*event) error) event {
	key := fmt.Sprint(e.note, digest(body))
	known, ok := d.documents.Load(key)
	if !ok {
		doc := event{bytes: digest(body), code: "200"}
		err := verify(&doc)
		if errors.Is(err, beacon.ErrUnknownCommittee) {
			_, _, lineage := d.fetch(e.who, "/v1/lineage?changes=true")
			if d.chain.VerifyLineage(lineage) != nil { // it may have been killed since
				return event{kind: "unjudged"}
			}
			err = verify(&doc)
		}
		if err != nil {
			doc.code, doc.note = "false", err.Error()
		}
		known = doc
		d.documents.Store(key, doc)
	}
	doc := known.(event)
	e.round = doc.round
	e.value = doc.value
	e.bytes = doc.bytes
	e.code = doc.code
	e.note = strings.TrimSpace(e.note + " " + doc.note)
	return e
}

// roundIn verifies a round, and fills in the event with what it says. The next few do the same for other answers.
func (d *driver) roundIn(e event, body []byte) event {
	e = d.verified(e, body, func(doc *event) error {
		r, err := d.chain.VerifyRound(body)
		if err == nil {
			doc.round, doc.value = r.Number, six(r.Randomness[:])
		}
		return err
	})
	for old := d.newest.Load(); old < e.round; old = d.newest.Load() {
		d.newest.CompareAndSwap(old, e.round)
	}
	return e
}

func (d *driver) transcriptIn(e event, body []byte) event {
	return d.verified(e, body, func(doc *event) error {
		t, err := d.chain.VerifyTranscript(body)
		if err == nil {
			doc.round, doc.value = t.Round.Number, six(t.Round.Randomness[:])
		}
		return err
	})
}

// sealIn also checks that the seal is of the block that holds round num.
func (d *driver) sealIn(e event, body []byte, num uint64) event {
	e = d.verified(e, body, func(doc *event) error {
		seal, err := d.chain.VerifySeal(body)
		if err == nil {
			doc.value = seal.FirstEpoch
		}
		return err
	})
	if epoch := d.chain.EpochOf(max(num, 1)); e.code == "200" && e.value != epoch-epoch%d.chain.EpochsPerBlock() {
		e.code, e.note = "false", "it is another block's"
	}
	return e
}

func (d *driver) drawIn(e event, body []byte, id string) event {
	var answer struct{ Stamp string }
	json.Unmarshal(body, &answer)
	return d.verified(e, []byte(answer.Stamp), func(doc *event) error {
		raw, _ := hex.DecodeString(answer.Stamp)
		stamp, err := d.chain.VerifyStamp(must(beacon.ParseDrawID(id)), raw)
		if err == nil {
			d.stampIn(doc, stamp)
		}
		return err
	})
}

func (d *driver) stampIn(e *event, stamp *beacon.Stamp) {
	claim, err := draw.ReadStamp(d.chain, stamp)
	switch {
	case errors.Is(err, draw.ErrPending):
		e.code, e.bytes = "pending", 0
	case err != nil:
		e.code, e.bytes = "void", 0
	default:
		e.code, e.round, e.bytes = "ok", stamp.Round, six(claim.Plan[:])
	}
}
