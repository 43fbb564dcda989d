package store

import "github.com/prometheus/client_golang/prometheus"

func describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("tallyglass_store_"+name, help, []string{"kind"}, nil)
}

var (
	damagedDesc    = describe("damaged_records_total", "Records that were found damaged.")
	missingDesc    = describe("missing_records", "Records up to the head that are damaged, or were never fetched.")
	unreadableDesc = describe("unreadable_records", "Damaged records that were written again, and still cannot be read.")
	progressDesc   = describe("scrub_progress_ratio", "How far the scrub is through its present pass.")
	passesDesc     = describe("scrub_passes_total", "Passes that the scrub has finished.")
)

// Describe implements [prometheus.Collector].
func (s *Store) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, out) }

// Collect implements [prometheus.Collector].
func (s *Store) Collect(out chan<- prometheus.Metric) {
	for _, t := range s.tables {
		send := func(desc *prometheus.Desc, kind prometheus.ValueType, value float64) {
			out <- prometheus.MustNewConstMetric(desc, kind, value, t.kind.String())
		}
		damaged := t.damagedTotal.Load()
		if s.pending != nil {
			damaged += s.pending.tables[t.kind].damagedTotal.Load()
		}
		c := t.contents.Load()
		scrubbed, all := Span{c.floor, t.scrubNext.Load()}, Span{c.floor, c.end}
		send(damagedDesc, prometheus.CounterValue, float64(damaged))
		send(missingDesc, prometheus.GaugeValue, float64(spans(s.Missing(t.kind)).count()))
		send(unreadableDesc, prometheus.GaugeValue, float64(c.unreadable.count()))
		send(progressDesc, prometheus.GaugeValue, float64(scrubbed.Len())/float64(max(1, all.Len())))
		send(passesDesc, prometheus.CounterValue, float64(t.scrubPasses.Load()))
	}
}
