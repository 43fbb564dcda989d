package api

import (
	"bytes"
	"strings"

	"tallyglass.example/tallyglass/internal/httpd"
)

// A route is one kind of request. To add one, add a row to [routes] and describe
// it in docs/openapi.yaml; a test holds each to the other.
type route struct {
	path       string     // all from its first brace to its last reaches the handler as req.name
	parameters parameters // those that it takes, which reach the handler as req.query
	cost       costClass
	caching    cachePolicy
	handler    handler

	before, after []byte // path, on either side of its braces
}

// A handler answers in one of the ways that package httpd lists. Or it returns a
// refusal, or the store's error. Before it reads the disk itself, or calls anything
// that may wait, it calls [httpd.Conn.Detach].
type handler func(*server, *request) error

// A costClass names the queue in which a route's answers wait to be rendered.
// Each class has its own, so that a flood of one kind delays no other.
type costClass uint8

const (
	costNone       costClass = iota // already in memory
	costRecord                      // one small read from the disk
	costTranscript                  // about 60 KB
	costBulk                        // up to megabytes
	costDraw                        // a claim or slip to check, or a look-up in the blocks that are kept in memory
	costSearch                      // a look-up in older blocks, of which it may read 6 MB
	costClasses
)

// A cachePolicy is the most that a cache may do with a route's answers.
type cachePolicy uint8

const (
	noStore    cachePolicy = iota
	revalidate             // it may keep them, but must ask before each use
	immutable              // it may keep final ones for good, if the URL names the chain
)

const (
	recordParameters  = waitParameter | binaryParameter
	rangeParameters   = fromParameter | countParameter | recordParameters
	streamParameters  = fromParameter | countParameter | roleParameter | rankParameter | sealsParameter
	lineageParameters = fromParameter | changesParameter | heightsParameter
)

const healthPath = "/healthz"

// routes are tried in order, so the busiest come first.
var routes = []route{
	newRoute("/v1/rounds/{round}/transcript", waitParameter, costTranscript, immutable, (*server).getTranscript),
	newRoute("/v1/rounds/{round}", recordParameters|heldParameter, costRecord, immutable, (*server).getRound),
	newRoute("/v1/rounds", rangeParameters|atParameter, costBulk, immutable, (*server).getRange),
	newRoute("/v1/stream", streamParameters, costRecord, noStore, (*server).getStream),
	newRoute("/v1/epochs/{epoch}/seal", recordParameters, costRecord, immutable, (*server).getSeal),
	newRoute("/v1/tiles/{tile}", 0, costTranscript, immutable, (*server).getTile),
	newRoute("/v1/epochs/{epoch}/shares", recordParameters, costBulk, immutable, (*server).getShares),
	newRoute("/v1/history/{part}/{first}/{end}", waitParameter|roleParameter, costBulk, revalidate, (*server).getHistory),
	newRoute("/v1/lineage", lineageParameters, costBulk, revalidate, (*server).getLineage),
	newRoute(drawsPath+"/{id}", waitParameter, costDraw, revalidate, offPeak((*server).getDraw)),
	newRoute(drawsPath, claimParameter, costDraw, noStore, offPeak((*server).postClaim)),
	newRoute(postmarksPath, slipParameter, costDraw, noStore, (*server).postSlip),
	newRoute("/v1/info", briefParameter, costNone, immutable, (*server).getInfo),
	newRoute("/v1/status", 0, costNone, noStore, (*server).getStatus),
	newRoute("/v1/evidence/{name}", 0, costNone, noStore, (*server).getEvidence),
	newRoute(healthPath, 0, costNone, noStore, (*server).getHealth),
	newRoute("/", uncheckedParameters, costNone, revalidate, (*server).getPage),
	newRoute(livePath, uncheckedParameters, costNone, revalidate, (*server).getPage),
	newRoute("/d/{id}", uncheckedParameters, costNone, revalidate, (*server).getPage),
}

func newRoute(path string, p parameters, cost costClass, caching cachePolicy, h handler) route {
	before, rest, _ := strings.Cut(path, "{")
	after := rest[strings.LastIndex(rest, "}")+1:]
	return route{path, p, cost, caching, h, []byte(before), []byte(after)}
}

// match reports whether a path is this route's, and what stands in its braces.
func (r *route) match(path []byte) (name []byte, ok bool) {
	rest, ok := bytes.CutPrefix(path, r.before)
	if !ok || len(r.before) == len(r.path) {
		return nil, ok && len(rest) == 0
	}
	return bytes.CutSuffix(rest, r.after)
}

// chainsPrefix and a chain's hash may come before any path. An address can come
// to serve another chain, so only such a URL means the same thing for ever.
const chainsPrefix = "/chains/"

// A request is what dispatch has made of the one that a connection is on.
type request struct {
	conn   *httpd.Conn
	queues *queues

	route      *route
	name       []byte // what stands in the braces of the route's path
	query      query
	namesChain bool
}

// handle answers a request, or says why it will not.
func (s *server) handle(req *request) *httpd.Problem { return s.problemOf(s.dispatch(req)) }

// problemOf returns the refusal for a handler's error.
func (s *server) problemOf(err error) *httpd.Problem {
	switch err := err.(type) {
	case nil:
		return nil
	case *httpd.Problem:
		return err
	default:
		return s.readProblem(err)
	}
}

func (s *server) dispatch(req *request) error {
	var path []byte
	path, req.namesChain = bytes.CutPrefix(req.conn.Path, s.chainPath)
	if !req.namesChain && bytes.HasPrefix(path, []byte(chainsPrefix)) {
		return s.errOtherChain
	}
	for i := range routes {
		name, ok := routes[i].match(path)
		if !ok {
			continue
		}
		q, err := parseQuery(req.conn.Query, routes[i].parameters)
		if err != nil {
			return err
		}
		req.route, req.name, req.query = &routes[i], name, q
		return req.route.handler(s, req)
	}
	return errNoRoute
}

// caching returns the header for an answer to this request. An answer is final
// if the same request will never get another on this chain.
// Some caches ignore Vary, so only one form of a URL may be kept unasked.
func (req *request) caching(final bool) string {
	switch {
	case req.route.caching == noStore:
		return httpd.CacheNever
	case req.route.caching == immutable && final && req.namesChain && !req.sharesJSONsURL():
		return httpd.CacheForever
	}
	return httpd.CacheAsk
}

// queue returns the queue of this request's cost class.
func (req *request) queue() *httpd.Queue { return req.queues[req.route.cost] }
