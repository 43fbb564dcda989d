package order

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/member/spread"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

var (
	largeMembers = flag.Int("members", 0, "how many voters TestALargeCommittee plays; 1,000 take 10 GiB")
	wastedTurns  = flag.Int("wasted", 2, "how many of its first proposers are faulty")
)

const (
	linkSpeed      = 100e6 / 8 // bytes a second, each way
	packetOverhead = 80
)

// A pipe sends one thing after another.
type pipe struct{ freeAt time.Time }

// pass returns when bytes that are queued at some time are through.
func (p *pipe) pass(at time.Time, size int, speed float64) time.Time {
	if at.After(p.freeAt) {
		p.freeAt = at
	}
	p.freeAt = p.freeAt.Add(time.Duration(float64(size) / speed * float64(time.Second)))
	return p.freeAt
}

// A line is one member's connection to the network. As in the mesh, a paced message waits in the
// member, where a share passes it. All else waits in a router, where a share does not.
type line struct {
	paced, up, down    pipe
	mostUp, mostDown   int // bytes that have waited in the router
	sent, got, packets int
}

// isPaced reports whether member/messages.go puts a message in a paced class.
func isPaced(m wire.Message) bool {
	return is[*wire.Parcel](m) || is[*wire.Quorum](m) || is[*wire.QuorumPiece](m)
}

func backlog(until time.Time) int { return int(time.Until(until).Seconds() * linkSpeed) }

// useLines gives every member a line, and returns those with a count of each kind of message.
func (c *cluster) useLines() ([]line, map[string]int) {
	lines, kinds := make([]line, len(c.members)), map[string]int{}
	c.locked(func() {
		c.carry = func(from, to int, m wire.Message, size int, trip time.Duration, deliver func()) {
			out, in := &lines[from], &lines[to]
			size += packetOverhead
			out.sent, out.packets, in.got = out.sent+size, out.packets+1, in.got+size
			kinds[fmt.Sprintf("%T", m)[len("*wire."):]]++
			arrive := func() {
				through := in.down.pass(time.Now(), size, linkSpeed)
				in.mostDown = max(in.mostDown, backlog(through))
				time.AfterFunc(time.Until(through), deliver)
			}
			leave := func() {
				left := out.up.pass(time.Now(), size, linkSpeed)
				out.mostUp = max(out.mostUp, backlog(left))
				time.AfterFunc(time.Until(left)+trip, func() { c.locked(arrive) })
			}
			if !isPaced(m) {
				leave()
				return
			}
			let := out.paced.pass(time.Now(), size, linkSpeed*account.PacedPart)
			time.AfterFunc(time.Until(let), func() { c.locked(leave) })
		}
	})
	return lines, kinds
}

func usedCPU() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// The voters are real, and each trip takes 1 to 50 ms besides the wait for the lines. Their work takes no time on the clock.
//
//	go test ./internal/member/order -run TestALargeCommittee -v -timeout 1h -members 1000
func TestALargeCommittee(t *testing.T) {
	n := *largeMembers
	if n == 0 {
		t.Skip("it needs -members")
	}
	for _, faults := range []string{"none", "dead", "colluding"} {
		t.Run(faults, func(t *testing.T) {
			scenario(t, n, func(c *cluster) { c.playLarge(faults) })
		})
	}
}

func (c *cluster) playLarge(faults string) {
	n, wasted := len(c.members), 0
	var honest, faulty []int
	var writes atomic.Int64
	for id, m := range c.members {
		m.makesNone, m.beforeWrite = true, func() { writes.Add(1) }
		if faults != "none" && len(faulty) < n-c.Chain.Quorum() && (id < *wastedTurns || id%3 == (*wastedTurns+1)%3) {
			faulty, wasted = append(faulty, id), *wastedTurns
		} else {
			honest = append(honest, id)
		}
	}
	c.members[honest[len(honest)-1]].makesNone = false
	c.settle(honest...)
	lines, kinds := c.useLines()
	if faults == "colluding" {
		c.collude(faulty, honest)
	}
	plan := schedule.Of(c.Chain)
	limit := plan.Prelude()
	for turn := range wasted + 1 {
		limit += plan.WorstTurn(turn)
	}
	began, before := time.Now(), usedCPU()
	writes.Store(0)
	c.enter(1)
	c.awaitAll(limit, honest...)
	each := func(total int) float64 { return float64(total) / float64(len(honest)) }
	c.t.Logf("%d members, %d faulty, %d wasted turns: all decided in %v, of %v allowed", n, len(faulty), wasted, time.Since(began), limit)
	c.t.Logf("each: %v of CPU, %.1f writes of its record", (usedCPU()-before)/time.Duration(len(honest)), each(int(writes.Load())))
	c.locked(func() {
		var all, most line
		for _, id := range honest {
			l := lines[id]
			all.sent, all.packets = all.sent+l.sent, all.packets+l.packets
			most.sent, most.got = max(most.sent, l.sent), max(most.got, l.got)
			most.mostUp, most.mostDown = max(most.mostUp, l.mostUp), max(most.mostDown, l.mostDown)
		}
		var counts string
		for _, kind := range slices.Sorted(maps.Keys(kinds)) {
			counts += fmt.Sprintf(" %s %.1f", kind, each(kinds[kind]))
		}
		c.t.Logf("each sent %.0f messages of %.0f bytes in all:%s", each(all.packets), each(all.sent), counts)
		c.t.Logf("most bytes sent %d, and received %d", most.sent, most.got)
		c.t.Logf("most bytes ahead of a share: %d on its way out, and %d on its way in", most.mostUp, most.mostDown)
		if worst := float64(max(most.mostUp, most.mostDown)) / linkSpeed; worst > 0.3 {
			c.t.Errorf("a share could wait for %.2f s", worst)
		}
	})
}

// collude keeps the faulty members' links up, so that they are chosen as sorters and sent bundles. They sort nothing.
// In each of their turns the proposer sends two bundles of noise, and they hurry half of the honest members ahead
// with votes that only those get. They spoil the pieces of honest proposers, and one honest member in
// ten is asked by each of them for all that it has.
func (c *cluster) collude(faulty, honest []int) {
	n, committee := len(c.members), NewCommittee(c.Chain.Committee(0))
	played := map[uint32]bool{}
	play := func(turn uint32) {
		for _, step := range []signstate.Step{signstate.Prevote, signstate.Precommit} {
			for _, colluder := range faulty {
				nothing := wire.Ballot{Position: signstate.Position{Height: 1, Turn: turn, Step: step}}
				c.tell(colluder, new(committee.Sign(colluder, c.Keys[colluder].Consensus, nothing)), honest[len(honest)/2-1:]...)
			}
			noise := spread.Cut(make([]byte, 140*n), n, int(turn))
			for _, id := range honest {
				c.tell(int(turn), &wire.QuorumPiece{Height: 1, Turn: turn, Step: step, Piece: noise[id]}, id)
			}
		}
		for i := 0; i < len(honest); i += 10 {
			for _, colluder := range faulty {
				c.tell(colluder, &wire.Progress{Height: 1, HasValue: true}, honest[i])
			}
		}
	}
	c.locked(func() { c.linked = faulty })
	c.dropWhen(func(from, to int, m wire.Message) bool {
		if p, ok := m.(*wire.QuorumPiece); ok && c.members[to].service == nil && int(p.Piece.Index) == to {
			go c.tell(to, spoilt(p), honest...)
		}
		for _, said := range whole.Contents(m) {
			if v, ok := said.(*wire.Vote); ok && int(v.Turn) < *wastedTurns && !played[v.Turn] {
				played[v.Turn] = true
				go play(v.Turn)
			}
		}
		return false
	})
}
