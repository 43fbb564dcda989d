package leases

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/spec"
)

// This file has the rules of internal/feeds for leases, and the Go client's for seals, in a tenth of the memory.

// millis is a time since the crowd began to arrive, or a duration.
type millis = int32

const (
	never       = math.MaxInt32
	renewEvery  = 20_000
	answerTime  = 250
	grace       = 500
	spread      = 100
	leastPause  = 2000
	starvedAsks = 2
	mostAsks    = 7
	fewLeases   = 2
	listLength  = 8
)

type client struct {
	mu                        sync.Mutex
	newest                    uint32 // it has all rounds from its first through this one; 0 until it has arrived
	shown                     uint32 // the newest that a mirror has given
	wake                      millis
	dueAt, starvedAt, renewAt millis
	waveAt, sealAt            millis
	sealed                    uint32 // it has the seals through this height
	pieces                    uint32 // and so many pieces of the next, from the mirror of sealRank
	sealRank, shownBy, waves  uint8
	listed                    uint8
	mirrors                   [listLength]uint8 // by rank
	_                         [8]byte           // so that a client fills four lines of the cache
	feeds                     [listLength]feed
}

type feed struct {
	cookie                     lease.Cookie
	silentAt, askedAt, retryAt millis
	asks                       uint8 // since it last granted one
	held                       bool
	unused                     uint8 // which can be read without the lock
}

func (c *client) list(mirrors []int) {
	c.listed = uint8(len(mirrors))
	for rank, mirror := range mirrors {
		c.mirrors[rank] = uint8(mirror)
	}
}

// A turn is a worker's time with one client.
type turn struct {
	*worker
	*client
	number int
}

// step makes the asks that are due, and returns the time of the next.
func (t turn) step() (wake millis) {
	if t.newest == 0 {
		t.arrive()
	}
	renews, starved := t.now >= t.renewAt, t.now >= t.starvedAt
	if renews {
		t.renewAt = t.now + renewEvery - rand.Int32N(renewEvery/10)
	}
	wake = min(t.renewAt, t.fetchMissing(), t.fetchSeal())
	if !starved {
		wake = min(wake, t.starvedAt)
	}
	working, sound := 0, 0
	for rank := range t.listed {
		if t.works(&t.feeds[rank]) {
			sound++
		}
	}
	for rank := range t.listed {
		f := &t.feeds[rank]
		wanted := working < t.hold || starved
		switch {
		case wanted && (!f.held || t.now >= t.askTime(rank, sound) || (renews && f.asks == 0)):
			t.askLease(rank)
		case !wanted && renews:
			f.held, f.asks = false, 0
			t.ask(rank, lease.Release())
		}
		if wanted {
			wake = min(wake, t.askTime(rank, sound))
		}
		if t.works(f) {
			working++
		}
	}
	return wake
}

// arrive gives a client what its streams would have given it so far.
func (t turn) arrive() {
	t.newest = uint32(max(1, t.chain.RoundAt(t.clock)))
	t.sealed = uint32(t.heightOf(uint64(t.newest) + 1 + t.sealLead(0)))
	t.dueAt, t.sealAt, t.starvedAt = never, never, t.now+t.period+grace+rand.Int32N(spread)
	for rank := range t.listed {
		t.feeds[rank].silentAt = t.now + t.silenceLimit()
	}
}

func (r *run) heightOf(round uint64) uint64 { return r.chain.HeightOf(r.chain.EpochOf(round)) }
func (r *run) silenceLimit() millis         { return min(r.period*9/8, 15_000) + grace }

// askTime has the later ranks wait with their tries, and a client with few leases ask before it is starved.
func (t turn) askTime(rank uint8, sound int) millis {
	f, place := &t.feeds[rank], millis(rank)
	at, soon := t.retryTime(f), t.starvedAt-answerTime
	if t.now >= f.silentAt {
		return max(at, min(at+place*leastPause/2, t.starvedAt+min(place, 4)*answerTime))
	} else if sound <= fewLeases && f.askedAt < soon {
		return min(at, soon)
	}
	return at
}

func (t turn) works(f *feed) bool { return f.held && t.now < f.silentAt }

func (t turn) retryTime(f *feed) millis {
	if f.asks == 0 {
		return f.silentAt
	} else if f.askedAt < t.starvedAt {
		return min(f.retryAt, t.starvedAt)
	}
	return min(f.retryAt, f.askedAt+leastPause)
}

func (t turn) askLease(rank uint8) {
	f := &t.feeds[rank]
	if t.now >= f.silentAt && (f.asks >= mostAsks || (f.asks >= starvedAsks && t.now >= t.starvedAt)) {
		t.count(dials)
	}
	pause := millis(answerTime) << min(f.asks, 6)
	f.held, f.asks = true, min(f.asks+1, mostAsks)
	f.askedAt, f.retryAt = t.now, t.now+pause+1+rand.Int32N(pause/2)
	t.ask(rank, lease.Hold(rank, lease.Term))
}

// ask sends an ask. Its serial is its kind, which is all that a client needs to make it again.
func (t turn) ask(rank uint8, want lease.Want) {
	mirror := int(t.mirrors[rank])
	ask := lease.Ask{
		Want: want, Chain: lease.TagOf(t.chain.Hash()), Token: t.token(t.number, mirror),
		Serial: uint32(want.Kind), Cookie: t.feeds[rank].cookie,
	}
	t.count(asks)
	t.end.send(clientAddress(t.number), mirrorAddress(mirror), ask.Append(t.room[:0]))
}

func (t turn) wantOf(kind lease.Kind, rank uint8) lease.Want {
	switch {
	case kind == lease.WantOpenings:
		return lease.Openings(uint64(t.newest)+1, int(t.shown)-int(t.newest))
	case kind == lease.WantSeal:
		return lease.Want{Kind: kind, Number: uint64(t.sealed) + 1, Piece: t.pieces, Count: lease.MaxPieces}
	case t.feeds[rank].held:
		return lease.Hold(rank, lease.Term)
	}
	return lease.Release()
}

// fetchMissing asks for skipped rounds, in waves of one, one, two and all.
func (t turn) fetchMissing() millis {
	if t.shown <= t.newest {
		t.waves = 0
		return never
	} else if t.waves > 0 && t.now < t.waveAt {
		return t.waveAt
	}
	size := t.listed
	if t.waves < 3 {
		size = min(size, max(1, t.waves))
	}
	for i := range size {
		t.count(gaps)
		t.ask((t.shownBy+t.waves+i)%t.listed, t.wantOf(lease.WantOpenings, 0))
	}
	t.waveAt = t.now + answerTime<<(min(max(t.waves, 2), 5)-2)
	t.waves = min(t.waves+1, 5)
	return t.waveAt
}

// sealLead is how many rounds ahead a client asks a rank for seals: from one block to two, and a round less for each.
func (t turn) sealLead(rank uint8) uint64 {
	perBlock := t.chain.RoundsThrough(1)
	return perBlock + uint64(t.token(t.number, 0)>>32)%perBlock - min(uint64(rank), perBlock/4)
}

func (t turn) needsSeal(rank uint8) bool {
	return uint64(t.newest)+1+t.sealLead(rank) > t.chain.RoundsThrough(uint64(t.sealed))
}

func (t turn) fetchSeal() millis {
	if t.now < t.sealAt {
		return t.sealAt
	}
	t.sealAt, t.pieces = never, 0
	for rank := uint8(0); rank < t.listed && t.needsSeal(rank); rank++ {
		if t.works(&t.feeds[rank]) {
			t.count(seals)
			t.ask(rank, t.wantOf(lease.WantSeal, rank))
		}
	}
	return never
}

func (t turn) hear(mirror int, a *lease.Answer, arrived time.Time) {
	rank := uint8(bytes.IndexByte(t.mirrors[:t.listed], uint8(mirror))) // it has the token, so it was asked
	if a.Kind == lease.KindPiece {
		t.hearPiece(rank, a)
		return
	} else if a.Kind == lease.KindOpenings {
		for _, c := range a.Copies() {
			t.takeCopy(rank, c, arrived)
		}
		t.waves = 0
		return
	} else if a.Copy.Number > 0 && !t.takeCopy(rank, a.Copy, arrived) {
		return
	}
	f := &t.feeds[rank]
	if a.Kind == lease.KindCopy {
		t.count(copies)
		f.silentAt = t.now + t.silenceLimit()
		return
	}
	f.cookie = a.Cookie
	switch {
	case a.Outcome == lease.Stale:
		t.ask(rank, t.wantOf(lease.Kind(a.Serial), rank))
	case a.Outcome == lease.Refused:
		t.count(refusals)
	case f.asks > 0 && t.now >= f.silentAt:
		f.asks, f.silentAt = 0, t.now+t.silenceLimit()
		if t.now < t.dueAt {
			f.silentAt = min(f.silentAt, t.starvedAt+answerTime)
		}
	default:
		f.asks = 0
	}
}

func (t turn) hearPiece(rank uint8, a *lease.Answer) {
	if !t.truth.putsOff(a) && !t.truth.hasPiece(a) {
		t.wrong("piece %d of seal %d from %s is false", a.Piece, a.Number, t.URLs[t.mirrors[rank]])
		return
	} else if a.Number != uint64(t.sealed)+1 || (t.pieces > 0 && rank != t.sealRank) {
		return
	}
	t.sealRank, t.pieces = rank, t.pieces+1 // the cable repeats nothing, but the workers may take pieces in any order
	if t.pieces*lease.PieceSize >= a.SealSize {
		t.sealed, t.pieces = t.sealed+1, 0
	} else if t.pieces%lease.MaxPieces == 0 {
		t.ask(rank, t.wantOf(lease.WantSeal, rank))
	}
}

// takeCopy reports whether a copy is true. The client has a round once it has the one before, and the round's seal.
func (t turn) takeCopy(rank uint8, c spec.Copy, arrived time.Time) bool {
	if !t.truth.has(c) {
		t.falseCopy(t.URLs[t.mirrors[rank]], c)
		return false
	} else if c.Number <= uint64(t.newest) {
		return true
	}
	if c.Number > uint64(t.shown) {
		t.shown, t.shownBy = uint32(c.Number), rank
	}
	if c.Number == uint64(t.newest)+1 && c.Number <= t.chain.RoundsThrough(uint64(t.sealed)) {
		t.newest++
		t.dueAt = min(t.dueAt, t.now) + t.period + t.period/2000 + 1
		t.starvedAt = max(t.dueAt, t.now) + grace + rand.Int32N(spread)
		t.deliver(c.Number, rank, arrived)
	}
	if t.sealAt == never && t.needsSeal(0) {
		t.sealAt = t.now + t.period/8 + rand.Int32N(t.period*5/8)
	}
	return true
}
