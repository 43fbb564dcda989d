package keeper

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// These are the reasons for which a parked stream ends.
const endClient, endBehind, endDrained = "client", "behind", "drained"

type metrics struct {
	offers, ended            *prometheus.CounterVec
	frames, repairs, dropped prometheus.Counter
	sweeps                   prometheus.Histogram
	mirrors                  prometheus.Gauge
}

func newMetrics(r prometheus.Registerer, t *table) *metrics {
	const prefix = "tallyglass_keeper_"
	with := promauto.With(r)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: prefix + name + "_total", Help: help}
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "streams", Help: "Streams that are parked."},
		func() float64 { return float64(t.held()) })
	return &metrics{
		offers:  with.NewCounterVec(counter("offers", "Streams that the mirror offered."), []string{"outcome"}),
		ended:   with.NewCounterVec(counter("ended", "Parked streams that have ended."), []string{"reason"}),
		frames:  with.NewCounter(counter("frames", "Frames handed to the device.")),
		repairs: with.NewCounter(counter("repairs", "Frames that were sent again.")),
		dropped: with.NewCounter(counter("dropped", "Frames that the device did not take.")),
		mirrors: with.NewGauge(prometheus.GaugeOpts{Name: prefix + "mirrors", Help: "1 while a mirror is connected."}),
		sweeps: with.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "sweep_seconds", Help: "The time to send an event to all parked streams.",
			Buckets: []float64{0.01, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.35, 0.5, 0.75, 1, 2},
		}),
	}
}

func (m *metrics) count(t tally) {
	m.frames.Add(float64(t.frames))
	m.repairs.Add(float64(t.repairs))
	m.dropped.Add(float64(t.dropped))
}
