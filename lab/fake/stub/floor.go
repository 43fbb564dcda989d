package stub

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/load"
)

// A Floor is a load on stubs, all on this machine.
type Floor struct {
	Load      load.Config // its servers and its start are filled in
	Servers   int
	TLS       bool
	Reconnect bool // whether everybody reconnects, at the worst moment
	Silence   bool // whether one stub is frozen then

	StubArgv, LoadArgv []string // see [Order.Start] and [load.RunProcesses]
}

// A Result is what the load saw, and what it cost the stubs.
type Result struct {
	*load.Result
	StubCPU float64 `json:"stub_cpu_s"` // over their whole life
}

// Print writes the result as a table.
func (r Result) Print(w io.Writer) {
	r.Result.Print(w)
	fmt.Fprintf(w, "the stubs used %.1f cores, counting what the first connections cost\n", r.StubCPU/r.Seconds)
}

// Measure starts the stubs, applies the load, and stops them.
func (f Floor) Measure(ctx context.Context) (r Result, err error) {
	c := f.Load
	if f.Servers < 1 || c.Duration <= 0 {
		return r, errors.New("a floor needs a server and a duration")
	}
	c.URLs = make([]string, f.Servers) // their number decides the lead
	// The start is in the chain's hash, so the chain runs while its answers are being made.
	const period = 2 * time.Second
	length := 2*(c.Duration+c.Lead()) + 30*time.Second
	chain, answers := Prepare(120, period, length)
	c.Start = chain.Due(chain.RoundAt(time.Now().Add(c.Lead()+2*load.Startup)) + 1).Add(period / 2)
	if chain.RoundAt(c.Start.Add(c.Duration)) > uint64(len(answers.Rounds)) {
		return r, errors.New("this machine is too slow to make the answers in time")
	}
	order := Order{Answers: answers, Loops: max(1, runtime.NumCPU()*3/4/f.Servers)}
	if f.TLS {
		order.Certificate, err = rig.Certificate()
		if err != nil {
			return r, err
		}
	}
	var stubs []*Process
	defer func() {
		for _, p := range stubs {
			p.Stop()
			r.StubCPU += (p.ProcessState.UserTime() + p.ProcessState.SystemTime()).Seconds()
		}
	}()
	for i := range f.Servers {
		p, err := order.Start(f.StubArgv...)
		if err != nil {
			return r, err
		}
		stubs, c.URLs[i] = append(stubs, p), p.URL
	}
	if f.Reconnect {
		c.Reconnect = c.WorstMoment(chain)
	}
	if f.Silence {
		freeze := time.AfterFunc(time.Until(c.WorstMoment(chain)), func() { _ = stubs[0].Process.Signal(syscall.SIGSTOP) })
		defer freeze.Stop()
	}
	r.Result, err = load.RunProcesses(ctx, chain, c, f.LoadArgv...)
	return r, err
}
