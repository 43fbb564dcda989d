package mirror

import (
	"bytes"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/keeper/handoff"
	"tallyglass.example/tallyglass/internal/spec"
)

func TestTheKeepersLogGoesOnAfterARestartWithNothingTwiceOrMixed(t *testing.T) {
	seal := func(height uint64, fill byte) (events [][]byte) {
		for _, piece := range spec.SealPieces(height, bytes.Repeat([]byte{fill}, 1200)) {
			events = append(events, piece.Event())
		}
		return events
	}
	round := func(number uint64) [][]byte { return [][]byte{spec.Copy{Number: number}.Event()} }
	head := [][]byte{spec.StreamHead{Sealed: 2, Committee: spec.Hash{7}}.Event()}
	greeting := [][]byte{[]byte("retry: 1000\n\n"), head[0]}
	// feed returns the log's new events, and where it then stands.
	feed := func(from spec.StreamPosition, stream ...[][]byte) (logged [][]byte, at spec.StreamPosition) {
		f := feeder{mark: from, add: func(e handoff.Entry) error {
			if e.Event != nil {
				logged, at = append(logged, e.Event), e.Mark
			}
			return nil
		}}
		for _, event := range slices.Concat(stream...) {
			if err := f.take(event); err != nil {
				t.Fatal(err)
			}
		}
		return logged, at
	}
	_, before := feed(spec.StreamPosition{}, greeting, seal(1, 1), round(5), seal(2, 2)[:2])
	if part := seal(2, 2); before.Pieces != spec.HashPieces(spec.HashPieces(spec.Hash{}, part[0]), part[1]) {
		t.Error("the log is not at the position of a stream with the same pieces")
	}
	for name, c := range map[string]struct{ stream, want [][]byte }{
		"the same seal": {slices.Concat(seal(2, 2), round(6)), slices.Concat(seal(2, 2)[2:], round(6))},
		"another seal":  {slices.Concat(seal(2, 3), round(6)), slices.Concat(seal(2, 3), round(6))},
		"a round first": {slices.Concat(seal(2, 3)[:1], round(6), seal(2, 3)[1:]), slices.Concat(round(6), seal(2, 3))},
		"repeats":       {slices.Concat(round(4), round(5), round(6), round(6), seal(2, 2)), slices.Concat(round(6), seal(2, 2)[2:])},
	} {
		logged, at := feed(before, greeting, seal(1, 1), c.stream)
		want := spec.StreamPosition{Round: 6, Piece: spec.PiecePlace{Height: 3}, Committee: spec.Hash{7}}
		if !slices.EqualFunc(logged, slices.Concat(head, c.want), bytes.Equal) || at != want {
			t.Errorf("%s: %d events, up to %v", name, len(logged), at)
		}
	}
}
