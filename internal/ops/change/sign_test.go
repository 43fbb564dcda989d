package change_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/ops/change"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func sign(t *testing.T, draft []byte, keys ...[]byte) (change.Signed, error) {
	path := filepath.Join(t.TempDir(), "draft.json")
	if err := change.Save(path, draft); err != nil {
		t.Fatal(err)
	}
	var ring change.Keyring
	for _, key := range keys {
		ring = append(ring, key)
	}
	return change.Sign(path, ring, func(*spec.Chain) error { return nil })
}

// A thief on the server writes the draft, and can add every proof for an operator key of its own.
func TestADraftCannotPassTheSeatToAKeyThatTheSignerLacks(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	victim, thief := net.Newest().Members[0], net.NewOperator()
	renewal := spec.Renewal{Chain: net.Hash(), Member: net.NewSeat(victim.Name, spec.KeyVersion{Level: 1}, thief)}
	draft := change.Draft{Changes: spec.Changes{Renewals: []spec.Renewal{renewal}}, Chain: net.Chain}
	if _, err := sign(t, draft.JSON(), net.OperatorOf(*victim)); !errors.Is(err, change.ErrRefused) {
		t.Errorf("got %v, and not a refusal", err)
	}
	if _, err := sign(t, draft.JSON(), net.OperatorOf(*victim), thief); err != nil {
		t.Errorf("with both keys: %v", err)
	}
}

// Otherwise a signer could be shown the size and the settings of a committee that is long gone.
func TestAMotionIsDescribedByTheVerifiedLineage(t *testing.T) {
	net := chaintest.Changing(1, spec.Params{})
	key := net.OperatorOf(*net.Newest().Members[1])
	draft := change.Draft{Changes: spec.Changes{Motion: net.Move(nil, []string{"zed"})}, Chain: net.Chain}
	signed, err := sign(t, draft.JSON(), key)
	if err != nil || !strings.Contains(signed.Text, "7, instead of 6") {
		t.Fatalf("got %v, and\n%s", err, signed.Text)
	}
	if m := chaintest.Must(spec.ParseMotion(signed.File)); len(m.Approvals) != 1 {
		t.Errorf("%d signatures came along with the draft", len(m.Approvals)-1)
	}
	forged := strings.Replace(string(draft.JSON()), "616c696365", "616c696366", 1) // "alice", in a handover
	if _, err := sign(t, []byte(forged), key); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("with a changed lineage: %v", err)
	}
	draft.Chain = net.AtGenesis()
	if _, err := sign(t, draft.JSON(), key); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("with the earlier motions left out: %v", err)
	}
}

func TestASignerIsShownNoControlCharacters(t *testing.T) {
	net := chaintest.New(1, 5, spec.Params{})
	const trick = "\x1b[2Jbob"
	renewal, added := net.Renew(1, 0), net.Move(nil, []string{"bob"})
	renewal[0].Member.Name, added.Add[0].Name = trick, trick
	for _, request := range []spec.Changes{{Renewals: renewal}, {Motion: added}, {Motion: net.Move([]string{trick}, nil)}} {
		draft := change.Draft{Changes: request, Chain: net.Chain}
		_, err := sign(t, draft.JSON(), net.OperatorOf(*net.Newest().Members[0]))
		if err == nil || strings.Contains(err.Error(), "\x1b") {
			t.Errorf("got %q", err)
		}
	}
}

// A draft holds the lineage, so colluders who renew all the time must not be able to make it unreadable.
// Blanks stand in for their handovers, which would take long to check.
func TestADraftHasRoomForTwentyYearsOfColludersHandovers(t *testing.T) {
	net := chaintest.Churning(1)
	draft := change.Draft{Changes: spec.Changes{Motion: net.Move(nil, []string{"zed"})}, Chain: net.Chain}
	each := 2*len(net.Handovers(1)[0].Bytes()) + len(`"",`)
	long := append(draft.JSON(), strings.Repeat(" ", 4*chaintest.MostHandoversInFiveYears*each)...)
	if _, err := sign(t, long, net.OperatorOf(*net.Newest().Members[0])); err != nil {
		t.Error(err)
	}
}
