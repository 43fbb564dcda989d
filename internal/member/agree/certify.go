package agree

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// One member that gets every signature is enough, since the others can fetch the certified block from it.
const resendSignaturesEvery = 3 * time.Second

// certifying is a decided block that is on the disk, and whose headers are signed.
type certifying struct {
	block      *Block
	epochs     []spec.Epoch          // each gains its certificate
	collectors []*multisig.Collector // by epoch
	own        *wire.Signatures
	resend     delay.Pacer
}

func (m *Machine) signaturesSize() int { return m.Committee.EpochsPerBlock * curve.G1Size }

func (h *height) certify() error {
	if h.isOverruled() {
		return nil
	}
	if h.certifying == nil && h.decided {
		if err := h.signHeaders(); err != nil {
			return err
		}
	}
	c := h.certifying
	if c == nil {
		return nil
	}
	if c.resend.Ready(h.now, resendSignaturesEvery) {
		h.Net.Send(c.own, h.Net.Peers()...)
		if h.givenUp { // a member that had signed another block may have moved to this one
			h.collectAnew(c)
		}
	}
	if len(h.signatures) < h.Committee.Quorum() {
		return nil
	}
	for i := range c.epochs {
		if c.epochs[i].Certificate != nil {
			continue
		}
		for member, signatures := range h.signatures {
			c.collectors[i].Add(member, signatures[i*curve.G1Size:][:curve.G1Size])
		}
		c.epochs[i].Certificate = c.collectors[i].Sum()
		if c.epochs[i].Certificate == nil {
			return nil
		}
	}
	// Thieves of a retired quorum's keys can hold a whole agreement with a member that has slept.
	signers := h.Committee.SigningKeys().Signers(c.epochs[len(c.epochs)-1].Certificate)
	if !h.MayTake(c.epochs[0], signers) || h.isOverruled() {
		return nil
	}
	return h.finish(c)
}

// isOverruled reports whether the lineage leaves no room for the value's block. It may show another at this height, as
// when a member returns with its handover just after a resume. Or the committee hands over at a later height. Its keys
// may then have been stolen since, so this block must be fetched, and proved by the one after it.
func (h *height) isOverruled() bool {
	next := h.Committee.Chain().Committee(h.Committee.Number + 1)
	if next == nil || next.Handover().Header.Hash() == h.value.Header() {
		return false
	}
	header, _ := spec.ParseHeader(h.value) // the value has passed CheckValue
	return !h.redoesHandover() || header.NextCommittee != next.ID()
}

// signHeaders signs only a block that it has just read from the disk, so that a
// certificate proves that q − f honest disks hold what opens its rounds.
func (h *height) signHeaders() error {
	header := h.value.Header()
	if h.saved[header] == nil {
		return nil
	}
	saved, err := h.Heights.Get(h.number, blockName(header))
	if err != nil {
		return err
	}
	block, err := ParseBlock(h.Committee, h.number, saved)
	if err != nil {
		delete(h.saved, header) // it is damaged, and will be fetched
		h.fetch = nil
		return nil
	}
	if err := h.saveSwitch(); err != nil {
		return err
	}
	c := &certifying{block: block, epochs: slices.Clone(h.saved[header]), own: &wire.Signatures{Height: h.number}}
	for _, e := range c.epochs {
		signature := h.Keys.Certificate.Sign(spec.CertificateTag, e.Header.Bytes())
		c.own.Signatures = curve.AppendG1(c.own.Signatures, signature)
	}
	h.collectAnew(c)
	h.certifying, h.signatures[h.Self] = c, c.own.Signatures
	return nil
}

// collectAnew gives each member's signatures one more try.
func (h *height) collectAnew(c *certifying) {
	c.collectors = nil
	for _, e := range c.epochs {
		c.collectors = append(c.collectors, h.signers.NewCollector(spec.CertificateTag, e.Header.Bytes()))
	}
}

// handOver stores the handover, if the block names a new committee. It must come before the tip,
// since only the block says who that committee is, and the block's file goes when the height is left.
func (h *height) handOver(c *certifying) error {
	e := c.epochs[len(c.epochs)-1]
	if e.Header.NextCommittee == e.Header.Committee {
		return nil
	}
	successor, err := h.tip.successor(h.Committee, c.block)
	if err != nil {
		return err
	}
	return h.History.PutHandovers(successor.NewHandover(e.Header, e.Certificate))
}

// finish makes the certified block the tip, and so seals the old one.
func (h *height) finish(c *certifying) error {
	var shares []*spec.EncryptedShares
	for i, set := range c.block.Sets {
		shares = append(shares, &spec.EncryptedShares{Epoch: h.epoch(i), Commitments: set.Commitments, Encrypted: set.Shares})
	}
	if err := h.History.PutContents(h.number, h.tip.record(c.block), shares...); err != nil {
		return fmt.Errorf("storing height %d: %w", h.number, err)
	}
	if err := h.handOver(c); err != nil {
		return fmt.Errorf("handing over at height %d: %w", h.number, err)
	}
	seals := h.tip.seals(c.block.Certificates, c.epochs[0])
	if err := h.History.PutTipWithNotice(c.epochs, c.block.notice(), seals...); err != nil {
		return fmt.Errorf("sealing at height %d: %w", h.number, err)
	}
	h.enter(c.epochs, bytes.Clone(c.block.notice()))
	return nil
}
