package bench

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/load"
)

// Mirrors is what all the mirrors and relays together used under a load.
type Mirrors struct {
	// Cores includes the kernel's time. On loopback a write also pays for the receiver's side of TCP.
	Cores       float64 `json:"cores"`
	KernelCores float64 `json:"kernel_cores"`
	Memory      float64 `json:"memory_bytes"`      // resident, at the end
	PeakMemory  float64 `json:"peak_memory_bytes"` // of any one
	Connections float64 `json:"connections"`
	// MemoryEach is how much the resident memory grew for each connection.
	MemoryEach float64 `json:"bytes_per_connection"`
	// KernelEach is the same for the whole machine's slabs, halved since both ends are here.
	KernelEach float64 `json:"kernel_bytes_per_connection"`

	slabs float64
}

// arrangeServers settles which processes the load goes to, and their commands.
func (b *bench) arrangeServers() error {
	var secure []string
	if b.TLS {
		if err := b.writeCertificate(); err != nil {
			return err
		}
		os.Setenv("SSL_CERT_FILE", b.certificate()) // so that real clients and relays need no transport but their own
		secure = []string{"--tls-cert", b.certificate(), "--tls-key", b.certificate()}
		for _, p := range b.mirrors {
			p.URL, p.Argv = strings.Replace(p.URL, "http:", "https:", 1), append(p.Argv, secure...)
		}
	}
	b.targets = b.mirrors
	if b.Flood {
		b.targets = b.up
	} else if b.Relays > 0 {
		b.targets = b.makeRelays(secure)
	}
	b.Load.URLs = urls(b.targets)
	if b.betrayed() && len(b.targets) > 0 {
		p := b.targets[0]
		b.Load.Liar, p.Argv = p.URL, slices.Concat([]string{"env", "DEED=" + b.deedFile(), b.traitor()}, p.Argv[1:])
	}
	if len(b.Cores) > 0 {
		return b.pin()
	} else if len(b.Hosts) > 0 { // there, a busy mirror is given a larger host
		return nil
	}
	// The devnet gives all mirrors the same share of the cores, but an operator would give a busy one more.
	// The kernel shares full cores by thread, so that takes threads in proportion to its work, and the others have two.
	for i, p := range b.targets[:min(b.Load.Busy, len(b.targets))] {
		p.Argv = slices.Insert(p.Argv, 0, "env", fmt.Sprint("GOMAXPROCS=", 2*b.threads(i)))
	}
	return nil
}

// threads returns how many cores a mirror that shares them may use at once.
func (b *bench) threads(mirror int) int {
	return max(2, int(math.Ceil(b.Load.Share(mirror)*float64(runtime.NumCPU())*3/4)))
}

// writeCertificate makes one for all hosts, unless this is a host's part of a layout that has it already.
func (b *bench) writeCertificate() error {
	if b.Host != "" {
		return nil
	}
	pem, err := rig.Certificate(b.Hosts[min(b.Members, len(b.Hosts)):]...)
	if err != nil {
		return err
	}
	return os.WriteFile(b.certificate(), pem, 0o600)
}

func (b *bench) certificate() string { return filepath.Join(b.net.Dir, "certificate.pem") }

// makeRelays turns the devnet's last mirrors into relays, each of which lists some of the others.
func (b *bench) makeRelays(flags []string) []*devnet.Process {
	sources, relays := load.Config{URLs: urls(b.mirrors[:b.Mirrors])}, b.mirrors[b.Mirrors:]
	for i, p := range relays {
		argv := []string{p.Argv[0], "relay"}
		for _, kept := range []string{"--chain", "--http", "--metrics"} {
			argv = append(argv, kept, p.Argv[slices.Index(p.Argv, kept)+1])
		}
		for _, source := range sources.ListOf(i) {
			argv = append(argv, "--url", sources.URLs[source])
		}
		p.Argv = append(argv, flags...)
	}
	return relays
}

func urls(processes []*devnet.Process) (list []string) {
	for _, p := range processes {
		list = append(list, p.URL)
	}
	return list
}

// meterMirrors returns CPU seconds so far in place of cores. It counts the lives that a fault has ended.
func (b *bench) meterMirrors() Mirrors {
	b.lives.Lock()
	defer b.lives.Unlock()
	m := b.spent
	for _, p := range b.mirrors {
		m.add(p)
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, _ := proc.Meminfo(); memory.SlabBytes != nil {
			m.slabs = float64(*memory.SlabBytes)
		}
	}
	return m
}

func (m *Mirrors) add(p *devnet.Process) {
	if proc, err := procfs.NewProc(p.PID); err == nil {
		stat, _ := proc.Stat() // a dead mirror shows in the load's result
		status, _ := proc.NewStatus()
		m.Cores += stat.CPUTime()
		m.KernelCores += procfs.ProcStat{STime: stat.STime}.CPUTime()
		m.Memory += float64(status.VmRSS)
		m.PeakMemory = max(m.PeakMemory, float64(status.VmHWM))
	}
}

// since turns a reading of the meters into the use since an earlier one.
func (m Mirrors) since(before Mirrors, seconds float64) Mirrors {
	m.Cores, m.KernelCores = (m.Cores-before.Cores)/seconds, (m.KernelCores-before.KernelCores)/seconds
	return m
}

// connections returns how many readers' connections some servers hold.
func connections(ctx context.Context, servers []*devnet.Process) (sum float64) {
	for _, p := range servers {
		metrics, _ := p.Metrics(ctx) // one that is down has none
		sum += metrics["tallyglass_http_connections"]
	}
	return sum
}
