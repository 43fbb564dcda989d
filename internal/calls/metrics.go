package calls

import (
	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/ticket"
)

// OfficeMetrics returns an office's figures, as deploy/prometheus/office.yml reads them.
func OfficeMetrics(office *ticket.Office) []prometheus.Collector {
	opts := func(name, help string, labels prometheus.Labels) prometheus.Opts {
		return prometheus.Opts{Name: "tallyglass_office_" + name, Help: help, ConstLabels: labels}
	}
	counter := func(o prometheus.Opts, of func(ticket.Stats) uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts(o), func() float64 { return float64(of(office.Stats())) })
	}
	gauge := func(o prometheus.Opts, of func(ticket.Stats) int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts(o), func() float64 { return float64(of(office.Stats())) })
	}
	sold := func(kind string) prometheus.Opts {
		return opts("sold_total", "Tickets sold.", prometheus.Labels{"kind": kind})
	}
	return []prometheus.Collector{
		counter(sold("registered"), func(s ticket.Stats) uint64 { return s.Registered }),
		counter(sold("postmarked"), func(s ticket.Stats) uint64 { return s.Postmarked }),
		counter(opts("repeated_total", "Orders that had a ticket already.", nil),
			func(s ticket.Stats) uint64 { return s.Repeated }),
		counter(opts("refused_total", "Sound orders that got no ticket.", nil),
			func(s ticket.Stats) uint64 { return s.Refused }),
		counter(opts("slips_total", "Slips sent for a postmark.", nil),
			func(s ticket.Stats) uint64 { return s.Slips }),
		counter(opts("missed_total", "Slips that got no postmark in time.", nil),
			func(s ticket.Stats) uint64 { return s.Missed }),
		gauge(opts("unstamped_batches", "Batches that await their stamps.", nil),
			func(s ticket.Stats) int { return s.Unstamped }),
		gauge(opts("overdue_batches", "Batches that should have reached a block by now.", nil),
			func(s ticket.Stats) int { return s.Overdue }),
		gauge(opts("copy", "1 if the folder is a copy, so that it sells nothing.", nil),
			func(s ticket.Stats) int { return map[bool]int{true: 1}[s.IsCopy] }),
	}
}
