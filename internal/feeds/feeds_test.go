package feeds

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"
)

var update = flag.Bool("update", false, "write the transcripts anew")

// A step is one call of [Machine.Step], with what it returned.
type step struct {
	At      Millis   `json:"at"`
	Event   Event    `json:"event"`
	Actions []Action `json:"actions,omitempty"`
	Wake    Millis   `json:"wake"`
}

// A link is what a driver knows of one connection.
type link struct {
	connected, spoke bool
	endless          bool
	next             uint64
	left             int
}

// drive plays a driver whose mirrors do anything that they can, at random. It fails the test if the machine
// asks for something that a driver cannot do, or that would let a round be skipped.
func drive(t *testing.T, config Config, length int, leases bool) (steps []step) {
	random := rand.New(rand.NewPCG(uint64(config.Seed), 0))
	m, links, ports := New(config), map[int]*link{}, map[int]bool{}
	now, next, event := Millis(0), uint64(100), Event{Kind: Want, Round: 100}
	for range length {
		actions, wake := m.Step(now, event)
		steps = append(steps, step{now, event, actions, wake})
		var fetch Action
		for _, a := range actions {
			switch l := links[a.Mirror]; {
			case a.Kind == Dial && l == nil:
				links[a.Mirror] = &link{}
			case a.Kind == Ask && l != nil && l.connected && l.left == 0 && !l.endless && a.From <= next && a.Count > 0:
				*l = link{connected: true, next: a.From, left: a.Count}
			case a.Kind == Close && l != nil:
				delete(links, a.Mirror)
			case a.Kind == Fetch && a.From <= next && a.Count > 0 && a.Count <= mostFetched && (!a.Leased || ports[a.Mirror]):
				fetch = a
			case a.Kind == Lease && ports[a.Mirror]:
			default:
				t.Fatalf("%+v, at %d: cannot do %+v", config, now, a)
			}
		}
		if wake <= now {
			t.Fatalf("%+v, at %d: it asks to be woken at %d", config, now, wake)
		}
		now = min(wake, now+Millis(random.IntN(int(config.Period)/(2+len(links)))))
		mirror, choice := random.IntN(config.Mirrors), random.IntN(100)
		anyMirror := mirror
		for tries := 0; links[mirror] == nil && tries < 4*config.Mirrors; tries++ {
			mirror = random.IntN(config.Mirrors)
		}
		phase := now / (6 * config.Period) % 5
		halted, down := phase == 2, phase == 4
		switch l := links[mirror]; {
		case wake == Never && choice < 30:
			event = Event{Kind: Want, Round: next}
		case choice < 1:
			event = Event{Kind: Want, Round: next * uint64(min(1, random.IntN(4)))}
		case choice < 3:
			event = Event{Kind: Spare, Mirror: anyMirror}
		case ports[anyMirror] && !down && wake != Never && random.IntN(2) == 0:
			kind := []EventKind{Copy, Copy, Copy, Granted}[choice%4]
			event = Event{Kind: kind, Mirror: anyMirror, Round: next + 2 - uint64(random.IntN(8)), Late: choice > 90}
			if event.Round == next {
				next++
			}
		case l == nil || now == wake || (down && choice > 30):
			event = Event{Kind: Tick}
		case choice < 6 || down:
			event = Event{Kind: Failed, Mirror: mirror}
		case !l.connected:
			l.connected, event = true, Event{Kind: Connected, Mirror: mirror}
		case l.left == 0:
			event = Event{Kind: Tick}
		case !l.spoke:
			l.spoke, event = true, Event{Kind: Spoke, Mirror: mirror, Leases: leases && choice > 20}
			if event.Endless = l.left > 1 && choice%2 == 0; event.Endless {
				l.endless, l.left = true, math.MaxInt
			}
			ports[mirror] = ports[mirror] || event.Leases
		case (halted && l.next == next) || choice < 25:
			l.left, event = l.left-1, Event{Kind: Repeat, Mirror: mirror}
		default:
			event = Event{Kind: Round, Mirror: mirror, Round: l.next}
			l.next, l.left, next = l.next+1, l.left-1, max(next, l.next+1)
		}
		if fetch.Count > 0 && event.Kind != Round && event.Kind != Repeat && event.Kind != Connected && event.Kind != Spoke {
			event = Event{Kind: Fetched, Mirror: fetch.Mirror, Round: fetch.From + uint64(random.IntN(fetch.Count))}
			next = max(next, event.Round+1)
		}
	}
	return steps
}

func TestADriverCanDoAllThatItIsTold(t *testing.T) {
	for seed := range uint32(300) {
		config := Config{Mirrors: 1 + int(seed%7), Period: 250 << (seed % 5), Seed: seed, Pinned: seed%2 == 0}
		drive(t, config, 2000, seed%3 == 0)
	}
}

func TestTheTranscriptsAreCurrent(t *testing.T) {
	const path = "../../docs/vectors/clients/feeds.json"
	var transcripts [][]byte
	for _, config := range []Config{
		{Mirrors: 1, Period: 2000, Seed: 1},
		{Mirrors: 4, Period: 2000, Seed: 2},
		{Mirrors: 8, Period: 2000, Seed: 0xffffffff},
		{Mirrors: 5, Period: 2000, Seed: 4, Pinned: true},
		{Mirrors: 3, Period: 30_000, Seed: 5},
		{Mirrors: 2, Period: 250, Seed: 6, Pinned: true},
		{Mirrors: 20, Period: 1001, Seed: 7},
	} {
		var lines [][]byte
		for _, s := range drive(t, config, 600, false) {
			line, _ := json.Marshal(s) // plain structs cannot fail
			lines = append(lines, line)
		}
		head, _ := json.Marshal(config)
		steps := bytes.Join(lines, []byte(",\n"))
		transcripts = append(transcripts, fmt.Appendf(nil, "{\"config\":%s,\"steps\":[\n%s\n]}", head, steps))
	}
	want := fmt.Appendf(nil, "[\n%s\n]\n", bytes.Join(transcripts, []byte(",\n")))
	if *update {
		if err := os.WriteFile(path, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s is not what the machine does (%v); if that is meant, run this test with -update", path, err)
	}
}
