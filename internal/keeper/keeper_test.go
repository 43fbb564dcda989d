package keeper

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"tallyglass.example/tallyglass/internal/keeper/handoff"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const silence = 2250 * time.Millisecond

// A world is a keeper on a fake clock, with a mirror, a kernel and clients that are all played by the test.
type world struct {
	*keeper
	t       *testing.T
	slots   []slot
	stop    func() // returns once it has drained
	session uint64
	at      spec.StreamPosition
	events  [][]byte

	mu      sync.Mutex
	random  *rand.Rand
	clients map[flow]*client
	order   []*client // of the frames
	queued  [][]byte
}

func inWorld(t *testing.T, seed uint64, places, mbit int, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, slots: make([]slot, places), random: rand.New(rand.NewPCG(seed, 0)), clients: map[flow]*client{}}
		w.keeper = newKeeper(Config{Mbit: mbit, Log: slog.New(slog.DiscardHandler)}, w, w.slots, []outlet{w})
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { w.run(ctx) })
		w.stop = func() { cancel(); running.Wait() }
		defer w.stop()
		w.session, _, _ = w.greet(&handoff.Hello{Silence: silence})
		w.publish(119)
		test(w)
	})
}

func (w *world) publish(size int) {
	w.at.Round++
	event := fmt.Appendf(nil, "%0*d", size, w.at.Round)
	w.events = append(w.events, event)
	if err := w.extend(w.session, &handoff.Entry{Mark: w.at, Event: event}); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) play(rounds int) {
	for range rounds {
		w.publish(119)
		pass(2 * time.Second)
	}
}

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// A client reads as TCP and TLS do. It is also the kernel's socket for itself.
type client struct {
	*world
	tcpState
	keys           handoff.Keys
	cipher         cipher.AEAD
	expects        uint32
	record         uint64
	from           int // the index of its first parked event
	loss           float64
	room           int // in its buffer, or -1 if it reads at once
	shared         *slot
	frozen, isGone bool
	calls, failAt  int // the call with that number fails, or shows a change
	changes        bool

	sealed  map[uint32][]byte
	read    [][]byte
	readAt  time.Time
	frames  int
	resetAt time.Time
}

func (w *world) newClient(address string) *client {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := w.random
	c := &client{world: w, expects: -r.Uint32N(2000), record: r.Uint64N(40), room: -1, sealed: map[uint32][]byte{}}
	c.remote = netip.AddrPortFrom(netip.MustParseAddr(address), uint16(len(w.clients)))
	c.local = netip.MustParseAddrPort(map[bool]string{true: "192.0.2.1:443", false: "[2001:db8::1]:443"}[c.remote.Addr().Is4()])
	c.segment, c.window, c.scale, c.stamps, c.roundTrip = 1400, 1<<16, 2, r.IntN(2) == 0, 20*time.Millisecond
	c.keys.Secret[0], c.keys.Suite = byte(r.Uint32()), tls.TLS_AES_128_GCM_SHA256
	c.cipher = chaintest.Must(cipher.NewGCM(chaintest.Must(aes.NewCipher(expand(c.keys.Secret, "key", 16)))))
	if w.t != nil && r.IntN(2) == 0 { // the benchmark has only the common suite
		c.keys.Suite = tls.TLS_CHACHA20_POLY1305_SHA256
		c.cipher = chaintest.Must(chacha20poly1305.New(expand(c.keys.Secret, "key", 32)))
	}
	c.wrote(applicationData)
	c.keys.Records = c.record + r.Uint64N(8)
	w.clients[flowOf(c.local, c.remote)] = c
	return c
}

// wrote is the mirror's last record.
func (c *client) wrote(kind byte) {
	header := []byte{applicationData, 3, 3, 0, 18}
	c.keys.Last = c.cipher.Seal(slices.Clone(header), c.nextNonce(), []byte{'x', kind}, header)
	c.record++
}

func (c *client) nextNonce() []byte {
	nonce := expand(c.keys.Secret, "iv", 12)
	for i := range 8 {
		nonce[11-i] ^= byte(c.record >> (8 * i))
	}
	return nonce
}

func (c *client) offer(rank uint8) string {
	c.from = len(c.events)
	return c.admit(c.session, &handoff.Offer{At: c.at, Rank: rank, Keys: c.keys}, c)
}

func (w *world) park(address string, rank uint8) *client {
	c := w.newClient(address)
	if outcome := c.offer(rank); outcome != offerParked {
		w.t.Fatalf("%s is not parked: %s", address, outcome)
	}
	return c
}

func (c *client) call(effect func()) error {
	c.calls++
	if c.calls == c.failAt && !c.changes {
		return errors.ErrUnsupported
	} else if c.calls == c.failAt {
		c.expects++
	}
	effect()
	return nil
}

func (c *client) state() (tcpState, error) { return c.tcpState, c.call(func() {}) }
func (c *client) freeze() error            { return c.call(func() { c.frozen = true }) }
func (c *client) thaw() error              { return c.call(func() { c.frozen = false }) }
func (c *client) forget() error            { return c.call(func() { c.isGone = true }) }

func (c *client) numbers() (ours, theirs uint32, err error) {
	err = c.call(func() {})
	return c.expects, 7, err
}

func (w *world) add(f flow, index int) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.clients[f]
	return c.call(func() { c.shared = &w.slots[index] })
}

func (w *world) remove(f flow) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clients[f].shared = nil
}

func (w *world) reaches(_, to netip.Addr) bool { return !to.IsLoopback() }
func (w *world) hops() (v4, v6 *udp.Hop)       { return new(udp.Hop), new(udp.Hop) }
func (w *world) Room() []byte                  { return make([]byte, 0, 640) }
func (w *world) Put(frame []byte)              { w.queued = append(w.queued, frame) }

func (w *world) Flush() int {
	for _, frame := range w.queued {
		w.deliver(frame)
	}
	w.queued = nil
	return 0
}

func (w *world) delivered() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.order)
}

func (w *world) deliver(frame []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	size, start := 4, 34
	if frame[12] == 0x86 {
		size, start = 16, 54
	} else if udp.Checksum(frame[14:34], 0) != 0 {
		w.t.Error("a header's checksum is wrong")
	}
	segment := frame[start:]
	if udp.Checksum(frame[start-2*size:], uint64(protocolTCP+len(segment))) != 0 {
		w.t.Error("a segment's checksum is wrong")
	}
	from, _ := netip.AddrFromSlice(frame[start-2*size:][:size])
	to, _ := netip.AddrFromSlice(frame[start-size:][:size])
	c := w.clients[flowOf(netip.AddrPortFrom(from, order.Uint16(segment)), netip.AddrPortFrom(to, order.Uint16(segment[2:])))]
	w.order = append(w.order, c)
	c.take(order.Uint32(segment[4:]), segment[13], segment[segment[12]>>2:])
}

func (c *client) take(seq uint32, flags byte, record []byte) {
	c.frames++
	if flags&flagReset != 0 {
		if seq == c.expects {
			c.resetAt = time.Now()
		}
		return
	} else if first, again := c.sealed[seq]; again && !bytes.Equal(first, record) {
		c.t.Error("a repair differs from the first copy")
	} else if !c.isGone {
		c.t.Error("a record was sealed while the mirror could still write")
	}
	c.sealed[seq] = record
	if c.random.Float64() < c.loss {
		return
	} else if seq == c.expects && (c.room < 0 || c.room >= len(record)) {
		text, err := c.cipher.Open(nil, c.nextNonce(), record[5:], record[:5])
		if err != nil || text[len(text)-1] != applicationData {
			c.t.Errorf("record %d does not open", c.record)
			return
		}
		c.read, c.readAt = append(c.read, text[:len(text)-1]), time.Now()
		c.expects, c.record, c.room = c.expects+uint32(len(record)), c.record+1, max(-1, c.room-len(record))
	} else if c.room >= 0 && int32(seq-c.expects) > 0 {
		c.t.Error("a frame beyond the window is no probe")
	}
	if c.random.Float64() >= c.loss {
		c.shared.acked.Store(c.expects)
		c.shared.window.Store(min(uint32(c.room), 1<<16) >> c.scale)
	}
}

// hasAll reports whether it has read every event since it was parked, and nothing else but repeats.
func (c *client) hasAll() bool {
	read := slices.CompactFunc(append([][]byte{c.events[c.from-1]}, c.read...), bytes.Equal)
	return slices.EqualFunc(read[1:], c.events[c.from:], bytes.Equal) && c.resetAt.IsZero()
}

func TestLossyClientsReadEveryEventAndNoNonceSealsTwoTexts(t *testing.T) {
	for seed := range uint64(30) {
		inWorld(t, seed, 64, 1000, func(w *world) {
			var clients []*client
			r := rand.New(rand.NewPCG(seed, 1))
			for i := range 100 {
				if i%10 == 0 {
					c := w.park([]string{"10.0.0.1", "2001:db8:1::1"}[r.IntN(2)], uint8(r.IntN(9)))
					c.loss, clients = 0.15, append(clients, c)
				}
				for range 1 + r.IntN(10)/9*12 { // at times, a whole seal
					w.publish(4 + r.IntN(spec.MaxEventSize-3))
				}
				pass(time.Duration(r.IntN(3000)) * time.Millisecond)
			}
			pass(25 * time.Second)
			for i, c := range clients {
				if !c.hasAll() || c.frames == len(c.read) {
					t.Errorf("seed %d: client %d has read %d events from %d frames", seed, i, len(c.read), c.frames)
				}
			}
		})
	}
}

func TestVanishedAndStuckClientsGetFewFramesAndThenAReset(t *testing.T) {
	inWorld(t, 1, 64, 1000, func(w *world) {
		vanished, stuck, healthy := w.park("10.0.0.1", 0), w.park("10.0.0.2", 0), w.park("10.0.0.3", 0)
		vanished.loss, stuck.room = 1, 200
		began := time.Now()
		for range 20 {
			w.play(1)
			if late := 2*time.Second - time.Since(healthy.readAt); late > 0 {
				t.Fatalf("a healthy client was served %v late", late)
			}
		}
		for _, c := range []*client{vanished, stuck} {
			if after := c.resetAt.Sub(began); c.frames > 21 || after < longestBehind || after > longestBehind+4*time.Second {
				t.Errorf("it got %d frames, and a reset after %v", c.frames, after)
			}
		}
		if !healthy.hasAll() || healthy.frames != 20 || w.table.held() != 1 || vanished.frames > 20 {
			t.Errorf("the healthy one got %d frames, the vanished one %d, and %d are held", healthy.frames, vanished.frames, w.table.held())
		}
	})
}

func TestAClientCatchesUpAfterAnOutageAndAfterAClosedWindow(t *testing.T) {
	inWorld(t, 1, 64, 1000, func(w *world) {
		cutOff, slow := w.park("10.0.0.1", 0), w.park("10.0.0.2", 0)
		cutOff.loss, slow.room = 1, 300
		w.play(12)
		cutOff.loss, slow.room = 0, -1
		w.play(2)
		if !cutOff.hasAll() || !slow.hasAll() {
			t.Errorf("they have %d and %d of 14 rounds", len(cutOff.read), len(slow.read))
		}
	})
}

func TestAStreamThatItsClientEndsFreesItsPlaceForAnother(t *testing.T) {
	inWorld(t, 1, 1, 1000, func(w *world) {
		left := w.park("10.0.0.1", 0)
		left.shared.ended.Store(1)
		w.play(1)
		next := w.park("10.0.0.1", 0)
		w.play(2)
		if left.frames > 0 || left.shared != nil || !next.hasAll() {
			t.Errorf("the first got %d frames, and the second %d events", left.frames, len(next.read))
		}
	})
}

// The mirror writes again after a refusal, so that must leave no trace.
func TestAnOfferThatFailsAtAnyStepSealsNothing(t *testing.T) {
	outcomes := map[string]int{}
	for step := 1; step <= 6; step++ {
		for _, changes := range []bool{false, true} {
			inWorld(t, 1, 64, 1000, func(w *world) {
				c := w.newClient("10.0.0.1")
				c.failAt, c.changes = step, changes && step < 6 // by the last step, the kernel program has its packets
				outcome := c.offer(0)
				w.play(2)
				outcomes[outcome]++
				if outcome == offerParked && !c.hasAll() {
					t.Errorf("step %d: it is parked, and has %d events", step, len(c.read))
				} else if outcome != offerParked && (c.frames > 0 || c.frozen || c.shared != nil || w.table.held() > 0) {
					t.Errorf("step %d: it is %s, but has left a trace", step, outcome)
				}
			})
		}
	}
	if outcomes[offerParked] != 3 || outcomes[offerBusy] != 4 || outcomes[offerBroken] != 5 {
		t.Error(outcomes)
	}
}

func TestWhatCannotBeParkedIsRefusedUntouched(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*client)
		want   string
	}{
		"a last record that changes the key": {func(c *client) { c.wrote(22); c.keys.Records++ }, offerKeys},
		"another key":                        {func(c *client) { c.keys.Secret[1]++ }, offerKeys},
		"too low a count":                    {func(c *client) { c.keys.Records = c.record - 1 }, offerKeys},
		"no last record":                     {func(c *client) { c.keys.Last = nil }, offerKeys},
		"another suite":                      {func(c *client) { c.keys.Suite = tls.TLS_AES_256_GCM_SHA384 }, offerKeys},
		"short segments":                     {func(c *client) { c.segment = 521 }, offerPath},
		"another route":                      {func(c *client) { c.remote = netip.MustParseAddrPort("127.0.0.1:1") }, offerPath},
		"a keeper that has stopped":          {func(c *client) { c.stop() }, offerDraining},
		"a round that the log lacks":         {func(c *client) { c.at.Round++ }, offerPosition},
		"an earlier session's position":      {func(c *client) { c.session++ }, offerPosition},
	} {
		inWorld(t, 1, 64, 1000, func(w *world) {
			client := w.newClient("10.0.0.1")
			c.change(client)
			if got := client.offer(0); got != c.want || client.calls > 1 || w.table.held() > 0 {
				t.Errorf("%s: %s after %d calls", name, got, client.calls)
			}
		})
	}
}

// With no round, there is nothing to repeat, and a mirror that restarts would go on with its latest.
func TestNoStreamIsParkedBeforeTheFirstRound(t *testing.T) {
	inWorld(t, 1, 64, 1000, func(w *world) {
		w.session, _, _ = w.greet(&handoff.Hello{Silence: silence})
		w.at = spec.StreamPosition{}
		chaintest.Must(0, w.extend(w.session, &handoff.Entry{Event: []byte("a head")}))
		if got := w.newClient("10.0.0.1").offer(0); got != offerPosition {
			t.Error(got)
		}
	})
}

func TestStreamsGetRepeatsWhileTheMirrorIsAwayAndThenGoOn(t *testing.T) {
	inWorld(t, 1, 64, 1000, func(w *world) {
		c, old := w.park("10.0.0.1", 0), w.session
		pass(50 * time.Second)
		session, mark, err := w.greet(&handoff.Hello{Silence: silence})
		if len(c.read) != 22 || mark != w.at || err != nil {
			t.Fatalf("%d repeats; %v, %v", len(c.read), mark, err)
		}
		mark.Round += 2
		if w.extend(session, &handoff.Entry{Mark: mark, Event: []byte("x")}) == nil || w.extend(old, &handoff.Entry{}) == nil {
			t.Error("the log took a gap, or an old session's word")
		}
		w.session = session
		for range 25 {
			w.publish(119)
		}
		w.play(20)
		if !c.hasAll() {
			t.Errorf("it has %d events", len(c.read))
		}
	})
}

func TestAKeeperDrainsAtItsRate(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(*world)
		after time.Duration
	}{
		"it stops":           {func(w *world) { w.stop() }, 0},
		"its mirror is gone": {func(*world) {}, longestAlone},
		"the chain changes":  {func(w *world) { w.greet(&handoff.Hello{Chain: spec.Hash{1}}) }, 0},
	} {
		inWorld(t, 1, 2048, 1000, func(w *world) {
			var clients []*client
			for i := range DrainRate / 10 {
				clients = append(clients, w.park(fmt.Sprint("10.0.", i%200, ".1"), 0))
			}
			began := time.Now()
			c.cause(w)
			pass(c.after + time.Second)
			last := slices.MaxFunc(clients, func(a, b *client) int { return a.resetAt.Compare(b.resetAt) }).resetAt.Sub(began)
			if slices.ContainsFunc(clients, func(c *client) bool { return c.resetAt.IsZero() }) ||
				last < c.after+100*time.Millisecond || last > c.after+200*time.Millisecond {
				t.Errorf("%s: the last was reset after %v", name, last)
			} else if _, mark, err := w.greet(&handoff.Hello{Chain: spec.Hash{2}}); err != nil || mark.Round != 0 {
				t.Errorf("%s: the log does not begin anew: %v", name, err)
			}
		})
	}
}

func TestAHogGetsHalfOfThePlacesAndItsTurnAfterOthers(t *testing.T) {
	inWorld(t, 1, 8*blockSize, 1000, func(w *world) {
		spare, hogs := w.park("10.2.0.1", 1), 0
		for w.newClient(fmt.Sprint("10.0.0.", hogs%250)).offer(0) == offerParked {
			hogs++
		}
		other := w.park("10.1.0.1", 0)
		w.play(1)
		if turn := slices.Index(w.order, other); hogs != 4*blockSize || turn > turnSize || w.order[len(w.order)-1] != spare {
			t.Errorf("the hog has %d places, and another's turn is %d", hogs, turn)
		}
	})
}

func TestSweepsKeepToTheLinkAndRepairsToATenthOfIt(t *testing.T) {
	const count, frameSize, bytesPerSecond = 2000, 54 + 500 + recordOverhead + framing, LeastMbit * 125_000
	inWorld(t, 1, 4096, LeastMbit, func(w *world) {
		for i := range count {
			w.park(fmt.Sprint("10.0.", i%250, ".1"), 0).loss = 1
		}
		w.publish(500)
		pass(500 * time.Millisecond)
		if sent := w.delivered() * frameSize; sent > bytesPerSecond/2+batch*1024 || sent < bytesPerSecond/3 {
			t.Errorf("%d bytes in half a second", sent)
		}
		pass(3 * time.Second)
		before := w.delivered()
		pass(10 * time.Second)
		if sent := (w.delivered() - before) * frameSize; sent > bytesPerSecond || sent < bytesPerSecond/2 {
			t.Errorf("%d bytes of repairs in ten seconds", sent)
		}
	})
}

type discard []byte

func (d discard) Room() []byte { return d[:0] }
func (discard) Put([]byte)     {}
func (discard) Flush() int     { return 0 }

func heap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkSweep leaves out the kernel's part. No cache holds its streams.
func BenchmarkSweep(b *testing.B) {
	const count = 100_000
	w := &world{slots: make([]slot, 2*count), random: rand.New(rand.NewPCG(1, 0)), clients: map[flow]*client{}}
	w.keeper = newKeeper(Config{Mbit: 1e6}, w, w.slots, []outlet{make(discard, 2048)})
	w.session, _, _ = w.greet(&handoff.Hello{})
	w.publish(119)
	before := heap()
	for i := range count {
		w.park(fmt.Sprint("10.", i>>16, ".", i>>8&255, ".", i&255), 0)
		clear(w.clients)
	}
	size := (heap() - before) / count
	for b.Loop() {
		w.publish(119)
		w.pass(w.table.due(nil, w.log.Load(), 0))
		for i := range w.slots {
			w.slots[i].acked.Store(w.slots[i].sent.Load())
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/copy")
	b.ReportMetric(size, "B/stream")
}
