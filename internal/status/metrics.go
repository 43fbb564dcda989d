package status

import "github.com/prometheus/client_golang/prometheus"

var (
	agreementOverdue = prometheus.NewDesc("tallyglass_agreement_overdue",
		"1 if agreement is overdue or has stopped.", nil, nil)
	agreementStopped = prometheus.NewDesc("tallyglass_agreement_stopped",
		"1 if too few vote, or no attack explains the wait for a block.", nil, nil)
	roundsLeft = prometheus.NewDesc("tallyglass_rounds_stop_in_seconds",
		"How long rounds would go on without a new block.", nil, nil)
)

// DescribeAgreement names the metrics of [Agreement.Collect].
func DescribeAgreement(out chan<- *prometheus.Desc) {
	out <- agreementOverdue
	out <- agreementStopped
	out <- roundsLeft
}

// Collect gives the metrics that members and mirrors both have.
func (a Agreement) Collect(out chan<- prometheus.Metric) {
	out <- prometheus.MustNewConstMetric(agreementOverdue, prometheus.GaugeValue, GaugeOf(a.Alarming()))
	out <- prometheus.MustNewConstMetric(agreementStopped, prometheus.GaugeValue, GaugeOf(a.State == Stopped))
	out <- prometheus.MustNewConstMetric(roundsLeft, prometheus.GaugeValue, float64(a.LeftMS)/1000)
}

// GaugeOf returns the value by which a metric says yes or no.
func GaugeOf(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
