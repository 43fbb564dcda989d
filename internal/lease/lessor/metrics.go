package lessor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	asks           [ignored + 1]prometheus.Counter // by outcome
	copies, unsent prometheus.Counter
	sweeps         prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer, t *table) *metrics {
	with := promauto.With(registry)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tallyglass_leases", Help: "Leases that are held."},
		func() float64 { return float64(t.held.Load()) })
	with.NewGauge(prometheus.GaugeOpts{Name: "tallyglass_leases_limit", Help: "The most leases that may be held."}).
		Set(float64(t.limit))
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "tallyglass_lease_evictions_total", Help: "Leases that a full mirror ended for a newcomer.",
	}, func() float64 { return float64(t.evicted.Load()) })
	m := &metrics{
		copies: with.NewCounter(prometheus.CounterOpts{
			Name: "tallyglass_lease_copies_total", Help: "Copies of rounds that were sent to leases.",
		}),
		unsent: with.NewCounter(prometheus.CounterOpts{
			Name: "tallyglass_lease_unsent_total", Help: "Datagrams that the system refused, or that a new round overtook.",
		}),
		sweeps: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tallyglass_lease_sweep_seconds", Help: "How long it took to send a round to all leases.",
			Buckets: prometheus.ExponentialBuckets(0.025, 2, 8),
		}),
	}
	asks := with.NewCounterVec(prometheus.CounterOpts{
		Name: "tallyglass_lease_asks_total", Help: "Datagrams that came to the lease port, by what became of them.",
	}, []string{"outcome"})
	for outcome, name := range []string{"granted", "stale", "refused", "ignored"} {
		m.asks[outcome] = asks.WithLabelValues(name)
	}
	return m
}
