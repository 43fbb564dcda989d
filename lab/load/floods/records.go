//go:build linux

package main

import (
	"bufio"
	"crypto/ed25519"
	"io"
	"log"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/tlstest"
)

var someDue = sync.OnceValue(func() time.Time {
	c := secure(chaintest.Must(dial(stranger)))
	defer c.Close()
	return chaintest.Must(get(c, bufio.NewReader(c), "/v1/rounds/latest")).Due
})

// justBeforeEachRound sends what prepare has made, once a round.
func justBeforeEachRound(prepare func(*tlstest.Stream)) func(*counted) {
	return func(raw *counted) {
		due := someDue()
		s, err := tlstest.Client(raw, ed25519.NewKeyFromSeed(make([]byte, 32)), "http/1.1")
		if err != nil {
			log.Print(err)
			return
		}
		go func() { // large and rare reads, so that the stranger's own cores stay free
			for b := make([]byte, 1<<16); ; time.Sleep(500 * time.Millisecond) {
				if _, err := io.ReadAtLeast(raw, b, 1); err != nil {
					return
				}
			}
		}()
		for {
			time.Sleep(300 * time.Millisecond)
			prepare(s)
			time.Sleep(period - (time.Since(due)+100*time.Millisecond)%period)
			if _, err := raw.Write(s.Take()); err != nil {
				return
			}
		}
	}
}

func init() {
	// One request a round on each connection, with 15 key updates before each of its bytes.
	attacks["keyupdates"] = justBeforeEachRound(func(s *tlstest.Stream) {
		for _, b := range []byte("HEAD /healthz HTTP/1.1\r\nHost:m\r\n\r\n") {
			for range 15 {
				s.UpdateKey()
			}
			s.Record(tlstest.Data, []byte{b}, 0)
		}
	})
	// The same number of bytes, in records of one byte.
	attacks["crumbs"] = justBeforeEachRound(func(s *tlstest.Stream) {
		for _, b := range []byte("HEAD /healthz HTTP/1.1\r\nHost:m\r\nX: " + strings.Repeat("x", 600) + "\r\n\r\n") {
			s.Record(tlstest.Data, []byte{b}, 0)
		}
	})
}
