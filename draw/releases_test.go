package draw

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// undersold returns the claim of a raffle of three entrants for two winners and three alternates.
func undersold(fit bool) (*Claim, error) {
	chain, list := chaintest.New(1, 4, spec.Params{}).Reader(), must(Names{Names: []string{"ann", "bob", "cy"}}.List())
	terms := Terms{Rules: Rules{Method: Winners, Count: 2, Alternates: 3}, Closes: chain.Due(99).Truncate(time.Minute)}
	if fit {
		terms.Rules = terms.FittedTo(list)
	}
	return ParseClaim(chain.Hash(), must(NewOrganiser().Plan(chain, terms, list)).claim().Bytes())
}

// firstReleaseVoids is that release's rule for a raffle.
func firstReleaseVoids(c *Claim) bool { return c.Rules.Count+c.Rules.Alternates > c.Count }

func TestAnUndersoldRaffleIsDrawn(t *testing.T) {
	for _, fit := range []bool{false, true} {
		c := must(undersold(fit))
		if drawn := c.Outcome(beacon.Hash{}, 9).Positions; len(drawn) != 3 || (fit && firstReleaseVoids(c)) {
			t.Errorf("%+v draws %v", c.Rules, drawn)
		}
	}
}

func TestEveryReleaseJudgesAnAnnouncedRaffleAlike(t *testing.T) {
	if known.Bug(t, "KB4", "the first release calls it void") {
		return
	}
	if c, err := undersold(false); err == nil && firstReleaseVoids(c) {
		t.Error("this release draws the raffle, and the first release calls it void")
	}
}

func TestANullDrumIsMalformed(t *testing.T) {
	ticket := strings.Replace(string(theTickets().batch("", 1).Ticket(0).JSON()), "{", `{"result":{"drums":[null]},`, 1)
	must(ParseTicket([]byte(strings.Replace(ticket, "null", "[1]", 1))))
	if _, err := ParseTicket([]byte(ticket)); !errors.Is(err, beacon.ErrMalformed) {
		t.Error(err)
	}
}
