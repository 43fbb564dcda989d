package spec

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
)

// This file checks many certificates in one equation, at a third of the cost. It gives no verdict. Those that pass
// are remembered, and each is then checked as ever, so a false one is refused by itself and with its own error.

// MostTogether is how many certificates can be prepared at once.
const MostTogether = 256

// passed remembers recent good certificates, each by its hash with its header. It needs the chain's lock.
type passed struct{ newer, older map[Hash]bool }

func (p *passed) has(pair Hash) bool { return p.newer[pair] || p.older[pair] }

func (p *passed) add(pair Hash) {
	if p.newer == nil || len(p.newer) == 2*MostTogether {
		p.newer, p.older = map[Hash]bool{}, p.newer
	}
	p.newer[pair] = true
}

// A signedHeader is a certificate with the committee that its header names.
type signedHeader struct {
	by          *Committee
	header      Header
	certificate Certificate
}

// PrepareCertificates does the costly part of [Chain.CheckCertificate] for some epochs. It changes no verdict.
func (c *Chain) PrepareCertificates(epochs []Epoch) {
	var all []signedHeader
	for _, e := range epochs {
		if by, err := c.CommitteeOf(e.Header); err == nil {
			all = append(all, signedHeader{by, e.Header, e.Certificate})
		}
	}
	c.prepare(all)
}

// prepare gives each core an equation of its own, unless that would be too short to pay for itself.
func (c *Chain) prepare(all []signedHeader) {
	const fewest = 8
	var parts sync.WaitGroup
	for part := range slices.Chunk(all, max(fewest, len(all)/runtime.GOMAXPROCS(0)+1)) {
		parts.Go(func() {
			if !allSigned(part) {
				return
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			for _, s := range part {
				c.certified.add(s.certificate.Pin(s.header.Hash()))
			}
		})
	}
	parts.Wait()
}

func allSigned(all []signedHeader) bool {
	var batch multisig.Batch
	for _, s := range all {
		signers := multisig.Keys{Members: make([]curve.G2, s.by.Size()), Quorum: s.by.Quorum()}
		for member, k := range s.by.keys {
			points, err := k.decode() // the handover that brings it may not have passed yet
			if err != nil {
				return false
			}
			signers.Members[member] = points.signer
		}
		if !batch.Add(signers, CertificateTag, s.header.Bytes(), s.certificate) {
			return false
		}
	}
	return batch.AllSigned()
}

// ExtendBy is [Chain.Extend] for each handover in turn. Its batches double,
// so that a false handover wastes no more work than the true ones before it have taken.
func (c *Chain) ExtendBy(l *Lineage) error {
	for rest, size := l.Handovers, 1; len(rest) > 0; size = min(2*size, MostTogether) {
		taken, err := c.extendTogether(rest[:min(size, len(rest))])
		if err != nil {
			return c.naming(rest[taken], err)
		}
		rest = rest[taken:]
	}
	return nil
}

// naming adds a refused handover's number to its error, if the committee that it is from is known.
func (c *Chain) naming(h *Handover, err error) error {
	if from := c.withID(h.Header.Committee, c.Newest()); from != nil {
		return fmt.Errorf("handover %d: %w", from.Number+1, err)
	}
	return err
}

// extendTogether takes one or more handovers, as far as each follows from the one before by its hashes.
func (c *Chain) extendTogether(handovers []*Handover) (taken int, err error) {
	var signed []signedHeader
	var successors []*Committee
	from := c.withID(handovers[0].Header.Committee, c.Newest())
	for _, h := range handovers {
		if from == nil || h.Header.Committee != from.id {
			break
		}
		next, err := from.successorBy(h)
		if err != nil {
			break
		}
		signed, successors = append(signed, signedHeader{from, h.Header, h.Certificate}), append(successors, next)
		from = next
		if known := c.Committee(next.Number); known != nil && known.id == next.id && (known.Detailed() || !next.Detailed()) {
			from = known
		}
	}
	if len(signed) < 2 {
		if err := c.Extend(handovers[0]); err != nil {
			return 0, err
		}
		return 1, nil
	}
	c.prepare(signed)
	for i, s := range signed {
		if err := s.by.CheckCertificate(s.header, s.certificate); err != nil {
			return i, err
		} else if err := successors[i].decodeNewKeys(); err != nil {
			return i, err
		} else if err := c.Add(successors[i]); err != nil {
			return i, err
		}
	}
	return len(signed), nil
}
