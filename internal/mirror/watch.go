package mirror

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tallyglass.example/tallyglass/internal/api"
)

const (
	watchEvery  = 5 * time.Second
	remindEvery = time.Minute
)

// warnIfCutOff is for a mirror that is late and stores nothing, and that has no news of a halt.
func (m *mirror) warnIfCutOff(round uint64) {
	if told := m.told.Load(); told > 0 && !m.heard.Load() {
		m.cutOffLog.Do(func() {
			m.Log.Error("this mirror waits until over half of its upstreams serve; take those that have gone off the "+
				"list, or give it a live --pin that you trust", "serving", told, "upstreams", len(m.Upstreams))
		})
		return
	}
	if round < m.newest.Load() {
		m.cutOffLog.Do(func() {
			m.Log.Warn("upstreams have newer rounds, but none is being stored; if this lasts, check the disk", "round", round)
		})
		return
	}
	m.cutOffLog.Do(func() {
		m.Log.Error("no upstream gives this mirror new rounds; if they are members that have left the beacon, "+
			"name others with --upstream and restart it", "round", round, "upstreams", len(m.Upstreams))
	})
}

// watch keeps the metrics, drops old shares, and shows halts.
func (m *mirror) watch(ctx context.Context) error {
	ticks := time.NewTicker(watchEvery)
	defer ticks.Stop()
	before := m.store.Head().Round
	stored, late := before, time.Duration(0)
	halted := false
	for {
		head := m.store.Head()
		if m.KeepShares > 0 {
			if err := m.store.PruneShares(m.oldestShares()); err != nil {
				return err
			}
		}
		if m.isRelay() {
			if err := m.past.forget(); err != nil {
				return err
			}
		}
		if head.Round != stored {
			stored, late = head.Round, m.Now().Sub(m.Chain.Due(head.Round))
			if halted {
				halted = false
				m.Log.Info("the halt is over", "round", head.Round)
			}
		}
		m.metrics.lag.Set(max(0, late, m.Now().Sub(m.Chain.Due(head.Round+1))).Seconds())
		m.metrics.round.Set(float64(head.Round))
		m.metrics.sealed.Set(float64(m.Chain.RoundsThrough(head.Sealed)))
		select {
		case <-head.Changed:
			continue
		case <-ticks.C:
		case <-ctx.Done():
			return nil
		}
		stuck := head.Round == before && !api.OnTime(m.Chain, head.Round, m.Now())
		if stuck && (!m.caughtUp() || head.Round < m.newest.Load()) {
			m.warnIfCutOff(head.Round)
		} else if stuck && !halted { // an upstream has no newer round either
			halted = true
			m.Log.Warn("the beacon has halted, as far as this mirror can see",
				"round", head.Round, "since", m.Chain.Due(head.Round+1))
		}
		before = head.Round
	}
}

type metrics struct {
	round, sealed, lag prometheus.Gauge
	firsts, failures   *prometheus.CounterVec
	chosen             *prometheus.GaugeVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	f := promauto.With(r)
	return &metrics{
		round: f.NewGauge(prometheus.GaugeOpts{Name: "tallyglass_round", Help: "The newest stored round."}),
		sealed: f.NewGauge(prometheus.GaugeOpts{
			Name: "tallyglass_sealed_round", Help: "The last round whose seal is stored.",
		}),
		lag: f.NewGauge(prometheus.GaugeOpts{
			Name: "tallyglass_lag_seconds",
			Help: "How late the newest round was stored or, if more, how long the next is overdue.",
		}),
		chosen: f.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tallyglass_upstream_chosen", Help: "1 for each upstream at which the mirror counts as a reader.",
		}, []string{"upstream"}),
		firsts: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tallyglass_upstream_rounds_total", Help: "Rounds that an upstream was the first to give.",
		}, []string{"upstream"}),
		failures: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tallyglass_upstream_failures_total", Help: "An upstream's invalid or missing answers.",
		}, []string{"upstream", "kind"}),
	}
}
