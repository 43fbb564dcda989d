package agree

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var update = flag.Bool("update", false, "write docs/vectors/members/agreement.json again")

const vectorsPath = "../../../docs/vectors/members/agreement.json"

// The file follows one height through docs/PROTOCOL.md, with everything that members hash or sign.
// A change means that members on the two versions could not agree. A new release of CometBFT can cause one.
func TestWhatMembersHashAndSignIsFrozen(t *testing.T) {
	const height = 2
	p := spec.Params{PeriodMS: 2000, RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 10_000, TimeoutMS: 2000}
	net := chaintest.New(1, 4, p)
	epoch, _ := net.Epoch(height - 1)
	seed := net.Open(1).Proof.Opening
	tokens := []byte("token of member0token of member1token of member2")
	roll := HashRoll(epoch.Header.Hash(), tokens)
	vouched := Vouched(epoch.Header, roll)
	value := slices.Concat(vouched, net.Sign(VouchTag, vouched, net.QuorumFrom(0)))
	if err := CheckValue(net.Chain.Committee(0), net.Chain.SigningKeys(), height, value); err != nil {
		t.Fatal(err)
	}
	committee := order.NewCommittee(net.Chain.Committee(0))
	vote := func(step signstate.Step) spec.Hex {
		ballot := wire.Ballot{Position: signstate.Position{Height: height, Turn: 3, Step: step}, Block: committee.BlockID(height, value)}
		return wire.Encode(new(committee.Sign(0, net.Keys[0].Consensus, ballot)))
	}
	reply := &wire.PollReply{Noted: 5, Began: 4, Forgot: 3}
	got := chaintest.Must(json.MarshalIndent(map[string]any{
		"genesis": string(net.Info()), "height": height,
		"seed": spec.Hex(seed[:]), "order": schedule.Of(net.Chain).Order(seed[:]),
		"tokens": spec.Hex(tokens), "roll": roll, "value": spec.Hex(value),
		"proposal": vote(signstate.Propose), "prevote": vote(signstate.Prevote), "precommit": vote(signstate.Precommit),
		"assent_digest_for_protocol_2": spec.Hex(Assented(net.Chain.Committee(0), height, 2)),
		"intent_digest":                spec.Hex(order.IntentDigest(net.Chain.Committee(0), height)),
		"testimony_digest_for_owner_1": spec.Hex(order.TestimonyDigest(net.Chain.Committee(0), height, 1)),
		"welcome_digest_for_asker_1_nonce_0_noted_5_began_4_forgot_3": spec.Hex(order.PollReplyDigest(net.Chain.Committee(0), 1, reply)),
	}, "", " "))
	if *update {
		os.WriteFile(vectorsPath, got, 0o644)
	}
	if want, _ := os.ReadFile(vectorsPath); !bytes.Equal(got, want) {
		t.Errorf("this is no longer as in %s:\n%s", vectorsPath, got)
	}
}
