//go:build linux

package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

// An event is one line of the record, with its fields in this order and tabs between them. Times are Unix
// milliseconds, and all processes share one clock. These are the kinds, by what the field who means in them.
//
// A user:
//
//	join                             it began at round num; code is its class, and round its round trip in ms
//	round                            Watch or Wait gave it a round
//	get, latest, future, transcript  it made a read; for latest, num is the newest round that it had had
//	nap                              it was busy with something else for num ms
//	claim, registered, result, find  it sent, registered, ran or looked up the draw whose ID begins the note
//
// A server:
//
//	http-first, http-second          its plain stream of that role gave a round, where round num was next
//	heartbeat, silence               such a stream gave a heartbeat, or nothing for 4 s
//	http-latest, http-round, ...     it gave a plain answer; code is the status, or "false" if it did not verify
//	new-disk                         it started on an old or an empty folder
//
// A relay:
//
//	relay-round, relay-draw          it gave a plain answer as it started, when round num was public
//	relay-back                       it was on time, after it had been started or woken
//
// A server or a relay, which the note names:
//
//	tile                             it answered for tile num; value is 1 if it called that immutable
//	total                            it said that there are num handovers
//
// A process:
//
//	stall, leave                     it stood still, or ended
//
// A promise:
//
//	seen, missed                     see witness and missed
//
// Nothing, or what the code says:
//
//	step, played, end                a step began, a step ended, or the users left
//	span                             see span
//	cpu                              the pool of cores in code was num percent busy
//	lie                              the lying upstream gave a false answer
//	handover                         the last committee begins at round num
//	tile-round, tile-file            a tile held round num, or an export held tile num
//	ticket                           an office sold the ticket whose code is the note
//	ticket-prove, ticket-result      it answered that call; if drawn, num is the round and bytes the closing time
//	order, order-again               a studio gave the order in the note the ticket value, for round num, closing at bytes
//	order-accepted, order-result     its buyer's checker accepted that ticket, or it or the studio gave the result value
//	order-audit                      a studio's folder lacks, repeats or spoils num things
//	voters, all-vote                 num members voted beside a dead guest, or the wait for some to vote ended
//	slow-block, slow-named           on slow disks, the wait for block num ended, or status was wrong about num members
//	parked                           a parked stream gave a copy of round num after that of round value, or broke
type event struct {
	kind         string
	who          int    // a client, a server, a process or a promise, by kind
	num          uint64 // what was asked for
	sent, got    int64
	code         string
	round        uint64
	value, bytes uint64 // six bytes of the randomness, and of the hash of the whole answer
	note         string
}

func now() int64 { return time.Now().UnixMilli() }

// six returns the first six bytes, which are enough to tell values apart and keep the record small.
func six(b []byte) uint64 { return binary.BigEndian.Uint64(b) >> 16 }

// digest is the start of a hash. It leaves out the newline that ends an answer, which a stream's event lacks.
func digest(b []byte) uint64 {
	sum := sha256.Sum256(bytes.TrimSpace(b))
	return six(sum[:])
}

var record struct {
	sync.Mutex
	*bufio.Writer
}

// openRecord also starts a watch that notes when this process had to wait for a core.
func openRecord(dir string, process int) {
	record.Writer = bufio.NewWriterSize(must(os.Create(filepath.Join(dir, "record", fmt.Sprint(process, ".txt")))), 1<<20)
	go func() {
		for i := 0; ; i++ {
			before := now()
			time.Sleep(20 * time.Millisecond)
			if after := now(); after-before > 50 {
				emit(event{kind: "stall", who: process, sent: before + 20, got: after})
			}
			if i%50 == 0 {
				flush()
			}
		}
	}()
}

func flush() {
	record.Lock()
	defer record.Unlock()
	if record.Writer != nil {
		record.Flush()
	}
}

// emit adds an event to this process's part of the record. Unless it says otherwise, it ended just now.
func emit(e event) {
	if e.got == 0 {
		e.got = now()
	}
	line := fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%s\t%d\t%x\t%x\t%.600s\n", e.kind, e.who, e.num, e.sent, e.got, e.code,
		e.round, e.value, e.bytes, strings.ReplaceAll(e.note, "\n", " "))
	record.Lock()
	defer record.Unlock()
	record.WriteString(line)
}

// witness records something that the timetable saw for itself, such as a command's exit status.
func witness(promise int, kept bool, format string, args ...any) {
	e := event{kind: "seen", who: promise, code: "ok", note: fmt.Sprintf(format, args...)}
	if !kept {
		e.code = "bad"
		log.Printf("   P%d: %.300s", promise, e.note)
	}
	emit(e)
}

// missed records that a fault did not take effect, so that promises were not put to the test.
func missed(why string, promises ...int) {
	log.Printf("   not put to the test: %s", why)
	for _, promise := range promises {
		emit(event{kind: "missed", who: promise, note: why})
	}
}

// span begins a stretch of time, and returns what ends it. The code says what holds meanwhile: a server is "bad",
// exactly f members are down ("f-down"), more than f are faulty ("beyond"), no quorum is connected ("halt"), a relay
// is not well ("relay-down"), over f members are dead ("outage"), a server has had time to start in that outage
// ("restarted"), the studios are starting ("studio-down"), or all servers are asked for everything ("sweep", which has
// a promise for its server).
func span(code string, server int, note string) func() {
	from := now()
	return sync.OnceFunc(func() { emit(event{kind: "span", code: code, who: server, sent: from, note: note}) })
}

// loadRecord reads what all processes recorded. Equal strings share their memory, since there are millions of events.
func loadRecord(dir string) (events []event) {
	words := map[string]string{}
	word := func(s string) string {
		if _, ok := words[s]; !ok {
			words[strings.Clone(s)] = strings.Clone(s)
		}
		return words[s]
	}
	number := func(s string, base int) uint64 {
		n, _ := strconv.ParseUint(s, base, 64)
		return n
	}
	for _, path := range must(filepath.Glob(filepath.Join(dir, "record", "*.txt"))) {
		for line := range strings.Lines(string(must(os.ReadFile(path)))) {
			f := strings.SplitN(line, "\t", 10)
			if len(f) < 10 || !strings.HasSuffix(line, "\n") {
				continue // its process was cut short
			}
			events = append(events, event{word(f[0]), int(number(f[1], 10)), number(f[2], 10), int64(number(f[3], 10)),
				int64(number(f[4], 10)), word(f[5]), number(f[6], 10), number(f[7], 16), number(f[8], 16),
				word(strings.TrimSpace(f[9]))})
		}
	}
	return events
}
