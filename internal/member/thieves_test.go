package member

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// The thieves of this file hold a retired quorum's node keys, and the operator keys of no more than the colluders.

func newSeven() *chaintest.Network {
	return chaintest.New(1, 7, spec.Params{EpochsPerBlock: 2, RoundsPerEpoch: 2})
}

// erasesFor reports whether member-006 would erase its keys once three listed machines, and no other, show a history.
func erasesFor(t *testing.T, n *chaintest.Network) bool { return erasesWith(t, n, "member-002") }

// erasesWith names the third of those machines. The list also has one that joined after committee 0.
func erasesWith(t *testing.T, n *chaintest.Network, third string) (erases bool) {
	synctest.Test(t, func(t *testing.T) {
		s := openAmong(t, n, &lineages{byName: map[string]*chaintest.Network{"member-000": n, "member-001": n, third: n}})
		s.Contacts = func() []string { return append(listOf(7)(), "newcomer") }
		chaintest.Must(0, holdFor(t, s, time.Minute))
		if s.Chain.Newest().Number == n.Newest().Number {
			spendKeys(s, n)
			chaintest.Must(0, holdFor(t, s, time.Minute))
		}
		erases = s.mayErase(s.roster.Sets()[0])
	})
	return erases
}

func TestKeysAreErasedOnlyForAChangeThatOperatorsSigned(t *testing.T) {
	removal := func(n *chaintest.Network, spoil func([]spec.Approval) []spec.Approval) {
		valid, shown := n.Move([]string{"member-006"}, nil), n.Move([]string{"member-006"}, nil)
		shown.Approvals = spoil(shown.Approvals)
		n.ChangeUnchecked(2, spec.Changes{Motion: shown}, spec.Changes{Motion: valid})
	}
	unsignedRenewal := func(n *chaintest.Network, height uint64, member int) {
		valid := n.Renew(height, member)
		shown := valid[0]
		shown.Signature = make([]byte, len(shown.Signature))
		n.ChangeUnchecked(height, spec.Changes{Renewals: []spec.Renewal{shown}}, spec.Changes{Renewals: valid})
	}
	for name, forge := range map[string]func(*chaintest.Network){
		"a motion with no approval": func(n *chaintest.Network) {
			removal(n, func([]spec.Approval) []spec.Approval { return nil })
		},
		"a motion with one approval too few": func(n *chaintest.Network) {
			removal(n, func(all []spec.Approval) []spec.Approval { return all[:spec.Quorum(7)-1] })
		},
		"a motion with one approval many times": func(n *chaintest.Network) {
			removal(n, func(all []spec.Approval) []spec.Approval {
				return []spec.Approval{all[0], all[0], all[0], all[0], all[0]}
			})
		},
		"a motion with a false signature": func(n *chaintest.Network) {
			removal(n, func(all []spec.Approval) []spec.Approval {
				all[1].Signature = all[0].Signature
				return all
			})
		},
		"an unsigned renewal": func(n *chaintest.Network) { unsignedRenewal(n, 2, 6) },
		"a signed motion after an unsigned renewal": func(n *chaintest.Network) {
			unsignedRenewal(n, 1, 0)
			n.Change(2, spec.Changes{Motion: n.Move([]string{"member-006"}, nil)})
		},
	} {
		n := newSeven()
		if forge(n); erasesFor(t, n) {
			t.Errorf("the member erases its keys for %s", name)
		}
	}
	if !erasesFor(t, removing("member-006")) {
		t.Error("a true leaver keeps its keys")
	}
}

// The newcomer has a seat on the true chain, and so is listed. It colludes with two of committee 0, whose fork lacks it.
func TestOnlyThoseWhomALineageSeatsAreWitnessesForIt(t *testing.T) {
	if erasesWith(t, removing("member-006"), "newcomer") {
		t.Error("the member erases its keys")
	}
}

// The operators did sign the motion, but it lapsed on the true chain. The thieves' history carries it out in time.
// They hold the addresses of three of its seats, so the member sees just what the true leaver above does.
func TestKeysOutlastARemovalThatWasSignedButNeverCarriedOut(t *testing.T) {
	if known.Bug(t, "KL2", "the member erases its keys") {
		return
	}
	truth, fork := newSeven(), newSeven()
	fork.Change(2, spec.Changes{Motion: truth.Move([]string{"member-006"}, nil)})
	if erasesFor(t, fork) {
		t.Error("the member erases its keys")
	}
}

// divertedCalls has the peers give their own words, while a thief answers every call for their handovers.
type divertedCalls struct {
	*lineages
	thief *lineages
}

func (d *divertedCalls) Call(ctx context.Context, name string, m wire.Message) (wire.Message, error) {
	if _, ok := m.(*wire.WantLineage); ok && d.thief != nil {
		return d.thief.Call(ctx, name, m)
	}
	return d.lineages.Call(ctx, name, m)
}

func TestAPeerConfirmsOnlyTheHandoversThatLeadToTheCommitteeWhichItNamed(t *testing.T) {
	truth, fork := removing("member-005"), removing("member-004")
	synctest.Test(t, func(t *testing.T) {
		peers := &divertedCalls{allShow(truth), allShow(fork)}
		s := openAmong(t, truth, peers)
		if err := s.hearings.Hold(t.Context()); !errors.Is(err, fetch.ErrUnconfirmed) || s.Chain.Newest().Number > 0 {
			t.Fatalf("it holds committee %d, which no peer has named (error: %v)", s.Chain.Newest().Number, err)
		}
		synctest.Wait()
		peers.thief = nil
		if err := holdFor(t, s, time.Minute); err != nil || s.Chain.Newest().ID() != truth.Newest().ID() {
			t.Errorf("it has not taken the true handover (error: %v)", err)
		}
	})
}
