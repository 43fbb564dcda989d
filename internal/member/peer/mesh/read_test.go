package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/tlstest"
)

// push has a peer send the hub all that it will take on a lane.
func (s *star) push(peer int, lane Lane, size int) {
	message := make([]byte, size)
	go func() {
		for ctx := s.t.Context(); ctx.Err() == nil; delay.Sleep(ctx, 20*time.Millisecond) {
			for range min(queueLength, 1+100_000/size) {
				s.members[peer].Send(lane, hub, message)
			}
		}
	}()
}

func TestColludersCannotFillADownlink(t *testing.T) {
	const colluders, honest = 4, 4
	withStar(t, colluders+1, func(t *testing.T, s *star) {
		for peer := range colluders {
			s.push(peer, Fast, 10_000)
			s.push(peer, Bulk, block)
		}
		if rate := s.rates(hub)[0]; rate > hubPaced {
			t.Errorf("with what they had saved up, they sent %.0f B/s", rate)
		}
		if rate := s.rates(hub)[0]; rate > hubSpeed/3 {
			t.Errorf("they went on at %.0f B/s", rate)
		}
		start := time.Now()
		s.members[honest].SendPaced(OwnBlock, hub, tagged('o', block))
		s.members[honest].Send(Fast, hub, tagged('s', 100))
		if took := s.took(start, hub, 's'); took > 0 {
			t.Errorf("a share took %v", took)
		}
		if took := s.took(start, hub, 'o'); took > seconds(2*block/hubPaced) {
			t.Errorf("a block took %v", took)
		}
	})
}

func TestWhatIsFoundTrueComesAtThePacedSpeed(t *testing.T) {
	withStar(t, 1, func(t *testing.T, s *star) {
		s.push(0, Bulk, block)
		go func() {
			refunded := int64(0)
			for ctx := t.Context(); ctx.Err() == nil; delay.Sleep(ctx, 100*time.Millisecond) {
				for ; refunded < s.read[0].Load(); refunded += block {
					s.members[hub].Refund(0, block)
				}
			}
		}()
		if rate := s.rates(hub)[0]; !about(rate, hubPaced) {
			t.Errorf("it came at %.0f B/s, and not %.0f", rate, hubPaced)
		}
	})
}

func TestTinyMessagesAreChargedForTheirWork(t *testing.T) {
	withStar(t, 1, func(t *testing.T, s *star) {
		s.push(0, Fast, 1)
		time.Sleep(10 * time.Second)
		if got := s.read[0].Load(); float64(got)*smallFrameCost > smallBurst+11*smallPerSecond/starSize {
			t.Errorf("%d messages were read in 10 s", got)
		}
	})
}

// hostile links to the hub as member 0, below crypto/tls.
func (s *star) hostile(lane Lane) (net.Conn, *tlstest.Stream) {
	conn := chaintest.Must(s.dial(s.t.Context(), hub))
	stream, err := tlstest.Client(conn, thirteen().Keys[0].Link, Protocol(thirteen().Chain, lane))
	if errors.Is(err, tlstest.ErrCipher) {
		s.t.Skip(err)
	} else if err != nil {
		s.t.Fatal(err)
	}
	go io.Copy(io.Discard, conn)
	return conn, stream
}

// crypto/tls works through some records without a word to its caller. Each case
// hides such work between the bytes of a message, and connects again when it is dropped.
func TestNoRecordEscapesTheBudget(t *testing.T) {
	const span = 5 * time.Second
	times := func(count int, add func(*tlstest.Stream)) func(*tlstest.Stream, byte) int {
		return func(s *tlstest.Stream, b byte) int {
			for range count {
				add(s)
			}
			s.Record(tlstest.Data, []byte{b}, 0)
			return count + 1
		}
	}
	for name, c := range map[string]struct {
		write func(*tlstest.Stream, byte) (records int)
		most  int
	}{
		"key updates":   {times(15, (*tlstest.Stream).UpdateKey), 200},
		"empty records": {times(15, func(s *tlstest.Stream) { s.Record(tlstest.Data, nil, 0) }), 200},
		"warnings":      {times(15, func(s *tlstest.Stream) { s.Record(tlstest.Alert, []byte{1, 90}, 0) }), 200},
		"tiny records":  {times(0, nil), 50 + smallBurst + 5*smallPerSecond/starSize},
		"padding": {func(s *tlstest.Stream, b byte) int {
			s.Record(tlstest.Data, []byte{b}, recordSize-2)
			return 1
		}, 20},
	} {
		t.Run(name, func(t *testing.T) {
			withStar(t, 0, func(t *testing.T, s *star) {
				message := append(frame{data: make([]byte, 10_000)}.appendHead(nil), make([]byte, 10_000)...)
				taken := 0
				for end := time.Now().Add(span); time.Now().Before(end) && taken <= c.most; {
					conn, stream := s.hostile(Fast)
					conn.SetWriteDeadline(end)
					for i := 0; taken <= c.most; i++ {
						records := c.write(stream, message[i%len(message)])
						if _, err := conn.Write(stream.Take()); err != nil {
							break
						}
						taken += records
					}
					conn.Close()
				}
				if taken > c.most {
					t.Errorf("it took over %d records in %v", c.most, span)
				}
			})
		})
	}
}

func TestAMalformedMessageSilencesEvenANewLink(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		var refused atomic.Int64
		w.configure = func(c *Config) {
			c.Deliver = func(context.Context, int, Lane, []byte) error {
				refused.Add(1)
				return errors.New("malformed")
			}
		}
		w.start(thirteen().Chain, hub, thirteen().Keys[hub].Link)
		for range 15 {
			conn, stream := (&star{wires: w}).hostile(Bulk)
			stream.Record(tlstest.Data, []byte{0, 0, 0, 1, 0}, 0)
			go conn.Write(stream.Take())
			time.Sleep(penalty / 5)
			conn.Close()
		}
		if got := refused.Load(); got < 1 || got > 4 {
			t.Errorf("%d were read in three penalties", got)
		}
	})
}

func TestAMemberCannotKeepShakingHands(t *testing.T) {
	withStar(t, 0, func(t *testing.T, s *star) {
		shaken := 0
		for range 200 {
			conn := chaintest.Must(s.dial(t.Context(), hub))
			if _, err := tlstest.Client(conn, thirteen().Keys[0].Link, Protocol(thirteen().Chain, Fast)); err == nil {
				shaken++
			}
			conn.Close()
			time.Sleep(10 * time.Millisecond)
		}
		if shaken > 2*handshakeBurst {
			t.Errorf("%d handshakes in two seconds", shaken)
		}
		time.Sleep(restriction)
		s.hostile(Fast) // nobody is banned
	})
}

func TestALengthAloneAllocatesLittle(t *testing.T) {
	const claimed = 200 << 20
	scenario(t, func(t *testing.T, w *wires) {
		w.configure = func(c *Config) { c.MaxBulkMessage = claimed }
		w.start(thirteen().Chain, hub, thirteen().Keys[hub].Link)
		conn, stream := (&star{wires: w}).hostile(Bulk)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		stream.Record(tlstest.Data, []byte{claimed >> 24, claimed >> 16 & 0xff, 0, 0, 1}, 0)
		conn.Write(stream.Take())
		synctest.Wait()
		runtime.ReadMemStats(&after)
		if grown := after.TotalAlloc - before.TotalAlloc; grown > claimed/10 {
			t.Errorf("five bytes made it allocate %d", grown)
		}
	})
}

// crypto/tls would read a hello of 64 KB, in records of one byte each.
func TestAStrangersHandshakeIsBounded(t *testing.T) {
	hello := append([]byte{1, 0, 0xff, 0}, make([]byte, 0xfe00)...)
	for _, size := range []int{1, recordSize} {
		withStar(t, 0, func(t *testing.T, s *star) {
			conn := chaintest.Must(s.dial(t.Context(), hub))
			for part := range slices.Chunk(hello, size) {
				head := []byte{tlstest.Handshake, 3, tls.VersionTLS10 & 0xff, byte(len(part) >> 8), byte(len(part))}
				if _, err := conn.Write(append(head, part...)); err != nil {
					return
				}
			}
			t.Errorf("all of it was read, in records of %d bytes", size)
		})
	}
}

// Each renewal gives a seat one more link, and its old ones last for as long as their committees have rounds.
func TestColludersGainNoBudgetByRenewing(t *testing.T) {
	const colluders, linksEach = 4, 3
	withStar(t, colluders*linksEach, func(t *testing.T, s *star) {
		peers := GenesisPeers(thirteen().Chain, hub, thirteen().Keys[hub].Link)
		for number := range colluders * linksEach {
			peer := peers[number]
			peer.Name = peers[number%colluders].Name
			peers[number] = peer
		}
		s.members[hub].SetPeers(peers, Sizes{Members: starSize, MaxBulkMessage: block})
		for peer := range colluders * linksEach {
			s.push(peer, Fast, 10_000)
			s.push(peer, Bulk, block)
		}
		time.Sleep(time.Minute) // for what they had saved up
		if rate := s.rates(hub)[0]; rate > hubSpeed/3 {
			t.Errorf("they took %.0f%% of the link", 100*rate/hubSpeed)
		}
	})
}
