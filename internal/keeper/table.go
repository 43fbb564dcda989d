package keeper

import (
	"math/bits"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	blockSize = 256
	// Ranks beyond lastRank are swept with it.
	lastRank = 7
	// turnSize is how many of a network's streams have the first turn in their rank. Each later turn is twice as large.
	turnSize = 64
)

// A table holds the parked streams, in blocks.
type table struct {
	blocks []block

	mu       sync.Mutex
	free     int
	networks map[netip.Prefix]int // how many places each holds
	recent   map[int32]int        // for each class, the block that last took a stream
}

// A block is the streams that one thread sweeps at a time. Whoever has locked it owns them, and their slots.
type block struct {
	sync.Mutex
	first   int      // the index of its first slot
	slots   []slot   // which the kernel program sees too
	streams []stream // nil until its first use

	class atomic.Int32  // lower ones are swept first
	swept atomic.Uint64 // the end of the log at its last sweep
	wake  atomic.Int64  // when it needs another, though the log has not grown

	vacant []uint8 // table.mu guards it
}

func newTable(slots []slot) *table {
	t := &table{free: len(slots), networks: map[netip.Prefix]int{}, recent: map[int32]int{}}
	t.blocks = make([]block, (len(slots)+blockSize-1)/blockSize)
	for i := range t.blocks {
		b := &t.blocks[i]
		b.first, b.slots = i*blockSize, slots[i*blockSize:min(len(slots), (i+1)*blockSize)]
		for index := range slices.Backward(b.slots) {
			b.vacant = append(b.vacant, uint8(index))
		}
	}
	return t
}

func (b *block) isEmpty() bool { return len(b.vacant) == len(b.slots) }

// networkOf returns the widest network by which a mirror shares its places.
func networkOf(address netip.Addr) netip.Prefix {
	if address.Is4() {
		return netip.PrefixFrom(address, 24).Masked()
	}
	return netip.PrefixFrom(address, 32).Masked()
}

// reserve finds a client a place, or returns nil. A network gets one only while it holds fewer than are free.
// So one can take half of the table at most, a small one finds room to the last, and nobody is ever evicted.
func (t *table) reserve(client netip.Addr, rank uint8) (b *block, index int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	network := networkOf(client)
	held := t.networks[network]
	if held >= t.free {
		return nil, 0
	}
	b = t.blockFor(int32(min(rank, lastRank))<<8 | int32(bits.Len(uint(held/turnSize))))
	index, b.vacant = int(b.vacant[len(b.vacant)-1]), b.vacant[:len(b.vacant)-1]
	t.networks[network]++
	t.free--
	return b, index
}

// blockFor returns a block with room: of a class if it can, or else an empty one, or else any.
func (t *table) blockFor(class int32) (found *block) {
	for i, from := 0, t.recent[class]; i < len(t.blocks); i++ {
		b := &t.blocks[(from+i)%len(t.blocks)]
		if len(b.vacant) > 0 && b.class.Load() == class {
			found = b
			break
		} else if len(b.vacant) > 0 && (found == nil || (b.isEmpty() && !found.isEmpty())) {
			found = b
		}
	}
	if found.isEmpty() {
		found.class.Store(class)
	}
	t.recent[class] = found.first / blockSize
	return found
}

// fill puts a stream in the place that was reserved for it.
func (b *block) fill(index int, s stream) {
	b.Lock()
	defer b.Unlock()
	if b.streams == nil {
		b.streams = make([]stream, len(b.slots))
	}
	b.streams[index] = s
	b.wake.Store(0)
}

func (t *table) release(b *block, index int, client netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	b.vacant = append(b.vacant, uint8(index))
	t.free++
	network := networkOf(client)
	t.networks[network]--
	if t.networks[network] == 0 {
		delete(t.networks, network)
	}
}

func (t *table) held() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := &t.blocks[len(t.blocks)-1]
	return last.first + len(last.slots) - t.free
}

// due appends the blocks that need a sweep, in the order of their classes.
func (t *table) due(blocks []*block, l *log, now time.Duration) []*block {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.blocks {
		b := &t.blocks[i]
		if !b.isEmpty() && (b.swept.Load() != l.end() || b.wake.Load() <= int64(now)) {
			blocks = append(blocks, b)
		}
	}
	slices.SortStableFunc(blocks, func(a, b *block) int { return int(a.class.Load() - b.class.Load()) })
	return blocks
}
