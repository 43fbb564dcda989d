package bias

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// An event is what a line of the coalition's log is about.
type event string

// Of a round. The detail is a value's first bytes, or for an act how many dissented.
const (
	guessByKeys   event = "keys"     // from the colluders' own shares
	guessByEpoch  event = "epoch"    // from the earlier rounds of its epoch
	guessByMasks  event = "masks"    // from its early shares
	rushedByMasks event = "rushed"   // it acted on that guess
	computed      event = "computed" // from a quorum of shares
	dissented     event = "dissented"
)

var guessKinds = []event{guessByKeys, guessByEpoch, guessByMasks}

// Of a height. The detail is the tactic.
const (
	cameFirst event = "first"    // a colluder had place 0
	made      event = "made"     // the coalition sent a block
	aborted   event = "aborted"  // or chose not to
	vouched   event = "vouched"  // its block got a voucher
	decided   event = "decided"  // and was decided
	outdid    event = "outdid"   // though an honest maker had sent one too
	lost      event = "lost"     // or another block was
	helped    event = "helped"   // it offered to vouch for an honest block
	shunned   event = "shunned"  // or refused to
	proposed  event = "proposed" // it took a turn
	vetoed    event = "vetoed"   // it voted against an honest member's proposal
	copied    event = "copied"   // negated dealings went to an honest maker
	forgery   event = "forgery"  // a decided block holds one
)

// An entry is one line of the log.
type entry struct {
	event  event
	number uint64
	detail string
	lead   time.Duration // until the round was due; negative if it was already
}

// A logbook is safe for concurrent use. Errors stick, and show in flush.
type logbook struct {
	mu  sync.Mutex
	out *bufio.Writer
}

func newLogbook(w io.Writer) *logbook {
	l := &logbook{out: bufio.NewWriter(w)}
	l.out.WriteByte('\n') // ends a line that a crash tore
	return l
}

func (l *logbook) note(e entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fmt.Fprintf(l.out, "%s %d %s %d .\n", e.event, e.number, e.detail, e.lead.Microseconds())
}

func (l *logbook) flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.out.Flush()
}

// parseLog skips torn lines, which lack the full stop.
func parseLog(text string) (entries []entry) {
	for line := range strings.Lines(text) {
		var e entry
		if _, err := fmt.Sscanf(line, "%s %d %s %d .", &e.event, &e.number, &e.detail, &e.lead); err == nil {
			e.lead *= time.Microsecond
			entries = append(entries, e)
		}
	}
	return entries
}
