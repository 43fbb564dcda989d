package member_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// submit reports whether the machine has taken a claim.
func (m *machine) submit(claim registry.Signed) bool {
	r, err := bubble.Client.Post(fmt.Sprintf("http://%s/v1/draws?claim=%x", m.http, claim.Bytes()), "", nil)
	if err != nil {
		return false
	}
	defer r.Body.Close()
	return r.StatusCode == http.StatusAccepted
}

// awaitStamp waits until the machine proves that a claim is the one for its ID.
func (m *machine) awaitStamp(claim registry.Signed) (stamp *registry.Stamp) {
	m.t.Helper()
	id := claim.ID(m.chain.Hash())
	m.until(m.name+" had a stamp", func() bool {
		var answer struct{ Stamp spec.Hex }
		if json.Unmarshal(m.get("/v1/draws/"+id.String()), &answer) != nil {
			return false
		}
		stamp = chaintest.Must(registry.VerifyStamp(m.chain, id, answer.Stamp))
		return stamp.Claim != nil || stamp.Void
	})
	if stamp.Void || *stamp.Claim != claim.Claim {
		m.t.Fatalf("%s has the stamp %+v", m.name, stamp)
	}
	return stamp
}

func TestAMemberWithoutASeatRefusesClaims(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		claim := chaintest.Claim(b.chain.Hash(), "lotto", "", b.chain.Due(0).Add(-time.Minute), "")
		newcomer := b.newMachine("a")
		newcomer.start()
		b.until("the newcomer answered", func() bool { return len(newcomer.get("/v1/info")) > 0 })
		if newcomer.submit(claim) {
			t.Error("the newcomer took a claim that it cannot offer")
		}
		b.until("a member took the claim", func() bool { return all[0].submit(claim) })
	})
}

// One member is given more claims than a block takes from one seat, during a halt, and is not given them again.
func TestClaimsOutlastAHaltAndAHandoverAndEveryMemberProvesThem(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		b.wantRounds(1, 1, all...)
		all[2].stop()
		all[3].stop()
		all[0].move(spec.Motion{TimeoutMS: 400})
		b.until("the motion was read", func() bool { return len(all[0].status().Requests) > 0 })
		var claims []registry.Signed
		for i := range 6 * registry.MaxOffer {
			claim := chaintest.Claim(b.chain.Hash(), "lotto", fmt.Sprint(i), b.chain.Due(0).Add(-time.Minute), "")
			b.until("a claim was taken", func() bool { return all[0].submit(claim) })
			claims = append(claims, claim)
		}
		all[2].start()
		all[3].start()

		next := all[0].awaitCommittee(1)
		began := time.Now()
		last, stamp := claims[0], all[0].awaitStamp(claims[0])
		for _, claim := range claims[1:] { // a crowded member offers them in a mixed order
			if other := all[0].awaitStamp(claim); other.Height > stamp.Height {
				last, stamp = claim, other
			}
		}
		if took := time.Since(began); took > 90*time.Second {
			t.Errorf("the claims took %v", took)
		}
		if stamp.Height < next.HeightOf(next.Since) {
			t.Errorf("the last claim is at height %d, before the handover, so nothing was tested", stamp.Height)
		}
		all[3].stop()
		all[3].data = t.TempDir()
		chaintest.Must(0, os.RemoveAll(filepath.Join(all[3].keys, "pending")))
		b.wantNewBlocks(all[0])
		all[3].start() // it must fetch the claims of blocks that are past
		for _, m := range all[1:] {
			if other := m.awaitStamp(last); other.Height != stamp.Height {
				t.Errorf("%s has it at height %d, and not at %d", m.name, other.Height, stamp.Height)
			}
		}
	})
}
