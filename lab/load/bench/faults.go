package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

// FaultNames lists what [Config.Faults] may hold.
const FaultNames = "dies, hangs, lies, withholds, quarter, rolling, crash, members, restart or halt=TIME"

// A step is some rounds of the window, in which one fault strikes and is mended.
type step struct {
	name        string
	first, last uint64
	struck      uint64 // how many of its rounds the fault lasts
	outage      bool   // no server has the rounds meanwhile
	victims     []*devnet.Process
	aim         func(ctx context.Context) // if set, it picks the victims half a period before
	strike      func(ctx context.Context) error
	mend        func() error

	// These are measured.
	held            float64 // connections of the victims, just before
	cores, after    float64 // of all servers, while it lasts and afterwards
	mended, serving time.Time
	slipped         bool // it struck over a period late
}

const (
	healthyRounds = 5
	faultRounds   = 3
	// recovery lets every client's pauses end, so that the next fault meets the whole crowd again.
	recovery = 14 * time.Second
	// A fault strikes this long before a round is due, which leaves nobody time to notice it first.
	worstMoment = 10 * time.Millisecond
	// crashLength is how long after a crash of all mirrors they are started again.
	crashLength = time.Second
)

// planFaults makes the window a few healthy rounds, and then a step for each fault.
func (b *bench) planFaults() error {
	if len(b.Faults) == 0 {
		return nil
	} else if b.Load.Waiters == 0 || b.Flood || len(b.targets) < 2 {
		return errors.New("--faults needs --waiters, and two mirrors or relays")
	}
	b.last = b.first + healthyRounds - 1
	b.steps = []*step{{name: "health", first: b.first, last: b.last, struck: healthyRounds}}
	for _, name := range b.Faults {
		s := &step{name: name, first: b.last + 1, struck: faultRounds, victims: b.targets[:1]}
		if err := b.define(s); err != nil {
			return err
		}
		b.last += s.struck + b.roundsIn(recovery)
		if s.outage {
			b.last += b.roundsIn(recovery) + s.struck/10
		}
		if strings.HasPrefix(name, "halt") || name == "restart" {
			b.Load.HaltFrom, b.Load.HaltTo = cmp.Or(b.Load.HaltFrom, b.chain.Due(s.first)), b.chain.Due(b.last)
		}
		s.last, b.steps = b.last, append(b.steps, s)
	}
	b.Rounds = b.last - b.first + 1
	return nil
}

func (b *bench) roundsIn(d time.Duration) uint64 { return uint64((d-1)/b.chain.Period()) + 1 }

// define fills a step in by its name. The first servers are the victims, since they are the busy ones.
func (b *bench) define(s *step) error {
	s.strike = func(context.Context) error { return b.stop(s.victims, syscall.SIGKILL) }
	s.mend = func() error { return b.start(s.victims) }
	freeze := func() {
		s.strike = func(context.Context) error { return signal(s.victims, syscall.SIGSTOP) }
		s.mend = func() error { return signal(s.victims, syscall.SIGCONT) }
	}
	betray := func(deed string) {
		s.strike = func(context.Context) error { return os.WriteFile(b.deedFile(), []byte(deed), 0o644) }
		s.mend = func() error { return os.Remove(b.deedFile()) }
	}
	text, isHalt := strings.CutPrefix(s.name, "halt=")
	switch length, _ := time.ParseDuration(text); {
	case s.name == "dies":
	case s.name == "hangs":
		freeze()
	case s.name == "lies":
		betray("lie")
	case s.name == "withholds":
		betray("hold")
	case s.name == "quarter":
		s.victims = b.targets[:(len(b.targets)+3)/4]
	case s.name == "rolling":
		s.victims, s.struck, s.mend = b.targets, uint64(len(b.targets)), nil
		s.strike = func(ctx context.Context) error { return b.restartInTurn(ctx, s.first) }
	case s.name == "crash":
		s.victims, s.struck, s.outage = b.targets, 0, true
		s.strike = func(ctx context.Context) error {
			back := time.Now().Add(crashLength)
			err := b.stop(s.victims, syscall.SIGKILL)
			delay.Sleep(ctx, time.Until(back))
			return err
		}
	case s.name == "members":
		b.silenceMembers(s)
	case s.name == "restart":
		b.restartMembers(s)
	case isHalt && length > 0:
		s.victims, s.struck, s.outage = b.up[len(b.up)/2:], b.roundsIn(length), true
		freeze()
	default:
		return fmt.Errorf("there is no fault called %q; choose from %s", s.name, FaultNames)
	}
	if s.outage {
		b.Load.Overtime = max(b.Load.Overtime, time.Duration(s.struck)*b.chain.Period()+time.Minute)
	}
	return nil
}

func (c Config) betrayed() bool {
	return slices.Contains(c.Faults, "lies") || slices.Contains(c.Faults, "withholds")
}

func (c Config) deedFile() string { return filepath.Join(c.Dir, "deed") }
func (c Config) traitor() string  { return filepath.Join(c.Dir, "traitor") }

// buildTraitor builds this tree's product, with the hook that turns it hostile.
func buildTraitor(ctx context.Context, program string) error {
	overlay, err := exec.CommandContext(ctx, "lab/load/crowd/traitor.sh", ".", program+".source").Output()
	if err != nil {
		return fmt.Errorf("a mirror that lies or withholds is built at the top of the source tree: %w", err)
	}
	return rig.Build(ctx, program, "-overlay", strings.TrimSpace(string(overlay)))
}

func (b *bench) playFaults(ctx context.Context) error {
	until := func(round uint64, early time.Duration) bool {
		return delay.Sleep(ctx, time.Until(b.chain.Due(round))-early)
	}
	for _, s := range b.steps {
		until(s.first, b.chain.Period()/2)
		before, began := b.meterMirrors(), time.Now()
		s.held = connections(ctx, s.victims)
		if s.aim != nil {
			s.aim(ctx)
		}
		early := worstMoment
		if s.name == "lies" || s.name == "withholds" { // the hook looks at its file only now and then
			early = b.chain.Period() / 10
		}
		if !until(s.first, early) {
			return nil
		}
		s.slipped = time.Since(b.chain.Due(s.first)) > b.chain.Period()
		if s.strike != nil {
			if err := s.strike(ctx); err != nil {
				return err
			}
		}
		until(s.first+s.struck, b.chain.Period()/2)
		middle := b.meterMirrors()
		s.mended = time.Now()
		s.cores = middle.since(before, s.mended.Sub(began).Seconds()).Cores
		if s.mend != nil {
			if err := s.mend(); err != nil {
				return err
			}
		}
		if s.outage {
			s.serving = b.awaitServing(ctx, b.chain.Due(s.last))
		}
		if s.first+s.struck <= s.last && until(s.last+1, b.chain.Period()/2) {
			s.after = b.meterMirrors().since(middle, time.Since(s.mended).Seconds()).Cores
		}
	}
	return nil
}

// awaitServing returns when half of the servers had caught up with the schedule, or zero if not by a deadline.
// Nearly every list then has one that is on time.
func (b *bench) awaitServing(ctx context.Context, deadline time.Time) time.Time {
	ctx, stop := context.WithDeadline(ctx, deadline)
	defer stop()
	caughtUp := make(chan struct{}, len(b.targets))
	for _, p := range b.targets {
		go func() {
			for delay.Sleep(ctx, 100*time.Millisecond) {
				due := b.chain.RoundAt(time.Now())
				if metrics, _ := p.Metrics(ctx); metrics["tallyglass_round"] >= float64(due) {
					caughtUp <- struct{}{}
					return
				}
			}
		}()
	}
	for range len(b.targets) / 2 {
		select {
		case <-caughtUp:
		case <-ctx.Done():
			return time.Time{}
		}
	}
	return time.Now()
}

// restartInTurn stops one server at each round, as an operator would, and starts it again at once.
func (b *bench) restartInTurn(ctx context.Context, first uint64) error {
	for i := range b.targets {
		if !delay.Sleep(ctx, time.Until(b.chain.Due(first+uint64(i)))-worstMoment) {
			break
		}
		one := b.targets[i : i+1]
		if err := errors.Join(b.stop(one, syscall.SIGTERM), b.start(one)); err != nil {
			return err
		}
	}
	return nil
}

func signal(processes []*devnet.Process, s syscall.Signal) error {
	for _, p := range processes {
		if err := p.Run().Signal(s); err != nil {
			return fmt.Errorf("%s: %w; its log ends %q", p.Name, err, p.LastLogLine())
		}
	}
	return nil
}

// stop ends servers, and keeps the CPU time that they had used on the meter.
func (b *bench) stop(servers []*devnet.Process, s syscall.Signal) error {
	b.lives.Lock()
	defer b.lives.Unlock()
	for _, p := range servers {
		b.spent.add(p)
	}
	b.spent.Memory = 0
	if err := signal(servers, s); err != nil {
		return err
	}
	for _, p := range servers {
		<-p.Run().Done
	}
	return nil
}

func (b *bench) start(servers []*devnet.Process) (err error) {
	b.lives.Lock()
	defer b.lives.Unlock()
	for _, p := range servers {
		err = errors.Join(err, b.net.Start(p))
	}
	return err
}
