package multisig_test

import (
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestABatchTakesOnlyWhatVerifyDoes(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{})
	signed := func(message byte, signers ...int) multisig.Signed {
		return multisig.Signed{Keys: n.SigningKeys(), Message: []byte{message}, Sum: n.Sign("tag", []byte{message}, signers)}
	}
	withBitmap := func(bitmap byte) multisig.Signed {
		s := signed(3, 0, 1, 2, 3, 4)
		s.Sum[0] = bitmap
		return s
	}
	good, short := []multisig.Signed{signed(1, 0, 1, 2, 3, 4), signed(2, 2, 3, 4, 5, 6)}, signed(3, 0, 1, 2, 3, 4)
	short.Sum = short.Sum[1:]
	if !multisig.AllVerify("tag", good) || multisig.AllVerify("other", good) {
		t.Error("true sums are refused, or pass under another tag")
	}
	for name, bad := range map[string]multisig.Signed{
		"too few": signed(3, 0, 1, 2, 3), "too many": signed(3, 0, 1, 2, 3, 4, 5), "cut short": short,
		"other signers": withBitmap(0b0101111), "a bit for no member": withBitmap(0b10011111),
	} {
		if multisig.AllVerify("tag", append(slices.Clone(good), bad)) {
			t.Errorf("%s passed", name)
		}
	}
}
