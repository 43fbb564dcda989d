package main

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
)

func TestALongJobWaitsForARateLimitBeforeItHasTheGenesis(t *testing.T) {
	t.Parallel()
	chain := apitest.Network().Chain
	var asked atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !asked.Swap(true) {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		w.Write(chain.Info())
	}))
	defer gateway.Close()
	f := cli.SourceFlags{Chain: chain.Hash().String(), URLs: []string{gateway.URL}}
	if _, err := f.Server(t.Context()); err != nil {
		t.Error(err)
	}
}
