package dial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

const (
	silent  = 1000 * time.Hour
	refuses = time.Duration(-1)
)

var errNoAnswer = &net.DNSError{Err: "i/o timeout", IsTimeout: true}

// A world has name servers and machines. An address that it lacks accepts at once.
type world struct {
	Dialler
	mu       sync.Mutex
	answer   []string
	failure  error
	takes    time.Duration // a look-up
	machines map[string]time.Duration
	lookUps  int
	dialled  []string
	open     int
}

type socket struct {
	net.Conn
	*world
	ip string
}

func (s socket) Close() error {
	s.change(func() { s.open-- })
	return nil
}

func (w *world) change(apply func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	apply()
}

func newWorld(answer ...string) *world {
	w := &world{answer: answer, machines: map[string]time.Duration{}}
	w.LookUp = func(ctx context.Context, host string) (found []net.IPAddr, err error) {
		var takes time.Duration
		w.change(func() {
			w.lookUps, takes, err = w.lookUps+1, w.takes, w.failure
			for _, ip := range w.answer {
				found = append(found, net.IPAddr{IP: net.ParseIP(ip)})
			}
		})
		if host == "hangs.test" {
			takes, err = time.Minute, errNoAnswer
		}
		if time.Sleep(takes); err != nil || ctx.Err() != nil {
			return nil, errors.Join(err, ctx.Err())
		}
		return found, nil
	}
	w.Open = func(ctx context.Context, _, address string) (net.Conn, error) {
		ip, _, _ := net.SplitHostPort(address)
		var takes time.Duration
		w.change(func() { w.dialled, takes = append(w.dialled, ip), w.machines[ip] })
		switch takes {
		case refuses:
			return nil, syscall.ECONNREFUSED
		case silent:
			<-ctx.Done()
			return nil, ctx.Err()
		}
		time.Sleep(takes) // so a loser may open just as it is cancelled
		w.change(func() { w.open++ })
		return socket{world: w, ip: ip}, nil
	}
	return w
}

// dial has 5 s, and tells what it reached or why not, when, and what it tried.
func (w *world) dial(host string) (story string) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	began := time.Now()
	conn, err := w.Dial(ctx, "tcp", host+":1")
	if story = fmt.Sprint(err); err == nil {
		story = conn.(socket).ip
		conn.Close()
	}
	w.change(func() { story, w.dialled = fmt.Sprint(story, " after ", time.Since(began), " ", w.dialled), nil })
	return story
}

func (w *world) want(t *testing.T, story string) {
	t.Helper()
	if got := w.dial("a.test"); !strings.HasSuffix(got, story) {
		t.Errorf("got %q, want %q", got, story)
	}
}

func TestASilentAddressIsRacedAndThenGoesLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld("192.0.2.1", "192.0.2.2")
		w.want(t, "192.0.2.1 after 0s [192.0.2.1]")
		w.change(func() { w.machines["192.0.2.1"] = silent })
		w.want(t, "192.0.2.2 after 300ms [192.0.2.1 192.0.2.2]")
		w.want(t, "192.0.2.2 after 0s [192.0.2.2]")
		w.want(t, "192.0.2.2 after 0s [192.0.2.2]")
		w.change(func() { w.machines = map[string]time.Duration{"192.0.2.2": refuses} })
		w.want(t, "192.0.2.1 after 0s [192.0.2.2 192.0.2.1]")
	})
}

func TestAFamilyThatIsCutOffCostsOneHeadStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld("2001:db8::1", "2001:db8::2", "192.0.2.1")
		w.machines = map[string]time.Duration{"2001:db8::1": silent, "2001:db8::2": silent}
		w.want(t, "192.0.2.1 after 300ms [2001:db8::1 192.0.2.1]")
	})
}

func TestADistantOrDeadPeerGetsNoExtraDials(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld("192.0.2.1", "192.0.2.2")
		w.machines = map[string]time.Duration{"192.0.2.1": 400 * time.Millisecond, "192.0.2.2": 400 * time.Millisecond}
		w.want(t, "192.0.2.1 after 400ms [192.0.2.1 192.0.2.2]") // its distance is not known yet
		w.want(t, "192.0.2.1 after 400ms [192.0.2.1]")
		w.change(func() { w.machines = map[string]time.Duration{"192.0.2.1": refuses, "192.0.2.2": refuses} })
		w.want(t, "connection refused after 0s [192.0.2.1 192.0.2.2]")
	})
}

func TestALookUpOutlivesItsDial(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld("192.0.2.1")
		w.takes = 5010 * time.Millisecond
		w.want(t, "deadline exceeded after 5s []")
		w.want(t, "192.0.2.1 after 10ms [192.0.2.1]")
	})
}

func TestANameKeepsItsAddressesUntilANameServerSaysOtherwise(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld("192.0.2.1")
		w.want(t, "192.0.2.1 after 0s [192.0.2.1]")
		w.change(func() { w.answer, w.takes = []string{"192.0.2.2"}, 50*time.Millisecond })
		w.want(t, "192.0.2.2 after 50ms [192.0.2.2]")
		w.change(func() { w.failure = errNoAnswer })
		w.want(t, "192.0.2.2 after 50ms [192.0.2.2]")
		w.change(func() { w.takes = 10 * time.Second })
		w.want(t, "192.0.2.2 after 300ms [192.0.2.2]")
		w.want(t, "192.0.2.2 after 0s [192.0.2.2]")
		time.Sleep(time.Minute)
		w.change(func() {
			w.answer, w.failure, w.takes, w.machines["192.0.2.2"] = []string{"192.0.2.3"}, nil, time.Second, silent
		})
		w.want(t, "192.0.2.3 after 1.2s [192.0.2.2 192.0.2.3]")
		w.change(func() { w.failure, w.takes = &net.DNSError{Err: "no such host", IsNotFound: true}, 0 })
		w.want(t, "no such host after 0s []")
	})
}

func TestANameThatHangsHasOneLookUpAndDelaysNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld("192.0.2.1")
		for range 100 {
			go w.dial("hangs.test")
		}
		time.Sleep(time.Second)
		w.want(t, "192.0.2.1 after 0s [192.0.2.1]")
		if got := w.dial("192.0.2.9"); got != "192.0.2.9 after 0s [192.0.2.9]" || w.lookUps != 2 {
			t.Errorf("got %q, and there were %d look-ups", got, w.lookUps)
		}
	})
}

func TestAnyGoodAddressIsReachedAndNoSocketIsLeft(t *testing.T) {
	for seed := range uint64(200) {
		bubble.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			all := []string{"192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8::2"}
			w := newWorld(all...)
			for range 5 {
				var isUp bool
				w.change(func() {
					w.takes = time.Duration(random.IntN(600)) * time.Millisecond
					for _, ip := range all {
						w.machines[ip] = []time.Duration{silent, refuses, time.Duration(random.IntN(700)) * time.Millisecond}[random.IntN(3)]
						isUp = isUp || (w.machines[ip] != silent && w.machines[ip] != refuses)
					}
				})
				story := w.dial("a.test")
				reached, _, _ := strings.Cut(story, " ")
				_, tried, _ := strings.Cut(story, "[")
				twice := slices.ContainsFunc(all, func(ip string) bool { return strings.Count(tried, ip) > 1 })
				if time.Sleep(time.Second); slices.Contains(all, reached) != isUp || twice || w.left() != 0 {
					t.Fatalf("seed %d: among %v, got %q, and %d sockets are open", seed, w.machines, story, w.left())
				}
			}
		})
	}
}

func (w *world) left() (open int) {
	w.change(func() { open = w.open })
	return open
}
