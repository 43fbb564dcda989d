package audit_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Readers take the quorum's word for a change, so only an audit finds this.
func TestAnAuditFindsARenewalThatItsOperatorDidNotSign(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	signed := network.Renew(2, 1)
	forged := slices.Clone(signed)
	forged[0].Sign(network.NewOperator())
	network.ChangeUnchecked(2, spec.Changes{Renewals: forged}, spec.Changes{Renewals: signed})
	url, stop := apitest.Live(network, 16)
	defer stop()
	run := func(first uint64) error {
		chain := network.AtGenesis()
		source := audit.NewRemote(chain, chaintest.Must(upstream.New(url)))
		return audit.Audit{Chain: chain, Source: source, First: first, Last: 16, Depth: audit.Shares}.Run(t.Context())
	}
	if err := run(1); !errors.Is(err, spec.ErrInvalid) || !strings.Contains(err.Error(), "operator key") {
		t.Errorf("got %v", err)
	}
	if err := run(9); err != nil {
		t.Errorf("the rounds after it gave %v", err)
	}
}
