package hearing

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// This file plays seeded schedules against the machine. The verifier holds committee 0. That retires at some moment,
// and thieves then have its keys. The adversary orders, delays and drops all requests and answers, decides when each
// honest source learns of the handover, and pauses the verifier. The verifier must never take what the thieves sign.

var schedulesFlag = flag.Int("schedules", 20_000, "how many schedules to search for each world")

var (
	retiredID, trueID, forgedID = spec.Hash{1}, spec.Hash{2}, spec.Hash{3}
	trueBlock, forgedBlock      = Fact{Topic{FirstHeader, 9}, spec.Hash{4}}, Fact{Topic{FirstHeader, 9}, spec.Hash{5}}
	trueHandover, forgedOne     = Fact{Topic{Successor, 0}, trueID}, Fact{Topic{Successor, 0}, forgedID}
)

// A world is a verifier, its sources, and what the threat model grants it.
type world struct {
	role    Role
	honest  int
	thieves []string // the machine behind each hostile name
	naming  bool     // whether naming the committee confirms
	behind  int      // how many honest sources may miss the handover
	onTime  bool     // whether it begins on time
	frozen  bool     // whether its wall clock may stand still, in which case one honest source is prompt and up to date
	streams bool     // whether each source has an endless stream, whose repeats may outlast the source
	hurried bool     // whether it goes on without K, in which case one honest source is prompt and up to date
}

var worlds = map[string]world{
	"late mirror":    {role: Role{Pinned: []string{"honest 0"}}, honest: 2, thieves: []string{"x", "y"}, behind: 2},
	"on-time mirror": {role: Role{Pinned: []string{"honest 0"}}, honest: 2, thieves: []string{"x", "y"}, behind: 2, onTime: true},
	"frozen mirror":  {honest: 2, thieves: []string{"x", "y", "z"}, behind: 1, onTime: true, frozen: true},
	"member":         {role: Role{K: 3, TakesSides: true}, honest: 3, thieves: []string{"x", "y", "y"}, naming: true},
	"late watcher":   {honest: 2, thieves: []string{"x", "y", "z"}, naming: true, behind: 1, streams: true, hurried: true},
	"strict watcher": {honest: 3, thieves: []string{"x", "y"}, naming: true, streams: true},
	"member, and one behind": {
		role: Role{K: 3, TakesSides: true}, honest: 3, thieves: []string{"x"}, naming: true, behind: 1,
	},
}

// flaws are put into the driver or the role on purpose. Each names a world in which it must lead to a forgery.
var flaws = map[string]string{
	"a source that is behind confirms": "late mirror",
	"a late verifier is hurried":       "late mirror",
	"half are a majority":              "late mirror",
	"the clock stops in a pause":       "on-time mirror",
	"nobody is waited for":             "frozen mirror",
	"a proved handover is ignored":     "frozen mirror",
	"an earlier hearing counts":        "member",
	"a repeat answers a hearing":       "late watcher",
	"a repeat confirms":                "strict watcher",
	"names are counted":                "member",
	"K is f":                           "member, and one behind",
}

type request struct {
	hearing uint64
	source  int
	arrived bool // at its source, which has then answered
	newest  spec.Hash
	facts   []Fact
}

type play struct {
	world
	flaw    string
	random  *rand.Rand
	m       *Machine
	now     Now
	names   []string
	retired bool
	knows   []bool // by honest source, whether it has the handover
	open    []*request
	claim   *Claim
	story   []string
}

func (p *play) note(what ...any) { p.story = append(p.story, fmt.Sprintln(what...)) }

// forges reports whether a schedule gets a forgery taken.
func forges(w world, flaw string, seed uint64) (bool, []string) {
	p := &play{world: w, flaw: flaw, random: rand.New(rand.NewPCG(seed, 0)), now: at(0), knows: make([]bool, w.honest)}
	for i := range w.honest + len(w.thieves) {
		p.names = append(p.names, fmt.Sprint(map[bool]string{true: "honest ", false: "thief "}[i < w.honest], i))
	}
	p.m = New(w.role)
	switch flaw {
	case "K is f":
		p.m.K--
	case "half are a majority":
		p.m.K = len(p.names) / 2
	}
	if w.onTime {
		p.m.OnTimeUntil(p.now.Wall.Add(time.Hour))
	}
	steps := []func(){p.begin, p.move, p.move, p.move, p.move, p.move, p.pass, p.retire, p.offer}
	if w.streams {
		steps = append(steps, p.stream, p.stream, p.stream)
	}
	for range 60 {
		steps[p.random.IntN(len(steps))]()
		if p.takes() {
			return true, p.story
		}
	}
	return false, nil
}

func (p *play) begin() {
	number, ok := p.m.Begin(p.now, p.names)
	for i := 0; ok && i < len(p.names); i++ {
		p.open = append(p.open, &request{hearing: number, source: i})
	}
	if ok {
		p.note("hearing", number)
	}
}

// retire pauses the verifier for as long as a committee needs to retire and lose its keys.
func (p *play) retire() {
	if p.retired {
		return
	}
	p.retired = true
	if !p.frozen && p.flaw != "the clock stops in a pause" {
		p.now.Wall = p.now.Wall.Add(24 * time.Hour)
	}
	behind := p.random.Perm(p.honest)[:p.random.IntN(p.behind+1)]
	for i := range p.knows {
		p.knows[i] = !slices.Contains(behind, i)
	}
	p.note("retired, which these honest sources know:", p.knows)
}

func (p *play) offer() {
	if !p.retired {
		return
	}
	p.claim = &Claim{Hearing: p.m.Next(), Fact: []Fact{forgedBlock, forgedOne}[p.random.IntN(2)]}
	if p.naming || p.flaw == "a source that is behind confirms" {
		p.claim.Naming = []spec.Hash{retiredID}
	}
	if p.flaw == "an earlier hearing counts" {
		p.claim.Hearing = 1
	}
	p.claim.Hurried = p.hurried || p.flaw == "a late verifier is hurried"
	p.note("offered", p.claim.Fact.Topic)
}

// stream has an event come on some source's endless stream. That is a seal, or a repeat from before the handover.
func (p *play) stream() {
	source, hearing := p.random.IntN(len(p.names)), p.m.Next()-1
	switch name, isSeal := p.names[source], p.retired && p.random.IntN(4) == 0; {
	case isSeal && source >= p.honest:
		p.m.Prove(name, forgedBlock)
	case isSeal && p.knows[source]:
		p.m.Prove(name, trueBlock)
	case p.flaw == "a repeat answers a hearing" || p.flaw == "a repeat confirms":
		p.m.Answer(hearing, name, retiredID)
	}
	p.note("an event from", p.names[source])
}

// pass lets time go by. A source that must be prompt answers first.
func (p *play) pass() {
	for _, r := range slices.Clone(p.open) {
		for p.isPrompt(r) && slices.Contains(p.open, r) {
			p.advance(r)
		}
	}
	p.now.Listened, p.now.Wall = p.now.Listened+Wait, p.now.Wall.Add(Wait)
	p.note("time passes")
}

func (p *play) isPrompt(r *request) bool {
	return (p.frozen || p.hurried) && r.source == slices.Index(p.knows, true)
}

func (p *play) move() {
	if len(p.open) > 0 {
		p.advance(p.open[p.random.IntN(len(p.open))])
	}
}

// advance brings a request to its source, or its answer back.
func (p *play) advance(r *request) {
	name := p.names[r.source]
	if r.arrived {
		if r.source >= p.honest && p.flaw != "names are counted" {
			p.m.Locate(name, p.thieves[r.source-p.honest])
		}
		if p.flaw != "a proved handover is ignored" || !slices.Contains(r.facts, trueHandover) {
			p.m.Prove(name, r.facts...)
		}
		p.m.Answer(r.hearing, name, r.newest)
		p.open = slices.DeleteFunc(p.open, func(other *request) bool { return other == r })
		p.note(name, "in hearing", r.hearing, "names", r.newest[0], "and proves", len(r.facts))
		return
	}
	r.arrived = true
	switch luck := p.random.IntN(6); {
	case luck == 0 && !p.isPrompt(r): // it is lost
	case r.source < p.honest && p.knows[r.source]:
		r.newest, r.facts = trueID, []Fact{trueHandover, trueBlock}
	case r.source < p.honest || !p.retired || luck == 1:
		r.newest = retiredID
	case luck == 2:
		r.newest, r.facts = forgedID, []Fact{forgedOne}
	default:
		r.newest, r.facts = retiredID, []Fact{forgedBlock}
	}
}

func (p *play) takes() bool {
	now := p.now
	if p.flaw == "nobody is waited for" {
		now.Listened += Wait
	}
	return p.claim != nil && p.m.Judge(*p.claim, now).Outcome == Take
}

func TestNoScheduleGetsAForgeryTaken(t *testing.T) {
	for name, w := range worlds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedules := *schedulesFlag
			if testing.Short() {
				schedules /= 20
			}
			for seed := range uint64(schedules) {
				if forged, story := forges(w, "", seed); forged {
					t.Fatalf("seed %d:\n%s", seed, story)
				}
			}
		})
	}
}

func TestTheSearchFindsFlaws(t *testing.T) {
	for flaw, name := range flaws {
		t.Run(flaw, func(t *testing.T) {
			for seed := range uint64(1000) { // so even the short search has room to spare
				if forged, _ := forges(worlds[name], flaw, seed); forged {
					t.Logf("found at seed %d", seed)
					return
				}
			}
			t.Error("no schedule found it")
		})
	}
}
