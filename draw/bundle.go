package draw

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Bundle is the beacon's side of the receipts of one series or batch: the genesis, the stamp and the rounds.
// They all share it, and need it only to be checked with no mirror. That of postmarked tickets has no stamp.
type Bundle struct {
	chain  *beacon.Chain
	parts  *Parts // nil if it has no stamp
	rounds map[uint64]*beacon.Round
}

type bundleJSON struct {
	Info    json.RawMessage   `json:"info"`
	Lineage []string          `json:"lineage,omitempty"`
	Stamp   spec.Hex          `json:"stamp,omitempty"`
	Rounds  []json.RawMessage `json:"rounds"`
}

// Bundle returns the file for the receipts that have these verified rounds, of which there is at least one.
func (p *Parts) Bundle(rounds []*beacon.Round) []byte {
	last := slices.MaxFunc(rounds, func(a, b *beacon.Round) int { return cmp.Compare(a.Number, b.Number) })
	doc := bundleJSON{Info: p.chain.Info(), Lineage: lineageOf(p.chain, last, p.stamp)}
	if p.stamp != nil {
		doc.Stamp = p.stamp.Bytes()
	}
	for _, round := range rounds {
		doc.Rounds = append(doc.Rounds, round.JSON())
	}
	return jsonLine(doc)
}

// VerifyBundle checks the bundle of a code's series or batch, against the hash of a chain that the caller trusts.
func VerifyBundle(data []byte, trusted beacon.Hash, code Code) (*Bundle, error) {
	var doc bundleJSON
	if err := cmp.Or(code.CheckChain(trusted), parse("bundle", data, &doc)); err != nil {
		return nil, err
	}
	chain, err := beacon.VerifyInfo(trusted, doc.Info)
	if err != nil {
		return nil, err
	}
	err = chain.VerifyLineage(jsonLine(map[string]any{"handovers": append([]string{}, doc.Lineage...), "total": 0}))
	if err != nil {
		return nil, err
	}
	b := &Bundle{chain: chain, rounds: map[uint64]*beacon.Round{}}
	if !code.Postmarked() || doc.Stamp != nil {
		b.parts, err = verifyParts(chain, code.ID(), doc.Stamp)
	}
	if err != nil {
		return nil, err
	} else if b.parts != nil && b.parts.claim == nil {
		return nil, invalid("bundle", errors.New("its stamp has no claim"))
	}
	for _, data := range doc.Rounds {
		round, err := chain.VerifyRound(data)
		if err != nil {
			return nil, err
		}
		b.rounds[round.Number] = round
	}
	return b, nil
}

// Answer is [Parts.Answer] with the ticket's round, which the bundle must have.
func (b *Bundle) Answer(q Query) (_ *Answer, err error) {
	parts := b.parts
	if parts == nil {
		parts, err = ReadSlip(b.chain, q.Ticket)
	}
	if err != nil {
		return nil, err
	}
	number := parts.RoundOf(q.Code)
	if number != 0 && b.rounds[number] == nil {
		return nil, invalid("bundle", fmt.Errorf("it lacks round %d", number))
	}
	return parts.Answer(q, b.rounds[number])
}

// Chain returns the bundle's chain, with its lineage.
func (b *Bundle) Chain() *beacon.Chain { return b.chain }

// Round returns one of the bundle's rounds, or nil if it lacks that one.
func (b *Bundle) Round(number uint64) *beacon.Round { return b.rounds[number] }
