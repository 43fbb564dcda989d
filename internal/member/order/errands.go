package order

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// errandPeers is how many are asked at once to carry an intent.
const errandPeers = 2

// errands bring an intent to the members that its owner cannot reach. With f down it needs every other
// as a witness, so one broken link would otherwise stop agreement. One carrier in between is
// enough: wherever a block can be made, its maker has links to a quorum.
//
// The carrier is not trusted. The witness checks the owner's signature, and the owner the witness's.
//
// Each errand becomes a message to many, for which they charge the carrier. So it runs
// one a hop, in the order in which they were asked for, however many colluders ask.
type errands struct {
	waiting []errand // at most one for each member
	ran     delay.Pacer
	awaited map[witnessing]bool // each lets one testimony through
}

type errand struct {
	owner int
	*wire.Errand
}

type witnessing struct{ owner, witness int }

// TestimonyDigest returns what a member signs once it has witnessed an intent that another carried to it.
func TestimonyDigest(c *spec.Committee, height uint64, owner int) []byte {
	chain, committee := c.Chain().Hash(), c.ID()
	numbers := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, height), uint16(owner))
	sum := curve.Hash("testimony", chain[:], committee[:], numbers)
	return sum[:]
}

// isSignedBy reports whether a number is another member's, and that member has signed a digest.
func (s *Service) isSignedBy(other uint16, digest []byte, signature [64]byte) bool {
	return int(other) < s.Committee.Size() && int(other) != s.Self &&
		ed25519.Verify(ed25519.PublicKey(s.Committee.Members[other].ConsensusKey), digest, signature[:])
}

// askCarriers picks among the witnesses, since colluders that keep this member waiting are not among those.
func (h *height) askCarriers(signature [64]byte) {
	isWitness := func(member int) bool { return h.intents.witnesses[member] }
	silent := h.memberBits(func(member int) bool { return member != h.Self && !isWitness(member) })
	carriers := slices.DeleteFunc(h.somePeers(h.Committee.Size()), func(member int) bool { return !isWitness(member) })
	request := &wire.Errand{Height: h.number, Signature: signature, To: silent, Mark: h.intents.mark}
	h.Net.Send(request, carriers[:min(errandPeers, len(carriers))]...)
}

func (h *height) receiveErrand(from int, m *wire.Errand) {
	waits := slices.ContainsFunc(h.errands.waiting, func(e errand) bool { return e.owner == from })
	if m.Height == h.number && len(m.To) == h.bitsSize() && !waits {
		h.errands.waiting = append(h.errands.waiting, errand{from, m})
	}
}

func (h *height) runErrand() {
	if len(h.errands.waiting) == 0 || !h.errands.ran.Ready(time.Now(), h.schedule.Hop()) {
		return
	}
	e := h.errands.waiting[0]
	h.errands.waiting = h.errands.waiting[1:]
	to := slices.DeleteFunc(h.Net.Peers(), func(member int) bool { return !hasBit(e.To, member) })
	for _, witness := range to {
		h.errands.awaited[witnessing{e.owner, witness}] = true
	}
	h.Net.Send(&wire.CarriedIntent{Height: h.number, Owner: uint16(e.owner), Signature: e.Signature, Mark: e.Mark}, to...)
}

// receiveCarriedIntent checks the signature, or a colluder could keep a member from ever being cleared.
func (h *height) receiveCarriedIntent(carrier int, m *wire.CarriedIntent) {
	if m.Height == h.number && h.isSignedBy(m.Owner, marked(IntentDigest(h.Committee, h.number), m.Mark), m.Signature) {
		h.hearIntent(heardIntent{signstate.Intent{Member: m.Owner, Signature: m.Signature, Mark: m.Mark}, carrier})
	}
}

// testify answers a carried intent that is in the record.
func (h *height) testify(in heardIntent) {
	t := &wire.Testimony{Height: h.number, Owner: in.Member, Witness: uint16(h.Self), Mark: in.Mark}
	t.Signature = [64]byte(ed25519.Sign(h.Key, marked(TestimonyDigest(h.Committee, h.number, int(in.Member)), in.Mark)))
	h.Net.Send(t, in.from)
}

// receiveTestimony counts one for this member, and passes on one that an errand has asked for.
func (h *height) receiveTestimony(from int, m *wire.Testimony) {
	asked := witnessing{int(m.Owner), from}
	switch {
	case m.Height != h.number:
	case int(m.Owner) == h.Self:
		if h.isSignedBy(m.Witness, marked(TestimonyDigest(h.Committee, h.number, h.Self), h.intents.mark), m.Signature) {
			h.intents.witnesses[int(m.Witness)] = true
		}
	case h.errands.awaited[asked]:
		delete(h.errands.awaited, asked)
		h.Net.Send(m, asked.owner)
	}
}
