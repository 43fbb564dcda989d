package check

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/check/history"
)

// judgeLineage extends the chain by every handover that was served, so that rounds can be
// judged by their own committees. Two lineages would give every later round two values.
func (j *judge) judgeLineage() {
	reads := slices.DeleteFunc(slices.Clone(j.Reads), func(r history.Read) bool {
		return r.Document != history.Lineage || r.Status != http.StatusOK
	})
	slices.SortStableFunc(reads, func(a, b history.Read) int { return cmp.Compare(a.Round, b.Round) })
	verdicts := map[spec.Hash]error{}
	for _, r := range reads {
		err, seen := verdicts[r.Body]
		if !seen {
			_, err = j.VerifyLineage([]byte(j.Bodies[r.Body]))
			verdicts[r.Body] = err
		}
		if j.require(OneValue, !errors.Is(err, spec.ErrConflict), "%s gave a second lineage from handover %d", r.Server, r.Round) {
			j.require(Verifiable, err == nil, "%s, asked for the lineage from handover %d: %v", r.Server, r.Round, err)
		}
	}
	j.Figures.Handovers = j.Chain.Newest().Number
}
