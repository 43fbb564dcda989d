package client

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// A retired quorum's keys can certify another block of their own time, and no lineage contradicts that. So an answer
// that rests on such a block leaves only once every server has had its chance to show the block's seal.
// Two proved versions of one block stop the client, as two lineages do.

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
	heard chan struct{} // is closed once every prompt server's seal has been checked

	mu     sync.Mutex
	proved facts
}

// facts are what a seal, round or stamp says of a block: the hashes of its headers, by epoch or as lastHeader.
type facts map[uint64]string

// lastHeader is the key of the hash of a block's last header. The header that seals the block is no such fact,
// and nor are the certificates that it pins. Honest servers may hold different ones after members have lost records.
const lastHeader = noRound

// A sealLine is one server's requests for seals.
type sealLine struct {
	running  int
	waiting  []sealTurn
	answered int
}

type sealTurn struct {
	send func() // fetches the seal and checks it
	over func() // ends the wait for this server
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

// retirementOf returns the first round after the committee that seals a block, which is that of the next block.
func (c *Client) retirementOf(block uint64) (round uint64, known bool) {
	return c.chain.HandoverAfter((block+1)*c.chain.RoundsPerBlock() + 1)
}

// mayHaveRetired reports whether that round has come, by the clock or because the client has seen it.
// It also may have if the clock is plainly slow: a round has come early by it, or the handover is known too soon.
func (c *Client) mayHaveRetired(block uint64) bool {
	round, known := c.retirementOf(block)
	if !known {
		return false
	}
	now, newest := c.now(), c.feed.newest().Number
	longestNotice := c.chain.Lookahead() + 3*time.Duration(c.chain.RoundsPerBlock())*c.chain.Period()
	return round <= max(c.RoundAt(now), newest) || newest > c.RoundAt(now)+1 || c.Due(round).Sub(now) > longestNotice
}

// verdictOnRead says whether a round that has been read may be returned. It comes after [Client.verdictOn],
// since only the lineage shows who has retired.
func (c *Client) verdictOnRead(ctx context.Context, r *beacon.Round) error {
	encoded := r.Bytes() // which ends with the header and its certificate
	header, _ := spec.ParseHeader(encoded[len(encoded)-len(r.Certificate())-spec.HeaderSize:])
	return c.verdictOnBlock(ctx, c.blockOf(r.Number), facts{c.chain.EpochOf(r.Number): header.Hash().String()})
}

// verdictOnLive is the whole verdict on a round from the feed. A handover is known a lookahead before it happens. Until
// then the keys are not retired keys, and a crowd that follows the chain need not dial every server for each block.
func (c *Client) verdictOnLive(ctx context.Context, r *beacon.Round) error {
	if err := c.verdict(ctx); err != nil {
		return err
	}
	if !c.mayHaveRetired(c.blockOf(r.Number)) {
		return nil
	}
	return c.verdictOnRead(ctx, r)
}

// verdictOnStamp is verdictOnRead for a stamp, which begins with its block's last header.
func (c *Client) verdictOnStamp(ctx context.Context, s *beacon.Stamp) error {
	last, _ := spec.ParseHeader(s.Bytes()) // it has been verified
	return c.verdictOnBlock(ctx, c.blockOf(s.Through), facts{lastHeader: last.Hash().String()})
}

func (c *Client) verdictOnBlock(ctx context.Context, block uint64, answer facts) error {
	if b := c.compareBlock(block); b != nil {
		b.mu.Lock()
		c.prove(b, block, answer)
		b.mu.Unlock()
		select {
		case <-b.heard:
		case <-c.lineage.stopped:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return c.lineage.conflict()
}

// compareBlockAhead begins a block's comparison as soon as the lineage calls for it, unless stop is called sooner.
// A silent server then holds up a read, its lineage and its seal at the same time, and not one after another.
func (c *Client) compareBlockAhead(block uint64) (stop func()) {
	return c.whenSucceeded(block, func() { c.compareBlock(block) })
}

// compareBlocksFrom begins the comparisons that a watch's next batch of rounds will need, so that a silent server does
// not hold up each block. It leaves out those that [Client.verdictOnLive] does.
func (c *Client) compareBlocksFrom(round uint64) {
	if c.checkNumber(round) != nil {
		return
	}
	for block := c.blockOf(round); block <= c.blockOf(round+batch) && c.mayHaveRetired(block); block++ {
		c.compareBlock(block)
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

// compareBlock returns a block's comparison, which it begins if need be. That is nil if the block needs none.
func (c *Client) compareBlock(block uint64) *pastBlock {
	if _, known := c.retirementOf(block); !known || len(c.servers) == 1 || c.lineage.conflict() != nil {
		return nil
	}
	p := c.past
	p.mu.Lock()
	defer p.mu.Unlock()
	if b := p.blocks[block]; b != nil {
		return b
	}
	b := &pastBlock{heard: make(chan struct{}), proved: facts{}}
	p.blocks[block] = b
	var asking sync.WaitGroup
	for _, server := range c.servers {
		if p.lines[server] == nil {
			p.lines[server] = &sealLine{}
		}
		asking.Add(1)
		line := p.lines[server]
		line.waiting = append(line.waiting, sealTurn{over: asking.Done, send: func() {
			c.hearSeal(server, line, b, block, sync.OnceFunc(asking.Done))
		}})
		line.advance()
	}
	go func() {
		asking.Wait()
		close(b.heard)
		time.AfterFunc(c.notice(), func() { // so that a server which failed is asked again, as it is for its lineage
			p.mu.Lock()
			defer p.mu.Unlock()
			delete(p.blocks, block)
		})
	}()
	return b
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
	defer over()
	defer c.clock.afterFunc(pageWait, func() { leaving.Do(func() { leave(false); over() }) }).stop()
	body, err := c.fetch(purpose{apart: true}.attach(context.Background()), server,
		fmt.Sprintf("/v1/epochs/%d/seal", block*c.chain.EpochsPerBlock()), c.chain.MaxSealSize())
	leaving.Do(func() { leave(true) })
	if err != nil {
		return // a server that lacks the seal has nothing to show
	}
	says := c.factsOf(block, body)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.proved.include(says) { // so honest servers cost one check between them
		return
	}
	if seal, err := c.chain.VerifySeal(body); err == nil && seal.FirstEpoch == block*c.chain.EpochsPerBlock() {
		c.prove(b, block, says)
	}
}

// factsOf reads a seal before it is verified. Verification accepts no repeated or misspelt key, so it sees the same.
func (c *Client) factsOf(block uint64, body []byte) facts {
	var doc struct{ Epochs []spec.Hex }
	if json.Unmarshal(body, &doc) != nil {
		return nil
	}
	says := facts{}
	for i, epoch := range doc.Epochs {
		if len(epoch) < spec.HeaderSize {
			return nil
		}
		header, _ := spec.ParseHeader(epoch)
		says[block*c.chain.EpochsPerBlock()+uint64(i)] = header.Hash().String()
		says[lastHeader] = header.Hash().String()
	}
	return says
}

func (f facts) include(others facts) bool {
	for key, fact := range others {
		if f[key] != fact {
			return false
		}
	}
	return true
}

// prove takes verified facts, and stops the client if they contradict others. The caller holds the block's lock.
func (c *Client) prove(b *pastBlock, block uint64, says facts) {
	for key, fact := range says {
		if known, ok := b.proved[key]; ok && known != fact {
			c.stopForTwoVersions(block)
			return
		}
		b.proved[key] = fact
	}
}

func (c *Client) stopForTwoVersions(block uint64) {
	size := c.chain.RoundsPerBlock()
	c.lineage.stop(fmt.Errorf("%w: a retired committee's keys have certified two versions of rounds %d to %d",
		ErrConflict, block*size+1, (block+1)*size))
}
