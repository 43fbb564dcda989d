package keeper

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
	"tallyglass.example/tallyglass/lab/load/parked"
)

// These tests have a real mirror, keeper, kernel and clients, in network namespaces of their own.

func TestMain(m *testing.M) {
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	switch a := os.Args[1:]; os.Getenv("KEEPER_TEST_ROLE") {
	case "mirror":
		c := mirror.Config{Dir: a[0], Keeper: a[1], Pinned: "http://" + parked.OriginAddress, Log: apitest.Quiet}
		c.Upstreams, c.TLS = []*upstream.Server{apitest.Upstream(c.Pinned)}, chaintest.Must(httpd.LoadTLS(a[2], a[2], c.Log))
		c.Listener = chaintest.Must(net.Listen("tcp", ":443"))
		chaintest.Must(0, c.Hash.UnmarshalText([]byte(a[3])))
		chaintest.Must(0, mirror.Run(ctx, c))
	case "keeper":
		registry, fate := prometheus.NewRegistry(), &fated{}
		fmt.Sscan(a[3], &fate.step, &fate.victim)
		go api.ServeMetrics(context.Background(), chaintest.Must(net.Listen("tcp", parked.KeeperMetrics)), registry, http.NewServeMux())
		c := Config{Device: a[0], Socket: a[1], Mbit: 1000, Places: 1024, Log: slog.New(slog.DiscardHandler), Registry: registry}
		socketOf := func(fd int) socket {
			if peer, _ := unix.Getpeername(fd); addressOf(peer).Addr().String() != "10.0.0.9" {
				return descriptor(fd)
			}
			fate.descriptor = descriptor(fd)
			return fate
		}
		chaintest.Must(0, run(ctx, c, socketOf, map[string]hook{"XDP": hookXDP, "tc": hookTC}[a[2]]))
	default:
		m.Run()
	}
}

// A fated socket kills a process at one step of the first hand-off from 10.0.0.9. With no victim, the keeper stalls there.
type fated struct {
	descriptor
	step, victim int
}

const steps = 6

func (f *fated) reach() {
	if f.step--; f.step != 0 {
		return
	}
	fmt.Println("reached")
	if f.victim == 0 {
		time.Sleep(2500 * time.Millisecond)
		for _, err := f.quiet(); err == nil; _, err = f.quiet() { // until the mirror has lost patience
			time.Sleep(10 * time.Millisecond)
		}
		return
	} else if f.victim < 0 {
		f.victim = os.Getpid()
	}
	syscall.Kill(f.victim, syscall.SIGKILL)
	time.Sleep(50 * time.Millisecond)
}

func (f *fated) state() (tcpState, error)         { f.reach(); return f.descriptor.state() }
func (f *fated) freeze() error                    { f.reach(); return f.descriptor.freeze() }
func (f *fated) numbers() (uint32, uint32, error) { f.reach(); return f.descriptor.numbers() }
func (f *fated) forget() error                    { f.reach(); defer f.reach(); return f.descriptor.forget() }

type rig struct {
	*parked.Stage
	t              *testing.T
	book           parked.Book
	mirror, keeper *exec.Cmd
	said           *bufio.Reader // by the keeper
}

func newRig(t *testing.T) *rig {
	needRoot(t)
	t.Parallel()
	p := spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: 250, RoundsPerEpoch: 2, EpochsPerBlock: 4, LookaheadMS: 6000}
	if testing.Short() { // as under the race detector, where a round costs the beacon 60 ms, and it must get on time
		p.PeriodMS, p.LookaheadMS = 3*p.PeriodMS, 3*p.LookaheadMS
	}
	dir := chaintest.Must(os.MkdirTemp("", "keeper")) // a socket's path must be short
	r := &rig{Stage: chaintest.Must(parked.NewStage(dir, chaintest.New(1, 4, p), 2)), t: t}
	stop := r.watchWire()
	t.Cleanup(func() {
		end(r.mirror, os.Kill)
		end(r.keeper, os.Kill)
		stop()
		if err := r.Check(r.book.Texts()); err != nil {
			t.Error(err)
		}
		r.Close()
		os.RemoveAll(dir)
	})
	r.startMirror("mirror")
	return r
}

// watchWire fails the test if two frames ever put different bytes at one place of a connection. A record that takes
// a used nonce at a later place does not open, which fails it too.
func (r *rig) watchWire() (stop func()) {
	var wire *os.File
	chaintest.Must(0, r.Far.Do(func() error {
		const all = unix.ETH_P_ALL << 8
		fd := chaintest.Must(unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, all))
		wire = os.NewFile(uintptr(fd), "wire")
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20)
	}))
	seen := map[[2]uint32]byte{}
	var watching sync.WaitGroup
	watching.Go(func() {
		for packet := make([]byte, 1<<16); ; {
			n, err := wire.Read(packet)
			start := map[byte]int{4: 20, 6: 40}[packet[0]>>4]
			if err != nil {
				return
			} else if segment := packet[min(n, start):n]; start > 0 && len(segment) > 20 && order.Uint16(segment) == 443 {
				for i, b := range segment[segment[12]>>2:] {
					place := [2]uint32{uint32(order.Uint16(segment[2:])), order.Uint32(segment[4:]) + uint32(i)}
					if first, again := seen[place]; again && first != b {
						r.t.Errorf("port %d got two texts at %d", place[0], place[1])
						return
					}
					seen[place] = b
				}
			}
		}
	})
	return func() {
		wire.Close()
		if watching.Wait(); len(seen) == 0 {
			r.t.Error("the wire was not watched")
		}
	}
}

func end(cmd *exec.Cmd, signal os.Signal) {
	if cmd != nil {
		cmd.Process.Signal(signal)
		cmd.Wait()
	}
}

func command(role string, args ...string) *exec.Cmd {
	cmd := exec.Command(chaintest.Must(os.Executable()), args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "KEEPER_TEST_ROLE="+role, "GORACE=atexit_sleep_ms=0"), os.Stderr
	return cmd
}

func (r *rig) startMirror(folder string) {
	r.mirror = command("mirror", r.Dir+"/"+folder, r.Socket, r.Identity, r.Chain.Hash().String())
	chaintest.Must(0, r.Near.Start(r.mirror))
}

func (r *rig) startKeeper(h hook, fate string) {
	r.keeper = command("keeper", r.Near.Device, r.Socket, h.name, fate)
	r.said = bufio.NewReader(chaintest.Must(r.keeper.StdoutPipe()))
	chaintest.Must(0, r.Near.Start(r.keeper))
}

func (r *rig) awaitParked(count int) {
	r.t.Helper()
	apitest.Eventually(r.t, fmt.Sprint(count, " are parked"), func() bool {
		figures := r.Figures()
		return figures["mirrors"] == 1 && figures["streams"] == float64(count)
	})
}

type reader struct {
	io.Closer
	round atomic.Uint64
	ended atomic.Pointer[error]
}

// read returns once a stream has its first round, or has ended. In the second case it returns false.
func (r *rig) read(source io.Closer, read func(*parked.Reader) error) (*reader, bool) {
	c, done := &reader{Closer: source}, make(chan struct{})
	go func() {
		defer close(done)
		err := read(&parked.Reader{Book: &r.book, OnEvent: func(round uint64, _ bool) { c.round.Store(max(round, c.round.Load())) }})
		if c.ended.Store(&err); parked.IsWrong(err) {
			r.t.Error(err)
		}
	}()
	r.t.Cleanup(func() { source.Close(); <-done })
	apitest.Eventually(r.t, "a stream begins", func() bool { return c.round.Load() > 0 || c.ended.Load() != nil })
	return c, c.round.Load() > 0
}

// dial tries until the mirror serves.
func (r *rig) dial(from net.Addr, server string, change func(*tls.Config)) (c *reader) {
	config := chaintest.Must(parked.Trusting(r.Identity))
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1) // so that tickets take record numbers
	change(config)
	apitest.Eventually(r.t, "the mirror serves", func() (ok bool) {
		var conn net.Conn
		if r.Far.Do(func() (err error) {
			conn, err = (&net.Dialer{LocalAddr: from}).Dial("tcp", net.JoinHostPort(server, "443"))
			return err
		}) == nil {
			c, ok = r.read(conn, func(in *parked.Reader) error { return in.Follow(tls.Client(conn, config), 0) })
		}
		return ok
	})
	return c
}

func (r *rig) follow() *reader {
	return r.dial(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, parked.Server4, func(*tls.Config) {})
}

// awaitRounds returns once all have some further rounds, with none left out.
func (r *rig) awaitRounds(count uint64, readers ...*reader) {
	r.t.Helper()
	last := r.Chain.RoundAt(time.Now()) + count
	for i, c := range readers {
		apitest.Eventually(r.t, fmt.Sprint("client ", i, " has round ", last), func() bool {
			if err := c.ended.Load(); err != nil {
				r.t.Fatalf("the stream of client %d has ended: %v", i, *err)
			}
			return c.round.Load() >= last
		})
	}
}

func TestRealClientsReadEveryByteThroughLossAndRestarts(t *testing.T) {
	for _, h := range []hook{hookXDP, hookTC} {
		t.Run(h.name, func(t *testing.T) {
			r := newRig(t)
			readers := []*reader{r.follow()} // which is parked only later
			r.startKeeper(h, "")
			for range 20 {
				readers = append(readers, r.follow())
			}
			readers = append(readers, r.dial(&net.TCPAddr{IP: net.ParseIP(parked.Client6)}, parked.Server6, func(*tls.Config) {}))
			url := "https://" + parked.Server4 + "/v1/stream?seals=true"
			curl := []string{"curl", "-sN", "--noproxy", "*", "--interface", "10.0.0.2", "--cacert", r.Identity, url}
			node := `require("https").get(process.argv[1], {localAddress: "10.0.0.3"}, r => r.pipe(process.stdout))`
			for _, argv := range [][]string{curl, append(curl, "--tls13-ciphers", "TLS_CHACHA20_POLY1305_SHA256"), {"node", "-e", node, url}} {
				cmd := exec.Command(argv[0], argv[1:]...)
				cmd.Env = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+r.Identity)
				out := chaintest.Must(cmd.StdoutPipe())
				if err := r.Far.Start(cmd); err != nil {
					t.Log(err)
					continue
				}
				t.Cleanup(func() { end(cmd, os.Kill) })
				c, _ := r.read(out, func(in *parked.Reader) error { return in.Read(bufio.NewReader(out)) })
				readers = append(readers, c)
			}
			chaintest.Must(0, r.Far.Shell("echo 0 >/proc/sys/net/ipv4/tcp_timestamps")) // as on Windows
			readers = append(readers, r.follow())
			inKernel := []*reader{
				r.dial(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, parked.Server4, func(c *tls.Config) { c.MaxVersion = tls.VersionTLS12 }),
				r.dial(nil, parked.Server4, func(*tls.Config) {}), // from the local network
			}
			r.awaitParked(len(readers))
			r.awaitRounds(2, inKernel...)

			mend := chaintest.Must(r.Lose(0.01))
			for i, stop := range []os.Signal{os.Kill, syscall.SIGTERM, os.Kill} {
				end(r.mirror, stop)
				time.Sleep(2 * r.Chain.Period())
				r.startMirror([]string{"mirror", "mirror", "empty"}[i])
				r.awaitRounds(8, readers...)
			}
			apitest.Eventually(t, "a frame is repaired", func() bool { return r.Figures()["repairs_total"] > 0 })
			mend()
			readers[0].Close()
			r.awaitParked(len(readers) - 1)
			end(r.keeper, syscall.SIGTERM)
			for _, c := range readers {
				apitest.Eventually(t, "a drained client knows it", func() bool { return c.ended.Load() != nil })
			}
			r.awaitRounds(2, r.follow())
		})
	}
}

func TestNoNonceSealsTwoTextsWhereverAHandOffIsCutShort(t *testing.T) {
	for _, victim := range []string{"keeper", "mirror", "stall"} {
		t.Run(victim, func(t *testing.T) {
			r := newRig(t)
			for step := 1; step <= steps; step++ {
				pid := map[string]int{"keeper": -1, "mirror": r.mirror.Process.Pid}[victim]
				r.startKeeper(hookXDP, fmt.Sprint(step, " ", pid))
				other := r.follow()
				r.awaitParked(1)
				c := r.dial(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 9)}, parked.Server4, func(*tls.Config) {})
				if line, _ := r.said.ReadString('\n'); line != "reached\n" {
					t.Fatalf("step %d was not reached", step)
				}
				switch {
				case victim == "mirror": // the keeper has the socket, and needs nothing more
					r.mirror.Wait()
					r.startMirror("mirror")
					r.awaitRounds(2, c)
				case victim == "stall" && step == steps: // the mirror has given it up, and the keeper goes on with it
					r.awaitRounds(12, c)
				case step < steps: // the mirror does not know, and so writes nothing more
					apitest.Eventually(t, "the stream ends", func() bool { return c.ended.Load() != nil })
				}
				if victim == "keeper" {
					r.keeper.Wait()
					r.startKeeper(hookXDP, "")
					other = r.follow()
				}
				r.awaitRounds(2, other)
				c.Close()
				other.Close()
				end(r.keeper, syscall.SIGTERM)
			}
		})
	}
}

func TestAConnectionFromAVanishedClientsPortGetsThrough(t *testing.T) {
	r := newRig(t)
	r.startKeeper(hookXDP, "")
	r.awaitParked(0)
	vanished := r.follow()
	r.awaitParked(1)
	conn := vanished.Closer.(*net.TCPConn)
	chaintest.Must(conn.SyscallConn()).Control(func(fd uintptr) { chaintest.Must(0, descriptor(fd).freeze()) })
	conn.Close()
	r.awaitRounds(4, r.dial(conn.LocalAddr(), parked.Server4, func(*tls.Config) {}))
	r.awaitParked(1)
}

// A held connection reads nothing while it is locked.
type held struct {
	net.Conn
	sync.Mutex
}

func (h *held) Read(b []byte) (int, error) {
	h.Lock()
	defer h.Unlock()
	return h.Conn.Read(b)
}

func TestAClientThatStopsReadingHoldsUpNobodyAndCatchesUp(t *testing.T) {
	r := newRig(t)
	r.startKeeper(hookXDP, "")
	other, conn := r.follow(), new(held)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 0, 0, 2)}, Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 2048) })
	}}
	chaintest.Must(0, r.Far.Do(func() (err error) { conn.Conn, err = dialer.Dial("tcp", parked.Server4+":443"); return err }))
	secure := tls.Client(conn, chaintest.Must(parked.Trusting(r.Identity)))
	slow, _ := r.read(conn, func(in *parked.Reader) error { return in.Follow(secure, 0) })
	r.awaitParked(2)
	conn.Lock()
	resume := sync.OnceFunc(conn.Unlock)
	defer resume()
	before := r.Figures()["repairs_total"]
	apitest.Eventually(t, "its window is probed", func() bool { return r.Figures()["repairs_total"] >= before+3 })
	r.awaitRounds(2, other)
	resume()
	r.awaitRounds(2, slow, other)
}
