package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/feeds"
	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/spec"
)

// A holding carries out the machine's orders for one mirror's lease, on a socket that hears only that mirror.
// Anybody on the path can forge a datagram, so one gives only what proves itself, and confirms nothing.
type holding struct {
	client  *Client
	mirror  int
	to      netip.AddrPort
	socket  net.Conn
	pairing gate // its own, so that forged datagrams hold no stream up

	doubtedAt time.Time // when the mirror last named an unknown committee
	sealed    uint64    // the newest height, by its last status

	// The feed's lock guards the rest.
	holder     *lease.Holder
	rank       int
	shown      uint64 // the newest round that it has given, or that is being checked
	prepared   uint64 // the newest round that it has prepared for
	worksUntil time.Time
	fetched    uint64 // the first round of the last fetch,
	fetches    int    // and how many there have been since one was answered
	answered   bool   // openings have come since the last fetch
	seal       *lease.SealFetch
	height     uint64 // of that seal
}

// nobody is the source of what a datagram has proved, so that no hearing counts that as a server's confirmation.
const nobody = ""

func dialUDP(to netip.AddrPort) (net.Conn, error) { return net.Dial("udp", to.String()) }

// takeOffer reports whether the client can have a lease from a stream's mirror. Datagrams go only to
// the address of that very connection, so no mirror can aim a crowd at a stranger.
func (f *feed) takeOffer(s *stream, a *answer) bool {
	port, err := strconv.ParseUint(a.response.Header.Get(lease.PortHeader), 10, 16)
	if err != nil || port == 0 || !a.conn.peer.IsValid() {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	m, to := &f.mirrors[s.mirror], netip.AddrPortFrom(a.conn.peer, uint16(port))
	if m.stream != s {
		return false
	} else if m.lease != nil && m.lease.to == to {
		return true
	}
	socket, err := s.dialUDP(to)
	if err != nil {
		return false
	}
	m.endLease()
	m.lease = &holding{client: s.Client, mirror: s.mirror, to: to, socket: socket, pairing: make(gate, 1),
		holder: lease.NewHolder(spec.Hash(s.hash))}
	go m.lease.listen()
	return true
}

func (m *followed) endLease() {
	if m.lease != nil {
		m.lease.ask(lease.Release())
		m.lease.socket.Close()
		m.lease = nil
	}
}

// restsOnLeases reports whether all the feeds that work are leases.
func (f *feed) restsOnLeases() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !slices.ContainsFunc(f.mirrors, func(m followed) bool { return m.stream != nil && m.stream.works })
}

// ask ignores a failure, which is like a datagram that is lost. It needs the feed's lock, so it must not wait.
func (h *holding) ask(want lease.Want) { h.send(h.holder.Ask(want)) }

func (h *holding) send(datagram []byte) {
	_ = h.socket.SetWriteDeadline(time.Now().Add(jitter))
	_, _ = h.socket.Write(datagram)
}

func (h *holding) renew(rank int) {
	h.rank = rank
	h.ask(lease.Hold(uint8(rank), lease.Term))
}

// fetch asks for openings, unless datagrams have twice failed to bring them. Some networks drop only the long ones.
func (h *holding) fetch(from uint64, count int) bool {
	if from != h.fetched && h.answered {
		h.fetches = 0
	}
	h.fetched, h.answered = from, false
	h.fetches++
	h.ask(lease.Openings(from, count))
	return h.fetches <= 2
}

func (h *holding) listen() {
	for buffer := make([]byte, lease.MaxSize+1); ; {
		n, err := h.socket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		// Any other error says that an ask was refused, which the machine sees as silence.
		if a, err := lease.ParseAnswer(buffer[:n]); err == nil {
			h.take(&a)
		}
	}
}

func (h *holding) take(a *lease.Answer) {
	c, f := h.client, h.client.feed
	f.mu.Lock()
	if a.IsFarewell(h.holder.Token()) && f.mirrors[h.mirror].lease == h {
		f.step(feeds.Event{Kind: feeds.Ended, Mirror: h.mirror})
	}
	again, ok := h.holder.Take(a)
	if again != nil {
		h.send(again)
	}
	var seal []byte
	if ok && h.seal != nil {
		seal = h.seal.Add(a)
	}
	if seal != nil {
		h.seal = nil // so each ask costs one check at most
	}
	height := h.height
	h.answered = h.answered || (ok && a.Kind == lease.KindOpenings)
	f.mu.Unlock()

	switch {
	case seal != nil:
		// A seal that fails is asked of the next mirror a round later, and is read if its round comes first.
		proved, err := withLineage(context.Background(), c, c.servers[h.mirror], seal, c.chain.VerifySealBytes)
		if err == nil && proved.FirstEpoch == (height-1)*c.chain.EpochsPerBlock() {
			c.takeLeasedSeal(height, c.noteSeal(nobody, proved))
		}
	case ok && a.Kind != lease.KindPiece:
		if a.Kind == lease.KindStatus {
			h.sealed = a.Sealed
			h.hearObjections(a)
		}
		c.noteNewest(c.servers[h.mirror], h.sealed) // that seal may have come since the status
		if !slices.ContainsFunc(a.Copies(), h.isFalse) && a.Kind != lease.KindOpenings {
			h.tell(a)
		}
	}
}

// isFalse takes a copy in, unless its round is of no more use. For a period after a false one, all count as false.
func (h *holding) isFalse(given spec.Copy) bool {
	f := h.client.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if known := f.copies[given.Number%keptRounds]; len(h.pairing) > 0 || (known.Number == given.Number && known != given) {
		return true
	} else if given.Number < f.next {
		return false
	}
	before := h.shown
	h.shown = max(before, given.Number) // or the waiters for the rounds that it skips would go off to read them
	f.mu.Unlock()
	err := h.client.takeCopy(context.Background(), origin{h.client.servers[h.mirror], true}, h.pairing, given)
	f.mu.Lock()
	if err != nil {
		h.shown = before
		f.wake()
	}
	f.noteFetched(h.mirror)
	return err != nil
}

// tell passes a copy or a status on to the machine, and prepares for the round after it.
func (h *holding) tell(a *lease.Answer) {
	c, f := h.client, h.client.feed
	event := feeds.Event{Kind: feeds.Granted, Mirror: h.mirror, Round: a.Copy.Number}
	if a.Kind == lease.KindCopy {
		event.Kind, event.Late = feeds.Copy, c.isLate(a.Copy.Number)
	} else if a.Outcome != lease.Granted {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mirrors[h.mirror].lease != h {
		return
	}
	if a.Kind == lease.KindCopy {
		f.noteEvent(h.mirror, f.clock.now()-f.copiedAt > c.chain.Period())
		h.worksUntil = time.Now().Add(2 * c.chain.Period())
	}
	if event.Round == f.next { // it has verified, and a much later copy has taken its place since
		f.next++
		f.wake()
	}
	if next := f.next; next > h.prepared {
		h.prepared = next
		time.AfterFunc(between(c.chain.Period()/8, c.chain.Period()*3/4), func() { h.prepare(next) })
	}
	f.step(event)
	f.aim()
}

// prepare asks for the next seal that the client lacks, from one to two blocks before it is needed. Where in that time
// differs between clients, so that a crowd spreads out. Each rank begins a round later, so that one mirror is enough.
// If a block is about to begin without the next seal, the two best ranks ask for its own again, because of resumes.
// The best has asked for the next one before that.
func (h *holding) prepare(next uint64) {
	c, perBlock := h.client, h.client.chain.RoundsPerBlock()
	c.prepareRound(next)
	c.feed.mu.Lock()
	defer c.feed.mu.Unlock()
	lead := perBlock + 1 + uint64(c.rules.Seed)%perBlock - min(uint64(h.rank), perBlock/4)
	for height := c.heightOf(next); height <= c.heightOf(next+lead); height++ {
		asksAgain := h.rank < 2 && next == (height-1)*perBlock+1 && c.heldSeal(next+perBlock) == nil
		if c.heldSeal(c.lastRoundOf(height)) != nil && !asksAgain {
			continue
		} else if h.seal == nil || h.height != height {
			h.seal, h.height = lease.NewSealFetch(height, int(c.chain.MaxSealSize())), height
		}
		h.ask(h.seal.Want())
		return
	}
}

// hearObjections lets a status move the hearings' clock forward, and have the mirror's lineage read if it names
// an unknown committee. A whole crowd hears that at once, so each client picks its moment.
func (h *holding) hearObjections(status *lease.Answer) {
	c, server := h.client, h.client.servers[h.mirror]
	c.hearings.mu.Lock()
	c.hearings.clock.noteAtLeast(server, time.UnixMilli(status.UnixMilli).Truncate(time.Second))
	c.hearings.mu.Unlock()
	named := beacon.Hash(status.Committee)
	isUnknown := func() bool {
		return !slices.ContainsFunc(c.chain.Committees(), func(known beacon.Committee) bool { return known.Hash == named })
	}
	if named != c.chain.NewestCommittee() && time.Since(h.doubtedAt) > c.span() && isUnknown() {
		h.doubtedAt = time.Now()
		time.AfterFunc(rand.N(c.span()/2), func() {
			if isUnknown() {
				_ = c.learn(purpose{kind: questioning, oneOff: true}.attach(context.Background()), server, c.chain, false)
			}
		})
	}
}
