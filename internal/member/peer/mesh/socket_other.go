//go:build !linux

package mesh

import (
	"net"
	"time"
)

func tune(net.Conn, int, time.Duration) {}

func limitBuffers(net.Conn, int) {}

func leastTrip(net.Conn) time.Duration { return 0 }

func direct(conn net.Conn) net.Conn { return conn }
