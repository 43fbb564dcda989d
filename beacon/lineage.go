package beacon

import "tallyglass.example/tallyglass/internal/spec"

// A Committee is the members, with their keys, who made a run of rounds.
type Committee struct {
	Hash       Hash // it covers all earlier committees too
	FirstRound uint64
	// Members are their names, by number. They are nil until the chain
	// has been given the lineage with its changes, up to this committee.
	Members []string
}

// Committees returns those that the chain knows, oldest first. The first is that of the genesis.
func (c *Chain) Committees() (committees []Committee) {
	for _, known := range c.spec.Committees() {
		committee := Committee{Hash: Hash(known.ID()), FirstRound: known.FirstRound(known.Since)}
		for _, m := range known.Members {
			committee.Members = append(committee.Members, m.Name)
		}
		committees = append(committees, committee)
	}
	return committees
}

// Signers returns the names of the members who signed the proof of a round that this chain has verified.
// Until the chain has the lineage with its changes, it knows only numbers, and gives "#2.7" for seat 7 of committee 2.
func (c *Chain) Signers(r *Round) []string {
	committee, err := c.spec.CommitteeOf(r.proof.Header)
	if err != nil {
		return nil
	}
	return committee.SignerNames(r.proof.Certificate)
}

// NewestCommittee returns the hash of the last of [Chain.Committees].
func (c *Chain) NewestCommittee() Hash { return Hash(c.spec.Newest().ID()) }

// HandoverAfter returns the first round of the committee that follows a round's own, if the chain knows one.
func (c *Chain) HandoverAfter(round uint64) (firstRound uint64, known bool) {
	next := c.spec.Committee(c.spec.CommitteeOfRound(round).Number + 1)
	if next == nil {
		return 0, false
	}
	return next.FirstRound(next.Since), true
}

// VerifyLineage checks the body of /v1/lineage, and adds its committees to the chain. Ask for it
// from the number of committees that the chain knows, until that number stops growing. Transcripts
// and shares need it with changes=true. Handovers that are known already do no harm.
func (c *Chain) VerifyLineage(data []byte) error {
	_, err := c.spec.VerifyLineage(data)
	return err
}

// RecallLineage is [Chain.VerifyLineage] by hashes alone, in a thirtieth of the time. It checks no certificate, so give
// it only what [Chain.Lineage] returned, and what nobody else can have changed since. The client's WithCache does that.
func (c *Chain) RecallLineage(data []byte) error {
	l, err := spec.ParseLineage(data)
	for i := 0; err == nil && i < len(l.Handovers); i++ {
		err = c.spec.Recall(l.Handovers[i])
	}
	return err
}

// LineageSize returns how many bytes the handovers from one number through another
// have without their changes. It is 0 unless the chain knows them all.
func (c *Chain) LineageSize(first, last uint64) (size int) {
	for number := max(1, first); number <= last && c.spec.Committee(last) != nil; number++ {
		size += len(c.spec.Committee(number).Handover().Brief().Bytes())
	}
	return size
}

// Lineage returns all the handovers that the chain knows, for [Chain.VerifyLineage]. Save it with
// [Chain.Info], to check rounds offline, or to start again without forgetting who has retired.
func (c *Chain) Lineage() []byte {
	handovers := c.spec.Handovers(1)
	return (&spec.Lineage{Handovers: handovers, Total: uint64(len(handovers))}).JSON()
}
