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
	guessByKeys  event = "keys"     // from the colluders' own shares
	guessByEpoch event = "epoch"    // from the earlier rounds of its epoch
	computed     event = "computed" // from a quorum of shares
	dissented    event = "dissented"
)

// Of a height. The detail is the tactic.
const (
	proposed event = "proposed"
	aborted  event = "aborted"
	decided  event = "decided" // the coalition's own block was
	vetoed   event = "vetoed"  // an honest proposal
	copied   event = "copied"  // negated dealings went to an honest proposer
	forgery  event = "forgery" // a decided block holds one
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
