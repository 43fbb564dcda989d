package reveal

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	followEvery = 100 * time.Millisecond // from the due time on, until the round is far overdue
	followPeers = 3
)

// follow copies rounds from peers for as long as they are those of committees in which this member
// has no seat. A newcomer needs them as the cues of its first heights, and a leaver to know when it may go.
func (s *Service) follow(ctx context.Context, random *rand.Rand) {
	s.active.Store(false)
	timer := time.NewTimer(0)
	level := map[int]bool{} // the peers that have given all that they had, and had no more than this member
	receive := func(from int, message wire.Message) error {
		openings, ok := message.(*wire.Openings)
		if !ok {
			return nil
		}
		if s.copyOpenings(ctx, openings) {
			s.askIfDue(from)
		}
		count := uint64(len(openings.Points) / curve.G1Size)
		if count > 0 && count < openingsPerMessage && openings.First+count <= s.Next() {
			level[from] = true
			s.corroborated = s.corroborated || len(level) > spec.Faults(s.Chain.CommitteeOfRound(s.Next()).Size())
		}
		return nil
	}
	for s.seatOf(s.Next()) == nil {
		select {
		case <-ctx.Done():
			return
		case ticket := <-s.messages.C:
			_ = s.messages.Drain(ticket, receive) // receive never fails
		case <-timer.C:
			peers := s.Net.Peers()
			random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
			if s.corroborated || s.overdue() > spec.LateAfter {
				peers = peers[:min(len(peers), followPeers)]
			}
			s.askIfDue(peers...)
			timer.Reset(s.untilNextQuestion())
		}
		head := s.Store.Head()
		next := max(s.Next(), head.Round+1)
		if opened := schedule.Opened(s.Chain, head.Certified); opened > next+Pipeline {
			next = opened
		}
		s.next.Store(next)
		s.noteCaughtUp(s.overdue() < spec.LateAfter && s.corroborated, next-1)
	}
}

// overdue returns how long ago the oldest unopened round was due.
func (s *Service) overdue() time.Duration { return s.Now().Sub(s.Chain.Due(s.Next())) }

// askIfDue goes by the clock only once the others have shown that this member is not far behind with a slow one.
func (s *Service) askIfDue(peers ...int) {
	if s.overdue() >= 0 || !s.corroborated {
		s.Net.Send(&wire.WantRounds{First: s.Next()}, peers...)
	}
}

func (s *Service) untilNextQuestion() time.Duration {
	if s.overdue() > spec.LateAfter {
		return askInterval
	}
	return min(max(0, -s.overdue())+min(followEvery, s.Chain.Period()/4), maxSleep)
}

// copyOpenings takes the openings that come next, one epoch at a time, and reports whether there were any.
func (s *Service) copyOpenings(ctx context.Context, message *wire.Openings) (copied bool) {
	end := message.First + uint64(min(len(message.Points)/curve.G1Size, openingsPerMessage))
	for next := s.Next(); message.First <= next && next < end && s.seatOf(next) == nil; next = s.Next() {
		number := s.Chain.EpochOf(next)
		sealed, err := s.Store.Epoch(number)
		if err != nil {
			break // it is being fetched
		}
		count := min(end, s.Chain.FirstRound(number+1)) - next
		var openings []spec.Opening
		points := message.Points[(next-message.First)*curve.G1Size:][:count*curve.G1Size]
		for point := range slices.Chunk(points, curve.G1Size) {
			openings = append(openings, spec.Opening(point))
		}
		v := sealed.V[(next-s.Chain.FirstRound(number))*curve.G2Size:][:count*curve.G2Size]
		if spec.CheckOpenings(v, openings) != nil {
			break
		}
		s.queueForDisk(ctx, next+count, openings)
		copied = true
	}
	return copied
}
