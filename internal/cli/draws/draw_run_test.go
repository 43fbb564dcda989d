package draws

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A fileMaker makes a file whenever it is written to.
type fileMaker string

func (path fileMaker) Write(b []byte) (int, error) {
	return len(b), os.WriteFile(string(path), []byte("another draw's receipt"), 0o644)
}

func TestAReceiptReplacesNoFileThatCameDuringTheWait(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() - 60_000})
	url, stop := apitest.Live(network, 1)
	defer stop()
	chain, dir := chaintest.Must(beacon.ParseInfo(network.Info())), t.TempDir()
	dice := draw.Rules{Method: draw.Integers, Count: 1, Range: &draw.Range{Min: 1, Max: 6}}
	plan := chaintest.Must(draw.Commit(chain, 1, time.Unix(0, 0), dice, nil))
	if err := os.WriteFile(dir+"/plan.json", plan.JSON(), 0o644); err != nil {
		t.Fatal(err)
	}

	cmd := drawRunCommand()
	cmd.SetArgs([]string{"--url", url, "--chain", chain.Hash().String(), "--out", dir + "/out.json", dir + "/plan.json"})
	cmd.SetOut(io.Discard)
	cmd.SetErr(fileMaker(dir + "/out.json")) // the command describes the plan just before it waits
	if err := cmd.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "not a receipt of this plan") {
		t.Errorf("got %v", err)
	}
}

func TestAConflictOfLineagesIsNotCalledAnInterruption(t *testing.T) {
	dir := t.TempDir()
	args := []string{"--out", dir + "/out.json", dir + "/plan.json"}
	var info []byte
	for renewer := range 2 {
		network := chaintest.New(1, 7, spec.Params{StartMS: 946684800_000, RoundsPerEpoch: 2, EpochsPerBlock: 2})
		network.Change(2, spec.Changes{Renewals: network.Renew(2, renewer)})
		info = network.Info()
		answers := map[string][]byte{"info": info, "lineage": network.LineageJSON(1, false)}
		mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if answer, ok := answers[r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:]]; ok {
				w.Write(answer)
			} else {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		defer mirror.Close()
		args = append(args, "--url", mirror.URL)
	}
	chain := chaintest.Must(beacon.ParseInfo(info))
	dice := draw.Rules{Method: draw.Integers, Count: 1, Range: &draw.Range{Min: 1, Max: 6}}
	plan := chaintest.Must(draw.Commit(chain, 20, time.Unix(0, 0), dice, nil))
	if err := os.WriteFile(dir+"/plan.json", plan.JSON(), 0o644); err != nil {
		t.Fatal(err)
	}

	cmd := drawRunCommand()
	cmd.SetArgs(append(args, "--chain", chain.Hash().String()))
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := cmd.ExecuteContext(t.Context()); !errors.Is(err, client.ErrConflict) {
		t.Errorf("got %v", err)
	}
}

// The test holds the pipe open, as a command does with its own output.
func TestAReceiptIsNotLookedForInAPipe(t *testing.T) {
	r, w, err := os.Pipe()
	chaintest.Must(0, err)
	defer r.Close()
	defer w.Close()
	defer time.AfterFunc(5*time.Second, func() { w.Close() }).Stop()
	err = checkReceiptPath(fmt.Sprint("/dev/fd/", r.Fd()), new(draw.Plan))
	if err == nil || !strings.Contains(err.Error(), "not a regular file") {
		t.Errorf("got %v", err)
	}
}

// An unset variable must not turn the guard off.
func TestAnEmptyCommitteeIsRefused(t *testing.T) {
	var s cli.Servers
	cmd := new(cobra.Command)
	s.AddFlags(cmd)
	chaintest.Must(0, cmd.ParseFlags([]string{"--url", "http://127.0.0.1:1", "--chain", strings.Repeat("ab", 32), "--committee", ""}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := s.Dial(ctx); err == nil || !strings.HasPrefix(err.Error(), "--committee") {
		t.Errorf("got %v", err)
	}
}
