package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// A retired quorum's keys can certify another block of their own time, and no lineage contradicts that. So an answer
// that rests on such a block leaves only once every server has had its chance to show the block's seal.
// Two proved versions of one block stop the client, as two lineages do.
//
// That holds as soon as a successor is known, since only a clock could say that the handover is still to come. A crowd
// that follows the chain must not dial every server for that, so each stream shows its own server's seals beforehand.

// mostComparing is for how many seals a server is waited for at a time. Further requests wait for a turn.
const mostComparing = mostInBurst

// past is a client's watch over the blocks that retired committees have sealed. Blocks are counted from 0.
type past struct {
	mu     sync.Mutex
	blocks map[uint64]*pastBlock
	lines  map[string]*sealLine // by server
	grown  chan struct{}        // is closed and replaced when the lineage grows
}

// A pastBlock is the comparison of one block.
type pastBlock struct {
	chances map[string]*chance // by server; the lock of the past guards them

	mu     sync.Mutex
	proved facts
	split  bool // whether some proved facts contradict others
	seals  []*blockSeal
	kept   *blockSeal // the one that the next block names, if the client has had to find that out
}

// A chance is one server's part in a comparison.
type chance struct {
	shown   bool          // it has given a proved seal, and is not asked again
	endedAt time.Time     // when answers last ceased to wait for it
	asking  chan struct{} // is closed at that point of the request that is under way, if there is one
}

// facts are what a seal, round or stamp says of a block: the hashes of its headers, by epoch or as lastHeader.
type facts map[uint64]string

// lastHeader is the key of the hash of a block's last header. The header that seals the block is no such fact,
// and nor are the certificates that it pins. A resume can leave different ones behind, so see [Client.keptSeal].
const lastHeader = noRound

// A sealLine is one server's requests for seals.
type sealLine struct {
	running  int
	waiting  []sealTurn
	answered int
}

type sealTurn struct {
	send func() // fetches the seal and checks it
	over func() // ends the wait for this server, and needs the lock of the past
}

func newPast() *past {
	return &past{blocks: map[uint64]*pastBlock{}, lines: map[string]*sealLine{}, grown: make(chan struct{})}
}

func (p *past) noteGrowth() {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.grown)
	p.grown = make(chan struct{})
}

func (c *Client) blockOf(round uint64) uint64 { return (round - 1) / c.chain.RoundsPerBlock() }

func (c *Client) firstRoundOf(block uint64) uint64 { return block*c.chain.RoundsPerBlock() + 1 }

// retirementOf returns the first round after the committee that seals a block, which is that of the next block.
func (c *Client) retirementOf(block uint64) (round uint64, known bool) {
	return c.chain.HandoverAfter(c.firstRoundOf(block + 1))
}

// verdictOnRead says whether a round that has been read may be returned, and gives it the certificate that the chain
// has kept. It comes after [Client.verdictOn], since only the lineage shows who has retired.
func (c *Client) verdictOnRead(ctx context.Context, r *beacon.Round) error {
	encoded := r.Bytes() // which ends with the header and its certificate
	header, _ := spec.ParseHeader(encoded[len(encoded)-len(r.Certificate())-spec.HeaderSize:])
	b, err := c.verdictOnBlock(ctx, c.blockOf(r.Number), facts{header.Epoch: header.Hash().String()})
	if err != nil || b == nil {
		return err
	}
	return c.settleCertificate(ctx, b, r)
}

// verdictOnLive is the whole verdict on a round from the feed.
func (c *Client) verdictOnLive(ctx context.Context, r *beacon.Round) error {
	defer c.compareBlockAhead(c.blockOf(r.Number))()
	if err := c.verdict(ctx); err != nil {
		return err
	}
	return c.verdictOnRead(ctx, r)
}

// verdictOnStamp is verdictOnRead for a stamp, which begins with its block's last header.
func (c *Client) verdictOnStamp(ctx context.Context, s *beacon.Stamp) error {
	last, _ := spec.ParseHeader(s.Bytes()) // it has been verified
	_, err := c.verdictOnBlock(ctx, c.blockOf(s.Through), facts{lastHeader: last.Hash().String()})
	return err
}

// verdictOnBlock holds an answer to its block's comparison, and returns that, or nil if the block needs none.
func (c *Client) verdictOnBlock(ctx context.Context, block uint64, answer facts) (*pastBlock, error) {
	b, pending := c.compareBlock(block, 0)
	if b != nil {
		b.mu.Lock()
		c.prove(b, block, answer)
		if held := c.heldSeal(c.firstRoundOf(block)); held != nil {
			c.takeSeal(b, block, held)
		}
		b.mu.Unlock()
	}
	for _, over := range pending {
		select {
		case <-over:
		case <-c.lineage.stopped:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return b, c.lineage.conflict()
}

// compareBlockAhead begins a block's comparison as soon as the lineage calls for it, unless stop is called sooner.
// A silent server then holds up a read, its lineage and its seal at the same time, and not one after another.
func (c *Client) compareBlockAhead(block uint64) (stop func()) {
	return c.whenSucceeded(block, func() { c.compareBlock(block, 0) })
}

// compareBlocksNear begins or renews the comparisons that a round and those soon after it will need, so that a server
// without a stream does not hold them up.
func (c *Client) compareBlocksNear(round uint64) {
	for block := c.blockOf(round); block <= c.blockOf(round+c.lead()); block++ {
		c.compareBlock(block, c.notice()/2)
	}
}

// lead is how many rounds early a waiting client compares a block. It differs, so that a crowd spreads out.
func (c *Client) lead() uint64 {
	return uint64(c.lineage.margin * float64(c.notice()) / float64(c.chain.Period()))
}

// compareBlocksFrom begins the comparisons that a watch's next batch of rounds will need, so that a silent server does
// not hold up each block. Before a handover it leaves them to the streams. A wrong clock can thus cost only time.
func (c *Client) compareBlocksFrom(round uint64) {
	if c.checkNumber(round) != nil {
		return
	}
	present := max(c.RoundAt(c.now()), c.feed.newest().Number)
	for block := c.blockOf(round); block <= c.blockOf(round+batch); block++ {
		if retirement, known := c.retirementOf(block); known && retirement <= present {
			c.compareBlock(block, 0)
		}
	}
}

// whenSucceeded calls then once the committee that seals a block has a known successor, unless stop comes sooner.
func (c *Client) whenSucceeded(block uint64, then func()) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for {
			c.past.mu.Lock()
			grown := c.past.grown
			c.past.mu.Unlock()
			if _, known := c.retirementOf(block); known {
				then()
				return
			}
			select {
			case <-grown:
			case <-stopped:
				return
			}
		}
	}()
	return func() { close(stopped) }
}

// compareBlock returns a block's comparison, or nil if it needs none, and what an answer must wait for.
// A server that has failed is asked again after the notice, as it is for its lineage, or earlier by some margin.
func (c *Client) compareBlock(block uint64, margin time.Duration) (b *pastBlock, pending []<-chan struct{}) {
	if _, known := c.retirementOf(block); !known || len(c.servers) == 1 || c.lineage.conflict() != nil {
		return nil, nil
	}
	c.past.mu.Lock()
	defer c.past.mu.Unlock()
	b = c.pastBlock(block)
	for _, server := range c.servers {
		its := b.chances[server]
		if its.shown || age(its.endedAt, time.Now()) < c.notice()-margin {
			continue
		} else if its.asking == nil {
			c.askForSeal(server, b, block)
		}
		pending = append(pending, its.asking)
	}
	return b, pending
}

// pastBlock returns what is known of a block. The caller holds the lock of the past.
func (c *Client) pastBlock(block uint64) *pastBlock {
	if c.past.blocks[block] == nil {
		b := &pastBlock{chances: map[string]*chance{}, proved: facts{}}
		for _, server := range c.servers {
			b.chances[server] = &chance{}
		}
		c.past.blocks[block] = b
		c.forgetLater(block)
	}
	return c.past.blocks[block]
}

// forgetLater drops a comparison after the notice, unless the streams are near its block.
func (c *Client) forgetLater(block uint64) {
	time.AfterFunc(c.notice(), func() {
		if next := c.feed.nextRound(); next > 0 && c.blockOf(next) <= block+1 && block <= c.blockOf(next+batch)+1 {
			c.forgetLater(block)
			return
		}
		c.past.mu.Lock()
		defer c.past.mu.Unlock()
		delete(c.past.blocks, block)
	})
}

// askForSeal puts a request in a server's line. The caller holds the lock of the past.
func (c *Client) askForSeal(server string, b *pastBlock, block uint64) {
	if c.past.lines[server] == nil {
		c.past.lines[server] = &sealLine{}
	}
	line, its := c.past.lines[server], b.chances[server]
	its.asking = make(chan struct{})
	over := sync.OnceFunc(func() {
		close(its.asking)
		its.asking, its.endedAt = nil, time.Now()
	})
	line.waiting = append(line.waiting, sealTurn{over: over, send: func() { c.hearSeal(server, line, b, block, over) }})
	line.advance()
}

// advance needs the lock of the past.
func (l *sealLine) advance() {
	for ; l.running < mostComparing && len(l.waiting) > 0; l.waiting = l.waiting[1:] {
		l.running++
		go l.waiting[0].send()
	}
}

// hearSeal takes one server's seal, and calls over once answers need not wait for it. What it says later still counts.
// Its time counts only from its turn, or a burst of reads would make a prompt server look silent.
func (c *Client) hearSeal(server string, line *sealLine, b *pastBlock, block uint64, over func()) {
	c.past.mu.Lock()
	before := line.answered
	c.past.mu.Unlock()
	var leaving sync.Once
	leave := func(answered bool) {
		c.past.mu.Lock()
		defer c.past.mu.Unlock()
		line.running--
		if answered {
			line.answered++
		} else if line.answered == before { // it is silent, and a burst must not wait for it again and again
			for _, turn := range line.waiting {
				turn.over()
			}
			line.waiting = nil
		}
		line.advance()
	}
	end := func() {
		c.past.mu.Lock()
		defer c.past.mu.Unlock()
		over()
	}
	defer end()
	defer c.clock.afterFunc(pageWait, func() { leaving.Do(func() { leave(false); end() }) }).stop()
	body, err := c.downloadSeal(purpose{apart: true}.attach(context.Background()), server, block*c.chain.EpochsPerBlock())
	leaving.Do(func() { leave(true) })
	if err == nil { // a server that lacks the seal has nothing to show
		c.takeShown(server, b, block, c.provedSeal(b, block, body))
	}
}

// showSeals has a stream's server show the seals of its next rounds, while the connection is free. It does so before
// any successor is known, since a crowd hears of one all at once, and in the middle of a block that must be compared.
// A new stream only gives rounds, since the client may be waiting for it.
func (s *stream) showSeals(count int) {
	if len(s.servers) == 1 {
		return
	}
	for block := s.blockOf(s.next); block <= s.blockOf(s.next+uint64(count)+s.lead()); block++ {
		if _, known := s.retirementOf(block); !known && s.heldSeal(s.firstRoundOf(block)) == nil {
			continue // it may not be sealed yet
		}
		s.past.mu.Lock()
		b := s.pastBlock(block)
		shown := b.chances[s.server].shown
		s.past.mu.Unlock()
		if !shown && !s.fresh {
			body, _ := s.downloadSeal(s.ctx, s.server, block*s.chain.EpochsPerBlock()) // if that fails, it shows none
			s.takeShown(s.server, b, block, s.provedSeal(b, block, body))
		}
	}
}

// takeOwn counts a seal as shown if the stream's own server gave it. Two streams often fetch one at the same time, and
// only one copy is held. To ask the other server again would cost its stream a round trip.
// Nor can this wait for [stream.showSeals], since the next block's seal may bring news of a handover first.
func (s *stream) takeOwn(block uint64, seal *blockSeal) {
	if len(s.servers) == 1 || seal.server != s.server {
		return
	}
	s.past.mu.Lock()
	b := s.pastBlock(block)
	s.past.mu.Unlock()
	s.takeShown(s.server, b, block, seal)
}

// takeShown takes the proved seal that a server has given, if any.
func (c *Client) takeShown(server string, b *pastBlock, block uint64, seal *blockSeal) {
	if seal == nil {
		return
	}
	b.mu.Lock()
	c.takeSeal(b, block, seal)
	b.mu.Unlock()
	c.past.mu.Lock()
	defer c.past.mu.Unlock()
	b.chances[server].shown = true
}

// provedSeal returns nil for a false seal. It takes a true one at once, so honest servers cost one check between them.
func (c *Client) provedSeal(b *pastBlock, block uint64, body []byte) *blockSeal {
	text := readSeal(body)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, seal := range append([]*blockSeal{c.heldSeal(c.firstRoundOf(block))}, b.seals...) {
		if seal != nil && seal.digest == text.digest {
			return seal
		}
	}
	verified, err := c.chain.VerifySeal(body)
	if err != nil || verified.FirstEpoch != block*c.chain.EpochsPerBlock() {
		return nil
	}
	seal := &blockSeal{Seal: verified, sealText: text}
	c.takeSeal(b, block, seal)
	return seal
}

// takeSeal takes a verified seal. The caller holds the block's lock.
func (c *Client) takeSeal(b *pastBlock, block uint64, seal *blockSeal) {
	if !slices.ContainsFunc(b.seals, func(known *blockSeal) bool { return known.digest == seal.digest }) {
		b.seals = append(b.seals, seal)
		c.prove(b, block, seal.says)
	}
}

// prove takes verified facts. If any contradict others, it stops the client once retired keys could have made them.
// The caller holds the block's lock.
func (c *Client) prove(b *pastBlock, block uint64, says facts) {
	for key, fact := range says {
		if known, ok := b.proved[key]; ok && known != fact {
			b.split = true
		}
		b.proved[key] = fact
	}
	if _, known := c.retirementOf(block); known && b.split {
		c.stopForTwoVersions(block)
	}
}

func (c *Client) stopForTwoVersions(block uint64) {
	size := c.chain.RoundsPerBlock()
	c.lineage.stop(fmt.Errorf("%w: a retired committee's keys have certified two versions of rounds %d to %d",
		ErrConflict, block*size+1, (block+1)*size))
}
