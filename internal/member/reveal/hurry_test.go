package reveal

import (
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

func TestOtherWorkWaitsOnlyBrieflyAndOnlyForRoundsThatCouldOpen(t *testing.T) {
	for round, hurries := range map[uint64]bool{0: false, 3: true} {
		for sealed := range uint64(2) {
			bubbleWorld()
			synctest.Test(t, func(t *testing.T) {
				h := newCluster(t, sealed).hosts[0]
				time.Sleep(time.Until(h.Due(round)))
				s := New(Config{Chain: h.Chain, Store: h.store, Now: time.Now})
				if wait := s.Hurry(); (wait > 0) != (hurries && sealed > 0) {
					t.Errorf("at round %d, with %d blocks sealed, work waits for %v", round, sealed, wait)
				}
				if time.Sleep(hurryAtStart + 1); s.Hurry() > 0 {
					t.Error("work still waits, though no round comes")
				}
			})
		}
	}
}

func TestAnEpochsOpeningsTakeOneCheck(t *testing.T) {
	s := seven(t)
	m, checks := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), 0
	m.Add(countingOpenings{s.epoch(0, 0).(cached).Epoch, &checks})
	for from, rounds := range [][]uint64{1: {1, 3, 2}, 2: {1, 2, 3}} {
		message := &wire.Openings{First: 1}
		for _, round := range rounds {
			opening := s.opening(round)
			message.Points = append(message.Points, opening[:]...)
		}
		m.Receive(from, message)
	}
	if opened, _ := m.Advance(s.Due(3)); checks != 2 || len(opened) != 3 || opened[1] != s.opening(2) {
		t.Errorf("%d rounds opened, after %d checks", len(opened), checks)
	}
}
