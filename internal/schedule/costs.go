package schedule

import (
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// uplinkMbit is the speed of a member's network link that the schedule assumes, in Mbit/s.
	uplinkMbit = 100
	// usualMembers is the size of committee for which the fixed waits were chosen.
	usualMembers = 120
	// batchSize is the bytes of dealings that a maker asks for at once. They fill its downlink for 60 ms.
	batchSize = 750_000
	// pieceOverhead is a piece's path, padding and packet.
	pieceOverhead = 500
	// longestWhole is the most time that a wave leaves for sending a block whole, as protocol 1 does.
	longestWhole = 5 * time.Second

	// A maker takes perShare to check one encrypted share, even if cheats make it check each dealing singly, and
	// perMixing for each round that it is mixed into. The two together are taken as leastPerShare or more.
	perShare, perMixing, leastPerShare = 55 * time.Microsecond, 320 * time.Nanosecond, 80 * time.Microsecond
	// perClaim is the time to check a claim's signature twice, since a maker may find as many forged as it takes.
	perClaim = 200 * time.Microsecond
	// longestCheck is twice what the check of the largest epoch takes.
	longestCheck = 3 * time.Second
)

// carrying is how long copies of some bytes take on the three quarters of a link that large messages may use.
func carrying(copies, bytes int) time.Duration {
	return time.Duration(8*int64(copies)*int64(bytes)/(uplinkMbit*3/4)) * time.Microsecond
}

// blockSize counts the hints, and as many claims as fit.
func (s Schedule) blockSize() int {
	return s.EpochsPerBlock*s.setSize()*4/3 + registry.MaxClaims*registry.SignedSize
}

// Relaying is how long a member takes to send a piece of a block to everybody.
func (s Schedule) Relaying() time.Duration {
	return carrying(s.Members, s.blockSize()/(spec.Quorum(s.Members)-spec.Faults(s.Members))+pieceOverhead)
}

// sending is how long a block may take to reach all. The maker's pieces take as long as each member's relaying.
func (s Schedule) sending() time.Duration {
	whole := carrying(s.Members, s.blockSize())
	return min(whole, max(longestWhole, 2*s.Relaying()))
}

// Fetching is how long a member that lacks a block waits for so many answers before it asks for more. In a large
// committee that is as long as its downlink needs for them, since newer answers slow the older and push them out.
// The wait is bounded, since a member that lacks the block never answers.
func (s Schedule) Fetching(unanswered int) time.Duration {
	least := 5 * s.Hop()
	if s.Members <= usualMembers {
		return least
	}
	return max(least, min(carrying(unanswered, s.blockSize()), s.Wave()/4))
}

// gathering is how long a maker takes to ask for dealings, check them and mix them.
func (s Schedule) gathering() time.Duration {
	shares := time.Duration(s.EpochsPerBlock * spec.Quorum(s.Members) * s.Members)
	each := max(leastPerShare, perShare+time.Duration(s.RoundsPerEpoch)*perMixing)
	return s.Asking() + shares*each + registry.MaxClaims*perClaim
}

// checking is how long a member takes to check a block.
func (s Schedule) checking() time.Duration {
	return min(s.gathering()/5, time.Duration(s.EpochsPerBlock)*longestCheck)
}

// Batch returns how many members a maker asks for their dealings at once, and how long it waits before the next.
func (s Schedule) Batch() (members int, gap time.Duration) {
	return max(1, batchSize/(s.EpochsPerBlock*s.Members*curve.G1Size)), carrying(1, batchSize)
}

// Asking is the time from a maker's first batch to its last.
func (s Schedule) Asking() time.Duration {
	members, gap := s.Batch()
	return time.Duration((s.Members-2)/members) * gap
}
