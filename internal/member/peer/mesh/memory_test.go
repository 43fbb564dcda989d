package mesh

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// renewedSeat makes the hub take its first peers for the links of one seat, with the oldest keys first.
func (s *star) renewedSeat(links int) {
	peers := GenesisPeers(thirteen().Chain, hub, thirteen().Keys[hub].Link)
	for number := range links {
		peer := peers[number]
		peer.Name = "renewed"
		peers[number] = peer
	}
	chaintest.Must(0, s.members[hub].SetPeers(peers, Sizes{Members: starSize, MaxBulkMessage: block}))
}

// sendHalves takes over a peer's bulk lane, and sends most of a message in each of some classes.
func (s *star) sendHalves(peer int, in ...Class) {
	from := s.members[peer]
	from.stop()
	synctest.Wait() // the end of the old fast lane closes the bulk lane, which must not be the new one yet
	conn := chaintest.Must(from.handshake(s.t.Context(), from.peer(hub), Bulk))
	s.t.Cleanup(func() { conn.NetConn().Close() })
	var frames []frame
	for _, class := range in {
		frames = append(frames, frame{class: class, more: true, data: make([]byte, block-1)})
	}
	conn.NetConn().(*meteredConn).records, conn.NetConn().(*meteredConn).bytes = 1000, 1<<20
	go io.Copy(io.Discard, conn)
	go writeFrames(conn, frames)
	time.Sleep(5 * time.Second)
}

func (s *star) unfinished(links int) (held int64) {
	for peer := range links {
		if l := s.members[hub].link(peer, Bulk); l != nil {
			held += l.unfinished.Load()
		}
	}
	return held
}

func TestASeatsLinksTogetherHoldTwoUnfinishedBlocks(t *testing.T) {
	const links = 4
	for name, order := range map[string][]int{"oldest first": {0, 1, 2, 3}, "newest first": {3, 2, 1, 0}} {
		t.Run(name, func(t *testing.T) {
			withStar(t, links, func(t *testing.T, s *star) {
				s.renewedSeat(links)
				for _, peer := range order {
					s.sendHalves(peer, History, ThisHeight)
					if held := s.unfinished(links); held != 2*(block-1) {
						t.Fatalf("they hold %d bytes", held)
					}
				}
			})
		})
	}
}

func TestOneLinkCannotHoldAMessageOfEachClass(t *testing.T) {
	withStar(t, 1, func(t *testing.T, s *star) {
		s.sendHalves(0, History, ThisHeight, OwnBlock)
		if held := s.unfinished(1); held != 0 || s.members[hub].Refused(0) == nil {
			t.Errorf("it holds %d bytes, or was not refused", held)
		}
	})
}

func TestAThiefOfOldKeysCannotKeepItsVictimsMessagesOut(t *testing.T) {
	const thief, older, newest = 0, 1, 2
	withStar(t, 3, func(t *testing.T, s *star) {
		s.renewedSeat(3)
		for tag, victim := range map[byte]int{'o': older, 'n': newest} {
			s.sendHalves(thief, History, ThisHeight)
			start := time.Now()
			s.members[victim].SendPaced(OwnBlock, hub, tagged(tag, block))
			if took := s.took(start, hub, tag); took > time.Second {
				t.Errorf("a block on link %d took %v", victim, took)
			}
		}
	})
}

func TestASeatsLinksShareTheRoomForHistory(t *testing.T) {
	const links, newest = 5, 4
	withStar(t, links, func(t *testing.T, s *star) {
		s.renewedSeat(links)
		h, queued := s.members[hub], 0
		for peer := range links {
			if !h.HasRoom(CatchUp, peer) || h.HasRoom(History, peer) != slices.Contains([]int{0, newest}, peer) {
				t.Errorf("link %d has the wrong room", peer)
			}
			for ; h.HasRoom(History, peer); queued += block {
				h.SendPaced(History, peer, make([]byte, block))
			}
		}
		if queued > 2*(pacedQueueBytes+block) {
			t.Errorf("%d bytes are queued", queued)
		}
	})
}

// Each class here is more urgent than the one before, and would overtake it.
func TestAnHonestSenderNeverHoldsTooMuchUnfinished(t *testing.T) {
	withStar(t, 1, func(t *testing.T, s *star) {
		start, tags := time.Now(), []byte("htoc")
		for i, tag := range tags {
			s.members[hub].SendPaced(History-Class(i), 0, tagged(tag, block))
			time.Sleep(seconds(0.8 * block / hubPaced))
		}
		for _, tag := range tags {
			if took := s.took(start, 0, tag); took > seconds(5*block/hubPaced) {
				t.Errorf("%c took %v", tag, took)
			}
		}
	})
}

func TestAPeerThatStopsReadingIsGivenFewSmallAnswers(t *testing.T) {
	withStar(t, 1, func(t *testing.T, s *star) {
		s.stalled[0].Store(true)
		h, queued := s.members[hub], 0
		for range 30 {
			if time.Sleep(time.Second); h.HasRoom(Unpaced, 0) {
				h.Send(Fast, 0, make([]byte, 6000))
				queued += 6000
			}
		}
		if queued > 2*recordSize {
			t.Errorf("it was given %d bytes", queued)
		}
	})
}
