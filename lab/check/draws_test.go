package check

import (
	"fmt"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/check/history"
)

// A block of this chain has four rounds. Block h begins at 8h − 22 s, and its first round is due at 8h − 6 s.
func drawChain() *chaintest.Network {
	return chaintest.New(1, 4, spec.Params{StartMS: 1e12, RoundsPerEpoch: 2, EpochsPerBlock: 2, LookaheadMS: 16_000})
}

// A drawStory is of one ID, which block 5 gives to list a. On a forked chain, block 6 gives it to list b.
type drawStory struct {
	story
	chain, fork *chaintest.Network
	id          registry.ID
}

func (s drawStory) signed(list string) registry.Signed {
	return chaintest.Claim(s.chain.Hash(), "ann", "raffle", at(-60), list)
}

func (s drawStory) begin(list string, when float64) {
	claim := s.signed(list)
	s.AddPlan(history.Plan{Draw: s.id.String(), Hash: claim.Hash(s.chain.Hash()), Began: at(when)})
}

func (s drawStory) show(server, status string, stamp *registry.Stamp, when float64, more string) {
	read := history.Read{Server: server, Document: history.Draw, Draw: s.id.String(), Asked: at(when - 0.01), Answered: at(when), Status: 200}
	s.AddRead(read, fmt.Appendf(nil, `{"status":%q,"stamp":"%x"%s}`, status, stamp.Bytes(), more))
}

func (s drawStory) confirm(when float64) { s.show("a", "registered", s.chain.Stamp(s.id, 9), when, "") }

func TestPlantedViolationsOfDrawsAreCaught(t *testing.T) {
	s := drawStory{chain: drawChain(), fork: drawChain()}
	a, b := s.signed("a"), s.signed("b")
	s.id = a.ID(s.chain.Hash())
	s.chain.Register(5, a)
	s.fork.Register(6, b)
	good := func(s drawStory) { s.begin("a", 15); s.begin("b", 15); s.confirm(27) }
	for _, c := range []struct {
		name   string
		plant  func(drawStory)
		broken []Promise
	}{
		{"nothing", func(s drawStory) {
			good(s)
			s.show("b", "pending", s.chain.Stamp(s.id, 4), 28, "")
			s.AddClaim(history.Claim{Duty: history.Registers, From: at(0), To: at(60), Faultless: true})
			s.show("b", "drawn", s.chain.Stamp(s.id, 9), 41, "")
			s.claim(history.Holds, "b", 40, 0)
		}, nil},
		{"two plans", func(s drawStory) { good(s); s.show("b", "registered", s.fork.Stamp(s.id, 9), 40, "") }, []Promise{OneDraw}},
		{"none, and then one", func(s drawStory) { good(s); s.show("b", "pending", s.fork.Stamp(s.id, 5), 20, "") }, []Promise{OneDraw}},
		{"one, and then none", func(s drawStory) { good(s); s.show("b", "pending", s.fork.Stamp(s.id, 5), 40, "") }, []Promise{OneDraw}},
		{"a plan that nobody sent", func(s drawStory) { s.begin("b", 15); s.confirm(27) }, []Promise{OneDraw}},
		{"two results", func(s drawStory) {
			good(s)
			s.show("a", "drawn", s.chain.Stamp(s.id, 9), 40, `,"result":1`)
			s.show("b", "drawn", s.chain.Stamp(s.id, 9), 40, `,"result":2`)
		}, []Promise{OneDraw}},
		{"an early result", func(s drawStory) { good(s); s.show("b", "drawn", s.chain.Stamp(s.id, 9), 33, "") }, []Promise{NotEarly}},
		{"a word with no proof", func(s drawStory) { good(s); s.show("b", "registered", s.chain.Stamp(s.id, 4), 40, "") }, []Promise{Verifiable}},
		{"another ID's stamp", func(s drawStory) { good(s); s.show("b", "pending", s.chain.Stamp(registry.ID{}, 9), 40, "") }, []Promise{Verifiable}},
		{"a plan that came after its value", func(s drawStory) {
			s.answer("a", history.Round, 17, 34.1, 200, s.chain.Open(17).JSON())
			s.begin("a", 35)
			s.confirm(36)
		}, []Promise{PlanFirst}},
		{"a lost plan", func(s drawStory) { good(s); s.claim(history.Holds, "a", 40, 0) }, []Promise{Durable}},
		{"a skipped block", func(s drawStory) { s.begin("a", 7); s.confirm(27); s.claim(history.Registers, "", 0, 60) }, []Promise{Registers}},
		{"none: a block skipped before the duty", func(s drawStory) { s.begin("a", 7); s.confirm(27); s.claim(history.Registers, "", 8, 60) }, nil},
		{"an old plan that is never sent again", func(s drawStory) { s.begin("a", 1); s.claim(history.Registers, "", 8, 60) }, []Promise{Registers}},
		{"a late confirmation", func(s drawStory) {
			s.begin("a", 15)
			s.confirm(35)
			s.AddClaim(history.Claim{Duty: history.Registers, From: at(0), To: at(60), Faultless: true})
		}, []Promise{Registers}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s.story = story{history.New(s.chain.Chain)}
			c.plant(s)
			if report := chaintest.Must(Judge(s.History)); !slices.Equal(report.Broken(), c.broken) {
				t.Errorf("broke %v, not %v: %+v", report.Broken(), c.broken, report.Verdicts)
			}
		})
	}
}
