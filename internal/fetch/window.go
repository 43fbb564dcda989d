package fetch

import "time"

const (
	// horizon is how long an answer should take. It is well over any round trip, so that a long link
	// stays full, and short enough that little waits in the queues of a slow one.
	horizon = time.Second

	firstWindow = 128 << 10 // bytes, which is a horizon at 1 Mbit/s
	minWindow   = 32 << 10
	maxWindow   = 96 << 20 // over twice what 1 Gbit/s holds in a round trip of 300 ms
)

// A window is how many bytes may be in flight: what arrives in one horizon, by the rate that was last
// measured. Each source has one, and all sources together have another, since they share our own link.
type window struct {
	size, most int
	arrived    int64 // bytes, since the start
}

func newWindow(most int) window { return window{size: min(firstWindow, most), most: most} }

// perHorizon is the rate at which bytes have arrived during some time, at the start of which arrived was before.
func (w *window) perHorizon(before int64, during time.Duration) int {
	return int(min(maxWindow, float64(w.arrived-before)*float64(horizon)/float64(max(1, during))))
}

// adjust takes the rate that was measured while an answer of some bytes was on its way. A slow
// answer shows what the link can do. A quick one only shows that it can do more, and a burst may flatter
// it, so the window then grows by no more than the answer: it doubles with each round trip.
func (w *window) adjust(perHorizon, bytes int, took time.Duration) {
	// With one answer to spare, the link does not stand idle between records that are larger than the window.
	size := perHorizon + bytes
	if took <= horizon {
		size = max(w.size, min(size, w.size+bytes))
	}
	w.resize(size)
}

func (w *window) resize(size int) { w.size = min(max(size, minWindow), w.most) }

// timeFor returns how long some bytes take, at so many in a horizon.
func timeFor(bytes, perHorizon int) time.Duration {
	return horizon * time.Duration(bytes) / time.Duration(perHorizon)
}
