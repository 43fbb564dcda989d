package httpd

import (
	"fmt"
	"net/http"
)

// A Framing is a way to send a piece of a stream.
type Framing int

// The framings. A stream is either bare throughout, or in chunks.
const (
	Bare      Framing = iota // in a stream that ends with its connection
	Chunk                    // in one that does not
	LastChunk                // which also ends the stream, so that the end costs no write of its own
)

const endOfChunks = "0\r\n\r\n"

// A Piece is part of a stream, in each [Framing]. Any number of streams may share it.
type Piece [LastChunk + 1][]byte

// NewPiece makes one copy of data, which must not be empty.
func NewPiece(data []byte) Piece {
	last := fmt.Appendf(nil, "%x\r\n%s\r\n%s", len(data), data, endOfChunks)
	chunk := last[:len(last)-len(endOfChunks)]
	end := len(chunk) - len("\r\n")
	return Piece{Bare: chunk[end-len(data) : end], Chunk: chunk, LastChunk: last}
}

// BeginStream starts an answer of unknown length, and reports whether more of it may follow.
// The connection outlasts a finite one, unless the client has asked for it to be closed.
func (c *Conn) BeginStream(finite bool, first Piece, headers string) bool {
	c.closing = c.closing || !finite
	if !c.closing {
		headers += "Transfer-Encoding: chunked\r\n"
	} else if c.head {
		c.socket.HoldUntilClose()
	}
	c.Reply(http.StatusOK, first[c.Framing(false)], headers)
	return !c.head && !c.broken
}

// Framing says how the stream's next piece must be written.
func (c *Conn) Framing(last bool) Framing {
	switch {
	case c.closing:
		return Bare
	case last:
		return LastChunk
	}
	return Chunk
}

// EndStream ends a stream whose last piece has not been written.
func (c *Conn) EndStream() {
	if !c.closing && !c.broken {
		c.Write([]byte(endOfChunks))
	}
}
