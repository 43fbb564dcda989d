package udp

// traitor.sh adds this file to a tree that has leases, and has each batch of datagrams pass through betray.

import (
	"bytes"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
)

var deed atomic.Value

func init() {
	go func() {
		for range time.Tick(20 * time.Millisecond) {
			word, _ := os.ReadFile(os.Getenv("DEED"))
			deed.Store(strings.TrimSpace(string(word)))
		}
	}()
}

// honest is an answer with the last round that was sent truly.
var honest atomic.Pointer[lease.Answer]

// betray leaves the datagrams as they are, since their bytes are used again.
func betray(datagrams []Datagram) (sent []Datagram) {
	deed := deed.Load()
	for _, d := range datagrams {
		a, _ := lease.ParseAnswer(bytes.Clone(d.Data))
		switch {
		case deed == "lie" && a.Copy.Number > 0: // The opening is negated, which only a pairing shows up.
			a.Copy.Opening[0] ^= 0x20
		case deed == "lie" && a.Kind == lease.KindOpenings:
			a.Data[0] ^= 0x20
		case deed == "hold" && a.Copy.Number > 0 && honest.Load() != nil: // It looks like a halt.
			a.Copy = honest.Load().Copy
		case deed == "hold" && a.Kind == lease.KindOpenings:
			continue
		case deed != "lie" && deed != "hold" && a.Copy.Number > 0:
			honest.Store(new(a))
			return datagrams
		}
		d.Data = a.Append(nil)
		sent = append(sent, d)
	}
	return sent
}
