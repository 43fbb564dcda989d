package member

import (
	"context"
	"testing"

	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// An error would have the mesh stop reading the sender's shares for a second.
func TestWhatALaterReleaseAddsIsIgnoredWithoutAPenalty(t *testing.T) {
	var charged int
	in := func(_ context.Context, _ int, _ wire.Message, size int) { charged += size }
	longer := append(wire.Encode(&wire.RevealedShares{}), make([]byte, 1000)...)
	for _, data := range [][]byte{{255, 1, 2}, longer} {
		if err := newLinks().receive(t.Context(), in, 0, mesh.Fast, data); err != nil {
			t.Errorf("a message of kind %d: %v", data[0], err)
		}
	}
	if charged != len(longer) {
		t.Errorf("the sender's inbox is charged for %d bytes of %d", charged, len(longer))
	}
}
