package httpd

import (
	"crypto/tls"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// Metrics count what the endpoints that share them do.
type Metrics struct {
	answers              *prometheus.CounterVec
	ok                   prometheus.Counter // answers{code="200"}, looked up once
	connections, waiting prometheus.Gauge
	evictions            prometheus.Counter
	turnedAway           prometheus.Counter
}

// NewMetrics returns metrics that are not registered yet.
func NewMetrics() *Metrics {
	m := &Metrics{
		answers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tallyglass_http_answers_total", Help: "Answers to readers, by status."}, []string{"code"}),
		connections: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "tallyglass_http_connections", Help: "Readers' open connections."}),
		evictions: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tallyglass_http_evictions_total", Help: "Connections closed to make room for another."}),
		turnedAway: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tallyglass_http_turned_away_total",
			Help: "New connections closed with no answer, for want of room or of a turn for their handshake."}),
		waiting: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "tallyglass_http_waiting", Help: "Requests and streams that are waiting for a round or a seal."}),
	}
	m.ok = m.answers.WithLabelValues("200")
	return m
}

// Register returns its own undoing, so that an owner can serve again. r and secure may be nil.
func (m *Metrics) Register(r prometheus.Registerer, secure *tls.Config) (undo func()) {
	if r == nil {
		return func() {}
	}
	all := []prometheus.Collector{m.answers, m.connections, m.waiting, m.evictions, m.turnedAway, certificateLife(secure)}
	r.MustRegister(all...)
	return func() {
		for _, c := range all {
			r.Unregister(c)
		}
	}
}

// Answered counts an answer. Only those that were broadcast are left to the caller.
func (m *Metrics) Answered(status int) {
	if status == http.StatusOK {
		m.ok.Inc()
		return
	}
	m.answers.WithLabelValues(strconv.Itoa(status)).Inc()
}
