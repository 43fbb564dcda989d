package crook

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// mislead shows an entrant each file through honest and lying mirrors, and with true and false bundles.
// The command is asked about the last two files only, since each call must check a whole genesis.
func (c *Crook) mislead(ctx context.Context, k *Case, stamp *beacon.Stamp, files []*draw.Ticket) {
	sources := []view{
		{what: "honest mirrors", urls: c.Mirrors},
		{what: "a mirror that swaps the claim", urls: []string{c.swapping}},
		{what: "a mirror that hides it", urls: []string{c.hiding}},
	}
	parts := chaintest.Must(draw.ReadParts(c.chain, stamp))
	if round, err := c.client.Wait(ctx, max(1, parts.RoundOf(k.Ticket.Code))); err == nil {
		bundle := parts.Bundle([]*beacon.Round{round})
		swapped := bytes.Replace(bundle, fmt.Appendf(nil, "%x", stamp.Bytes()), fmt.Appendf(nil, "%x", swapClaim("", stamp.Bytes())), 1)
		sources = append(sources, view{what: "its bundle", bundle: bundle}, view{what: "a bundle with a rival claim", bundle: swapped})
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, source := range sources {
		for i, file := range files {
			v := source
			v.what, v.file, v.command = fmt.Sprintf("file %d and %s", i, v.what), file, i >= len(files)-2
			asking.Go(func() { c.ask(ctx, k, v) })
		}
	}
	for what, doctor := range doctorings {
		t := *k.Ticket
		t.Range = new(*t.Range)
		doctor(&t)
		c.ask(ctx, k, view{what: "a file with " + what, urls: c.Mirrors, file: &t})
	}
}

// doctorings keep a ticket's code. Some change a field that its claim encodes, and some one that it leaves out.
var doctorings = map[string]func(*draw.Ticket){
	"a false result": func(t *draw.Ticket) { t.Result = &draw.Result{Integers: []int64{1, 2}} },
	"another range":  func(t *draw.Ticket) { t.Range.Min++ },
	"another count":  func(t *draw.Ticket) { t.Count++ },
	"alternates":     func(t *draw.Ticket) { t.Alternates++ },
	"a drum as well": func(t *draw.Ticket) { t.Drums = []draw.Drum{{Count: 1, Range: *t.Range}} },
	"the same numbers as a drum": func(t *draw.Ticket) {
		t.Rules = draw.Rules{Title: t.Title, Method: draw.Drums, Drums: []draw.Drum{{Count: t.Count, Range: *t.Range}}}
	},
}

// lyingMirror returns the URL of a server that passes on all of an honest one's answers but its stamps.
func lyingMirror(ctx context.Context, honest string, lie func(path string, stamp []byte) []byte) string {
	proxy := httputil.NewSingleHostReverseProxy(chaintest.Must(url.Parse(honest)))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode != http.StatusOK || !strings.HasPrefix(r.Request.URL.Path, "/v1/draws/") {
			return nil
		}
		defer r.Body.Close()
		var doc struct{ Stamp spec.Hex }
		if err := json.NewDecoder(r.Body).Decode(&doc); err != nil {
			return err
		}
		r.Header.Del("Content-Length")
		r.Body = io.NopCloser(strings.NewReader(fmt.Sprintf(`{"stamp":"%x"}`, lie(r.Request.URL.Path, doc.Stamp))))
		return nil
	}
	server := httptest.NewServer(proxy)
	context.AfterFunc(ctx, func() { server.Config.Close() })
	return server.URL
}

// swapClaim adds one to the count of the claim with which a stamp ends. Only its weight comes after that.
func swapClaim(_ string, stamp []byte) []byte {
	stamp = slices.Clone(stamp)
	stamp[len(stamp)-8-1]++
	return stamp
}

// keepFirst goes on giving the first stamp that it gave for an ID, which is true but old.
func keepFirst() func(string, []byte) []byte {
	var given sync.Map
	return func(path string, stamp []byte) []byte {
		first, _ := given.LoadOrStore(path, stamp)
		return first.([]byte)
	}
}
