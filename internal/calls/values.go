package calls

// This file has what the calls share with the commands, so that both give the same answer.

import (
	"context"
	"fmt"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
)

// ParseID reads a draw's ID from a flag or a field, whose name its errors have.
func ParseID(name, text string) (beacon.DrawID, error) {
	id, err := beacon.ParseDrawID(text)
	if err != nil {
		return id, fmt.Errorf("%s: %v", name, err) // not wrapped, since it is no verdict on a document
	} else if id == (beacon.DrawID{}) { // which a draw.Trust would take for no ID at all
		return id, fmt.Errorf("%s: no draw has this ID", name)
	}
	return id, nil
}

// Confirmed waits for a round, and until it is fit to decide a draw.
func Confirmed(ctx context.Context, c *client.Client, number uint64) (*beacon.Round, error) {
	round, err := c.Wait(ctx, number)
	if err != nil {
		return nil, err
	}
	return c.Confirm(ctx, round)
}

// PlanValues describes a plan for a program.
func PlanValues(plan *draw.Plan) map[string]any {
	values := map[string]any{"plan": plan, "plan_hash": plan.Hash()}
	if plan.Registration != nil {
		values["draw"] = plan.ID().String()
	}
	return values
}

// ReceiptValues adds the round and the result.
func ReceiptValues(r *draw.Receipt) map[string]any {
	values := PlanValues(r.Plan)
	values["round"], values["due"] = r.Round.Number, dueOf(r.Chain, r.Round.Number)
	values["extra"], values["result"] = r.Extra, r.Result
	return values
}

// ClaimValues describes what the chain holds for an ID.
func ClaimValues(chain *beacon.Chain, claim *draw.Claim, stamp *beacon.Stamp) map[string]any {
	return map[string]any{"organiser": claim.Organiser, "plan_hash": claim.Plan, "rules": claim.Rules,
		"count": claim.Count, "weight": claim.Weight, "round": stamp.Round, "due": dueOf(chain, stamp.Round)}
}

func dueOf(chain *beacon.Chain, round uint64) string {
	return chain.Due(round).Format(beacon.TimeLayout)
}
