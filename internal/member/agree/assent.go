package agree

import (
	"encoding/binary"
	"fmt"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// A value may end in a switch: a protocol's number, and the sum of q members' assents to it. Deciding the
// value puts that protocol in force from the next height. No header hashes a switch, so readers never meet one.
// And a value is as good without it, so members that withhold their assents hold up no block.

// AssentTag is the domain of assents.
const AssentTag = "assent"

// Upgrades say when the protocol is to change, and remember that it has.
type Upgrades interface {
	// Assent returns the protocol to which this member would now switch, or 0.
	Assent() version.Protocol
	// Decided must make a switch durable.
	Decided(version.Switch) error
}

// Assented returns what a member signs to let the value of one height switch to a protocol. Were the height
// left out, colluders could keep the assents until some honest member had gone back to an older release.
func Assented(c *spec.Committee, height uint64, protocol version.Protocol) []byte {
	chain, committee := c.Chain().Hash(), c.ID()
	sum := curve.Hash("assent", chain[:], committee[:], binary.BigEndian.AppendUint64(nil, height), []byte{byte(protocol)})
	return sum[:]
}

func (h *height) assent() (a wire.Assent) {
	a.Protocol = h.Upgrades.Assent()
	if a.Protocol != 0 {
		signature := h.Keys.Certificate.Sign(AssentTag, Assented(h.Committee, h.number, a.Protocol))
		a.Signature = signature.Bytes()
	}
	return a
}

// assents are those that a maker has been offered for the protocol to which it assents itself.
type assents struct {
	protocol   version.Protocol
	signatures *multisig.Collector
}

func (h *height) collectAssents() {
	if own := h.assent(); own.Protocol != 0 {
		h.assents = assents{own.Protocol, h.signers.NewCollector(AssentTag, Assented(h.Committee, h.number, own.Protocol))}
		h.assents.add(h.Self, own)
	}
}

func (a assents) add(from int, assent wire.Assent) {
	if a.protocol != 0 && assent.Protocol == a.protocol {
		a.signatures.Add(from, assent.Signature[:])
	}
}

// sum returns a switch, or nil if too few have assented.
func (a assents) sum() []byte {
	if a.protocol == 0 {
		return nil
	}
	if sum := a.signatures.Sum(); sum != nil {
		return append([]byte{byte(a.protocol)}, sum...)
	}
	return nil
}

func checkSwitch(c *spec.Committee, keys multisig.Keys, height uint64, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	if err := keys.Verify(AssentTag, Assented(c, height, version.Protocol(encoded[0])), encoded[1:]); err != nil {
		return fmt.Errorf("the switch: %w", err)
	}
	return nil
}

// saveSwitch comes before the headers are signed. A certificate then proves that q − f honest
// members know of the switch, and those are enough to teach it to any that only fetch the block.
func (h *height) saveSwitch() error {
	encoded := h.value.encodedSwitch(h.signers)
	if len(encoded) == 0 {
		return nil
	}
	return h.Upgrades.Decided(version.Switch{Protocol: version.Protocol(encoded[0]), From: h.number + 1})
}
