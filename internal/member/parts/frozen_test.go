package parts

import (
	"fmt"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// If one of these changes, a member convicts itself when it upgrades, or two releases take each other for liars.
func TestPartsAndEarlySharesHaveTheirFrozenBytes(t *testing.T) {
	c := newCrowd(1)
	c.run(6)
	key := c.members[0].usableKey()
	early := curve.AppendG1(nil, key.Mask(pvss.H, key.Base(1, curve.Gen1)))
	got := fmt.Sprintf("part %.8x, key %.8x, early share %.8x", curve.Hash("test", c.parts[0]), key.ID, early)
	if want := "part 10eea971b90fe86e, key 3d8f821ecc92fd9f, early share 960989fde2bb8681"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
