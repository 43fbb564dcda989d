package reveal

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// A slowEpoch makes a check of early shares long.
type slowEpoch struct {
	Epoch
	step func()
}

func (e slowEpoch) Encrypted(j, member int) (curve.G1, error) {
	e.step()
	return e.Epoch.Encrypted(j, member)
}

func TestACheckThatOverrunsMakesWayForTheRoundAndStillFindsTheLiar(t *testing.T) {
	s := nearAndFar(t)
	s.members[6].colludes = true
	s.tamper = func(_ int, m wire.Message) wire.Message {
		if early, ok := m.(*wire.EarlyShare); ok {
			return &wire.EarlyShare{Round: early.Round, Key: early.Key, Point: pvss.H.RawBytes()}
		}
		return m
	}
	s.runUntil(s.Due(1).Add(-101 * ms))
	m := s.members[0].machine
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		now := func() time.Time { return s.Due(1).Add(time.Since(began) - 100*ms) }
		m.epochs[0] = slowEpoch{m.epochs[0], func() {
			if after := now().Sub(s.Due(1)); after >= -25*ms && after < 250*ms {
				t.Errorf("a step began %v after the due time", after)
			}
			time.Sleep(20 * ms)
		}}
		service := &Service{Config: Config{Chain: s.Chain, Now: now}}
		m.takeVerdict(<-service.startCheck(t.Context(), new(errgroup.Group), m))
		if now().Before(s.Due(1)) || m.liarUntil[6] == 0 || m.liarUntil[5] != 0 {
			t.Errorf("%v after the due time, the liars are %v", now().Sub(s.Due(1)), m.liarUntil)
		}
	})
}
