package bench

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/lab/load"
)

// Mirrors is what all the mirrors together used under a load.
type Mirrors struct {
	Cores      float64 `json:"cores"`
	PeakMemory float64 `json:"peak_memory_bytes"` // of any one
}

func (c Config) loaded() bool { return c.Load.Rate+c.Load.Waiters+c.Load.Streams > 0 }

// applyLoad runs the load over the window, and meters the mirrors meanwhile.
func (b *bench) applyLoad(ctx context.Context, r *Result, begin, end time.Time) (err error) {
	c, targets := b.Load, b.net.Mirrors
	if b.Flood {
		targets = b.up
	}
	for _, p := range targets {
		c.URLs = append(c.URLs, p.URL)
	}
	c.Start, c.Duration = begin, end.Sub(begin)
	before := make(chan Mirrors, 1)
	meter := time.AfterFunc(time.Until(begin), func() { before <- b.meterMirrors() })
	if r.Load, err = load.RunProcesses(ctx, b.chain, c, b.LoadArgv...); meter.Stop() || err != nil {
		return err
	}
	used := b.meterMirrors()
	used.Cores = (used.Cores - (<-before).Cores) / c.Duration.Seconds()
	r.MirrorsUsed = &used
	return nil
}

// floodDraws floods the mirrors until the window ends.
func (b *bench) floodDraws(ctx context.Context, end time.Time) *organisers.Flood {
	var urls []string
	for _, p := range b.mirrors {
		urls = append(urls, p.URL)
	}
	flooding, stop := context.WithDeadline(ctx, end)
	defer stop()
	flood := organisers.RunFlood(flooding, b.chain, urls, b.DrawFlood)
	flood.Count(ctx)
	return flood
}

// meterMirrors returns CPU seconds so far in place of cores.
func (b *bench) meterMirrors() (m Mirrors) {
	for _, p := range b.mirrors {
		if proc, err := procfs.NewProc(p.PID); err == nil {
			stat, _ := proc.Stat() // a dead mirror shows in the load's result
			status, _ := proc.NewStatus()
			m.Cores, m.PeakMemory = m.Cores+stat.CPUTime(), max(m.PeakMemory, float64(status.VmHWM))
		}
	}
	return m
}

// pin puts taskset before the commands of the mirrors and the load.
func (b *bench) pin() error {
	if len(b.Cores) == 0 {
		return nil
	}
	mirrors := b.net.Mirrors
	if len(b.Cores) != 3 || slices.Min(b.Cores) < 1 || b.Cores[1] < len(mirrors) || b.Cores[0]+b.Cores[1]+b.Cores[2] > runtime.NumCPU() {
		return fmt.Errorf("--cores takes three numbers that add up to %d or less, with a core for each mirror", runtime.NumCPU())
	}
	on := func(first, count int, argv []string) []string {
		return append([]string{"taskset", "-c", fmt.Sprintf("%d-%d", first, first+count-1)}, argv...)
	}
	for i, p := range mirrors {
		each := b.Cores[1] / len(mirrors)
		p.Argv = on(b.Cores[0]+i*each, each, p.Argv)
	}
	b.LoadArgv = on(b.Cores[0]+b.Cores[1], b.Cores[2], b.LoadArgv)
	return nil
}

// pinMembers confines the members once they have used every core to fill their buffer.
func (b *bench) pinMembers() error {
	if len(b.Cores) == 0 {
		return nil
	}
	for _, p := range b.up {
		if output, err := exec.Command("taskset", "-apc", fmt.Sprint("0-", b.Cores[0]-1), fmt.Sprint(p.PID)).CombinedOutput(); err != nil {
			return fmt.Errorf("pinning %s: %v: %s", p.Name, err, output)
		}
	}
	return nil
}
