package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	requestLimit = 20 * time.Second
	retryPause   = 200 * time.Millisecond
	inFlight     = 48 // random reads at one server; a member allows an address 128 connections
)

// readers are the clients. They believe nothing and judge nothing: they only record.
type readers struct {
	*recorder
	chain   *chain
	urls    []string
	client  *http.Client
	newest  atomic.Uint64 // the highest round that any server has sent
	draws   draws
	running sync.WaitGroup
}

func newReaders(c *cluster, rec *recorder) *readers {
	transport := &http.Transport{MaxIdleConnsPerHost: inFlight, DisableCompression: true}
	r := &readers{recorder: rec, chain: c.chain, client: &http.Client{Transport: transport}}
	for _, s := range c.servers {
		r.urls = append(r.urls, s.URL)
	}
	return r
}

// start gives each server a stream and a long poll, and spreads random reads over them all.
func (r *readers) start(ctx context.Context, rate int, seed uint64) {
	for server := range r.urls {
		r.running.Go(func() { r.followStream(ctx, server) })
		r.running.Go(func() { r.followPolls(ctx, server) })
	}
	r.running.Go(func() { r.readAtRandom(ctx, rate, rand.New(rand.NewPCG(seed, 1))) })
}

// followLineages asks every server for its whole lineage, once a period.
func (r *readers) followLineages(ctx context.Context) {
	for server := range r.urls {
		r.running.Go(func() {
			sleep(ctx, r.chain.Period()*time.Duration(server)/time.Duration(len(r.urls)))
			for ; ctx.Err() == nil; sleep(ctx, r.chain.Period()) {
				r.get(ctx, read{Server: server, Ask: askLineage})
			}
		})
	}
}

func (r *readers) path(rd read) string {
	chain := "/chains/" + r.chain.Hash().String()
	switch rd.Ask {
	case askHealth:
		return "/healthz"
	case askStatus:
		return chain + "/v1/status"
	case askLatest:
		return chain + "/v1/rounds/latest"
	case askStream:
		return chain + "/v1/stream"
	case askLineage:
		return chain + "/v1/lineage?changes=true"
	case askDraw:
		return chain + "/v1/draws/" + rd.ID.text()
	case askRegister:
		return fmt.Sprintf("%s/v1/draws?claim=%x", chain, rd.Claim)
	case askPoll:
		return fmt.Sprintf("%s/v1/rounds/%d?wait=10s", chain, rd.Number)
	case askRange:
		return fmt.Sprintf("%s/v1/rounds?from=%d&count=%d", chain, rd.Number, rd.Count)
	case askTranscript:
		return fmt.Sprintf("%s/v1/rounds/%d/transcript", chain, rd.Number)
	case askSeal, askShares:
		return fmt.Sprintf("%s/v1/epochs/%d/%s", chain, rd.Number, rd.Ask)
	}
	return fmt.Sprintf("%s/v1/rounds/%d", chain, rd.Number)
}

func (r *readers) send(ctx context.Context, rd read) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.urls[rd.Server]+r.path(rd), nil)
	if err != nil {
		return nil, err
	}
	switch rd.Ask {
	case askRegister:
		request.Method = http.MethodPost
	case askBinary:
		request.Header.Set("Accept", "application/octet-stream")
	case askStream:
		request.Header.Set("Last-Event-ID", strconv.FormatUint(rd.Number-1, 10))
	}
	return r.client.Do(request)
}

func (r *readers) get(ctx context.Context, rd read) []byte {
	_, body := r.ask(ctx, rd)
	return body
}

// ask makes and records one read. It returns the status, and the body if that was 200.
func (r *readers) ask(ctx context.Context, rd read) (int, []byte) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	rd.Sent = now()
	var body []byte
	response, err := r.send(ctx, rd)
	if err == nil {
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	rd.Got = now()
	if err == nil {
		rd.Status, rd.Cache = response.StatusCode, response.Header.Get("Cache-Control")
	}
	switch {
	case rd.Status != http.StatusOK:
		r.addRead(rd)
		return rd.Status, nil
	case rd.Ask == askRange:
		r.addRead(rd, bytes.Split(bytes.TrimSuffix(body, []byte("\n")), []byte("\n"))...)
	case rd.Ask == askStatus:
		// Every status differs, and is large, so only its state is kept.
		var status struct{ State string }
		json.Unmarshal(body, &status) // an unreadable one has no state, which the checker refuses
		r.addRead(rd, []byte(status.State))
	default:
		r.addRead(rd, body)
	}
	return rd.Status, body
}

func (r *readers) saw(round uint64) {
	for old := r.newest.Load(); round > old; old = r.newest.Load() {
		r.newest.CompareAndSwap(old, round)
	}
}

func (r *readers) followPolls(ctx context.Context, server int) {
	for next := uint64(1); ctx.Err() == nil; {
		if r.get(ctx, read{Server: server, Ask: askPoll, Number: next}) == nil {
			sleep(ctx, retryPause)
			next = max(next, r.newest.Load())
			continue
		}
		r.saw(next)
		next++
	}
}

// followStream takes every round from 1 on, and after a break goes on from its last.
func (r *readers) followStream(ctx context.Context, server int) {
	for next := uint64(1); ctx.Err() == nil; sleep(ctx, retryPause) {
		rd := read{Server: server, Ask: askStream, Number: next, Sent: now()}
		response, err := r.send(ctx, rd)
		if err != nil {
			continue
		}
		rd.Status = response.StatusCode
		if rd.Status == http.StatusOK {
			next = r.readEvents(rd, bufio.NewReader(response.Body))
		} else {
			rd.Got, rd.Cache = now(), response.Header.Get("Cache-Control")
			r.addRead(rd)
		}
		response.Body.Close()
	}
}

// readEvents records whole events until the stream breaks, and returns the round to ask for next.
func (r *readers) readEvents(rd read, stream *bufio.Reader) uint64 {
	var id uint64
	var data []byte
	for {
		line, err := stream.ReadBytes('\n')
		if err != nil {
			return rd.Number
		}
		field, value, _ := bytes.Cut(line[:len(line)-1], []byte(": "))
		switch {
		case string(field) == "id":
			id, _ = strconv.ParseUint(string(value), 10, 64) // a wrong id shows as a gap
		case string(field) == "data":
			data = value
		case len(line) == 1 && data != nil:
			rd.Got = now()
			r.addRead(rd, data)
			r.saw(id)
			rd.Number, data = id+1, nil
		}
	}
}

// readAtRandom sends half of its reads to members, and half to mirrors. It does not slow down when they do.
func (r *readers) readAtRandom(ctx context.Context, rate int, random *rand.Rand) {
	busy := make([]atomic.Int32, len(r.urls))
	began := time.Now()
	for sent := 0; ctx.Err() == nil; sleep(ctx, 5*time.Millisecond) {
		for ; sent < int(time.Since(began).Seconds()*float64(rate)); sent++ {
			rd := r.randomRead(random)
			if busy[rd.Server].Load() >= inFlight {
				continue
			}
			busy[rd.Server].Add(1)
			r.running.Go(func() {
				r.get(ctx, rd)
				busy[rd.Server].Add(-1)
			})
		}
	}
}

func (r *readers) randomServer(random *rand.Rand) int {
	member := random.IntN(r.chain.size)
	if random.IntN(2) == 0 {
		return r.chain.size + random.IntN(mirrors)
	}
	return member
}

func (r *readers) randomRead(random *rand.Rand) read {
	rd := read{Server: r.randomServer(random)}
	newest := max(r.newest.Load(), 1)
	switch where := random.IntN(10); {
	case where < 4:
		rd.Number = 1 + random.Uint64N(newest)
	case where < 8:
		rd.Number = newest - random.Uint64N(min(newest, 3))
	default: // sealed, perhaps, but not due
		rd.Number = newest + 1 + random.Uint64N(1<<random.IntN(8))
	}
	switch what := random.IntN(100); {
	case what < 35:
		rd.Ask, rd.Number = askLatest, 0
	case what < 65:
		rd.Ask = askRound
	case what < 75:
		rd.Ask = askBinary
	case what < 85:
		rd.Ask, rd.Count = askRange, 1+random.IntN(20)
	case what < 89:
		rd.Ask = askTranscript
	case what < 93:
		rd.Ask, rd.Number = askSeal, r.chain.EpochOf(rd.Number)
	case what < 99:
		rd.Ask, rd.Number = askHealth, 0
	default:
		rd.Ask, rd.Number = askStatus, 0
	}
	return rd
}

// probe questions a server in its first moments, when it knows least.
func (r *readers) probe(ctx context.Context, server int) {
	r.running.Go(func() {
		for answers, tries := 0, 0; answers < 3 && tries < 600 && ctx.Err() == nil; tries++ {
			r.get(ctx, read{Server: server, Ask: askRound, Number: 1})
			if confirmed := r.draws.list(); len(confirmed) > 0 {
				r.get(ctx, read{Server: server, Ask: askDraw, ID: confirmed[len(confirmed)-1].id})
			}
			r.get(ctx, read{Server: server, Ask: askRound, Number: max(r.newest.Load(), 1)})
			if r.get(ctx, read{Server: server, Ask: askLatest}) != nil {
				answers++
			}
			sleep(ctx, time.Duration(len(r.urls))*2*time.Millisecond)
		}
		r.contest(ctx, server)
	})
}

// sweep asks every server for everything so far, and asks again for what it refuses.
func (r *readers) sweep(ctx context.Context, kind string) {
	whole := span{Kind: kind, From: now()}
	last := r.chain.RoundAt(whole.From)
	// In a halt that never ended, the rounds that are due do not all exist.
	last = min(last, r.newest.Load()+1)
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	confirmed := r.draws.list()
	var sweepers sync.WaitGroup
	for server := range r.urls {
		if !r.presentNow(server) {
			continue
		}
		insist := func(rd read) (body []byte) {
			rd.Server = server
			for body = r.get(ctx, rd); body == nil && ctx.Err() == nil; body = r.get(ctx, rd) {
				sleep(ctx, retryPause)
			}
			return body
		}
		sweepers.Go(func() {
			for next := uint64(1); next <= last && ctx.Err() == nil; {
				body := insist(read{Ask: askRange, Number: next, Count: 1000})
				next += uint64(max(bytes.Count(body, []byte(`{"round":`)), 1))
			}
		})
		if kind == spanAudit || r.chain.isMirror(server) {
			for some := range slices.Chunk(confirmed, len(confirmed)/4+1) {
				sweepers.Go(func() {
					for _, o := range some {
						// A server that lags by a moment may still call the newest draws pending.
						for bytes.Contains(insist(read{Ask: askDraw, ID: o.id}), []byte(`"pending"`)) {
							sleep(ctx, retryPause)
						}
					}
				})
			}
		}
		sweepers.Go(func() {
			for epoch := uint64(0); kind == spanAudit && epoch <= r.chain.EpochOf(last) && ctx.Err() == nil; epoch++ {
				insist(read{Ask: askSeal, Number: epoch})
				insist(read{Ask: askShares, Number: epoch})
				insist(read{Ask: askTranscript, Number: r.chain.firstRoundOfEpoch(epoch)})
			}
		})
	}
	sweepers.Wait()
	r.addSpan(whole)
}
