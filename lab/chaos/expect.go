package chaos

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
)

// The times allowed for coming back.
const (
	RejoinPaused = 10 * time.Second // for a member that was paused or cut off, to serve the newest round
	RejoinEmpty  = time.Minute      // the same with an empty or old disk, on a young chain
	Resumption   = 15 * time.Second // from the repair of a halt until a new round
)

// The member's metrics that scripts go by.
const (
	votesSigned = "tallyglass_votes_signed_total"
	certified   = "tallyglass_certified_height"
	sealedRound = "tallyglass_sealed_round"
	peersLinked = "tallyglass_peers_connected"
	newestRound = "tallyglass_round"
)

// readingPatience is how long a member that should be running is asked for a reading.
const readingPatience = 5 * time.Second

// metrics returns a reading that has the named metrics, or fails the run: zeros
// in its place would pass for a member that holds nothing and has signed nothing.
func (r *Run) metrics(i int, needed ...string) (m map[string]float64) {
	p := r.Net.Members[i]
	r.await(fmt.Sprintf("a reading of %v from %s", needed, p.Name), time.Now().Add(readingPatience), func() bool {
		var err error
		m, err = p.Metrics(r.ctx)
		return err == nil && !slices.ContainsFunc(needed, func(name string) bool { _, has := m[name]; return !has })
	})
	return m
}

func (r *Run) await(what string, deadline time.Time, done func() bool) {
	for !done() {
		if time.Now().After(deadline) {
			r.Fatalf("%s did not come in time", what)
		}
		r.Wait(100 * time.Millisecond)
	}
}

// awaitEach waits until every one of the members has been seen to pass a test.
func (r *Run) awaitEach(what string, m Members, deadline time.Time, test func(i int, metrics map[string]float64) bool) {
	for _, i := range m {
		r.await(what+" at "+r.Net.Members[i].Name, deadline, func() bool {
			metrics, err := r.Net.Members[i].Metrics(r.ctx) // it may still be starting
			return err == nil && test(i, metrics)
		})
	}
}

// Lapse excuses the beacon from keeping its schedule, which it owes from genesis
// on. Call it just before making more than F members faulty.
// [Run.ExpectRecovery] ends the excuse.
//
// The mirrors owe the schedule whenever the beacon does. Each follows F + 1
// members, so F faults leave it one that is sound.
func (r *Run) Lapse() {
	r.excusePlans()
	if !r.calm.IsZero() {
		now := time.Now()
		r.history.AddClaim(history.Claim{Duty: history.OnSchedule, From: r.calm, To: now})
		for _, p := range r.Net.Mirrors {
			r.history.AddClaim(history.Claim{Duty: history.KeepsUp, Server: p.Name, From: r.calm, To: now})
		}
		if r.changes != nil {
			r.history.AddClaim(history.Claim{Duty: history.KeepsUp, Server: shippedClient, From: r.calm, To: now})
		}
		r.calm = time.Time{}
	}
}

// ExpectBlock waits until the members have certified a height, for as long as the
// worst height may take. Rounds alone would not show that agreement still works,
// because they were sealed long before.
func (r *Run) ExpectBlock(height uint64, m Members) {
	r.Wait(time.Until(r.Start(height)))
	began := time.Now()
	r.awaitEach("the block", m, began.Add(r.WorstHeight()+r.WorstHeight()*3/10), func(i int, metrics map[string]float64) bool {
		r.noteTurn(i, height)
		return metrics[certified] >= float64(height)
	})
	r.Logf("height %d is certified at %v, %v after it was to begin", height, m, time.Since(r.Start(height)).Round(10*time.Millisecond))
}

// ExpectServing has members, which have just come back, serve the newest round within a limit.
func (r *Run) ExpectServing(m Members, limit time.Duration) {
	from := time.Now()
	for _, i := range m {
		r.history.AddClaim(history.Claim{Duty: history.Serves, Server: r.Net.Members[i].Name, From: from, To: from.Add(limit)})
	}
	r.awaitEach("the newest round", m, from.Add(limit), func(_ int, metrics map[string]float64) bool {
		return metrics[newestRound] >= float64(r.history.Newest())
	})
	r.Logf("%v have the newest round", m)
	r.Wait(r.Period()) // for their readers to get it
}

// ExpectVoting has members sign a vote in the next height, even if they have lost their signing records.
func (r *Run) ExpectVoting(m Members) {
	before := map[int]float64{}
	for _, i := range m {
		before[i] = r.metrics(i, votesSigned)[votesSigned]
	}
	height := r.NextHeight()
	r.awaitEach("a vote", m, r.Start(height).Add(r.WorstHeight()), func(i int, metrics map[string]float64) bool {
		voted := metrics[votesSigned] > before[i]
		if !voted && metrics[certified] > float64(height) { // the deadline alone may span several heights
			r.Fatalf("%s has not voted by height %d", r.Net.Members[i].Name, height)
		}
		return voted
	})
	r.Logf("%v vote again", m)
}

// ExpectHalt lets time pass in which no new round may appear, and the members
// that run must still serve history.
func (r *Run) ExpectHalt(d time.Duration) {
	// A share that was already on its way may still complete a round.
	from := time.Now().Add(r.conditions.Delay + r.config.Network.LongestDelay())
	r.Wait(d / 2)
	for _, i := range r.fit() {
		r.reader(r.Net.Members[i]).Ask(r.ctx, history.Round, 1, 0)
	}
	r.Wait(d / 2)
	r.history.AddClaim(history.Claim{Duty: history.Halted, From: from, To: time.Now()})
	for _, i := range r.fit() {
		r.history.AddClaim(history.Claim{Duty: history.Readable, Server: r.Net.Members[i].Name, From: from, To: time.Now()})
	}
}

// Sealed returns the newest round that all running members have sealed.
func (r *Run) Sealed() uint64 {
	var rounds []float64
	for _, i := range r.fit() {
		rounds = append(rounds, r.metrics(i, sealedRound)[sealedRound])
	}
	return uint64(slices.Min(rounds))
}

// ExpectRecovery makes the repair of a halt, and then expects a new round soon,
// the backlog cleared at speed down to the reserve, no further stall, and the
// schedule kept from then on. sealed is what [Run.Sealed] gave before the repair.
func (r *Run) ExpectRecovery(sealed uint64, repair func()) {
	from, stuck := time.Now(), r.history.Newest()
	repair()
	old := stuck
	defer func() {
		r.history.AddClaim(history.Claim{Duty: history.Resumes, From: from, To: from.Add(Resumption), Old: old})
		if sealed > r.Reserve() {
			r.history.AddClaim(history.Claim{Duty: history.Clears, From: from, Round: min(r.RoundAt(from), sealed-r.Reserve()), Old: old})
		}
	}()
	// Waiting longer than is allowed shows by how much a limit was missed.
	r.await("a new round", from.Add(4*Resumption), func() bool {
		newest := r.history.Newest()
		if newest > old && newest <= r.RoundAt(from) && r.startedWith(newest) {
			old = newest
		}
		return newest > old
	})
	resumed, backlog := time.Now(), r.RoundAt(time.Now())-stuck
	defer func() { r.history.AddClaim(history.Claim{Duty: history.Steady, From: resumed, To: time.Now()}) }()
	r.await("the end of the backlog", resumed.Add(time.Duration(backlog)*check.MaxGap+r.WorstHeight()), func() bool {
		return r.history.Newest() >= r.RoundAt(time.Now())
	})
	r.Notef("a backlog of %d rounds was cleared %v after the first", backlog, time.Since(resumed).Round(100*time.Millisecond))
	r.calm = time.Now()
}

// startedWith reports whether some member has found a round on its disk, as its newest.
func (r *Run) startedWith(round uint64) bool {
	return r.logged(regexp.MustCompile(fmt.Sprintf(`msg="member started" .* round=%d `, round)))
}

// logged reports whether any member has written such a line.
func (r *Run) logged(line *regexp.Regexp) bool {
	return slices.ContainsFunc(r.Net.Members, func(p *devnet.Process) bool {
		log, _ := os.ReadFile(p.Log)
		return line.Match(log)
	})
}

// ExpectSecrecy has no honest member release a share early while f runs. That
// holds as long as the honest members' clocks are true.
func (r *Run) ExpectSecrecy(f func()) {
	from := time.Now()
	defer func() { r.history.AddClaim(history.Claim{Duty: history.Secret, From: from, To: time.Now()}) }()
	f()
}

// ExpectLinked waits until members have links to all the others.
func (r *Run) ExpectLinked(m Members) {
	r.awaitEach("every link", m, time.Now().Add(Resumption), func(_ int, metrics map[string]float64) bool {
		return int(metrics[peersLinked]) == r.Members-1
	})
}

// ExpectKept starts members one at a time while all others are down, so that
// each must find on its own disk the newest round that it had served.
func (r *Run) ExpectKept(m Members) {
	for _, i := range m {
		p := r.Net.Members[i]
		served := r.history.NewestAt(p.Name)
		r.Restart(Members{i})
		r.await(fmt.Sprintf("round %d, which %s had served,", served, p.Name), time.Now().Add(Resumption), func() bool {
			return r.reader(p).Ask(r.ctx, history.Round, served, 0) == http.StatusOK
		})
		r.Kill(Members{i})
	}
}
