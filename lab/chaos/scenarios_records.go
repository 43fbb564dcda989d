package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// VoteAgain is the time allowed to a member without a record, while no height is under way.
	VoteAgain = 10 * time.Second
	// Diagnosis is the time allowed to status, from a restart until it says what is wrong.
	Diagnosis = 30 * time.Second

	voting    = "tallyglass_voting"
	waveEvery = 30 * time.Second
)

var recordScenarios = []Scenario{
	{
		Name:    "two-wipes",
		Summary: "f members are rebuilt from their keys and, 10 s after they serve, one more",
		Play:    twoWipes,
	},
	{
		Name:    "rebuilt-then-killed",
		Summary: "f members are rebuilt from their keys; once status calls them well, f others crash for two lookaheads",
		Play:    rebuiltThenKilled,
	},
	{
		Name:    "wipe-waves",
		Summary: "f members lose all but their keys, and f others 30 s later, five times over",
		Play:    wipeWaves,
	},
	{
		Name:    "all-records-lost",
		Summary: "every member loses its signing record; operators do as status says, and the chain goes on",
		Play:    allRecordsLost,
	},
}

// Rebuild crashes members, and starts them again with nothing but their keys.
func (r *Run) Rebuild(m Members) {
	r.Kill(m)
	r.Wipe(m, WithRecord)
	r.Restart(m)
}

func twoWipes(r *Run) {
	for _, midBlock := range []bool{false, true} {
		height := r.NextHeight()
		if midBlock {
			height = r.MidBlock()
		} else {
			r.ExpectBlock(height, r.All())
		}
		r.Rebuild(r.Victims)
		r.ExpectServing(r.Victims, RejoinEmpty)
		// Those that sit out a height are faulty until its end, and one more would be too many.
		r.ExpectBlock(height, r.Others())
		r.Wait(10 * time.Second)
		last := r.Pick(1, r.Others())
		r.Rebuild(last)
		r.ExpectServing(last, RejoinEmpty)
		r.ExpectVoting(slices.Concat(r.Victims, last))
		r.ExpectBlock(r.NextHeight(), r.All())
	}
}

func rebuiltThenKilled(r *Run) {
	killed := r.Pick(r.F, r.Others())
	left := r.All().Without(killed)
	asked := r.Net.Members[r.Pick(1, left.Without(r.Victims))[0]]
	r.MidBlock()
	r.Rebuild(r.Victims)
	rebuilt := time.Now()
	// The first question comes at once, as a script's would.
	r.await("a good word from status", rebuilt.Add(r.WorstHeight()+RejoinEmpty), func() bool {
		_, err := r.operate("status", "--url", asked.URL, "--min-margin", fmt.Sprint(r.F))
		return err == nil
	})
	r.Kill(killed)
	r.Notef("status called them well after %v", time.Since(rebuilt).Round(100*time.Millisecond))
	end := time.Now().Add(2 * r.Lookahead())
	for height := r.NextHeight(); time.Now().Before(end); height++ {
		r.ExpectBlock(height, left)
	}
}

func wipeWaves(r *Run) {
	groups := []Members{r.Victims, r.Pick(r.F, r.Others())}
	spared := r.All().Without(groups...)
	r.MidBlock()
	first := time.Now()
	var slowest time.Duration
	between := 0
	for wave := range 10 {
		m, next := groups[wave%2], first.Add(time.Duration(wave+1)*waveEvery)
		newest := uint64(r.metrics(spared[0], certified)[certified])
		r.Rebuild(m)
		free := time.Now() // since when nothing has kept them from voting
		// A height is under way from when members note it, which is once its block has been
		// spread. One that gets so far while they are still starting counts too.
		underWay := r.Start(newest + 1).Add(r.Spread()).Before(free.Add(min(VoteAgain, r.Span()/3)))
		if underWay {
			r.awaitEach("the block", spared, next, func(_ int, metrics map[string]float64) bool {
				return metrics[certified] > float64(newest)
			})
			free = time.Now()
		} else {
			between++
		}
		r.expectRightToVote(m, free.Add(VoteAgain))
		took := time.Since(free).Round(100 * time.Millisecond)
		slowest = max(slowest, took)
		r.Logf("%v may vote again after %v; a height was under way: %v", m, took, underWay)
		if time.Now().After(next) {
			r.Fatalf("wave %d was not over in %v", wave+1, waveEvery)
		}
		r.Wait(time.Until(next))
	}
	r.Notef("%d of 10 waves fell between heights; the slowest could vote %v after its restart, or after the block",
		between, slowest)
	r.ExpectVoting(slices.Concat(groups...))
	r.ExpectBlock(r.NextHeight(), r.All())
}

// expectRightToVote asks all the members at once, and takes no answer after the deadline.
// Asked one after another, a member that was late would pass if it was also asked late.
func (r *Run) expectRightToVote(m Members, deadline time.Time) {
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	var askers errgroup.Group
	for _, i := range m {
		askers.Go(func() error {
			p := r.Net.Members[i]
			for {
				metrics, err := p.Metrics(ctx) // it may still be starting
				if err == nil && metrics[voting] == 1 {
					return nil
				}
				if !delay.Sleep(ctx, 250*time.Millisecond) {
					return fmt.Errorf("the right to vote at %s did not come in time", p.Name)
				}
			}
		})
	}
	r.must(askers.Wait())
}

func allRecordsLost(r *Run) {
	r.MidBlock()
	r.Lapse()
	r.Kill(r.All())
	r.Logf("delete every signing record")
	for _, p := range r.Net.Members {
		r.must(os.Remove(keyfolder.RecordPath(p.Keys)))
	}
	r.Restart(r.All())
	restarted, quorum := time.Now(), r.Net.Chain.Quorum()
	height := r.expectAdvice(quorum, r.Members, restarted.Add(Diagnosis))
	r.Notef("status asked for %d resumes at height %d after %v", quorum, height, time.Since(restarted).Round(time.Second))

	sealed := r.Sealed()
	r.await("the last sealed round", r.Due(sealed).Add(time.Duration(r.Reserve())*r.Pace()+Resumption), func() bool {
		return r.history.Newest() >= sealed
	})
	chosen := r.Pick(quorum, r.All())
	r.expectRefusal(chosen[0], height-1)
	r.expectRefusal(chosen[0], height+1)
	var operators errgroup.Group
	operators.SetLimit(16)
	for _, i := range chosen[1:] {
		operators.Go(func() error { return r.resume(i, height) })
	}
	r.must(operators.Wait())
	r.expectRefusal(chosen[1], height)
	r.expectAdvice(1, r.F+1, time.Now().Add(Diagnosis))
	r.ExpectHalt(5 * r.Period())
	r.ExpectRecovery(sealed, func() { r.must(r.resume(chosen[0], height)) })
	r.ExpectBlock(height, r.All())
	others := r.All().Without(chosen)
	r.expectRefusal(others[0], height)
	r.ExpectVoting(others)
	r.ExpectBlock(r.NextHeight(), r.All())
}

// expectAdvice waits until a member and a mirror both ask for so many resumes from
// among so many members, and returns the height that they name.
func (r *Run) expectAdvice(needed, among int, deadline time.Time) (height uint64) {
	for _, p := range []*devnet.Process{r.Net.Members[0], r.Net.Mirrors[0]} {
		var report status.Report
		var printed error
		r.await(fmt.Sprintf("advice from %s that %d must resume", p.Name, needed), deadline, func() bool {
			var out string
			out, printed = r.operate("status", "--url", p.URL, "--json")
			report, _ = status.Parse([]byte(out))
			resume := report.Agreement.Resume
			return resume != nil && resume.Needed == needed && len(resume.Candidates) == among
		})
		if printed == nil || (height != 0 && report.Agreement.Height != height) {
			r.Fatalf("status of %s succeeded, or names a height other than %d:\n%s", p.Name, height, report.Table())
		}
		height = report.Agreement.Height
	}
	return height
}

func (r *Run) resume(i int, height uint64) error {
	p, began := r.Net.Members[i], time.Now()
	// The readers' numbers always fit the height, so a refusal has to come from the command's other checks.
	last := fmt.Sprint(r.Net.Chain.RoundsThrough(height - 2))
	_, err := r.operate("resume", "--yes", "--risk-fork",
		"--keys", p.Keys, "--height", fmt.Sprint(height),
		"--last-round", last, "--last-sealed", last,
		"--url", p.URL, "--url", r.Net.Mirrors[0].URL)
	if err == nil {
		r.states[i].resumedHeight, r.states[i].resumedAt = height, began
	}
	return err
}

func (r *Run) expectRefusal(i int, height uint64) {
	var exit *exec.ExitError
	if err := r.resume(i, height); !errors.As(err, &exit) || exit.ExitCode() != 1 {
		r.Fatalf("%s was not refused a resume at height %d: %v", r.Net.Members[i].Name, height, err)
	}
}

// operate runs one of the product's commands, and returns its output.
func (r *Run) operate(args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(r.ctx, r.config.Binary, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("tallyglass %s: %w: %s", args[0], err, strings.TrimSpace(complaint.String()))
	}
	return string(out), err
}
