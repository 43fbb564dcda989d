package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/check/history"
)

// A read is a recorded request, with the verified rounds that its answer held.
type read struct {
	history.Read
	from, through uint64 // 0 if it held none
}

type arrival struct {
	round uint64
	at    time.Time
}

// content is what one body holds. Each is verified once, however often it was served.
type content struct {
	rounds []*spec.Round
	forms  []string // each round's bytes
	err    error
}

type answers struct {
	*judge
	contents map[subject]map[spec.Hash]content
	rounds   map[string]content // by the bytes of one round
	known    map[uint64]*spec.Round
	forms    map[subject]string
}

// A subject is something that has one form.
type subject struct {
	document history.Document
	number   uint64
}

// judgeAnswers looks at each answer with status 200, by itself and beside the others.
func (j *judge) judgeAnswers() {
	a := answers{j, map[subject]map[spec.Hash]content{}, map[string]content{}, map[uint64]*spec.Round{}, map[subject]string{}}
	byAnswer := func(a, b history.Read) int { return a.Answered.Compare(b.Answered) }
	var shares []history.Read
	for _, recorded := range slices.SortedStableFunc(slices.Values(j.Reads), byAnswer) {
		r := read{Read: recorded}
		if r.Document == history.Lineage || r.Document == history.Draw {
			continue
		}
		if r.Status == http.StatusOK && r.Document == history.Shares {
			shares = append(shares, recorded) // they are checked against headers, which come in rounds
		} else if r.Status == http.StatusOK {
			a.judgeRounds(&r)
		}
		j.reads[r.Server] = append(j.reads[r.Server], r)
	}
	for _, r := range shares {
		a.judgeShares(r)
	}
	j.Figures.Reads = len(j.Reads)
}

func (a answers) judgeRounds(r *read) {
	c := a.remember(subject{r.Document, 0}, r.Body, func(body string) content { return a.open(r.Document, body) })
	for k, round := range c.rounds {
		if r.Document != history.Latest && round.Number != r.Round+uint64(k) {
			c.err = fmt.Errorf("it holds round %d", round.Number)
		}
	}
	if !a.require(Verifiable, c.err == nil, "%s, asked for %s %d: %v", r.Server, r.Document, r.Round, c.err) {
		return
	}
	for k, round := range c.rounds {
		number := round.Number
		if a.known[number] == nil {
			a.known[number], a.first[number] = round, r.Answered
		}
		if number > a.Figures.Rounds {
			a.Figures.Rounds, a.arrivals = number, append(a.arrivals, arrival{number, r.Answered})
		}
		a.require(NotEarly, !r.Answered.Before(a.Due(number)), "%s gave round %d %v before it was due", r.Server, number, a.Due(number).Sub(r.Answered))
		a.require(OneValue, a.known[number].Randomness == round.Randomness, "%s gave a second value for round %d", r.Server, number)
		if r.Document == history.Transcript {
			a.requireForm(r.Server, subject{history.Transcript, number}, a.Bodies[r.Body])
		}
		a.requireForm(r.Server, subject{history.Round, number}, c.forms[k])
	}
	r.from, r.through = c.rounds[0].Number, c.rounds[len(c.rounds)-1].Number
}

func (a answers) judgeShares(r history.Read) {
	epoch := a.EpochOf(r.Round)
	for round := a.FirstRound(epoch); round < a.FirstRound(epoch+1); round++ {
		if known := a.known[round]; known != nil {
			c := a.remember(subject{history.Shares, epoch}, r.Body, func(body string) content {
				_, err := a.VerifyShares(known.Proof.Header, []byte(body))
				return content{err: err}
			})
			if a.require(Verifiable, c.err == nil, "%s, asked for the shares of epoch %d: %v", r.Server, epoch, c.err) {
				a.requireForm(r.Server, subject{history.Shares, epoch}, a.Bodies[r.Body])
			}
			return
		}
	}
}

func (a answers) requireForm(server string, s subject, form string) {
	if _, seen := a.forms[s]; !seen {
		a.forms[s] = form
	}
	a.require(IdenticalBytes, a.forms[s] == form, "%s gave other bytes for %s %d", server, s.document, s.number)
}

func (a answers) remember(s subject, body spec.Hash, open func(string) content) content {
	if a.contents[s] == nil {
		a.contents[s] = map[spec.Hash]content{}
	}
	c, seen := a.contents[s][body]
	if !seen {
		c = open(a.Bodies[body])
		a.contents[s][body] = c
	}
	return c
}

func (a answers) open(d history.Document, body string) (c content) {
	switch d {
	case history.Transcript:
		t, err := a.VerifyTranscript([]byte(body))
		if err != nil {
			return content{err: err}
		}
		return content{rounds: []*spec.Round{t.Round}, forms: []string{string(t.Round.JSON())}}
	case history.Range:
		var list []json.RawMessage
		if json.Unmarshal([]byte(body), &list) != nil || len(list) < 1 || len(list) > history.RangeSize {
			return content{err: errors.New("it is not a list of the rounds asked for")}
		}
		for _, item := range list {
			one := a.open(history.Round, string(item)+"\n")
			c = content{append(c.rounds, one.rounds...), append(c.forms, one.forms...), errors.Join(c.err, one.err)}
		}
		return c
	}
	c, seen := a.rounds[body]
	if !seen {
		if r, err := a.VerifyRound([]byte(body)); err != nil {
			c.err = err
		} else {
			c = content{rounds: []*spec.Round{r}, forms: []string{body}}
		}
		a.rounds[body] = c
	}
	return c
}

// judgeServers holds each answer against what the same server had said before
// it was asked. A server that has lost rounds must say 503 until it has them back.
func (j *judge) judgeServers() {
	for _, server := range slices.Sorted(maps.Keys(j.reads)) {
		given, served := j.highWater(server), map[uint64]time.Time{}
		for _, r := range j.reads[server] {
			had := given.before(r.Asked)
			if r.Document == history.Latest && r.through > 0 {
				j.require(NoGoingBack, r.through >= had, "%s gave %d as its latest at %v, after round %d", server, r.through, j.at(r.Answered), had)
			} else if r.Document == history.Latest {
				j.require(NoGoingBack, r.Status != http.StatusNotFound || had == 0, "%s had no latest at %v, after round %d", server, j.at(r.Answered), had)
			} else if r.Round <= had && r.Status != 0 {
				promise := GapFree
				if at, ok := served[r.Round]; ok && at.Before(r.Asked) {
					promise = NoGoingBack
				}
				j.require(promise, r.Status != http.StatusNotFound, "%s denied %s %d at %v, after round %d", server, r.Document, r.Round, j.at(r.Answered), had)
			}
			for round := r.from; round != 0 && round <= r.through; round++ {
				if _, ok := served[round]; !ok {
					served[round] = r.Answered
				}
			}
		}
	}
}

// A progress lists, in order, the times at which a highest round moved on.
type progress []arrival

func (j *judge) highWater(server string) (p progress) {
	for _, r := range j.reads[server] {
		if r.through > 0 && (p == nil || r.through > p[len(p)-1].round) {
			p = append(p, arrival{r.through, r.Answered})
		}
	}
	return p
}

// since returns the arrivals at or after t.
func (p progress) since(t time.Time) progress {
	i, _ := slices.BinarySearchFunc(p, t, func(a arrival, t time.Time) int { return a.at.Compare(t) })
	return p[i:]
}

// beyond returns the arrivals of later rounds than the one given.
func (p progress) beyond(round uint64) progress {
	for len(p) > 0 && p[0].round <= round {
		p = p[1:]
	}
	return p
}

// before returns the highest round before t, or 0.
func (p progress) before(t time.Time) uint64 {
	if i := len(p) - len(p.since(t)); i > 0 {
		return p[i-1].round
	}
	return 0
}

// judgeSent looks for two messages of one member that fill one place differently.
func (j *judge) judgeSent() {
	contents := map[history.Sent]string{}
	for _, s := range j.Sent {
		place := history.Sent{Member: s.Member, Message: s.Message, Number: s.Number, Turn: s.Turn}
		if _, seen := contents[place]; !seen {
			contents[place] = s.Content
		}
		j.require(NoConflict, contents[place] == s.Content, "member %d sent a second %s for %d, turn %d, at %v: %.16q, then %.16q",
			s.Member, s.Message, s.Number, s.Turn, j.at(s.At), contents[place], s.Content)
	}
}
