package spec_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func hashOfPostmarked(c *spec.Chain, v vector) (string, error) {
	data := chaintest.Must(hex.DecodeString(v.Input))
	split := min(len(data), spec.SlipSize)
	slip, err := spec.ParseSlip(data[:split])
	if err == nil {
		err = c.CheckPostmark(slip, data[split:])
	}
	if err != nil {
		return "", err
	}
	return slip.Hash(c.Hash()).String(), nil
}

func postmarkVectors() []vector {
	f, later := n7(), changing()
	slip, first := f.Slip("ann", 3, 40).Slip, f.Committee(0)
	good := f.Postmark(slip)
	with := func(name, expect string, postmark []byte) vector {
		return f.binary(name, expect, slices.Concat(slip.Bytes(), postmark))
	}
	signed := func(tag string, message []byte, signers []int) []byte {
		return first.NewPostmark(f.Sign(tag, message, signers))
	}
	changed := func(name, expect string, signAgain bool, change func(*spec.Slip)) vector {
		other, postmark := slip, good
		if change(&other); signAgain {
			postmark = signed(spec.PostmarkTag, first.PostmarkMessage(other), f.QuorumFrom(0))
		}
		return f.binary(name, expect, slices.Concat(other.Bytes(), postmark))
	}
	message, hash := first.PostmarkMessage(slip), slip.Hash(f.Hash())
	late, retired := later.Slip("ann", 13, 0).Slip, later.Committee(0)
	handedOver := slices.Concat(late.Bytes(), later.Postmark(late))
	byRetired := slices.Concat(late.Bytes(),
		retired.NewPostmark(later.Sign(spec.PostmarkTag, retired.PostmarkMessage(late), later.QuorumFrom(0))))
	return []vector{
		with("a postmark", valid, good),
		with("another quorum", valid, signed(spec.PostmarkTag, message, f.QuorumFrom(3))),
		changed("the largest slip", valid, true, func(s *spec.Slip) { s.First, s.Count = 1<<52-1, 1<<20 }),
		with("no postmark", malformed, nil),
		with("a byte too many", malformed, append(slices.Clone(good), 0)),
		with("a byte too few", malformed, good[:len(good)-1]),
		with("a signer too few", invalid, signed(spec.PostmarkTag, message, f.QuorumFrom(0)[1:])),
		with("a signer too many", invalid, signed(spec.PostmarkTag, message, append(f.QuorumFrom(0), 6))),
		with("the tag of certificates", invalid, signed(spec.CertificateTag, message, f.QuorumFrom(0))),
		with("the committee is not signed", invalid, signed(spec.PostmarkTag, hash[:], f.QuorumFrom(0))),
		changed("another key", invalid, false, func(s *spec.Slip) { s.Organiser[0]++ }),
		changed("another round", invalid, false, func(s *spec.Slip) { s.Round++ }),
		changed("another first number", invalid, false, func(s *spec.Slip) { s.First++ }),
		changed("another count", invalid, false, func(s *spec.Slip) { s.Count++ }),
		changed("another root", invalid, false, func(s *spec.Slip) { s.Root[0]++ }),
		changed("certified: round 0", invalid, true, func(s *spec.Slip) { s.Round = 0 }),
		changed("certified: a round too large", invalid, true, func(s *spec.Slip) { s.Round = 1 << 52 }),
		changed("certified: a number too large", invalid, true, func(s *spec.Slip) { s.First = 1 << 52 }),
		changed("certified: no tickets", invalid, true, func(s *spec.Slip) { s.Count = 0 }),
		changed("certified: too many tickets", invalid, true, func(s *spec.Slip) { s.Count = 1<<20 + 1 }),
		later.binary("a later committee", valid, handedOver).knowing(2),
		later.binary("a committee that is not known", unknown, handedOver),
		later.binary("a retired committee", invalid, byRetired).knowing(2),
	}
}

func TestOnlyItsOrganiserSignsASlip(t *testing.T) {
	f := n4()
	slip := f.Slip("ann", 3, 0)
	if err := slip.Check(f.Hash()); err != nil {
		t.Fatal(err)
	}
	if slip.Check(n7().Hash()) == nil || slip.Slip.Sign(f.Hash(), chaintest.SlipKey("bob")).Check(f.Hash()) == nil {
		t.Error("a slip passes on another chain, or with another's signature")
	}
}

func FuzzSlipsAndPostmarksHaveOneEncoding(f *testing.F) {
	net := n4()
	slip := net.Slip("ann", 3, 0)
	good := net.Postmark(slip.Slip)
	f.Add(slip.Bytes(), good.JSON())
	f.Fuzz(func(t *testing.T, data, answer []byte) {
		parsed, err := spec.ParseSignedSlip(data)
		if err == nil && !bytes.Equal(parsed.Bytes(), data) {
			t.Errorf("%x is read as %x", data, parsed.Bytes())
		}
		postmark, _ := spec.ParsePostmark(answer)
		if net.CheckPostmark(parsed.Slip, postmark) == nil && (parsed.Slip != slip.Slip || !bytes.Equal(postmark, good)) {
			t.Errorf("%x passes for %x", postmark, data)
		}
	})
}
