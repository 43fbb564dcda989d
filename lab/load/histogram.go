package load

import (
	"math"
	"math/bits"
	"strconv"
	"time"
)

// A Histogram counts times to within 1/64, up to half an hour.
// Its last bucket is for what never happened.
type Histogram [26 * 64]int64

// Forever is the time of what never happened.
const Forever = time.Duration(math.MaxInt64)

func bucket(d time.Duration) int {
	us := uint64(max(0, d.Microseconds()))
	shift := max(0, bits.Len64(us)-7)
	return min(shift*64+int(us>>shift), len(Histogram{})-1)
}

// ceiling is the longest time in a bucket, so that no figure flatters.
func ceiling(bucket int) time.Duration {
	if bucket == len(Histogram{})-1 {
		return Forever
	}
	shift := max(0, bucket/64-1)
	return time.Duration((bucket-shift*64+1)<<shift-1) * time.Microsecond
}

// Add counts one time.
func (h *Histogram) Add(d time.Duration) { h[bucket(d)]++ }

// Merge counts all the times of another.
func (h *Histogram) Merge(other *Histogram) {
	for i, n := range other {
		h[i] += n
	}
}

// Shifted returns the histogram with each time longer.
func (h *Histogram) Shifted(by time.Duration) (later Histogram) {
	for i, n := range h[:len(h)-1] {
		later[bucket(ceiling(i)+by)] += n
	}
	later[len(h)-1] += h[len(h)-1]
	return later
}

func (h *Histogram) total() (sum int64) {
	for _, n := range h {
		sum += n
	}
	return sum
}

// quantile goes by nearest rank.
func (h *Histogram) quantile(q float64) Millis {
	rank := max(1, int64(math.Ceil(q*float64(h.total()))))
	for i, n := range h {
		if rank -= n; rank <= 0 && ceiling(i) == Forever {
			return Never
		} else if rank <= 0 {
			return millis(ceiling(i))
		}
	}
	return 0
}

// Times sum up many times. What never happened counts as infinite.
type Times struct {
	Min  Millis `json:"min"`
	P50  Millis `json:"p50"`
	P90  Millis `json:"p90"`
	P99  Millis `json:"p99"`
	P999 Millis `json:"p99.9"`
	Max  Millis `json:"max"`
}

// Times sums the histogram up.
func (h *Histogram) Times() Times {
	return Times{h.quantile(0), h.quantile(0.5), h.quantile(0.9), h.quantile(0.99), h.quantile(0.999), h.quantile(1)}
}

func (t Times) String() string {
	return "p50 " + t.P50.String() + " ms, p99 " + t.P99.String() + " ms, p99.9 " + t.P999.String() + " ms, max " + t.Max.String() + " ms"
}

// Millis is a time in milliseconds.
type Millis float64

func millis(d time.Duration) Millis { return Millis(d.Seconds() * 1000) }

// Never is infinite, and null in JSON.
var Never = Millis(math.Inf(1))

func (m Millis) String() string {
	if m == Never {
		return "never"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Never {
		return []byte("null"), nil
	}
	return []byte(m.String()), nil
}
