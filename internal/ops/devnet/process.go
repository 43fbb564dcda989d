package devnet

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
)

// A Process is a member or a mirror. Running Argv starts it, as often as one likes.
type Process struct {
	URL        string   `json:"url"`
	MetricsURL string   `json:"metrics_url"`
	PID        int      `json:"pid"` // as last started from here; 0 on another host
	Dir        string   `json:"dir"`
	Argv       []string `json:"argv"`

	Name string `json:"-"`
	Keys string `json:"-"` // a member's key folder
	Log  string `json:"-"`

	host string
	slot int
	run  *Run
}

// A Run is one life of a process.
type Run struct {
	*os.Process
	Done <-chan struct{} // closed when it has ended
	Err  error           // how it ended
}

// forking keeps children from inheriting, between fork and exec, what is only briefly open.
var forking sync.RWMutex

// stopTime is how long processes get to end by themselves.
const stopTime = 5 * time.Second

// StartAll starts this machine's processes, and records them in devnet.json.
func (n *Net) StartAll() error {
	for _, p := range n.Local() {
		if p.hasLeft() {
			continue
		}
		if err := n.Start(p); err != nil {
			return err
		}
	}
	return n.WriteManifest()
}

// hasLeft reports whether a member has erased the last of its keys.
func (p *Process) hasLeft() bool {
	_, err := os.Stat(filepath.Join(p.Keys, "pending"))
	return p.Keys != "" && err == nil && keyfolder.HoldsNoKeys(p.Keys)
}

// Start runs p.Argv. Calls for one process must not overlap.
func (n *Net) Start(p *Process) error {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	cmd.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(n.share(p))}, os.Environ()...) // our own setting wins
	done, started := make(chan struct{}), make(chan error)
	run := &Run{Done: done}
	n.running.Go(func() {
		runtime.LockOSThread() // the kernel kills a child when the thread that forked it ends
		defer runtime.UnlockOSThread()
		defer close(done)
		forking.RLock()
		err := cmd.Start()
		forking.RUnlock()
		started <- err
		if err == nil {
			run.Err = cmd.Wait()
		}
	})
	err = <-started
	if err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	run.Process = cmd.Process
	p.PID, p.run = run.Pid, run
	return nil
}

// share is how many cores a process may use at once. If each took them all, they
// would be spent on waking idle threads. The mirrors divide three quarters of the machine.
func (n *Net) share(p *Process) int {
	rivals := n.Local()
	if p.Keys != "" {
		return max(2, runtime.GOMAXPROCS(0)/len(rivals))
	}
	rivals = slices.DeleteFunc(rivals, func(p *Process) bool { return p.Keys != "" })
	return max(2, runtime.GOMAXPROCS(0)*3/4/len(rivals))
}

// Run returns the life that [Net.Start] last gave the process, or nil.
func (p *Process) Run() *Run { return p.run }

// Kill ends the process as a crash would, and waits until it has gone.
func (p *Process) Kill() {
	if p.run != nil {
		p.run.Kill()
		<-p.run.Done
	}
}

// Close stops what was started from here, and gives up the folder and the ports.
func (n *Net) Close() {
	var runs []*Run
	for _, p := range n.All() {
		if p.run != nil {
			runs = append(runs, p.run)
			p.run.Signal(syscall.SIGTERM)
		}
	}
	force := time.AfterFunc(stopTime, func() {
		for _, run := range runs {
			run.Kill()
		}
	})
	n.running.Wait()
	force.Stop()
	for _, c := range n.held {
		c.Close()
	}
	n.held = nil
}

// LastLogLine returns the last line of the process's log.
func (p *Process) LastLogLine() string {
	data, _ := os.ReadFile(p.Log)
	text := strings.TrimSpace(string(data))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

// Metrics returns the process's metrics by name, each summed over its labels.
func (p *Process) Metrics(ctx context.Context) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.MetricsURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", p.MetricsURL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	samples, err := expfmt.ExtractSamples(&expfmt.DecodeOptions{}, slices.Collect(maps.Values(families))...)
	metrics := map[string]float64{}
	for _, sample := range samples {
		metrics[string(sample.Metric[model.MetricNameLabel])] += float64(sample.Value)
	}
	return metrics, err
}

// direct ignores proxies, and keeps a connection to each of however many processes.
var direct = &http.Client{Transport: &http.Transport{DisableCompression: true}}
