//go:build linux

// Command floods has one stranger, at one address, attack a mirror on loopback. lab/scripts/floods.sh starts both.
// Beside the stranger, honest waiters hold a request for each round, and two newcomers connect five times a second.
// One of those is in the stranger's /24.
// It needs Linux, and ss to read the kernel's memory.
package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	mirror  = flag.String("mirror", "127.0.0.1:8443", "HOST:PORT, on loopback")
	plain   = flag.Bool("plain", false, "the mirror has no TLS")
	attack  = flag.String("attack", "none", "none, or a name in the map of attacks, such as hellos")
	path    = flag.String("path", "/healthz", "what pipeline, volleys and deaf ask for")
	conns   = flag.Int("conns", 64, "the stranger's connections")
	waiters = flag.Int("waiters", 2500, "honest ones; the guide's figure for a core")
	length  = flag.Duration("for", 20*time.Second, "how long to measure")

	strangerAt = flag.Int64("stranger-at", 0, "play only the stranger, from this Unix time in ms; floods sets it itself")

	sent, received atomic.Int64
	insecure       = &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
)

const (
	period            = 2 * time.Second
	stranger          = "127.66.0.1"
	neighbour         = "127.66.0.2"
	bindAddressNoPort = 24 // Linux's IP_BIND_ADDRESS_NO_PORT, without which each bind searches for a port
)

type counted struct{ net.Conn }

func (c *counted) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	received.Add(int64(n))
	return n, err
}

func (c *counted) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	sent.Add(int64(n))
	return n, err
}

func dial(from string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}, Timeout: 10 * time.Second}
	dialer.Control = func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindAddressNoPort, 1) })
	}
	return dialer.Dial("tcp", *mirror)
}

func secure(c net.Conn) net.Conn {
	if *plain {
		return c
	}
	s := tls.Client(c, insecure)
	s.Handshake()
	return s
}

type round struct {
	Round uint64
	Due   time.Time
}

func get(c net.Conn, in *bufio.Reader, path string) (r round, err error) {
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: m\r\n\r\n", path)
	answer, err := http.ReadResponse(in, nil)
	if err != nil {
		return r, err
	}
	body, _ := io.ReadAll(answer.Body)
	return parseRound(body)
}

func parseRound(body []byte) (r round, err error) {
	head, _, ok := bytes.Cut(body, []byte(`,"randomness"`))
	if !ok {
		return r, fmt.Errorf("%.80q is no round", body)
	}
	return r, json.Unmarshal(append(head, '}'), &r)
}

var attacks = map[string]func(raw *counted){
	"volleys":  volleys,
	"replay":   replay,
	"awaiters": awaiters,
	// A stream with no end, which makes every broadcast longer.
	"held": func(raw *counted) {
		c := secure(raw)
		fmt.Fprint(c, "GET /v1/stream HTTP/1.1\r\nHost:m\r\n\r\n")
		io.Copy(io.Discard, raw)
	},
	// Cheap requests, back to back, so that the connection is never idle.
	"pipeline": func(raw *counted) {
		c, requests := secure(raw), bytes.Repeat([]byte("HEAD "+*path+" HTTP/1.1\r\nHost:m\r\n\r\n"), 20)
		raw.Conn.(*net.TCPConn).SetWriteBuffer(16 << 10)
		go func() {
			for b := make([]byte, 1<<18); ; time.Sleep(2 * time.Millisecond) {
				if _, err := raw.Read(b); err != nil {
					return
				}
			}
		}()
		for _, err := c.Write(requests); err == nil; _, err = c.Write(requests) {
		}
	},
	// One recorded hello, again and again. The stranger computes nothing, and the mirror signs each time.
	"hellos": func(raw *counted) {
		raw.Write(hello())
		raw.Read(make([]byte, 4096))
	},
	// A request that is held, and behind it as many bytes as the kernel will take. Nothing reads them.
	"unread": func(raw *counted) {
		c := secure(raw)
		raw.Conn.(*net.TCPConn).SetWriteBuffer(4096) // so that the memory counted is the mirror's
		fmt.Fprint(c, "GET /v1/rounds/99999999?wait=60s HTTP/1.1\r\nHost:m\r\n\r\n")
		time.Sleep(time.Second)
		raw.Write(junk)
		time.Sleep(time.Minute)
	},
	// Many requests, whose answers are never read.
	"deaf": func(raw *counted) {
		c := secure(raw)
		raw.Conn.(*net.TCPConn).SetWriteBuffer(4096)
		c.Write(bytes.Repeat([]byte("GET "+*path+" HTTP/1.1\r\nHost:m\r\n\r\n"), 400))
		time.Sleep(time.Minute)
	},
}

var junk = make([]byte, 1<<20)

var hello = sync.OnceValue(func() []byte {
	a, b := net.Pipe()
	go tls.Client(a, insecure).Handshake()
	buffer := make([]byte, 4096)
	n, _ := b.Read(buffer)
	return buffer[:n]
})

type times struct {
	sync.Mutex
	all []time.Duration
}

func (t *times) add(d time.Duration) { t.Lock(); t.all = append(t.all, d); t.Unlock() }

// report counts whatever has not come as later than all the rest.
func (t *times) report(wanted int) string {
	t.Lock()
	defer t.Unlock()
	slices.Sort(t.all)
	at := func(percent int) any {
		if i := wanted * percent / 100; i < len(t.all) {
			return t.all[i].Round(time.Millisecond)
		}
		return "never"
	}
	return fmt.Sprintf("p50 %v, p99 %v, %d of %d missing", at(50), at(99), max(0, wanted-len(t.all)), wanted)
}

// spans holds the lags of each round, by its number.
var spans = map[uint64]*times{}

// noteLag counts a round that an honest waiter has just got.
func noteLag(r round, into *times) {
	lag, span := time.Since(r.Due), spans[r.Round]
	if span == nil {
		return
	}
	into.add(lag)
	if into != &spareLags {
		span.add(lag)
	}
}

// reportSpans tells a round that began late from one that was slow to write.
func reportSpans() (text string) {
	for _, number := range slices.Sorted(maps.Keys(spans)) {
		t := spans[number]
		t.Lock()
		if len(t.all) > 0 {
			text += fmt.Sprintf(" %d-%d", slices.Min(t.all).Milliseconds(), slices.Max(t.all).Milliseconds())
		}
		t.Unlock()
	}
	return text
}

// startWaiters connects the honest waiters, who then ask for count rounds. It returns when the first of those is due.
// One more round comes before, and is not counted: it takes twice as long even with no attack, which would hide an attack's effect.
func startWaiters(count int, lags *times) time.Time {
	var latest round
	begin := make(chan struct{})
	defer close(begin)
	for i := range *waiters + *spares {
		raw, err := dial(fmt.Sprintf("127.1.%d.%d", i%250, 1+i/250))
		if err != nil {
			log.Fatal(err)
		}
		c := secure(raw)
		in := bufio.NewReader(c)
		latest, err = get(c, in, "/v1/rounds/latest")
		if err != nil {
			log.Fatal(err)
		}
		go func() {
			<-begin
			rest := time.Duration(500+i%750) * time.Millisecond // between a round and the next request
			if *streams || i >= *waiters {
				role, into := "first", lags
				if i >= *waiters {
					role, into = *spareRole, &spareLags
				}
				time.Sleep(time.Until(latest.Due.Add(period + rest)))
				follow(c, in, role, latest.Round+2, latest.Round+2+uint64(count), 1+i%30, into)
				return
			}
			for k := range 1 + count {
				time.Sleep(time.Until(latest.Due.Add(time.Duration(k+1)*period + rest)))
				r, err := get(c, in, fmt.Sprintf("/v1/rounds/%d?wait=60s", latest.Round+2+uint64(k)))
				if err != nil {
					return
				}
				noteLag(r, lags)
			}
		}()
	}
	for k := range uint64(count) {
		spans[latest.Round+3+k] = new(times)
	}
	return latest.Due.Add(3 * period)
}

// keepAttacking plays one of the stranger's connections, and opens another whenever it ends.
func keepAttacking(play func(*counted)) {
	for play != nil {
		if c, err := dial(stranger); err == nil {
			play(&counted{Conn: c})
			c.(*net.TCPConn).SetLinger(0)
			c.Close()
		}
	}
}

// playStranger runs in a process of its own, so that its work does not count as the mirror's lag.
func playStranger(first time.Time) {
	for range *conns {
		go keepAttacking(attacks[*attack])
	}
	time.Sleep(time.Until(first))
	sent.Store(0)
	received.Store(0)
	time.Sleep(*length)
	up, down := float64(sent.Load())*8/1e6/length.Seconds(), float64(received.Load())*8/1e6/length.Seconds()
	fmt.Printf("%s, %d connections, %.1f Mbit/s sent and %.1f received\n", *attack, *conns, up, down)
	time.Sleep(5 * time.Second)
}

func arrive(from string, arrivals *times) {
	began := time.Now()
	raw, err := dial(from)
	if err != nil {
		return
	}
	defer raw.Close()
	c := secure(raw)
	if _, err := get(c, bufio.NewReader(c), "/v1/rounds/latest"); err == nil {
		arrivals.add(time.Since(began))
	}
}

// pinned returns the kernel's memory for the mirror's ends of the stranger's connections, closed ones too.
func pinned() (bytes int) {
	sockets, err := exec.Command("ss", "-tmnH", "dst", stranger).Output()
	if err != nil {
		log.Fatal(err)
	}
	for _, m := range regexp.MustCompile(`\(r(\d+),.*,f(\d+),w(\d+)`).FindAllSubmatch(sockets, -1) {
		for _, field := range m[1:] {
			n, _ := strconv.Atoi(string(field))
			bytes += n
		}
	}
	return bytes
}

func main() {
	flag.Parse()
	if attacks[*attack] == nil && *attack != "none" {
		log.Fatalf("there is no attack %q", *attack)
	} else if *strangerAt != 0 {
		playStranger(time.UnixMilli(*strangerAt))
		return
	}
	// A collection here would count as the mirror's lag.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(8 << 30)
	var lags, arrivals, neighbours times
	count := int(*length / period)
	first := startWaiters(count, &lags)
	child := exec.Command(os.Args[0], append(os.Args[1:], "-stranger-at", fmt.Sprint(first.UnixMilli()))...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	if err := child.Start(); err != nil {
		log.Fatal(err)
	}
	defer child.Process.Kill()
	time.Sleep(time.Until(first))
	var mostPinned atomic.Int64
	go func() { // between two rounds, since it takes the kernel's locks
		for at := first.Add(period / 4); ; at = at.Add(period) {
			time.Sleep(time.Until(at))
			mostPinned.Store(max(mostPinned.Load(), int64(pinned())))
		}
	}()
	for i := range 10 * count {
		go arrive(fmt.Sprintf("127.2.%d.1", i%250), &arrivals)
		go arrive(neighbour, &neighbours)
		time.Sleep(period / 10)
	}
	time.Sleep(5 * time.Second) // for the stragglers
	fmt.Printf("  %d MiB in the mirror's sockets\n", mostPinned.Load()>>20)
	fmt.Printf("  waiters' lag: %s\n  a newcomer's first answer: %s\n", lags.report(*waiters*count), arrivals.report(10*count))
	fmt.Printf("  the same in the stranger's /24: %s\n", neighbours.report(10*count))
	fmt.Printf("  each round's first and last waiter, in ms:%s\n", reportSpans())
	if *spares > 0 {
		fmt.Printf("  spares' lag: %s\n", spareLags.report(*spares*count))
	}
}
