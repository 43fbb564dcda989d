package api

import (
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/machine"
)

// Limits bound what readers can cost.
type Limits struct {
	Connections int // open at once
	PerAddress  int // of those, from one IPv4 address or IPv6 /64; 0 for no limit
	// Rate is requests a second, from everybody together; 0 for no limit. A large
	// answer counts as many, and new connections get a quarter of it.
	Rate         int
	Workers      int // large documents rendered at once, and as many transcripts
	LargeBytes   int // of large documents on their way to readers; transcripts may take it to double
	CachedRounds int // old rounds kept rendered; it sizes the other caches too

	ReadTimeout  time.Duration // for a request to arrive, from its first byte
	WriteTimeout time.Duration // for an answer to be taken
	SlowAfter    time.Duration // for a large one, while others need its share of LargeBytes
	// GoneAfter is how often a held request looks whether its client has hung up.
	// A mirror's is longer than the usual period, so its crowd never has to look.
	GoneAfter time.Duration
}

// MirrorLimits suit a process that does nothing but serve.
func MirrorLimits() Limits {
	return Limits{
		Connections: 18000, Workers: max(1, runtime.GOMAXPROCS(0)/4), LargeBytes: 64 << 20, CachedRounds: 8192,
		SlowAfter: 2 * time.Second, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, GoneAfter: 3 * time.Second,
	}
}

// MemberLimits keep the public to a small part of one core.
func MemberLimits() Limits {
	return Limits{
		Connections: 256, PerAddress: 128, Rate: 1000, Workers: 1, LargeBytes: 16 << 20, CachedRounds: 32,
		SlowAfter: 2 * time.Second, ReadTimeout: 5 * time.Second, WriteTimeout: 10 * time.Second, GoneAfter: time.Second,
	}
}

var reservedLimits = Limits{
	Connections: 256, Workers: 1, LargeBytes: 16 << 20,
	SlowAfter: 2 * time.Second, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, GoneAfter: 3 * time.Second,
}

const (
	idleTimeout = 2 * time.Minute
	// spareFiles are left for the store, peers and upstreams.
	spareFiles = 1500
	// bytesPerToken is how much of a large answer counts as one request.
	bytesPerToken = 8 << 10
	// penalty delays a refusal, so that a connection which ignores Retry-After
	// still costs only a few requests a second.
	penalty = 250 * time.Millisecond
)

// Files returns how many open files a process needs to reach these limits.
func (l Limits) Files() int { return l.Connections + spareFiles }

// fitFileLimit returns how many of the wanted connections this process can hold.
func fitFileLimit(wanted int, log *slog.Logger) int {
	files := machine.FileLimit()
	fit := max(files-spareFiles, files/4)
	if fit >= wanted {
		return wanted
	}
	log.Warn("the limit on open files is too low; raise it (ulimit -n, or LimitNOFILE) to serve more readers",
		"limit", files, "needed", wanted+spareFiles, "connections", fit)
	return fit
}

// A door is one way in, with its own budgets.
type door struct {
	*server
	limits   Limits
	roster   roster
	rate     *rate.Limiter // nil for no limit
	disk     *queue        // for old rounds
	large    *queue
	proofs   *queue // for transcripts
	outgoing outgoing
}

func (s *server) newDoor(l Limits) *door {
	d := &door{server: s, limits: l, disk: newQueue(8*l.Workers, 4096), large: newQueue(l.Workers, 1024), proofs: newQueue(l.Workers, 1024)}
	d.roster.open, d.roster.byAddress = map[net.Conn]struct{}{}, map[netip.Prefix]int{}
	if l.Rate > 0 {
		d.rate = rate.NewLimiter(rate.Limit(l.Rate), 2*l.Rate)
	}
	return d
}

// charge counts a large answer against the rate, going into debt if need be.
func (d *door) charge(bytes int) {
	if d.rate != nil {
		d.rate.ReserveN(time.Now(), min(bytes/bytesPerToken, d.rate.Burst()))
	}
}

// outgoing is the large answers on their way to readers, oldest first.
type outgoing struct {
	mu      sync.Mutex
	answers []largeAnswer
	bytes   int
}

type largeAnswer struct {
	conn  net.Conn
	bytes int
	since time.Time
}

func (o *outgoing) add(c net.Conn, bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.answers, o.bytes = append(o.answers, largeAnswer{c, bytes, time.Now()}), o.bytes+bytes
}

func (o *outgoing) remove(c net.Conn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.IndexFunc(o.answers, func(a largeAnswer) bool { return a.conn == c }); i >= 0 {
		o.bytes -= o.answers[i].bytes
		o.answers = slices.Delete(o.answers, i, i+1)
	}
}

// makeRoom reports whether another answer fits the budget. It cuts off the
// slowest readers if need be, or a few that never read would hold it all.
func (o *outgoing) makeRoom(budget int, slowAfter time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.bytes >= budget && len(o.answers) > 0 && time.Since(o.answers[0].since) > slowAfter {
		go o.answers[0].conn.Close() // closing TLS may block
		o.bytes -= o.answers[0].bytes
		o.answers = slices.Delete(o.answers, 0, 1)
	}
	return o.bytes < budget
}

// A queue runs a few jobs at once, and lets a bounded number wait a bounded time.
type queue struct {
	running chan struct{}
	waiting atomic.Int64
	room    int64
}

const queuePatience = 2 * time.Second

func newQueue(workers int, room int64) *queue {
	return &queue{running: make(chan struct{}, workers), room: room}
}

func (q *queue) run(job func() error) error {
	select {
	case q.running <- struct{}{}:
	default:
		if !q.wait() {
			return errBusy
		}
	}
	defer func() { <-q.running }()
	return job()
}

func (q *queue) wait() bool {
	defer q.waiting.Add(-1)
	if q.waiting.Add(1) > q.room {
		return false
	}
	timer := time.NewTimer(queuePatience)
	defer timer.Stop()
	select {
	case q.running <- struct{}{}:
		return true
	case <-timer.C:
		return false
	}
}
