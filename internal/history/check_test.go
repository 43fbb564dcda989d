package history

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	newestHeight = 4
	newestRound  = 9
)

var small = sync.OnceValue(smallNetwork)

func smallNetwork() *chaintest.Network {
	net := chaintest.New(1, 7, spec.Params{StartMS: 1_800_000_000_000, RoundsPerEpoch: 2, EpochsPerBlock: 2})
	net.Register(3, chaintest.Claim(net.Hash(), "ann", "raffle", net.Due(0), ""))
	return net
}

func emptyStore(t testing.TB, c *spec.Chain) *Checker {
	s := chaintest.Must(store.Open(t.TempDir(), c, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { s.Close() })
	return &Checker{Chain: c, Store: s}
}

// fill stores a network's blocks through a height, and its rounds through one.
func (k *Checker) fill(t testing.TB, net *chaintest.Network, height, round uint64) *Checker {
	s := k.Store
	err := s.PutHandovers(net.Handovers(1)...)
	for epoch := range net.FirstEpoch(height + 1) {
		err = errors.Join(err, s.PutShares(net.Shares(epoch)))
	}
	for h := uint64(1); h < height; h++ {
		err = errors.Join(err, s.PutSeals(net.Seal(h)), s.PutClaims(h, net.Record(h)))
	}
	err = errors.Join(err, s.PutClaims(height, net.Record(height)), s.PutTip(net.Block(height)))
	for r := uint64(1); r <= round; r++ {
		err = errors.Join(err, s.PutOpenings(r, net.Open(r).Proof.Opening))
	}
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func fullStore(t testing.TB) *Checker {
	return emptyStore(t, small().Chain).fill(t, small(), newestHeight, newestRound)
}

func (k *Checker) read(part Part, first, end uint64) *Answer {
	return chaintest.Must(Read(k.Chain, k.Store, Want{part, first, end}, PeerAnswer))
}

func (k *Checker) take(a *Answer) error {
	put, err := k.Check(a)
	if err != nil {
		return err
	}
	return put()
}

// namesAnotherCommittee reports whether a block's record has lost a mention of the committee. It may
// then be a true block of a later one, so it is refused, but its sender cannot be called a liar.
func namesAnotherCommittee(c *spec.Chain, record []byte) bool {
	id := c.Committee(0).ID()
	return bytes.Count(record, id[:]) < 2*(2*c.EpochsPerBlock+1) // each header has two, and a seal holds the next one too
}

func TestNoChangedByteIsStored(t *testing.T) {
	k := fullStore(t)
	for part := range Parts {
		a := k.read(part, 2, 4)
		if _, err := k.Check(a); err != nil || len(a.Records) == 0 {
			t.Fatalf("%s: a true answer of %d bytes gave %v", part, len(a.Records), err)
		}
		moved := &Answer{Want: Want{part, 1, 4}, First: a.First - 1, Records: a.Records}
		if _, err := k.Check(moved); !IsLie(err) {
			t.Errorf("%s were taken for other numbers: %v", part, err)
		}
		for i := 0; i < len(a.Records); i += 23 {
			a.Records[i] ^= 1
			_, err := k.Check(a)
			excused := part == Blocks && errors.Is(err, spec.ErrUnknownCommittee) && namesAnotherCommittee(k.Chain, a.Records)
			if !IsLie(err) && !excused {
				t.Errorf("%s with byte %d changed gave %v", part, i, err)
			}
			a.Records[i] ^= 1
		}
	}
}

func TestOnlyWholeRecordsThatWereAskedForPass(t *testing.T) {
	k := fullStore(t)
	want, seals := Want{Seals, 1, 3}, k.read(Seals, 1, 4).Records
	size := len(seals) / 3
	for name, a := range map[string]*Answer{
		"half a record": {want, 1, seals[:size/2]},
		"too early":     {Want{Seals, 2, 3}, 1, seals[:size]},
		"too late":      {want, Endless, seals[:size]},
		"too many":      {want, 1, seals},
	} {
		if _, err := k.Check(a); !IsLie(err) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// A source could otherwise hide a draw, and have a mirror prove that its ID was never registered.
func TestABlockIsEmptyOnlyIfItsHeadersSaySo(t *testing.T) {
	k := fullStore(t)
	before := small().Record(3).Before
	if _, err := k.Check(&Answer{Want{Claims, 3, 4}, 3, append([]byte{0, 32}, before[:]...)}); !IsLie(err) {
		t.Errorf("the claims were left out of their record, and that gave %v", err)
	}
	block := k.read(Blocks, 3, 4)
	block.Records = block.Records[:claimsOffset(k.Chain, 3)+len(before)]
	if _, err := k.Check(block); !IsLie(err) {
		t.Errorf("the claims were left out of their block, and that gave %v", err)
	}
}

// Colluders can hold a block's certificates first. If members took it from them without
// the seal that it decides, all would drop the old tip, and nobody could make that seal.
func TestATipNeverComesWithoutTheSealBeforeIt(t *testing.T) {
	a, to := fullStore(t).read(Blocks, 1, Endless), emptyStore(t, small().Chain)
	older := &Answer{a.Want, a.First, slices.Clone(a.Records)}
	copy(older.Records[epochsSize(small().Newest()):], small().Seal(1).Bytes())
	if err := to.take(older); !IsLie(err) {
		t.Errorf("a tip with an older seal gave %v", err)
	}
	if err := to.take(a); err != nil {
		t.Fatal(err)
	}
	if _, err := to.Store.Seal(newestHeight - 1); err != nil {
		t.Error(err)
	}
}

// Only a quorum that has forked can make these, and each is valid by itself.
func TestPartsOfTwoHistoriesAreNotJoined(t *testing.T) {
	net, full := small(), fullStore(t)
	fork := *net.Seal(2)
	fork.NextHeader.Shares[0] ^= 1
	fork.NextCertificate = net.Certify(fork.NextHeader, net.QuorumFrom(0))
	forked := &Answer{Want{Seals, 2, 3}, 2, fork.Bytes()}
	other := smallNetwork()
	other.Block(1)
	sealedToo := &Answer{Want{Seals, 2, 3}, 2, other.DealOtherwise().Seal(2).Bytes()}
	both := &Answer{Want{Seals, 2, 4}, 2, append(fork.Bytes(), net.Seal(3).Bytes()...)}
	for name, answers := range map[string][2]*Answer{
		"forwards":                  {sealedToo, full.read(Seals, 3, 4)},
		"backwards":                 {full.read(Seals, 3, 4), forked},
		"a second seal of a height": {full.read(Seals, 1, 3), sealedToo},
		"within an answer":          {full.read(Seals, 1, 2), both},
		"the block after the seal":  {forked, full.read(Blocks, 3, 4)},
		"the seal in a block":       {sealedToo, full.read(Blocks, 4, 5)},
		"a seal before a block":     {full.read(Blocks, 4, 5), forked},
	} {
		k := emptyStore(t, net.Chain)
		if err := k.take(answers[0]); err != nil {
			t.Fatal(err)
		}
		if err := k.take(answers[1]); !errors.Is(err, spec.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A member stores these as soon as their block is decided, and nobody else may see them before it is certified.
func TestNothingBeyondTheTipIsGiven(t *testing.T) {
	k, net := fullStore(t), small()
	epoch := net.FirstEpoch(newestHeight + 1)
	chaintest.Must(0, errors.Join(k.Store.PutShares(net.Shares(epoch)), k.Store.PutClaims(newestHeight+1, net.Record(newestHeight+1))))
	for part, number := range map[Part]uint64{Commitments: epoch, Shares: epoch, Claims: newestHeight + 1} {
		if a := k.read(part, number, Endless); len(a.Records) > 0 || a.First != number {
			t.Errorf("it gave %d bytes of %s, from %d", len(a.Records), part, a.First)
		}
	}
}

// One question could otherwise have a server read all of its history into memory.
func TestAnAnswerStaysWithinItsLimit(t *testing.T) {
	k := fullStore(t)
	for _, part := range Tables {
		all := k.read(part, 1, Endless)
		limit := len(all.Records) - 1
		a := chaintest.Must(Read(k.Chain, k.Store, all.Want, limit))
		if len(a.Records) == 0 || len(a.Records) > limit {
			t.Errorf("with a limit of %d bytes, it gave %d of %s", limit, len(a.Records), part)
		}
	}
}

// FuzzAnswer passes nothing but the store's own bytes, so no record has a second encoding.
func FuzzAnswer(f *testing.F) {
	k := fullStore(f)
	for part := range Parts {
		f.Add(byte(part), uint64(3), k.read(part, 3, 4).Records)
	}
	f.Fuzz(func(t *testing.T, number byte, first uint64, data []byte) {
		part := Part(number) % Parts
		a := &Answer{Want{part, 1, 4}, first, data}
		_ = a.Reaches(k.Chain)
		if len(data) == 0 {
			return
		}
		if _, err := k.Check(a); err == nil {
			records, _ := a.Split(k.Chain)
			if !bytes.Equal(data, k.read(part, first, first+uint64(len(records))).Records) {
				t.Errorf("other bytes passed as %s", part)
			}
		}
	})
}
