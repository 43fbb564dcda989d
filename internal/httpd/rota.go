package httpd

import (
	"container/list"
	"net/netip"
	"sync"
)

// A rota hands a few workers to those who wait for them. Networks take turns, and so do the
// addresses within one, so a flood from one address delays the others by a job or two.
type rota struct {
	newestFirst bool // within an address

	mu    sync.Mutex
	free  int // workers; it is 0 while anybody waits
	all   line
	lines map[netip.Prefix]*line
}

// A line holds those who wait from one network. Only the outermost is ever empty.
type line struct {
	network netip.Prefix
	parent  *line
	turn    *list.Element // in parent.waiting
	// These are the lines of narrower networks, the next first. In the narrowest
	// they are channels that are closed to give a worker.
	waiting list.List
}

func newRota(workers int, newestFirst bool) *rota {
	return &rota{newestFirst: newestFirst, free: workers, lines: map[netip.Prefix]*line{}}
}

// take reports whether the caller has got a worker, which it must then leave. If none is
// free it calls wait, which returns once given is closed, or when the caller gives up.
func (r *rota) take(from netip.Addr, wait func(given <-chan struct{})) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.free > 0 {
		r.free--
		return true
	}
	l := &r.all
	for _, network := range prefixesOf(from) {
		if r.lines[network] == nil {
			narrower := &line{network: network, parent: l}
			r.lines[network], narrower.turn = narrower, l.waiting.PushBack(narrower)
		}
		l = r.lines[network]
	}
	given := make(chan struct{})
	own := l.waiting.PushBack(given)
	if r.newestFirst {
		l.waiting.MoveToFront(own)
	}
	r.mu.Unlock()
	wait(given)
	r.mu.Lock()
	select {
	case <-given: // perhaps just as the wait ended, and then the worker must not be lost
		return true
	default:
		r.remove(l, own)
		return false
	}
}

// leave passes a worker to the address whose turn it is.
func (r *rota) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for l := &r.all; l.waiting.Len() > 0; {
		switch next := l.waiting.Front().Value.(type) {
		case *line:
			l.waiting.MoveToBack(next.turn)
			l = next
		case chan struct{}:
			r.remove(l, l.waiting.Front())
			close(next)
			return
		}
	}
	r.free++
}

func (r *rota) remove(l *line, e *list.Element) {
	l.waiting.Remove(e)
	if l.waiting.Len() == 0 && l.parent != nil {
		delete(r.lines, l.network)
		r.remove(l.parent, l.turn)
	}
}
