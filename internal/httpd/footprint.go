package httpd

import (
	"reflect"
	"sync/atomic"
	"unsafe"
)

// A footprint lists the memory, outside its [Conn], that a broadcast needs of a waiter. All of it has left the
// processor's caches since the last item. Fetching it one pointer after another would be a tenth of a copy's cost.
// Any goroutine may read it, since it is only a hint.
type footprint [5]struct{ address, size atomic.Uintptr }

// noteFootprint follows each request.
func (c *Conn) noteFootprint() {
	if c.waiter.then == nil {
		return
	}
	for i, part := range [len(c.footprint)]any{c.socket, c.socket.Conn, c.underTLS, c.stream, c.waiter.then} {
		if v := reflect.ValueOf(part); v.Kind() == reflect.Pointer && !v.IsNil() {
			c.footprint[i].address.Store(v.Pointer())
			c.footprint[i].size.Store(v.Type().Elem().Size())
		}
	}
}

// fetchAhead is for a worker that is about to serve conns[0], and expects to serve one in every step.
func fetchAhead(conns []*Conn, step int) {
	if 2*step < len(conns) {
		prefetch(uintptr(unsafe.Pointer(conns[2*step])), unsafe.Sizeof(Conn{}))
	}
	if step < len(conns) {
		f := &conns[step].footprint
		for i := range f {
			if size := f[i].size.Load(); size > 0 {
				prefetch(f[i].address.Load(), size)
			}
		}
	}
}
