package bench

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// cores are some of the machine's, by number.
type cores []uint64

func (c cores) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]uint64(c)), "[]"), " ", ",")
}

func ownCores() cores {
	self, _ := procfs.Self()
	status, _ := self.NewStatus() // without /proc, the meters fail and say so
	return status.CpusAllowedList
}

// groups returns the cores of the members, the servers and the load. Unless they are pinned, each has all.
func (b *bench) groups() (members, servers, load cores) {
	all := ownCores()
	if len(b.Cores) == 0 {
		return all, all, all
	}
	return all[:b.Cores[0]], all[b.Cores[0]:][:b.Cores[1]], all[b.Cores[0]+b.Cores[1]:][:b.Cores[2]]
}

// pin puts taskset before the commands of the servers and the load. Servers have cores of their own if there are
// enough, and otherwise share them, as mirrors behind relays always do.
func (b *bench) pin() error {
	front, most := b.front(), len(ownCores())
	if len(b.Cores) != 3 || b.Cores[0] < min(1, len(b.up)) || min(b.Cores[1], b.Cores[2]) < 1 || b.Cores[0]+b.Cores[1]+b.Cores[2] > most {
		return fmt.Errorf("--cores takes three numbers that add up to %d or less", most)
	}
	_, servers, load := b.groups()
	for k, p := range b.mirrors {
		own, threads := servers, b.threads(k)
		if i := slices.Index(front, p); i >= 0 && len(front) <= len(servers) {
			threads = len(servers) / len(front)
			own = servers[i*threads:][:threads]
		}
		p.Argv = slices.Insert(p.Argv, 0, "env", fmt.Sprint("GOMAXPROCS=", threads), "taskset", "-c", own.String())
	}
	b.Load.Cores = len(load)
	b.LoadArgv = slices.Insert(b.LoadArgv, 0, "taskset", "-c", load.String())
	return nil
}

// pinMembers confines the members once they have used every core to fill their buffer.
func (b *bench) pinMembers() error {
	if len(b.Cores) == 0 {
		return nil
	}
	members, _, _ := b.groups()
	for _, p := range b.up {
		if output, err := exec.Command("taskset", "-apc", members.String(), fmt.Sprint(p.PID)).CombinedOutput(); err != nil {
			return fmt.Errorf("pinning %s: %v: %s", p.Name, err, output)
		}
	}
	return nil
}

// A Pulse is the share of some cores that was busy in each fortieth of the period after a due time.
// An average over the period would hide that they are full at just the moment when rounds go out.
type Pulse [40]float64

// full is the share from which threads wait long for a core.
const full = 0.9

// fullFor returns the part of the period for which the cores were full.
func (p Pulse) fullFor() (share float64) {
	for _, busy := range p {
		if busy >= full {
			share += 1.0 / float64(len(p))
		}
	}
	return share
}

// String gives the first half of the period, in percent.
func (p Pulse) String() string {
	var text []string
	for _, busy := range p[:len(p)/2] {
		text = append(text, fmt.Sprintf("%.0f", 100*max(0, busy)))
	}
	return strings.Join(text, " ")
}

// takePulses watches the cores of the servers and of the load, over all but the window's last round.
// It goes by idle time, which the kernel measures, where it only samples the rest.
func (b *bench) takePulses(ctx context.Context) (servers, load Pulse) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return servers, load
	}
	_, serverCores, loadCores := b.groups()
	idle := func(stat procfs.Stat, some cores) (mean float64) {
		for _, core := range some {
			mean += (stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait) / float64(len(some))
		}
		return mean
	}
	var seconds Pulse
	slice := b.chain.Period() / time.Duration(len(seconds))
	delay.Sleep(ctx, time.Until(b.chain.Due(b.first)))
	before, _ := proc.Stat()
	then := time.Now()
	for i := range int(b.Rounds-1) * len(seconds) {
		if !delay.Sleep(ctx, time.Until(b.chain.Due(b.first).Add(time.Duration(i+1)*slice))) {
			break
		}
		after, _ := proc.Stat()
		now, k := time.Now(), i%len(seconds)
		seconds[k] += now.Sub(then).Seconds()
		servers[k] += idle(after, serverCores) - idle(before, serverCores)
		load[k] += idle(after, loadCores) - idle(before, loadCores)
		before, then = after, now
	}
	for k, all := range seconds {
		if all > 0 {
			servers[k], load[k] = 1-servers[k]/all, 1-load[k]/all
		}
	}
	return servers, load
}

// limit says whether the machine, the load or the product set the figures of a run under load.
func (r *Result) limit(pinned bool) string {
	ms := func(p Pulse) float64 { return p.fullFor() * float64(r.PeriodMS) }
	switch {
	case r.MachineStolen >= 0.05:
		return fmt.Sprintf("the machine: its host took %.0f%% of the cores", 100*r.MachineStolen)
	case !pinned && ms(r.Pulse) > 0:
		return fmt.Sprintf("the machine: the cores, which servers and load share, were full for %.0f ms a period", ms(r.Pulse))
	}
	for _, l := range r.loads() {
		if l.Bottleneck != "" && !(pinned && ms(r.Pulse) > ms(r.LoadPulse)) {
			return "the load: " + l.Bottleneck
		}
	}
	if ms(r.LoadPulse) > ms(r.Pulse) {
		return fmt.Sprintf("the load: its cores were full for %.0f ms a period", ms(r.LoadPulse))
	} else if ms(r.Pulse) > 0 {
		return fmt.Sprintf("the product: its cores were full for %.0f ms a period", ms(r.Pulse))
	}
	return "the product: the load was on time, and there were idle cores"
}
