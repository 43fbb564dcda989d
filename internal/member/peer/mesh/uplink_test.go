package mesh

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	starSize = 13
	hub      = starSize - 1
	hubMbit  = 8
	hubSpeed = hubMbit * 1e6 / 8
	hubPaced = 0.75 * hubSpeed
	block    = 250_000
)

// The limits are restated here, so that no change to them goes unnoticed.
const (
	unpacedPart, callsPart           = 0.25, 0.05
	pacedQueueBytes                  = 1 << 20
	smallBurst, smallPerSecond       = 1000, 6000
	handshakesPerSec, handshakeBurst = 500, 20 // the first is a flood's
	restriction                      = 10 * time.Second
)

var thirteen = sync.OnceValue(func() *chaintest.Network { return chaintest.New(1, starSize, spec.Params{}) })

// A star is one member on a slow network link, and peers on fast ones.
type star struct {
	*wires
	members [starSize]end
	read    [starSize]atomic.Int64 // by peer: bytes of messages that the hub has read
	stalled [starSize]atomic.Bool  // peers that stop reading
	mu      sync.Mutex
	arrived map[arrival]time.Time
}

// An arrival is the first message with some first byte at a member.
type arrival struct {
	member int
	tag    byte
}

// withStar links the given peers to the hub.
func withStar(t *testing.T, peers int, run func(*testing.T, *star)) {
	net := thirteen()
	scenario(t, func(t *testing.T, w *wires) {
		s := &star{wires: w, arrived: map[arrival]time.Time{}}
		w.configure = func(c *Config) {
			c.UplinkMbit, c.MaxBulkMessage = 10_000, block
			if c.Self == hub {
				c.UplinkMbit = hubMbit
			}
			c.Deliver = func(ctx context.Context, from int, _ Lane, message []byte) error {
				s.deliver(ctx, c.Self, from, message)
				return nil
			}
		}
		s.members[hub] = w.start(net.Chain, hub, net.Keys[hub].Link)
		for i := range peers {
			s.members[i] = w.start(net.Chain, i, net.Keys[i].Link)
		}
		settle()
		run(t, s)
	})
}

func (s *star) deliver(ctx context.Context, self, from int, message []byte) {
	if s.stalled[self].Load() {
		<-ctx.Done()
	}
	if self == hub {
		s.read[from].Add(int64(len(message)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := (arrival{self, message[0]}); s.arrived[a].IsZero() {
		s.arrived[a] = time.Now()
	}
}

func tagged(tag byte, size int) []byte { return bytes.Repeat([]byte{tag}, size) }

// took returns how long after start a message arrived, and waits a minute for it.
func (s *star) took(start time.Time, member int, tag byte) time.Duration {
	for ; time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
		s.mu.Lock()
		at, ok := s.arrived[arrival{member, tag}]
		s.mu.Unlock()
		if ok {
			return at.Sub(start)
		}
	}
	return time.Minute
}

// keepFull keeps the hub's queue for a peer full, as a flood of questions would.
func (s *star) keepFull(class Class, peer, size int) {
	go func() {
		for ctx := s.t.Context(); ctx.Err() == nil; delay.Sleep(ctx, 20*time.Millisecond) {
			for s.members[hub].HasRoom(class, peer) {
				s.members[hub].SendPaced(class, peer, make([]byte, size))
			}
		}
	}()
}

// rates returns the bytes a second that each member receives in the next ten seconds.
func (s *star) rates(members ...int) (rates []float64) {
	for _, i := range members {
		_, before := s.members[i].Traffic()
		rates = append(rates, float64(before))
	}
	time.Sleep(10 * time.Second)
	for k, i := range members {
		_, after := s.members[i].Traffic()
		rates[k] = (float64(after) - rates[k]) / 10
	}
	return rates
}

func about(got, want float64) bool { return got > 0.9*want && got < 1.1*want }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func TestHistorySharesOneBudgetEqually(t *testing.T) {
	withStar(t, 4, func(t *testing.T, s *star) {
		for peer, size := range []int{block, block, 40_000, 3000} {
			s.keepFull(History, peer, size)
		}
		for peer, rate := range s.rates(0, 1, 2, 3) {
			if !about(rate, hubPaced/4) {
				t.Errorf("peer %d got %.0f B/s of %.0f", peer, rate, hubPaced)
			}
		}
	})
}

func TestAStalledReaderHoldsUpOnlyItsOwnQueues(t *testing.T) {
	withStar(t, 2, func(t *testing.T, s *star) {
		s.stalled[0].Store(true)
		for class := CatchUp; class < classes; class++ {
			for range 100 {
				s.members[hub].SendPaced(class, 0, make([]byte, 30_000))
			}
		}
		s.keepFull(History, 1, block)
		if rate := s.rates(1)[0]; !about(rate, hubPaced) {
			t.Errorf("the other peer got %.0f B/s of %.0f", rate, hubPaced)
		}
		if s.members[hub].HasRoom(History, 0) {
			t.Error("the stalled peer's questions are still worth answering")
		}
		u, l := s.members[hub].uplink, s.members[hub].link(0, Bulk)
		u.mu.Lock()
		defer u.mu.Unlock()
		for class, q := range l.paced.queues {
			if q.bytes > pacedQueueBytes+30_000 {
				t.Errorf("class %d holds %d bytes", class, q.bytes)
			}
		}
	})
}

func TestTheMoreUrgentOvertakesEvenOnTheSameLink(t *testing.T) {
	withStar(t, 4, func(t *testing.T, s *star) {
		for peer := range 4 {
			s.keepFull(History, peer, block)
		}
		time.Sleep(time.Second / 2)
		start, alone := time.Now(), seconds(block/hubPaced)
		s.members[hub].SendPaced(ThisHeight, 0, tagged('h', block))
		s.members[hub].SendPaced(OwnBlock, 0, tagged('o', block))
		s.members[hub].Send(Bulk, 0, tagged('u', 100))
		for tag, want := range map[byte]time.Duration{'u': 0, 'o': alone, 'h': 2 * alone} {
			if took := s.took(start, 0, tag); took > want+alone/5 {
				t.Errorf("%c took %v, and not %v", tag, took, want)
			}
		}
	})
}

func TestABlockGoesToOnePeerAfterAnotherAndOnlyOnce(t *testing.T) {
	withStar(t, hub, func(t *testing.T, s *star) {
		own, start := tagged('o', block), time.Now()
		before, _ := s.members[hub].Traffic()
		for i := range 2 * hub {
			s.members[hub].SendPaced(OwnBlock, i%hub, own)
		}
		for peer := range hub {
			if took, want := s.took(start, peer, 'o'), seconds(float64(peer+2)*block/hubPaced); took > want {
				t.Errorf("peer %d had it after %v, and not by %v", peer, took, want)
			}
		}
		time.Sleep(10 * time.Second)
		if after, _ := s.members[hub].Traffic(); !about(float64(after-before), hub*block) {
			t.Errorf("%d bytes were sent for %d blocks", after-before, hub)
		}
	})
}

// Four colluders ask for all that they can, in every class.
func TestAFloodOfQuestionsStarvesNobody(t *testing.T) {
	const colluders, honest = 4, 4
	withStar(t, hub, func(t *testing.T, s *star) {
		for peer := range colluders {
			s.keepFull(CatchUp, peer, 6000)
			s.keepFull(ThisHeight, peer, block)
			s.keepFull(History, peer, block)
		}
		s.keepFull(History, honest, block)
		time.Sleep(10 * time.Second)
		if rate := s.rates(honest)[0]; rate < hubPaced/2/(colluders+1) {
			t.Errorf("an honest peer got %.0f B/s of history", rate)
		}

		start := time.Now()
		for peer := range hub {
			s.members[hub].SendPaced(OwnBlock, peer, tagged('o', block))
		}
		s.members[hub].SendPaced(CatchUp, honest, tagged('c', 6000))
		s.members[hub].SendPaced(ThisHeight, honest, tagged('h', 6000))
		if took := s.took(start, honest, 'c'); took > 100*time.Millisecond {
			t.Errorf("a small answer waited %v for the blocks", took)
		}
		blocks := s.took(start, hub-1, 'o')
		if blocks > seconds(1.1*hub*block/hubPaced) {
			t.Errorf("the blocks took %v", blocks)
		}
		if took := s.took(start, honest, 'h'); took > blocks+200*time.Millisecond {
			t.Errorf("a dealing took %v, and the blocks %v", took, blocks)
		}
	})
}

func TestUnpacedAnswersHaveALimitToo(t *testing.T) {
	withStar(t, 2, func(t *testing.T, s *star) {
		h := s.members[hub]
		go func() {
			for ctx := t.Context(); ctx.Err() == nil; delay.Sleep(ctx, 10*time.Millisecond) {
				if h.HasRoom(Unpaced, 0) {
					h.Send(Fast, 0, make([]byte, 6000))
				}
			}
		}()
		if rate, want := s.rates(0)[0], unpacedPart*hubSpeed/starSize; !about(rate, want) {
			t.Errorf("a peer got %.0f B/s, and not %.0f", rate, want)
		}
		start := time.Now()
		h.Send(Fast, 0, tagged('s', 100))
		if took := s.took(start, 0, 's'); took > 0 || !h.HasRoom(Unpaced, 1) {
			t.Errorf("a share took %v, or another peer was refused", took)
		}
	})
}

func TestMessagesOfAnySizeAndClassArriveWhole(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.member(1)
		settle()
		random := chaintest.Random(1)
		for _, size := range []int{1, recordSize - headSize, recordSize - headSize + 1, recordSize + 1, 1 << 20} {
			sent := map[string]bool{}
			for class := History; class > Unpaced; class-- {
				message := make([]byte, size)
				io.ReadFull(random, message)
				message[0] = byte(class)
				sent[string(message)] = true
				a.SendPaced(class, 1, message)
				synctest.Wait() // so that the next interrupts it
			}
			for range len(sent) {
				if !sent[string((<-b.got).message)] {
					t.Fatalf("a message of %d bytes was changed", size)
				}
			}
		}
	})
}
