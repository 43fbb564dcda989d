// Package status tells how near the beacon is to a halt, as one member sees it.
//
// A [Watch] only observes, and nothing in the protocol depends on it. A [Report]
// is one member's word: unlike a round, it cannot be verified.
package status

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"tallyglass.example/tallyglass/beacon"
)

// MaxSize bounds a report's JSON.
const MaxSize = 1 << 20

// The states of a beacon.
const (
	Waiting    = "waiting" // for the first round to be due
	OnTime     = "on time"
	CatchingUp = "catching up"
	Halted     = "halted"
)

// The states of a member. Only OK counts towards the margin.
const (
	OK           = "ok"
	Unreachable  = "unreachable"
	Incompatible = "incompatible" // another wire version or genesis
	Silent       = "silent"       // linked, but its shares are missing or stale
	Lying        = "lying"        // it sent a wrong share lately
	Abstaining   = "abstaining"   // it says that it does not vote
)

// A Report is the body of /v1/status.
type Report struct {
	Chain beacon.Hash `json:"chain"`
	// ViewOf names the member that made the report, at Time by its clock. It
	// knows nothing from before Started.
	ViewOf  string    `json:"view_of"`
	Time    time.Time `json:"time"`
	Started time.Time `json:"started"`
	// Relays counts the mirrors that passed the report on.
	Relays int `json:"relays"`

	State string `json:"state"`
	Round uint64 `json:"round"`
	// LagMS is how long after its due time Round was stored or, if that is
	// longer, how long the next round is overdue.
	LagMS         int64  `json:"lag_ms"`
	SealedRound   uint64 `json:"sealed_round"`
	SealedAheadMS int64  `json:"sealed_ahead_ms"`
	Quorum        int    `json:"quorum"`
	// Margin is how many more members may fail. Below zero, the beacon halts: at
	// once, or if members only abstain, when the sealed rounds run out.
	Margin int   `json:"margin"`
	Halt   *Halt `json:"halt,omitempty"`

	Members []Member `json:"members"`
}

// A Halt explains why no round appears.
type Halt struct {
	Since   time.Time `json:"since"`
	Why     string    `json:"why"`
	Missing []string  `json:"missing"`
}

// A Member is what is known of one. Its version and clock are its own claims.
type Member struct {
	Name      string    `json:"name"`
	State     string    `json:"state"`
	Since     time.Time `json:"since,omitzero"` // when it stopped being OK
	Detail    string    `json:"detail,omitempty"`
	Reachable bool      `json:"reachable"`
	LastShare uint64    `json:"last_share"` // a round, or 0
	// ClockOffsetMS is how far its clock is ahead of ViewOf's, if known.
	ClockOffsetMS *int64 `json:"clock_offset_ms"`
	Version       string `json:"version"`
	// Evidence names proofs of its misbehaviour, under ViewOf's /v1/evidence/.
	Evidence []string `json:"evidence,omitempty"`
}

// JSON returns the report as it is served.
func (r Report) JSON() []byte {
	data, _ := json.Marshal(r) // only a year past 9999 can fail
	return append(data, '\n')
}

// Parse reads a report from a server that may lie. What it returns is safe to print.
func Parse(data []byte) (r Report, err error) {
	if json.Unmarshal(data, &r) != nil || r.ViewOf == "" || r.Relays < 0 || len(r.Members) == 0 || len(r.Members) > beacon.MaxMembers {
		return Report{}, fmt.Errorf("%w answer: it is not a status report", beacon.ErrMalformed)
	}
	texts := []string{r.ViewOf, r.State}
	if r.Halt != nil {
		texts = append(append(texts, r.Halt.Why), r.Halt.Missing...)
	}
	for _, m := range r.Members {
		texts = append(append(texts, m.Name, m.State, m.Detail, m.Version), m.Evidence...)
	}
	if slices.ContainsFunc(texts, unprintable) {
		return Report{}, fmt.Errorf("%w answer: the status report holds unprintable text", beacon.ErrMalformed)
	}
	return r, nil
}

func unprintable(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsPrint(r) })
}

// ClockErrorMS is how far ViewOf's clock is ahead of the median reachable
// member's. A minority of wrong or lying clocks cannot move it far.
func (r Report) ClockErrorMS() (ms int64, known bool) {
	var offsets []int64
	for _, m := range r.Members {
		if m.Reachable && m.ClockOffsetMS != nil {
			offsets = append(offsets, *m.ClockOffsetMS)
		}
	}
	if len(offsets) <= len(r.Members)/2 {
		return 0, false
	}
	slices.Sort(offsets)
	return -offsets[len(offsets)/2], true
}
