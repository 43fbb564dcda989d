package httpd

import (
	"runtime"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/httpd/socket"
)

// spareCores is how many may go to work that can wait. The rest are for reads.
func spareCores() int {
	cores := runtime.GOMAXPROCS(0)
	// One is free even if there are only two. Go looks at the network only every
	// 10 ms while all its cores are busy, and a new round would wait for that.
	return max(1, cores-max(1, cores/4))
}

const (
	// batch is how many connections a worker serves before it lets the process's other work in.
	batch = 64
	// patience is how long the workers may all stand still before another joins them.
	patience = 20 * time.Millisecond
)

// forEach serves connections 0 to count − 1, in order, on a number of workers. Each takes one at a time, so
// whatever holds a worker up makes only that connection late. forEach waits neither for such a one, nor for any that
// has kept its goroutine. The channel that it returns is closed once none of the first kind is left.
func forEach(count, workers int, serve func(w *socket.Worker, i int)) <-chan struct{} {
	var taken, served atomic.Int64
	finished := make(chan struct{})
	if count == 0 {
		close(finished)
		return finished
	}
	work := func() {
		var own int64
		socket.Work(func(w *socket.Worker) bool {
			if own%batch == batch-1 {
				runtime.Gosched()
			}
			i := int(taken.Add(1)) - 1
			if i < count {
				own++
				serve(w, i)
			} else if own > 0 && served.Add(own) == int64(count) {
				close(finished)
			}
			return i < count
		})
	}
	for range Workers(count, workers) {
		go work()
	}
	look := time.NewTicker(patience)
	defer look.Stop()
	for before := int64(0); ; {
		select {
		case <-finished:
		case <-look.C:
		}
		now := taken.Load()
		if now >= int64(count) {
			return finished
		} else if now == before {
			go work()
		}
		before = now
	}
}

// Workers returns how many, of the most that are allowed, begin to serve so many connections.
func Workers(count, most int) int { return max(1, min(most, count/batch)) }
