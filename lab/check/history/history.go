// Package history records what clients sent and got, what members signed, and
// what a run claims should have held. Package check judges it, and needs nothing else.
package history

import (
	"bufio"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A History is the record of one run. All times are by the recorder's clock,
// which is taken as true. It may be added to from many goroutines.
type History struct {
	Genesis json.RawMessage      `json:"genesis"`
	Reads   []Read               `json:"reads"`
	Bodies  map[spec.Hash]string `json:"bodies"` // of answers with status 200, by SHA-256
	Sent    []Sent               `json:"sent"`
	Plans   []Plan               `json:"plans"`
	Claims  []Claim              `json:"claims"`
	Events  []Event              `json:"events"`

	mu         sync.Mutex
	newest     uint64
	registered map[string]bool // by ID
}

// A Document is a kind of thing that a client asks for.
type Document string

// The documents. Read.Round says which one is meant.
const (
	Round      Document = "round"
	Latest     Document = "latest"
	Transcript Document = "transcript"
	Range      Document = "range"   // up to RangeSize rounds, from Read.Round on
	Shares     Document = "shares"  // of the epoch that holds Read.Round
	Lineage    Document = "lineage" // the handovers from number Read.Round on, with their changes
	Draw       Document = "draw"    // the look-up of Read.Draw
)

// RangeSize is how many rounds a client asks for in a range.
const RangeSize = 8

// A Read is one request and its answer.
type Read struct {
	Server   string    `json:"server"`
	Document Document  `json:"document"`
	Round    uint64    `json:"round,omitzero"`
	Draw     string    `json:"draw,omitzero"` // an ID
	Asked    time.Time `json:"asked"`
	Answered time.Time `json:"answered"`
	Status   int       `json:"status"` // 0 if no answer came
	Body     spec.Hash `json:"body,omitzero"`
}

func (r Read) gaveRound() bool { return r.Status == http.StatusOK && r.Document == Round }

// A Message is a kind of thing that a member commits itself to.
type Message string

// The messages.
const (
	Proposal  Message = "proposal"
	Prevote   Message = "prevote"
	Precommit Message = "precommit"
	Header    Message = "header"
	Share     Message = "share"
	Piece     Message = "piece" // of any block of a height, so it commits to nothing
)

// A Sent is a message of an honest member's own, seen as it left for the network.
type Sent struct {
	Member  int       `json:"member"`
	Message Message   `json:"message"`
	Number  uint64    `json:"number"` // the height; for a share, the round
	Turn    int       `json:"turn,omitzero"`
	Content string    `json:"content"` // a digest of what it backs; two that differ conflict
	At      time.Time `json:"at"`
}

// A Plan is one that an organiser began to register. Plans with one ID are rivals.
type Plan struct {
	Draw  string    `json:"draw"` // its ID
	Hash  spec.Hash `json:"hash"`
	Began time.Time `json:"began"`
	// Cheat says that its organiser shares its key with the colluders, who may sign further rivals.
	Cheat bool `json:"cheat,omitzero"`
}

// A Duty is something that the beacon owes only in some situations.
type Duty string

// The duties. Those of the whole beacon leave Claim.Server empty.
const (
	// OnSchedule: from From until To, rounds are neither far apart nor late.
	OnSchedule Duty = "on schedule"
	// KeepsUp: the server gives each round that is due from From until To, and not late.
	KeepsUp Duty = "keeps up"
	// Steady: from From until To, rounds are not far apart, though they may be overdue.
	Steady Duty = "steady"
	// Halted: no round whose head start begins after From is seen until To.
	Halted Duty = "halted"
	// Resumes: a new round is seen between From and To.
	Resumes Duty = "resumes"
	// Clears: the overdue rounds first seen after From, through Round, come at speed.
	Clears Duty = "clears"
	// Readable: from From until To, the server gives every round that it gave before.
	Readable Duty = "readable"
	// Serves: between From and To, the server gives the newest round there is.
	Serves Duty = "serves"
	// Holds: after From, the server gives every round, and every registered plan, that anybody saw before.
	Holds Duty = "holds"
	// Secret: from From until To honest clocks are true, so no honest share leaves early.
	Secret Duty = "secret"
	// Registers: from From until To, at most Skips blocks pass a waiting plan over.
	Registers Duty = "registers"
)

// A Claim says that a duty was owed.
type Claim struct {
	Duty   Duty      `json:"duty"`
	Server string    `json:"server,omitzero"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to,omitzero"`
	Round  uint64    `json:"round,omitzero"`
	// Old is a round that a member had on its disk before a repair. That can be given
	// with no quorum, so it neither resumes the beacon nor begins a backlog.
	Old uint64 `json:"old,omitzero"`
	// Skips is above zero only if colluders may make blocks, or be handed a plan and drop it.
	Skips int `json:"skips,omitzero"`
	// Faultless says that every member is sound, so that a plan is also owed its confirmation within two blocks.
	Faultless bool `json:"faultless,omitzero"`
}

// An Event is something done to the cluster. It is for people, and is not judged.
type Event struct {
	At   time.Time `json:"at"`
	What string    `json:"what"`
}

// New returns an empty history of a chain.
func New(chain *spec.Chain) *History {
	return &History{Genesis: chain.Info(), Bodies: map[spec.Hash]string{}, registered: map[string]bool{}}
}

// AddRead records a request, and the body of its answer if the status is 200.
func (h *History) AddRead(r Read, body []byte) {
	if r.Status == http.StatusOK {
		r.Body = sha256.Sum256(body)
	}
	registered := r.Document == Draw && saysRegistered(body)
	h.mu.Lock()
	defer h.mu.Unlock()
	if registered {
		h.registered[r.Draw] = true
	}
	if _, known := h.Bodies[r.Body]; r.Status == http.StatusOK && !known {
		h.Bodies[r.Body] = string(body)
	}
	if r.gaveRound() {
		h.newest = max(h.newest, r.Round)
	}
	h.Reads = append(h.Reads, r)
}

// Newest returns the highest round that a server has given, verified or not.
func (h *History) Newest() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.newest
}

// Registered returns the IDs for which a server has shown a plan, verified or not.
func (h *History) Registered() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Sorted(maps.Keys(h.registered))
}

// NewestAt returns the highest round that one server has given.
func (h *History) NewestAt(server string) (newest uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range h.Reads {
		if r.Server == server && r.gaveRound() {
			newest = max(newest, r.Round)
		}
	}
	return newest
}

// Deliveries returns when a server first gave each round.
func (h *History) Deliveries(server string) map[uint64]time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	first := map[uint64]time.Time{}
	for _, r := range h.Reads {
		if r.Server == server && r.gaveRound() && first[r.Round].IsZero() {
			first[r.Round] = r.Answered
		}
	}
	return first
}

// AddSent records a member's message.
func (h *History) AddSent(s Sent) { add(h, &h.Sent, s) }

// AddPlan records that an organiser begins to register a plan.
func (h *History) AddPlan(p Plan) { add(h, &h.Plans, p) }

// AddClaim records that a duty was owed.
func (h *History) AddClaim(c Claim) { add(h, &h.Claims, c) }

// AddEvent records what was just done.
func (h *History) AddEvent(what string) { add(h, &h.Events, Event{time.Now(), what}) }

func add[T any](h *History, list *[]T, v T) {
	h.mu.Lock()
	defer h.mu.Unlock()
	*list = append(*list, v)
}

// Save writes the history as gzipped JSON.
func (h *History) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	w := gzip.NewWriter(f)
	return errors.Join(json.NewEncoder(w).Encode(h), w.Close(), f.Close())
}

// Load reads what Save wrote.
func Load(path string) (*History, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r, err := gzip.NewReader(bufio.NewReader(f))
	if err != nil {
		return nil, err
	}
	h := new(History)
	return h, json.NewDecoder(r).Decode(h)
}

// LoadClaims adds the claims in a JSON file, for a run whose faults were made by another tool.
func (h *History) LoadClaims(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var claims []Claim
	err = json.Unmarshal(data, &claims)
	h.Claims = append(h.Claims, claims...)
	return err
}

// Pace returns the longest time between two rounds that a server gave one after the other, and how late its latest was.
func (h *History) Pace(server string, due func(round uint64) time.Time) (gap, lag time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var newest Read
	for _, r := range h.Reads {
		if r.Server != server || !r.gaveRound() || r.Round <= newest.Round {
			continue
		}
		if newest.Round > 0 {
			gap = max(gap, r.Answered.Sub(newest.Answered))
		}
		newest, lag = r, max(lag, r.Answered.Sub(due(r.Round)))
	}
	return max(gap, time.Since(newest.Answered)), lag
}
