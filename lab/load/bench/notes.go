package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// The kinds of server.
const (
	member = "member"
	mirror = "mirror"
	relay  = "relay"
)

// A server is what one member, mirror or relay has noted of the window's rounds, in all its lives.
type server struct {
	Name, Kind string
	URL        string // by which its mirrors or relays know it
	Host       string
	Cores      int // that the servers of its host may use
	Notes      map[uint64]note
	Struck     map[uint64]bool // the rounds in which a spell had it dead or frozen, and for which it does not count
}

type note struct {
	phases.Note
	Started Millis // when the process began to take notes, from the round's due time
	Threads int
}

// lag returns when a phase was reached, which is never if there is no such note.
func (n note) lag(p phases.Phase) Millis {
	if mark, reached := n.Phases[p.String()]; reached {
		return Millis(mark.Lag)
	}
	return never
}

// cpu returns what the process used in a phase, and in any just before it for which that was not read.
func (n note) cpu(p phases.Phase) Millis {
	for before := p - 1; before >= 0; before-- {
		if used := n.Phases[before.String()].CPU; used > 0 {
			return Millis(max(0, n.Phases[p.String()].CPU-used))
		}
	}
	return 0
}

// collectNotes fetches the servers' notes between two rounds: before each fault, since a server that is killed
// loses them, and before they are too old to be kept. The function that it returns does so a last time.
func (b *bench) collectNotes(ctx context.Context) (finish func(context.Context)) {
	processes := slices.Concat(b.up, b.mirrors)
	_, cores, _ := b.groups()
	for _, p := range processes {
		s := &server{Name: p.Name, Kind: mirror, URL: p.URL, Host: b.Host, Cores: len(cores), Notes: map[uint64]note{}}
		if slices.Contains(b.up, p) {
			s.Kind, s.URL = member, p.ReservedURL()
		} else if b.Relays > 0 && slices.Contains(b.front(), p) {
			s.Kind = relay
		}
		b.servers = append(b.servers, s)
	}
	fetch := func(ctx context.Context) {
		var all sync.WaitGroup
		for i, p := range processes {
			all.Go(func() { b.fetchNotes(ctx, p, b.servers[i]) })
		}
		all.Wait()
	}
	var meanwhile sync.WaitGroup
	meanwhile.Go(func() {
		for round := b.first + 1; round <= b.last; round++ {
			struck := slices.ContainsFunc(b.steps, func(s *step) bool { return s.first == round })
			needed := struck || b.spellAt(round).First == round || (round-b.first)%(phases.Kept/2) == 0
			if needed && delay.Sleep(ctx, time.Until(b.chain.Due(round))-b.chain.Period()/2) {
				fetch(ctx)
			}
		}
	})
	return func(ctx context.Context) {
		meanwhile.Wait()
		fetch(ctx)
	}
}

// fetchNotes adds to s what it lacks. A server that does not answer shows in the table, as one without notes.
func (b *bench) fetchNotes(ctx context.Context, p *devnet.Process, s *server) {
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	url := fmt.Sprint(strings.TrimSuffix(p.MetricsURL, "/metrics"), phases.Path, "?from=", b.first)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil) // the devnet made the URL
	response, err := direct.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	var report phases.Report
	if json.NewDecoder(response.Body).Decode(&report) != nil {
		return
	}
	for _, n := range report.Rounds {
		if _, known := s.Notes[n.Round]; !known && n.Round <= b.last {
			s.Notes[n.Round] = note{n, millis(report.Started.Sub(b.chain.Due(n.Round))), report.Threads}
		}
	}
}

// direct ignores proxies.
var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
