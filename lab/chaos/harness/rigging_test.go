package harness

import (
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/schedule"
)

func TestARiggingPlacesOnlyItsMembersAndOnlyAtItsHeights(t *testing.T) {
	c := Conditions{Riggings: []Rigging{
		{Height: 3, Every: 4, Makers: []int{5}, Proposers: []int{0, Anybody, 6}},
		{Height: 7, Makers: []int{1, 0}},
	}}
	fair, rigged := schedule.Order{6, 5, 4, 3, 2, 1, 0}, schedule.Order{5, 4, 3, 0, 2, 6, 1}
	for height, want := range map[uint64]schedule.Order{
		2: fair, 3: rigged, 4: fair, 7: {1, 0, 6, 5, 4, 3, 2}, 8: fair, 11: rigged,
	} {
		if got := c.RiggingAt(height).apply(fair); !slices.Equal(got, want) {
			t.Errorf("height %d has the order %v, not %v", height, got, want)
		}
	}
}
