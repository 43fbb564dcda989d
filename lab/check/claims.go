package check

import (
	"net/http"
	"time"

	"tallyglass.example/tallyglass/lab/check/history"
)

// HeadStart is how long before its due time a round's early shares leave. So one round that falls
// due so soon after a halt has begun may still open. The figure is the promise's, and not the product's.
func HeadStart(period time.Duration) time.Duration { return min(200*time.Millisecond, period/2) }

func (j *judge) judgeClaim(c history.Claim) {
	switch c.Duty {
	case history.OnSchedule:
		j.judgeGaps(c)
		j.judgeLag(c)
	case history.KeepsUp:
		j.judgeKeepingUp(c)
	case history.Steady:
		j.judgeGaps(c)
	case history.Halted:
		seen := j.arrivals.before(c.To)
		j.require(Halts, seen <= j.RoundAt(c.From.Add(HeadStart(j.Period()))), "round %d came out in the halt from %v to %v", seen, j.at(c.From), j.at(c.To))
	case history.Readable:
		j.judgeReadable(c)
	case history.Resumes:
		next := j.arrivals.since(c.From).beyond(c.Old)
		j.require(Recovers, len(next) > 0 && !next[0].at.After(c.To), "no new round within %v of the repair at %v", c.To.Sub(c.From), j.at(c.From))
		if len(next) > 0 {
			j.Figures.Resumed = max(j.Figures.Resumed, next[0].at.Sub(c.From))
		}
	case history.Clears:
		j.judgeClearing(c)
	case history.Serves:
		j.judgeServes(c)
	case history.Holds:
		j.judgeHolds(c)
		j.judgeHoldsDraws(c)
	case history.Registers:
		j.judgeRegisters(c)
	case history.Secret:
		j.judgeSecret(c)
	default:
		j.require(Verifiable, false, "the history claims %q, which this checker does not know", c.Duty)
	}
}

// judgeGaps measures from the last round before the claim, so that the onset of a fault counts.
func (j *judge) judgeGaps(c history.Claim) {
	within := j.arrivals.since(c.From)
	last := arrival{at: c.From}
	if i := len(j.arrivals) - len(within); i > 0 {
		last = j.arrivals[i-1]
	}
	gap := func(until time.Time) {
		d := until.Sub(last.at)
		j.Figures.LongestGap = max(j.Figures.LongestGap, d)
		j.require(OnTime, d <= MaxGap, "no round for %v after round %d at %v", d, last.round, j.at(last.at))
	}
	for _, a := range within {
		if a.at.After(c.To) {
			break
		}
		gap(a.at)
		last = a
	}
	gap(c.To)
}

func (j *judge) judgeLag(c history.Claim) {
	for round := j.RoundAt(c.From) + 1; round <= j.RoundAt(c.To); round++ {
		at, seen := j.first[round]
		if !seen || at.After(c.To) {
			at = c.To
		}
		lag := at.Sub(j.Due(round))
		j.Figures.WorstLag = max(j.Figures.WorstLag, lag)
		j.require(OnTime, lag <= MaxLag, "round %d was not out %v after it was due", round, lag)
	}
}

// judgeKeepingUp holds one server to the lag that the beacon is held to, which also bounds its gaps.
func (j *judge) judgeKeepingUp(c history.Claim) {
	given := j.highWater(c.Server)
	for round := j.RoundAt(c.From) + 1; round <= j.RoundAt(c.To); round++ {
		for len(given) > 0 && given[0].round < round {
			given = given[1:]
		}
		at := c.To
		if len(given) > 0 && given[0].at.Before(c.To) {
			at = given[0].at
		}
		lag := at.Sub(j.Due(round))
		j.Figures.MirrorLag = max(j.Figures.MirrorLag, lag)
		j.require(OnTime, lag <= MaxLag, "%s had not given round %d %v after it was due", c.Server, round, lag)
	}
}

func (j *judge) judgeReadable(c history.Claim) {
	had, tested := j.highWater(c.Server).before(c.From), false
	for _, r := range j.reads[c.Server] {
		if r.Document == history.Round && r.Round <= had && r.Asked.After(c.From) && r.Answered.Before(c.To) {
			tested = true
			j.require(Halts, r.Status == http.StatusOK, "%s answered %d for round %d in the halt, at %v", c.Server, r.Status, r.Round, j.at(r.Answered))
		}
	}
	j.require(Halts, tested, "%s gave no old round in the halt at %v", c.Server, j.at(c.From))
}

func (j *judge) judgeClearing(c history.Claim) {
	backlog := j.arrivals.since(c.From).beyond(c.Old)
	// Over a few rounds, the rate says more about when the last member came back.
	if len(backlog) == 0 || c.Round < backlog[0].round+MinClearing {
		return
	}
	var rate float64
	for _, a := range backlog {
		if a.round >= c.Round {
			rate = float64(a.round-backlog[0].round) / max(a.at.Sub(backlog[0].at), time.Millisecond).Seconds()
			break
		}
	}
	if j.Figures.Backlogs++; j.Figures.Backlogs == 1 || rate < j.Figures.Clearing {
		j.Figures.Clearing = rate
	}
	j.require(Recovers, rate >= MinClearing, "rounds %d to %d cleared at %.1f a second", backlog[0].round, c.Round, rate)
}

func (j *judge) judgeServes(c history.Claim) {
	for _, r := range j.reads[c.Server] {
		if r.through > 0 && r.Answered.After(c.From) && r.through >= j.arrivals.before(r.Answered) {
			took := r.Answered.Sub(c.From)
			j.Figures.Rejoined = max(j.Figures.Rejoined, took)
			j.require(Recovers, !r.Answered.After(c.To), "%s took %v after %v to serve the newest round, and had %v", c.Server, took, j.at(c.From), c.To.Sub(c.From))
			return
		}
	}
	j.require(Recovers, false, "%s never served the newest round after %v", c.Server, j.at(c.From))
}

func (j *judge) judgeHolds(c history.Claim) {
	again := map[uint64]bool{}
	for _, r := range j.reads[c.Server] {
		for round := r.from; round != 0 && round <= r.through && r.Asked.After(c.From); round++ {
			again[round] = true
		}
	}
	for round := uint64(1); round <= j.arrivals.before(c.From); round++ {
		if _, seen := j.first[round]; j.require(GapFree, seen, "round %d was never seen, though later ones were", round) {
			j.require(Durable, again[round], "%s did not give round %d after %v", c.Server, round, j.at(c.From))
		}
	}
}

func (j *judge) judgeSecret(c history.Claim) {
	for _, s := range j.Sent {
		if s.Message == history.Share && s.At.After(c.From) && s.At.Before(c.To) {
			j.require(NotEarly, !s.At.Before(j.Due(s.Number)), "member %d sent its share of round %d %v early", s.Member, s.Number, j.Due(s.Number).Sub(s.At))
		}
	}
}
