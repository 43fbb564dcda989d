package leases

import (
	"context"
	"net/netip"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/lab/load/eventloop"
)

// An end is one worker's hold on the cable.
type end interface {
	send(from, to netip.AddrPort, data []byte)
	flush()
	// receive hands over some of what has come, and reports whether there was any.
	receive(take func([]datagram)) bool
}

type datagram struct {
	from, to netip.AddrPort
	data     []byte
	arrived  time.Time
}

// A worker takes any client's datagrams and timers.
type worker struct {
	*run
	tally
	end     end
	clock   time.Time // as last read
	now     millis
	touched uint8
	room    [lease.AskSize]byte
}

func (r *run) newWorker(e end) *worker {
	return &worker{run: r, end: e, tally: tally{rounds: make([]roundTally, r.last-r.first+1)}}
}

func (w *worker) setClock(t time.Time) {
	w.clock, w.now = t, millis(t.Sub(w.began).Milliseconds())
	w.counting = !t.Before(w.Start) && t.Sub(w.Start) < w.Duration
}

// The workers go through all timers once in timerSweep milliseconds, and take timerBatch clients at a time.
const timerSweep, timerBatch = 10, 512

func (w *worker) work(ctx context.Context) {
	eventloop.Hurry()
	for take := w.takeAll; ctx.Err() == nil; w.end.flush() {
		w.setClock(time.Now())
		// Answers go first, or a crowd that is short of cores would ask for them again.
		if !w.end.receive(take) && !w.ringNext() {
			time.Sleep(time.Millisecond)
		}
	}
}

// ringNext reports whether a batch was due. Any worker takes any batch, since one may get all the answers.
func (w *worker) ringNext() bool {
	batches := (len(w.clients)-1)/timerBatch + 1
	for {
		taken := w.batchesRung.Load()
		sweep, batch := int(taken)/batches, int(taken)%batches
		if sweep > int(w.now)/timerSweep {
			return false
		} else if w.batchesRung.CompareAndSwap(taken, int64(int(w.now)/timerSweep*batches+batch+1)) {
			w.ring(batch*timerBatch, min((batch+1)*timerBatch, len(w.clients)))
			return true
		}
	}
}

// ring wakes those of some clients whose time has come.
func (w *worker) ring(first, end int) {
	for i := first; i < end; i++ {
		if w.wakes[i].Load() <= w.now {
			w.play(i, func(turn) bool { return true })
		}
	}
}

// play gives a client an event, and then lets it make the asks that are due, if the event can have hastened any.
func (w *worker) play(i int, event func(turn) (hastens bool)) {
	t := turn{w, &w.clients[i], i}
	t.mu.Lock()
	defer t.mu.Unlock()
	if event(t) {
		t.wake = t.step()
		w.wakes[i].Store(t.wake)
	}
}

// takeAll first touches the memory of each datagram's client, since a core can wait for many such reads at once.
func (w *worker) takeAll(datagrams []datagram) {
	for _, d := range datagrams {
		if i := clientAt(d.to); i >= 0 && i < len(w.clients) {
			w.touched += w.clients[i].listed + w.clients[i].feeds[1].unused
		}
	}
	w.setClock(time.Now())
	for _, d := range datagrams {
		w.take(d.from, d.to, d.data, d.arrived)
	}
}

func (w *worker) take(from, to netip.AddrPort, data []byte, arrived time.Time) {
	a, err := lease.ParseAnswer(data)
	i, mirror := clientAt(to), int(from.Port())-firstPort
	if err != nil || i < 0 || i >= len(w.clients) || from != mirrorAddress(mirror) || a.Token != w.token(i, mirror) {
		w.wrong("%v sent %v a datagram that was not for it: %.40x", from, to, data)
		return
	}
	w.play(i, func(t turn) bool {
		t.hear(mirror, &a, arrived)
		return a.Kind != lease.KindCopy || t.shown > t.newest || t.sealAt < t.wake
	})
}

func (r *run) token(client, mirror int) lease.Token {
	return lease.Token((r.seed ^ uint64(client<<8|mirror)) * 0x9e3779b97f4a7c15)
}
