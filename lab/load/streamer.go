package load

import (
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"tallyglass.example/tallyglass/internal/follow"
	"tallyglass.example/tallyglass/lab/load/eventloop"
)

// A streamer is one of the crowd that acts as the shipped clients do. It runs their own rules, a
// [follow.Machine], and so keeps a stream from every server. Before each request it fetches the seals that it will need.
type streamer struct {
	*worker
	tls     *tls.Config
	timer   *eventloop.Timer
	machine *follow.Machine
	born    time.Time // the zero of the machine's clock
	feeds   []*feed   // by server, and nil where it has no connection

	next   uint64
	sealed uint64 // the newest height whose seal it has asked for
}

func (w *worker) addStreamer(next uint64, connect time.Time) {
	config := follow.Config{Mirrors: len(w.servers), Period: follow.Millis(w.chain.PeriodMS), Seed: rand.Uint32()}
	s := &streamer{worker: w, tls: newTLS(len(w.servers)), machine: follow.New(config),
		feeds: make([]*feed, len(w.servers)), next: next}
	s.timer = w.loop.NewTimer(func() { s.step(follow.Event{Kind: follow.Tick}) })
	w.at(connect, func() {
		s.born = time.Now()
		s.step(follow.Event{Kind: follow.Want, Round: next})
	})
}

// step tells the machine of an event, and does what it answers.
func (s *streamer) step(event follow.Event) {
	actions, wake := s.machine.Step(follow.Millis(time.Since(s.born).Milliseconds()), event)
	for _, action := range actions {
		switch f := s.feeds[action.Mirror]; action.Kind {
		case follow.Dial:
			f = &feed{streamer: s, mirror: action.Mirror}
			f.conn, s.feeds[action.Mirror] = s.dial(s.servers[action.Mirror], s.tls, f), f
		case follow.Ask:
			f.request, f.owed = action, true
			s.loop.Defer(f.ask) // real clients have machines of their own, so one's request must not delay another's round
		case follow.Close:
			s.countInWindow(moved)
			f.conn.close()
			s.feeds[action.Mirror] = nil
		}
	}
	s.timer.Set(s.born.Add(time.Duration(min(wake, 1<<40)) * time.Millisecond))
}

// A feed is a streamer's connection to one server.
type feed struct {
	*streamer
	mirror  int
	conn    *conn
	request follow.Action // the newest stream that the machine has asked for
	owed    bool          // and that has yet to be sent
	height  uint64        // of the seal that it last asked for
	round   uint64        // that the stream must give next
}

func (f *feed) tell(kind follow.EventKind) { f.step(follow.Event{Kind: kind, Mirror: f.mirror}) }

// ask sends the request for the next stream, or for a seal before it, once the connection is free.
func (f *feed) ask() {
	r, c := f.request, f.conn
	if !f.owed || !c.open() || c.asked {
		return
	}
	heightOf := func(round uint64) uint64 { return f.chain.HeightOf(f.chain.EpochOf(round)) }
	if height := max(f.sealed+1, heightOf(r.From)); height <= heightOf(r.From+uint64(r.Count)-1) {
		f.countInWindow(sealsAsked)
		f.sealed, f.height, c.stream = height, height, false
		c.send("/v1/epochs/", int64(f.chain.FirstEpoch(height)), "/seal")
	} else {
		f.askForStream()
	}
}

func (f *feed) askForStream() {
	r, c := f.request, f.conn
	f.countInWindow(streamsAsked)
	f.owed, f.round, c.stream = false, r.From, true
	c.send("/v1/stream?from=", int64(r.From), "&count="+strconv.Itoa(r.Count)+"&role="+string(r.Role))
}

func (f *feed) answered(c *conn, answer *response) {
	if answer.status != http.StatusOK {
		f.checkRefusal(answer)
	}
	switch {
	case !c.stream:
		f.takeSeal(answer)
	case answer.status == http.StatusOK:
		f.takeRound(answer)
	default:
		f.tell(follow.Failed)
	}
}

// takeSeal goes on to the stream even if the block is not sealed yet. The seal is then asked for before the next.
func (f *feed) takeSeal(answer *response) {
	if answer.status == http.StatusOK {
		f.check(document{kind: seal, number: f.height}, f.conn.server, answer)
		f.ask()
	} else if f.sealed = f.height - 1; f.conn.open() {
		f.askForStream()
	}
}

func (f *feed) takeRound(answer *response) {
	round := f.round
	f.round++
	f.check(document{kind: numbered, number: round}, f.conn.server, answer)
	if round < f.next {
		f.countInWindow(copies)
	} else if f.next++; round <= f.last {
		f.deliver(round, answer)
		if f.request.Role != follow.First && round >= f.worker.first {
			f.tally.Counts[fromSecond]++
		}
		if round == f.last {
			f.finish()
		}
	}
	f.step(follow.Event{Kind: follow.Round, Mirror: f.mirror, Round: round})
}

func (f *feed) opened()      { f.tell(follow.Connected) }
func (f *feed) beat()        { f.tell(follow.Heartbeat) }
func (f *feed) broken(*conn) { f.tell(follow.Failed) }

func (f *feed) spoke() {
	dueIn := follow.Millis(max(0, time.Until(f.chain.Due(f.round))).Milliseconds())
	f.step(follow.Event{Kind: follow.Spoke, Mirror: f.mirror, DueIn: dueIn})
}

// ended follows a stream's last event, on which the machine has asked for the next, unless the end came early.
func (f *feed) ended() {
	if f.owed {
		f.loop.Defer(f.ask)
	} else {
		f.tell(follow.Failed)
	}
}
