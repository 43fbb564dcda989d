package main

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

// A draw is all that the record holds about one ID.
type draw struct {
	id      drawID
	sends   []read // of claims that the organiser signed
	lookUps []read // that brought a stamp

	settled *read // the first look-up that was final
	outcome *stamp
}

func (c *checker) stampIn(rd read) *stamp {
	if list := sources(rd); rd.Ask == askDraw && len(list) > 0 {
		return c.documents[list[0]].stamp
	}
	return nil
}

// gatherDraws sorts the reads by ID.
func (c *checker) gatherDraws() []*draw {
	byID := map[drawID]*draw{}
	signed := map[string]bool{}
	for i, rd := range c.Reads {
		if rd.ID == "" {
			continue
		}
		if byID[rd.ID] == nil {
			byID[rd.ID] = &draw{id: rd.ID}
		}
		d := byID[rd.ID]
		if rd.Ask == askRegister {
			if _, known := signed[string(rd.Claim)]; !known {
				message := c.chain.hash("claim", rd.Claim[:claimSize])
				signed[string(rd.Claim)] = ed25519.Verify(rd.Claim[:minuteAt], message, rd.Claim[claimSize:])
			}
			c.checkAnswerToClaim(rd, signed[string(rd.Claim)])
			if signed[string(rd.Claim)] {
				d.sends = append(d.sends, rd)
			}
		}
		if s := c.stampIn(rd); s != nil {
			d.lookUps = append(d.lookUps, rd)
			if s.final && d.settled == nil {
				d.settled, d.outcome = &c.Reads[i], s
			}
		}
	}
	for _, d := range byID {
		slices.SortStableFunc(d.sends, func(a, b read) int { return a.Sent.Compare(b.Sent) })
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *draw) int { return bytes.Compare(a.id.bytes(), b.id.bytes()) })
}

// checkAnswerToClaim is checkHTTP for a POST.
func (c *checker) checkAnswerToClaim(rd read, signed bool) {
	documented := []int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusBadRequest}
	if signed {
		documented = append(documented[:3], http.StatusAccepted, http.StatusConflict, http.StatusGone, http.StatusTooEarly)
	}
	c.expectOf(httpRules, slices.Contains(documented, rd.Status), rd, "that status is not documented for it")
	c.expectOf(httpRules, rd.Status < http.StatusBadRequest || rd.Cache == "no-store", rd, "Cache-Control is %q", rd.Cache)
}

func (c *checker) checkDraws() {
	draws := c.gatherDraws()
	for _, d := range draws {
		if d.settled != nil {
			c.checkOneClaim(d)
			c.checkPending(d)
		}
		if d.settled != nil && d.outcome.claim != nil {
			c.checkBlind(d)
		}
		if len(d.sends) > 0 {
			c.checkWait(d)
		}
	}
	for _, s := range c.Spans {
		if s.Kind == spanSweep || s.Kind == spanAudit {
			c.checkFound(draws, s)
		}
	}
}

// firstSent returns when a claim left its organiser, or never.
func (d *draw) firstSent(claim []byte) time.Time {
	for _, rd := range d.sends {
		if bytes.Equal(rd.Claim[:claimSize], claim) {
			return rd.Sent
		}
	}
	return never
}

func (c *checker) checkOneClaim(d *draw) {
	for _, rd := range d.lookUps {
		if s := c.stampIn(rd); s.final {
			same := s.height == d.outcome.height && bytes.Equal(s.claim, d.outcome.claim)
			c.expectOf(oneClaim, same, rd, "its claim or block differs from %s's", c.Servers[d.settled.Server])
		}
	}
	if claim := d.outcome.claim; claim != nil {
		c.expectOf(oneClaim, d.firstSent(claim).Before(d.settled.Got), *d.settled, "the organiser had not signed that claim")
	}
}

// checkBlind looks for any way in which an organiser could have known the value while it had a choice.
func (c *checker) checkBlind(d *draw) {
	round := d.outcome.round
	known := c.anywhere.before(d.firstSent(d.outcome.claim))
	c.expectOf(blind, known < round, *d.settled, "its round is %d, and round %d was out before it was sent", round, known)
	for _, rd := range d.lookUps {
		if served := c.at[rd.Server].before(rd.Sent); !c.stampIn(rd).final {
			c.expectOf(blind, served < round, rd, "it is pending, though the server had served its round %d", round)
		}
	}
	// Each server's own word for the time is judged here. That the stamp gives the same is part of verifying.
	for _, rd := range d.lookUps {
		if due := c.documents[sources(rd)[0]].due; !due.IsZero() {
			margin := due.Sub(d.id.closes())
			c.expectOf(blind, margin >= 2*c.chain.Period()+closeMargin, rd, "it is due %v after its closing time", margin)
		}
	}
}

// checkPending allows a server to lag a little, but never to cover the claim's block, or to go back on its own word.
func (c *checker) checkPending(d *draw) {
	confirmed := map[int]time.Time{}
	for _, rd := range d.lookUps {
		s := c.stampIn(rd)
		since, had := confirmed[rd.Server]
		if s.final {
			if !had {
				confirmed[rd.Server] = rd.Got
			}
			continue
		}
		c.expectOf(pending, s.height < d.outcome.height, rd, "none through block %d, but %d has one", s.height, d.outcome.height)
		c.expectOf(pending, !had || rd.Sent.Before(since), rd, "it had confirmed the draw %v before", rd.Sent.Sub(since))
		if rd.Sent.After(d.settled.Got) {
			what := fmt.Sprintf("%s to stop calling %s pending", c.Servers[rd.Server], d.id.text())
			c.expectWithin(spreads, c.chain.blockTime(), d.settled.Got, rd.Sent, what)
		}
	}
	c.verdicts[spreads].checks++ // an ID that no server was late with has kept the promise
}

// checkFound demands every confirmed draw from every mirror, and in an audit from every member too.
func (c *checker) checkFound(draws []*draw, sweep span) {
	for _, d := range draws {
		// The organiser needs a moment to add its draw to those that a sweep asks for.
		if d.settled == nil || sweep.From.Sub(d.settled.Got) < lookUpPause {
			continue
		}
		finders := map[int]bool{}
		for _, rd := range d.lookUps {
			if sweep.holds(rd.Got) && c.stampIn(rd).final {
				finders[rd.Server] = true
			}
		}
		for server, name := range c.Servers {
			asked := sweep.Kind == spanAudit || c.chain.isMirror(server)
			if asked && c.present(server, sweep.From) && c.present(server, sweep.To) {
				c.expect(found, finders[server], sweep.From, func() string { return name + " did not find " + d.id.text() })
			}
		}
	}
}

// checkWait counts the blocks that were begun while a claim was waiting, and that were sealed without it.
func (c *checker) checkWait(d *draw) {
	first := max(c.chain.firstHeight(d.id), c.chain.heightAfter(d.sends[0].Sent.Add(handOnLimit)))
	end, seen := first, c.End
	for _, rd := range d.lookUps {
		end = max(end, c.stampIn(rd).height+1)
	}
	if d.settled != nil {
		end, seen = d.outcome.height, d.settled.Got
	}
	var missed []uint64
	for height := first; height < end; height++ {
		if !c.excusesMiss(d, height) {
			missed = append(missed, height)
		}
	}
	c.expect(registers, len(missed) <= 1, seen, func() string { return fmt.Sprint(d.id.text(), " missed the blocks ", missed) })

	// A claim that was sent early waits from when it could first have been taken.
	calm := span{From: d.sends[0].Sent, To: c.chain.heightStart(first + 2)}
	if before := c.chain.heightStart(first - 1); first == c.chain.firstHeight(d.id) && before.After(calm.From) {
		calm.From = before
	}
	if calm.To.After(c.End) || c.disturbed(calm, func(span) bool { return true }) {
		return
	}
	c.verdicts[prompt].worst = max(c.verdicts[prompt].worst, seen.Sub(calm.From))
	c.expect(prompt, end <= first && seen.Before(calm.To), seen, func() string {
		return fmt.Sprintf("%s was in time for block %d, and reached %d after %v", d.id.text(), first, end, seen.Sub(calm.From))
	})
}

// excusesMiss reports whether agreement had stopped around a block, or the claim was then with servers that failed.
func (c *checker) excusesMiss(d *draw, height uint64) bool {
	around := span{From: c.chain.heightStart(height - 1), To: c.chain.heightStart(height + 1)}
	if c.disturbed(around, func(s span) bool { return s.Kind == spanBeyond }) {
		return true
	}
	excused := false
	for _, rd := range d.sends {
		if rd.Status != http.StatusAccepted || rd.Got.After(c.chain.heightStart(height).Add(-handOnLimit)) {
			continue
		}
		_, changesSeat := c.Tenures[rd.Server]
		held := span{From: rd.Sent, To: around.To}
		excused = changesSeat || c.disturbed(held, func(s span) bool {
			return s.Kind == spanBeyond || slices.Contains(s.Servers, rd.Server)
		})
		if !excused {
			break
		}
	}
	return excused
}

// disturbed reports whether a fault of some kind, with its recovery, overlaps a time.
func (c *checker) disturbed(during span, matters func(span) bool) bool {
	return slices.ContainsFunc(c.Spans, func(s span) bool {
		fault := s.Kind == spanFault || s.Kind == spanBeyond
		return fault && matters(s) && s.From.Before(during.To) && c.untilEndOfStep(s).To.After(during.From)
	})
}
