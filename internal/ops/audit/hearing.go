package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Confirm holds a hearing for the last seal of an audit or an export, which hashes all the others. It needs over half
// of the servers, since a verdict has no deadline, and those that are silent may be the honest ones.
func (r Remote) Confirm(ctx context.Context, last *spec.Seal) error {
	if len(r.Servers) == 1 {
		return nil
	}
	var patient []*upstream.Server
	for _, s := range r.Servers {
		patient = append(patient, s.Patient()) // the job has just spent what their rate limits allow
	}
	hearings := fetch.NewHearings(fetch.Verifier{
		Chain: r.Chain, Keeper: inMemory{r.Chain}, Log: slog.Default(),
		Witnesses: func() []fetch.Witness { return fetch.Witnesses(r.Chain, patient) },
		Objected:  func(url string, conflict error, _ *hearing.Machine) error { return fmt.Errorf("%s: %w", url, conflict) },
	})
	defer hearings.Close()
	next := spec.Epoch{Header: last.NextHeader, Certificate: last.NextCertificate}
	err := hearings.Confirm(ctx, next, false)
	if errors.Is(err, fetch.ErrUnconfirmed) {
		return fmt.Errorf("over half of the servers must confirm the history (%v); "+
			"try again, or name only servers that answer and that you trust", err)
	} else if err != nil && !errors.Is(err, ctx.Err()) {
		return fmt.Errorf("the servers differ on the seal of height %d: %w", r.Chain.HeightOf(last.NextHeader.Epoch)-1, err)
	}
	return err
}

// inMemory keeps a lineage in its chain alone.
type inMemory struct{ *spec.Chain }

func (c inMemory) PutHandovers(handovers ...*spec.Handover) error {
	return c.ExtendBy(&spec.Lineage{Handovers: handovers})
}

func (c inMemory) WouldTake(handovers ...*spec.Handover) bool {
	_, err := c.CheckHandover(handovers[0])
	return err == nil
}
