//go:build unix

package client_test

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// playsItself runs a test again in another process, since no fake clock can stop one. It reports whether this is that
// process, which must stop itself once. It goes on after the pause.
func playsItself(t *testing.T, pause time.Duration) bool {
	const playing = "TALLYGLASS_TEST_PAUSES"
	if os.Getenv(playing) != "" {
		return true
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
	time.Sleep(pause)
	chaintest.Must(0, player.Process.Signal(syscall.SIGCONT))
	if err := player.Wait(); err != nil {
		t.Errorf("%v: %s", err, &output)
	}
	return false
}

// The process stops when the honest server is asked. The pause is longer than every limit that a comparison has.
func TestAPauseOfTheClientIsNoSilenceOfAnHonestServer(t *testing.T) {
	if playsItself(t, 11*time.Second) {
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
	}
}

func TestAPauseInAHandshakeIsNoSilenceOfAServer(t *testing.T) {
	if playsItself(t, 6*time.Second) {
		pauseInAHandshake(t, nil)
	}
}

func TestAHandshakeThatAServerGaveUpDuringAPauseIsMadeAgain(t *testing.T) {
	if playsItself(t, 2*time.Second) {
		pauseInAHandshake(t, errors.New("the client took too long"))
	}
}

// pauseInAHandshake stops the process in a read's handshake with the one server that has the round.
// That handshake then ends with an error, if one is given. The other server denies the round.
func pauseInAHandshake(t *testing.T, ending error) {
	var stopped atomic.Bool
	pausing := func(s *httptest.Server) {
		s.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if stopped.Swap(true) {
				return nil, nil
			}
			syscall.Kill(os.Getpid(), syscall.SIGSTOP)
			for range 5 {
				time.Sleep(2 * time.Millisecond)
			}
			return nil, ending
		}
	}
	r, err := mirrors{startMirror(t, stuckAt(0)), startMirror(t, honest, pausing)}.client().Get(t.Context(), 1)
	wantRound(t, 1, r, err)
}
