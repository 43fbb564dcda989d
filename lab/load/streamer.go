package load

import (
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"tallyglass.example/tallyglass/internal/feeds"
	"tallyglass.example/tallyglass/lab/load/eventloop"
)

// A streamer is one of the crowd that acts as the shipped clients do. It runs their own rules, a
// [feeds.Machine], and so keeps a stream of copies from each server of its list. It fetches each block's seal once.
type streamer struct {
	*worker
	id      *identity
	timer   *eventloop.Timer
	machine *feeds.Machine
	born    time.Time // the zero of the machine's clock
	feeds   []feed

	next   uint64
	sealed uint64 // the newest height whose seal it has
}

func (w *worker) addStreamer(i int, next uint64, connect time.Time) {
	list := w.ListOf(w.FirstClient + i)
	config := feeds.Config{Mirrors: len(list), Period: feeds.Millis(w.chain.PeriodMS), Seed: rand.Uint32()}
	s := &streamer{worker: w, id: w.identityOf(i), machine: feeds.New(config), feeds: make([]feed, len(list)), next: next}
	for place, mirror := range s.machine.Ranked() {
		s.feeds[mirror] = feed{streamer: s, mirror: mirror, place: place, server: w.servers[list[place]]}
	}
	s.timer = w.loop.NewTimer(func() { s.step(feeds.Event{Kind: feeds.Tick}) })
	w.at(connect, func() {
		s.born = time.Now()
		s.step(feeds.Event{Kind: feeds.Want, Round: next})
	})
}

// step tells the machine of an event, and does what it answers.
func (s *streamer) step(event feeds.Event) {
	actions, wake := s.machine.Step(feeds.Millis(time.Since(s.born).Milliseconds()), event)
	for _, action := range actions {
		switch f := &s.feeds[action.Mirror]; action.Kind {
		case feeds.Dial:
			f.connect()
		case feeds.Ask:
			f.rank, f.round, f.left, f.spoken, f.unsealed = action.Rank, action.From, uint64(action.Count), false, false
			s.loop.Defer(f.ask) // real clients have machines of their own, so one's request must not delay another's round
		case feeds.Close:
			s.countInWindow(moved)
			f.hangUp(action.Surplus)
		case feeds.Fetch:
			f.fetch(action.From)
		}
	}
	s.timer.Set(s.born.Add(time.Duration(min(wake, 1<<40)) * time.Millisecond))
}

// A feed is a streamer's dealings with one server.
type feed struct {
	*streamer
	mirror      int
	place, rank int // in the list, and as last asked for
	server      *server
	conn        *conn
	awaited     bool   // the machine waits for that to be dialled
	round       uint64 // that the stream must give next
	left        uint64 // events that the machine wants, and that are yet to be asked for
	spoken      bool   // the machine has been told of a head, since it asked
	height      uint64 // of the seal that it last asked for
	unsealed    bool   // that was refused
}

func (f *feed) tell(kind feeds.EventKind) { f.step(feeds.Event{Kind: kind, Mirror: f.mirror}) }

// dialLimit is how long the Go client lets a handshake take.
const dialLimit = 5 * time.Second

func (f *feed) connect() {
	f.left, f.awaited = 0, true
	if f.conn.open() && f.conn.dialled {
		f.loop.Defer(f.opened)
	} else if !f.conn.open() {
		c := f.dial(f.server, f.id, f)
		f.conn = c
		f.at(time.Now().Add(dialLimit), func() {
			if c.open() && !c.dialled {
				c.Broken()
			}
		})
	}
}

// hangUp leaves a handshake for the next stream, as the Go client does, since the server may have paid for it already.
// Like that client, it takes a surplus hello back.
func (f *feed) hangUp(surplus bool) {
	f.left, f.awaited = 0, false
	if f.conn.dialled || surplus {
		f.conn.close()
	}
}

func (f *feed) opened() {
	if f.awaited && f.conn.open() && f.conn.dialled {
		f.awaited = false
		f.tell(feeds.Connected)
	}
}

func (w *worker) heightOf(round uint64) uint64 { return w.chain.HeightOf(w.chain.EpochOf(round)) }

// ask sends the request for the next stream, or for a seal before it, once the connection is free.
// A stream ends where the seals do, and the rest is then asked for anew.
func (f *feed) ask() {
	c := f.conn
	if f.left == 0 || !c.open() || c.asked {
		return
	}
	f.height = max(f.sealed+1, f.heightOf(f.round))
	switch {
	case f.height == f.heightOf(f.round):
		f.askForSeal("/seal?wait=30s")
	case f.height <= f.heightOf(f.round+f.left-1) && !f.unsealed:
		f.askForSeal("/seal")
	default:
		count := min(f.left, f.chain.RoundsThrough(f.sealed)-f.round+1)
		f.countInWindow(streamsAsked)
		f.left, c.stream = f.left-count, true
		c.send("/v1/stream?from=", int64(f.round), "&count="+strconv.FormatUint(count, 10)+"&rank="+strconv.Itoa(f.rank))
	}
}

func (f *feed) askForSeal(suffix string) {
	f.countInWindow(sealsAsked)
	f.conn.stream = false
	f.conn.send("/v1/epochs/", int64(f.chain.FirstEpoch(f.height)), suffix)
}

func (f *feed) answered(c *conn, answer *response) {
	switch {
	case answer.status != http.StatusOK:
		f.checkRefusal(answer)
		f.unsealed = true
		if c.stream || f.height == f.heightOf(f.round) {
			c.close()
		}
	case c.stream:
		f.takeCopy(c.event, answer)
		return
	default:
		f.check(document{kind: seal, number: f.height}, f.server, answer)
		f.sealed = max(f.sealed, f.height)
	}
	if c.open() {
		f.ask()
	} else {
		f.tell(feeds.Failed)
	}
}

func (f *feed) takeCopy(round uint64, answer *response) {
	switch {
	case round > f.round:
		f.blame(f.server, "a stream gave round %d before round %d", round, f.round)
		f.tell(feeds.Failed)
	case round < f.round && (f.proved[round] == "" || f.checkCopy(round, f.server, answer)):
		f.tell(feeds.Repeat)
	case round < f.round || !f.checkCopy(round, f.server, answer):
		f.tell(feeds.Failed)
	default:
		f.round++
		f.take(round, answer)
		f.step(feeds.Event{Kind: feeds.Round, Mirror: f.mirror, Round: round})
	}
}

// take is given a true round, which is the streamer's next or an earlier one.
func (f *feed) take(round uint64, answer *response) {
	inWindow := f.first <= round && round <= f.last
	if round < f.next {
		if inWindow {
			f.tally.Counts[copies]++
		}
		return
	}
	f.next++
	if inWindow && f.place > 0 {
		f.tally.Counts[fromSecond]++
	}
	if inWindow {
		f.deliver(round, answer)
	}
	if round == f.last {
		f.finish()
	}
}

func (f *feed) beat()        { f.tell(feeds.Repeat) }
func (f *feed) broken(*conn) { f.tell(feeds.Failed) }

func (f *feed) spoke() {
	if !f.spoken {
		f.spoken = true
		f.tell(feeds.Spoke)
	}
}

// ended frees the connection. If the end came early, the machine finds the feed silent.
func (f *feed) ended() { f.loop.Defer(f.ask) }

// An errand is the read of one round, beside a stream that the machine doubts.
type errand struct {
	feed  *feed
	round uint64
}

func (f *feed) fetch(round uint64) {
	f.countInWindow(gapsRead)
	c := f.dial(f.server, f.id, errand{f, round})
	c.send("/v1/rounds/", int64(round), "")
	f.at(time.Now().Add(Grace), c.close)
}

func (e errand) answered(c *conn, answer *response) {
	f, wanted := e.feed, read{kind: numbered, round: e.round}
	c.close()
	if f.hear(wanted, 0, f.server, answer) == answered {
		f.take(e.round, answer)
		f.step(feeds.Event{Kind: feeds.Fetched, Mirror: f.mirror, Round: e.round})
	}
}

func (errand) broken(*conn) {}
