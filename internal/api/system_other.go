//go:build !linux

package api

import (
	"math"
	"net"
)

func fileLimit() int { return math.MaxInt32 }

func boundUnsent(net.Listener) {}
