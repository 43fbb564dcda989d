package mirror

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// agreement is the mirror's own verdict on whether blocks are still being agreed.
type agreement struct {
	newest atomic.Pointer[status.Agreement]
}

func (a *agreement) verdict() status.Agreement {
	if newest := a.newest.Load(); newest != nil {
		return *newest
	}
	return status.Agreement{}
}

func (a *agreement) Describe(out chan<- *prometheus.Desc) { status.DescribeAgreement(out) }
func (a *agreement) Collect(out chan<- prometheus.Metric) { a.verdict().Collect(out) }

// watchAgreement times the seals, and so needs no upstream's word.
func (m *mirror) watchAgreement(ctx context.Context) error {
	if m.Registry != nil {
		m.Registry.MustRegister(&m.agreement)
		defer m.Registry.Unregister(&m.agreement)
	}
	// A seal shows that the block after it is certified.
	timer := status.NewBlockTimer(m.Chain, m.store.Head().Sealed+1, m.Now())
	var alarms status.AgreementLog
	round, roundAt := m.store.Head().Round, time.Now()
	for alarmingTicks := 0; delay.Sleep(ctx, time.Second); {
		head := m.store.Head()
		if head.Round != round {
			round, roundAt = head.Round, time.Now()
		}
		halted := !api.OnTime(m.Chain, round, m.Now()) && time.Since(roundAt) > status.HaltAfter(m.Chain)
		a := timer.Judge(m.Now(), head.Sealed+1, round, halted)
		switch {
		case !a.Alarming():
			alarmingTicks = 0
		case m.caughtUp(): // a mirror that is cut off gets no seals either
			alarmingTicks++
		}
		if alarmingTicks < status.ListenTicks {
			a.State, a.Since, a.Why = status.Running, time.Time{}, ""
		}
		m.agreement.newest.Store(&a)
		alarms.Log(m.Log, a)
	}
	return nil
}
