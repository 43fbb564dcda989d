package httpd

// traitor.sh adds this file to a build of the mirror, and has all that it writes pass through betray. So a mirror of
// any commit can turn hostile on the connections that its clients already have. lab/load/crowd and lab/promises both use it.

import (
	"bytes"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// deed is the word in the file that $DEED names.
var deed atomic.Value

// A sighting is when a round was first about to be written.
type sighting struct {
	round uint64
	at    time.Time
}

var newest atomic.Pointer[sighting]

func init() {
	deed.Store("")
	newest.Store(new(sighting))
	go func() {
		for range time.Tick(20 * time.Millisecond) {
			word, _ := os.ReadFile(os.Getenv("DEED"))
			deed.Store(strings.TrimSpace(string(word)))
		}
	}()
}

// roundIn finds the number in a round's JSON, or in a compact event.
var roundIn = regexp.MustCompile(`\{"round":(\d+),|id: (\d+)\ndata: [0-9a-f]`)

// betray returns what to send in place of b, which is shared and must stay as it is.
func betray(c *Conn, b []byte) []byte {
	deed := deed.Load()
	if deed == "" {
		return b
	}
	found := roundIn.FindSubmatchIndex(b)
	if found == nil {
		return b
	}
	compact := found[2] < 0
	digits, rest := b[max(found[2], found[4]):max(found[3], found[5])], b[found[1]:]
	round, _ := strconv.ParseUint(string(digits), 10, 64)
	if seen := newest.Load(); round > seen.round {
		newest.CompareAndSwap(seen, &sighting{round, time.Now()})
	}
	seen := newest.Load()
	isRead := !bytes.Contains(b, []byte("\ndata:"))
	switch deed {
	case "dawdle": // In this deed and the next two, streams are honest. Reads of rounds are answered truly, but late.
		if isRead {
			c.Detach() // or its other connections would wait too
			time.Sleep(3 * time.Second)
		}
	case "ignore":
		if isRead {
			return nil
		}
	case "refuse":
		if isRead {
			return []byte("HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n")
		}
	case "lie": // The proof is true, and the value is not.
		b = bytes.Clone(b)
		if compact { // There is no value, so the opening is negated. That is still a point, and only a pairing shows it up.
			const digits, sign = "0123456789abcdef", 2
			b[found[1]-1] = digits[strings.IndexByte(digits, b[found[1]-1])^sign]
			break
		}
		_, value, _ := bytes.Cut(b, []byte(`"randomness":"`))
		copy(value, "0123456789abcdef")
	case "delay": // Each new round comes a second late.
		if round == seen.round {
			time.Sleep(time.Until(seen.at.Add(time.Second)))
		}
	case "hold": // Streams get a heartbeat for each new round, as in a halt. Reads of rounds get no answer.
		id := bytes.Index(b, []byte("\r\nid: "))
		if id < 0 {
			return nil
		}
		before := b[:bytes.LastIndexByte(b[:id], '\n')+1]
		_, after, _ := bytes.Cut(rest, []byte("\r\n"))
		if round < seen.round {
			return bytes.Join([][]byte{before, after}, nil)
		}
		return bytes.Join([][]byte{before, after}, []byte("3\r\n:\n\n\r\n"))
	}
	return b
}
