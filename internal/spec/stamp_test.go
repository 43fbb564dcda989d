package spec_test

import (
	"bytes"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func stampVectors() []vector {
	f := changing()
	one := func(name, expect string, committee uint64, claim *spec.Claim) vector {
		return f.vector(name, expect, f.StampJSON(f.Countersign(committee, claim)[0]))
	}
	batch := func() []*spec.Stamp {
		return f.Countersign(0, f.Claim("a", 5, 1), f.Claim("spring-raffle", 6, 2), f.Claim("c", 50000, 3))
	}
	changed := func(name, expect string, change func(*spec.Stamp)) vector {
		s := batch()[1]
		change(s)
		return f.vector(name, expect, f.StampJSON(s))
	}
	signed := func(name, tag string, signers []int) vector {
		return changed(name, invalid, func(s *spec.Stamp) {
			c := f.Committee(0)
			s.Index, s.Path = 0, nil
			s.Certificate = f.SignAs(c, tag, c.StampMessage(spec.Batch{&s.Claim}.Root(f.Hash()), s.Roll), signers)
		})
	}
	edited := func(name, expect, old, replacement string) vector {
		return f.vector(name, expect, bytes.Replace(f.StampJSON(batch()[1]), []byte(old), []byte(replacement), 1))
	}
	forged := f.Claim("a", 5, 1)
	forged.Signature[0] ^= 1
	anybody := &spec.Claim{Organiser: spec.Hash{1}, Name: "a", Round: 5, Signature: [64]byte{1}} // passes RFC 8032
	const horizon = 8 + 32*43200
	return []vector{
		one("a batch of one", valid, 0, f.Claim("a", 5, 1)),
		f.vector("the second of three", valid, f.StampJSON(batch()[1])),
		f.vector("the third of three, on the next day", valid, f.StampJSON(batch()[2])),
		one("of a later committee", valid, 2, f.Claim("a", 13, 1)).briefly(2),
		one("of a committee that is not known", unknown, 2, f.Claim("a", 13, 1)).briefly(1),
		one("certified: its committee came after its round", invalid, 2, f.Claim("a", 12, 1)).briefly(2),
		one("32 days after its committee's last round", valid, 0, f.Claim("a", horizon, 1)).briefly(1),
		one("certified: a round later than that", invalid, 0, f.Claim("a", horizon+1, 1)).briefly(1),
		one("certified: the organiser has not signed", invalid, 0, forged),
		one("certified: the organiser's key is the identity", invalid, 0, anybody),
		one("certified: signed for another chain", invalid, 0, n4().Claim("a", 5, 1)),
		one("certified: a capital in the name", invalid, 0, f.Claim("A", 5, 1)),
		one("certified: an empty name", invalid, 0, f.Claim("", 5, 1)),
		one("certified: round 0", invalid, 0, f.Claim("a", 0, 1)),
		changed("another plan", invalid, func(s *spec.Stamp) { s.Claim = *f.Claim(s.Name, s.Round, 9) }),
		changed("another round", invalid, func(s *spec.Stamp) { s.Claim = *f.Claim(s.Name, 7, 2) }),
		changed("another index", invalid, func(s *spec.Stamp) { s.Index = 0 }),
		changed("an index beyond the batch", invalid, func(s *spec.Stamp) { s.Index += 4 }),
		changed("another roll", invalid, func(s *spec.Stamp) { s.Roll[0]++ }),
		changed("a path of nine", malformed, func(s *spec.Stamp) { s.Path = make([]spec.Hash, 9) }),
		changed("a long certificate", malformed, func(s *spec.Stamp) { s.Certificate = append(s.Certificate, 0) }),
		signed("one signer too few", spec.StampTag, f.QuorumFrom(0)[1:]),
		signed("under the tag of certificates", spec.CertificateTag, f.QuorumFrom(0)),
		edited("another day", invalid, "2027-01-01", "2027-01-02"),
		edited("no committee", malformed, `"committee":0,`, ""),
		edited("a long signature", malformed, `"signature":"`, `"signature":"00`),
	}
}

func FuzzStampsHaveOneEncoding(f *testing.F) {
	net := chaintest.New(1, 4, spec.Params{})
	stamps := net.Countersign(0, net.Claim("a", 5, 1), net.Claim("b", 5, 1))
	f.Add(append(stamps[0].Bytes(), stamps[1].Bytes()...))
	f.Add(stamps[0].Claim.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := spec.ParseClaim(data); err == nil && !bytes.Equal(c.Bytes(), data) {
			t.Error("a claim has a second encoding")
		}
		parsed, err := spec.ParseStamps(data)
		var again []byte
		for _, s := range parsed {
			again = append(again, s.Bytes()...)
		}
		if err == nil && !bytes.Equal(again, data) {
			t.Error("a stamp has a second encoding")
		}
	})
}
