package bench

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
	"tallyglass.example/tallyglass/lab/load"
)

// Merged is the result of a run on several hosts. Its lag at members is that of the members with readers.
type Merged struct {
	*Result
	Hosts []HostResult `json:"hosts"`
	Turns []Turn       `json:"turns,omitempty"`
	// Misplayed are the rounds of spells in which more or fewer than f members were struck. No turn has them.
	Misplayed []uint64 `json:"misplayed,omitempty"`
	// Overdue are the rounds of spells, a crash's aside, that some waiter did not have within [load.Grace].
	Overdue []uint64 `json:"overdue,omitempty"`
}

// Failures lists why the run's figures do not count, or not all of them.
func (m *Merged) Failures() []string {
	failures := m.Result.Failures(false)
	if m.Misplayed != nil {
		failures = append(failures, fmt.Sprint("the hosts did not strike f members in the rounds ", m.Misplayed))
	}
	if m.Overdue != nil {
		failures = append(failures, fmt.Sprintf("the rounds %v were over %v late", m.Overdue, load.Grace))
	}
	return failures
}

// A HostResult is one host's part of a run.
type HostResult struct {
	*Result
	Host    string `json:"host"`
	Running int    `json:"members_running"`
}

// Merge judges the records that [RunHost] wrote, one from each host.
func Merge(paths []string) (*Merged, error) {
	records, err := readRecords(paths)
	if err != nil {
		return nil, err
	}
	chain, err := spec.ParseInfo(records[0].History.Genesis)
	if err != nil {
		return nil, err
	}
	whole := record{First: records[0].First, Last: records[0].Last, History: history.New(chain),
		Spells: records[0].Spells, Turns: records[0].Turns}
	merged := &Merged{Result: addMeters(records)}
	if merged.Load, err = addLoads(records); err != nil {
		return nil, err
	}
	for _, r := range records {
		whole.Up, whole.Watched = append(whole.Up, r.Up...), append(whole.Watched, r.Watched...)
		whole.Clients, whole.Servers = append(whole.Clients, r.Clients...), append(whole.Servers, r.Servers...)
		r.Servers = nil // a round's way crosses hosts, so only the whole has a table
		whole.History.Reads = append(whole.History.Reads, r.History.Reads...)
		maps.Copy(whole.History.Bodies, r.History.Bodies)
		r.addDeliveries(chain, r.Result, new(check.Report))
		merged.Hosts = append(merged.Hosts, HostResult{r.Result, r.Host, r.Running})
	}
	report, err := check.Judge(whole.History)
	if err != nil {
		return nil, err
	}
	if len(whole.Spells) > 0 {
		merged.Misplayed, merged.Overdue = dropMisplayed(chain, whole), overdue(merged.Load, whole.Spells)
		merged.Turns, whole.Servers = turnsOf(chain, records, whole, merged.Result), nil // a table of all rounds would mix them
	}
	whole.addDeliveries(chain, merged.Result, report)
	return merged, nil
}

// addLoads gives each host's result its own load, and returns their sum, or nil if there was none.
func addLoads(records []record) (sum *load.Result, err error) {
	var all []io.Reader
	for _, r := range records {
		if len(r.Load) == 0 {
			continue
		}
		if r.Result.Load, err = load.Merge(bytes.NewReader(r.Load)); err != nil {
			return nil, fmt.Errorf("the load of %s: %w", r.Host, err)
		}
		all = append(all, bytes.NewReader(r.Load))
	}
	if all == nil {
		return nil, nil
	}
	return load.Merge(all...)
}

// readRecords refuses anything but one whole run, since the host that is left out may be the slow one.
func readRecords(paths []string) ([]record, error) {
	records := make([]record, len(paths))
	var hosts []string
	for i, path := range paths {
		r := &records[i]
		if err := rig.ReadJSON(path, r); err != nil {
			return nil, err
		}
		if r.History == nil || r.Result == nil {
			return nil, fmt.Errorf("%s is not a host's record", path)
		}
		if !bytes.Equal(r.History.Genesis, records[0].History.Genesis) {
			return nil, fmt.Errorf("%s and %s are of different runs", paths[0], path)
		}
		hosts = append(hosts, r.Host)
	}
	slices.Sort(hosts)
	if !slices.Equal(hosts, records[0].Hosts) {
		return nil, fmt.Errorf("the run was on %s, but these records are of %s",
			strings.Join(records[0].Hosts, ","), strings.Join(hosts, ","))
	}
	return records, nil
}

func (r record) addDeliveries(chain *spec.Chain, result *Result, report *check.Report) {
	b := &bench{chain: chain, history: r.History, first: r.First, last: r.Last, clients: r.Clients, servers: r.Servers}
	for _, name := range r.Up {
		b.up = append(b.up, &devnet.Process{Name: name})
	}
	for _, name := range r.Watched {
		b.watched = append(b.watched, &devnet.Process{Name: name})
	}
	b.addDeliveries(result, report)
}

// addMeters weighs each host's costs by its members, and its busy time by its cores.
// TCP is that of the hosts with honest members.
func addMeters(records []record) *Result {
	sum := *records[0].Result
	sum.Cores, sum.MachineBusy, sum.MachineStolen, sum.TCP = 0, 0, 0, TCP{}
	sum.DrawFlood, sum.Limit = nil, "" // these are each host's own
	sum.Cost, sum.Buffer, sum.MirrorsUsed = Cost{}, Buffer{Low: math.Inf(1), Blocks: math.MaxInt}, new(Mirrors)
	sum.Sales = nil
	members := 0
	for _, r := range records {
		sum.Sales = sum.Sales.Plus(r.Result.Sales)
		members += len(r.Up)
		sum.Cores += r.Result.Cores
	}
	for _, r := range records {
		host := r.Result
		sum.MachineBusy += host.MachineBusy * float64(host.Cores) / float64(sum.Cores)
		sum.MachineStolen += host.MachineStolen * float64(host.Cores) / float64(sum.Cores)
		sum.MirrorsUsed.Cores += host.MirrorsUsed.Cores
		sum.MirrorsUsed.PeakMemory = max(sum.MirrorsUsed.PeakMemory, host.MirrorsUsed.PeakMemory)
		if len(r.Up) == 0 {
			continue
		}
		weight := float64(len(r.Up)) / float64(members)
		sum.Cost.CPU += weight * host.Cost.CPU
		sum.Cost.Sent += weight * host.Cost.Sent
		sum.Cost.Received += weight * host.Cost.Received
		sum.Cost.Written += weight * host.Cost.Written
		sum.Cost.Stored += weight * host.Cost.Stored
		sum.Cost.Memory += weight * host.Cost.Memory
		sum.Cost.PeakMemory = max(sum.Cost.PeakMemory, host.Cost.PeakMemory)
		sum.Buffer.Low, sum.Buffer.High = min(sum.Buffer.Low, host.Buffer.Low), max(sum.Buffer.High, host.Buffer.High)
		sum.Buffer.Blocks = min(sum.Buffer.Blocks, host.Buffer.Blocks)
		sum.TCP = TCP{sum.TCP.Sent + host.TCP.Sent, sum.TCP.Resent + host.TCP.Resent}
	}
	return &sum
}

// Print writes the whole run's table, and then a line for each host.
func (m *Merged) Print(w io.Writer) {
	m.Result.Print(w)
	lag := func(l Lag) string {
		if l.Deliveries == 0 {
			return "-"
		}
		return fmt.Sprintf("%v, %v, %v", l.P50, l.P99, l.Max)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nhost\tmembers\tcores\tbusy\tstolen\tresent\tCPU a round\tmirrors' cores\t"+
		"lag at members: p50, p99, max\tat clients")
	for _, h := range m.Hosts {
		fmt.Fprintf(table, "%s\t%d\t%d\t%.0f%%\t%.1f%%\t%.2f%%\t%.1f ms\t%.2f\t%s\t%s\n", h.Host, h.Running, h.Cores,
			100*h.MachineBusy, 100*h.MachineStolen, h.TCP.percent(), h.Cost.CPU, h.MirrorsUsed.Cores,
			lag(h.MemberLag), lag(h.ClientLag))
	}
	table.Flush()
	for _, h := range m.Hosts {
		if h.DrawFlood != nil {
			fmt.Fprintf(w, "flood at %s: %v\n", h.Host, h.DrawFlood)
		}
	}
	if m.Turns != nil {
		printTurns(w, m.Turns)
	}
}
