package sim

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

var (
	seedsFlag   = flag.String("seeds", "", "the schedules to run, as `FIRST-LAST` or one seed, in place of the first few")
	workersFlag = flag.Int("workers", runtime.GOMAXPROCS(0), "how many processes run schedules at once")
	storyFlag   = flag.Bool("story", false, "print each schedule's faults and logs, even if it passes")
	traceFlag   = flag.Bool("messages", false, "include every message in the stories")
	workerFlag  = flag.String("worker", "", "run the seeds that come on standard input, with files in this `DIR`")
)

const (
	resultPrefix = "result: "
	// hungAfter is real time, less what a worker has waited for a core. A schedule takes a few seconds of it.
	hungAfter = 5 * time.Minute
	// storiesShown bounds the output when many schedules fail.
	storiesShown = 5
)

func TestSchedules(t *testing.T) { runSchedules(t, 0, "1-24") }

// TestHandovers gives the same seeds other schedules, in which the committee changes.
func TestHandovers(t *testing.T) { runSchedules(t, Changing, "1-8") }

// TestOldDisks gives them schedules in which old signing records stay in place, though nobody can prove them old.
func TestOldDisks(t *testing.T) { runSchedules(t, OldDisks, "1-8") }

// TestGuard gives them schedules in which members restart beside a dead mirror, and a quorum is then restored.
func TestGuard(t *testing.T) { runSchedules(t, Guarded, "1-4") }

// TestGuests gives them schedules in which all restart or are restored, beside two mirrors.
func TestGuests(t *testing.T) { runSchedules(t, Guests, "1-2") }

// TestIntents gives them schedules in which a member has forgotten whether it voted at the open height.
func TestIntents(t *testing.T) { runSchedules(t, Intents, "1-8") }

// TestBrokenLinks gives them schedules in which f members are down, and some of the others have no link.
func TestBrokenLinks(t *testing.T) { runSchedules(t, BrokenLinks, "1-4") }

func TestAMemberWithOneLinkTakesABlockThatItMissed(t *testing.T) {
	if known.Bug(t, "BL1", `(?s)too few sources confirm.*though one member reaches a quorum`) {
		return
	}
	runSchedules(t, BrokenLinks, "7-7")
}

// TestCopies gives them schedules in which a member goes back to copies from the midst of its vote.
func TestCopies(t *testing.T) { runSchedules(t, Copies, "1-6") }

// TestReadErrors gives them schedules in which members start while some of their files cannot be read.
func TestReadErrors(t *testing.T) { runSchedules(t, ReadErrors, "1-8") }

// TestResumes gives them schedules in which operators replace a plain block, a notice or a handover.
func TestResumes(t *testing.T) { runSchedules(t, Resumes, "1-6") }

// TestThieves gives them schedules in which a member that has forgotten its lineage meets thieves of retired keys.
func TestThieves(t *testing.T) { runSchedules(t, Thieves, "1-2") }

// TestUpgrades gives them schedules in which the members change their release in turn, and then their protocol.
func TestUpgrades(t *testing.T) { runSchedules(t, Upgrades, "1-6") }

func TestAMemberThatColludersShunReplacesItsRecord(t *testing.T) { runSchedules(t, Shunning, "1-3") }

// Its dealings are in no block but those that it makes itself, so it must go by its token on a roll.
// Its turn to make one comes by lot, so the first dozen schedules pass without that rule.
func TestAShunnedMemberThatIsSlowToDealReplacesItsRecordAsSoon(t *testing.T) {
	runSchedules(t, SlowDealing, "1-100")
}

func runSchedules(t *testing.T, family uint64, usual string) {
	first, last := seedRange(t, usual)
	if testing.Short() {
		last = min(last, first+2)
	}
	counts, schedules, failed := map[string]int{}, 0, 0
	spent := runSeeds(t, os.Args[0], family+first, family+last, func(r Result) bool {
		schedules++
		for event, count := range r.Counts {
			counts[event] += count
		}
		if *storyFlag || len(r.Failures) > 0 && failed < storiesShown {
			t.Logf("\n%s", r.Story)
		}
		for _, f := range r.Failures {
			t.Errorf("seed %d, %s: %s", r.Seed-family, f.Kind, f.Detail)
		}
		failed += min(1, len(r.Failures))
		return true
	})
	for _, event := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[event], event)
	}
	t.Logf("%d of %d schedules failed; each took %v of CPU time", failed, schedules, spent/time.Duration(schedules))
}

func seedRange(t *testing.T, usual string) (first, last uint64) {
	count, _ := fmt.Sscanf(cmp.Or(*seedsFlag, usual), "%d-%d", &first, &last)
	if count == 1 {
		last = first
	}
	if count == 0 || last < first {
		t.Fatalf("-seeds must be FIRST-LAST or one seed, not %q", *seedsFlag)
	}
	return first, last
}

// TestWorker is the other end of a worker.
func TestWorker(t *testing.T) {
	if *workerFlag == "" {
		t.Skip("TestSchedules runs this")
	}
	for {
		var seed uint64
		if _, err := fmt.Scan(&seed); err != nil {
			return
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			must(os.RemoveAll(*workerFlag))
			line, err := json.Marshal(Run(t, seed, *workerFlag, *traceFlag))
			must(err)
			fmt.Printf("%s%s\n", resultPrefix, line)
		})
	}
}

// runSeeds runs schedules in a test binary until take returns false. It returns the CPU time that they took.
func runSeeds(t *testing.T, binary string, first, last uint64, take func(Result) bool) (spent time.Duration) {
	var next atomic.Uint64
	var mu sync.Mutex
	var running sync.WaitGroup
	next.Store(first)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range min(uint64(*workersFlag), last-first+1) {
		w := &worker{binary: binary, dir: scratchDir(t)}
		running.Go(func() {
			for seed := next.Add(1) - 1; seed <= last; seed = next.Add(1) - 1 {
				result := w.run(ctx, seed)
				mu.Lock()
				if ctx.Err() == nil && !take(result) {
					next.Store(last + 1)
					stop()
				}
				mu.Unlock()
			}
			w.stop()
			mu.Lock()
			defer mu.Unlock()
			spent += w.spent
		})
	}
	running.Wait()
	return spent
}

// scratchDir is in memory if possible, where a sync costs nothing.
func scratchDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "tallyglass-sim-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// A worker is a process that runs one schedule after another. If one of them panics
// or hangs, that is its result, and the next gets a new process.
type worker struct {
	binary, dir string
	spent       time.Duration

	cmd    *exec.Cmd
	input  io.WriteCloser
	output *bufio.Reader
}

func (w *worker) start() {
	args := []string{"-test.run=^TestWorker$", "-worker=" + w.dir, fmt.Sprint("-messages=", *traceFlag)}
	w.cmd = exec.Command(w.binary, args...)
	// On one processor, goroutines take turns in nearly the same order in each run.
	w.cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1", "GOGC=400")
	w.input = chaintest.Must(w.cmd.StdinPipe())
	w.output = bufio.NewReader(chaintest.Must(w.cmd.StdoutPipe()))
	w.cmd.Stderr = w.cmd.Stdout
	must(w.cmd.Start())
}

func (w *worker) run(ctx context.Context, seed uint64) Result {
	if w.cmd == nil {
		w.start()
	}
	process := w.cmd.Process
	defer watch(func() activity { return activityOf(process.Pid) }, func() { process.Signal(syscall.SIGQUIT) })()
	defer context.AfterFunc(ctx, func() { process.Kill() })()
	fmt.Fprintln(w.input, seed)
	var said strings.Builder
	for {
		line, err := w.output.ReadBytes('\n')
		if encoded, ok := bytes.CutPrefix(line, []byte(resultPrefix)); ok && err == nil {
			var result Result
			must(json.Unmarshal(encoded, &result))
			if said.Len() > 0 { // by the race detector, say
				result.Failures = append(result.Failures, Failure{exit, said.String()})
			}
			return result
		}
		said.Write(line)
		if err != nil {
			w.stop()
			return Result{Seed: seed, Failures: []Failure{{exit, fmt.Sprintf("the process died: %.20000s", &said)}}}
		}
	}
}

func (w *worker) stop() {
	if w.cmd == nil {
		return
	}
	w.input.Close()
	_ = w.cmd.Wait() // run has reported any failure
	w.spent += w.cmd.ProcessState.UserTime() + w.cmd.ProcessState.SystemTime()
	w.cmd = nil
}
