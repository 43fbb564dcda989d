//go:build linux

// Command copies measures what one delivered event, one stream and its opening cost any server of event streams.
// run.sh applies it to a mirror, to Nchan and to a bare loop of writes.
package main

import (
	"bytes"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

var (
	target  = flag.String("url", "", "of a stream; RANK in it stands for each rank in turn")
	ranks   = flag.Int("ranks", 1, "how many ranks")
	pid     = flag.Int("pid", 0, "the server's process")
	streams = flag.Int("streams", 15000, "how many streams")
	rounds  = flag.Int("rounds", 5, "how many periods to measure")
	publish = flag.String("publish", "", "a URL to which an event is posted in each period")
	network = flag.Int("network", 127, "the first byte of the clients' addresses")
	bare    = flag.String("bare", "", "be the bare server, at this address")
)

const period = 2 * time.Second

var opening = strings.Repeat("a", 96)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	flag.Parse()
	if *bare != "" {
		serveBare()
	}
	var copies atomic.Int64
	var dialling sync.WaitGroup
	memory, began := resident(), used()
	const dialers = 16
	for first := range dialers {
		dialling.Go(func() {
			for i := first; i < *streams; i += dialers {
				if *chain != "" {
					holdLease(i, &copies)
				} else {
					go count(open(i), &copies)
				}
			}
		})
	}
	dialling.Wait()
	opened := (used() - began) / time.Duration(*streams)
	var each []time.Duration
	for range 1 + *rounds {
		began, had := used(), copies.Load()
		if *publish != "" {
			must(http.Post(*publish, "text/plain", strings.NewReader(opening))).Body.Close()
		}
		time.Sleep(period)
		each = append(each, (used()-began)/time.Duration(max(1, copies.Load()-had)))
	}
	each = slices.Sorted(slices.Values(each[1:]))
	fmt.Printf("a copy %v (%v to %v); opening a stream %v; %d resident bytes each\n",
		each[len(each)/2], each[0], each[len(each)-1], opened, (resident()-memory) / *streams)
}

// open gives each stream an address of its own.
func open(i int) net.Conn {
	u := must(url.Parse(strings.ReplaceAll(*target, "RANK", fmt.Sprint(i%*ranks))))
	from := net.IPv4(byte(*network), byte(1+i%240), byte(i/240), 1)
	c := must((&net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", u.Host))
	must(0, c.(*net.TCPConn).SetLinger(0))
	if u.Scheme == "https" {
		c = tls.Client(c, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP256}})
	}
	must(fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: x\r\nAccept: text/event-stream\r\n\r\n", u.RequestURI()))
	must(c.Read(make([]byte, 1024)))
	return c
}

func count(c net.Conn, copies *atomic.Int64) {
	for b := make([]byte, 2048); ; {
		copies.Add(int64(bytes.Count(b[:must(c.Read(b))], []byte("id: "))))
	}
}

func used() (total time.Duration) {
	for _, name := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", *pid))) {
		var running time.Duration
		must(fmt.Sscan(string(must(os.ReadFile(name))), &running))
		total += running
	}
	return total
}

func resident() int {
	var pages int
	must(fmt.Sscan(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/statm", *pid)))), &pages, &pages))
	return pages * os.Getpagesize()
}

// serveBare is the floor: one call to the kernel for each copy, and nothing else.
func serveBare() {
	listener, event := must(net.Listen("tcp", *bare)), []byte("id: 1000000\ndata: "+opening+"\n\n")
	var sockets []uintptr
	for range *streams {
		c := must(listener.Accept())
		must(c.Read(make([]byte, 1024)))
		must(c.Write(event))
		keep := func(fd uintptr) { sockets = append(sockets, uintptr(must(syscall.Dup(int(fd))))) }
		must(0, must(c.(*net.TCPConn).SyscallConn()).Control(keep))
		c.Close()
	}
	for range time.Tick(period) {
		for _, fd := range sockets {
			syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&event[0])), uintptr(len(event)), 0, 0, 0)
		}
	}
}
