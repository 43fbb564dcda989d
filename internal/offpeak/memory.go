package offpeak

import (
	"context"
	"runtime/debug"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// leastReturned is the least growth that is worth a collection.
const leastReturned = 16 << 20

// ReturnMemory gives back what a rush has left behind, once that is over, until ctx ends. A TLS handshake makes five
// times as much garbage as its connection keeps. Collecting more often during the rush would slow the handshakes.
func ReturnMemory(ctx context.Context, p spec.Params, now func() time.Time) {
	last := readHeap()
	for least := last.resident; delay.Sleep(ctx, until(p, now(), p.Period()/2)); {
		h := readHeap()
		quiet := h.allocated-last.allocated < h.live/8
		least, last = min(least, h.resident), h
		if quiet && h.resident > least+max(leastReturned, least/8) {
			debug.FreeOSMemory()
			least = readHeap().resident
		}
	}
}
