// Package host reads what the operating system has left for this process.
package host

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// A Space is the size of a file system, in bytes.
type Space struct{ Free, Size uint64 }

// A Clock is what the kernel knows of the time.
type Clock struct {
	Synchronised bool // by an NTP client
	SinceBoot    time.Duration
}

// Registry returns the metrics that members and mirrors have in common. folders
// maps a label, such as "data", to a folder whose disk is watched.
func Registry(role string, folders map[string]string) *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	r.MustRegister(disks(folders))
	r.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tallyglass_build_info", Help: "Always 1.",
		ConstLabels: prometheus.Labels{"role": role, "version": version.String()},
	}, func() float64 { return 1 }))
	return r
}

var (
	diskFree = prometheus.NewDesc("tallyglass_disk_free_bytes", "Free space on a folder's disk.", []string{"folder"}, nil)
	diskSize = prometheus.NewDesc("tallyglass_disk_size_bytes", "The size of a folder's disk.", []string{"folder"}, nil)
	diskSync = prometheus.NewDesc("tallyglass_disk_sync_seconds", "The median of the last syncs.", []string{"folder"}, nil)
)

type disks map[string]string

func (disks) Describe(out chan<- *prometheus.Desc) { out <- diskFree; out <- diskSize; out <- diskSync }

func (d disks) Collect(out chan<- prometheus.Metric) {
	for label, dir := range d {
		out <- prometheus.MustNewConstMetric(diskSync, prometheus.GaugeValue, durable.SyncTime(dir).Seconds(), label)
		if space, err := Disk(dir); err == nil {
			out <- prometheus.MustNewConstMetric(diskFree, prometheus.GaugeValue, float64(space.Free), label)
			out <- prometheus.MustNewConstMetric(diskSize, prometheus.GaugeValue, float64(space.Size), label)
		}
	}
}
