package byzantine

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/postmark"
	"tallyglass.example/tallyglass/internal/spec"
)

// CrookSigned is the deed of a colluder whose crook has had a sound slip signed, which shows that its other slips were heard.
const CrookSigned = "crook-signed"

// wrongSlipSignatures answers every sponsor at once, and wrongly. A traitor's node sponsors nothing, and keeps mirrors waiting.
func wrongSlipSignatures(t *traitor) {
	wrong := curve.HashToG1("wrong", nil)
	onHear(t, func(from int, m *wire.WantSignatures) {
		reply := new(wire.SlipSignatures)
		for data := range slices.Chunk(m.Slips, spec.SignedSlipSize) {
			slip := must(spec.ParseSignedSlip(data))
			reply.Signatures = append(reply.Signatures, wire.SlipSignature{Slip: slip.Hash(t.chain.Hash()), Signature: wrong.Bytes()})
		}
		t.net.Send(reply, from)
	})
}

func (t *traitor) newSlip(key ed25519.PrivateKey, round, first uint64) spec.SignedSlip {
	slip := spec.Slip{Organiser: [32]byte(key[ed25519.SeedSize:]), Round: round, First: first, Count: 10, Root: spec.Hash(t.noise(32))}
	return slip.Sign(t.chain.Hash(), key)
}

// crookedSlips sponsors a new crook in each round. After one sound slip, it tries each that an honest member must refuse.
func crookedSlips(t *traitor) {
	var sound spec.Hash
	forbidden := map[spec.Hash]string{}
	onHear(t, func(from int, m *wire.SlipSignatures) {
		for _, s := range m.Signatures {
			if s.Slip == sound {
				t.deeds.note(CrookSigned)
			} else if why, ok := forbidden[s.Slip]; ok {
				t.expose(from, "signed a slip "+why)
			}
		}
	})
	t.beforeEachRound(func(round uint64) {
		key := ed25519.NewKeyFromSeed(t.noise(ed25519.SeedSize))
		first := t.newSlip(key, round+3, 100)
		forged := t.newSlip(key, round+5, 200)
		forged.Root[0]++
		want := &wire.WantSignatures{Listed: true, Slips: first.Bytes()}
		for why, slip := range map[string]spec.SignedSlip{
			"whose round was out":             t.newSlip(key, round-1, 0),
			"whose round was within a period": t.newSlip(key, round+1, 40),
			"for a round that its key had":    t.newSlip(key, round+3, 110),
			"with numbers that were used":     t.newSlip(key, round+4, 109),
			"with numbers that fall":          t.newSlip(key, round+4, 0),
			"that was forged":                 forged,
		} {
			forbidden[slip.Hash(t.chain.Hash())], want.Slips = why, append(want.Slips, slip.Bytes()...)
		}
		sound = first.Hash(t.chain.Hash())
		t.after(t.Period()/4, func() { t.net.Send(want, t.honest...) })
	})
}

// floodSlips brings as many slips as 120 members allow a sponsor, and as many again. It calls them all listed, and sends them as offices cut.
func floodSlips(t *traitor) {
	most, _ := postmark.Quotas(max(120, t.chain.Size()))
	t.beforeEachRound(func(round uint64) {
		for range 2 {
			want := &wire.WantSignatures{Listed: true}
			for range most.All {
				want.Slips = append(want.Slips, t.newSlip(ed25519.NewKeyFromSeed(t.noise(ed25519.SeedSize)), round+6, 0).Bytes()...)
			}
			t.after(time.Until(t.Due(round))+t.Period()/2, func() { t.net.Send(want, t.honest...) })
		}
	})
}
