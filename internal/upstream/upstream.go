// Package upstream reads history in bulk from a server that it does not trust,
// and checks it in batches. Mirrors, restores and audits share it.
//
// A [Server] only fetches and decodes, within bounds of size and time. Nothing
// that it returns is to be believed before it is checked. Where an answer needs
// more lineage it gives [spec.ErrUnknownCommittee], which [Following] cures.
package upstream

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/dial"
)

const (
	maxRoundBytes   = 1 << 10
	maxProblemBytes = 4 << 10
	maxInfoBytes    = 4 << 20
	// An answer has this long to arrive, on top of its wait, and a second more
	// for each slowestLink bytes that it may hold.
	requestTimeout = 5 * time.Second
	slowestLink    = 100 << 10
)

// Until a fetch from a source succeeds, the pause between tries doubles from MinPause. A lie or a bad certificate costs
// us a check, so the pause after those grows to MaxLiarPause. Nobody is banned, since a disk may have been at fault.
const (
	MinPause     = 50 * time.Millisecond
	MaxLiarPause = 30 * time.Second
)

// A Server is a member or a mirror.
type Server struct {
	URL  string // without any password, since it is logged
	base string
	http *http.Client
	role string // the end of a query for history

	archive bool // it has only the files of an export
	patient bool // see [Server.Patient]

	onHeader func(http.Header) // if set, is shown the header of each answer
}

// New checks the form of a server's address.
func New(address string) (*Server, error) {
	// A long poll is silent anyway, so only the kernel's probes show that its server's machine has gone.
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 3}
	sockets := &net.Dialer{Timeout: requestTimeout, KeepAliveConfig: keepAlive}
	return Through((&dial.Dialler{Open: sockets.DialContext}).Dial, address)
}

// Through is [New] for a server whose connections are made by open.
func Through(open dial.Func, address string) (*Server, error) {
	u, err := url.Parse(address)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Hostname() == "" ||
		u.RawQuery != "" || u.Fragment != "" {
		return nil, fmt.Errorf("%q is not a server's address, such as https://mirror.example.org", address)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes, transport.DisableCompression = 100, 16<<10, true
	transport.DialContext = open
	if u.Scheme == "https" {
		transport.DialContext = metered(transport.DialContext)
	}
	// With HTTP/2 an opening would share its connection with downloads, and wait behind them.
	transport.Protocols = new(http.Protocols)
	transport.TLSClientConfig = tlsConfig(u.Hostname())
	transport.Protocols.SetHTTP1(true)
	// A server must not be able to aim its followers at somebody else.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	client := &http.Client{Transport: transport, CheckRedirect: stay}
	return &Server{URL: strings.TrimRight(u.Redacted(), "/"), base: strings.TrimRight(address, "/"), http: client}, nil
}

// LocalURL returns the URL at which this machine reaches a server of its own that listens at an address.
// One that listens on every interface, as with ":7401", is reached on loopback.
func LocalURL(listen string) string {
	if host, port, err := net.SplitHostPort(listen); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		listen = net.JoinHostPort("127.0.0.1", port)
	}
	return "http://" + listen
}

// AsSecond returns the same server, on the same connections. Waiting there for openings does not make a member active.
func (s Server) AsSecond() *Server {
	s.role = "&role=second"
	return &s
}

// Close drops idle connections.
func (s *Server) Close() { s.http.CloseIdleConnections() }

// A Refusal is an answer other than 200.
type Refusal struct {
	Status int
	Detail string
	NotYet bool  // a 404 that says to come back, unlike that of a wrong address
	limit  error // a [RateLimit], or nil
}

func (r *Refusal) Unwrap() error { return r.limit }

func (r *Refusal) Error() string { return fmt.Sprintf("status %d: %.200q", r.Status, r.Detail) }

func (s *Server) get(ctx context.Context, path string, wait time.Duration, limit int) ([]byte, error) {
	if s.patient {
		once := *s
		once.patient = false
		return Patiently(ctx, func() ([]byte, error) { return once.get(ctx, path, wait, limit) })
	}
	ctx, cancel := context.WithTimeout(ctx, wait+requestTimeout+time.Duration(limit/slowestLink)*time.Second)
	defer cancel()
	return s.request(ctx, http.MethodGet, path, limit)
}

func (s *Server) request(ctx context.Context, method, path string, limit int) ([]byte, error) {
	request, err := http.NewRequestWithContext(withAllowance(ctx), method, s.base+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", api.Binary)
	response, err := s.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	// Package http gives the bare connection as this answer's body, and no context or time limit ends a read from it.
	if response.StatusCode == http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("%w answer: it switches protocols", spec.ErrMalformed)
	}
	if s.onHeader != nil {
		s.onHeader(response.Header)
	}
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes))
		var problem struct{ Detail string }
		_ = json.Unmarshal(body, &problem) // the status says enough without it
		notYet := response.StatusCode == http.StatusNotFound && response.Header.Get("Retry-After") != ""
		return nil, &Refusal{response.StatusCode, problem.Detail, notYet, rateLimitOf(response)}
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(0, response.ContentLength), history.ServerAnswer)+bytes.MinRead))
	var content io.Reader = response.Body
	if response.Header.Get("Content-Encoding") == "gzip" { // an object store sends a file as it was uploaded
		content, err = gzip.NewReader(io.LimitReader(content, packedLimit(limit)))
		if err != nil {
			return nil, err
		}
	}
	_, err = body.ReadFrom(io.LimitReader(content, int64(limit)+1))
	if body.Len() > limit {
		return nil, wrongLength(path)
	}
	return body.Bytes(), err
}

// packedLimit bounds the gzip form of so many bytes, which is the longer one if they are few or random.
// A byte can take nine bits, and the header can hold a file's name.
func packedLimit(limit int) int64 { return int64(limit) + int64(limit)/4 + 4<<10 }

func wrongLength(what string) error {
	return fmt.Errorf("%w answer: %s has the wrong length", spec.ErrMalformed, what)
}

// Chain returns the server's chain, verified, if it has the given hash.
func (s *Server) Chain(ctx context.Context, hash spec.Hash) (*spec.Chain, error) {
	body, err := s.get(ctx, api.ChainPath(hash)+"/v1/info", 0, maxInfoBytes)
	if err != nil {
		return nil, err
	}
	return spec.VerifyInfo(hash, body)
}

// pathOn returns a path that names its chain, so that no cache on the way can
// answer with another chain's history.
func pathOn(c *spec.Chain, format string, args ...any) string {
	return api.ChainPath(c.Hash()) + "/v1/" + fmt.Sprintf(format, args...)
}

// Latest returns the server's newest round.
func (s *Server) Latest(ctx context.Context, c *spec.Chain) (*spec.Round, error) {
	return s.round(ctx, c, "rounds/latest")
}

func (s *Server) round(ctx context.Context, c *spec.Chain, path string) (*spec.Round, error) {
	body, err := s.get(ctx, pathOn(c, "%s", path), 0, maxRoundBytes)
	if err != nil {
		return nil, err
	}
	r, err := c.ParseRound(body)
	if err != nil {
		return nil, err
	}
	return r, c.Reaches(r.Proof.Header)
}

const newestHeld = "rounds/latest?held=true"

// NewestHeld is Latest for a mirror. A server answers it even if it may have served a later round before
// it restarted. age is how old the server's news is that no round is newer.
func (s Server) NewestHeld(ctx context.Context, c *spec.Chain) (r *spec.Round, age time.Duration, err error) {
	s.onHeader = func(h http.Header) { age, _ = time.ParseDuration(h.Get(api.NewsAgeHeader)) } // a member sends none
	r, err = s.round(ctx, c, newestHeld)
	return r, max(0, age), err
}

// Status returns a member's view of the beacon, which nothing can prove.
func (s *Server) Status(ctx context.Context) (status.Report, error) {
	body, err := s.get(ctx, "/v1/status", 0, status.MaxSize)
	if err != nil {
		return status.Report{}, err
	}
	return status.Parse(body)
}

// Shares returns an epoch's commitments and encrypted shares.
func (s *Server) Shares(ctx context.Context, c *spec.Chain, epoch uint64) (*spec.EncryptedShares, error) {
	committee := c.CommitteeAt(epoch)
	split := committee.CommitmentsSize()
	size := c.SetSize(committee.Size())
	body, err := s.get(ctx, pathOn(c, "epochs/%d/shares?binary=true", epoch), 0, size)
	if err != nil {
		return nil, err
	} else if len(body) != size {
		return nil, wrongLength("the answer of shares")
	}
	return &spec.EncryptedShares{Epoch: epoch, Commitments: body[:split:split], Encrypted: body[split:]}, nil
}
