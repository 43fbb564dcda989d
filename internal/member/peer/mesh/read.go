package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	minKeepalive = 100 * time.Millisecond
	penalty      = time.Second // for a malformed message, or a link that breaks the rules
	// A TLS record below this size is charged as a small one. A small frame among others in one record costs much less.
	smallSize, smallFrameCost = 1 << 10, 0.125
	// The bulk lanes together may save up their part of the network link for this long.
	downlinkBurst = 50 * time.Millisecond
)

var errFraming = errors.New("the peer sent a frame that no member sends")

// A reader takes a link's messages as fast as the peer's account allows. While
// it waits, TCP slows the sender down.
type reader struct {
	*link
	ctx      context.Context
	paying   *account.Lane
	partial  [classes]partial // messages of which more is to come
	extended time.Time        // when the deadline was last moved
}

// A partial is kept in pieces, so that it takes no more memory than has arrived.
type partial struct {
	pieces [][]byte // each but the last has the size of a record
	size   int
}

func (m *Mesh) read(ctx context.Context, l *link, peer *peer) error {
	r := &reader{link: l, ctx: ctx, paying: &peer.account.Fast}
	if l.lane == Bulk {
		r.paying = &peer.account.Bulk
	}
	for {
		message, err := r.next()
		if errors.Is(err, errWaste) || errors.Is(err, errFraming) {
			m.logRefusal(peer, "dropped a member's link", err)
			r.paying.Small.Suspend(penalty)
		}
		if err != nil {
			return err
		}
		if err := m.Deliver(ctx, peer.number, l.lane, message); err != nil {
			m.logRefusal(peer, "refused a member's message", err)
			r.paying.Small.Suspend(penalty)
			r.paying.Small.Pay(ctx, 0) // which waits it out
		}
		l.unfinished.Add(-int64(len(message)))
	}
}

// next returns the next whole message.
func (r *reader) next() ([]byte, error) {
	var beat time.Time
	for {
		var head [headSize]byte
		if _, err := io.ReadFull(r, head[:]); err != nil {
			return nil, err
		}
		class, more, size := parseHead(head)
		if class >= classes || (r.lane == Fast && class != Unpaced) {
			return nil, fmt.Errorf("%w: its class is %d", errFraming, class)
		}
		if total := r.partial[class].size + size; total > r.limit() {
			return nil, fmt.Errorf("%w: a message of %d bytes is over the limit", errFraming, total)
		}
		if size == 0 {
			if early := minKeepalive - time.Since(beat); early > 0 {
				delay.Sleep(r.ctx, early)
			}
			beat = time.Now()
			continue
		}
		if size < smallSize {
			r.paying.Small.Pay(r.ctx, smallFrameCost)
		}
		if err := r.makeRoom(size); err != nil {
			return nil, err
		}
		p := &r.partial[class]
		if err := p.read(r, size, more); err != nil {
			return nil, err
		}
		if !more {
			return p.finish(), nil
		}
	}
}

// makeRoom counts the memory for a frame. Each link has room for a small message. The room for large ones is
// too little to divide, so it is the whole seat's, and the link with the older keys is closed if they take too much.
// A thief's keys are older than those that its victim renews to, so it cannot keep the victim's blocks out.
func (r *reader) makeRoom(size int) error {
	limits := r.peer.account.Limits()
	small, room := int64(r.raw.mesh.limit(Fast)), int64(limits.Unfinished)
	large := func(l *link) int64 { return max(0, l.unfinished.Load()-small) }
	total := r.unfinished.Add(int64(size))
	if large(r.link) == 0 {
		return nil
	}
	if large(r.link) > room {
		return fmt.Errorf("%w: its unfinished messages hold over %d bytes", errFraming, room)
	}
	for _, l := range slices.Backward(r.bulkOfSeat()) {
		if held := large(l); held > room {
			l.close()
		} else {
			room -= held
		}
	}
	// Tiny frames must not each cost a look at every link.
	if own := int64(limits.OwnUnfinished); total > own && total%recordSize < int64(size) {
		r.raw.mesh.makeCommonRoom(own, int64(limits.CommonUnfinished))
	}
	return r.ctx.Err()
}

// read appends size bytes. It allocates as they arrive, since a length is only a claim.
func (p *partial) read(r io.Reader, size int, more bool) error {
	for size > 0 {
		used := p.size % recordSize
		step := min(size, recordSize-used)
		if used == 0 && more {
			p.pieces = append(p.pieces, make([]byte, 0, recordSize))
		} else if used == 0 {
			p.pieces = append(p.pieces, make([]byte, 0, step))
		}
		last := &p.pieces[len(p.pieces)-1]
		*last = (*last)[:used+step]
		if _, err := io.ReadFull(r, (*last)[used:]); err != nil {
			return err
		}
		p.size += step
		size -= step
	}
	return nil
}

// finish returns the message, in no more memory than it needs, and makes way for the next.
func (p *partial) finish() []byte {
	message := p.pieces[0]
	if len(message) < p.size || cap(message) > p.size {
		message = slices.Concat(p.pieces...)
	}
	*p = partial{}
	return message
}

// Read lets TLS take one more record at most, which must therefore yield data,
// and charges the peer for it.
func (r *reader) Read(b []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	if now := time.Now(); now.Sub(r.extended) > keepalive/2 {
		r.extended = now
		r.conn.SetReadDeadline(r.raw.mesh.deadline(now.Add(idleTimeout)))
	}
	const allowed = 2 * recordSize
	r.raw.records, r.raw.bytes = 1, allowed
	n, err := r.conn.Read(b)
	if raw := allowed - r.raw.bytes; raw > 0 {
		r.charge(raw)
	}
	return n, err
}

// charge takes a record of so many raw bytes from the account, and waits until that has been earned.
func (r *reader) charge(raw int) {
	var small float64
	if raw < smallSize {
		small = 1
	}
	r.paying.Bytes.Pay(r.ctx, float64(raw))
	r.paying.Small.Pay(r.ctx, small)
	if r.lane != Bulk {
		return
	}
	if wait := r.raw.mesh.downlink.Spend(float64(raw)); wait > 0 {
		delay.Sleep(r.ctx, wait)
	}
}
