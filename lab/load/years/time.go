package years

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

const blocksPerDay, roundsPerBlock = 1440, 30

// Rows are what can be timed, in the order in which they run.
var Rows = []string{"export", "verify", "refill", "proofs", "transcripts", "shares"}

// A Trial times some rows on a past, which it makes unless its folder has one.
type Trial struct {
	Past
	Dir, Bin string
	Rows     []string
	// Cores are the counts to try. A command is pinned to the last so many of those that this process may use.
	Cores []int
	// Scales multiply each row's length for one core, which takes about ten seconds.
	Scales []float64
	Out    io.Writer

	made made
	url  string
}

// made describes a past that is complete.
type made struct {
	Past
	Chain string
	Last  uint64
}

// Run prints a line for each run. It evicts the folder from the page cache before each.
func (t *Trial) Run(ctx context.Context) error {
	if err := t.load(ctx); err != nil || len(t.Rows) == 0 {
		return err
	}
	stop, err := t.serve(ctx)
	if err != nil {
		return err
	}
	defer stop()
	fmt.Fprintf(t.Out, "%-12s %5s %10s %8s %8s %9s %10s %6s\n",
		"row", "cores", "rounds", "wall s", "CPU s", "rounds/s", "per CPU s", "MiB")
	for _, row := range Rows {
		if !slices.Contains(t.Rows, row) {
			continue
		} else if row == "export" {
			err = t.export(ctx)
		} else {
			err = t.atEachSize(ctx, row)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", row, err)
		}
	}
	return nil
}

func (t *Trial) path(name string) string { return filepath.Join(t.Dir, name) }

func (t *Trial) load(ctx context.Context) error {
	data, err := os.ReadFile(t.path("made.json"))
	if err == nil {
		return json.Unmarshal(data, &t.made)
	} else if err := os.MkdirAll(t.Dir, 0o755); err != nil {
		return err
	}
	began, shown := time.Now(), time.Now()
	chain, last, err := t.Make(ctx, t.path("mirror"), func(height uint64) {
		if time.Since(shown) > 20*time.Second {
			shown = time.Now()
			fmt.Fprintf(t.Out, "block %d of %d\n", height, t.Blocks)
		}
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(t.Out, "made %d rounds and %d handovers in %.0f s\n", last, chain.Newest().Number, time.Since(began).Seconds())
	t.made = made{t.Past, chain.Hash().String(), last}
	data, _ = json.Marshal(t.made) // it has only numbers and text
	return os.WriteFile(t.path("made.json"), data, 0o644)
}

// serve starts a retired mirror, which may use any core.
func (t *Trial) serve(ctx context.Context) (stop func(), err error) {
	address, err := freeAddress()
	if err != nil {
		return nil, err
	}
	last := fmt.Sprint(t.made.Last)
	mirror := exec.CommandContext(ctx, t.Bin, "mirror", "--retired", "--chain", t.made.Chain, "--dir", t.path("mirror"),
		"--http", address, "--last-round", last, "--last-sealed", last, "--log", "error")
	mirror.Stderr = t.Out
	if err := mirror.Start(); err != nil {
		return nil, err
	}
	stop = func() { _, _ = mirror.Process.Signal(syscall.SIGTERM), mirror.Wait() }
	t.url = "http://" + address
	for range 600 {
		if answer, err := http.Get(t.url + "/v1/rounds/1"); err == nil && answer.Body.Close() == nil && answer.StatusCode == 200 {
			return stop, nil
		}
		delay.Sleep(ctx, 100*time.Millisecond)
	}
	stop()
	return nil, errors.New("the mirror did not start")
}

func freeAddress() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

// export grows one folder on the most cores. At a quarter, a half and the whole, a night adds a day on the fewest.
func (t *Trial) export(ctx context.Context) error {
	const day, tile = blocksPerDay * roundsPerBlock, 4 * roundsPerBlock
	if err := os.RemoveAll(t.path("export")); err != nil {
		return err
	}
	held := uint64(0)
	grow := func(row string, cores int, to uint64) error {
		added := to - held
		held = to
		return t.time(ctx, row, cores, &added, nil, "export", "--url", t.url, "--out", t.path("export"), "--to", fmt.Sprint(to))
	}
	for _, part := range []uint64{4, 2, 1} {
		if end := t.exported() / part / tile * tile; end > held+day {
			if err := grow("export", slices.Max(t.Cores), end-day); err != nil {
				return err
			} else if err := grow(fmt.Sprintf("night %d", end/day), slices.Min(t.Cores), end); err != nil {
				return err
			}
		}
	}
	return nil
}

// exported returns the last round of the last tile that is final.
func (t *Trial) exported() uint64 { return ((t.made.Blocks - 2) / 4) * 4 * roundsPerBlock }

// atEachSize times a row on the newest rounds, and on more of them when it has more cores.
func (t *Trial) atEachSize(ctx context.Context, row string) error {
	blocks := map[string]float64{"verify": 4096, "refill": 8192, "proofs": 4096, "transcripts": 256, "shares": 128}[row]
	last, most := t.made.Last, t.made.Last
	if row == "verify" {
		last, most = t.exported(), t.exported()
	} else if row == "refill" { // a mirror that has fetched all that there is logs no more counts
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 9*time.Minute)
		defer cancel()
		most /= 2
	} else if row == "transcripts" || row == "shares" {
		most = min(most, t.made.Dealt*roundsPerBlock)
	}
	for _, cores := range t.Cores {
		for _, scale := range t.Scales {
			rounds := min(most, max(1, uint64(blocks*scale*float64(cores)))*roundsPerBlock)
			args, enough := []string{"audit", "--url", t.url, "--depth", row}, (func(string) bool)(nil)
			args = append(args, "--from", fmt.Sprint(last-rounds+1), "--to", fmt.Sprint(last))
			if row == "verify" {
				args = append([]string{"verify", t.path("export")}, args[len(args)-4:]...)
			} else if row == "refill" {
				address, err := freeAddress()
				if err := errors.Join(err, os.RemoveAll(t.path("refill"))); err != nil {
					return err
				}
				args = []string{"mirror", "--upstream", t.url, "--dir", t.path("refill"), "--http", address}
				enough = t.refilled(&rounds)
			}
			if err := t.time(ctx, row, cores, &rounds, enough, args...); err != nil {
				return err
			}
		}
	}
	return os.RemoveAll(t.path("refill"))
}

var missing = regexp.MustCompile(`missing_openings=(\d+) missing_seals=(\d+) missing_claims=(\d+)`)

// refilled reads a mirror's log until it holds so many rounds with their seals and claims, and then gives their true number.
func (t *Trial) refilled(rounds *uint64) func(line string) bool {
	return func(line string) bool {
		lacking := uint64(0)
		counts := missing.FindStringSubmatch(line)
		for i := 1; i < len(counts); i++ {
			count, _ := strconv.ParseUint(counts[i], 10, 64) // they are digits
			lacking = max(lacking, count*[]uint64{1: 1, roundsPerBlock, roundsPerBlock}[i])
		}
		held := t.made.Last - min(lacking, t.made.Last)
		if counts == nil || held < *rounds {
			return false
		}
		*rounds = held
		return true
	}
}

// time runs a command until it ends, or until a line of its log is enough.
func (t *Trial) time(ctx context.Context, row string, cores int, rounds *uint64, enough func(string) bool, args ...string) error {
	cpus, err := lastCores(cores)
	if err := errors.Join(err, evict(t.Dir)); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "taskset", slices.Concat([]string{"-c", cpus, t.Bin}, args, []string{"--chain", t.made.Chain})...)
	log, err := cmd.StderrPipe()
	began := time.Now()
	if err := cmp.Or(err, cmd.Start()); err != nil {
		return err
	}
	lines, said, stopped := bufio.NewScanner(log), "", false
	for !stopped && lines.Scan() {
		said = lines.Text()
		stopped = enough != nil && enough(said) && cmd.Process.Kill() == nil
	}
	if err := cmd.Wait(); err != nil && !stopped {
		return fmt.Errorf("%w: %s", err, said)
	}
	wall, cpu := time.Since(began).Seconds(), (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
	_, err = fmt.Fprintf(t.Out, "%-12s %5d %10d %8.1f %8.1f %9.0f %10.0f %6d\n", row, cores, *rounds, wall, cpu,
		float64(*rounds)/wall, float64(*rounds)/cpu, cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
	return err
}

// evict drops a folder's files from the page cache. Their names stay cached.
func evict(dir string) error {
	syscall.Sync()
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return evictFile(path)
	})
}
