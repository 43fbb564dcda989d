// Package parked puts a crowd of real TLS clients on one mirror and its keeper, across a virtual cable between two
// network namespaces of its own. It needs root, and Linux.
package parked

import (
	"errors"
	"time"
)

// Config says what [Run] does.
type Config struct {
	Binary      string   // the product
	Worker      []string // a command that calls [Work]
	ServerCores []int    // for mirror, keeper and the threads that receive for them
	CrowdCores  []int
	Period      time.Duration
	Mbit        int

	Streams int
	// Real, unless it is 0, is how many clients go on reading once they are parked. For the others a kernel
	// program stamps and acknowledges frames, since a million kernel sockets would be later than the keeper.
	Real   int
	Churn  int     // further clients a second, each of which stays for visit
	Loss   float64 // the share of packets that is lost, each way
	Rounds uint64  // that each phase measures
	Faults []string
}

// Faults are those that a run can have.
var Faults = []string{"restart", "crash", "outage", "death"}

// ErrBroken says that a client got a wrong byte, missed a round, or lost a stream that should have lasted.
var ErrBroken = errors.New("a promise was broken")

const (
	// perWorker clients are in one process, with its visitors.
	perWorker = 18000
	visit     = 5 * time.Second
	// dialling is how many clients connect at once, which keeps the mirror far from its limit on files.
	dialling = 2000
)
