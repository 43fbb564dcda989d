package client_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// These servers live in a synctest bubble, so the times that tests assert are
// exact, and take no real time. The examples use the real server.

const period = 2 * time.Second

// network's round 1 is due one period after a bubble's clock starts.
var network = sync.OnceValue(func() *chaintest.Network {
	return chaintest.New(1, 4, spec.Params{StartMS: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 2})
})

var opened sync.Map

func served(round uint64) []byte {
	if _, ok := opened.Load(round); !ok {
		opened.Store(round, network().Open(round).JSON())
	}
	body, _ := opened.Load(round)
	return body.([]byte)
}

func shares(round uint64) *spec.EncryptedShares { return network().Shares(network().EpochOf(round)) }

// advanceTo moves the bubble's clock to the middle of a round's period.
func advanceTo(round uint64) { time.Sleep(time.Until(network().Due(round).Add(period / 2))) }

type server func(*http.Request) (*http.Response, error)

func respond(status int, body []byte) (*http.Response, error) {
	w := httptest.NewRecorder()
	if status != http.StatusOK && !bytes.Contains(body, []byte(`"chain"`)) {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	w.Write(body)
	return w.Result(), nil
}

func pause(r *http.Request, d time.Duration) error {
	if d <= 0 { // in a bubble, two goroutines that set timers for no time can crash the race detector
		return r.Context().Err()
	}
	select {
	case <-time.After(d):
	case <-r.Context().Done():
	}
	return r.Context().Err()
}

// withPins answers a question about heights too. It has the blocks that tests read, and no more.
func withPins(n *chaintest.Network, page *spec.Lineage, r *http.Request) []byte {
	for text := range strings.FieldsFuncSeq(r.FormValue("heights"), func(c rune) bool { return c == ',' }) {
		var pin spec.Hex
		if height, _ := strconv.ParseUint(text, 10, 64); height <= max(40, n.HeightOf(n.Newest().Since)+4) {
			pin = append(n.Seal(height).NextHeader.Bytes(), n.Seal(height).NextCertificate...)
		}
		page.Pins = append(page.Pins, pin)
	}
	return page.JSON()
}

// upTo serves the rounds that head allows, as the API does.
func upTo(head func() uint64) server {
	return func(r *http.Request) (*http.Response, error) {
		path, named := strings.CutPrefix(r.URL.Path, "/chains/"+network().Hash().String())
		if !named {
			return respond(404, fmt.Appendf(nil, `{"chain":"%v"}`, network().Hash()))
		} else if path == "/v1/info" {
			return respond(200, network().Info())
		} else if isLineage(r) {
			return respond(200, withPins(network(), network().LineagePage(1, false), r))
		}
		if isStream(r) {
			return streamOf(r, head, served)
		} else if isTile(r) {
			return noTiles(r)
		}
		parts := append(strings.Split(path, "/"), "", "")
		number, _ := strconv.ParseUint(cmp.Or(parts[3], r.FormValue("from")), 10, 64)
		if parts[3] == "latest" {
			number = max(1, head())
		}
		if parts[4] == "seal" {
			return respond(200, network().Seal(network().HeightOf(number)).JSON())
		} else if parts[2] == "epochs" {
			return respond(200, network().SharesJSON(shares(network().FirstRound(number))))
		}
		if number > head() {
			return respond(404, nil)
		}
		if parts[4] == "transcript" {
			return respond(200, network().Transcript(network().Open(number), shares(number).Commitments).JSON())
		}
		if count, err := strconv.ParseUint(r.FormValue("count"), 10, 64); err == nil {
			var rounds [][]byte
			for n := number; n < number+count && n <= head(); n++ {
				rounds = append(rounds, served(n))
			}
			return respond(200, fmt.Appendf(nil, "[%s]", bytes.Join(rounds, []byte(","))))
		}
		return respond(200, served(number))
	}
}

// step is how often the test's servers look for a new round.
const step = 10 * time.Millisecond

// secondsLag is how much later than rank 0 any other gets a new round.
const secondsLag = 200 * time.Millisecond

// copyOf returns the event that a stream sends for a round's JSON.
func copyOf(round []byte) []byte { return copyIn(round).Event() }

func copyIn(round []byte) spec.Copy {
	var doc struct {
		Round uint64
		Proof struct{ Opening spec.Hex }
	}
	chaintest.Must(0, json.Unmarshal(round, &doc))
	return spec.Copy{Number: doc.Round, Opening: spec.Opening(doc.Proof.Opening)}
}

// streamOf answers a request for a stream as the API does.
func streamOf(r *http.Request, head func() uint64, round func(uint64) []byte) (*http.Response, error) {
	next, _ := strconv.ParseUint(r.FormValue("from"), 10, 64)
	count, _ := strconv.Atoi(r.FormValue("count"))
	second := r.FormValue("rank") != "0"
	return writing(r, func(w io.Writer) {
		fmt.Fprintf(w, "retry: 1000\n\n%s", spec.StreamHead{}.Event())
		for range count {
			var waited time.Duration
			for ; next > head() && waited < period*9/8; waited += step {
				if pause(r, step-time.Duration(time.Now().UnixNano())%step) != nil {
					return
				}
			}
			switch newest := head(); {
			case newest == 0:
				fmt.Fprint(w, ":\n\n")
			case newest < next:
				w.Write(copyOf(round(newest)))
			default:
				if second && waited > 0 {
					pause(r, secondsLag)
				}
				w.Write(copyOf(round(next)))
				next++
			}
		}
	})
}

// writing answers with a body that comes as it is written, until the request ends.
func writing(r *http.Request, write func(io.Writer)) (*http.Response, error) {
	body, w := io.Pipe()
	stop := context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	go func() {
		defer stop()
		defer w.Close()
		write(w)
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func current() uint64 { return network().RoundAt(time.Now()) }

var honest = upTo(current)

func stuckAt(round uint64) server { return upTo(func() uint64 { return min(round, current()) }) }

func slow(d time.Duration, s server) server {
	return func(r *http.Request) (*http.Response, error) {
		response, err := s(r)
		if err := cmp.Or(err, pause(r, d)); err != nil {
			return nil, err
		}
		return response, nil
	}
}

// promised is the longest that a client may wait for a round.
const promised = 5 * time.Second

// while is a server whose answers, even those under way, fall silent once it is no longer good.
func while(good func() bool, s server) server {
	return func(r *http.Request) (*http.Response, error) {
		response, err := s(r)
		if err != nil || !isStream(r) {
			return response, err
		}
		return writing(r, func(w io.Writer) {
			for buffer := make([]byte, 64<<10); ; {
				n, err := response.Body.Read(buffer)
				if !good() {
					silent(r)
				}
				if w.Write(buffer[:n]); err != nil {
					return
				}
			}
		})
	}
}

// untilRestart ends a request when its server becomes good.
func untilRestart(r *http.Request, good func() bool) *http.Request {
	ctx, cancel := context.WithCancel(r.Context())
	go func() {
		defer cancel()
		for !good() && r.Context().Err() == nil {
			time.Sleep(step)
		}
	}()
	return r.WithContext(ctx)
}

func always(status int, body []byte) server {
	return func(*http.Request) (*http.Response, error) { return respond(status, body) }
}

func dead(*http.Request) (*http.Response, error) { return nil, errors.New("connection refused") }

func silent(r *http.Request) (*http.Response, error) { return nil, pause(r, 1000*time.Hour) }

// forger changes a digit in the middle of each true answer.
func forger(r *http.Request) (*http.Response, error) {
	response, _ := honest(r)
	body, _ := io.ReadAll(response.Body)
	if at := bytes.IndexByte(body[len(body)/2:], '7'); at >= 0 {
		body[len(body)/2+at] = '8'
	}
	return respond(response.StatusCode, body)
}

// rewriting changes the bodies of an honest server.
func rewriting(change func(r *http.Request, body string) string) server {
	return func(r *http.Request) (*http.Response, error) {
		response, _ := honest(r)
		body, _ := io.ReadAll(response.Body)
		return respond(response.StatusCode, []byte(change(r, string(body))))
	}
}

func hexOf(b []byte) string { return fmt.Sprintf("%x", b) }

func isSeal(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/seal") }

func isStream(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/stream") }

func isTile(r *http.Request) bool { return strings.Contains(r.URL.Path, "/v1/tiles/") }

// noTiles keeps the tests of single reads what they are. See withTiles.
var noTiles = always(http.StatusNotImplemented, nil)

func asksForPins(r *http.Request) bool { return r.FormValue("heights") != "" }

func isLineage(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/lineage") }

type zeros struct{}

func (zeros) Read(b []byte) (int, error) { return len(b), nil }

func endless(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: 200, Body: io.NopCloser(zeros{})}, nil
}

// A fleet is the network between a client and its servers.
type fleet struct {
	servers  []server
	rule     client.Option // for its clients, if set
	mu       sync.Mutex
	asked    []int        // for anything but a seal or the lineage
	streams  []int        // those of them that were for streams
	seals    atomic.Int64 // requests for one
	lineages atomic.Int64
	oneOffs  atomic.Int64 // requests that came on a connection of their own
	open     atomic.Int64 // requests whose answer the client has not closed
}

func newFleet(servers ...server) *fleet {
	return &fleet{servers: servers, asked: make([]int, len(servers)), streams: make([]int, len(servers))}
}

func (f *fleet) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Host)
	if r.Close {
		f.oneOffs.Add(1)
	}
	f.mu.Lock()
	if isSeal(r) {
		f.seals.Add(1)
	} else if isLineage(r) {
		f.lineages.Add(1)
	} else {
		f.asked[i]++
	}
	if isStream(r) {
		f.streams[i]++
	}
	answer := f.servers[i]
	f.mu.Unlock()
	response, err := answer(r)
	if err == nil {
		f.open.Add(1)
		response.Body = counted{response.Body, sync.OnceFunc(func() { f.open.Add(-1) })}
	}
	return response, err
}

// replace takes the lock, since a hearing's requests go on after the call that began it.
func (f *fleet) replace(i int, s server) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.servers[i] = s
}

type counted struct {
	io.ReadCloser
	closed func()
}

func (c counted) Close() error {
	c.closed()
	return c.ReadCloser.Close()
}

func (f *fleet) requests(server int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.asked[server]
}

func (f *fleet) urls() (urls []string) {
	for i := range f.servers {
		urls = append(urls, fmt.Sprint("http://", i))
	}
	return urls
}

func (f *fleet) option() client.Option { return client.WithHTTPClient(&http.Client{Transport: f}) }

func (f *fleet) client(options ...client.Option) *client.Client {
	return f.clientOf(network().Reader(), options...)
}

func (f *fleet) clientOf(chain *beacon.Chain, options ...client.Option) *client.Client {
	if f.rule != nil {
		options = append(options, f.rule)
	}
	return chaintest.Must(client.New(chain, f.urls(), append(options, f.option(), client.InOrder(f.urls()))...))
}

func wantRound(t *testing.T, number uint64, r *beacon.Round, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("round %d: %v", number, err)
	}
	if !bytes.Equal(r.JSON(), served(number)) {
		t.Fatalf("got round %d with %v, want the true round %d", r.Number, r.Randomness, number)
	}
}
