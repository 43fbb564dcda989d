package byzantine

import (
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/spread"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

// The deeds of those who attack pieces.
const (
	GotRelayed  = "bad-piece-relayed" // an honest member passed on a piece of theirs that does not agree with the rest
	ForgedPiece = "forged-piece"
)

// disagreeingPieces cuts its block so that members rebuild it or noise, depending on whose pieces come first.
// Then it sends them other pieces, which they must not relay.
func disagreeingPieces(t *traitor) {
	relayed := map[[3]int]bool{} // by height, maker and relay
	t.onBlock(func(height uint64, block []byte) {
		t.sendPieces(height, whole.Disagreeing(block, t.Members, t.Self))
		t.after(2*t.Hop(), func() { t.sendPieces(height, spread.Cut(t.flip(block), t.Members, t.Self)) })
	})
	onHear(t, func(from int, p *wire.RelayedPiece) {
		key := [3]int{int(p.Height), int(p.Piece.Sender), from}
		if relayed[key] {
			t.expose(from, "relayed twice for one maker")
		}
		relayed[key] = true
		if t.gang[int(p.Piece.Sender)] != nil {
			t.deeds.note(GotRelayed)
		}
	})
}

func (t *traitor) sendPieces(height uint64, pieces []wire.Piece) {
	for _, member := range t.honest {
		t.net.Send(&wire.MakersPiece{Height: height, Piece: pieces[member]}, member)
	}
}

// falseRelays gives a third of the members a spoiled piece of each honest maker's block, a third none, and a third
// one of a block that all colluders have made up. It also sends pieces of blocks that nobody is making.
func falseRelays(t *traitor) {
	forged := spread.Cut(make([]byte, agree.BlockSize(t.chain.Committee(0))), t.Members, 0)[t.Self]
	onHear(t, func(maker int, p *wire.MakersPiece) {
		forged.Sender = uint16(maker)
		kinds := []*wire.RelayedPiece{{Height: p.Height, Piece: whole.Spoiled(p.Piece)}, {Height: p.Height, Piece: forged}}
		for i, member := range t.honest {
			if i%3 < len(kinds) {
				t.net.Send(kinds[i%3], member)
			}
		}
		t.deeds.note(ForgedPiece)
	})
	t.every(t.Period(), func() {
		forged.Sender = uint16(t.Rand.IntN(t.Members))
		t.net.Send(&wire.RelayedPiece{Height: t.height + pick[uint64](t, 1, 2), Piece: forged}, t.targets()...)
	})
}
