package status

import "github.com/prometheus/client_golang/prometheus"

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tallyglass_"+name, help, labels, nil)
}

var (
	margin     = describe("margin", "How many more members may fail before a halt.")
	faults     = describe("faults_tolerated", "The margin when every member is ok.")
	lag        = describe("lag_seconds", "How late the newest round was stored or, if more, how long the next is overdue.")
	clockError = describe("clock_error_seconds", "How far this clock is ahead of the median member's.")

	memberOK       = describe("member_ok", "1 if a member is reachable, sends its shares and votes.", "member")
	memberClock    = describe("member_clock_offset_seconds", "How far a member's clock is ahead of this one.", "member")
	memberVersion  = describe("member_version_info", "Always 1.", "member", "version")
	memberEvidence = describe("member_evidence", "Proofs held of a member's misbehaviour.", "member")
)

// Describe makes a Watch a [prometheus.Collector].
func (w *Watch) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{margin, faults, lag, clockError, memberOK, memberClock, memberVersion, memberEvidence} {
		out <- d
	}
}

// Collect gives the newest report as metrics.
func (w *Watch) Collect(out chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
	}
	r := w.Report()
	gauge(margin, float64(r.Margin))
	gauge(faults, float64(len(r.Members)-r.Quorum))
	gauge(lag, float64(r.LagMS)/1000)
	if ms, known := r.ClockErrorMS(); known {
		gauge(clockError, float64(ms)/1000)
	}
	for _, m := range r.Members {
		ok := 0.0
		if m.State == OK {
			ok = 1
		}
		gauge(memberOK, ok, m.Name)
		gauge(memberEvidence, float64(len(m.Evidence)), m.Name)
		if m.ClockOffsetMS != nil {
			gauge(memberClock, float64(*m.ClockOffsetMS)/1000, m.Name)
		}
		if m.Version != "" {
			gauge(memberVersion, 1, m.Name, m.Version)
		}
	}
}
