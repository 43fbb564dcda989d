package fetch

import (
	"errors"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/upstream"
)

// limits are all that the rules know of the difference between a peer and a server.
type limits struct {
	answer       int // bytes
	past, urgent int // requests that are open at once
	// A liar rests at least this long. A member has many other peers, but a server may be a mirror's only one.
	liarPause time.Duration
}

var (
	peerLimits   = limits{answer: history.PeerAnswer, past: 16, urgent: 1, liarPause: upstream.MaxLiarPause}
	serverLimits = limits{answer: history.ServerAnswer, past: maxWindow / history.ServerAnswer, urgent: 8}
)

const (
	// maxPause is the longest pause of a source that has not lied. It is short enough to repair damage within 5 s.
	maxPause = 2 * time.Second

	// restPerSource, times their number, is how long a source is not asked again for what it lacked.
	restPerSource = 250 * time.Millisecond
	// keptLost is for how many of a source's lost requests an answer is still welcome.
	keptLost = 16
)

// errSilent is the failure of a source whose answer is late.
var errSilent = errors.New("it does not answer in time")

// A source is a peer or a server.
type source struct {
	server *upstream.Server // nil for a peer
	peer   int
	limits
	window   window
	requests []*request // the oldest first

	err       error               // of its last request, if that failed
	refused   bool                // its last answer held no records
	dripped   [history.Parts]bool // its last answer held few of the records that were wanted
	pause     time.Duration
	restUntil time.Time
	paidAt    time.Time // later for a source that has kept us waiting for longer

	// denied are the missing records that it did not give when it was last asked. It is asked for
	// the past from the newest record down, and passed are those that it has denied in this sweep. So
	// records that nobody has cannot keep older ones from being asked for.
	denied, passed [history.Parts]spans
	sweepAfter     [history.Parts]time.Time

	linked      bool
	heardOnLink bool   // it has told its height since the link came up
	heard       bool   // it has ever told its height
	awaited     bool   // the member is not ready until it has shown the block that it told of at first
	certified   uint64 // by its own word
	claimedAt   time.Time
	brokeClaim  bool // it did not deliver the block that it should have
}

// A request is one question to one source.
type request struct {
	to     *source
	want   history.Want
	urgent bool
	bytes  int // that are expected, and then that came
	state  state
	cancel func() // nil for a peer, since a message cannot be taken back

	sentAt   time.Time
	patience time.Duration // of an urgent request
	among    int           // how many requests for the past were open, with this one

	// What had arrived when it was sent, from its source and from all. Its answer turns them into rates.
	arrivedBefore [2]int64
	rates         [2]int
	took          time.Duration
}

type state uint8

const (
	waiting state = iota
	late          // others may be asked for the same records, but it still counts against its source
	lost          // it counts for nothing, though its answer is still welcome
	saving        // its answer is being checked and stored
	ended
)

// open reports whether a request's records are being taken care of.
func (r *request) open() bool { return r.state == waiting || r.state == saving }

// doubted reports whether a source's last conduct makes it unlikely to deliver a part.
func (s *source) doubted(part history.Part) bool {
	return s.err != nil || s.dripped[part] || (part == history.Blocks && s.brokeClaim)
}

// answers reports whether a source has given records, and has not failed since.
func (s *source) answers() bool { return s.err == nil && s.window.arrived > 0 }

// untried reports whether a source has neither given records nor failed, and is not being asked.
func (s *source) untried() bool { return s.err == nil && s.window.arrived == 0 && len(s.requests) == 0 }

// hasRoom reports whether a source can take another request.
func (s *source) hasRoom(urgent bool, now time.Time) bool {
	count, bytes := 0, 0
	for _, r := range s.requests {
		if r.urgent == urgent && r.state != lost {
			count++
		}
		if r.state == waiting || r.state == late {
			bytes += r.bytes
		}
	}
	if now.Before(s.restUntil) {
		return false
	}
	if urgent {
		return count < s.limits.urgent
	}
	// One refusal covers a hole of any size, so a source that lacks one is not asked for many of its pieces at once.
	return count < s.limits.past && (count == 0 || !s.refused) && bytes < s.window.size
}

// end forgets a request.
func (r *request) end() {
	r.state = ended
	r.to.requests = slices.DeleteFunc(r.to.requests, func(other *request) bool { return other == r })
	if r.cancel != nil {
		r.cancel()
	}
}

// deny notes that a source did not give some records.
func (m *machine) deny(s *source, part history.Part, span store.Span, now time.Time) {
	records := m.view.missing[part].within(span.First, span.End)
	if len(records) == 0 {
		return
	}
	s.denied[part] = s.denied[part].with(records...)
	// It was not asked for newer records because others were, and its last word on those will do.
	s.passed[part] = s.passed[part].with(s.denied[part].within(span.First, history.Endless)...)
	s.sweepAfter[part] = now.Add(restPerSource * time.Duration(len(m.linked)))
}

// fail ends a request that brought a lie, or no answer at all, and has its source rest.
func (m *machine) fail(r *request, err error, now time.Time) {
	s := r.to
	r.end()
	if history.IsLie(err) { // otherwise it may only have been busy, and the next sweep can be hours away
		m.deny(s, r.want.Part, r.want.Span(), now)
	}
	s.err = err
	s.brokeClaim = s.brokeClaim || r.want.Part == history.Blocks || history.IsLie(err)
	s.window.resize(s.window.size / 2)
	if now.Before(s.restUntil) {
		return // requests that fail together count once
	}
	if history.IsLie(err) {
		s.pause = min(max(2*s.pause, upstream.MinPause, s.liarPause), upstream.MaxLiarPause)
	} else {
		s.pause = min(max(2*s.pause, upstream.MinPause), maxPause)
	}
	s.restUntil = now.Add(s.pause)
}
