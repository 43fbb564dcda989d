package load

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"tallyglass.example/tallyglass/lab/load/eventloop"
)

// A worker is one event loop with its share of the reads, or of the crowd. It keeps a tally
// of its own, so that it takes no lock for an answer that it has seen before.
type worker struct {
	*run
	ctx   context.Context
	loop  *eventloop.Loop
	tally *tally
	conns map[*conn]struct{}
	// unfinished counts what the worker must still see to its end, such as reads and waiters.
	unfinished int

	hashes  map[document]uint64 // a copy of some of the checker's
	proved  map[uint64]string   // and of its openings
	forged  map[uint64]bool     // by their hashes, a liar's answers
	request []byte
	answer  response
}

func (r *run) newWorker(ctx context.Context) (*worker, error) {
	loop, err := eventloop.New()
	if err != nil {
		return nil, err
	}
	w := &worker{run: r, ctx: ctx, loop: loop, tally: newTally(),
		conns: map[*conn]struct{}{}, hashes: map[document]uint64{}, proved: map[uint64]string{}, forged: map[uint64]bool{}}
	if !r.Reconnect.IsZero() {
		w.at(r.Reconnect, w.dropAll)
	}
	return w, nil
}

func (w *worker) at(t time.Time, task func()) { w.loop.NewTimer(task).Set(t) }

// stayUntil keeps the worker running until a time, if nothing else does.
func (w *worker) stayUntil(t time.Time) {
	w.unfinished++
	w.at(t, w.finish)
}

func (w *worker) finish() {
	w.unfinished--
	if w.unfinished == 0 {
		w.loop.Stop()
	}
}

func (w *worker) dropAll() {
	for _, c := range slices.Collect(maps.Keys(w.conns)) {
		if c.open() {
			c.dropped = true
			c.Broken()
		}
	}
}

func (w *worker) countInWindow(o outcome) {
	if time.Now().After(w.Start) {
		w.tally.Counts[o]++
	}
}

// check takes an answer that was served as a document.
func (w *worker) check(d document, from *server, answer *response) {
	if d.kind != seal && !w.checker.checkNumber(d.number, answer) {
		return
	}
	hash := w.checker.hash(answer.body)
	if d.kind == seal {
		d.variant = hash
	}
	if known, ok := w.hashes[d]; !ok || hash != known {
		w.hashes[d] = w.checker.compare(d, hash, answer.body)
	}
	if d.kind != seal {
		from.served(d.number)
	}
}

// isLie reports whether a real client would refuse an answer, and ask elsewhere.
func (w *worker) isLie(d document, body []byte) bool {
	hash := w.checker.hash(body)
	forged, seen := w.forged[hash]
	if !seen {
		if d.kind == transcript {
			body = roundOf(body)
		}
		_, err := w.chain.VerifyRound(body)
		forged = err != nil
		w.forged[hash] = forged
	}
	return forged
}

func (w *worker) checkRefusal(answer *response) {
	switch answer.status {
	case http.StatusNotFound, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		if answer.retryAfter && answer.noStore {
			return
		}
	}
	w.checker.wrong("a refusal is unexpected, may be cached, or lacks Retry-After: %d %.100q", answer.status, answer.body)
}

// deliver records that one of the crowd has a round.
func (w *worker) deliver(round uint64, answer *response) {
	due := w.chain.Due(round)
	if lag := answer.read.Sub(due); round >= w.first && lag <= Grace+w.Overtime {
		t := w.tally.round(round)
		t.Lag.Add(lag)
		t.Slowest = max(t.Slowest, lag)
		t.Arrival.Add(answer.arrived.Sub(due))
		w.tally.UnreadRounds.Add(answer.read.Sub(answer.arrived))
	}
	w.noteBehind(round, answer.read.Sub(answer.arrived))
}

// noteBehind records a delay that was the load's own.
func (w *worker) noteBehind(round uint64, by time.Duration) {
	if by > watchEvery { // which spares nearly every call the look-up
		t := w.tally.round(round)
		t.Behind = max(t.Behind, by)
	}
}
