package check

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/check/history"
)

// Handing is how long a plan may take to get from its organiser to a member. A block that begins sooner need not hold it.
const Handing = 2 * time.Second

// A draw is all that the history shows of one ID.
type draw struct {
	id    registry.ID
	plans []history.Plan
	began time.Time

	absent    uint64               // the last block up to which it was proved to have no plan
	stamp     *registry.Stamp      // the first that had a plan
	confirmed time.Time            // when that came
	result    string               // and its round, from the first answer that had them
	shown     map[string]time.Time // by server, when it was last asked and showed the plan
}

// A lookUp is what one answer holds.
type lookUp struct {
	Status, Stamp string
	Round, Result json.RawMessage

	verified *registry.Stamp
	err      error
}

func (j *judge) openLookUp(id registry.ID, body string) (l lookUp) {
	unreadable := json.Unmarshal([]byte(body), &l)
	data, notHex := hex.DecodeString(l.Stamp)
	l.verified, l.err = registry.VerifyStamp(j.Chain, id, data)
	if l.err = errors.Join(unreadable, notHex, l.err); l.err != nil {
		return l
	}
	// Every plan of the laboratory makes sense, and no run lasts a whole window, so no ID is void.
	if hasPlan := l.Status == "registered" || l.Status == "drawn"; hasPlan != (l.verified.Claim != nil) || l.Status == "void" {
		l.err = fmt.Errorf("its stamp does not bear out that the draw is %s", l.Status)
	}
	return l
}

// judgeDraws looks at each answer to a look-up, beside all the others for that ID.
func (j *judge) judgeDraws() {
	j.draws = map[string]*draw{}
	for _, p := range j.Plans {
		if j.draws[p.Draw] == nil {
			id, _ := registry.ParseID(p.Draw) // if it is none, no stamp verifies
			j.draws[p.Draw] = &draw{id: id, began: p.Began, shown: map[string]time.Time{}}
		}
		j.draws[p.Draw].plans = append(j.draws[p.Draw].plans, p)
	}
	type answer struct {
		draw string
		body spec.Hash
	}
	opened := map[answer]lookUp{}
	reads := slices.DeleteFunc(slices.Clone(j.Reads), func(r history.Read) bool {
		return r.Document != history.Draw || r.Status != http.StatusOK
	})
	slices.SortStableFunc(reads, func(a, b history.Read) int { return a.Answered.Compare(b.Answered) })
	for _, r := range reads {
		d := j.draws[r.Draw]
		if !j.require(Verifiable, d != nil, "%s was asked for %s, which the history has no plan for", r.Server, r.Draw) {
			continue
		}
		l, seen := opened[answer{r.Draw, r.Body}]
		if !seen {
			l = j.openLookUp(d.id, j.Bodies[r.Body])
			opened[answer{r.Draw, r.Body}] = l
		}
		if j.require(Verifiable, l.err == nil, "%s, asked for the draw %s: %v", r.Server, r.Draw, l.err) {
			j.judgeLookUp(d, r, l)
		}
	}
}

func (j *judge) judgeLookUp(d *draw, r history.Read, l lookUp) {
	stamp := l.verified
	if stamp.Claim == nil {
		d.absent = max(d.absent, stamp.Height)
		j.require(OneDraw, d.stamp == nil || stamp.Height < d.stamp.Height, "%s proved that %s has no plan, which it has", r.Server, d.id)
		return
	}
	if d.stamp == nil {
		d.stamp, d.confirmed = stamp, r.Answered
		j.Figures.Draws++
		j.judgePlan(d)
	}
	d.shown[r.Server] = r.Asked
	if !j.require(OneDraw, *stamp.Claim == *d.stamp.Claim && stamp.Round == d.stamp.Round, "%s gave %s a second plan or round", r.Server, d.id) {
		return
	}
	if l.Status == "drawn" {
		result := string(l.Round) + string(l.Result)
		d.result = cmp.Or(d.result, result)
		j.require(OneDraw, result == d.result, "%s gave another result for %s", r.Server, d.id)
		j.require(NotEarly, !r.Answered.Before(j.Due(stamp.Round)), "%s gave the result of %s before it was due", r.Server, d.id)
	}
}

// judgePlan looks at the plan that counts. The notice is restated here, so that a slip in the product's shows.
func (j *judge) judgePlan(d *draw) {
	hash, round := d.stamp.Claim.Hash(j.Hash()), d.stamp.Round
	j.require(OneDraw, d.absent < d.stamp.Height, "%s has a plan in a block that was proved to have none", d.id)
	notice := j.Due(round).Sub(d.id.Closes())
	j.require(PlanFirst, notice >= 2*j.Period()+5*time.Second, "the round of %s is due %v after closing", d.id, notice)
	i := slices.IndexFunc(d.plans, func(p history.Plan) bool { return p.Hash == hash })
	if j.require(OneDraw, i >= 0 || d.plans[0].Cheat, "%s has a plan that its organiser never sent", d.id) && i >= 0 {
		known := j.arrivals.before(d.plans[i].Began)
		j.require(PlanFirst, known < round, "%s is drawn by round %d, and its organiser knew round %d", d.id, round, known)
	}
}

func (j *judge) judgeHoldsDraws(c history.Claim) {
	for _, id := range slices.Sorted(maps.Keys(j.draws)) {
		if d := j.draws[id]; d.stamp != nil && d.confirmed.Before(c.From) {
			j.require(Durable, d.shown[c.Server].After(c.From), "%s did not show the plan of %s after %v", c.Server, id, j.at(c.From))
		}
	}
}

// Waits are those of the plans that were begun while registration was owed, until each was confirmed.
type Waits struct {
	From    time.Duration `json:"from_ns"` // since genesis
	To      time.Duration `json:"to_ns"`
	Plans   int           `json:"plans"`
	Median  time.Duration `json:"median_ns"`
	Longest time.Duration `json:"longest_ns"`
	// Skipped counts the plans by how many blocks passed them over. It includes older plans that were still waiting.
	Skipped map[int]int `json:"skipped"`
}

func (w Waits) String() string {
	return fmt.Sprintf("from %.0f s to %.0f s: %d plans confirmed, after %.1f s at the median and %.1f s at most; plans by blocks skipped: %v",
		w.From.Seconds(), w.To.Seconds(), w.Plans, w.Median.Seconds(), w.Longest.Seconds(), w.Skipped)
}

func (j *judge) scheduleAt(height uint64) schedule.Schedule {
	return schedule.OfCommittee(j.CommitteeOfHeight(height))
}

func (j *judge) start(height uint64) time.Time { return j.scheduleAt(height).Start(height) }

// judgeRegisters counts, for each plan, the blocks that were made within the claim's time and could have held it.
// A fault before that time may have lost the plan, so it is then given the time in which a client sends it again.
func (j *judge) judgeRegisters(c history.Claim) {
	w := Waits{From: c.From.Sub(j.Due(0)), To: c.To.Sub(j.Due(0)), Skipped: map[int]int{}}
	var waits []time.Duration
	for _, id := range slices.Sorted(maps.Keys(j.draws)) {
		d := j.draws[id]
		first := d.id.FirstHeight(j.Params)
		handed, fresh := d.began.Add(Handing), d.began.After(c.From)
		if !fresh {
			handed = c.From.Add(j.scheduleAt(first).Span()*5/4 + Handing)
		}
		for j.start(first).Before(handed) {
			first++
		}
		skipped, height := 0, first
		for ; j.start(height+1).Before(c.To) && (d.stamp == nil || height < d.stamp.Height); height++ {
			skipped++
		}
		if j.start(first+1).Before(c.To) && (fresh || d.stamp == nil || d.stamp.Height >= first) {
			j.judgeWait(c, d, first, skipped)
			w.Skipped[skipped]++
		}
		if fresh && d.began.Before(c.To) && d.stamp != nil {
			waits = append(waits, d.confirmed.Sub(d.began))
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		w.Plans, w.Median, w.Longest = len(waits), waits[len(waits)/2], waits[len(waits)-1]
	}
	j.Figures.Waits = append(j.Figures.Waits, w)
}

// judgeWait is given the first block that could have held a plan. That plan can be confirmed once the next is certified.
func (j *judge) judgeWait(c history.Claim, d *draw, first uint64, skipped int) {
	j.require(Registers, skipped <= c.Skips, "%s, begun at %v, was not in the %d blocks from height %d on", d.id, j.at(d.began), skipped, first)
	if third := j.start(first + 2); c.Faultless && third.Before(c.To) {
		j.require(Registers, d.stamp != nil && d.confirmed.Before(third), "%s, begun at %v, was not confirmed within two blocks", d.id, j.at(d.began))
	}
}
