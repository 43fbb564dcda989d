package evidence

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var (
	net     = chaintest.New(1, 4, spec.Params{})
	accused = net.Members[1].Name
)

func vote(member int, turn uint32, step signstate.Step, block byte) wire.Vote {
	b := wire.Ballot{Position: signstate.Position{Height: 5, Turn: turn, Step: step}, Block: wire.BlockID{Name: [32]byte{block}}}
	return order.NewCommittee(net.Chain.Committee(0)).Sign(member, net.Keys[member].Consensus, b)
}

func forged(v wire.Vote, block byte) wire.Vote { v.Block.Name[0] = block; return v }

func ballots(a, b wire.Vote) Proof {
	return Proof{Chain: net.Hash(), Member: accused, Kind: TwoBallots, Votes: []spec.Hex{wire.Encode(&a), wire.Encode(&b)}}
}

func dealt(spoil func(*pvss.Sharing)) Proof {
	s := net.Scheme()
	sharing, proof := s.Committee.Deal(s.Context(3, 1), chaintest.Random(1))
	spoil(&sharing)
	return Proof{Chain: net.Hash(), Member: accused, Kind: BadDealing, Epoch: 3, Dealing: s.Sign(3, 1, net.Keys[1].Dealing, sharing, proof)}
}

func sound(*pvss.Sharing)        {}
func wrongShare(s *pvss.Sharing) { s.C[2].Neg(&s.C[2]) }

func TestMisbehaviourIsProved(t *testing.T) {
	for words, p := range map[string]Proof{
		"two different prevotes at height 5, turn 2": ballots(vote(1, 2, signstate.Prevote, 1), vote(1, 2, signstate.Prevote, 0)),
		"two different proposals":                    ballots(vote(1, 2, signstate.Propose, 1), vote(1, 2, signstate.Propose, 2)),
		"dealing for epoch 3":                        dealt(wrongShare),
		"fails the public check":                     dealt(func(s *pvss.Sharing) { s.V.Neg(&s.V) }),
	} {
		if finding, err := Verify(net.Chain, p.JSON()); err != nil || !strings.HasPrefix(finding, accused) || !strings.Contains(finding, words) {
			t.Errorf("want %q, and got %q, %v", words, finding, err)
		}
	}
}

func TestNobodyCanBeFramed(t *testing.T) {
	honest := vote(1, 2, signstate.Prevote, 1)
	with := func(p Proof, change func(*Proof)) Proof { change(&p); return p }
	frames := map[string]Proof{
		"one vote twice":       ballots(honest, honest),
		"another turn":         ballots(honest, vote(1, 3, signstate.Prevote, 2)),
		"another step":         ballots(honest, vote(1, 2, signstate.Precommit, 2)),
		"another's vote":       ballots(honest, vote(2, 2, signstate.Prevote, 2)),
		"a forged vote":        ballots(honest, forged(honest, 2)),
		"another's two votes":  ballots(vote(2, 2, signstate.Prevote, 1), vote(2, 2, signstate.Prevote, 2)),
		"a sound dealing":      dealt(sound),
		"another epoch":        with(dealt(sound), func(p *Proof) { p.Epoch++ }),
		"a dealing cut short":  with(dealt(sound), func(p *Proof) { p.Dealing = p.Dealing[:1] }),
		"another chain":        with(dealt(wrongShare), func(p *Proof) { p.Chain[0]++ }),
		"another's name on it": with(dealt(wrongShare), func(p *Proof) { p.Member = net.Members[0].Name }),
	}
	for name, p := range frames {
		if finding, err := Verify(net.Chain, p.JSON()); !errors.Is(err, spec.ErrInvalid) {
			t.Errorf("%s: %q, %v", name, finding, err)
		}
	}
	p := dealt(sound)
	for at := range p.Dealing {
		p.Dealing[at] ^= 1
		if finding, err := Verify(net.Chain, p.JSON()); err == nil {
			t.Errorf("a sound dealing with byte %d changed: %s", at, finding)
		}
		p.Dealing[at] ^= 1
	}
}

func settle(l *Watcher) {
	for len(l.unverified) > 0 {
		l.verifyAndKeep(<-l.unverified)
	}
}

func TestTheFirstProofOfEachKindIsKept(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	l := chaintest.Must(Open(dir, net.Chain, log)).Watch(net.Committee(0))
	told := vote(1, 0, signstate.Prevote, 1)
	l.Observe(1, &told)
	// Member 3 tries to frame it, and to push its ballot out of memory.
	for turn := range uint32(1000) {
		noise := forged(told, 2)
		noise.Turn = turn % 100
		l.Observe(3, &wire.Quorum{Votes: []wire.Vote{noise, {Member: 9}}})
	}
	if len(l.unverified) > net.Size() {
		t.Errorf("one member caused %d checks", len(l.unverified))
	}
	l.Rejected(3, dealt(sound).Dealing)
	if settle(l); len(l.Against(accused)) > 0 {
		t.Fatalf("an honest member has %v against it", l.Against(accused))
	}

	l.Observe(2, &wire.Quorum{Votes: []wire.Vote{vote(1, 0, signstate.Prevote, 2)}})
	l.Rejected(3, dealt(wrongShare).Dealing)
	settle(l)
	first := l.File(fileName(accused, TwoBallots))
	l.Observe(1, new(vote(1, 0, signstate.Prevote, 3)))
	settle(l)

	l = chaintest.Must(Open(dir, net.Chain, log)).Watch(net.Committee(0))
	if !slices.Equal(l.Against(accused), fileNames(accused)) || !bytes.Equal(l.File(fileName(accused, TwoBallots)), first) {
		t.Errorf("after a restart there are %v, or the first was replaced", l.Against(accused))
	}
	if files, _ := os.ReadDir(dir); len(files) != 2 {
		t.Errorf("%d files", len(files))
	}
}

func FuzzNothingIsProvedAgainstTheHonest(f *testing.F) {
	f.Add(dealt(sound).JSON())
	f.Add(ballots(vote(1, 2, signstate.Prevote, 1), vote(1, 3, signstate.Prevote, 2)).JSON())
	f.Fuzz(func(t *testing.T, data []byte) {
		if finding, err := Verify(net.Chain, data); err == nil {
			t.Error(finding)
		}
	})
}
