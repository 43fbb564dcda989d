package order

import (
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// A post spares a large committee most of its packets, which cost more than all else in a vote. Six times in a
// healthy turn, each member has something for every other. So the members are in groups. A member hands its letters
// for a whole group to one of that group, the sorter, who makes one parcel of all that have come for each receiver.
//
// A sorter cannot forge a letter (see [tagger]), so it can only lose, delay or repeat one, and no rule's safety
// depends on it. A member whose vote stalls sends everything again itself, as it does from then on at that height.
// Whoever hears from it that way does the same for it. The post serves only a first try (see [height.isFirstTry]).
//
// It is safe for concurrent use.
type post struct {
	height *height

	mu        sync.Mutex
	steppedAt time.Time    // when an intent or a vote of this member's was last posted
	closed    bool         // everything goes straight to its receiver
	straight  map[int]bool // and anyway to these
	// What has been posted, and may have to be sent again.
	intent  *wire.Intent
	votes   []*wire.Vote
	answers map[int]*wire.Witnessed // by receiver
}

// stallHops is how long a step may take: an intent and its answer make four trips.
const stallHops = 4

// isOpen needs the lock.
func (p *post) isOpen() bool {
	h := p.height
	return !p.closed && h.scale.group > 0 && h.order != nil && h.mayUsePieces()
}

// tellIntent sends an intent for the first time.
func (p *post) tellIntent(m *wire.Intent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	to := p.sendStraight(m, p.height.Net.Peers())
	if len(to) > 0 {
		p.intent, p.steppedAt = m, time.Now()
		short := *m
		short.Value = nil // which comes once for all the letters
		p.hand(p.address(&short, to))
	}
}

// tellVote sends a vote of this member's to all.
func (p *post) tellVote(v wire.Vote) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isOpen() && !p.height.isFirstTry(v.Turn) {
		p.close()
	}
	to := p.sendStraight(&v, p.height.Net.Peers())
	if len(to) > 0 {
		p.votes, p.steppedAt = append(p.votes, &v), time.Now()
		p.hand(p.address(&v, to))
	}
}

// answer tells the owners of some intents that those are in the record.
func (p *post) answer(intents []heardIntent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var letters []wire.Letter
	for _, in := range intents {
		m := &wire.Witnessed{Height: p.height.number, Mark: in.Mark}
		if to := p.sendStraight(m, []int{in.from}); len(to) > 0 {
			p.answers[in.from] = m
			letters = append(letters, p.address(m, to)...)
		}
	}
	p.hand(letters)
}

// sendStraight sends a message to those of its receivers that get no letters, and returns the others.
func (p *post) sendStraight(m wire.Message, to []int) (others []int) {
	if p.isOpen() {
		others = slices.DeleteFunc(slices.Clone(to), func(member int) bool { return p.straight[member] })
		to = slices.DeleteFunc(to, func(member int) bool { return !p.straight[member] })
	}
	if len(to) > 0 || len(others) == 0 {
		p.height.Net.Send(m, to...)
	}
	return others
}

func (p *post) address(m wire.Message, to []int) []wire.Letter {
	letters, data := make([]wire.Letter, len(to)), wire.Encode(m)
	for i, member := range to {
		letters[i] = wire.Letter{From: uint16(p.height.Self), To: uint16(member), Message: data}
		letters[i].Tag = p.height.tagger.tag(p.height.number, letters[i])
	}
	return letters
}

// hand gives letters to their sorters. A group's is its first in the height's order, of those in reach.
func (p *post) hand(letters []wire.Letter) {
	if len(letters) == 0 {
		return
	}
	h := p.height
	inReach := make([]bool, h.Committee.Size())
	for _, member := range append(h.Net.Peers(), h.Self) {
		inReach[member] = true
	}
	sorters := map[int]int{}
	for _, member := range slices.Backward(h.order[1:]) { // the first maker's uplink may be busy
		if inReach[member] {
			sorters[member/h.scale.group] = member
		}
	}
	bySorter := make([][]wire.Letter, h.Committee.Size())
	for _, l := range letters {
		sorter, found := sorters[int(l.To)/h.scale.group]
		if !found || sorter == h.Self {
			sorter = int(l.To)
		}
		bySorter[sorter] = append(bySorter[sorter], l)
	}
	for sorter, letters := range bySorter {
		if letters != nil {
			h.Net.Send(&wire.Letters{Height: h.number, Value: h.value, Letters: letters}, sorter)
		}
	}
}

// awaitsAnswers reports whether an intent is in the post, and so is not to be repeated yet.
func (p *post) awaitsAnswers() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.intent != nil && !p.closed
}

// bypassFor follows a peer's intent or vote that came straight from it.
func (p *post) bypassFor(member int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sendAgain(member)
}

// closeIfStalled gives the post up if this member's vote has stood still for want of letters.
func (p *post) closeIfStalled(awaitsOthers bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.steppedAt.IsZero():
	case !awaitsOthers:
		p.steppedAt = time.Now()
	case time.Since(p.steppedAt) >= stallHops*p.height.schedule.Hop():
		p.close()
	}
}

// excuse leaves a pause out of the time that the vote has stood still.
func (p *post) excuse(pause time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.steppedAt.IsZero() {
		p.steppedAt = p.steppedAt.Add(pause)
	}
}

func (p *post) close() {
	if !p.closed {
		p.closed = true
		for member := range p.height.Committee.Size() {
			p.sendAgain(member)
		}
	}
}

// sendAgain sends a member all that was posted, once. Those messages mostly share a packet.
func (p *post) sendAgain(member int) {
	if p.straight[member] {
		return
	}
	p.straight[member] = true
	if p.intent != nil {
		p.height.Net.Send(p.intent, member)
	}
	if answer := p.answers[member]; answer != nil {
		p.height.Net.Send(answer, member)
	}
	for _, v := range p.votes {
		p.height.Net.Send(v, member)
	}
}
