package httpd

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"time"

	"tallyglass.example/tallyglass/internal/keeper/handoff"
)

var errCutOff = errors.New("the stream has been handed over")

// sending is what is known of the records that package tls writes with TLS 1.3.
type sending struct {
	secret  [32]byte
	records RecordCounter // since shortly before the secret's first
	last    []byte        // empty if it was long, or came before the connection's last answer
	cut     bool

	misses, skips int // a stream that stays is offered again after twice as many events, up to 32
}

// A keyLog learns a connection's sending secret. The suite with SHA-384 has a longer one, and is left out.
type keyLog struct{ under *tlsSocket }

func (k keyLog) Write(line []byte) (int, error) {
	if fields := bytes.Fields(line); string(fields[0]) == "SERVER_TRAFFIC_SECRET_0" && len(fields[2]) == 64 {
		k.under.sending = new(sending)
		_, _ = hex.Decode(k.under.sending.secret[:], fields[2]) // package tls has encoded it
	}
	return len(line), nil
}

// note reports whether some records may be written.
func (s *sending) note(records []byte, keep bool) bool {
	if s.cut {
		return false
	}
	s.records.Scan(records)
	s.last = s.last[:0]
	if cap(s.last) > 1024 { // a stream that stays does not keep the memory of its first seals
		s.last = nil
	}
	if keep && len(records) <= handoff.MaxRecord {
		s.last = append(s.last, records...)
	}
	return true
}

// HandOver offers an endless stream to a keeper, if it is of a kind that one can go on with, and if the client
// has acknowledged all of it by some time. It reports whether the stream is still ours.
//
// Package tls is cut off from the socket first, and only a clear refusal lets it write again. Whatever it
// wrote after any other outcome, even an alert, could take a nonce that the keeper uses for another text.
func (c *Conn) HandOver(by time.Time, offer func(socket int, keys handoff.Keys) (refused bool)) (ours bool) {
	if c.underTLS == nil || c.underTLS.sending == nil || c.proxied || !c.socket.Polled() {
		return true
	}
	s := c.underTLS.sending
	s.skips--
	if s.skips >= 0 || len(s.last) == 0 || c.Abandoned() {
		return true
	}
	s.skips, s.misses = 1<<s.misses-1, min(s.misses+1, 5)
	c.Detach()
	for pause := 2 * time.Millisecond; c.socket.Unsent() > 0; pause = min(2*pause, 32*time.Millisecond) {
		if time.Until(by) < pause || !c.Pause(pause) {
			return true
		}
	}
	keys := handoff.Keys{Secret: s.secret, Records: uint64(s.records.Count), Last: s.last}
	keys.Suite = c.stream.(*tls.Conn).ConnectionState().CipherSuite
	s.cut = true
	if offer(c.socket.Descriptor(), keys) {
		s.cut = false
		return true
	}
	c.broken = true
	c.socket.Shutdown() // which sends nothing if the keeper has it, and otherwise tells the client to come again
	return false
}
