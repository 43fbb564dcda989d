package member_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/parts"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/reveal"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// TestAnEavesdropperLearnsNoRoundEarly taps four whole members with right clocks, so f = 1, t = 2 and q = 3.
// A test in lab/sim runs it on weakened builds, where it must fail.
func TestAnEavesdropperLearnsNoRoundEarly(t *testing.T) {
	t.Parallel()
	for name, holds := range map[string][][]int{
		"one key": {{0, 1, 2, 3}, {0, 1, 2, 3}, {0, 1, 2, 3}, {0, 1, 2, 3}},
		// The third key is the sum of the first two, just as seat 3 is the sum of seats 1 and 2.
		"related keys": {{0, 2}, {1}, {0, 1, 2}, {3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				r := record(t, holds)
				for _, round := range r.attack(0, 3) {
					t.Errorf("f colluders opened round %d before it was due", round)
				}
				for _, round := range r.attack(40*time.Millisecond, 2, 3) { // half a period
					t.Errorf("q − 1 colluders opened round %d before its head start", round)
				}
				if opened := r.attack(0, 2, 3); len(opened) != attacked {
					t.Errorf("t colluders opened only %v in the head start, so the attacker is too weak", opened)
				}
			})
		})
	}
}

// attacked is how many rounds in a row are attacked. They lie in several epochs.
const attacked = 6

// A recording is all that the members sent, and what an attacker may be given.
type recording struct {
	t         *testing.T
	committee *spec.Committee
	keys      []*keys.Private
	store     *store.Store // for the sealed sets, which are public
	holds     [][]int      // by member: the dealers whose parts reach it
	first     uint64       // of the rounds to attack

	mu    sync.Mutex
	sent  []overheard
	parts map[int][]byte // by dealer
}

type overheard struct {
	at      time.Time
	from    int
	message wire.Message
}

type tap struct {
	wire.Network
	*recording
	from int
}

func (t tap) Send(m wire.Message, to ...int) {
	t.mu.Lock()
	t.sent = append(t.sent, overheard{time.Now(), t.from, chaintest.Must(wire.Parse(wire.Encode(m)))})
	if part, ok := m.(*wire.MaskPart); ok {
		t.parts[int(part.Dealer)] = part.Part
	}
	t.mu.Unlock()
	t.Network.Send(m, to...)
}

// record runs the members' network until their keys have settled, and then for the rounds to attack.
func record(t *testing.T, holds [][]int) *recording {
	r := &recording{t: t, holds: holds, parts: map[int][]byte{}}
	b, all := newBeacon(t, func(m *machine) {
		self := len(r.keys)
		r.keys = append(r.keys, chaintest.Must(keyfolder.LoadKeys(m.keys)))
		m.adjust = func(c *member.Config) {
			c.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
				return tap{out, r, self}, func(ctx context.Context, from int, m wire.Message, size int) {
					if part, ok := m.(*wire.MaskPart); !ok || slices.Contains(holds[self], int(part.Dealer)) {
						in(ctx, from, m, size)
					}
				}
			}
		}
	})
	r.committee, r.first = b.chain.Committee(0), b.chain.RoundAt(time.Now().Add(5*time.Second))
	b.until("the rounds were over", func() bool {
		for _, m := range all {
			m.get("/v1/rounds/latest") // so that it is sent early shares
		}
		return all[3].status().Round >= r.first+attacked
	})
	for _, m := range all {
		m.stop()
	}
	r.store = chaintest.Must(store.Open(filepath.Join(all[3].data, "store"), b.chain.AtGenesis(), slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { r.store.Close() })
	return r
}

// prepare returns a round's epoch as one member knows it, and the round's place there.
func (r *recording) prepare(round uint64, self int) (reveal.Epoch, int) {
	number := r.committee.EpochOf(round)
	shares := chaintest.Must(r.store.Shares(number))
	set := dealing.Set{Commitments: shares.Commitments, Shares: shares.Encrypted}
	e := chaintest.Must(reveal.Prepare(r.committee, chaintest.Must(r.store.Epoch(number)), set, self, r.keys[self].Decryption, 0))
	return e, int(round - r.committee.FirstRound(number))
}

// key returns a member's key of some dealers' recorded parts.
func (r *recording) key(self int, dealers ...int) *mask.Key {
	ledger := parts.Committee(r.committee).NewLedger(self, r.keys[self].Certificate)
	for _, dealer := range dealers {
		ledger.Add(dealer, r.parts[dealer], nil)
	}
	return ledger.Key()
}

// attack returns the rounds that some colluders can open from what was sent more than ahead before their due time.
// It follows no recipe: each point that they hold is an equation, and it tries to solve those for the opening.
func (r *recording) attack(ahead time.Duration, colluders ...int) (opened []uint64) {
	var known equations
	q, t := r.committee.Quorum(), parts.Committee(r.committee).Threshold()
	epochs, places := map[uint64]reveal.Epoch{}, map[uint64]int{}
	for round := r.first; round < r.first+attacked; round++ {
		for _, c := range colluders {
			epochs[round], places[round] = r.prepare(round, c)
			known.add(epochs[round].Own(places[round]), polynomial{round: round}.at(c+1, q))
		}
	}
	ids, values := map[int][32]byte{}, map[[2]int]*mask.Key{}
	for self, dealers := range r.holds {
		ids[self] = r.key(self, dealers...).ID
		for _, c := range colluders {
			values[[2]int{self, c}] = r.key(c, self)
		}
	}
	hear := func(from int, message wire.Message) {
		switch m := message.(type) {
		case *wire.RevealedShares:
			for i, point := range slices.Collect(slices.Chunk(m.Points, curve.WideG1Size)) {
				if round := m.First + uint64(i); epochs[round] != nil {
					known.add(chaintest.Must(curve.ParseWideG1(point)), polynomial{round: round}.at(from+1, q))
				}
			}
		case *wire.Opened:
			if epochs[m.Round] != nil {
				known.add(chaintest.Must(curve.ParseG1(m.Opening[:])), polynomial{round: m.Round}.at(0, q))
			}
		case *wire.EarlyShare:
			if epochs[m.Round] == nil {
				return
			}
			if m.Key != ids[from] {
				r.t.Fatalf("member %d does not use the parts that it was given", from)
			}
			base := (&mask.Key{ID: m.Key}).Base(m.Round, epochs[m.Round].R(places[m.Round]))
			sum := []terms{polynomial{round: m.Round}.at(from+1, q)}
			for _, dealer := range r.holds[from] {
				part := polynomial{dealer: dealer, base: base}
				sum = append(sum, part.at(from+1, t))
				for _, c := range colluders {
					known.add(values[[2]int{dealer, c}].Mask(curve.G1{}, base), part.at(c+1, t))
				}
			}
			known.add(chaintest.Must(curve.ParseWideG1(m.Point[:])), sum...)
		}
	}
	for round, next := r.first, 0; round < r.first+attacked; round++ {
		for ; r.sent[next].at.Before(r.committee.Due(round).Add(-ahead)); next++ {
			hear(r.sent[next].from, r.sent[next].message)
		}
		if guess, solved := known.solve(polynomial{round: round}.at(0, q)); solved {
			if !epochs[round].Opens(places[round], guess) {
				r.t.Fatalf("the equations give a wrong opening of round %d", round)
			}
			opened = append(opened, round)
		}
	}
	return opened
}
