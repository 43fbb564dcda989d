package spec_test

import (
	"errors"
	"runtime"
	"testing"
	"weak"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Two operators plan renewals for the next term. A thief takes their old and planned keys, and both renew at
// once. If a colluding maker could still use the planned renewals, these thefts would add up in one committee.
func TestARenewalEndsThoseThatWerePlannedBeforeIt(t *testing.T) {
	const nextTerm = 5
	net := chaintest.New(1, 7, spec.Params{BlocksPerTerm: nextTerm - 1})
	planned := net.Renew(nextTerm, 0, 1, 2)
	net.Change(1, spec.Changes{Renewals: net.Renew(1, 0)})
	net.Change(2, spec.Changes{Renewals: net.Renew(2, 1)})

	for _, stolen := range planned[:2] {
		if err := net.Newest().CheckRenewal(nextTerm, stolen); !errors.Is(err, spec.ErrInvalid) {
			t.Errorf("the thief's keys for %s came back: %v", stolen.Member.Name, err)
		}
	}
	for _, r := range append(net.Renew(nextTerm, 0), planned[2]) {
		if err := net.Newest().CheckRenewal(nextTerm, r); err != nil {
			t.Errorf("a renewal that was planned for a seat as it is now: %v", err)
		}
	}
}

// Otherwise colluders could spoil the renewal after a theft, by putting the planned one in first.
func TestAHigherLevelOutlastsALowerOne(t *testing.T) {
	const nextTerm = 5
	net := chaintest.New(1, 4, spec.Params{BlocksPerTerm: nextTerm - 1})
	seat := net.Members[0]
	urgent := spec.Renewal{Chain: net.Hash()}
	urgent.Member = net.NewSeat(seat.Name, spec.KeyVersion{Term: 1, Level: 1}, net.OperatorOf(seat))
	net.Newest().SignRenewal(&urgent, net.OperatorOf(seat))
	net.Change(nextTerm, spec.Changes{Renewals: net.Renew(nextTerm, 0)})
	if err := net.Newest().CheckRenewal(nextTerm+1, urgent); err != nil {
		t.Error(err)
	}
}

// Colluders can bring about 156 handovers a term, and a server may run for years.
func TestTheTablesOfOldCommitteesAreLetGo(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1, BlocksPerTerm: 1})
	var schemes []weak.Pointer[dealing.Scheme]
	for height := uint64(2); height < 22; height++ {
		net.Change(height, spec.Changes{Renewals: net.Renew(height, 0)})
		schemes = append(schemes, weak.Make(net.Newest().Scheme()))
	}
	runtime.GC()
	if schemes[0].Value() != nil || schemes[len(schemes)-1].Value() != net.Newest().Scheme() {
		t.Error("the oldest tables were kept, or the newest were not")
	}
	if net.Committee(1).Scheme().Chain != net.Committee(1).ID() {
		t.Error("an old committee was given another's scheme")
	}
}

// The chain remembers keys whose proofs have passed. That must not vouch for the same keys with other proofs.
func TestProofsAreCheckedAgainIfTheyDiffer(t *testing.T) {
	net := chaintest.New(1, 7, spec.Params{})
	motion := net.Move(nil, []string{"zoe"})
	if err := net.Newest().CheckDraft(1, motion); err != nil {
		t.Fatal(err)
	}
	motion.Add[0].LinkProof = motion.Add[0].DealingProof
	for range 2 { // nor is a failure remembered as a pass
		if err := net.Newest().CheckDraft(1, motion); !errors.Is(err, spec.ErrInvalid) {
			t.Errorf("a wrong proof gave %v", err)
		}
	}
}

// Every change in the lineage is public, with its true signatures.
func TestAChangeIsOrderedOnlyForItsOwnPlace(t *testing.T) {
	for name, replay := range map[string]func(n *chaintest.Network){
		"a renewal that a later one has overtaken": func(n *chaintest.Network) {
			first := spec.Changes{Renewals: n.Renew(2, 6)}
			n.Change(2, first)
			n.Change(3, spec.Changes{Renewals: n.Renew(3, 6)})
			n.ChangeToKeysOf(4, first, n.Committee(1))
		},
		"a motion that was carried out": func(n *chaintest.Network) {
			removal := spec.Changes{Motion: n.Move([]string{"member-006"}, nil)}
			n.Change(2, removal)
			n.Change(3, spec.Changes{Motion: n.Move(nil, []string{"member-006"})})
			n.ChangeToKeysOf(4, removal, n.Committee(1))
		},
	} {
		n := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
		replay(n)
		for _, c := range n.Committees()[1:] {
			if err := c.CheckOrdered(); errors.Is(err, spec.ErrInvalid) != (c == n.Newest()) {
				t.Errorf("%s: committee %d gives %v", name, c.Number, err)
			}
		}
	}
}
