package chaos

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/member/reveal"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
)

// A member without readers is quiet: it gets no shares, and takes each round from that round's openers.
var quietScenarios = []Scenario{
	{Name: "quiet-pause", Summary: "few members have readers, and f that are to open rounds for the rest stand still", Setup: func(r *Run) {
		r.FewReaders()
	}, Play: func(r *Run) {
		r.expectQuiet()
		round, victims := planPause(r.Schedule, r.F, time.Now())
		r.Victims = victims
		r.Wait(time.Until(pauseBefore(r.Schedule, round)))
		r.expectAllOnTime(r.Others(), func() {
			r.Pause(r.Victims)
			r.expectMargin(0)
			r.expectQuietAfterTrouble(round)
			r.expectWaking()
		})
		r.Resume(r.Victims)
		r.ExpectServing(r.Victims, RejoinPaused)
		r.expectMargin(r.F)
	}},
	{Name: "quiet-slow-clocks", Summary: "few members have readers, f are down, and a few quiet ones' clocks jump a second back", Setup: func(r *Run) {
		r.FewReaders()
		r.Build(r.Others())
	}, Play: func(r *Run) {
		r.expectQuiet()
		r.expectAllOnTime(r.Others(), func() {
			r.AnyMoment()
			r.Kill(r.Victims)
			r.Skew(r.Pick(max(1, r.F/4), r.unread().Without(r.Victims)), -time.Second)
			r.ExpectSecrecy(func() { r.ExpectBlock(r.NextHeight(), r.Others()) })
		})
	}},
	plot("held-openings", "are the openers for members without readers, and give openings late, wrongly, to some or to none",
		quietly(comingOpeners), amongQuiet, "Opened"),
	plot("false-readers", "claim to have readers and take it back, and tell members without readers that nobody sent a share",
		quietly(comingOpeners), amongQuiet, "WantShares", "Opened"),
}

const (
	// attackedRound is the first whose openers are all victims. The members are usually quiet by then.
	attackedRound = byzantine.Onset + 4
	// marginWithin is how soon a member's status must show a failure.
	marginWithin = 10 * time.Second
	// troubleRounds is how long a round that nobody announces keeps every member active (rule 27).
	troubleRounds = 16
	// quietWithin is how many rounds members have to turn quiet.
	quietWithin = troubleRounds + 4
	activeGauge = "tallyglass_active"
)

// FewReaders gives readers to only the f + 1 members that the mirrors then all follow. It is for Setup.
func (r *Run) FewReaders() { r.config.FewReaders = true }

// unread returns the honest members that have no readers.
func (r *Run) unread() Members {
	if !r.config.FewReaders {
		return nil
	}
	return r.Honest().Without(r.All()[:r.F+1], r.feeding)
}

// shareUpstreams has every mirror follow the first f + 1 members.
func (r *Run) shareUpstreams() {
	var urls []string
	for _, member := range r.Net.Members[:r.F+1] {
		urls = append(urls, member.ReservedURL())
	}
	for _, p := range r.Net.Mirrors {
		p.Follow(urls[0], urls)
	}
}

// trail records a member's rounds without making it active: it asks only for those that its metrics say it has.
func (r *Run) trail(ctx context.Context, p *devnet.Process) {
	const pause = 150 * time.Millisecond
	reader := r.reader(p)
	for round := uint64(1); delay.Sleep(ctx, max(0, time.Until(r.Net.Chain.Due(round)))+pause); {
		metrics, _ := p.Metrics(ctx) // it may be down
		for float64(round) <= metrics[newestRound] && reader.Ask(ctx, history.Round, round, 0) == http.StatusOK {
			round++
		}
	}
}

func quietly(place func(*Run)) func(*Run) {
	return func(r *Run) {
		r.FewReaders()
		place(r)
	}
}

// comingOpeners makes victims of the openers of attackedRound, and of as many later rounds as f allows.
func comingOpeners(r *Run) { r.Victims = openersFrom(r.Schedule, r.F, attackedRound) }

// openersFrom returns so many of the members that are to open the rounds from one on.
func openersFrom(s schedule.Schedule, count int, round uint64) (m Members) {
	for ; len(m) < count; round++ {
		m = append(m, Members(reveal.Openers(s, round)).Without(m)...)
	}
	return slices.Sorted(slices.Values(m[:count]))
}

// planPause returns the round to attack, and its victims, if the members are quiet now. That is attackedRound unless
// a late round has kept them active until then. A pause of that round's openers would then show nothing.
func planPause(s schedule.Schedule, count int, now time.Time) (round uint64, victims Members) {
	round = attackedRound
	for pauseBefore(s, round).Before(now) {
		round++
	}
	return round, openersFrom(s, count, round)
}

func pauseBefore(s schedule.Schedule, round uint64) time.Time {
	return s.Due(round - 1).Add(s.Period() / 2)
}

// amongQuiet is for colluders that send no shares. They must delay no member, and deceive none about the margin.
func amongQuiet(r *Run) {
	r.expectQuiet()
	r.expectAllOnTime(r.Others(), func() {
		r.expectMargin(0)
		r.Wait(time.Until(r.Due(attackedRound + 30)))
		r.expectMargin(0)
		r.expectWaking()
	})
}

// expectAllOnTime holds each of the members to the mirrors' limit on lag, while f runs.
func (r *Run) expectAllOnTime(m Members, f func()) {
	from := time.Now()
	f()
	r.Wait(check.MaxLag)
	for _, i := range m {
		r.history.AddClaim(history.Claim{Duty: history.KeepsUp, Server: r.Net.Members[i].Name, From: from, To: time.Now()})
	}
}

// expectQuiet waits until the running members without readers are quiet. Otherwise a scenario would show nothing.
func (r *Run) expectQuiet() { r.expectQuietSince(time.Now()) }

// expectQuietAfterTrouble is expectQuiet for when the victims stand still. Each round that only they are to open
// starts the wait anew, and at 120 members there are nine of those in a row. A round that comes after
// the members should be quiet excuses nothing, and nor does one whose openers have lost their links.
func (r *Run) expectQuietAfterTrouble(attacked uint64) {
	since := time.Now()
	for round, last := attacked, attacked; round <= last+troubleRounds+1; round++ {
		openers := Members(reveal.Openers(r.Schedule, round))
		if len(openers.Without(r.Victims)) > 0 {
			continue
		}
		r.Wait(time.Until(r.Due(round - 1)))
		if !r.stillLinked(openers) {
			break
		}
		if last = round; r.Due(round).After(since) {
			since = r.Due(round)
		}
	}
	r.expectQuietSince(since)
}

// stillLinked reports whether any member without readers has a link to one of these.
func (r *Run) stillLinked(m Members) bool {
	return slices.ContainsFunc(r.unread().Without(r.Victims), func(i int) bool {
		report, err := statusOf(r.ctx, r.Net.Members[i])
		return err == nil && slices.ContainsFunc(m, func(other int) bool { return report.Members[other].Reachable })
	})
}

func (r *Run) expectQuietSince(since time.Time) {
	m := r.unread().Without(r.All().Without(r.fit()))
	r.awaitEach("quiet", m, since.Add(quietWithin*r.Period()), func(_ int, metrics map[string]float64) bool {
		active, known := metrics[activeGauge]
		return known && active == 0
	})
	r.Logf("%v are quiet", m)
}

// expectWaking has a reader turn up at a member that had none, just as a round falls due. An opener may
// have stored that round already, which rightly wakes nobody. So the reader asks for the next one too.
func (r *Run) expectWaking() {
	const wakeWithin = 200 * time.Millisecond // before a quiet member would get the round from an opener
	i := r.Pick(1, r.unread().Without(r.Victims))[0]
	round := r.RoundAt(time.Now()) + 1
	r.Wait(time.Until(r.Due(round)))
	reader, asked := r.reader(r.Net.Members[i]), time.Now()
	var next sync.WaitGroup
	next.Go(func() { reader.Ask(r.ctx, history.Round, round+1, wakeWithin) })
	code := reader.Ask(r.ctx, history.Round, round, check.MaxLag)
	r.Notef("a reader that turned up at a member without any waited %v", time.Since(asked).Round(time.Millisecond))
	next.Wait()
	if code != http.StatusOK {
		r.Fatalf("%s answered its first reader with %d", r.Net.Members[i].Name, code)
	}
	if r.metrics(i, activeGauge)[activeGauge] != 1 {
		r.Fatalf("%s stayed quiet, though a reader waited for a round", r.Net.Members[i].Name)
	}
}

// expectMargin has the status of every member without readers show a margin soon.
func (r *Run) expectMargin(margin int) {
	deadline := time.Now().Add(marginWithin)
	for _, i := range r.unread().Without(r.Victims) {
		p := r.Net.Members[i]
		r.await("the true margin at "+p.Name, deadline, func() bool {
			report, err := statusOf(r.ctx, p)
			return err == nil && report.Margin == margin
		})
	}
	r.Logf("the members without readers show a margin of %d", margin)
}

func statusOf(ctx context.Context, p *devnet.Process) (status.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, readingPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+"/v1/status", nil)
	if err != nil {
		return status.Report{}, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return status.Report{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return status.Report{}, err
	}
	return status.Parse(body)
}
