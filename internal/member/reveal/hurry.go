package reveal

import "time"

const (
	// A member hurries for so long after its start, and after it has opened a batch of a backlog.
	hurryAtStart, hurryAfterBatch = 3 * time.Second, time.Second
	hurryStep                     = 100 * time.Millisecond
)

// Hurry returns how long work that has time to spare should wait, before it asks again. It is zero unless the
// member is about to open overdue rounds. On a busy machine such work holds them up in spite of its low
// priority, since its thread keeps one of Go's processors while it waits for a core.
func (s *Service) Hurry() time.Duration {
	if time.Now().After(*s.hurryUntil.Load()) || s.overdue() < 0 {
		return 0
	}
	if s.Next() > s.Chain.RoundsThrough(s.Store.Head().Sealed) {
		return 0
	}
	return hurryStep
}

func (s *Service) hurryFor(d time.Duration) { s.hurryUntil.Store(new(time.Now().Add(d))) }
