package bias

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

const (
	valueSize   = int64(len(beacon.Hash{}))
	transcripts = 4 // kept as a sample
)

// tally appends each round's verified value to a file. The file's length says
// where to go on, so an interruption can neither drop nor repeat a round.
func (r *run) tally(ctx context.Context) (err error) {
	var urls []string
	for _, p := range r.allHonest() {
		urls = append(urls, p.URL)
	}
	chain, err := beacon.ParseInfo(r.net.Chain.Info())
	if err != nil {
		return err
	}
	reader, err := client.New(chain, urls[:min(len(urls), 8)])
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(r.Out, valuesFile), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	size, err := file.Seek(0, io.SeekEnd)
	next := uint64(size/valueSize) + 1
	if err != nil || next > r.plan.Rounds {
		return err
	}
	for round, err := range reader.Watch(ctx, next) {
		if err == nil && r.plan.Weakness == Sound && (round.Number-1)%max(1, r.plan.Rounds/transcripts) == 0 {
			err = r.keepTranscript(ctx, reader, round.Number)
		}
		if err != nil {
			return err
		}
		if _, err := file.WriteAt(round.Randomness[:], int64(round.Number-1)*valueSize); err != nil {
			return err
		}
		if round.Number == r.plan.Rounds {
			break
		}
	}
	if r.referee != nil {
		return r.referee.publish(ctx, reader, r.plan.Rounds, file)
	}
	return nil
}

// allHonest returns the honest members of all hosts.
func (r *run) allHonest() (honest []*devnet.Process) {
	colluders := Colluders(len(r.net.Members))
	for member, p := range r.net.Members {
		if !slices.Contains(colluders, member) {
			honest = append(honest, p)
		}
	}
	return honest
}

func (r *run) keepTranscript(ctx context.Context, reader *client.Client, round uint64) error {
	t, err := reader.Transcript(ctx, round)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.Out, strings.Replace(sampleFile, "*", fmt.Sprint(round), 1)), t.JSON(), 0o644)
}

// A cost is the CPU time that one host has spent on so many rounds.
type cost struct {
	Rounds    float64 `json:"rounds"`
	Nodes     int     `json:"honest_nodes"`
	Honest    float64 `json:"honest_cpu_s"`
	Coalition float64 `json:"coalition_cpu_s"` // and the tally
	Unmasked  float64 `json:"unmasked_rounds"` // that one member opened with early shares
}

func cpuTime(pid int) float64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return stat.CPUTime()
}

// supervise restarts honest members that die, since all are needed when the
// colluders withhold. It also shows progress, and records the cost.
func (r *run) supervise(ctx context.Context) error {
	ticker := time.NewTicker(5 * time.Second)
	defer ticker.Stop()
	var first cost
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		for _, p := range r.honest {
			select {
			case <-p.Run().Done:
				fmt.Fprintf(r.Progress, "restarting %s, whose log ends %q\n", p.Name, p.LastLogLine())
				if err := r.net.Start(p); err != nil {
					return err
				}
				first = cost{}
			default:
			}
		}
		now, line := r.measure(ctx)
		spent := cost{now.Rounds - first.Rounds, now.Nodes, now.Honest - first.Honest, now.Coalition - first.Coalition, now.Unmasked - first.Unmasked}
		if first.Rounds == 0 {
			first = now
		} else if spent.Rounds > 0 && now.Rounds <= float64(r.plan.Rounds) {
			if spent.Nodes > 0 {
				line += fmt.Sprintf("; %.1f ms of CPU a round an honest member", 1000*spent.Honest/spent.Rounds/float64(spent.Nodes))
			}
			if len(r.attackers) > 0 {
				line += fmt.Sprintf("; %.1f ms of CPU a round the coalition", 1000*spent.Coalition/spent.Rounds)
			}
			if err := rig.WriteJSON(r.ownFile(costFiles), spent); err != nil {
				return err
			}
		}
		fmt.Fprintln(r.Progress, line)
	}
}

// measure returns this host's totals so far, and a line about the beacon.
func (r *run) measure(ctx context.Context) (c cost, line string) {
	c.Nodes = len(r.honest)
	for _, pid := range r.attackers {
		c.Coalition += cpuTime(pid)
	}
	for _, p := range r.honest {
		c.Honest += cpuTime(p.PID)
	}
	witness := r.allHonest()[0]
	if len(r.honest) > 0 {
		witness = r.honest[0]
	}
	m, err := witness.Metrics(ctx)
	if err != nil {
		return c, fmt.Sprintf("%s does not answer yet", witness.Name)
	}
	c.Rounds, c.Unmasked = m["tallyglass_round"], m["tallyglass_rounds_unmasked_total"]
	line = fmt.Sprintf("round %.0f of %d (%d is due), %.0f by early shares, sealed through %.0f, height %.0f",
		c.Rounds, r.plan.Rounds, r.net.Chain.RoundAt(time.Now()), c.Unmasked, m["tallyglass_sealed_round"], m["tallyglass_certified_height"])
	if info, err := os.Stat(filepath.Join(r.Out, valuesFile)); err == nil {
		line += fmt.Sprintf(", %d tallied", info.Size()/valueSize)
	}
	return c, line
}
