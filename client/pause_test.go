//go:build unix

package client_test

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// No fake clock can stop a process, so the test plays itself in another, which stops when the honest server is asked.
// The pause is longer than every limit that a comparison has.
func TestAPauseOfTheClientIsNoSilenceOfAnHonestServer(t *testing.T) {
	const playing = "TALLYGLASS_TEST_PAUSES"
	if os.Getenv(playing) != "" {
		good := serving(changing(), 3)
		stop := sync.OnceFunc(func() { syscall.Kill(os.Getpid(), syscall.SIGSTOP) })
		pausing := func(r *http.Request) (*http.Response, error) {
			response, err := good(r)
			stop()
			for range 5 { // the signal takes a moment, and then every timer that has run out fires
				time.Sleep(2 * time.Millisecond)
			}
			if r.Context().Err() != nil {
				return nil, r.Context().Err()
			}
			return response, err
		}
		f := newFleet(serving(retired(), 0), onLineage(pausing, dead))
		r, err := newClientOf(changing(), f).Get(t.Context(), 25)
		if err == nil {
			t.Errorf("got the forged round %d", r.Number)
		}
		return
	}
	t.Parallel()
	var output strings.Builder
	player := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	player.Env, player.Stdout, player.Stderr = append(os.Environ(), playing+"=1"), &output, &output
	chaintest.Must(0, player.Start())
	var status syscall.WaitStatus
	chaintest.Must(syscall.Wait4(player.Process.Pid, &status, syscall.WUNTRACED, nil))
	if !status.Stopped() {
		t.Fatalf("it ended without a pause, with status %d", status.ExitStatus())
	}
	time.Sleep(11 * time.Second)
	chaintest.Must(0, player.Process.Signal(syscall.SIGCONT))
	if err := player.Wait(); err != nil {
		t.Errorf("%v: %s", err, &output)
	}
}
