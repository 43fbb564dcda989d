package spec_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A block has 2 epochs and 4 rounds, and a term 4 blocks. So committee 0 has rounds 1 to 8, committee 1 has
// 9 to 12, committee 2 has 13 to 20, and committee 3 the rest. They have 7, 7, 9 and 6 members.
var changingParams = spec.Params{StartMS: 1798761600000, PeriodMS: 2000, RoundsPerEpoch: 2, EpochsPerBlock: 2,
	LookaheadMS: 60000, TimeoutMS: 1500, BlocksPerTerm: 4}

var changing = sync.OnceValue(func() fixture { return fixture{chaintest.Changing(17, changingParams), "changing"} })

// unchanged is the same chain as if no committee had ever retired, which is what its old keys could forge.
func unchanged() fixture { return fixture{chaintest.New(17, 7, changingParams), "changing"} }

// rewritten has other values for the first committee's own rounds. Only a comparison of servers can show that.
func rewritten() *chaintest.Network { return unchanged().DealOtherwise() }

func learn(c *spec.Chain, handovers []*spec.Handover, brief bool) {
	for _, h := range handovers {
		if brief {
			h = h.Brief()
		}
		chaintest.Must(h, c.Extend(h))
	}
}

func (v vector) knowing(handovers int) vector {
	v.Known = handovers
	return v
}

func (v vector) briefly(handovers int) vector {
	v.Known, v.Brief = handovers, true
	return v
}

func roundsAcrossHandovers() []vector {
	f, old := changing(), unchanged()
	round := func(name, expect string, number uint64) vector { return f.vector(name, expect, f.Open(number).JSON()) }
	recertified := func(name, expect string, number uint64, change func(h *spec.Header)) vector {
		r := f.Open(number)
		change(&r.Proof.Header)
		r.Proof.Certificate = f.Certify(r.Proof.Header, chaintest.QuorumOf(f.CommitteeOfRound(number), 0))
		return f.vector(name, expect, r.JSON())
	}
	oldKeys := f.Open(9)
	oldKeys.Proof.Certificate = f.SignAs(f.Committee(0), spec.CertificateTag, oldKeys.Proof.Header.Bytes(), f.QuorumFrom(0))
	short := f.Open(13)
	short.Proof.Certificate = short.Proof.Certificate[1:]
	return []vector{
		round("before a handover that is not known", valid, 6),
		round("of the first committee, with all known", valid, 1).knowing(3),
		round("the header of a handover", valid, 8).briefly(1),
		round("after renewals", valid, 9).briefly(1),
		round("of a larger committee", valid, 13).briefly(2),
		round("of a smaller committee", valid, 25).knowing(3),
		round("the header of a handover that is not known", unknown, 8),
		round("of a committee that is not known", unknown, 13).knowing(1),
		f.vector("by a retired committee, for one who does not know that", valid, old.Open(9).JSON()),
		round("of a committee that has retired since", valid, 1).briefly(3),
		f.vector("another value by a retired committee, for its own time", valid, rewritten().Open(1).JSON()).briefly(3),
		f.vector("by a retired committee", invalid, old.Open(9).JSON()).briefly(1),
		f.vector("by a retired committee, long after", invalid, old.Open(25).JSON()).briefly(1),
		f.vector("by a retired committee, leaving out its handover", invalid, old.Open(8).JSON()).briefly(1),
		f.vector("the new committee's header under the old keys", invalid, oldKeys.JSON()).briefly(1),
		f.vector("the old committee's length of certificate", malformed, short.JSON()).briefly(2),
		recertified("certified: by a committee before its first epoch", invalid, 1, func(h *spec.Header) {
			h.Committee, h.NextCommittee = f.Committee(1).ID(), f.Committee(1).ID()
		}).briefly(3),
		recertified("certified: a handover too early", invalid, 4, func(h *spec.Header) {
			h.NextCommittee = f.Committee(1).ID()
		}).briefly(1),
		recertified("certified: no committee's hash, among known epochs", invalid, 13, func(h *spec.Header) {
			h.Committee[0] ^= 1
		}).briefly(3),
	}
}

func transcriptsAcrossHandovers() []vector {
	f := changing()
	misnamed := f.transcript(13)
	misnamed.Dealers[0].Name = f.Members[misnamed.Dealers[0].Member].Name
	return []vector{
		f.vector("after renewals", valid, f.transcript(9).JSON()).knowing(1),
		f.vector("of a larger committee", valid, f.transcript(13).JSON()).knowing(3),
		f.vector("of the first committee, with a brief lineage", valid, f.transcript(8).JSON()).briefly(3),
		f.vector("of a later committee, with a brief lineage", unknown, f.transcript(13).JSON()).briefly(3),
		f.vector("a name from the first committee's list", invalid, misnamed.JSON()).knowing(3),
	}
}

func sharesAcrossHandovers() []vector {
	f := changing()
	e, set := f.Epoch(6)
	return []vector{
		f.shares("of a larger committee", valid, e.Header, 6, set).knowing(3),
		f.shares("of a later committee, with a brief lineage", unknown, e.Header, 6, set).briefly(3),
	}
}

func sealsAcrossHandovers() []vector {
	f := changing()
	return []vector{
		f.vector("evidence of a renewed committee", valid, f.Seal(2).JSON()).briefly(1),
		f.vector("evidence of a larger committee", valid, f.Seal(3).JSON()).briefly(2),
		f.vector("evidence of a smaller committee", valid, f.Seal(5).JSON()).knowing(3),
		f.vector("evidence of a committee that is not known", unknown, f.Seal(3).JSON()).briefly(1),
		f.vector("of a committee that is not known", unknown, f.Seal(4).JSON()),
		f.vector("of a committee that has retired since", valid, f.Seal(1).JSON()).briefly(3),
		f.vector("other values by a retired committee, for its own time", valid, rewritten().Seal(1).JSON()).briefly(3),
		f.vector("other pinned certificates of the same headers", valid, unchanged().OtherFirstSeal().JSON()).briefly(3),
		f.vector("by a retired committee", invalid, unchanged().Seal(3).JSON()).briefly(1),
		f.vector("certified: a later block, with a pin of a retired committee's time", invalid,
			f.BackdatedSeal(f.Block(6)).JSON()).briefly(3),
	}
}

func lineageOf(handovers ...*spec.Handover) []byte {
	encoded := []spec.Hex{}
	for _, h := range handovers {
		encoded = append(encoded, h.Bytes())
	}
	return chaintest.Must(json.Marshal(map[string]any{"handovers": encoded, "total": 3}))
}

func lineageVectors() []vector {
	f, fork := changing(), unchanged()
	all, good := f.Handovers(1), f.LineageJSON(1, true)
	spoiled := func(name, expect string, change func(h *spec.Handover)) vector {
		h := chaintest.Must(spec.ParseHandover(all[0].Brief().Bytes()))
		change(h)
		return f.vector(name, expect, lineageOf(h))
	}
	certify := func(h *spec.Handover) { h.Certificate = f.Certify(h.Header, f.QuorumFrom(0)) }
	// rehashed has the quorum name whichever committee the spoiled handover stands for.
	rehashed := func(name, expect string, change func(h *spec.Handover, keys []spec.Hex) []spec.Hex) vector {
		return spoiled("certified: "+name, expect, func(h *spec.Handover) {
			var keys []spec.Hex
			for _, m := range f.Committee(1).Members {
				keys = append(keys, m.CertificateKey)
			}
			all := curve.Hash("certificate-keys", slices.Concat(change(h, keys)...))
			h.Header.NextCommittee = curve.Hash("committee", h.Header.Committee[:], u64(h.Header.Epoch+1), all[:], h.ChangesHash[:])
			certify(h)
		})
	}
	withKey := func(key []byte) func(h *spec.Handover, keys []spec.Hex) []spec.Hex {
		return func(h *spec.Handover, keys []spec.Hex) []spec.Hex {
			h.Added[0].Key, keys[1] = key, key
			return keys
		}
	}
	withChanges := func(changes []byte) func(h *spec.Handover, keys []spec.Hex) []spec.Hex {
		return func(h *spec.Handover, keys []spec.Hex) []spec.Hex {
			h.Changes, h.ChangesHash = changes, curve.Hash("changes", changes)
			return keys
		}
	}
	ranOn := f.vector("a handover, after a round that left it out", conflict, good)
	ranOn.Accepted = string(unchanged().Open(8).JSON())
	before := f.vector("a handover, after the round before its epoch", valid, good)
	before.Accepted = string(f.Open(6).JSON())
	rival := fork.Change(4, spec.Changes{Renewals: fork.Renew(4, 6)})
	return []vector{
		f.vector("with the changes", valid, good),
		f.vector("no total", valid, edit(good, `,"total":3`, "")),
		f.vector("brief", valid, f.LineageJSON(1, false)),
		f.vector("from the second", valid, f.LineageJSON(2, false)).knowing(1),
		f.vector("from beyond the last", valid, f.LineageJSON(4, false)).knowing(3),
		f.vector("known already", valid, f.LineageJSON(1, false)).knowing(2),
		f.vector("the changes of brief handovers", valid, good).briefly(3),
		spoiled("another certificate", valid, func(h *spec.Handover) { h.Certificate = f.Certify(h.Header, f.QuorumFrom(1)) }),
		before,

		f.vector("null handovers", malformed, edit(good, `\[.*\]`, "null")),
		f.vector("a null total", malformed, edit(good, `"total":3`, `"total":null`)),
		f.vector("a handover cut short", malformed, edit(lineageOf(all[0].Brief()), `.."\]`, `"]`)),
		spoiled("short certificate", malformed, func(h *spec.Handover) { h.Certificate = h.Certificate[1:] }),

		f.vector("the first handover skipped", unknown, lineageOf(all[1], all[2])),
		f.vector("the second handover skipped", unknown, lineageOf(all[0], all[2])),
		f.vector("a second successor", conflict, lineageOf(rival)).briefly(1),
		ranOn,

		spoiled("one signer too few", invalid, func(h *spec.Handover) { h.Certificate = f.Certify(h.Header, f.QuorumFrom(0)[1:]) }),
		spoiled("certified by the new committee", invalid, func(h *spec.Handover) {
			h.Certificate = f.SignAs(f.Committee(1), spec.CertificateTag, h.Header.Bytes(), f.QuorumFrom(0))
		}),
		spoiled("a voucher in place of the certificate", invalid, func(h *spec.Handover) {
			h.Certificate = f.Sign(agree.VouchTag, h.Header.Bytes(), f.QuorumFrom(0))
		}),
		spoiled("a known handover with a false certificate", invalid, func(h *spec.Handover) { h.Certificate[1] ^= 0x20 }).knowing(1),
		spoiled("a key swapped for the forger's", invalid, func(h *spec.Handover) { h.Added[0].Key = g2(curve.Gen2) }),
		spoiled("another changes hash", invalid, func(h *spec.Handover) { h.ChangesHash[0] ^= 1 }),
		spoiled("other changes", invalid, func(h *spec.Handover) { h.Changes = all[1].Changes }),
		spoiled("old numbers out of order", invalid, func(h *spec.Handover) { slices.Reverse(h.Removed) }),
		spoiled("an old number beyond the members", invalid, func(h *spec.Handover) { h.Removed = append(h.Removed, 7) }),
		spoiled("new numbers out of order", invalid, func(h *spec.Handover) {
			h.Added = []spec.AddedKey{{Member: 3, Key: h.Added[1].Key}, h.Added[0]}
		}),
		spoiled("a new number beyond the list", invalid, func(h *spec.Handover) { h.Added[1].Member = 7 }),
		spoiled("a key goes and comes again", invalid, func(h *spec.Handover) {
			h.Removed, h.Added = append(h.Removed, 6), append(h.Added, spec.AddedKey{Member: 6, Key: f.Members[6].CertificateKey})
		}),
		spoiled("certified: no new committee", invalid, func(h *spec.Handover) { h.Header.NextCommittee = h.Header.Committee; certify(h) }),
		rehashed("another chain", invalid, func(h *spec.Handover, keys []spec.Hex) []spec.Hex { h.Header.Chain[0] ^= 1; return keys }),
		rehashed("in the middle of a block", invalid, func(h *spec.Handover, keys []spec.Hex) []spec.Hex { h.Header.Epoch--; return keys }),
		rehashed("after the last round", invalid, func(h *spec.Handover, keys []spec.Hex) []spec.Hex { h.Header.Epoch = 1<<64 - 1; return keys }),
		rehashed("three members", invalid, func(h *spec.Handover, keys []spec.Hex) []spec.Hex {
			h.Removed, h.Added = []int{1, 4, 5, 6}, nil
			return []spec.Hex{keys[0], keys[2], keys[3]}
		}),
		rehashed("a repeated key", invalid, withKey(f.Members[0].CertificateKey)),
		rehashed("a key that comes twice", invalid, withKey(all[0].Added[1].Key)),
		rehashed("changes that lead to other keys", invalid, withChanges(all[1].Changes)),
		rehashed("changes cut short", malformed, withChanges(all[0].Changes[:100])),
	}
}

// The cases are for height 6, in term 1. Committee 3 then has alice, whose keys have version 1.0, and the
// members 001, 003, 004, 005 and 006. Two motions have been carried.
func changesVectors() []vector {
	const height = 6
	f := changing()
	c := f.Newest()
	at := func(height uint64, name, expect string, ch spec.Changes) vector {
		v := f.binary(name, expect, ch.Bytes()).knowing(3)
		v.Height = height
		return v
	}
	changes := func(name, expect string, ch spec.Changes) vector { return at(height, name, expect, ch) }
	renewals := func(name, expect string, r ...spec.Renewal) vector {
		return changes(name, expect, spec.Changes{Renewals: r})
	}
	// renewal changes member 1's new seat, and then has it proved and signed as well as its operator can.
	seat, operator := *c.Members[1], f.OperatorOf(*c.Members[1])
	renewal := func(name, expect string, change func(m *spec.Member)) vector {
		r := f.Renew(height, 1)[0]
		own := f.NodeKeysOf(r.Member)
		change(&r.Member)
		if known := f.NodeKeysOf(r.Member); known != nil {
			own = known
		}
		signer := f.OperatorOf(r.Member)
		if signer == nil {
			signer = operator
		}
		f.reprove(f.Hash(), &r.Member, own, signer)
		c.SignRenewal(&r, operator)
		return renewals(name, expect, r)
	}
	keysOf := func(other spec.Member) func(m *spec.Member) {
		return func(m *spec.Member) {
			other.Name, other.Version, other.OperatorKey = m.Name, m.Version, m.OperatorKey
			*m = other
		}
	}
	newOperator := func() spec.Hex { return spec.Hex(f.NewOperator().Public().(ed25519.PublicKey)) }
	signed := func(name string, change func(r *spec.Renewal)) vector {
		r := f.Renew(height, 1)[0]
		change(&r)
		return renewals(name, invalid, r)
	}
	motion := func(name, expect string, change func(m *spec.Motion)) vector {
		m := f.Move(nil, []string{"bob"})
		change(m)
		return changes(name, expect, spec.Changes{Motion: f.Approve(m)})
	}
	approvals := func(name string, change func(m *spec.Motion)) vector {
		m := f.Move(nil, []string{"bob"})
		change(m)
		return changes(name, invalid, spec.Changes{Motion: m})
	}
	without := func(m *spec.Motion, member spec.Member) {
		m.Approvals = slices.DeleteFunc(m.Approvals, func(a spec.Approval) bool { return bytes.Equal(a.OperatorKey, member.OperatorKey) })
	}
	takeBack := func(operator ed25519.PrivateKey) func(m *spec.Motion) {
		return func(m *spec.Motion) {
			m.Remove = []string{seat.Name}
			m.Add = []spec.Member{f.NodeKeysOf(seat).Seat(f.Hash(), seat.Name, spec.KeyVersion{}, operator, chaintest.Random(1))}
		}
	}
	growth := f.Move(nil, []string{"bob"})
	twice := f.Renew(height, 1)[0]
	twice.Member = f.NodeKeysOf(growth.Add[0]).Seat(f.Hash(), seat.Name, twice.Member.Version, operator, chaintest.Random(1))
	c.SignRenewal(&twice, operator)
	good, one := spec.Changes{Renewals: f.Renew(height, 1)}.Bytes(), spec.Changes{Motion: growth}.Bytes()
	one = one[2 : len(one)-2]
	raw := func(name string, data []byte) vector {
		v := f.binary(name, malformed, data).knowing(3)
		v.Height = height
		return v
	}
	return []vector{
		renewal("new node keys", valid, func(*spec.Member) {}),
		renewal("a new operator key", valid, func(m *spec.Member) { keysOf(seat)(m); m.OperatorKey = newOperator() }),
		renewal("both, at the highest level", valid, func(m *spec.Member) { m.OperatorKey, m.Version.Level = newOperator(), 3 }),
		renewals("a second renewal in a term", valid, f.Renew(height, 0)...),
		motion("a member joins", valid, func(*spec.Motion) {}),
		motion("a member leaves", valid, func(m *spec.Motion) { m.Add, m.Remove = nil, []string{"alice"} }),
		motion("a seat is taken back, with its node keys", valid, takeBack(f.NewOperator())),
		motion("the timing changes", valid, func(m *spec.Motion) { m.Add, m.LookaheadMS, m.TimeoutMS = nil, 8001, 900 }),
		motion("the last round is the block's first", valid, func(m *spec.Motion) { m.LastRound = 21 }),
		changes("a motion and a renewal", valid, spec.Changes{Motion: growth, Renewals: f.Renew(height, 2)}),

		raw("cut short", good[:len(good)-1]),
		raw("a byte too many", append(bytes.Clone(good), 0)),
		raw("two empty lists", make([]byte, 4)),
		raw("two motions", slices.Concat([]byte{0, 2}, one, one, []byte{0, 0})),

		renewals("a renewal replayed", invalid, c.Changes().Renewals...),
		at(9, "a renewal that has expired", invalid, spec.Changes{Renewals: f.Renew(height, 1)}),
		renewals("a renewal for the next term", invalid, f.Renew(9, 1)...),
		renewal("a fifth level", invalid, func(m *spec.Member) { m.Version.Level = 4 }),
		renewal("a renewal that changes no key", invalid, keysOf(seat)),
		renewal("a renewal of one who has left", invalid, func(m *spec.Member) { m.Name = "zoe" }),
		renewal("the seat's own retired keys", invalid, keysOf(f.Members[1])),
		renewal("another member's node keys", invalid, keysOf(*c.Members[2])),
		renewal("another member's operator key", invalid, func(m *spec.Member) { m.OperatorKey = c.Members[2].OperatorKey }),
		renewal("a key of one who has left", invalid, func(m *spec.Member) { m.LinkKey = f.Members[0].DealingKey }),
		renewal("only some node keys are new", invalid, func(m *spec.Member) { m.LinkKey = seat.LinkKey }),
		renewal("rogue encryption key", invalid, func(m *spec.Member) { m.EncryptionKey, m.EncryptionKeyG2 = g1(curve.Gen1), g2(curve.Gen2) }),
		renewal("rogue certificate key", invalid, func(m *spec.Member) { m.CertificateKey = g2(curve.Gen2) }),
		renewal("halves of the encryption key differ", invalid, func(m *spec.Member) { m.EncryptionKeyG2 = g2(curve.Gen2) }),
		renewal("a link key that somebody else is about to use", invalid, func(m *spec.Member) { m.LinkKey = growth.Add[0].LinkKey }),
		signed("signed by a node key", func(r *spec.Renewal) { c.SignRenewal(r, f.NodeKeysOf(seat).Link) }),
		signed("signed by another operator", func(r *spec.Renewal) { c.SignRenewal(r, f.OperatorOf(*c.Members[2])) }),
		signed("planned before the seat's last renewal", func(r *spec.Renewal) { f.Committee(0).SignRenewal(r, operator) }),
		signed("signed for another chain", func(r *spec.Renewal) { r.Chain = n4().Hash(); c.SignRenewal(r, operator) }),
		signed("proofs made for a genesis", func(r *spec.Renewal) {
			f.reprove(spec.Hash{}, &r.Member, f.NodeKeysOf(r.Member), operator)
			c.SignRenewal(r, operator)
		}),
		signed("proofs made for another version", func(r *spec.Renewal) { r.Member.Version.Level++; c.SignRenewal(r, operator) }),
		renewals("a seat renewed twice", invalid, f.Renew(height, 1, 1)...),
		renewals("too many renewals at once", invalid, f.Renew(height, 1, 2)...),

		changes("a motion replayed", invalid, spec.Changes{Motion: c.Changes().Motion}),
		motion("a motion out of turn", invalid, func(m *spec.Motion) { m.Number++ }),
		motion("a motion that has expired", invalid, func(m *spec.Motion) { m.LastRound = 20 }),
		motion("a motion for another chain", invalid, func(m *spec.Motion) { m.Chain = n4().Hash() }),
		motion("a motion that changes nothing", invalid, func(m *spec.Motion) { m.Add = nil }),
		motion("a lookahead of one block", invalid, func(m *spec.Motion) { m.LookaheadMS = 8000 }),
		motion("a lookahead of 128 blocks", invalid, func(m *spec.Motion) { m.LookaheadMS = 128 * 8000 }),
		motion("a timeout of over a year", invalid, func(m *spec.Motion) { m.TimeoutMS = 31622400001 }),
		motion("three members remain", invalid, func(m *spec.Motion) { m.Add, m.Remove = nil, []string{"alice", "member-001", "member-003"} }),
		motion("a stranger is removed", invalid, func(m *spec.Motion) { m.Remove = []string{"zoe"} }),
		motion("names to remove out of order", invalid, func(m *spec.Motion) { m.Remove = []string{"member-001", "alice"} }),
		motion("a member is added again", invalid, func(m *spec.Motion) { m.Add = f.Move(nil, []string{"alice"}).Add }),
		motion("too many newcomers at once", invalid, func(m *spec.Motion) { m.Add = f.Move(nil, []string{"b", "c", "d"}).Add }),
		motion("a seat is taken back, with its operator key", invalid, takeBack(operator)),
		motion("a newcomer's keys are of a later term", invalid, func(m *spec.Motion) {
			m.Add[0] = f.NewSeat("bob", spec.KeyVersion{Term: 2}, f.NewOperator())
		}),
		motion("a newcomer's rogue key", invalid, func(m *spec.Motion) {
			own := f.NodeKeysOf(m.Add[0])
			m.Add[0].CertificateKey = g2(curve.Gen2)
			f.reprove(f.Hash(), &m.Add[0], own, f.OperatorOf(m.Add[0]))
		}),
		approvals("one approval too few", func(m *spec.Motion) { without(m, seat) }),
		approvals("the newcomer has not approved", func(m *spec.Motion) { without(m, m.Add[0]) }),
		approvals("one who has left makes up the quorum", func(m *spec.Motion) { without(m, seat); m.Approve(f.OperatorOf(f.Members[0])) }),
		approvals("an approval twice", func(m *spec.Motion) { m.Approvals = slices.Insert(m.Approvals, 0, m.Approvals[0]) }),
		approvals("changed after it was approved", func(m *spec.Motion) { m.TimeoutMS = 1 }),
		changes("one who is removed renews", invalid, spec.Changes{Motion: f.Move([]string{seat.Name}, nil), Renewals: f.Renew(height, 1)}),
		changes("a newcomer and a renewal share keys", invalid, spec.Changes{Motion: growth, Renewals: []spec.Renewal{twice}}),
	}
}
