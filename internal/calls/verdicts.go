package calls

// These calls check a draw, for whoever had its ID or its plan's hash beforehand.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
)

// mostShown bounds a look-up, since anybody can register a shuffle of a hundred million.
const mostShown = 1000

func (s *Server) lookUp(ctx context.Context, id beacon.DrawID) (*draw.Claim, *beacon.Stamp, error) {
	stamp, err := s.client.Stamp(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	claim, err := draw.ReadStamp(s.client.Chain(), stamp)
	return claim, stamp, err
}

type lookUpRequest struct {
	Draw string `json:"draw"`
}

func (s *Server) findDraw(ctx context.Context, r lookUpRequest) (any, error) {
	id, err := ParseID(`"draw"`, r.Draw)
	if err != nil {
		return nil, err
	}
	chain := s.client.Chain()
	answer := map[string]any{"draw": id.String(), "closes": id.Closes().Format(beacon.TimeLayout), "status": "registered"}
	claim, stamp, err := s.lookUp(ctx, id)
	switch {
	case errors.Is(err, draw.ErrPending):
		answer["status"], answer["as_of"] = "pending", dueOf(chain, stamp.Through)
		return answer, nil
	case errors.Is(err, draw.ErrVoid):
		answer["status"], answer["why"] = "void", err.Error()
		return answer, nil
	case err != nil:
		return nil, err
	}
	maps.Copy(answer, ClaimValues(chain, claim, stamp))
	answer["stratified"] = claim.Stratified
	announcement, _ := draw.FindAnnouncement(ctx, s.client, stamp) // no result depends on it
	maps.Copy(answer, draw.AgeOf(chain, stamp, announcement).Values())
	round, err := s.client.Get(ctx, stamp.Round)
	if errors.Is(err, client.ErrNotYet) || errors.Is(err, client.ErrOverdue) {
		return answer, nil
	} else if err != nil {
		return nil, err
	}
	answer["status"], answer["outcome"] = "drawn", claim.Outcome(round.Randomness, mostShown)
	return answer, nil
}

// published is what the caller knows from somewhere other than the document.
type published struct {
	Draw     string      `json:"draw"`
	PlanHash beacon.Hash `json:"plan_hash"`
}

func (p published) trust(chain *beacon.Chain) (trust draw.Trust, err error) {
	trust = draw.Trust{Chain: chain.Hash(), Plan: p.PlanHash}
	if p.Draw != "" {
		trust.Draw, err = ParseID(`"draw"`, p.Draw)
	} else if p.PlanHash == (beacon.Hash{}) {
		err = errors.New(`give the ID as "draw", or the "plan_hash", as you had it beforehand; ` +
			"one that is copied from the document proves nothing")
	}
	return trust, err
}

type receiptRequest struct {
	published
	entries
	Receipt json.RawMessage `json:"receipt"`
}

// verified also holds the receipt to the mirrors' round and stamps, which a retired committee's keys cannot forge.
func (s *Server) verified(ctx context.Context, r receiptRequest) (receipt *draw.Receipt, list *draw.List, _ error) {
	chain := s.client.Chain()
	trust, err := r.trust(chain)
	if err != nil {
		return nil, nil, err
	} else if r.Receipt == nil {
		return nil, nil, errors.New(`give the "receipt" from /draw/run`)
	}
	receipt, err = draw.Verify(r.Receipt, trust, func(layout draw.Layout) (_ *draw.List, err error) {
		list, err = r.read(layout)
		return list, err
	})
	if err != nil {
		return nil, nil, err
	}
	round, err := Confirmed(ctx, s.client, receipt.Round.Number)
	if err == nil && round.Randomness != receipt.Round.Randomness {
		err = fmt.Errorf("%w receipt: the mirrors have another value for its round", beacon.ErrInvalid)
	}
	if err == nil && receipt.Stamp != nil {
		err = s.compareStamps(ctx, receipt)
	}
	return receipt, list, err
}

func (s *Server) compareStamps(ctx context.Context, receipt *draw.Receipt) error {
	stated := receipt.Stamp
	_, stamp, err := s.lookUp(ctx, stated.ID)
	if err == nil && (!bytes.Equal(stamp.Claim, stated.Claim) || stamp.Round != stated.Round) {
		err = fmt.Errorf("%w receipt: the mirrors have another plan or round for its ID", beacon.ErrInvalid)
	}
	if err != nil || receipt.Announcement == nil {
		return err
	}
	found, err := draw.FindAnnouncement(ctx, s.client, stamp)
	if err == nil && (found == nil || found.Round != receipt.Announcement.Round) {
		err = fmt.Errorf("%w receipt: the mirrors do not have its announcement", beacon.ErrInvalid)
	}
	return err
}

func verifiedValues(r *draw.Receipt) map[string]any {
	values := ReceiptValues(r)
	maps.Copy(values, r.Age().Values())
	return values
}

func (s *Server) verify(ctx context.Context, r receiptRequest) (any, error) {
	receipt, list, err := s.verified(ctx, r)
	if err != nil {
		return nil, err
	}
	values := verifiedValues(receipt)
	values["valid"], values["list_checked"] = true, list != nil
	return values, nil
}

type withProofs struct {
	Proofs []json.RawMessage `json:"proofs"`
}

func (r withProofs) verify(trust draw.Trust) ([]*draw.Proof, error) {
	if len(r.Proofs) == 0 {
		return nil, errors.New(`give the "proofs" from /draw/prove`)
	}
	var file []byte
	for _, proof := range r.Proofs {
		file = append(append(file, proof...), '\n')
	}
	return draw.VerifyProofs(file, trust)
}

type checkRequest struct {
	published
	withProofs
}

func (s *Server) checkEntry(ctx context.Context, r checkRequest) (any, error) {
	trust, err := r.trust(s.client.Chain())
	if err != nil {
		return nil, err
	} else if trust.Plan == (beacon.Hash{}) { // an ID does not fix the list
		claim, _, err := s.lookUp(ctx, trust.Draw)
		if err != nil {
			return nil, err
		}
		trust.Plan = claim.Plan
	}
	proofs, err := r.verify(trust)
	if err != nil {
		return nil, err
	}
	var listed []map[string]any
	for _, p := range proofs {
		listed = append(listed, map[string]any{"name": p.Name, "position": p.Position, "weight": p.Weight})
	}
	values := PlanValues(&proofs[0].Plan)
	values["listed"] = listed
	return values, nil
}

type winnersRequest struct {
	receiptRequest
	withProofs
	importer.Wanted
}

func (s *Server) winners(ctx context.Context, r winnersRequest) (any, error) {
	receipt, list, err := s.verified(ctx, r.receiptRequest)
	if err != nil {
		return nil, err
	}
	tally, err := r.tally(receipt, list)
	if err != nil {
		return nil, err
	}
	values := verifiedValues(receipt)
	values["classes"] = tally.Classes
	if len(tally.Prizes) > 0 {
		values["prizes"] = tally.Prizes
	}
	return values, nil
}

func (r winnersRequest) tally(receipt *draw.Receipt, list *draw.List) (*importer.Tally, error) {
	plan := receipt.Plan
	chosen := min(len(r.Classes), 1) + min(r.Least, 1) + min(len(r.Ticket), 1) + min(len(r.Proofs), 1)
	switch {
	case plan.Method != draw.Drums && plan.Method != draw.Integers:
		return nil, errors.New("this draw has entrants and no bets, so /draw/verify gives its winners")
	case (list == nil) == (len(r.Proofs) == 0):
		return nil, errors.New(`give either all the "bets", or the "proofs" of some`)
	case chosen > 1 || r.Least < 0:
		return nil, errors.New(`give at most one of "classes", "ticket", "proofs" and a "least" of 1 or more`)
	case list != nil:
		return importer.NewLotto(plan.Rules).Tally(list, receipt.Result, r.Wanted)
	}
	proofs, err := r.withProofs.verify(draw.Trust{Chain: plan.Chain, Plan: plan.Hash()})
	if err != nil {
		return nil, err
	}
	return importer.NewLotto(plan.Rules).TallyProofs(proofs, receipt.Result)
}
