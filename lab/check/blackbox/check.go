package main

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
)

// A checker judges a record, with no network and no clock.
type checker struct {
	*record
	chain     *chain
	documents map[source]*document
	verdicts  verdicts
	anywhere  progress
	at        []progress // by server
}

// progress lists the moments at which clients got a higher round than before.
type progress []sighting

type sighting struct {
	round uint64
	time  time.Time
}

func (p *progress) add(round uint64, t time.Time) {
	if len(*p) == 0 || round > (*p)[len(*p)-1].round {
		*p = append(*p, sighting{round, t})
	}
}

// before returns the highest round that had been seen before t.
func (p progress) before(t time.Time) uint64 {
	i := sort.Search(len(p), func(i int) bool { return !p[i].time.Before(t) })
	if i == 0 {
		return 0
	}
	return p[i-1].round
}

// after returns the first moment of progress after t, or else the end.
func (p progress) after(t, end time.Time) time.Time {
	i := sort.Search(len(p), func(i int) bool { return p[i].time.After(t) })
	if i == len(p) {
		return end
	}
	return p[i].time
}

func check(rec *record, v *verifier) (_ verdicts, err error) {
	v.chain, err = parseChain(rec.Info)
	if err != nil {
		return nil, err
	}
	c := &checker{record: rec, chain: v.chain, documents: v.verifyAll(rec), verdicts: verdicts{}}
	for _, p := range promises {
		c.verdicts[p] = &verdict{failuresIn: map[string]int{}}
	}
	slices.SortStableFunc(rec.Reads, func(a, b read) int { return a.Got.Compare(b.Got) })
	c.at = make([]progress, len(rec.Servers))
	for _, rd := range rec.Reads {
		for _, round := range c.rounds(rd) {
			c.anywhere.add(round, rd.Got)
			c.at[rd.Server].add(round, rd.Got)
		}
	}
	c.checkOneValue()
	for _, rd := range rec.Reads {
		if rd.Ask == askRegister {
			continue // its answer is judged with its draw
		}
		c.checkAnswer(rd)
		c.checkRetreat(rd)
		c.checkHTTP(rd)
		c.checkHealth(rd)
	}
	for _, s := range rec.Spans {
		c.checkSpan(s)
	}
	c.checkDraws()
	c.checkAgreement()
	c.checkCadence()
	lineage, seen := c.checkLineage()
	c.checkCommittees(lineage)
	c.checkChanges(lineage, seen)
	return c.verdicts, nil
}

// expect counts one check of a promise. evidence is called only for the first few that fail.
func (c *checker) expect(p promise, kept bool, t time.Time, evidence func() string) {
	v := c.verdicts[p]
	v.checks++
	if kept {
		return
	}
	step := "no fault"
	for _, s := range c.spans(spanStep) {
		if s.holds(t) {
			step = s.Name
		}
	}
	v.failures++
	v.failuresIn[step]++
	if v.failuresIn[step] <= examples {
		v.evidence = append(v.evidence, fmt.Sprintf("%s (%s): %s", t.Format("15:04:05.000"), step, evidence()))
	}
}

// expectOf is expect for one read.
func (c *checker) expectOf(p promise, kept bool, rd read, format string, args ...any) {
	c.expect(p, kept, rd.Got, func() string {
		asked := fmt.Sprintf("%s answered %s %d with %d: ", c.Servers[rd.Server], rd.Ask, rd.Number, rd.Status)
		if rd.ID != "" {
			asked = fmt.Sprintf("%s answered %s %s with %d: ", c.Servers[rd.Server], rd.Ask, rd.ID.text(), rd.Status)
		}
		return asked + fmt.Sprintf(format, args...)
	})
}

// expectWithin is expect for a time that something took.
func (c *checker) expectWithin(p promise, limit time.Duration, from, to time.Time, what string) {
	took := to.Sub(from)
	c.verdicts[p].worst = max(c.verdicts[p].worst, took)
	c.expect(p, took <= limit, to, func() string { return fmt.Sprintf("waited %v for %s", took, what) })
}

func (c *checker) spans(kind string) []span {
	return slices.DeleteFunc(slices.Clone(c.Spans), func(s span) bool { return s.Kind != kind })
}

func asksForEpoch(rd read) bool { return rd.Ask == askSeal || rd.Ask == askShares }

// rounds returns the numbers of the rounds that a read brought.
func (c *checker) rounds(rd read) (list []uint64) {
	if asksForEpoch(rd) || rd.Ask == askLineage {
		return nil
	}
	for _, s := range sources(rd) {
		if d := c.documents[s]; rd.Ask != askDraw || d.number > 0 {
			list = append(list, d.number)
		}
	}
	return list
}

func (c *checker) checkOneValue() {
	type claim struct {
		digest
		server int
	}
	first := map[string]claim{}
	for _, rd := range c.Reads {
		for _, s := range sources(rd) {
			for what, sum := range c.documents[s].claims {
				if _, known := first[what]; !known {
					first[what] = claim{sum, rd.Server}
				}
				earlier := first[what]
				c.expectOf(oneValue, sum == earlier.digest, rd, "%s differs from %s's", what, c.Servers[earlier.server])
			}
		}
	}
}

func (c *checker) checkAnswer(rd read) {
	for i, s := range sources(rd) {
		d := c.documents[s]
		c.expectOf(verifies, d.err == nil, rd, "%v", d.err)
		switch rd.Ask {
		case askLatest, askDraw:
		case askRange, askStream:
			c.expectOf(gapFree, d.number == rd.Number+uint64(i), rd, "round %d is in place %d", d.number, i)
		case askSeal:
			first := rd.Number - rd.Number%c.chain.EpochsPerBlock()
			c.expectOf(verifies, d.number == first, rd, "it is the seal of epoch %d", d.number)
		default:
			c.expectOf(verifies, d.number == rd.Number, rd, "it is number %d", d.number)
		}
	}
	rounds := c.rounds(rd)
	for _, round := range rounds {
		early := c.chain.Due(round).Sub(rd.Got)
		c.expectOf(notEarly, early <= 0, rd, "round %d came %v early", round, early)
	}
	if rd.Ask == askRange && rd.Status == http.StatusOK {
		c.expectOf(verifies, len(rounds) >= 1 && len(rounds) <= rd.Count, rd, "%d rounds of %d", len(rounds), rd.Count)
	}
}

// neededRound returns the round that a server must have opened, for a read to be about the past.
func (c *checker) neededRound(rd read) uint64 {
	if asksForEpoch(rd) {
		return c.chain.firstRoundOfEpoch(rd.Number)
	}
	return max(rd.Number, 1)
}

// checkRetreat allows a server to lag, and to answer 503, but not to contradict what it has served.
func (c *checker) checkRetreat(rd read) {
	served := c.at[rd.Server].before(rd.Sent)
	if rd.Status == http.StatusNotFound {
		c.expectOf(noRetreat, c.neededRound(rd) > served, rd, "it had served round %d", served)
	}
	if rd.Ask == askLatest {
		for _, round := range c.rounds(rd) {
			c.expectOf(noRetreat, round >= served, rd, "round %d, after it had served round %d", round, served)
		}
	}
}

func (c *checker) checkHTTP(rd read) {
	switch rd.Status {
	case 0:
	case http.StatusOK:
		final := rd.Number > 0 || asksForEpoch(rd)
		if rd.Ask == askRange {
			brought := len(sources(rd))
			final = brought == rd.Count || c.chain.lengthChangesAt(rd.Number+uint64(brought))
		}
		c.expectOf(httpRules, final || !strings.Contains(rd.Cache, "max-age"), rd, "Cache-Control is %q", rd.Cache)
	case http.StatusNotFound, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		c.expectOf(httpRules, rd.Cache == "no-store", rd, "Cache-Control is %q", rd.Cache)
	default:
		c.expectOf(httpRules, false, rd, "that status is not documented for it")
	}
}

func (c *checker) checkHealth(rd read) {
	if rd.Ask == askHealth && rd.Status == http.StatusOK {
		next := numbersIn(c.Bodies[rd.Bodies[0]]).Round + 1
		late := rd.Sent.Sub(c.chain.Due(next))
		c.expectOf(alarms, late <= healthLimit, rd, "round %d was %v late", next, late)
	}
}

func (c *checker) checkSpan(s span) {
	switch s.Kind {
	case spanHalt:
		c.checkHalt(s)
	case spanSweep, spanAudit:
		c.checkSweep(s)
	case spanBeyond:
		c.expectWithin(returns, returnLimit, s.To, c.anywhere.after(s.To, c.End), "a new round")
	case spanRecovery:
		c.verdicts[recovers].worst = max(c.verdicts[recovers].worst, s.To.Sub(s.From))
		c.expect(recovers, !s.Failed, s.From, func() string { return "waited in vain for " + s.Name })
	case spanRunning:
		c.expect(staysUp, !s.Failed, s.From, func() string { return fmt.Sprint("these servers ended: ", s.Servers) })
	}
}

// readsIn returns the reads that were answered within a span.
func (c *checker) readsIn(s span) []read {
	first := sort.Search(len(c.Reads), func(i int) bool { return !c.Reads[i].Got.Before(s.From) })
	end := sort.Search(len(c.Reads), func(i int) bool { return c.Reads[i].Got.After(s.To) })
	return c.Reads[first:end]
}

func (c *checker) checkHalt(halt span) {
	// A round that was already due, or in its head start, may open from shares that were on their way.
	last := c.chain.RoundAt(halt.From.Add(min(200*time.Millisecond, c.chain.Period()/2)))
	for _, rd := range c.readsIn(halt) {
		for _, round := range c.rounds(rd) {
			c.expectOf(halts, round <= last, rd, "round %d fell due after the members had stopped", round)
		}
		if slices.Contains(halt.Servers, rd.Server) || rd.Status == http.StatusTooManyRequests {
			continue
		}
		switch {
		case rd.ID != "": // a draw need not be of the past
		case rd.Ask == askStatus && rd.Status == http.StatusOK && rd.Sent.Sub(halt.From) > alarmLimit:
			state := c.Bodies[rd.Bodies[0]]
			c.expectOf(alarms, string(state) == "halted", rd, "the state is %q", state)
		case rd.Ask != askStatus && rd.Ask != askHealth && c.neededRound(rd) <= c.at[rd.Server].before(rd.Sent):
			c.expectOf(readable, rd.Status == http.StatusOK, rd, "it was up, and had served that")
		}
	}
}

// checkSweep does not take the sweep's word for what it got, or for what it had to get.
func (c *checker) checkSweep(sweep span) {
	type item struct {
		server int
		ask    string
		number uint64
	}
	got := map[item]bool{}
	for _, rd := range c.readsIn(sweep) {
		for _, round := range c.rounds(rd) {
			got[item{rd.Server, askRound, round}] = true
		}
		if rd.Status == http.StatusOK {
			got[item{rd.Server, rd.Ask, rd.Number}] = true
		}
	}
	need := func(it item) {
		c.expect(durable, got[it], sweep.From, func() string {
			return fmt.Sprintf("%s did not serve %s %d", c.Servers[it.server], it.ask, it.number)
		})
	}
	seen := c.anywhere.before(sweep.From)
	for server := range c.Servers {
		if !c.present(server, sweep.From) || !c.present(server, sweep.To) {
			continue
		}
		for round := uint64(1); round <= seen; round++ {
			need(item{server, askRound, round})
			epoch := c.chain.EpochOf(round)
			if sweep.Kind == spanAudit && round == c.chain.firstRoundOfEpoch(epoch) {
				need(item{server, askTranscript, round})
				need(item{server, askSeal, epoch})
				need(item{server, askShares, epoch})
			}
		}
	}
}

func endOfFaults(chain *chain, spans []span) time.Time {
	last := chain.Due(0)
	for _, s := range spans {
		if (s.Kind == spanFault || s.Kind == spanBeyond) && s.To.After(last) {
			last = s.To
		}
	}
	return last
}

// firstNewRound returns the first round whose block cannot have begun before the last fault ended.
func firstNewRound(chain *chain, spans []span) uint64 {
	return chain.firstRoundOfBlock(chain.heightAfter(endOfFaults(chain, spans)))
}

func (c *checker) checkAgreement() {
	round := firstNewRound(c.chain, c.Spans)
	for server, name := range c.Servers {
		if !c.present(server, c.End) {
			continue
		}
		newest := c.at[server].before(c.End)
		c.expect(agrees, newest >= round, c.End, func() string {
			return fmt.Sprintf("%s ended at round %d, short of %d", name, newest, round)
		})
	}
}

// checkCadence excuses the beacon only while more than f are faulty, and until its next round.
// It excuses one server from a fault of its own, or of more than f, until the end of that step.
func (c *checker) checkCadence() {
	beyond := c.spans(spanBeyond)
	for i, s := range beyond {
		beyond[i].To = c.anywhere.after(s.To, c.End)
	}
	c.checkGaps(cadence, c.anywhere, beyond, "any server")
	for server, name := range c.Servers {
		var excuses []span
		if tenure, limited := c.Tenures[server]; limited {
			excuses = append(excuses, span{To: tenure.From}, span{From: tenure.To, To: never})
		}
		for _, s := range c.Spans {
			if s.Kind == spanBeyond || s.Kind == spanFault && slices.Contains(s.Servers, server) {
				excuses = append(excuses, c.untilEndOfStep(s))
			}
		}
		c.checkGaps(delivery, c.at[server], excuses, name)
	}
}

func (c *checker) untilEndOfStep(s span) span {
	for _, step := range c.spans(spanStep) {
		if step.holds(s.From) {
			s.To = step.To
		}
	}
	return s
}

// checkGaps judges every part of each wait for a round that no excuse covers.
func (c *checker) checkGaps(p promise, seen progress, excuses []span, where string) {
	slices.SortFunc(excuses, func(a, b span) int { return a.From.Compare(b.From) })
	previous := sighting{time: c.chain.Due(0)}
	for _, next := range append(slices.Clone(seen), sighting{time: c.End}) {
		what := fmt.Sprintf("%s to pass round %d", where, previous.round)
		from := previous.time
		for _, s := range excuses {
			if !s.From.Before(next.time) || !s.To.After(from) {
				continue
			}
			if s.From.After(from) {
				c.expectWithin(p, roundLimit, from, s.From, what)
			}
			from = s.To
		}
		if next.time.After(from) {
			c.expectWithin(p, roundLimit, from, next.time, what)
		}
		previous = next
	}
}

func summarize(w io.Writer, rec *record) {
	statuses, claims, ids := map[int]int{}, map[string]bool{}, map[drawID]bool{}
	for _, rd := range rec.Reads {
		statuses[rd.Status]++
		if rd.Ask == askRegister {
			claims[string(rd.Claim)], ids[rd.ID] = true, true
		}
	}
	fmt.Fprintf(w, "\n%d requests, by status (0 is no answer): %v\n", len(rec.Reads), statuses)
	fmt.Fprintf(w, "%d different claims were sent, for %d IDs\n", len(claims), len(ids))
	for _, s := range rec.Spans {
		if s.Kind == spanStep {
			fmt.Fprintf(w, "  %s  %-12s  %v\n", s.From.Format(time.TimeOnly), s.Name, s.To.Sub(s.From).Round(time.Second))
		}
	}
	fmt.Fprintln(w)
}
