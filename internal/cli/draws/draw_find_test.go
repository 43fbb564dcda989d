package draws

import (
	"errors"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// An organiser can print a batch's ID as a raffle's, and choose one of its codes after the round.
func TestTheIDOfABatchIsNotCalledPending(t *testing.T) {
	t.Parallel()
	network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: 250,
		RoundsPerEpoch: 2, EpochsPerBlock: 1, LookaheadMS: 1000})
	url, stop := apitest.Live(network, 1000)
	defer stop()
	c := chaintest.Must(client.New(network.Reader(), []string{url}))
	batch := draw.NewOrganiser().NewBatch(c.Chain(), time.Now())
	die := draw.Rules{Method: draw.Integers, Count: 1, Range: &draw.Range{Min: 1, Max: 6}}
	chaintest.Must(batch.Add(die, nil, time.Now().Truncate(time.Second)))
	chaintest.Must(c.Register(t.Context(), chaintest.Must(batch.Cut())))
	if _, _, err := lookUp(t.Context(), c, batch.ID()); !errors.Is(err, draw.ErrParts) || cli.IsPending(err) {
		t.Errorf("%T: %v", err, err)
	}
}
