package lessor

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/background"
)

// firstRanks are those that clients have their rounds from, while at most one of their mirrors fails.
const firstRanks = 2

// sendRounds sweeps the table for each new round, and again after each silence.
func (s *server) sendRounds(ctx context.Context) {
	senders := make([]*sender, s.cores)
	for i := range senders {
		senders[i] = &sender{write: s.Port.NewWriter().Write}
	}
	silence := min(s.Chain.Period()*9/8, 15*time.Second)
	repeat := time.NewTimer(silence)
	var order []uint32
	for {
		patience := s.Chain.Period() / 2
		select {
		case <-ctx.Done():
			return
		case <-s.newRound:
		case <-repeat.C:
			patience = 0
		}
		repeat.Reset(silence)
		if patience > 0 || s.CaughtUp() {
			order = s.table.order(order, s.age())
			s.sweep(ctx, order, senders, patience)
		}
		s.table.expire(s.age())
	}
}

// A sender has the room for one goroutine's part of a sweep.
type sender struct {
	write     func([]udp.Datagram) (refused int)
	holds     spec.Copy // in each of copies
	copies    [udp.Batch][lease.CopySize]byte
	datagrams [udp.Batch]udp.Datagram
}

// sweep sends the newest round to some slots, in their order. The senders take batches as they are ready, so one that
// has lost its core holds up only its own. The first ranks have every core. The others leave one free, and give way to
// any other work on the machine, for as long as the sweep has patience.
//
// A round that comes meanwhile takes the old one's place, and the sweep goes on, so that a backlog reaches the last
// rank too. But once the sweep's patience is spent the round ends it, so that neither a repeat nor too many leases
// make the first rank late.
func (s *server) sweep(ctx context.Context, order []uint32, senders []*sender, patience time.Duration) {
	began, round := s.age(), s.recent.Load().newest.Number
	var taken, sent atomic.Int64
	var group sync.WaitGroup
	for i, w := range senders[:min(len(senders), len(order)/udp.Batch+1)] {
		group.Go(func() {
			for ctx.Err() == nil {
				newest, first := s.recent.Load().newest, int(taken.Add(udp.Batch)-udp.Batch)
				overtaken := newest.Number != round && s.age()-began >= patience
				if first >= len(order) || newest.Number == 0 || overtaken {
					return
				}
				batch, rank := s.table.address(w, newest, order[first:min(first+udp.Batch, len(order))])
				refused := w.write(batch)
				s.metrics.copies.Add(float64(len(batch) - refused))
				sent.Add(int64(min(udp.Batch, len(order)-first) - refused))
				switch {
				case rank < firstRanks || s.cores == 1:
					runtime.Gosched() // for asks and HTTP
				case i == s.cores-1:
					return
				case s.age()-began < patience:
					background.GiveWay()
				}
			}
		})
	}
	group.Wait()
	s.metrics.unsent.Add(float64(len(order) - int(sent.Load())))
	s.metrics.sweeps.Observe((s.age() - began).Seconds())
}

// address returns a copy for each of some slots that is still held, and the least of their ranks.
func (t *table) address(w *sender, c spec.Copy, slots []uint32) (batch []udp.Datagram, rank uint8) {
	for i := 0; w.holds != c && i < udp.Batch; i++ {
		(&lease.Answer{Kind: lease.KindCopy, Copy: c}).Append(w.copies[i][:0])
	}
	w.holds = c
	batch, rank = w.datagrams[:0], spec.LastRank
	t.mu.RLock()
	defer t.mu.RUnlock()
	for n, i := range slots {
		if s := t.slot(i); s.ends != 0 {
			rank = min(rank, s.rank)
			lease.Readdress(w.copies[n][:], s.token)
			batch = append(batch, udp.Datagram{Remote: s.remote(), Local: t.locals[s.local], Data: w.copies[n][:]})
		}
	}
	return batch, rank
}

// order returns the slots whose leases have not run out, in the room of an earlier order.
// They go by rank. Within a rank networks take turns: the first lease of each goes before the next two of any, those
// before the next four, and so on.
func (t *table) order(room []uint32, now time.Duration) []uint32 {
	var starts [(spec.LastRank + 1) * maxCrowding]uint32
	start := func(s *slot) *uint32 { return &starts[int(s.rank)*maxCrowding+int(s.crowding)] }
	second := uint32(now / time.Second)
	t.mu.RLock()
	defer t.mu.RUnlock()
	for i := uint32(1); i <= t.used; i++ {
		if s := t.slot(i); s.ends > second {
			*start(s)++
		}
	}
	total := uint32(0)
	for class, count := range &starts {
		starts[class], total = total, total+count
	}
	order := slices.Grow(room[:0], int(total))[:total]
	for i := uint32(1); i <= t.used; i++ {
		if s := t.slot(i); s.ends > second {
			order[*start(s)] = i
			*start(s)++
		}
	}
	return order
}
