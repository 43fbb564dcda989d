package audit_test

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Behind one URL, a round may come from one mirror, and the lineage from another that is cut off and names no total.
func TestAMirrorThatIsBehindMakesNoSoundHistoryInvalid(t *testing.T) {
	network := chaintest.Changing(3, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	url, stop := apitest.Live(network, 28)
	defer stop()
	newest := func(total uint64, isBehind func(request int64) bool) error {
		var requests atomic.Int64
		balancer := apitest.Proxy(t, url, func(r *http.Request, body []byte) []byte {
			if isBehind(requests.Add(1)) && strings.HasSuffix(r.URL.Path, "/lineage") {
				return (&spec.Lineage{Total: total}).JSON()
			}
			return body
		})
		_, err := audit.NewRemote(network.AtGenesis(), chaintest.Must(upstream.New(balancer))).Newest(t.Context())
		return err
	}
	always := func(int64) bool { return true }
	if err := newest(spec.UnknownTotal, func(request int64) bool { return request%2 == 0 }); err != nil {
		t.Errorf("with every second request at that mirror: %v", err)
	}
	if err := newest(spec.UnknownTotal, always); err == nil || errors.Is(err, spec.ErrInvalid) {
		t.Errorf("with every lineage from that mirror: %v", err)
	}
	if err := newest(0, always); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("a server that denies its handovers gave %v", err)
	}
}
