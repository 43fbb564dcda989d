package order

import (
	"context"
	"time"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// In each step of a vote a member gets a message from every other. Waking for each, or writing or verifying for
// each, costs more than the messages do. A vote has minutes to spare, so they wait for each other, and for shares.

const (
	// gatheringPerMember is about what one step's messages take to come, on a machine that several members share.
	gatheringPerMember = 400 * time.Microsecond
	// countingPerMember is about what the engine takes for a vote that is verified.
	countingPerMember = 10 * time.Microsecond
	// napsPerGathering is how often messages are heard in that time.
	napsPerGathering = 8
)

// gathering is how long an intent waits to share a write, or a vote to share a check.
func (s *Service) gathering() time.Duration {
	return min(time.Duration(s.Committee.Size())*gatheringPerMember, s.schedule.Hop()/4)
}

// sorting is how long a letter waits to share a parcel.
func (s *Service) sorting() time.Duration { return 2 * s.gathering() }

// sleep returns how long the service has nothing to do, unless a message comes.
func (s *Service) sleep() time.Duration {
	h := s.height
	if h == nil {
		return busyTick
	}
	wait := busyTick
	if s.signer.state().trusted() && (h.value == nil || h.order == nil || h.reported) {
		wait = offpeak.UntilBeat(s.Committee.Params, time.Now(), offpeak.Beat)
	}
	if h.awaitsSave() {
		wait = min(wait, time.Until(h.nextSave()))
	}
	if len(h.sorter.parcels) > 0 {
		wait = min(wait, time.Until(h.sorter.due))
	}
	if h.running() {
		for _, b := range h.batches {
			wait = min(wait, time.Until(b.due))
		}
		for _, o := range h.bundles.owed {
			wait = min(wait, time.Until(o.due))
		}
	}
	return wait
}

// pause returns how long a turn's work should wait for a round to be delivered. The engine calls it too.
func (h *height) pause(turn uint32) time.Duration {
	plan, now := h.schedule, time.Now()
	onTime := now.Before(plan.Start(h.number).Add(plan.Span()))
	wait := offpeak.Delay(plan.Params, now)
	if h.scale.pauses && onTime && wait > 0 && wait <= 2*plan.Hop() && h.isFirstTry(turn) {
		return wait
	}
	return 0
}

// sitOutPeak stops a vote that is under way while a round is due. The others stop too, so that time
// does not count towards telling them anything again.
func (s *Service) sitOutPeak(ctx context.Context) {
	h := s.height
	if h == nil || h.value == nil || h.reported {
		return
	}
	if wait := h.pause(h.view.turn); wait > 0 {
		delay.Sleep(ctx, wait)
		h.post.excuse(wait)
		for _, since := range []*time.Time{&h.intents.told.Last, &h.began, &h.lastNews} {
			if !since.IsZero() {
				*since = since.Add(wait)
			}
		}
	}
}
