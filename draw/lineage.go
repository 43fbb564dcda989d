package draw

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// lineageOf returns the brief handovers that a verified round and its stamp, if any, need, in hexadecimal.
// A stamp ends in the block after its claim's, so it may need a later committee than the round does.
func lineageOf(chain *beacon.Chain, round *beacon.Round, stamp *beacon.Stamp) (handovers []string) {
	epoch := chain.EpochOf(round.Number)
	if stamp != nil {
		epoch = max(epoch, stamp.Epoch)
	}
	known, _ := spec.ParseLineage(chain.Lineage()) // the chain has just written it
	for _, h := range known.Handovers {
		if h.Header.Epoch <= epoch {
			handovers = append(handovers, hex.EncodeToString(h.Brief().Bytes()))
		}
	}
	return handovers
}

// verifyByLineage checks a receipt's round and stamp by the receipt's own lineage, which must hold nothing else.
func (doc *receiptJSON) verifyByLineage(chain *beacon.Chain) (round *beacon.Round, stamp *beacon.Stamp, err error) {
	if (doc.Stamp == nil) != (doc.Plan.Registration == nil) {
		return nil, nil, errStampOrNone
	}
	lineage, _ := json.Marshal(map[string]any{"handovers": append([]string{}, doc.Lineage...), "total": 0}) // of strings
	err = chain.VerifyLineage(lineage)
	if err == nil {
		round, err = chain.VerifyRound(doc.Round)
	}
	if err == nil && doc.Stamp != nil {
		stamp, err = chain.VerifyStamp(doc.Plan.ID(), doc.Stamp)
	}
	switch {
	case errors.Is(err, beacon.ErrUnknownCommittee) || errors.Is(err, beacon.ErrConflict):
		return nil, nil, invalid("lineage", fmt.Errorf("it does not lead to the committee that it must (%v)", err))
	case err != nil:
		return nil, nil, err
	case !slices.Equal(doc.Lineage, lineageOf(chain, round, stamp)):
		return nil, nil, invalid("lineage", errors.New("it does not hold just the handovers that the receipt needs"))
	}
	return round, stamp, nil
}
