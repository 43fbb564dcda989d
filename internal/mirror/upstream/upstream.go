// Package upstream reads history in bulk from a server that it does not trust,
// and checks it in batches. Mirrors, restores and audits share it.
//
// A [Server] only fetches and decodes, within bounds of size and time. Nothing
// that it returns is to be believed before it is checked. Where an answer needs
// more lineage it gives [spec.ErrUnknownCommittee], which [Following] cures.
package upstream

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/api/status"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	maxRoundBytes    = 1 << 10
	maxProblemBytes  = 4 << 10
	maxInfoBytes     = 4 << 20
	maxHoldingsBytes = 4 << 20 // about 200,000 holes
	// An answer has this long to arrive, on top of its wait, and a second more
	// for each slowestLink bytes that it may hold.
	requestTimeout = 5 * time.Second
	slowestLink    = 100 << 10
)

// A Server is a member or a mirror.
type Server struct {
	URL  string // without any password, since it is logged
	base string
	http *http.Client
}

// New checks the form of a server's address.
func New(address string) (*Server, error) {
	u, err := url.Parse(address)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || u.RawQuery != "" || u.Fragment != "" {
		return nil, fmt.Errorf("%q is not a server's address, such as https://mirror.example.org", address)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes, transport.DisableCompression = 16, 16<<10, true
	// A long poll is silent anyway, so only the kernel's probes show that its server's machine has gone.
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 3}
	transport.DialContext = (&net.Dialer{Timeout: requestTimeout, KeepAliveConfig: keepAlive}).DialContext
	// With HTTP/2 an opening would share its connection with downloads, and wait behind them.
	transport.Protocols = new(http.Protocols)
	transport.TLSClientConfig = new(tls.Config) // the default one offers HTTP/2
	transport.Protocols.SetHTTP1(true)
	// A server must not be able to aim its followers at somebody else.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	client := &http.Client{Transport: transport, CheckRedirect: stay}
	return &Server{strings.TrimRight(u.Redacted(), "/"), strings.TrimRight(address, "/"), client}, nil
}

// Close drops idle connections.
func (s *Server) Close() { s.http.CloseIdleConnections() }

// A Refusal is an answer other than 200.
type Refusal struct {
	Status int
	Detail string
	NotYet bool // a 404 that says to come back, unlike that of a wrong address
}

func (r *Refusal) Error() string { return fmt.Sprintf("status %d: %.200q", r.Status, r.Detail) }

func (s *Server) get(ctx context.Context, path string, wait time.Duration, limit int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, wait+requestTimeout+time.Duration(limit/slowestLink)*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.base+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", api.Binary)
	response, err := s.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes))
		var problem struct{ Detail string }
		_ = json.Unmarshal(body, &problem) // the status says enough without it
		notYet := response.StatusCode == http.StatusNotFound && response.Header.Get("Retry-After") != ""
		return nil, &Refusal{response.StatusCode, problem.Detail, notYet}
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(limit)+1))
	if len(body) > limit {
		return nil, wrongLength(path)
	}
	return body, err
}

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
	body, err := s.get(ctx, pathOn(c, "rounds/latest"), 0, maxRoundBytes)
	if err != nil {
		return nil, err
	}
	r, err := c.ParseRound(body)
	if err != nil {
		return nil, err
	}
	return r, c.Reaches(r.Proof.Header)
}

// Holdings returns what the server says that it holds.
func (s *Server) Holdings(ctx context.Context, c *spec.Chain) (api.Holdings, error) {
	body, err := s.get(ctx, pathOn(c, "holdings"), 0, maxHoldingsBytes)
	if err != nil {
		return nil, err
	}
	return api.ParseHoldings(c, body)
}

// Tip returns the server's newest certified block, and that block's claims.
func (s *Server) Tip(ctx context.Context, c *spec.Chain) (block []spec.Epoch, claims *registry.Record, err error) {
	body, err := s.get(ctx, pathOn(c, "tip"), 0, c.MaxSealSize()+registry.MaxRecordSize)
	if err != nil {
		return nil, nil, err
	}
	first, err := spec.ParseHeader(body)
	if err != nil {
		return nil, nil, err
	}
	committee, err := c.CommitteeOf(first)
	if err != nil {
		return nil, nil, err
	}
	size := c.EpochsPerBlock * committee.EpochSize()
	if len(body) < size {
		return nil, nil, wrongLength("the tip")
	}
	for data := range slices.Chunk(body[:size], committee.EpochSize()) {
		e, _ := c.ParseEpoch(data) // the length is right
		block = append(block, e)
	}
	claims, err = registry.ParseRecord(body[size:])
	if err != nil {
		return nil, nil, err
	}
	return block, claims, c.Reaches(block[len(block)-1].Header)
}

// Status returns a member's view of the beacon, which nothing can prove.
func (s *Server) Status(ctx context.Context) (status.Report, error) {
	body, err := s.get(ctx, "/v1/status", 0, status.MaxSize)
	if err != nil {
		return status.Report{}, err
	}
	return status.Parse(body)
}

// records fetches from one to count records, of at most a size.
func (s *Server) records(
	ctx context.Context, c *spec.Chain, table string, from, count uint64, wait time.Duration, size int,
) ([]byte, error) {
	path := pathOn(c, "%s?from=%d&count=%d&wait=%dms", table, from, count, wait.Milliseconds())
	return s.get(ctx, path, wait, int(count)*size)
}

// cut splits an answer into from one to count records of a size.
func cut(what string, body []byte, count uint64, size int) ([][]byte, error) {
	if len(body) == 0 || len(body)%size != 0 || uint64(len(body)/size) > count {
		return nil, wrongLength(what)
	}
	return slices.Collect(slices.Chunk(body, size)), nil
}

// Seals returns from one to count seals, from a height on.
func (s *Server) Seals(
	ctx context.Context, c *spec.Chain, from, count uint64, wait time.Duration,
) ([]*spec.Seal, error) {
	count = min(count, api.SealsPerAnswer(c))
	body, err := s.records(ctx, c, "seals", from, count, wait, c.MaxSealSize())
	if err != nil {
		return nil, err
	}
	// The first seal's length is known once the lineage reaches the end of its block.
	for _, at := range []int{0, (c.EpochsPerBlock - 1) * c.CommitteeOfHeight(from).EpochSize()} {
		if h, err := spec.ParseHeader(body[min(at, len(body)):]); err == nil && c.Reaches(h) != nil {
			return nil, c.Reaches(h)
		}
	}
	records, err := cut("the answer of seals", body, count, c.SealSizeAt(from))
	if err != nil {
		return nil, err
	}
	seals := make([]*spec.Seal, len(records))
	for i, record := range records {
		seals[i], err = c.ParseSeal(record)
		if err != nil {
			return nil, err
		}
	}
	return seals, c.Reaches(seals[len(seals)-1].NextHeader)
}

// Openings returns from one to count openings, from a round on.
func (s *Server) Openings(
	ctx context.Context, c *spec.Chain, from, count uint64, wait time.Duration,
) ([]spec.Opening, error) {
	body, err := s.records(ctx, c, "openings", from, min(count, api.MaxOpenings), wait, len(spec.Opening{}))
	if err != nil {
		return nil, err
	}
	records, err := cut("the answer of openings", body, count, len(spec.Opening{}))
	openings := make([]spec.Opening, len(records))
	for i, record := range records {
		openings[i] = spec.Opening(record)
	}
	return openings, err
}

// Commitments returns an epoch's commitments.
func (s *Server) Commitments(ctx context.Context, c *spec.Chain, epoch uint64) ([]byte, error) {
	return s.exactly(ctx, pathOn(c, "epochs/%d/commitments", epoch), c.CommitteeAt(epoch).CommitmentsSize())
}

// Shares returns an epoch's commitments and encrypted shares.
func (s *Server) Shares(ctx context.Context, c *spec.Chain, epoch uint64) (*spec.EncryptedShares, error) {
	committee := c.CommitteeAt(epoch)
	split := committee.CommitmentsSize()
	body, err := s.exactly(ctx, pathOn(c, "epochs/%d/shares", epoch), c.SetSize(committee.Size()))
	if err != nil {
		return nil, err
	}
	return &spec.EncryptedShares{Epoch: epoch, Commitments: body[:split:split], Encrypted: body[split:]}, nil
}

func (s *Server) exactly(ctx context.Context, path string, size int) ([]byte, error) {
	body, err := s.get(ctx, path, 0, size)
	if err == nil && len(body) != size {
		return nil, wrongLength(path)
	}
	return body, err
}
