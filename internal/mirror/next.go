package mirror

import (
	"context"
	"fmt"
	"sync"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

// nextCheck is the part of the next round's check that needs only its seal.
type nextCheck struct {
	mu       sync.Mutex
	round    uint64
	verifier *pvss.Verifier
}

// prepareChecks has each round's verifier ready before the round is due.
func (m *mirror) prepareChecks(ctx context.Context) error {
	for delay.Sleep(ctx, offpeak.Delay(m.Chain.Params, m.Now())) {
		head := m.store.Head()
		_, _ = m.verifierOf(head.Round + 1) // if the seal is lacking, its arrival changes the head
		delay.Until(ctx, head.Changed)
	}
	return nil
}

func (m *mirror) verifierOf(round uint64) (*pvss.Verifier, error) {
	next := &m.nextCheck
	next.mu.Lock()
	defer next.mu.Unlock()
	if next.round == round {
		return next.verifier, nil
	}
	epoch := m.Chain.EpochOf(round)
	sealed, err := m.store.Epoch(epoch)
	if err != nil {
		return nil, err
	}
	v, err := curve.ParseG2(sealed.V[(round-m.Chain.FirstRound(epoch))*curve.G2Size:][:curve.G2Size])
	if err != nil {
		return nil, fmt.Errorf("%w seal: round %d has no V", spec.ErrInvalid, round)
	}
	next.round, next.verifier = round, pvss.NewVerifier(v)
	return next.verifier, nil
}

// checkOpenings checks the openings from a round on. Unless the mirror is behind, there is just one.
func (m *mirror) checkOpenings(ctx context.Context, from uint64, openings []spec.Opening) error {
	if last := len(openings) - 1; last > 0 {
		// Nobody can open a future round, so a mirror that keeps up spends little on a liar's long answer.
		if err := upstream.CheckOpenings(ctx, m.Chain, from+uint64(last), openings[last:], m.store.Epoch); err != nil {
			return err
		}
		return upstream.CheckOpenings(ctx, m.Chain, from, openings, m.store.Epoch)
	}
	verifier, err := m.verifierOf(from)
	if err != nil {
		return err
	}
	s, err := curve.Decompress(openings[0][:])
	if err != nil || !verifier.Opens(s) {
		return fmt.Errorf("%w opening: it does not open round %d's V", spec.ErrInvalid, from)
	}
	return nil
}
