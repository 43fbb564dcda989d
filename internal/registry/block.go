package registry

import (
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// MaxClaims is the most that a block holds. It gives each of 120 seats at least one place, beside a notice.
	MaxClaims = 1 << maxDepth
	// MaxOffer is the most that one seat may offer the maker of a block.
	MaxOffer = 32
)

// CheckBlock is all that a member checks of a block's draws before it vouches for the block.
// It needs no memory of earlier blocks: a second claim for an ID is allowed, and counts for nothing.
func CheckBlock(c *spec.Chain, height uint64, claims []Signed) error {
	if err := NewRecord(spec.Hash{}, claims).CheckIDs(c, height); err != nil {
		return err
	}
	for i := range claims {
		if err := claims[i].Check(c.Hash()); err != nil {
			return err
		}
	}
	return nil
}

// CheckIDs is the part of [CheckBlock] that needs no signatures, so that an audit can repeat it.
func (r *Record) CheckIDs(c *spec.Chain, height uint64) error {
	if len(r.Claims) > MaxClaims {
		return invalid("block", "it has too many claims")
	}
	for i := range r.Claims {
		id := r.Claims[i].ID(c.Hash())
		if i > 0 && r.Claims[i-1].ID(c.Hash()).Compare(id) >= 0 {
			return invalid("block", "the IDs of its claims do not rise")
		}
		// If a whole window takes less than a minute, no closing time may be timely.
		if !id.Timely(c.Params, height) && !r.Claims[i].IsNotice() {
			return invalid("claim", "this block is outside its window")
		}
	}
	return nil
}

func sortByID(c *spec.Chain, claims []Signed) []Signed {
	slices.SortFunc(claims, func(a, b Signed) int { return a.ID(c.Hash()).Compare(b.ID(c.Hash())) })
	return claims
}
