package mirror

import (
	"net"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// genesisWait is how long callers are kept waiting for a mirror to get the genesis, which mostly takes one trip.
const genesisWait = 2 * time.Second

// turnAway closes a listener's connections, from after a wait until stop is called. To callers the mirror is then down,
// so a proxy goes on to another. Left in the kernel's queue, they would hang for as long as the mirror cannot serve.
func turnAway(listener net.Listener, wait time.Duration) (stop func()) {
	l, ok := listener.(*net.TCPListener)
	if !ok {
		return func() {}
	}
	stopped := make(chan struct{})
	var closing sync.WaitGroup
	closing.Go(func() {
		for delay.SleepUnless(stopped, wait) {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				conn.Close()
			}
		}
	})
	return func() {
		close(stopped)
		_ = l.SetDeadline(time.Unix(1, 0)) // this ends Accept, and fails only if the listener is closed
		closing.Wait()
		_ = l.SetDeadline(time.Time{})
	}
}
