package fetch

import "time"

const (
	// horizon is how long an answer may take before we take our link to be full. That is ten long round trips,
	// because TCP starts slowly, and needs five or more for a large answer however idle the link is.
	horizon = 3 * time.Second
	// slowLink is the bytes a second, 1 Mbit/s, that a link is assumed to carry until more is known.
	slowLink = 128 << 10

	firstWindow = slowLink // bytes
	minWindow   = 32 << 10
	maxWindow   = 96 << 20 // over twice what 1 Gbit/s holds in a round trip of 300 ms
)

// A window is how many bytes may be in flight: what arrives in one horizon, by the rate that was last
// measured. Each source has one, and all sources together have another, since they share our own link.
type window struct {
	size, most int
	arrived    int64 // bytes, since the start
}

func newWindow() window { return window{size: firstWindow, most: maxWindow} }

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

// timeFor returns how long some bytes take, at the rate that the window stands for or at another if that is higher.
func (w *window) timeFor(bytes, perSecond int) time.Duration {
	return time.Duration(float64(bytes) / max(float64(w.size)/horizon.Seconds(), float64(perSecond)) * 1e9)
}
