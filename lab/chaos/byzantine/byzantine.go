// Package byzantine holds the attackers of "tallylab chaos". Each is a real
// member, with real keys and links, whose messages pass through some tricks.
//
// A traitor is honest until the onset. From then on its node only asks
// questions, which keeps it abreast of the chain, and all else that it says is
// for the tricks to use. So every attack also leaves exactly a quorum honest,
// and one honest member that is confused or slowed stops them all.
//
// A polka is Tendermint's word for a quorum of prevotes for one value. A member
// that sees one locks on that value.
package byzantine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/whole"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// Onset is the round at whose due time every attack begins.
const Onset = 4

// Adversaries returns the attacks, by name.
func Adversaries() map[string]harness.Adversary {
	everything := []trick{
		hiddenVoucher, justInTime, badDealings, changeTokens, wrongVouches, wrongBlocks,
		badShares, falseOpenings, badSignatures, falseHeights,
	}
	return map[string]harness.Adversary{
		"bad-dealings":     playing(badDealings, badBlocks, badProposals),
		"cancelling":       playing(cancelling),
		"bad-shares":       playing(badShares, falseOpenings),
		"early-shares":     playing(earlyShares),
		"bad-masks":        playing(keepMaskKey, wrongEarlyShares),
		"bad-parts":        playing(keepMaskKey, trueEarlyShares, badParts),
		"masks-only":       playing(keepMaskKey, trueEarlyShares),
		"wrong-postmarks":  playing(wrongSlipSignatures),
		"bad-postmarks":    playing(wrongSlipSignatures, crookedSlips, floodSlips),
		"held-openings":    playing(heldOpenings),
		"false-readers":    playing(falseReaders),
		"bad-signatures":   playing(badSignatures),
		"bad-proposals":    playing(badBlocks, badProposals, wrongBlocks),
		"different-blocks": playing(differentBlocks, wrongBlocks, flood),
		"bad-pieces":       playing(disagreeingPieces, falseRelays),
		"unsigned-tokens":  playing(giveTokens),
		"changing-tokens":  playing(changeTokens),
		"wrong-vouches":    playing(wrongVouches),
		"false-rolls":      playing(falseRolls),
		"wrong-blocks":     playing(starveOfBlocks, wrongBlocks),
		"hidden-voucher":   playing(hiddenVoucher, wrongBlocks),
		"double-votes":     playing(doubleVotes),
		"split-brain":      playing(splitBrain, falseHeights),
		"hidden-polka":     playing(lendVouch, hiddenPolka),
		"hurried":          playing(lendVouch, hurried),
		"just-in-time":     playing(wasteChecks, justInTime),
		"worst-order":      playing(hiddenVoucher, hurried, wrongBlocks, askers),
		"worst-flood":      playing(hiddenVoucher, hurried, wrongBlocks, askers, flood),
		"patient-maker":    playing(hiddenVoucher, hurried, wrongBlocks, patientAskers),
		"false-history":    playing(cooperate, falseHeights, falseHistory, falseOpenings, falsePolls),
		"false-polls":      playing(cooperate, falseHistory, falsePolls),
		"flood":            playing(flood),
		"garbage":          playing(mutants, garbage, strangers),
		"askers":           playing(askers),
		"key-updates":      playing(keyUpdates),
		"nothing-noted":    nothingNoted,
		"second-claims":    secondClaims,
		"draw-censors":     drawCensors,
		"liars":            liars,
		"besiegers":        besiegers,
		"censors":          censors,
		"usurpers":         usurpers,
		"thieves":          thieves,
		"everything":       playing(everything...),
		"all-and-pieces":   playing(append(everything, falseRelays)...),
	}
}

// A trick sets a traitor up, mostly by adding to its says and hears.
type trick func(*traitor)

// A traitor is one Byzantine member. Its lock is held around every callback.
type traitor struct {
	harness.Plot
	schedule.Schedule
	ctx       context.Context
	config    *member.Config
	chain     *spec.Chain
	committee *order.Committee
	signers   multisig.Keys
	honest    []int
	gang      map[int]*keys.Private // every colluder's keys

	mu      sync.Mutex
	links   wire.Network          // for what its node may still say
	net     wire.Network          // for the tricks
	node    member.Receiver       // for what the traitor tells its own node
	height  uint64                // the newest at which an honest member has voted
	checked spec.Hash             // the last block that its node has checked
	known   map[uint64]*knowledge // by height
	deeds   *deeds
	blocks  *whole.Blocks                    // tricks see blocks whole, and members take them so at any height
	says    []func(m wire.Message, to []int) // what its node would have sent
	hears   []func(from int, m wire.Message) // what its node is about to be given
}

func playing(tricks ...trick) harness.Adversary {
	return func(ctx context.Context, plot harness.Plot, c *member.Config) {
		t := &traitor{
			Plot: plot, Schedule: schedule.Of(c.Chain), ctx: ctx, config: c, chain: c.Chain,
			committee: order.NewCommittee(c.Chain.Committee(0)), signers: c.Chain.SigningKeys(),
			gang: map[int]*keys.Private{}, known: map[uint64]*knowledge{}, blocks: whole.Watch(c.Chain),
		}
		t.watchOrders()
		for i, m := range c.Chain.Members {
			if !slices.Contains(plot.Colluders, i) {
				t.honest = append(t.honest, i)
				continue
			}
			// A devnet keeps its members' key folders side by side.
			t.gang[i] = must(keyfolder.LoadKeys(filepath.Join(c.Record, "..", "..", m.Name)))
		}
		c.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
			t.locked(func() {
				t.deeds = &deeds{Network: out, t: t}
				t.links, t.net, t.node = out, t.deeds, in
			})
			return t, func(ctx context.Context, from int, m wire.Message, size int) {
				if t.hear(from, m) {
					in(ctx, from, m, size)
				}
			}
		}
		for _, trick := range tricks {
			t.locked(func() { trick(t) })
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err) // the scenario then fails, as it should if its attacker cannot act
	}
	return v
}

// expose fails the scenario, by ending the traitor, when it has seen an honest member break a rule.
func (t *traitor) expose(member int, what string) {
	t.config.Log.Error(fmt.Sprintf("the honest member %d %s", member, what))
	os.Exit(1)
}

func (t *traitor) locked(do func()) { t.mu.Lock(); defer t.mu.Unlock(); do() }

func (t *traitor) attacking() bool { return t.net != nil && time.Now().After(t.Due(Onset)) }

func (t *traitor) Peers() []int { return t.net.Peers() }

// Send takes what the traitor's own node says.
func (t *traitor) Send(m wire.Message, to ...int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if want, ok := m.(*wire.WantShares); ok && want.First == 0 {
		return // a traitor claims to have readers, and so hears every share
	}
	if !t.attacking() || question(m) {
		t.links.Send(m, to...)
	}
	if m, to := t.blocks.Said(m, to); m != nil && t.attacking() {
		t.learn(t.Self, m)
		t.witnessOwn(m, to)
		for _, say := range t.says {
			say(m, to)
		}
	}
}

// witnessOwn answers its node's intent in the others' names. The node then votes and
// proposes for the tricks to use, though the intent, which would give its value away, never leaves.
func (t *traitor) witnessOwn(m wire.Message, to []int) {
	if intent, ok := m.(*wire.Intent); ok {
		for _, peer := range to {
			go t.node(t.ctx, peer, &wire.Witnessed{Height: intent.Height, Mark: intent.Mark}, 0)
		}
	}
}

// question reports whether a traitor's node may still send m, to keep up with the chain.
func question(m wire.Message) bool {
	switch m.(type) {
	case *wire.WantShares, *wire.WantRounds, *wire.WantDealings, *wire.WantHistory, *wire.WantBlock,
		*wire.Progress, *wire.Poll, *wire.HeightClaim:
		return true
	}
	return false
}

// hear reports whether the node may have the message too. It is not given a
// colluder's value, with which it would stop making and checking blocks.
func (t *traitor) hear(from int, m wire.Message) (pass bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tell(from, m)
	if roll, ok := m.(*wire.LongRoll); ok {
		t.tell(from, (*wire.Roll)(roll))
	}
	if maker, block := t.blocks.Heard(from, m); block != nil && block != m {
		t.tell(maker, block)
	}
	_, isValue := m.(*wire.Value)
	return !t.attacking() || !isValue || t.gang[from] == nil
}

// tell shows the tricks what was heard.
func (t *traitor) tell(from int, m wire.Message) {
	t.learn(from, m)
	if t.attacking() {
		for _, hear := range t.hears {
			hear(from, m)
		}
	}
}

// onSay has a trick see the messages of one type that the node would have sent.
func onSay[M wire.Message](t *traitor, do func(m M, to []int)) {
	t.says = append(t.says, func(m wire.Message, to []int) {
		if m, ok := m.(M); ok {
			do(m, to)
		}
	})
}

// onHear has a trick see the messages of one type that honest members send.
func onHear[M wire.Message](t *traitor, do func(from int, m M)) {
	t.hears = append(t.hears, func(from int, m wire.Message) {
		if m, ok := m.(M); ok && t.gang[from] == nil {
			do(from, m)
		}
	})
}

func (t *traitor) after(d time.Duration, do func()) { time.AfterFunc(d, func() { t.locked(do) }) }

// every repeats something from the onset on.
func (t *traitor) every(d time.Duration, do func()) {
	t.after(d, func() {
		if t.attacking() {
			do()
		}
		if t.ctx.Err() == nil {
			t.every(d, do)
		}
	})
}

// beforeEachRound acts just ahead of each due time, and so of every honest share.
func (t *traitor) beforeEachRound(do func(round uint64)) {
	lead := min(t.Period()/4, 100*time.Millisecond)
	round := max(Onset, t.RoundAt(time.Now().Add(lead))) + 1
	t.after(time.Until(t.Due(round))-lead, func() {
		if t.attacking() {
			do(round)
		}
		if t.ctx.Err() == nil {
			t.beforeEachRound(do)
		}
	})
}

// rank is the traitor's place among the colluders. The first is the ringleader.
func (t *traitor) rank() int { return slices.Index(t.Colluders, t.Self) }

// needed is how many honest members make a quorum with the colluders.
func (t *traitor) needed() int { return t.chain.Quorum() - len(t.gang) }

// deciding returns the height that honest members are at, or will be at next.
func (t *traitor) deciding() uint64 {
	if time.Now().After(t.Start(t.height + 1).Add(-t.Span() / 2)) {
		return t.height + 1
	}
	return max(1, t.height)
}

func (t *traitor) noise(size int) []byte {
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(t.Rand.Uint32())
	}
	b := make([]byte, size)
	rand.NewChaCha8(seed).Read(b)
	return b
}

// flip returns a copy with one bit changed.
func (t *traitor) flip(b []byte) []byte {
	if b = slices.Clone(b); len(b) > 0 {
		b[t.Rand.IntN(len(b))] ^= 1 << t.Rand.IntN(8)
	}
	return b
}

func pick[T any](t *traitor, choices ...T) T { return choices[t.Rand.IntN(len(choices))] }

// cooperate keeps rounds and blocks coming, for scenarios that also take an honest member down.
func cooperate(t *traitor) {
	onSay(t, func(m wire.Message, to []int) {
		switch m.(type) {
		case *wire.History, *wire.Openings, *wire.Opened, *wire.Newest, *wire.PollReply, *wire.Block:
		default:
			if !question(m) {
				t.net.Send(m, to...)
			}
		}
	})
}
