//go:build linux

package main

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
)

var (
	streams   = flag.Bool("streams", false, "the waiters hold first streams, in place of long polls")
	spares    = flag.Int("spares", 0, "further waiters, who hold streams and are reported apart")
	spareRole = flag.String("role", "second", "of the spares' streams")

	spareLags times
)

// follow takes the rounds from next to last from streams of 30 events. The first stream
// has only count, so that the waiters do not all ask again after the same round.
func follow(c net.Conn, in *bufio.Reader, role string, next, last uint64, count int, lags *times) {
	for ; next <= last; count = 30 {
		fmt.Fprintf(c, "GET /v1/stream?from=%d&count=%d&role=%s HTTP/1.1\r\nHost: m\r\n\r\n", next, count, role)
		answer, err := http.ReadResponse(in, nil)
		if err != nil || answer.StatusCode != http.StatusOK {
			return
		}
		for lines := bufio.NewScanner(answer.Body); next <= last && lines.Scan(); {
			data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: "))
			if !ok {
				continue
			}
			r, err := parseRound(data)
			if err != nil || r.Round != next {
				log.Fatalf("instead of round %d: %.80q", next, data)
			}
			noteLag(r, lags)
			next++
		}
	}
}

// replay asks for streams of stored rounds, back to back.
func replay(raw *counted) {
	c := secure(raw)
	requests := bytes.Repeat([]byte("GET /v1/stream?from=1&count=90 HTTP/1.1\r\nHost:m\r\n\r\n"), 20)
	go io.Copy(io.Discard, raw)
	for _, err := c.Write(requests); err == nil; _, err = c.Write(requests) {
	}
}

// volleys sends a few requests at a time, and waits for their answers.
func volleys(raw *counted) {
	const size = 7
	c, requests := secure(raw), bytes.Repeat([]byte("HEAD "+*path+" HTTP/1.1\r\nHost:m\r\n\r\n"), size)
	for in := bufio.NewReader(c); ; {
		c.Write(requests)
		for answers := 0; answers < size; {
			line, err := in.ReadSlice('\n')
			if err != nil {
				return
			} else if len(line) == len("\r\n") {
				answers++
			}
		}
	}
}
