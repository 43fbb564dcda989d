// Package handoff is what a mirror and its keeper say to each other, over a Unix socket that keeps messages apart.
//
// The mirror says [Hello], and the keeper answers with a [Welcome]. The mirror then sends each [Entry] of the log
// that all parked streams get, and between those any [Offer] of a stream, to which the keeper gives an [Answer].
package handoff

import (
	"encoding/binary"
	"errors"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// Version changes with any message. A keeper outlasts an upgrade of its mirror only while this stays.
	Version = 1
	// MaxRecord bounds [Keys.Last]. It holds a whole seal of 120 members, which is often a new stream's last record.
	MaxRecord = 8 << 10
	// MaxMessage bounds them all.
	MaxMessage = MaxRecord + 256
	// Network is the kind of socket, as package net names it.
	Network = "unixpacket"
)

// A Message is one of the types below.
type Message interface {
	// layout returns the message's kind, its fields of fixed size, and the bytes that follow those.
	layout() (kind byte, fields []any, rest *[]byte)
}

// Hello begins a session, and ends the one before.
type Hello struct {
	Version uint32
	Chain   spec.Hash
	Silence time.Duration // after which the newest round is repeated
}

// A Welcome says where the log goes on.
type Welcome struct {
	Version uint32
	Mark    spec.StreamPosition // of the newest entry, or zero if no stream is parked
}

// An Entry is the log's next event. One with no event only says that the mirror keeps up.
type Entry struct {
	Mark  spec.StreamPosition // if its round is new, the event is that round's copy
	Event []byte
}

// Keys let a keeper go on with a stream in TLS 1.3.
type Keys struct {
	Suite   uint16
	Secret  [32]byte // the server's first traffic secret
	Records uint64   // those sealed with it, and a few of the handshake
	Last    []byte   // the last of them
}

// An Offer comes with a stream's socket.
type Offer struct {
	ID   uint64
	At   spec.StreamPosition // as after an entry of this session
	Rank uint8
	Keys
}

// An Answer settles an offer.
type Answer struct {
	ID uint64
	// Refused promises that the socket is as it was, and that its key has sealed nothing and never will.
	Refused bool
}

func (m *Hello) layout() (byte, []any, *[]byte)   { return 'H', []any{m}, nil }
func (m *Welcome) layout() (byte, []any, *[]byte) { return 'W', []any{m}, nil }
func (m *Answer) layout() (byte, []any, *[]byte)  { return 'A', []any{&m.ID, &m.Refused}, nil }
func (m *Entry) layout() (byte, []any, *[]byte)   { return 'E', []any{&m.Mark}, &m.Event }

func (m *Offer) layout() (byte, []any, *[]byte) {
	return 'O', []any{&m.ID, &m.At, &m.Rank, &m.Suite, m.Secret[:], &m.Records}, &m.Last
}

// Encode returns a message's bytes.
func Encode(m Message) []byte {
	kind, fields, rest := m.layout()
	b := append(make([]byte, 0, 256), kind)
	for _, field := range fields {
		b, _ = binary.Append(b, binary.BigEndian, field) // it has a fixed size
	}
	if rest != nil {
		b = append(b, *rest...)
	}
	return b
}

var errMalformed = errors.New("a message between mirror and keeper is malformed")

// Decode fills whichever of some messages the bytes are, and returns it. That shares their memory.
func Decode(b []byte, expected ...Message) (Message, error) {
	for _, m := range expected {
		kind, fields, rest := m.layout()
		if len(b) == 0 || b[0] != kind {
			continue
		}
		b = b[1:]
		for _, field := range fields {
			n, err := binary.Decode(b, binary.BigEndian, field)
			if err != nil {
				return nil, errMalformed
			}
			b = b[n:]
		}
		if rest != nil {
			*rest = b
		} else if len(b) > 0 {
			break
		}
		return m, nil
	}
	return nil, errMalformed
}
