package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
)

// balanced stands for several mirrors at one address. So many requests for the lineage go to one that has no handover
// and names this total. Hearings always do, so they teach the client nothing.
func balanced(requests int64, total uint64) *fleet {
	var asked atomic.Int64
	good := serving(changing(), 3)
	return newFleet(func(r *http.Request) (*http.Response, error) {
		if isLineage(r) && (asksForPins(r) || asked.Add(1) <= requests) {
			return respond(200, (&spec.Lineage{Total: total}).JSON())
		}
		return good(r)
	})
}

func TestOnlyALineageWithATotalProvesALie(t *testing.T) {
	for name, read := range map[string]func(*testing.T, *fleet) error{
		"a round": func(t *testing.T, f *fleet) error {
			r, err := newClientOf(changing(), f).Get(t.Context(), 25)
			if err == nil && !bytes.Equal(r.JSON(), changing().Open(25).JSON()) {
				t.Error("it gave another round")
			}
			return err
		},
		"a trusted committee": func(t *testing.T, f *fleet) error {
			_, err := dialChanging(t, f, client.WithCommittee(beacon.Hash(changing().Committee(2).ID())))
			return err
		},
	} {
		bubble(t, name, func(t *testing.T) {
			if err := read(t, balanced(2, spec.UnknownTotal)); err != nil {
				t.Errorf("with two mirrors of three behind: %v", err)
			}
			err := read(t, balanced(1000, spec.UnknownTotal))
			if !errors.Is(err, client.ErrUnavailable) || errors.Is(err, beacon.ErrInvalid) {
				t.Errorf("with all behind: %v", err)
			}
			if err := read(t, balanced(1000, 0)); !errors.Is(err, beacon.ErrInvalid) {
				t.Errorf("with a false total: %v", err)
			}
		})
	}
}
