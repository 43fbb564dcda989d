package api_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestALineageHasThePinsThatWereAskedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Seal(2)
		pins := func(heights string) []spec.Hex {
			return chaintest.Must(spec.ParseLineage(get(s.URL + "/v1/lineage?heights=" + heights).Body)).Pins
		}
		want := slices.Concat(network.Seal(2).NextHeader.Bytes(), network.Seal(2).NextCertificate)
		if got := pins("9999,2"); len(got) != 2 || len(got[0]) > 0 || !bytes.Equal(got[1], want) {
			t.Errorf("got %x", got)
		}
		most := strings.Repeat("2600000,", spec.MostPins-1) + "2"
		if got := pins(most); len(got) != spec.MostPins {
			t.Errorf("got %d pins", len(got))
		}
		s.wantStatus(400, "/v1/lineage?heights=", "/v1/lineage?heights=0", "/v1/lineage?heights=1,"+most)
	})
}

func TestPinsThatAreKeptHideNoNewSeal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		for sealed := range uint64(3) {
			s.Seal(sealed)
			for i, pin := range chaintest.Must(spec.ParseLineage(get(s.URL + "/v1/lineage?heights=1,2").Body)).Pins {
				if (len(pin) > 0) != (uint64(i) < sealed) {
					t.Errorf("with %d sealed, pin %d has %d bytes", sealed, i+1, len(pin))
				}
			}
		}
	})
}
