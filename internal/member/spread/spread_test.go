package spread

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

func message(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return b
}

func newPile(members int) *Pile[int] {
	return NewPile[int](Config{Members: members, Self: 0, MaxSize: 1 << 20, Keep: 2})
}

func TestAnyThirdOfThePiecesRebuildsTheMessageOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{4, 5, 6, 7, 13, 120, 256, 257, 300, 1000, spec.MaxMembers} {
		for _, size := range []int{1, grain * needed(n), 45197, 1 << 20} {
			want, pile := message(size), newPile(n)
			pieces := Cut(want, n, 1)
			for count, relay := range random.Perm(n) {
				_, got := pile.Add(0, relay, pieces[relay])
				if due := count+1 == n-2*spec.Faults(n); due != (got != nil) || (due && !bytes.Equal(got, want)) {
					t.Fatalf("%d members, %d bytes: piece %d gave %d bytes", n, size, count+1, len(got))
				}
			}
		}
	}
}

// Members with different processors and releases must cut alike.
func TestTheCodeIsFrozen(t *testing.T) {
	for n, want := range map[int]string{7: "cd6c77c3850539bd", 300: "2ab5d918a2e2ec49"} {
		if got := root(Cut(message(100_000), n, 0)[n-1]).String()[:16]; got != want {
			t.Errorf("%d members: the root begins with %s", n, got)
		}
	}
}

func TestColludingRelaysCannotSpoilOrForgeAMessage(t *testing.T) {
	const n, f, sender = 13, 4, 12
	want := message(5000)
	pieces, forged := Cut(want, n, sender), Cut(message(5001), n, sender)
	for name, lie := range map[string]func(relay int) []wire.Piece{
		"another message": func(int) []wire.Piece { return forged },
		"other data":      func(i int) []wire.Piece { p := pieces[i]; p.Data = forged[i].Data; return []wire.Piece{p} },
		"another size":    func(i int) []wire.Piece { p := pieces[i]; p.Size--; return []wire.Piece{p} },
		"another's place": func(i int) []wire.Piece { p := pieces[i+1]; p.Index--; return []wire.Piece{p} },
		"repeats":         func(i int) []wire.Piece { return slices.Repeat(pieces[i:i+1], n) },
	} {
		// The lies come when one more piece would be enough.
		pile, rebuilt := newPile(n), [][]byte(nil)
		for _, relay := range []int{5, 6, 7, 8, 1, 2, 3, 4, 9, 10} {
			sent := pieces[relay : relay+1]
			if relay <= f {
				sent = lie(relay)
			}
			for _, piece := range sent {
				if _, got := pile.Add(0, relay, piece); got != nil {
					rebuilt = append(rebuilt, got)
				}
			}
		}
		if len(rebuilt) != 1 || !bytes.Equal(rebuilt[0], want) {
			t.Errorf("%s: %d messages were rebuilt, or a wrong one", name, len(rebuilt))
		}
	}
}

func TestAMemberRelaysOnlyItsFirstPieceFromTheSender(t *testing.T) {
	pile, pieces := newPile(4), Cut(message(100), 4, 1)
	pile.Add(0, 2, pieces[2])
	pile.Add(0, 3, pieces[3]) // others still need its piece when it has the message
	relays := func(topic, from int, p wire.Piece) bool { relay, _ := pile.Add(topic, from, p); return relay }
	got := []bool{
		relays(0, 2, pieces[0]), relays(0, 1, pieces[1]), relays(0, 1, pieces[0]),
		relays(0, 1, Cut(message(101), 4, 1)[0]), relays(1, 1, pieces[0]),
	}
	if !slices.Equal(got, []bool{false, false, true, false, true}) {
		t.Error(got)
	}
}

func TestARelayCrowdsOutOnlyItsOwnPieces(t *testing.T) {
	pile, pieces := newPile(4), Cut(message(100), 4, 1)
	pile.Add(0, 1, pieces[1])
	for topic := range 100 {
		pile.Add(1+topic, 3, pieces[3])
	}
	pile.Add(0, 3, Cut(message(pile.MaxSize+1), 4, 1)[3])
	if len(pile.held[3]) != pile.Keep || len(pile.counts) != pile.Keep+1 || len(pile.held[3][1].data) != grain {
		t.Errorf("%d pieces and %d counts are held, or a piece that is too large", len(pile.held[3]), len(pile.counts))
	}
	if _, got := pile.Add(0, 2, pieces[2]); got == nil {
		t.Error("an honest relay's piece was lost")
	}
}

// A faulty sender chooses every field, and binds pieces of any sizes to one root.
func FuzzPile(f *testing.F) {
	f.Add([]byte{0, 1, 100, 1, 0, 1, 100, 1, 0, 1, 200, 2, 0, 1, 200, 2})
	f.Add([]byte{0, 1, 100, 1, 0, 1, 200, 2, 0, 9, 0, 1, 1, 1, 0, 0})
	f.Fuzz(func(t *testing.T, plan []byte) {
		pile := newPile(4)
		for ; len(plan) >= 16; plan = plan[16:] {
			var data [][]byte
			for i := range 4 {
				data = append(data, message(grain*int(plan[4*i+3]%4)))
			}
			for i, piece := range Bind(data, 0, 0) {
				piece.Sender, piece.Size = uint16(plan[4*i+1]), uint32(plan[4*i+2])
				if _, got := pile.Add(int(plan[4*i]), i, piece); got != nil && len(got) != int(piece.Size) {
					t.Fatalf("%d bytes, not %d", len(got), piece.Size)
				}
			}
		}
		if len(pile.counts) > 4*pile.Keep {
			t.Fatalf("%d counts are held", len(pile.counts))
		}
	})
}
