// Package calls offers the public libraries over HTTP, to programs on the same machine in any language.
// A call is a POST of one JSON object, and its answer is another. docs/guides/other-languages.md lists them.
//
// Callers check no proof and show no password, so calls are served only on a loopback address, and never to a web page.
package calls

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/secrecy"
	"tallyglass.example/tallyglass/ticket"
)

// A Server answers calls about one chain.
type Server struct {
	client    *client.Client
	checker   *ticket.Checker
	organiser *draw.Organiser
	office    *ticket.Office
}

// New returns a server that gives out no tickets if the organiser and its office are nil.
func New(c *client.Client, organiser *draw.Organiser, office *ticket.Office) *Server {
	return &Server{c, ticket.NewChecker(c), organiser, office}
}

type call func(s *Server, ctx context.Context, request []byte) (answer any, err error)

var calls = map[string]call{
	"/next":            taking((*Server).next),
	"/round":           taking((*Server).round),
	"/game/dice":       taking((*Server).dice),
	"/game/shuffle":    taking((*Server).shuffle),
	"/game/sample":     taking((*Server).sample),
	"/game/pick":       taking((*Server).pick),
	"/match/commit":    taking((*Server).commit),
	"/match/accept":    taking((*Server).acceptMatch),
	"/match/compare":   taking((*Server).compare),
	"/draw/id":         organising(taking((*Server).drawID)),
	"/draw/plan":       taking((*Server).plan),
	"/draw/register":   organising(taking((*Server).registerDraw)),
	"/draw/run":        taking((*Server).run),
	"/draw/prove":      taking((*Server).proveEntry),
	"/draw/find":       taking((*Server).findDraw),
	"/draw/verify":     taking((*Server).verify),
	"/draw/check":      taking((*Server).checkEntry),
	"/draw/winners":    taking((*Server).winners),
	"/lock":            taking((*Server).lock),
	"/unlock":          taking((*Server).unlock),
	"/ticket/submit":   organising(taking((*Server).submit)),
	"/ticket/prove":    organising(taking((*Server).prove)),
	"/ticket/result":   organising(taking((*Server).result)),
	"/ticket/sold":     organising(taking((*Server).sold)),
	"/ticket/series":   organising(taking((*Server).series)),
	"/ticket/register": organising(taking((*Server).register)),
	"/ticket/next":     taking((*Server).nextTicket),
	"/ticket/accept":   taking((*Server).acceptTicket),
	"/ticket/find":     taking((*Server).find),
}

func taking[Request any](answer func(*Server, context.Context, Request) (any, error)) call {
	return func(s *Server, ctx context.Context, body []byte) (any, error) {
		var request Request
		if err := Decode(body, &request); err != nil {
			return nil, fmt.Errorf("the request is not the JSON object that this call takes: %w", err)
		}
		return answer(s, ctx, request)
	}
}

// Listen refuses an address that other machines could reach.
func Listen(address string) (net.Listener, error) {
	if !isLocal(address) {
		return nil, fmt.Errorf("%s is not a loopback address, such as 127.0.0.1:8081", address)
	}
	return net.Listen("tcp", address)
}

func isLocal(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Serve answers calls until ctx ends.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	server := &http.Server{Handler: s, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

const maxRequest = 16 << 20

// limitFor leaves a draw's request room for ten million bets.
func limitFor(path string) int64 {
	if strings.HasPrefix(path, "/draw/") {
		return 32 * maxRequest
	}
	return maxRequest
}

// lines is an answer with an object on each line, which may be too long to hold.
type lines func(io.Writer) error

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	call := calls[r.URL.Path]
	switch {
	case r.Header.Get("Origin") != "" || !isLocal(r.Host):
		refuse(w, http.StatusForbidden, "calls are for programs on this machine, and not for web pages")
	case call == nil:
		refuse(w, http.StatusNotFound, "the calls are "+strings.Join(slices.Sorted(maps.Keys(calls)), ", "))
	case r.Method != http.MethodPost:
		w.Header().Set("Allow", http.MethodPost)
		refuse(w, http.StatusMethodNotAllowed, "a call is a POST of a JSON object")
	default:
		answer, err := s.answer(r.Context(), call, http.MaxBytesReader(w, r.Body, limitFor(r.URL.Path)))
		if err != nil {
			refuse(w, statusOf(err), err.Error())
			return
		} else if write, isLong := answer.(lines); isLong {
			w.Header().Set("Content-Type", "application/jsonl")
			write(w) // which fails only if the caller has gone
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(answer)
	}
}

func (s *Server) answer(ctx context.Context, call call, body io.Reader) (any, error) {
	request, err := io.ReadAll(body)
	if long, isLong := errors.AsType[*http.MaxBytesError](err); isLong {
		return nil, fmt.Errorf("this request has at most %d MiB: %w", long.Limit>>20, err)
	} else if err != nil {
		return nil, err
	}
	return call(s, ctx, bytes.TrimPrefix(request, []byte("\uFEFF"))) // which .NET's writers put first
}

func statusOf(err error) int {
	is := func(kinds ...error) bool {
		return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
	}
	switch {
	case is(beacon.ErrConflict):
		return http.StatusBadGateway
	case has[*fs.PathError](err): // a damaged file is invalid too
		return http.StatusInternalServerError
	// A mirror's forgery is invalid too, but is no verdict on what the caller sent.
	case has[*client.ServerError](err), has[*client.StaleError](err),
		is(client.ErrUnavailable, client.ErrNotYet, draw.ErrPending, ticket.ErrBusy, ticket.ErrClosed):
		return http.StatusServiceUnavailable
	case is(beacon.ErrInvalid, beacon.ErrMalformed, beacon.ErrWrongChain, secrecy.ErrTooLate, draw.ErrClosed,
		draw.ErrRival, draw.ErrVoid, ticket.ErrWithheld):
		return http.StatusUnprocessableEntity
	case is(ticket.ErrOtherOrder):
		return http.StatusConflict
	case has[*http.MaxBytesError](err):
		return http.StatusRequestEntityTooLarge
	}
	return http.StatusBadRequest
}

func has[E error](err error) bool {
	_, found := errors.AsType[E](err)
	return found
}

// refuse answers as RFC 9457 says, like the mirrors' API.
func refuse(w http.ResponseWriter, status int, detail string) {
	w.Header().Set("Content-Type", "application/problem+json")
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(map[string]any{"status": status, "title": http.StatusText(status), "detail": detail})
}
