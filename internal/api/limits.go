package api

import (
	"bytes"
	"log/slog"
	"runtime"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/sys/host"
)

// Limits bound what readers can cost.
type Limits struct {
	httpd.Limits
	Workers      int // large documents rendered at once, and as many transcripts
	Searches     int // look-ups of old draws that may wait for their one worker
	CachedRounds int // old rounds kept rendered; it sizes the cache of recent ones too
}

// MirrorLimits suit a process that does nothing but serve.
func MirrorLimits() Limits {
	return Limits{
		Limits: httpd.Limits{
			Connections: 38000, LargeBytes: 64 << 20, IdleBytes: 16 << 20, UnsentBytes: 128 << 20,
			ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 10 * time.Minute,
			IdleWhenFull: 3 * time.Second, // over a period, so that a client which reads every round is safe
		},
		Workers: max(1, runtime.GOMAXPROCS(0)/4), Searches: 1024,
		CachedRounds: 32749, // a prime, so that the rounds of hourly or daily draws do not meet in a few slots
	}
}

// MemberLimits keep the public to a small part of one core.
func MemberLimits() Limits {
	return Limits{
		Limits: httpd.Limits{
			Connections: 256, PerAddress: 128, Rate: 1000, LargeBytes: 16 << 20, IdleBytes: 64 << 10,
			ReadTimeout: 5 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		},
		Workers: 1, Searches: 16, CachedRounds: 32,
	}
}

var reservedLimits = Limits{
	Limits: httpd.Limits{
		Connections: 256, LargeBytes: 16 << 20,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 10 * time.Minute,
	},
	Workers: 1, Searches: 16,
}

// spareFiles are left for the store, peers and upstreams, and for [httpd.ExtraFiles].
const spareFiles = 1500

// Files returns how many open files a process needs to reach these limits.
func (l Limits) Files() int { return l.Connections + spareFiles }

// fitFileLimit returns how many of the wanted connections this process can hold.
func fitFileLimit(wanted int, log *slog.Logger) int {
	files := host.FileLimit()
	fit := max(files-spareFiles, files/4)
	if fit >= wanted {
		return wanted
	}
	log.Warn("the limit on open files is too low; raise it (ulimit -n, or LimitNOFILE) to serve more readers",
		"limit", files, "needed", wanted+spareFiles, "connections", fit)
	return fit
}

// queues are one endpoint's, by cost class. costNone has none.
type queues [costClasses]*httpd.Queue

func newQueues(l Limits) *queues {
	return &queues{
		costRecord:     httpd.NewQueue(max(32, 8*l.Workers), 4096), // so that a lone core keeps the disk busy
		costTranscript: httpd.NewQueue(l.Workers, 1024),
		costDraw:       httpd.NewQueue(1, 1024),
		costSearch:     httpd.NewSlowQueue(l.Searches, registry.Window), // its work is counted in blocks
		costBulk:       httpd.NewQueue(l.Workers, 1024),
	}
}

// vital picks what a mirror needs to keep up: a few openings, one seal, the newest round and the newest handovers.
// A mirror asks for those well ahead of time, so it loses nothing if its request is held back a little.
func (s *server) vital(path, rawQuery []byte) time.Duration {
	path = bytes.TrimPrefix(path, s.chainPath)
	if name, ok := bytes.CutPrefix(path, []byte("/v1/history/")); ok {
		want, err := parseWant(name)
		most := map[history.Part]uint64{history.Openings: FewOpenings, history.Seals: 1}[want.Part]
		if err == nil && want.End-want.First <= most {
			return httpd.RefusalWait
		}
	} else if string(path) == "/v1/rounds/latest" {
		return httpd.RefusalWait
	} else if string(path) == "/v1/lineage" {
		q, err := parseQuery(rawQuery, fromParameter|changesParameter)
		if err == nil && (q.changes || max(1, q.from)+1 >= s.Chain.Newest().Number) {
			return 8 * httpd.RefusalWait // since even two handovers may be that much larger
		}
	}
	return 0
}
