package main

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"
)

// What a client can ask for.
const (
	askLatest     = "latest"
	askRound      = "round"
	askBinary     = "binary"
	askPoll       = "poll"
	askRange      = "range"
	askStream     = "stream" // one event; Number is the round after the reader's last
	askTranscript = "transcript"
	askSeal       = "seal"
	askShares     = "shares"
	askHealth     = "health"
	askStatus     = "status"
	askLineage    = "lineage"
	askDraw       = "draw"     // a look-up
	askRegister   = "register" // the one request that is a POST
)

// A read is one request and its answer.
type read struct {
	Server    int // the first members, then the mirrors, and then any newcomer
	Ask       string
	Number    uint64 `json:",omitempty"` // a round or an epoch
	Count     int    `json:",omitempty"`
	ID        drawID `json:",omitempty"`
	Claim     []byte `json:",omitempty"` // with its signature
	Sent, Got time.Time
	Status    int    `json:",omitempty"` // 0 if no whole answer came
	Cache     string `json:",omitempty"`
	Bodies    []int  `json:",omitempty"` // places in record.Bodies; a range has one for each line
}

// What a span of time can be.
const (
	spanStep     = "step"     // a step of the plan, with its recovery
	spanFault    = "fault"    // these servers were stopped or damaged
	spanBeyond   = "beyond"   // more than f members were faulty
	spanHalt     = "halt"     // these members, more than f, were all certainly stopped
	spanRecovery = "recovery" // the operators waited, or followed the guide
	spanSweep    = "sweep"    // every server was asked for every round, and every mirror for every draw
	spanAudit    = "audit"    // and every server for every draw, and each epoch's seal, shares and first transcript
	spanRunning  = "running"  // these servers were looked at; Failed says that they had ended by themselves
	spanChange   = "change"   // an operator handed in the change that Name gives
)

type span struct {
	Kind, Name string
	Servers    []int `json:",omitempty"`
	From, To   time.Time
	Failed     bool `json:",omitempty"`
}

func (s span) holds(t time.Time) bool { return !t.Before(s.From) && !t.After(s.To) }

// A record is all that the checker knows of a run.
type record struct {
	Info    []byte // the genesis file
	Servers []string
	Tenures map[int]span `json:",omitempty"` // when a server that joins or leaves must serve
	Spans   []span
	Bodies  [][]byte // each different one, once
	End     time.Time
	Reads   []read `json:"-"` // saved one to a line, after the rest
}

// never is later than any run.
var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// present reports whether a server has a duty to serve.
func (r *record) present(server int, t time.Time) bool {
	tenure, limited := r.Tenures[server]
	return !limited || tenure.holds(t)
}

// A recorder adds to a record from many goroutines.
type recorder struct {
	mu     sync.Mutex
	record record
	places map[[sha256.Size]byte]int
}

func (r *recorder) addRead(rd read, bodies ...[]byte) {
	sums := make([][sha256.Size]byte, len(bodies))
	for i, body := range bodies {
		sums[i] = sha256.Sum256(body)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, sum := range sums {
		if _, known := r.places[sum]; !known {
			r.places[sum] = len(r.record.Bodies)
			r.record.Bodies = append(r.record.Bodies, append([]byte(nil), bodies[i]...))
		}
		rd.Bodies = append(rd.Bodies, r.places[sum])
	}
	r.record.Reads = append(r.record.Reads, rd)
}

// addSpan ends a span now.
func (r *recorder) addSpan(s span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.To = now()
	r.record.Spans = append(r.record.Spans, s)
}

func (r *recorder) count(kind string) (spans int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.record.Spans {
		if s.Kind == kind {
			spans++
		}
	}
	return spans
}

func (r *recorder) setTenure(server int, tenure span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Tenures[server] = tenure
}

func (r *recorder) presentNow(server int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.record.present(server, now())
}

// now leaves out the monotonic clock, so that a saved record is judged as a fresh one is.
func now() time.Time { return time.Now().UTC().Round(0) }

func (r *record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packer, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	lines := json.NewEncoder(packer)
	err = lines.Encode(r)
	for i := 0; i < len(r.Reads) && err == nil; i++ {
		err = lines.Encode(r.Reads[i])
	}
	return errors.Join(err, packer.Close(), file.Close())
}

func loadRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacker, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r, lines := new(record), json.NewDecoder(unpacker)
	if err := lines.Decode(r); err != nil {
		return nil, err
	}
	for {
		var rd read
		err := lines.Decode(&rd)
		if err == io.EOF {
			return r, nil
		}
		if err != nil {
			return nil, err
		}
		r.Reads = append(r.Reads, rd)
	}
}
