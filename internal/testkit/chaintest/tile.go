package chaintest

import "tallyglass.example/tallyglass/internal/spec"

// Tile returns a tile as servers serve it.
func (n *Network) Tile(number uint64) *spec.Tile {
	t, size := new(spec.Tile), uint64(n.RoundsPerTile())
	first, end := number*size+1, (number+1)*size+1
	for round := first; round < end; round++ {
		t.Openings = append(t.Openings, n.Open(round).Proof.Opening)
	}
	for epoch := n.EpochOf(first); epoch < n.EpochOf(end); epoch++ {
		e, _ := n.Epoch(epoch)
		t.Blocks.Epochs = append(t.Blocks.Epochs, e)
	}
	next, _ := n.Epoch(n.EpochOf(end))
	t.Blocks.NextHeader, t.Blocks.NextCertificate = next.Header, next.Certificate
	return t
}
