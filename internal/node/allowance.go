package node

import (
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/wire"
)

// answerBytesPerSec is what one member may have another upload for it. A member
// that is catching up asks many, so it gets many times this.
const answerBytesPerSec = 1 << 20

// An allowance stops members from filling this one's uplink with small
// questions that have large answers. A question that it refuses is as if lost.
type allowance struct {
	peers                  []*rate.Limiter
	block, dealings, votes int // the sizes of answers
}

func newAllowance(c *beacon.Chain) *allowance {
	a := &allowance{block: MaxMessage(c), dealings: c.Cap * c.Scheme().Size(), votes: c.Size() * len(wire.Encode(&wire.Vote{}))}
	for range c.Size() {
		a.peers = append(a.peers, rate.NewLimiter(answerBytesPerSec, answerBytesPerSec+4*a.block))
	}
	return a
}

func (a *allowance) admits(now time.Time, from int, m wire.Message) bool {
	switch m.(type) {
	case *wire.WantBlock, *wire.WantHistory:
		return a.peers[from].AllowN(now, a.block)
	case *wire.WantDealings:
		return a.peers[from].AllowN(now, a.dealings)
	case *wire.Hello, *wire.Progress:
		return a.peers[from].AllowN(now, a.votes)
	}
	return true
}
