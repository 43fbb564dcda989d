package agree

import (
	"bytes"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A virtual machine that is restored from a snapshot can draw the same random bytes again. If they made
// the same secret in two epochs, the two proofs would have one nonce, and anybody could solve for the secret.
func TestRandomBytesThatRepeatMakeNoSecretTwice(t *testing.T) {
	net, other := four(), chaintest.New(1, 4, spec.Params{StartMS: 1})
	secretOf := func(c *spec.Committee, number uint64, self int) []byte {
		m := &Machine{Config: Config{Committee: c, Self: self, Keys: net.Keys[self], Secrets: chaintest.Random(7)}}
		const atV = 2
		return (&height{Machine: m, number: number}).prepareDeal()()[atV:][:curve.G2Size]
	}
	first := secretOf(net.Committee(0), 1, 0)
	if !bytes.Equal(first, secretOf(net.Committee(0), 1, 0)) {
		t.Fatal("the test does not repeat the random bytes")
	}
	for where, second := range map[string][]byte{
		"at another height": secretOf(net.Committee(0), 2, 0),
		"on another chain":  secretOf(other.Committee(0), 1, 0),
		"in another seat":   secretOf(net.Committee(0), 1, 1),
	} {
		if bytes.Equal(first, second) {
			t.Errorf("the secret was dealt again %s", where)
		}
	}
}
