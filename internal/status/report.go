// Package status is the report at /v1/status, which tells how near the beacon is to a halt.
//
// A member's monitor makes a [Report], mirrors pass it on, and the operator's tools read it.
// It is one member's word: unlike a round, it cannot be verified.
package status

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
)

const (
	// MaxSize bounds a report's JSON.
	MaxSize = 1 << 20
	// RelayFor is how long a mirror keeps a report, so that readers cannot multiply
	// into upstream requests. MaxRelays keeps mirrors that follow each other from
	// passing one round for ever.
	RelayFor  = 500 * time.Millisecond
	MaxRelays = 4
	// NoView is the refusal of a mirror that has no view to pass on. It tells that mirror from a busy one.
	NoView = "this server has no member's view of the beacon now; ask a member"
	// ListenTicks is for how many seconds of its own running a server listens before it
	// raises an alarm. That is long enough for links to come up and for news to arrive.
	ListenTicks = 6
	// SlowSync is the longest that a sound disk usually takes for a sync.
	SlowSync = 250 * time.Millisecond
)

// HaltAfter returns for how long no round must have come, for that to be a halt. It is longer
// than any gap between a sound member's shares, even while overdue rounds are paced.
func HaltAfter(chain *spec.Chain) time.Duration {
	return max(5*time.Second, 2*chain.Period()+time.Second)
}

// The states of a beacon.
const (
	Waiting    = "waiting" // for the first round to be due
	OnTime     = "on time"
	CatchingUp = "catching up"
	Halted     = "halted"
	// Rounds still come in these two, but only until the sealed ones run out.
	AgreementOverdue = "agreement overdue"
	AgreementStopped = "agreement stopped"
)

// The states of a member. Only OK and Fetching count towards the margin.
const (
	OK           = "ok"
	Fetching     = "fetching the past" // otherwise OK
	Unreachable  = "unreachable"
	Incompatible = "incompatible" // another wire version or genesis, or a release that has dropped the protocol
	Outdated     = "outdated"     // its release is too old for the protocol in force
	Silent       = "silent"       // linked, but it does not answer, or its shares are missing or stale
	Starting     = "starting"     // it has said nothing of itself on its present link
	Behind       = "behind"       // it lacks the newest block, or the shares of an unopened round
	Lying        = "lying"        // it sent a wrong share lately
	NoRecord     = "no record"    // it has lost its signing record, and so does not vote
	Abstaining   = "abstaining"   // it has a record, and does not vote yet
)

// A Report is the body of /v1/status.
type Report struct {
	Chain spec.Hash `json:"chain"`
	// ViewOf names the member that made the report, at Time by its clock. It
	// knows nothing from before Started.
	ViewOf  string    `json:"view_of"`
	Time    time.Time `json:"time"`
	Started time.Time `json:"started"`
	// Relays counts the mirrors that passed the report on.
	Relays int `json:"relays"`

	State     string    `json:"state"`
	Agreement Agreement `json:"agreement"`
	Round     uint64    `json:"round"`
	// LagMS is how long after its due time Round was stored or, if that is
	// longer, how long the next round is overdue.
	LagMS         int64  `json:"lag_ms"`
	SealedRound   uint64 `json:"sealed_round"`
	SealedAheadMS int64  `json:"sealed_ahead_ms"`
	Quorum        int    `json:"quorum"`
	// Margin is how many more members may fail. Below zero, the beacon halts: at
	// once, or if members only lack votes, when the sealed rounds run out.
	Margin int   `json:"margin"`
	Halt   *Halt `json:"halt,omitempty"`
	// Protocol is nil if ViewOf is NoSeat, or if the report comes from or through a release that knows of none.
	Protocol *Protocol `json:"protocol,omitempty"`

	// Members, like Quorum, are those of the newest committee in which ViewOf has a seat.
	Members []Member `json:"members"`
	// Committees are those with unopened rounds in which ViewOf has a seat, oldest first. Margin is the least of theirs.
	Committees []Committee `json:"committees,omitempty"`
	// Unseen are the numbers of the other committees with unopened rounds. Their margins may be lower.
	Unseen   []uint64  `json:"unseen_committees,omitempty"`
	Requests []Request `json:"requests,omitempty"`
	// Lost names the records that ViewOf lacks, and that none of the members it reaches has.
	Lost string `json:"lost,omitempty"`
	// HeldUp names the mirror for which the first vote of ViewOf waits, and the step that ends the wait.
	HeldUp string `json:"held_up,omitempty"`
	// Standing is nil if ViewOf has a seat in the newest committee.
	Standing *Standing `json:"standing,omitempty"`
	// OperatorKeyReplaced is set if ViewOf's seat has got another operator key, and has kept its node keys.
	OperatorKeyReplaced bool `json:"operator_key_replaced,omitempty"`
	// KeepsOldKeys is set while ViewOf holds keys that it would have erased, if it did not doubt their handover.
	KeepsOldKeys bool `json:"keeps_old_keys,omitempty"`
}

// NoSeat is the ViewOf of a member that has no view, since it has yet to get a seat or has lost it. Its report
// has a Standing, and no Members.
const NoSeat = "(no seat)"

// A Committee tells how near one committee is to failing its rounds.
type Committee struct {
	Number     uint64   `json:"number"`
	FirstRound uint64   `json:"first_round"`
	LastRound  uint64   `json:"last_round,omitempty"` // the newest has none
	Size       int      `json:"size"`
	Quorum     int      `json:"quorum"`
	Margin     int      `json:"margin"`
	Missing    []string `json:"missing"`
}

// A Request is a renewal or a motion that is not yet in force.
type Request struct {
	What string `json:"what"`
	// Refused says why the next block cannot hold a request that ViewOf's operator has handed in.
	Refused string `json:"refused,omitempty"`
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
	// KeysSince is when the first round of its present node keys is due.
	KeysSince time.Time `json:"keys_since,omitzero"`
	// Says is nil until it has spoken on its present link.
	Says *Claims `json:"says"`
	// Evidence names proofs of its misbehaviour, under ViewOf's /v1/evidence/.
	Evidence []string `json:"evidence,omitempty"`
}

// Claims are what a member says of itself.
type Claims struct {
	Certified     uint64 `json:"certified_height"`
	MissingRounds uint64 `json:"missing_rounds"`
	Ready         bool   `json:"ready"`
	HasRecord     bool   `json:"has_record"`
	Votes         bool   `json:"votes"`
	Resumed       bool   `json:"resumed"`
	SyncMS        uint32 `json:"slow_sync_ms,omitempty"` // zero unless a sync takes longer than [SlowSync]
	version.Stance
}

// TakesPart reports whether a member counts towards the margin.
func (m Member) TakesPart() bool { return m.State == OK || m.State == Fetching }

// HasSlowDisk reports whether a member says so. It counts towards the margin all the same.
func (m Member) HasSlowDisk() bool { return m.Says != nil && m.Says.SyncMS > 0 }

// CannotVote reports whether a member is there, and says that it does not vote.
func (m Member) CannotVote() bool { return m.Present() && !m.Says.Votes }

// NotAnswering is the Detail of a Silent member from which nothing comes at all.
const NotAnswering = "it does not answer"

// Present reports whether a member is there to act on what it says. One that only
// sends no shares is, and leaving out its record would call for a resume too many.
func (m Member) Present() bool { return m.Says != nil && m.Detail != NotAnswering }

// Names names the members that pass a test.
func (r Report) Names(test func(Member) bool) []string {
	names := []string{}
	for _, m := range r.Members {
		if test(m) {
			names = append(names, m.Name)
		}
	}
	return names
}

// Absent names the members that are not heard from.
func (r Report) Absent() []string { return r.Names(func(m Member) bool { return !m.Present() }) }

// complete counts the members that take part and hold all of the past.
func (r Report) complete() int { return len(r.Names(func(m Member) bool { return m.State == OK })) }

// Alarm says why rounds have stopped or are about to, or why ViewOf has lost its seat, or returns nil.
func (r Report) Alarm() error {
	switch {
	case r.State == KeysReplaced || (r.Relays == 0 && r.Standing != nil && r.Standing.Kind == KeysReplaced):
		return errors.New("this member's keys were replaced")
	case r.Relays == 0 && r.OperatorKeyReplaced:
		return errors.New("this member's operator key was replaced")
	case r.Agreement.Alarming():
		return errors.New(r.Agreement.verdict() + ": " + r.Agreement.timeLeft())
	case r.Halt != nil:
		return errors.New("the beacon has halted")
	case r.Margin < 0 && r.State != Waiting:
		return fmt.Errorf("the margin is %d, so too few members are seen to take part", r.Margin)
	}
	return nil
}

// CanStop says why so many more members could not be stopped with their disks as they are, or returns nil.
func (r Report) CanStop(members int) error {
	if r.Margin < members {
		return fmt.Errorf("the margin is %d, and %d is wanted", r.Margin, members)
	}
	if len(r.Unseen) > 0 {
		return fmt.Errorf("committee %d has rounds to open, and %s cannot see its margin; ask a member that sits in it too",
			r.Unseen[0], r.ViewOf)
	}
	return nil
}

// CanSpare says why so many more members could not lose their disks, or returns nil.
// A quorum, and an honest holder of the past, would have to be left.
func (r Report) CanSpare(members int) error {
	faults := len(r.Members) - r.Quorum
	needed := faults + 1 + members
	if err := r.CanStop(members); err != nil {
		return err
	}
	if r.complete() < needed {
		return fmt.Errorf("only %d members hold all of the past, and %d are wanted; wait until more have fetched it",
			r.complete(), needed)
	}
	return nil
}

// JSON returns the report as it is served.
func (r Report) JSON() []byte {
	data, _ := json.Marshal(r) // only a year past 9999 can fail
	return append(data, '\n')
}

// Parse reads a report from a server that may lie. What it returns is safe to print.
func Parse(data []byte) (r Report, err error) {
	// The two bytes {} stand for a whole member or committee, so the length alone bounds nothing.
	if bytes.Count(data, []byte("{")) > 4*spec.MaxMembers {
		return Report{}, fmt.Errorf("%w answer: the status report has too many parts", spec.ErrMalformed)
	}
	err = json.Unmarshal(data, &r)
	empty := len(r.Members) == 0 && r.Standing == nil
	if err != nil || r.ViewOf == "" || r.Relays < 0 || empty || len(r.Members) > spec.MaxMembers {
		return Report{}, fmt.Errorf("%w answer: it is not a status report", spec.ErrMalformed)
	}
	texts := []string{r.ViewOf, r.State, r.Agreement.State, r.Agreement.Why, r.Lost, r.HeldUp}
	if resume := r.Agreement.Resume; resume != nil {
		texts = append(texts, resume.Candidates...)
	}
	if r.Standing != nil {
		texts = append(texts, r.Standing.Name)
	}
	if r.Protocol != nil {
		texts = slices.Concat(texts, r.Protocol.WaitsFor, r.Protocol.Without)
	}
	if r.Halt != nil {
		texts = append(append(texts, r.Halt.Why), r.Halt.Missing...)
	}
	for _, m := range r.Members {
		texts = append(append(texts, m.Name, m.State, m.Detail, m.Version), m.Evidence...)
	}
	for _, c := range r.Committees {
		texts = append(texts, c.Missing...)
	}
	for _, request := range r.Requests {
		texts = append(texts, request.What, request.Refused)
	}
	if slices.ContainsFunc(texts, Unprintable) {
		return Report{}, fmt.Errorf("%w answer: the status report holds unprintable text", spec.ErrMalformed)
	}
	return r, nil
}

// Unprintable reports whether text is unsafe to show on a terminal.
func Unprintable(text string) bool {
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

// Timestamp returns a time as reports hold it.
func Timestamp(t time.Time) time.Time { return t.UTC().Truncate(time.Millisecond) }
