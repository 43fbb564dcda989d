package api_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Every answer must be described, and every described answer must be seen,
// but for the refusals under load that all paths share.
func TestTheDescriptionIsTrue(t *testing.T) {
	description := chaintest.Must(openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml"))
	description.Servers = nil // the router cannot match relative ones, and both have the same paths
	openapi3filter.RegisterBodyDecoder("text/html", openapi3filter.PlainBodyDecoder)
	router := chaintest.Must(legacy.NewRouter(description)) // also validates it
	s := start(t, func(c *api.Config) {
		c.Page.HTML = "the page"
		c.Postmark = slips.NewDesk(network.Params, nil, func() time.Time { return network.Due(1) },
			func(slip spec.SignedSlip, _ bool) (spec.Postmark, error) { return network.Postmark(slip.Slip), nil }).Postmark
		c.Status = (&status.Report{Chain: network.Hash(), Members: []status.Member{{}}}).JSON
		c.Evidence = func(name string) []byte { return map[string][]byte{"held": []byte("{}")}[name] }
	})
	seen := map[string]bool{}
	try := func(method, path string, headers ...string) {
		a := apitest.Do(method, s.URL+path, headers...)
		request := chaintest.Must(http.NewRequest(strings.Replace(method, "HEAD", "GET", 1), path, nil))
		route, parameters, err := router.FindRoute(request)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		seen[route.Path+" "+strconv.Itoa(a.Status)] = true
		in := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route}
		if err := openapi3filter.ValidateRequest(t.Context(), in); err != nil && a.Status != 400 {
			t.Errorf("%s is served, but not described: %v", path, err)
		}
		if err := openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: in, Status: a.Status, Header: a.Header, Body: io.NopCloser(bytes.NewReader(a.Body)),
			Options: &openapi3filter.Options{IncludeResponseStatus: true, ExcludeResponseBody: method == "HEAD"},
		}); err != nil {
			t.Errorf("%s %v: %.400v", path, headers, err)
		}
	}
	s.Open(7)
	if err := s.Store.PruneShares(1); err != nil {
		t.Fatal(err)
	}
	try("HEAD", "/v1/stream?from=2")
	try("HEAD", "/v1/stream?from=2&count=2&role=second")
	try("GET", "/v1/stream?from=0")
	id := apitest.Claim("registered").ID(network.Hash()).String()
	early := chaintest.Claim(network.Hash(), "ann", "early", network.Due(1000), "")
	for _, claim := range [][]byte{apitest.Claim("new").Bytes(), apitest.Claim("registered").Bytes(), early.Bytes(), {1}} {
		try("POST", fmt.Sprintf("/v1/draws?claim=%x", claim))
	}
	seen["/v1/draws 410"] = true // it takes 256 blocks, so the pool's own test shows it
	forged := network.Slip("ann", 5, 0)
	forged.First++
	for _, slip := range []spec.SignedSlip{
		network.Slip("ann", 4, 0), network.Slip("ann", 4, 10), network.Slip("ann", 2, 0), network.Slip("ann", 99, 0), forged,
	} {
		try("POST", fmt.Sprintf("/v1/postmarks?slip=%x", slip.Bytes()))
	}
	for _, behind := range []bool{false, true} {
		s.Behind.Store(behind)
		for _, path := range []string{
			"/", "/?utm_source=x", "/live", "/live?utm_source=x",
			"/v1/lineage", "/v1/lineage?from=2&changes=true", "/v1/lineage?changes=1", "/v1/lineage?heights=1,9999",
			"/v1/draws/" + id, "/v1/draws/x", "/d/" + id, "/d/x?utm_source=x",
			"/v1/status", "/v1/status?x", "/v1/evidence/held", "/v1/evidence/held?x", "/v1/evidence/other",
			"/healthz", "/healthz?x", "/v1/info", "/v1/info?x", "/v1/info?brief=true",
			"/v1/rounds/latest", "/v1/rounds/1?wait=1s", "/v1/rounds/99", "/v1/rounds/0",
			"/v1/rounds/latest?held=true", "/v1/rounds/1?held=true",
			"/v1/rounds/1/transcript", "/v1/rounds/99/transcript", "/v1/rounds/0/transcript",
			"/v1/rounds?from=1&count=1000", "/v1/rounds?from=99", "/v1/rounds?from=1&count=1001", "/v1/rounds?at=2030-01-01T00:00:00Z",
			"/v1/epochs/0/shares", "/v1/epochs/1/shares", "/v1/epochs/99/shares", "/v1/epochs/x/shares",
			"/v1/epochs/1/seal", "/v1/epochs/99/seal", "/v1/epochs/x/seal",
			"/v1/history/seals/1/9", "/v1/history/claims/0/0", "/v1/history/openings/99/100?wait=0s", "/v1/history/blocks/2/1",
		} {
			try("GET", path)
			try("GET", path, "Accept", api.Binary)
			try("GET", path, "If-None-Match", "*")
		}
	}
	s.Behind.Store(false)
	s.Open(121)
	for _, path := range []string{"/v1/tiles/0", "/v1/tiles/1", "/v1/tiles/x"} {
		try("GET", path)
		try("GET", path, "If-None-Match", "*")
	}
	for path, item := range description.Paths.Map() {
		for code := range cmp.Or(item.Get, item.Post).Responses.Map() {
			if code != "429" && code != "503" && !seen[path+" "+code] {
				t.Errorf("%s never gave %s", path, code)
			}
		}
	}
}
