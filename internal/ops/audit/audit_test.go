package audit_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

var chain = apitest.Network().Chain

// A forger changes one round's opening, or one epoch's other parts.
type forger struct {
	audit.Source
	part   string
	number uint64
}

func (f forger) Seals(ctx context.Context, from, count uint64) ([]*spec.Seal, error) {
	seals, err := f.Source.Seals(ctx, from, count)
	if f.part == "seal" {
		seals[f.number-from].Epochs[1].V[50] ^= 1
	}
	return seals, err
}

func (f forger) Openings(ctx context.Context, from, count uint64) ([]spec.Opening, error) {
	openings, err := f.Source.Openings(ctx, from, count)
	if f.part == "opening" && f.number >= from {
		openings[f.number-from] = apitest.Round(1).Proof.Opening
	}
	return openings, err
}

func (f forger) Claims(ctx context.Context, from, _ uint64) ([]*registry.Record, error) {
	records, err := f.Source.Claims(ctx, from, 1)
	if f.part == "claims" && from == f.number {
		records[0].Claims = nil
	}
	return records, err
}

func (f forger) Commitments(ctx context.Context, epoch uint64) ([]byte, error) {
	if f.part == "commitments" && epoch == f.number {
		epoch++
	}
	return f.Source.Commitments(ctx, epoch)
}

func (f forger) Shares(ctx context.Context, epoch uint64) (*spec.EncryptedShares, error) {
	shares, err := f.Source.Shares(ctx, epoch)
	if f.part == "shares" && epoch == f.number {
		slices.Reverse(shares.Encrypted)
	}
	return shares, err
}

func TestAnAuditNamesWhatIsWrong(t *testing.T) {
	node := apitest.Start(t)
	node.Open(15)
	remote := audit.NewRemote(chain,
		chaintest.Must(upstream.New("http://127.0.0.1:1")), chaintest.Must(upstream.New(node.URL)),
	)
	for _, source := range []audit.Source{audit.Folder{Store: node.Store}, remote} {
		for _, c := range []struct {
			part          string
			number, first uint64
			depth         audit.Depth
			want          string
		}{
			{"nothing", 0, 1, audit.Shares, ""},
			{"seal", 3, 1, audit.Proofs, "height 3"},
			{"opening", 11, 4, audit.Proofs, "round 11:"},
			{"opening", 15, 15, audit.Proofs, "round 15:"},
			{"opening", 3, 4, audit.Proofs, ""},
			{"claims", 3, 1, audit.Transcripts, "claims of height 3:"},
			{"claims", 3, 1, audit.Proofs, ""},
			{"commitments", 4, 1, audit.Transcripts, "epoch 4:"},
			{"shares", 7, 6, audit.Shares, "epoch 7:"},
			{"shares", 7, 6, audit.Transcripts, ""},
		} {
			var reached uint64
			err := audit.Audit{Chain: chain, Source: forger{source, c.part, c.number}, First: c.first, Last: 15,
				Depth: c.depth, Progress: func(round uint64) { reached = round }}.Run(t.Context())
			if c.want == "" && (err != nil || reached != 15) ||
				c.want != "" && (!errors.Is(err, spec.ErrInvalid) || !strings.Contains(err.Error(), c.want)) {
				t.Errorf("%T, %+v: reached %d, with %v", source, c, reached, err)
			}
		}
	}
}

// The one that answers may be a thief of retired keys, and the silent ones honest.
func TestAnAuditGivesNoVerdictOnTheWordOfAMinority(t *testing.T) {
	var servers []*upstream.Server
	for range 2 {
		down := httptest.NewServer(http.NotFoundHandler())
		defer down.Close()
		node := apitest.Start(t)
		node.Open(15)
		servers = append(servers, chaintest.Must(upstream.New(down.URL)), chaintest.Must(upstream.New(node.URL)))
	}
	run := func(servers []*upstream.Server) error {
		return audit.Audit{Chain: chain, Source: audit.NewRemote(chain, servers...), First: 1, Last: 15}.Run(t.Context())
	}
	if err := run(servers[:3]); err == nil || errors.Is(err, spec.ErrInvalid) || !strings.Contains(err.Error(), "over half") {
		t.Errorf("with one server of three: %v", err)
	}
	if err := run(servers[1:]); err != nil {
		t.Errorf("with two of three: %v", err)
	}
}

// Readers take the quorum's word for this, so only an audit finds it.
func TestAnAuditFindsAClaimOutsideItsWindow(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	network.Register(2, chaintest.Claim(network.Hash(), "ann", "early", network.Due(1000), ""))
	url, stop := apitest.Live(network, 8)
	defer stop()
	source := audit.NewRemote(network.Chain, chaintest.Must(upstream.New(url)))
	err := audit.Audit{Chain: network.Chain, Source: source, First: 1, Last: 8, Depth: audit.Transcripts}.Run(t.Context())
	if !errors.Is(err, spec.ErrInvalid) || !strings.Contains(err.Error(), "window") {
		t.Errorf("got %v", err)
	}
}

func TestDroppedSharesAreNotInvalid(t *testing.T) {
	mirror := apitest.Start(t)
	mirror.Open(4)
	if err := mirror.Store.PruneShares(1); err != nil {
		t.Fatal(err)
	}
	remote := audit.NewRemote(chain, chaintest.Must(upstream.New(mirror.URL)))
	for first, want := range map[uint64]error{1: audit.ErrNotKept, 3: nil} {
		if err := (audit.Audit{Chain: chain, Source: remote, First: first, Last: 4, Depth: audit.Shares}).Run(t.Context()); !errors.Is(err, want) {
			t.Errorf("from round %d: %v", first, err)
		}
	}
}

func TestAnAuditWaitsForAPausedServerOnlyOnce(t *testing.T) {
	var asked atomic.Int32
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		<-r.Context().Done()
	}))
	defer paused.Close()
	node := apitest.Start(t)
	node.Open(4)
	remote := audit.NewRemote(chain, chaintest.Must(upstream.New(paused.URL)), chaintest.Must(upstream.New(node.URL)))
	for round := range uint64(4) {
		chaintest.Must(remote.Openings(t.Context(), round+1, 1))
	}
	if asked.Load() > 2 { // on a busy machine, the other may be slow once too
		t.Errorf("it asked the paused server %d times", asked.Load())
	}
}
