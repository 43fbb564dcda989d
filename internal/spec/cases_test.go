package spec_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// info renders n4's genesis after a change, under the hash that it then has.
// So only the check of what was changed can refuse it.
func info(change func(g *spec.Genesis)) []byte {
	g := n4().Genesis
	g.Members = slices.Clone(g.Members)
	change(&g)
	members, signers := binary.BigEndian.AppendUint16(nil, uint16(len(g.Members))), []byte{}
	for _, m := range g.Members {
		members = slices.Concat(members, []byte{byte(len(m.Name))}, []byte(m.Name), u64(m.Version.Term), []byte{m.Version.Level},
			m.EncryptionKey, m.EncryptionKeyG2, m.CertificateKey, m.LinkKey, m.DealingKey, m.ConsensusKey, m.OperatorKey,
			m.EncryptionProof, m.CertificateProof, m.LinkProof, m.DealingProof, m.ConsensusProof, m.OperatorProof)
		signers = append(signers, m.CertificateKey...)
	}
	keysHash, membersHash := curve.Hash("certificate-keys", signers), curve.Hash("members", members)
	committee := curve.Hash("committee", make([]byte, 32), u64(0), keysHash[:], membersHash[:])
	hash := curve.Hash("chain", committee[:], u64(uint64(g.StartMS)), u64(uint64(g.PeriodMS)), u64(uint64(g.RoundsPerEpoch)),
		u64(uint64(g.EpochsPerBlock)), u64(uint64(g.LookaheadMS)), u64(uint64(g.TimeoutMS)), u64(g.BlocksPerTerm), []byte(g.Form))
	return fmt.Appendf(nil, `{"chain":"%x","genesis":%s}`+"\n", hash, chaintest.Must(json.Marshal(g)))
}

// reproved changes member 3, who then proves its keys again.
func reproved(change func(m *spec.Member)) []byte {
	return info(func(g *spec.Genesis) {
		change(&g.Members[3])
		n4().reprove(spec.Hash{}, &g.Members[3], n4().Keys[3], n4().OperatorOf(n4().Members[3]))
	})
}

// reprove makes every proof of a member whose keys may not all be those of k. Any
// Ed25519 key that another member has is proved too, as that member could.
func (f fixture) reprove(chain spec.Hash, m *spec.Member, k *keys.Private, operator ed25519.PrivateKey) {
	id := m.ID(chain)
	m.EncryptionProof = pvss.ProveKey(k.Decryption, id[:], chaintest.Random(1))
	m.CertificateProof = g1(k.Certificate.Sign("possession", id[:]))
	prove := func(public spec.Hex, key ed25519.PrivateKey) spec.Hex {
		if bytes.Equal(public, f.Members[0].DealingKey) {
			key = f.Keys[0].Dealing
		}
		return ed25519.Sign(key, m.Possession(chain))
	}
	m.LinkProof, m.DealingProof = prove(m.LinkKey, k.Link), prove(m.DealingKey, k.Dealing)
	m.ConsensusProof, m.OperatorProof = prove(m.ConsensusKey, k.Consensus), prove(m.OperatorKey, operator)
}

func genesisVectors() []vector {
	type genesis = spec.Genesis
	type member = spec.Member
	good, first := n4().Info(), n4().Members[0]
	mixedOrder := chaintest.Must(new(edwards25519.Point).SetBytes(first.DealingKey))
	mixedOrder.Add(mixedOrder, edwardsOrder2())
	v := fixture{}.vector
	return []vector{
		v("as served", valid, good),
		v("the most rounds an epoch", valid, info(func(g *genesis) { g.RoundsPerEpoch = 2 })),
		v("the raw form", valid, raw7().Info()),
		v("unknown key", malformed, edit(good, `"cap"`, `"note":1,"cap"`)),
		v("null members", malformed, edit(good, `\[.*\]`, "null")),
		v("short key", malformed, shorten(good, "link_key")),
		v("another chain's hash", invalid, edit(good, `[0-9a-f]{64}`, n7().Hash().String())),
		v("three members", invalid, info(func(g *genesis) { g.Members = g.Members[:3] })),
		v("too many rounds an epoch", invalid, info(func(g *genesis) { g.RoundsPerEpoch = 3 })),
		v("zero period", invalid, info(func(g *genesis) { g.PeriodMS = 0 })),
		v("zero cap", invalid, info(func(g *genesis) { g.EpochsPerBlock = 0 })),
		v("start after the year 9999", invalid, info(func(g *genesis) { g.StartMS = 253402300800000 })),
		v("unknown form", invalid, info(func(g *genesis) { g.Form = "other" })),
		v("names out of order", invalid, info(func(g *genesis) { slices.Reverse(g.Members) })),
		v("name repeated", invalid, reproved(func(m *member) { m.Name = "member-002" })),
		v("name ends in a newline", invalid, reproved(func(m *member) { m.Name += "\n" })),
		v("another member's key", invalid, reproved(func(m *member) { m.LinkKey = first.DealingKey })),
		v("halves of the encryption key differ", invalid, reproved(func(m *member) { m.EncryptionKeyG2 = g2(curve.Gen2) })),
		v("Ed25519 key of mixed order", invalid, reproved(func(m *member) { m.DealingKey = mixedOrder.Bytes() })),
		v("Ed25519 key is the identity", invalid, reproved(func(m *member) { m.ConsensusKey = edwards25519.NewIdentityPoint().Bytes() })),
		v("rogue encryption key", invalid, reproved(func(m *member) { m.EncryptionKey, m.EncryptionKeyG2 = g1(curve.Gen1), g2(curve.Gen2) })),
		v("rogue certificate key", invalid, reproved(func(m *member) { m.CertificateKey = g2(curve.Gen2) })),
		v("link key of somebody else", invalid, reproved(func(m *member) { m.LinkKey = n7().Members[0].LinkKey })),
		v("dealing key of somebody else", invalid, reproved(func(m *member) { m.DealingKey = n7().Members[0].LinkKey })),
		v("consensus key of somebody else", invalid, reproved(func(m *member) { m.ConsensusKey = n7().Members[0].LinkKey })),
		v("operator key of somebody else", invalid, reproved(func(m *member) { m.OperatorKey = n7().Members[0].LinkKey })),
		v("keys with a version", invalid, reproved(func(m *member) { m.Version.Level = 1 })),
		v("zero blocks in a term", invalid, info(func(g *genesis) { g.BlocksPerTerm = 0 })),
		v("proofs made for another name", invalid, info(func(g *genesis) { g.Members[3].Name = "other" })),
		v("key proof with a scalar above the order", invalid, info(func(g *genesis) {
			g.Members[0].EncryptionProof = slices.Concat(first.EncryptionProof[:32], plusOrder(first.EncryptionProof[32:]))
		})),
		v("possession proof plus a small-order point", invalid, info(func(g *genesis) {
			g.Members[0].CertificateProof = withSmallOrder(first.CertificateProof)
		})),
	}
}

func roundVectors() []vector {
	f := n13()
	good := f.Open(5).JSON()
	var loose map[string]any
	_ = json.Unmarshal(good, &loose)
	swapped := f.Open(5)
	swapped.Proof.Certificate = f.Certify(swapped.Proof.Header, f.QuorumFrom(7))
	vectors := []vector{
		n4().vector("first round, empty path", valid, n4().Open(1).JSON()),
		n4().vector("third round", valid, n4().Open(3).JSON()),
		n7().vector("due between seconds", valid, n7().Open(6).JSON()),
		f.vector("middle of an epoch", valid, good),
		f.vector("beside a padding leaf", valid, f.Open(9).JSON()),
		f.vector("indented, keys in another order", valid, indent(loose)),
		f.vector("escaped key", valid, edit(good, `"round"`, `"\u0072ound"`)),
		f.vector("a certificate that is not the pinned one", valid, swapped.JSON()),

		f.vector("empty", malformed, nil),
		f.vector("not an object", malformed, []byte("[]")),
		f.vector("cut short", malformed, good[:100]),
		f.vector("trailing value", malformed, append(bytes.Clone(good), "{}"...)),
		f.vector("unknown key", malformed, edit(good, `"epoch"`, `"note":1,"epoch"`)),
		f.vector("missing key", malformed, edit(good, `"epoch":1,`, "")),
		f.vector("repeated key", malformed, edit(good, `"round"`, `"round":6,"round"`)),
		f.vector("repeated key, behind a number that no float holds", malformed, behindHugeNumber(good)),
		f.vector("key in another case", malformed, edit(good, `"round"`, `"Round"`)),
		f.vector("number with a fraction", malformed, edit(good, `"round":5`, `"round":5.0`)),
		f.vector("number as a string", malformed, edit(good, `"round":5`, `"round":"5"`)),
		f.vector("upper-case hexadecimal", malformed, edit(good, `("opening":"\d*)[a-f]`, "${1}A")),
		f.vector("short opening", malformed, shorten(good, "opening")),
		f.vector("short randomness", malformed, shorten(good, "randomness")),
		f.vector("short path", malformed, edit(good, `\["\w+",`, "[")),
		n4().vector("null path", malformed, edit(n4().Open(1).JSON(), `\[\]`, "null")),

		f.vector("wrong randomness", invalid, edit(good, `[0-9a-f]{64}`, f.Open(4).Randomness.String())),
		f.vector("wrong due time", invalid, edit(good, `\.000Z`, ".001Z")),
		f.vector("due time in another form", invalid, edit(good, `\.000Z`, "Z")),
		f.vector("wrong epoch", invalid, edit(good, `"epoch":1`, `"epoch":2`)),
	}
	for _, bad := range slices.Concat(badOpenings(f), badCertificates(f), badHeaders(f)) {
		// What is derived is derived again, so that only the proof is at fault.
		r := chaintest.Must(f.ParseRound(bad.round.Bytes()))
		vectors = append(vectors, f.vector(bad.name, invalid, r.JSON()))
	}
	return append(vectors, roundsAcrossHandovers()...)
}

type badRound struct {
	name  string
	round *spec.Round
}

func (f fixture) spoil(name string, change func(r *spec.Round, p *spec.Proof)) badRound {
	r := f.Open(5)
	change(r, &r.Proof)
	return badRound{name, r}
}

func badOpenings(f fixture) []badRound {
	type round = *spec.Round
	type proof = *spec.Proof
	other := f.Open(4).Proof
	var second round
	for number := uint64(1); second == nil; number++ {
		r := f.Open(number)
		if b, ok := plusModulus(r.Proof.Opening[:]); ok {
			second, r.Proof.Opening = r, spec.Opening(b)
		}
	}
	return []badRound{
		f.spoil("round 0", func(r round, _ proof) { r.Number = 0 }),
		f.spoil("proof of another round of the epoch", func(_ round, p proof) { *p = other }),
		f.spoil("proof of another epoch", func(r round, _ proof) { r.Number += 3 }),
		f.spoil("another round's V and opening", func(_ round, p proof) { p.V, p.Opening = other.V, other.Opening }),
		f.spoil("path reversed", func(_ round, p proof) { slices.Reverse(p.Path) }),
		f.spoil("another round's opening", func(_ round, p proof) { p.Opening = other.Opening }),
		f.spoil("opening negated", func(_ round, p proof) { p.Opening[0] ^= 0x20 }),
		f.spoil("opening without the compressed flag", func(_ round, p proof) { p.Opening[0] &^= 0x80 }),
		f.spoil("opening plus a small-order point", func(_ round, p proof) { p.Opening = spec.Opening(withSmallOrder(p.Opening[:])) }),
		{"opening with x above the modulus", second},
	}
}

func badCertificates(f fixture) []badRound {
	signedBy := func(name string, signers []int) badRound {
		return f.spoil(name, func(_ *spec.Round, p *spec.Proof) { p.Certificate = f.Certify(p.Header, signers) })
	}
	certificate := func(name string, change func(c []byte)) badRound {
		return f.spoil(name, func(_ *spec.Round, p *spec.Proof) {
			p.Certificate = f.Certify(p.Header, f.QuorumFrom(0))
			change(p.Certificate)
		})
	}
	quorum := f.QuorumFrom(0)
	return []badRound{
		signedBy("one signer too few", quorum[1:]),
		signedBy("one signer too many", append(f.QuorumFrom(0), 12)),
		certificate("a bit set beyond the members", func(c []byte) { c[1] |= 0x80 }),
		certificate("a bit beyond the members makes up the quorum", func(c []byte) {
			copy(c, f.Certify(f.Open(5).Proof.Header, quorum[1:]))
			c[1] |= 0x80
		}),
		certificate("the bitmap names other signers", func(c []byte) { c[0], c[1] = c[0]&^1, c[1]|0x10 }),
		certificate("signature plus a small-order point", func(c []byte) { copy(c[2:], withSmallOrder(c[2:])) }),
		// Members vouch for many blocks of one height, so that must never pass for certifying one.
		f.spoil("a voucher in place of the certificate", func(_ *spec.Round, p *spec.Proof) {
			p.Certificate = f.Sign(agree.VouchTag, agree.Vouched(p.Header, spec.Hash{}), quorum)
		}),
		f.spoil("the header signed under the voucher's tag", func(_ *spec.Round, p *spec.Proof) {
			p.Certificate = f.Sign(agree.VouchTag, p.Header.Bytes(), quorum)
		}),
		f.spoil("header changed after signing", func(_ *spec.Round, p *spec.Proof) { p.Header.Shares[0] ^= 1 }),
	}
}

func badHeaders(f fixture) []badRound {
	header := func(name string, change func(h *spec.Header)) badRound {
		return f.spoil("certified: "+name, func(_ *spec.Round, p *spec.Proof) {
			change(&p.Header)
			p.Certificate = f.Certify(p.Header, f.QuorumFrom(0))
		})
	}
	withV := func(name string, v, opening []byte) badRound {
		e := f.certify(f.NewEpoch(nil, spec.Hash{}, bytes.Repeat(v, f.RoundsPerEpoch), nil, nil))
		return badRound{"certified: " + name, f.Round(e, 1, spec.Opening(opening))}
	}
	last := spec.Header{Epoch: f.EpochOf(f.LastRound()+1) - 1}
	late := f.certify(f.NewEpoch(&last, spec.Hash{}, bytes.Repeat(g2(curve.Gen2), f.RoundsPerEpoch), nil, nil))
	return []badRound{
		{"certified: due after the year 9999", f.Round(late, f.LastRound()+1, spec.Opening(g1(pvss.H)))},
		header("a next committee in the middle of a block", func(h *spec.Header) { h.Epoch, h.NextCommittee = 0, spec.Hash{1} }),
		header("another chain", func(h *spec.Header) { h.Chain[0] ^= 1 }),
		header("another committee in the first block", func(h *spec.Header) { h.Committee[0] ^= 1 }),
		header("another epoch's number", func(h *spec.Header) { h.Epoch++ }),
		withV("V and opening are the identity", g2(curve.G2{}), g1(curve.G1{})),
		withV("V is outside G2", g2(chaintest.OutsideG2()), g1(pvss.H)),
	}
}

func (f fixture) binary(name, expect string, input []byte) vector {
	return f.vector(name, expect, hex.AppendEncode(nil, input))
}

func binaryRoundVectors() []vector {
	f := n13()
	good := f.Open(5).Bytes()
	return []vector{
		n4().binary("empty path", valid, n4().Open(1).Bytes()),
		f.binary("middle of an epoch", valid, good),
		f.binary("one byte short", malformed, good[:len(good)-1]),
		f.binary("one byte long", malformed, append(bytes.Clone(good), 0)),
		changing().binary("a larger committee", valid, changing().Open(13).Bytes()).knowing(2),
		f.binary("another number", invalid, flip(good, 7)),
		f.binary("the largest number", invalid, slices.Concat(u64(1<<64-1), good[8:])),
	}
}

func (f fixture) transcript(number uint64) *spec.Transcript {
	_, set := f.Epoch(f.EpochOf(number))
	return f.Transcript(f.Open(number), set.Commitments)
}

type namedForgery struct {
	name string
	forgery
}

func badCommitments(f fixture) []namedForgery {
	s := f.Scheme()
	drafts := func(name string, change func(d []draft)) namedForgery {
		return namedForgery{name, forgery{drafts: change}}
	}
	signature := func(name string, sign func(d []byte) []byte) namedForgery {
		return namedForgery{name, forgery{dealings: func(d [][]byte) { copy(d[1][atSignature:], sign(d[1])) }}}
	}
	return []namedForgery{
		drafts("dealers out of order", func(d []draft) { d[0], d[1] = d[1], d[0] }),
		drafts("a dealer twice", func(d []draft) { d[1] = d[0] }),
		drafts("a dealer that is not a member", func(d []draft) { d[2].dealer = f.Size() }),
		drafts("wrong proof for the secret", func(d []draft) { d[1].proof = flip(d[1].proof, 63) }),
		drafts("wrong proof for R", func(d []draft) { d[1].proof = flip(d[1].proof, 95) }),
		drafts("proof with a scalar above the order", func(d []draft) { copy(d[1].proof[64:], plusOrder(d[1].proof[64:])) }),
		drafts("proof made for another epoch", func(d []draft) { d[1] = f.draft(s.Committee, s.Context(1, 1), 1) }),
		drafts("proof made for another chain", func(d []draft) { d[1] = f.draft(s.Committee, n7().Scheme().Context(0, 1), 1) }),
		drafts("another dealer's sharing and proof", func(d []draft) { d[1].Sharing, d[1].proof = d[0].Sharing, d[0].proof }),
		drafts("R plus a small-order point", func(d []draft) { d[1].R = curve.Add1(d[1].R, chaintest.SmallOrder()) }),
		signature("wrong signature", func(d []byte) []byte { return flip(d[atSignature:dealing.CommitmentSize], 32) }),
		signature("signature that needs the cofactor", func(d []byte) []byte { return signWithCofactor(f.Keys[1].Dealing, f.signed(0, d)) }),
	}
}

func transcriptVectors() []vector {
	f := n4()
	good, stale, misnamed, misnumbered := f.transcript(2).JSON(), f.transcript(2), f.transcript(2), f.transcript(2)
	stale.Dealers = f.transcript(1).Dealers
	misnamed.Dealers[0].Name = "member-000"
	misnumbered.Dealers[0].Member, misnumbered.Dealers[0].Name = 0, "member-000"
	forged := func(f fixture, how forgery) []byte {
		r, set := f.forge(how)
		t := &spec.Transcript{Round: r}
		for c := range slices.Chunk(set.Commitments, dealing.CommitmentSize) {
			t.Dealers = append(t.Dealers, spec.Dealer{Member: dealing.Dealer(c), Name: fmt.Sprintf("member-%03d", dealing.Dealer(c)), Commitment: c})
		}
		chaintest.Must(f.VerifyRound(r.JSON()))
		return t.JSON()
	}
	e, set := f.Epoch(1)
	e.Header.Commitments[0] ^= 1
	e.Certificate = f.Certify(e.Header, f.QuorumFrom(0))
	unhashed := f.Transcript(f.Round(e, 2, f.Open(2).Proof.Opening), set.Commitments)
	vectors := []vector{
		f.vector("a plain sum", valid, good),
		n7().vector("two rounds an epoch", valid, n7().transcript(8).JSON()),
		n13().vector("three rounds an epoch", valid, n13().transcript(6).JSON()),
		raw7().vector("the raw form", valid, raw7().transcript(2).JSON()),
		f.vector("a round alone", malformed, f.Open(2).JSON()),
		f.vector("one dealer too few", malformed, edit(good, `\{"member".*?\},`, "")),
		f.vector("short commitment", malformed, shorten(good, "commitment")),
		f.vector("wrong randomness", invalid, edit(good, `[0-9a-f]{64}`, f.Open(1).Randomness.String())),
		f.vector("another epoch's dealers", invalid, stale.JSON()),
		f.vector("wrong name", invalid, misnamed.JSON()),
		f.vector("wrong member", invalid, misnumbered.JSON()),
		f.vector("certified: the header hashes other commitments", invalid, unhashed.JSON()),
		n7().vector("certified: another round's V is not the mix", invalid, forged(n7(), forgery{mixed: func(v []curve.G2) { v[1] = v[0] }})),
	}
	for _, bad := range badCommitments(f) {
		vectors = append(vectors, f.vector("certified: "+bad.name, invalid, forged(f, bad.forgery)))
	}
	return append(vectors, transcriptsAcrossHandovers()...)
}

func (f fixture) shares(name, expect string, h spec.Header, epoch uint64, set dealing.Set) vector {
	v := f.vector(name, expect, f.SharesJSON(&spec.EncryptedShares{Epoch: epoch, Commitments: set.Commitments, Encrypted: set.Shares}))
	v.Header = h.Bytes()
	return v
}

func badShares(f fixture) []namedForgery {
	var keys []pvss.Key
	for _, k := range f.Keys {
		keys = append(keys, pvss.PublicKey(k.Decryption))
	}
	add := func(d *draft, p curve.G1) { d.C[3] = curve.Add1(d.C[3], p) }
	return []namedForgery{
		badCommitments(f)[3],
		{"one bad share", forgery{drafts: func(d []draft) { add(&d[1], curve.Gen1) }}},
		{"a share plus a small-order point", forgery{drafts: func(d []draft) { add(&d[1], chaintest.SmallOrder()) }}},
		{"degree too high", forgery{drafts: func(d []draft) { d[1] = f.draft(pvss.NewCommittee(keys, f.Quorum()+1), f.Scheme().Context(0, 1), 1) }}},
		{"shares of another secret", forgery{drafts: func(d []draft) {
			for i, c := range d[1].C {
				d[1].C[i] = curve.Add1(c, pvss.H)
			}
		}}},
	}
}

func sharesVectors() []vector {
	f := n4()
	e, set := f.Epoch(1)
	_, other := f.Epoch(0)
	e7, set7 := n7().Epoch(3)
	unmixed, unmixedSet := n7().forge(forgery{mixed: func(v []curve.G2) { v[1] = v[0] }})
	unhashed := e.Header
	unhashed.Shares[0] ^= 1
	vectors := []vector{
		f.shares("four members", valid, e.Header, 1, set),
		n7().shares("seven members", valid, e7.Header, 3, set7),
		f.shares("one row too few", malformed, e.Header, 1, dealing.Set{Commitments: set.Commitments, Shares: set.Shares[f.Scheme().RowSize():]}),
		f.shares("short row", malformed, e.Header, 1, dealing.Set{Commitments: set.Commitments, Shares: set.Shares[1:]}),
		f.shares("wrong epoch", invalid, e.Header, 0, set),
		f.shares("another epoch's set", invalid, e.Header, 1, other),
		f.shares("certified: the header hashes other shares", invalid, unhashed, 1, set),
		n7().shares("certified: a V is not the mix", invalid, unmixed.Proof.Header, 0, unmixedSet),
	}
	for _, bad := range badShares(f) {
		r, set := f.forge(bad.forgery)
		vectors = append(vectors, f.shares("certified: "+bad.name, invalid, r.Proof.Header, 0, set))
	}
	return slices.Concat(vectors, mixedSharesVectors(), rawSharesVectors(), sharesAcrossHandovers())
}

// rawSharesVectors try the form that keeps each dealer's own row.
func rawSharesVectors() []vector {
	f := raw7()
	e, set := f.Epoch(0)
	mixed := dealing.Set{Commitments: set.Commitments, Shares: set.Shares[:f.RoundsPerEpoch*f.Scheme().RowSize()]}
	certified := func(name string, how forgery) vector {
		r, set := f.forge(how)
		return f.shares("certified: raw: "+name, invalid, r.Proof.Header, 0, set)
	}
	add := func(d *draft, p curve.G1) { d.C[3] = curve.Add1(d.C[3], p) }
	// The same secret and R, but other shares: p(x) + x in place of p(x).
	tilt := func(d [][]byte) {
		for i := range f.Size() {
			c := d[1][dealing.CommitmentSize+i*curve.G1Size:][:curve.G1Size]
			var x curve.Scalar
			copy(c, g1(curve.Add1(chaintest.Must(curve.ParseG1(c)), curve.Mul1(pvss.H, *x.SetInt64(int64(i + 1))))))
		}
	}
	return []vector{
		f.shares("raw", valid, e.Header, 0, set),
		f.shares("raw: a row for each round", malformed, e.Header, 0, mixed),
		certified("one bad share", forgery{drafts: func(d []draft) { add(&d[1], curve.Gen1) }}),
		certified("a share plus a small-order point", forgery{drafts: func(d []draft) { add(&d[1], chaintest.SmallOrder()) }}),
		certified("errors in two rows that cancel", forgery{drafts: func(d []draft) {
			add(&d[0], curve.Gen1)
			add(&d[1], curve.Neg1(curve.Gen1))
		}}),
		certified("good shares that the dealer did not sign", forgery{dealings: tilt}),
	}
}

// mixedSharesVectors change the rows after mixing, as only the maker of a block can.
func mixedSharesVectors() []vector {
	f := n13()
	e, set := f.Epoch(0)
	row := f.Scheme().RowSize()
	certified := func(name, expect string, change func(shares []byte)) vector {
		changed := dealing.Set{Commitments: set.Commitments, Shares: slices.Clone(set.Shares)}
		change(changed.Shares)
		return f.shares("certified: after mixing: "+name, expect, f.NewEpoch(nil, spec.Hash{}, e.V, set.Commitments, changed.Shares).Header, 0, changed)
	}
	add := func(share []byte, p curve.G1) {
		copy(share, g1(curve.Add1(chaintest.Must(curve.ParseG1(share[:curve.G1Size])), p)))
	}
	return []vector{
		f.shares("thirteen members", valid, e.Header, 0, set),
		f.shares("a row for each dealer", malformed, e.Header, 0, dealing.Set{Commitments: set.Commitments, Shares: bytes.Repeat(set.Shares, 3)}),
		certified("other shares of the same secret", valid, func(s []byte) {
			for i := range f.Size() {
				add(s[i*curve.G1Size:], curve.Mul1(pvss.H, *new(curve.Scalar).SetInt64(int64(i + 1))))
			}
		}),
		certified("one bad share", invalid, func(s []byte) { add(s[2*row:], curve.Gen1) }),
		certified("a share plus a small-order point", invalid, func(s []byte) { add(s[row:], chaintest.SmallOrder()) }),
		certified("errors in two rows that cancel", invalid, func(s []byte) { add(s, curve.Gen1); add(s[row:], curve.Neg1(curve.Gen1)) }),
		certified("rounds swapped", invalid, func(s []byte) { copy(s, slices.Concat(s[row:2*row], s[:row])) }),
	}
}

func sealVectors() []vector {
	f := n7()
	seal := func(change func(s *spec.Seal)) []byte {
		s := f.Seal(2)
		change(s)
		return s.JSON()
	}
	good := f.Seal(2).JSON()
	return []vector{
		n4().vector("first block, one epoch", valid, n4().Seal(1).JSON()),
		n4().vector("second block, one epoch", valid, n4().Seal(2).JSON()),
		n4().vector("third block, one epoch", valid, n4().Seal(3).JSON()),
		f.vector("second block, two epochs", valid, good),
		f.vector("other evidence", valid, seal(func(s *spec.Seal) { s.NextCertificate = f.Certify(s.NextHeader, f.QuorumFrom(3)) })),
		f.vector("one epoch too few", malformed, seal(func(s *spec.Seal) { s.Epochs = s.Epochs[1:] })),
		f.vector("short evidence", malformed, shorten(good, "evidence")),
		f.vector("a byte moved from the evidence to the pin", malformed, edit(good, `(","evidence":")(..)`, "$2$1")),
		f.vector("a valid certificate that is not the pinned one", invalid, seal(func(s *spec.Seal) {
			s.Epochs[1].Certificate = f.Certify(s.Epochs[1].Header, f.QuorumFrom(0))
		})),
		f.vector("another V", invalid, seal(func(s *spec.Seal) { s.Epochs[1].V = s.Epochs[0].V })),
		f.vector("header changed", invalid, seal(func(s *spec.Seal) { s.Epochs[0].Header.Shares[0] ^= 1 })),
		f.vector("evidence for another header", invalid, seal(func(s *spec.Seal) { s.NextCertificate = s.Epochs[0].Certificate })),
		f.vector("certified: an epoch is out of order", invalid, seal(func(s *spec.Seal) {
			s.Epochs[1], _ = f.Epoch(5)
			s.Epochs[1].Header.Previous = s.Epochs[0].Header.Hash()
			s.NextHeader.Epoch, s.NextHeader.Previous = 6, s.Epochs[1].Header.Hash()
			s.NextHeader.Certificates = s.Epochs[1].Certificate.Pin(s.Epochs[0].Certificate.Pin(s.Epochs[0].Header.Certificates))
			s.NextCertificate = f.Certify(s.NextHeader, f.QuorumFrom(0))
		})),
		f.vector("certified: does not start a block", invalid, seal(func(s *spec.Seal) {
			first, _ := f.Epoch(1)
			next, _ := f.Epoch(3)
			s.Epochs, s.NextHeader = []spec.Epoch{first, s.Epochs[0]}, next.Header
			s.NextHeader.Certificates = s.Epochs[1].Certificate.Pin(first.Certificate.Pin(first.Header.Certificates))
			s.NextCertificate = f.Certify(s.NextHeader, f.QuorumFrom(0))
		})),
	}
}

func binarySealVectors() []vector {
	f := n4()
	good := f.Seal(2).Bytes()
	return []vector{
		f.binary("second block", valid, good),
		f.binary("one byte short", malformed, good[:len(good)-1]),
		changing().binary("evidence of a larger committee", valid, changing().Seal(3).Bytes()).knowing(2),
		f.binary("certificate changed", invalid, flip(good, spec.HeaderSize)),
	}
}
