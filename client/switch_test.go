package client_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
)

// Package http hands such an answer's connection over as its body, and no context ends a read from that.
func TestTheClientHangsUpOnAServerThatSwitchesProtocols(t *testing.T) {
	hungUp := make(chan bool, 100)
	switcher := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n")
		conn.SetDeadline(time.Now().Add(20 * time.Second))
		_, err := io.Copy(io.Discard, conn)
		hungUp <- err == nil
	}))
	defer switcher.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	go client.Dial(ctx, beacon.Hash{1}, []string{switcher.URL})
	if !<-hungUp {
		t.Error("it stayed until the server hung up")
	}
}
