package agree

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

var schedules = flag.Uint64("schedules", 60, "how many seeded schedules to simulate")

// makers records who sends blocks of its own, and when it first does.
func (c *cluster) makers() map[int]time.Time {
	first := map[int]time.Time{}
	watch(c, func(from, _ int, m *wire.Candidate) wire.Message {
		if first[from].IsZero() {
			first[from] = c.now
		}
		return m
	})
	return first
}

func TestAHealthyHeightHasOneMakerAndItsVotesFallBetweenRounds(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.now = c.Start(1).Add(-time.Second)
	makers := c.makers()
	if c.run(time.Second - tick); c.members[0].began {
		t.Fatal("the height began early")
	}
	for c.decisions[1] == nil {
		c.step()
	}
	phase := c.now.Sub(c.Start(1)) % c.Chain.Period()
	if took := c.now.Sub(c.Start(1)); len(makers) != 1 || took > c.FirstWave() || phase != c.Chain.Period()/4 {
		t.Errorf("%d members made blocks, and the value came after %v", len(makers), took)
	}
	c.finish(time.Second)
}

func TestMakingPausesAroundEachDueTimeUnlessTheHeightIsLate(t *testing.T) {
	// The spread lasts exactly one period, as it lasts nine at 120 members.
	net := chaintest.New(1, 4, spec.Params{PeriodMS: 600})
	for _, late := range []bool{false, true} {
		c := newCluster(t, net, 1)
		c.now = c.Start(1).Add(-tick)
		if late {
			c.now = c.now.Add(10 * c.Period())
		}
		disturbed := false
		watch(c, func(_, _ int, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.WantDealings, *wire.Candidate, *wire.Checked:
				disturbed = disturbed || c.now.Sub(c.Start(1))%c.Period() == 0
			}
			return m
		})
		c.finish(c.FirstWave() + time.Second)
		if disturbed != late {
			t.Errorf("late: %v, but work at a due time: %v", late, disturbed)
		}
	}
}

// With a short lookahead, a height that is not yet late can seal rounds that are overdue.
func TestAValueIsNotHeldBackWhileRoundsWaitForIt(t *testing.T) {
	params := spec.Params{PeriodMS: 10_000, RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 20_000}
	c := newCluster(t, chaintest.New(1, 4, params), 1)
	c.now = c.Chain.Due(1).Add(c.Chain.Period() / 4)
	c.finish(c.Wave())
}

// Members that lose their records can return for as long as few others have noted the height.
func TestNobodyNotesAHeightOrVouchesWhileItsBlockIsBeingSpread(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.now = c.Start(1)
	watch(c, func(int, int, *wire.Vouch) wire.Message { t.Error("a member vouched"); return nil })
	for range c.Spread() / tick {
		c.step()
		for _, m := range c.members {
			if header := m.machine.height.checker.verdicts[0]; header != nil {
				m.machine.Receive(0, &wire.Roll{Height: 1, Header: header.Hash(), Tokens: make([]byte, 16)})
			}
			if m.noted > 0 {
				t.Fatalf("member %d has noted the height", m.id)
			}
		}
	}
	if !c.members[0].machine.height.checker.foundValid {
		t.Error("there was no block yet, so nothing was tested")
	}
}

func TestAHeightWaitsForItsCueWhateverTheClockSays(t *testing.T) {
	c := newCluster(t, four(), 1)
	for c.Cue(c.last+1) < 1 {
		c.last++
	}
	c.finish(time.Minute)
	m := c.members[0]
	if c.run(5 * time.Second); m.began {
		t.Fatal("the height began before its cue was open")
	}
	m.opened = uint64(c.Cue(m.height))
	if c.step(); !m.began {
		t.Fatal("the height did not begin at its cue")
	}
	m.opened = 0
	m.restart()
	if c.step(); !m.began {
		t.Error("the height did not go on once the store had lost the cue")
	}
}

func TestTheNextWaveStandsInForADeadMaker(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.members[0].down = true
	began, makers := c.now, c.makers()
	c.finish(2 * c.Wave())
	if makers[1].Sub(began) < c.Wave() {
		t.Errorf("place 1 sent its block after %v", makers[1].Sub(began))
	}
}

func TestAFirstMakerWithAValidBlockGetsOneMoreWave(t *testing.T) {
	c := newCluster(t, four(), 1)
	watch(c, func(from, _ int, m *wire.Roll) wire.Message {
		if from == 0 {
			return nil
		}
		return m
	})
	began, makers := c.now, c.makers()
	c.finish(3 * c.Wave())
	if makers[1].Sub(began) < 2*c.Wave() {
		t.Errorf("place 1 sent its block after %v", makers[1].Sub(began))
	}
}

func TestWavesStandStillWithoutAQuorum(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.members[2].down, c.members[3].down = true, true
	makers := c.makers()
	c.run(10 * c.Wave())
	c.members[2].down = false
	if c.finish(c.Wave()); len(makers) != 1 {
		t.Errorf("%d members made blocks", len(makers))
	}
}

func TestAColluderGetsOneCheckAndNoneBeforeItsWave(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.members[0].down = true
	m := c.members[1]
	watch(c, func(int, int, *wire.Candidate) wire.Message { return nil })
	for elapsed := time.Duration(0); elapsed < 3*c.Wave(); elapsed += tick {
		c.step()
		m.machine.Receive(3, &wire.Candidate{Height: 1, Block: []byte{byte(elapsed)}})
		if len(c.refused) > 0 && elapsed < c.Wave() {
			t.Fatalf("place 3 was checked after %v", elapsed)
		}
	}
	if !slices.Equal(c.refused, []int{3}) {
		t.Errorf("blocks of %v were checked and refused", c.refused)
	}
}

// Member 1 is among the first q to give a token, gives a new one whenever it is
// asked to sign, and never signs. Member 3's token comes late.
func TestTokensThatNeverSignDoNotStopAMaker(t *testing.T) {
	c := newCluster(t, four(), 1)
	began, makers := c.now, c.makers()
	watch(c, func(_, to int, m *wire.Roll) wire.Message {
		if to == 1 {
			fresh := &wire.Checked{Height: 1, Header: m.Header, Token: wire.Token{1, byte(c.random.Uint32())}}
			c.flying = append(c.flying, packet{1, 0, wire.Encode(fresh)})
			return nil
		}
		return m
	})
	var late []packet
	watch(c, func(from, to int, m *wire.Checked) wire.Message {
		if from == 3 && c.now.Sub(began) < 7*tick {
			late = append(late, packet{from, to, wire.Encode(m)})
			return nil
		}
		return m
	})
	c.run(7 * tick)
	c.flying = append(c.flying, late...)
	if c.finish(c.Wave()); len(makers) != 1 {
		t.Errorf("%d members made blocks", len(makers))
	}
}

// A member that has restarted may have lost its record since it noted the height.
func TestAMemberVouchesOnlyForARollWithItsPresentToken(t *testing.T) {
	c := newCluster(t, four(), 1)
	var block *wire.Candidate
	var rolls []*wire.Roll
	vouches := 0
	watch(c, func(_, _ int, m *wire.Candidate) wire.Message { block = m; return m })
	watch(c, func(_, _ int, m *wire.Roll) wire.Message { rolls = append(rolls, m); return nil })
	watch(c, func(int, int, *wire.Vouch) wire.Message { vouches++; return nil })
	c.run(time.Second)
	m, roll := c.members[1], rolls[0]
	if m.machine.Receive(0, roll); vouches != 1 {
		t.Fatal("it did not vouch for a roll with its token")
	}
	m.restart()
	m.advance()
	m.machine.Receive(0, roll)
	m.machine.Receive(0, block)
	m.advance()
	m.machine.Receive(0, roll)
	m.machine.Receive(0, &wire.Roll{Height: 1, Header: roll.Header, Tokens: make([]byte, len(roll.Tokens))})
	if vouches != 1 {
		t.Error("it vouched for a roll that was written before its restart")
	}
}

func TestAMakerCannotKeepAMemberSigning(t *testing.T) {
	c := newCluster(t, four(), 1)
	var roll *wire.Roll
	vouches := 0
	watch(c, func(_, _ int, m *wire.Roll) wire.Message { roll = m; return nil })
	watch(c, func(int, int, *wire.Vouch) wire.Message { vouches++; return nil })
	c.run(time.Second)
	for range 100 {
		c.members[1].machine.Receive(0, roll)
	}
	if vouches == 0 || vouches > 10 {
		t.Errorf("100 rolls got %d vouches", vouches)
	}
}

func TestEachHeightHasANewToken(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.last = 2
	tokens := map[wire.Token]uint64{}
	watch(c, func(_, _ int, m *wire.Checked) wire.Message {
		if earlier, used := tokens[m.Token]; used && earlier != m.Height {
			t.Error("a token was used at two heights")
		}
		tokens[m.Token] = m.Height
		return m
	})
	c.finish(time.Minute)
}

func TestAMemberThatRestartsAfterItsTokenIsSentTheBlockAgain(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.members[3].down = true
	restarted := false
	watch(c, func(_, to int, m *wire.Roll) wire.Message {
		if to == 2 && !restarted {
			restarted = true
			c.members[2].restart()
			c.members[2].advance()
		}
		return m
	})
	watch(c, func(from, _ int, m *wire.Candidate) wire.Message {
		if from != 0 {
			return nil
		}
		return m
	})
	c.finish(2 * c.Wave())
}

// The liars' block has the right dealers and shares, but pins another certificate.
func TestAMemberFetchesTheDecidedBlockPastLiars(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.finish(time.Minute)
	c.last = 2
	lies, lacking := 0, c.members[3]
	watch(c, func(_, to int, m *wire.Candidate) wire.Message {
		if to == lacking.id {
			return nil
		}
		return m
	})
	watch(c, func(_, _ int, m *wire.Block) wire.Message {
		if lies++; lies > 2 {
			return m
		}
		return &wire.Block{Height: 2, Block: slices.Concat([]byte{^m.Block[0]}, m.Block[1:])}
	})
	// The others then need its signature, so they stay at the height and can be asked.
	watch(c, func(from, _ int, m *wire.Signatures) wire.Message {
		if from <= 1 {
			return nil
		}
		return m
	})
	for _, m := range c.members {
		m.opened = 1000
	}
	c.run(5 * time.Second)
	if _, signed := c.signed[[2]uint64{2, 3}]; !signed || len(chaintest.Must(lacking.heights.All(2, "block-"))) > 1 {
		t.Error("it did not find the block, or kept a wrong one")
	}
}

func TestAValueIsBoundToItsHeightAndIsNoCertificate(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.finish(time.Minute)
	value, header := c.decisions[1], last(c.members[0].tip)
	for at := range value {
		spoiled := slices.Clone(value)
		spoiled[at] ^= 1
		if at%16 == 0 && CheckValue(c.Chain.Committee(0), c.signers, 1, spoiled) == nil {
			t.Errorf("a value with byte %d changed is valid", at)
		}
	}
	if CheckValue(c.Chain.Committee(0), c.signers, 2, value) == nil || CheckValue(c.Chain.Committee(0), c.signers, 1, value[1:]) == nil {
		t.Error("it is valid at another height, or cut short")
	}
	if c.CheckCertificate(header, value.voucher(c.signers)) == nil {
		t.Error("a voucher passes for a certificate")
	}
}

// The dealer signs and proves properly, but one of its shares is wrong.
func TestAMakerLeavesOutABadDealer(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.last = 2
	watch(c, func(from, _ int, d *wire.Dealings) wire.Message {
		if from != 1 {
			return d
		}
		epoch := c.Chain.FirstEpoch(d.Height)
		sharing, proof := c.Scheme().Committee.Deal(c.Scheme().Context(epoch, 1), chaintest.Random(1))
		sharing.C[2] = pvss.H
		return &wire.Dealings{Height: d.Height, Dealings: c.Scheme().Sign(epoch, 1, c.Keys[1].Dealing, sharing, proof)}
	})
	c.finish(time.Minute)
	for epoch, shares := range c.members[2].shares {
		if slices.Contains(dealers(shares), 1) {
			t.Errorf("the bad dealer is in epoch %d", epoch)
		}
	}
}

func dealers(s *spec.EncryptedShares) (members []int) {
	for commitment := range slices.Chunk(s.Commitments, dealing.CommitmentSize) {
		members = append(members, dealing.Dealer(commitment))
	}
	return members
}

// Member 1 asks all the others for their dealings, and answers the maker with
// a valid one that would turn a share of the mix into the identity.
func TestADealerCannotSpoilAnHonestMakersBlock(t *testing.T) {
	for _, late := range []int{2, 3} {
		c := newCluster(t, four(), 1)
		c.now = c.Start(1).Add(-tick) // so that the maker has dealt before it begins to gather
		dealt := map[int][]byte{}
		watch(c, func(from, to int, d *wire.Dealings) wire.Message {
			if to == 1 {
				dealt[from] = d.Dealings
			} else if from == late {
				return nil
			} else if from == 1 {
				others := [][]byte{dealt[0], dealt[2], dealt[3]}
				return &wire.Dealings{Height: 1, Dealings: chaintest.Cancelling(c.Scheme(), 0, 1, c.Keys[1].Dealing, others)}
			}
			return d
		})
		for _, honest := range []int{0, 2, 3} {
			m := c.members[honest]
			m.advance()
			m.machine.Receive(1, &wire.WantDealings{Height: 1})
			m.advance()
		}
		c.finish(c.FirstWave())
		if len(c.refused) > 0 || !slices.Contains(dealers(c.members[0].shares[0]), 1) {
			t.Error("the block was refused, or the cancelling dealing is not in it")
		}
	}
}

func TestQuestionsAreAnsweredAtABoundedRate(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.last = 0 // nothing is decided, so the height stays open
	var header spec.Hash
	watch(c, func(_, _ int, m *wire.Checked) wire.Message { header = m.Header; return m })
	c.run(time.Second)
	answers := map[string]int{}
	c.tamper = func(from, to int, m wire.Message) wire.Message {
		if from == 1 && to == 3 {
			answers[fmt.Sprintf("%T", m)]++
		}
		return nil
	}
	c.members[3].down = true
	for range c.Wave() / tick {
		c.members[1].machine.Receive(3, &wire.WantDealings{Height: 1})
		c.members[1].machine.Receive(3, &wire.WantBlock{Height: 1, Header: header})
		c.step()
	}
	if want := map[string]int{"*wire.Offer": 2, "*wire.Dealings": 2, "*wire.Block": 1}; !maps.Equal(answers, want) {
		t.Errorf("one wave of questions got %v", answers)
	}
}

// lie returns a message with its last point replaced, or with another token.
func lie(message wire.Message) wire.Message {
	spoil := func(b []byte) []byte { return curve.AppendG1(slices.Clone(b[:len(b)-curve.G1Size]), pvss.H) }
	spoilBlock := func(height uint64, data []byte) []byte {
		b := chaintest.Must(ParseBlock(four().Chain.Committee(0), height, data))
		b.Sets[0].Shares = spoil(b.Sets[0].Shares)
		return b.Bytes()
	}
	switch m := message.(type) {
	case *wire.Dealings:
		return &wire.Dealings{Height: m.Height, Dealings: spoil(m.Dealings)}
	case *wire.Offer:
		return &wire.Offer{Height: m.Height, Claims: spoil(m.Claims)}
	case *wire.Signatures:
		return &wire.Signatures{Height: m.Height, Signatures: spoil(m.Signatures)}
	case *wire.Candidate:
		return &wire.Candidate{Height: m.Height, Block: spoilBlock(m.Height, m.Block)}
	case *wire.Block:
		return &wire.Block{Height: m.Height, Block: spoilBlock(m.Height, m.Block)}
	case *wire.RelayedPiece:
		return &wire.RelayedPiece{Height: m.Height, Piece: whole.Spoiled(m.Piece)}
	case *wire.MakersPiece:
		return &wire.MakersPiece{Height: m.Height, Piece: whole.Spoiled(m.Piece)}
	case *wire.Checked:
		return &wire.Checked{Height: m.Height, Header: m.Header, Token: wire.Token{1}}
	case *wire.Vouch:
		return &wire.Vouch{Height: m.Height, Roll: m.Roll, Signature: pvss.H.Bytes()}
	}
	return message
}

// TestSimulation draws faults from each seed: a member that lies and withholds,
// loss, delay, restarts, failed writes and a lost disk; then calm.
func TestSimulation(t *testing.T) {
	for seed := range *schedules {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { t.Parallel(); simulate(t, seed, version.Whole) })
	}
}

func simulate(t *testing.T, seed uint64, protocol version.Protocol) {
	c := newCluster(t, four(), seed)
	c.protocol = protocol
	c.last, c.loss = 3, c.random.Float64()/2
	c.giveClaims(1)
	liar, lying, withholding := c.random.IntN(3), c.random.Float64(), c.random.Float64()
	c.tamper = func(from, _ int, m wire.Message) wire.Message {
		switch {
		case from != liar:
			return m
		case c.random.Float64() < withholding:
			return nil
		case c.random.Float64() < lying:
			return lie(m)
		}
		return m
	}
	for range c.random.IntN(100) {
		switch m := c.members[c.random.IntN(c.Size())]; c.random.IntN(20) {
		case 0:
			m.restart()
		case 1:
			m.failWrite = true
		case 2:
			// A voucher puts a block on two honest disks, so one of them may be lost.
			c.members[3].wipe()
		case 3:
			c.fetchNewest()
		}
		c.step()
	}
	c.loss = 0
	for end := c.now.Add(time.Minute); c.members[3].height <= c.last; c.fetchNewest() {
		if c.run(time.Second); c.now.After(end) {
			t.Fatalf("height %d was not certified within a minute of calm", c.last)
		}
	}
}

// The ordering runs on its own goroutine, and may be saving a value when a newer block arrives.
func TestTheOrderingsFolderIsNotRemovedUnderIt(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.finish(time.Minute)
	if !c.members[0].holds(1, c.decisions[1].Header()) {
		t.Error("the machine removed the folder itself")
	}
}

// One member is down, so every other token is needed. Members 2 and 3 lack the link between them,
// so neither is linked to a quorum. The maker is, and its block shows that a quorum is alive.
func TestABrokenLinkBetweenTwoCheckersDoesNotStopAMaker(t *testing.T) {
	for name, down := range map[string]int{"in the first wave": 1, "in a later wave": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, four(), 1)
			c.now = c.Start(1)
			c.members[down].down = true
			c.unlinked = func(a, b int) bool { return a >= 2 && b >= 2 }
			for c.members[1-down].height <= 1 {
				if c.step(); c.now.Sub(c.Start(1)) > c.WorstHeight() {
					t.Fatal("the height was not certified in the time allowed for the worst")
				}
			}
		})
	}
}
