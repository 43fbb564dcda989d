package reveal

import "time"

const (
	// presentFor is how long a message shows that its sender is running.
	presentFor = 2 * time.Second
	// longestGap is how long a busy member may go without running. After more, it cannot tell how old its messages are.
	longestGap = 3 * time.Second
	// drainTime is how long that member takes to read what has waited in its sockets.
	drainTime = time.Second
)

// A presence tells which peers are running. A link does not show that, since a paused member's kernel keeps it up.
type presence struct {
	heardAt []time.Time // by member
	undated []int       // those heard since the last advance
	ranAt   time.Time   // the last advance
	wokeAt  time.Time   // the first one after this member's last pause
}

func (p *presence) hear(member int) { p.undated = append(p.undated, member) }

// advance dates the messages that have just been heard.
func (p *presence) advance(now time.Time) {
	if !p.ranAt.IsZero() && now.Sub(p.ranAt) > longestGap {
		p.wokeAt = now
	}
	if !within(now, p.wokeAt, drainTime) {
		for _, member := range p.undated {
			p.heardAt[member] = now
		}
	}
	p.ranAt, p.undated = now, p.undated[:0]
}

// count returns how many of some members have been running lately.
func (p *presence) count(members []int, now time.Time) (present int) {
	for _, member := range members {
		if within(now, p.heardAt[member], presentFor) {
			present++
		}
	}
	return present
}
