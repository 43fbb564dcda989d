//go:build !linux

package mesh

import (
	"net"
	"time"
)

func tune(net.Conn, int, time.Duration) {}

func limitBuffers(net.Conn, int) {}

func direct(conn net.Conn) net.Conn { return conn }
