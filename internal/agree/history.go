package agree

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/dealing"
	"tallyglass.example/tallyglass/internal/wire"
)

const (
	pollEvery = time.Second
	// How many members to poll when a height is taking long: perhaps one knows better.
	// Polling all would double the messages of a beacon that is already struggling.
	pollWhenSlow = 8
	// A member one height behind is probably about to finish it by itself.
	grace = 2 * time.Second
	// Each further request for one block waits this much longer.
	hedge, maxHedges = 300 * time.Millisecond, 10
)

// catchUp finds and fetches certified blocks that this member missed. Claims
// only decide whom to ask: a block proves itself by its certificates.
type catchUp struct {
	claims      []uint64 // by member: its certified height, by its own word
	behindSince time.Time
	poll, ask   pacer

	// At this height:
	asks   int
	asked  map[int]int // by member
	proven bool        // more than f claim to be ahead
}

func (m *Machine) receiveStatus(from int, certified uint64) {
	m.catchUp.claims[from] = certified
	if certified < m.Certified() {
		m.Net.Send(&wire.Status{Certified: m.Certified()}, from)
	}
}

func (m *Machine) seekHistory(now time.Time) {
	c := &m.catchUp
	if c.poll.ready(now, pollEvery) {
		peers, count := m.Net.Peers(), 1
		if m.decided != nil || now.After(m.schedule.Start(m.height).Add(2*m.schedule.WorstTurn(0))) {
			count = pollWhenSlow
		}
		m.Random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		m.Net.Send(&wire.Status{Certified: m.Certified()}, peers[:min(count, len(peers))]...)
		if len(peers) == 0 {
			c.poll = pacer{}
		}
	}
	furthest := slices.Max(c.claims)
	if furthest < m.height {
		return
	}
	if c.behindSince.IsZero() {
		c.behindSince = now
	}
	if furthest == m.height && now.Sub(c.behindSince).Abs() < grace {
		return
	}
	ahead := slices.DeleteFunc(m.Net.Peers(), func(member int) bool { return c.claims[member] < m.height })
	if !c.proven && len(ahead) > beacon.Faults(m.Chain.Size()) {
		c.proven, c.asks = true, 0 // those so far may all have gone to liars
	}
	if len(ahead) > 0 && c.ask.ready(now, time.Duration(c.asks)*hedge) {
		m.Random.Shuffle(len(ahead), func(i, j int) { ahead[i], ahead[j] = ahead[j], ahead[i] })
		to := slices.MinFunc(ahead, func(a, b int) int { return c.asked[a] - c.asked[b] })
		c.asks, c.asked[to] = min(c.asks+1, maxHedges), c.asked[to]+1
		m.Net.Send(&wire.WantHistory{Height: m.height}, to)
	}
}

func (m *Machine) sendHistory(to int, height uint64) error {
	if height < 1 || height > m.Certified() {
		return nil
	}
	reply, err := m.history(height)
	if err != nil {
		return fmt.Errorf("reading height %d: %w", height, err)
	}
	m.Net.Send(reply, to)
	return nil
}

// history rebuilds a certified block from the store, so it can be served long
// after the ordering has forgotten it.
func (m *Machine) history(height uint64) (*wire.History, error) {
	var b Block
	if height > 1 {
		before, err := m.Disk.Seal(height - 1)
		if err != nil {
			return nil, err
		}
		for _, e := range before.Epochs {
			b.Certificates = append(b.Certificates, e.Certificate)
		}
	}
	epochs := m.tip
	if height < m.Certified() {
		seal, err := m.Disk.Seal(height)
		if err != nil {
			return nil, err
		}
		epochs = seal.Epochs
	}
	reply := &wire.History{Height: height}
	for _, e := range epochs {
		shares, err := m.Disk.Shares(e.Header.Epoch)
		if err != nil {
			return nil, err
		}
		b.Sets = append(b.Sets, dealing.Set{Commitments: shares.Commitments, Shares: shares.Encrypted})
		reply.Epochs = append(reply.Epochs, e.Bytes()...)
	}
	reply.Block = b.Bytes()
	return reply, nil
}

func (m *Machine) receiveHistory(from int, h *wire.History) error {
	if h.Height != m.height {
		return nil
	}
	b, epochs, err := m.checkHistory(h)
	if err != nil {
		m.catchUp.claims[from] = 0
		return nil
	}
	if err := m.putShares(b); err != nil {
		return err
	}
	return m.finish(b, epochs)
}

// checkHistory rebuilds the headers from the block and this member's own tip,
// and checks their certificates. The quorum that signed them decided the block.
func (m *Machine) checkHistory(h *wire.History) (*Block, []beacon.Epoch, error) {
	c := m.Chain
	b, err := ParseCertified(c, h.Height, h.Block)
	if err != nil || len(h.Epochs) != c.Cap*c.EpochSize() {
		return nil, nil, errors.New("wrong length")
	}
	var v [][]byte
	var certificates []beacon.Certificate
	for data := range slices.Chunk(slices.Clone(h.Epochs), c.EpochSize()) {
		e, _ := c.ParseEpoch(data) // the length is right
		v, certificates = append(v, e.V), append(certificates, e.Certificate)
	}
	epochs := m.tip.next(c, b, v)
	for i := range epochs {
		if err := c.CheckCertificate(epochs[i].Header, certificates[i]); err != nil {
			return nil, nil, err
		}
		epochs[i].Certificate = certificates[i]
	}
	return b, epochs, nil
}
