package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A meter is one member's totals so far. All but its traffic are the kernel's own counts.
type meter struct {
	pid                     int
	cpu, memory, peakMemory float64 // seconds, bytes, bytes
	sent, received          float64
	written, stored         float64
}

type meters struct {
	members     []meter
	mirrors     Mirrors
	busy, total float64 // the machine's CPU seconds
	stolen      float64 // those of the busy ones that a virtual machine's host gave to others

	segments, resent float64 // that the machine's TCP has sent
}

func (b *bench) readMeters(ctx context.Context) (m meters, err error) {
	m.members, m.mirrors = make([]meter, len(b.up)), b.meterMirrors()
	var group errgroup.Group
	group.SetLimit(8)
	for i, p := range b.up {
		group.Go(func() (err error) {
			if m.members[i], err = readMeter(ctx, p); err != nil && ctx.Err() == nil {
				return fmt.Errorf("%s cannot be measured: %w; its log ends %q", p.Name, err, p.LastLogLine())
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return m, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m, err
	}
	m.segments, m.resent = tcpSegments()
	stat, err := proc.Stat()
	cpu := stat.CPUTotal
	m.busy = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	m.stolen = cpu.Steal
	m.total = m.busy + cpu.Idle + cpu.Iowait
	return m, err
}

// tcpSegments returns how many the machine has sent, and how many again.
func tcpSegments() (sent, resent float64) {
	if self, err := procfs.Self(); err == nil {
		if snmp, _ := self.Snmp(); snmp.OutSegs != nil && snmp.RetransSegs != nil {
			return *snmp.OutSegs, *snmp.RetransSegs
		}
	}
	return 0, 0
}

func readMeter(ctx context.Context, p *devnet.Process) (meter, error) {
	proc, err := procfs.NewProc(p.PID)
	if err != nil {
		return meter{}, err
	}
	stat, errStat := proc.Stat()
	status, errStatus := proc.NewStatus()
	io, errIO := proc.IO()
	metrics, errMetrics := p.Metrics(ctx)
	for try := 0; try < 3 && errors.Is(errMetrics, context.DeadlineExceeded); try++ { // the machine is busy
		metrics, errMetrics = p.Metrics(ctx)
	}
	return meter{
		pid: p.PID, cpu: stat.CPUTime(), memory: float64(status.VmRSS), peakMemory: float64(status.VmHWM),
		sent: metrics["tallyglass_peer_sent_bytes_total"], received: metrics["tallyglass_peer_received_bytes_total"],
		written: float64(io.WriteBytes), stored: folderSize(p.Dir),
	}, errors.Join(errStat, errStatus, errIO, errMetrics)
}

func folderSize(dir string) (size float64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil { // files come and go under a live store
				size += float64(info.Size())
			}
		}
		return nil
	})
	return size
}

func cost(before, after meters, rounds uint64) (c Cost, machineBusy float64) {
	members := float64(len(after.members))
	each := members * float64(rounds)
	for i, a := range after.members {
		b := before.members[i]
		if a.pid != b.pid { // only its last life counts
			b = meter{stored: b.stored}
		}
		c.CPU += (a.cpu - b.cpu) * 1000 / each
		c.Sent += (a.sent - b.sent) / each
		c.Received += (a.received - b.received) / each
		c.Written += (a.written - b.written) / each
		c.Stored += (a.stored - b.stored) / each
		c.Memory += a.memory / members
		c.PeakMemory = max(c.PeakMemory, a.peakMemory)
	}
	return c, (after.busy - before.busy) / max(after.total-before.total, 1e-9)
}

// watchBuffer asks one member after another how far ahead it has sealed, until the end.
func (b *bench) watchBuffer(ctx context.Context, end time.Time) (marks Buffer) {
	if len(b.up) == 0 {
		delay.Sleep(ctx, time.Until(end))
		return marks
	}
	// A large committee's metrics are long, and over many hosts each member's turn would come often.
	every := 500 * time.Millisecond
	if b.net.Spread {
		every = 2 * time.Second
	}
	samples, first := 0, 0
	for k := 0; time.Now().Before(end) && ctx.Err() == nil; k++ {
		if m, err := b.up[k%len(b.up)].Metrics(ctx); err == nil {
			ahead, height := m["tallyglass_sealed_ahead_seconds"], int(m["tallyglass_certified_height"])
			if samples++; samples == 1 {
				marks, first = Buffer{Low: ahead, High: ahead}, height
			}
			marks = Buffer{min(marks.Low, ahead), max(marks.High, ahead), max(marks.Blocks, height-first)}
		}
		delay.Sleep(ctx, min(every, time.Until(end)))
	}
	return marks
}
