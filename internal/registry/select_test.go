package registry_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// listedClaims returns a claim for block 5 from each of so many organisers, and their keys.
func listedClaims(net *chaintest.Network, count int) (claims []registry.Signed, keys []spec.Hash) {
	closes := new(claim(net, "", 5, "")).ID(net.Hash()).Closes()
	for i := range count {
		claims = append(claims, chaintest.Claim(net.Hash(), fmt.Sprint("listed ", i), "", closes, ""))
		keys = append(keys, claims[i].Organiser)
	}
	return claims, keys
}

func leftOut(claims, chosen []registry.Signed) int {
	return len(slices.DeleteFunc(slices.Clone(claims), func(c registry.Signed) bool { return slices.Contains(chosen, c) }))
}

// Each of three mirrors hands every claim to its first upstream and to one of its other 39.
func TestAFloodTakesNoPlaceFrom120ListedOrganisers(t *testing.T) {
	net, random := newNetwork(), rand.New(rand.NewPCG(1, 0))
	claims, keys := listedClaims(net, 120)
	flood := others(net, 5, 120*3)
	const blocks = 40
	var missed int
	for range blocks {
		offers := make([][]registry.Signed, 120)
		for first := 0; first < len(offers); first += 40 {
			for _, i := range random.Perm(len(claims)) {
				other := first + 1 + random.IntN(39)
				offers[first], offers[other] = append(offers[first], claims[i]), append(offers[other], claims[i])
			}
		}
		var owed int // to seats that have no listed claim
		for seat := range offers {
			owed += 1 - min(1, len(offers[seat]))
			offers[seat] = append(offers[seat], flood[3*seat:][:3]...)
		}
		left := leftOut(claims, registry.Select(net.Chain, 5, offers, registry.MaxClaims, keys...))
		if missed += left; left > max(0, len(claims)+owed-registry.MaxClaims) {
			t.Errorf("a block leaves out %d listed claims, though only %d seats offered none", left, owed)
		}
	}
	t.Logf("%d blocks left out %d listed claims", blocks, missed)
}

func TestAMakersListCostsNoSeatItsShare(t *testing.T) {
	net := newNetwork()
	claims, keys := listedClaims(net, 6*registry.MaxOffer)
	own := others(net, 5, registry.MaxOffer)
	for _, seats := range []int{7, 120} {
		offers := make([][]registry.Signed, seats)
		for seat := range offers {
			offers[seat] = claims[seat%6*registry.MaxOffer:]
		}
		offers[seats-1] = own
		chosen := registry.Select(net.Chain, 5, offers, registry.MaxClaims, keys...)
		if left := leftOut(own[:registry.MaxClaims/seats], chosen); left > 0 || len(chosen) != registry.MaxClaims {
			t.Errorf("the last of %d seats lacks %d of its places, in a block of %d", seats, left, len(chosen))
		}
	}
}

func TestAFloodLeavesAPlaceForAnOrganiserWhomNobodyHasListed(t *testing.T) {
	if known.Bug(t, "KB23", "the block leaves the organiser out") {
		return
	}
	net := newNetwork()
	claim, _ := listedClaims(net, 1)
	flood, offers := others(net, 5, 120*3), make([][]registry.Signed, 120)
	for seat := range offers {
		offers[seat] = slices.Concat(flood[3*seat:][:3], claim)
	}
	if leftOut(claim, registry.Select(net.Chain, 5, offers, registry.MaxClaims)) > 0 {
		t.Error("the block leaves the organiser out, though every seat offered its claim")
	}
}
