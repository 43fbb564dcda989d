package main

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Behind one URL, the round comes from one mirror, and the lineage from another that is cut off and names no total.
func TestGetCallsNoMirrorThatIsBehindAForger(t *testing.T) {
	network := chaintest.Changing(3, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	url, stop := apitest.Live(network, 28)
	t.Cleanup(stop)
	balancer := relay(t, url, func(path string, body []byte) []byte {
		if strings.HasSuffix(path, "/v1/lineage") {
			return (&spec.Lineage{Total: spec.UnknownTotal}).JSON()
		}
		return body
	})
	get := exec.CommandContext(t.Context(), "tallyglass", "get", "--url", balancer, "--chain", network.Hash().String(), "28")
	if said, err := get.CombinedOutput(); get.ProcessState.ExitCode() == 1 {
		t.Errorf("%v: %s", err, said)
	}
}

func TestWatchFindsNoFaultWithASoundExport(t *testing.T) {
	network, dir := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2}), t.TempDir()
	url, stop := apitest.Live(network, 140)
	defer stop()
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer site.Close()
	for _, args := range [][]string{
		{"export", "--url", url, "--out", dir},
		{"watch", "--url", site.URL, "--from", "1", "--count", "3"},
	} {
		var said strings.Builder
		cmd := exec.CommandContext(t.Context(), "tallyglass", append(args, "--chain", network.Hash().String())...)
		cmd.Stderr = &said
		if err := cmd.Run(); err != nil || said.Len() > 0 {
			t.Fatalf("%s: %v, after %q", args[0], err, &said)
		}
	}
}
