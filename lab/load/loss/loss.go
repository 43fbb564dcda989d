// Package loss has this machine lose some of the TCP packets that other machines send it.
//
// A packet is dropped as it arrives, so its sender learns nothing, as on a real path. That needs root, and Linux 6.6.
package loss

import (
	"net"
	"time"
)

// Config says which packets are lost.
type Config struct {
	Device *net.Interface // by which they come
	Share  float64        // of all packets, from 0 to 1
	// Burst is how long each loss lasts. If it is zero, packets are lost singly. Otherwise a machine is cut off from
	// all others, both ways, for half of the Share of the time. Machines whose clocks agree agree on when.
	Burst time.Duration
	// Only connections that have one of these ports at either end lose anything.
	FirstPort, LastPort int
}
