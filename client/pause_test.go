//go:build unix

package client_test

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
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

	"tallyglass.example/tallyglass/client"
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

// The pause is longer than a stream may be silent. Each stream that was given up would cost a handshake.
func TestAPauseOfTheClientCostsItNoStream(t *testing.T) {
	if playsItself(t, 4*time.Second) {
		var head atomic.Uint64
		var failure atomic.Pointer[client.ServerError]
		f := newFleet(upTo(head.Load), upTo(head.Load))
		c := f.client(client.WithReport(failure.Store), client.WithClock(func() time.Time { return network().Due(1) }))
		go func() {
			for f.requests(0) == 0 || f.requests(1) == 0 {
				time.Sleep(step)
			}
			syscall.Kill(os.Getpid(), syscall.SIGSTOP)
			for range 5 {
				time.Sleep(2 * time.Millisecond)
			}
			head.Store(1)
		}()
		r, err := c.Wait(t.Context(), 1)
		if wantRound(t, 1, r, err); failure.Load() != nil {
			t.Errorf("a stream was given up: %v", failure.Load())
		}
	}
}

// Fifty goroutines share the client's one core, so each turn at it takes half a second or more. Its timers
// still run on time. The first server answers after four turns, which is as soon as a real one could be heard.
func TestAClientThatIsShortOfCoresAsksNoMoreServers(t *testing.T) {
	// The test's servers make their chain at their first answer, which would be a real silence.
	chaintest.Must(client.AfterFirstComparison(newFleet(honest).client()).Get(t.Context(), 1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	defer done.Store(true)
	crowded := func(r *http.Request) (*http.Response, error) {
		for range 50 {
			go func() {
				for !done.Load() {
				}
			}()
		}
		for range 4 {
			runtime.Gosched()
		}
		done.Store(true)
		return honest(r)
	}
	f := newFleet(append([]server{crowded}, slices.Repeat([]server{silent}, 7)...)...)
	r, err := client.AfterFirstComparison(f.client()).Get(t.Context(), 1)
	if wantRound(t, 1, r, err); f.requests(2) > 0 { // the second may be asked, if the check of the answer is slow
		t.Error("a third server was asked")
	}
}
