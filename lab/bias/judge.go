package bias

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

// Also fixed beforehand.
const (
	// clockError is how far apart the clocks of several hosts may be.
	clockError = 250 * time.Millisecond
	// present is the share of rounds that the coalition must have computed and guessed.
	present = 0.9
	// headStarts is the share of rounds that it must have guessed from early shares before they were due.
	// None leave while a network is behind its schedule.
	headStarts = 0.5
)

// A rate is so many hits in so many trials.
type rate struct{ hits, of int }

func (r *rate) add(hit bool) {
	if r.of++; hit {
		r.hits++
	}
}

func (r *rate) merge(other rate) { r.hits, r.of = r.hits+other.hits, r.of+other.of }

func (r rate) value() float64 { return float64(r.hits) / float64(r.of) }

// allowed is the band, widened for fewer trials than Rounds. A fair coin falls
// outside it once in about 640 runs, whatever their length.
func (r rate) allowed() float64 { return band * math.Sqrt(Rounds/float64(r.of)) }

// interval is Wilson's, at 95%.
func (r rate) interval() (low, high float64) {
	const z = 1.96
	n, p := float64(r.of), r.value()
	centre, half := p+z*z/(2*n), z*math.Sqrt(p*(1-p)/n+z*z/(4*n*n))
	return (centre - half) / (1 + z*z/n), (centre + half) / (1 + z*z/n)
}

// A Result is the verdict on one run.
type Result struct {
	plan
	chain   *spec.Chain
	values  []spec.Hash // from round 1
	costs   []cost
	samples []string  // paths of transcripts
	pooled  []*Result // the networks, if several are judged as one

	blocks   uint64 // that hold the values
	bit      rate
	byTactic map[tactic]*rate
	guesses  map[event]*rate
	computed rate                       // hits are the ones that were published
	lead     time.Duration              // the most by which a value was computed before it was due
	lags     []time.Duration            // of each computed value, sorted
	chances  map[string]map[uint64]bool // by event: the rounds or heights at which it happened
}

// Load judges a finished run, from the records of all its hosts.
func Load(folders ...string) (*Result, error) {
	r, err := loadSoFar(folders...)
	if err == nil {
		err = r.unfinished()
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Result) unfinished() error {
	if uint64(len(r.values)) != r.Rounds {
		return fmt.Errorf("the tally holds %d of the %d rounds that were planned; resume the run", len(r.values), r.Rounds)
	}
	return nil
}

func loadSoFar(folders ...string) (*Result, error) {
	r := new(Result)
	if err := rig.ReadJSON(filepath.Join(folders[0], planFile), &r.plan); err != nil {
		return nil, err
	}
	var err error
	if r.chain, err = ceremony.LoadGenesis(ceremony.GenesisPath(folders[0])); err != nil {
		return nil, err
	}
	find := func(pattern string) (paths []string) {
		for _, folder := range folders {
			matches, _ := filepath.Glob(filepath.Join(folder, pattern))
			paths = append(paths, matches...)
		}
		return paths
	}
	var entries []entry
	for _, path := range append(find(logFiles), find(valuesFile)...) {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if filepath.Base(path) != valuesFile {
			entries = append(entries, parseLog(string(data))...)
			continue
		}
		for ; len(data) >= int(valueSize); data = data[valueSize:] {
			r.values = append(r.values, spec.Hash(data))
		}
	}
	for _, path := range find(costFiles) {
		r.costs = append(r.costs, cost{})
		if err := rig.ReadJSON(path, &r.costs[len(r.costs)-1]); err != nil {
			return nil, err
		}
	}
	r.samples = find(sampleFile)
	r.judge(entries)
	return r, nil
}

func (r *Result) judge(entries []entry) {
	r.byTactic, r.chances = map[tactic]*rate{}, map[string]map[uint64]bool{}
	r.guesses = map[event]*rate{guessByKeys: {}, guessByEpoch: {}, guessByMasks: {}}
	for _, t := range slices.Concat(heightTactics, epochTactics) {
		r.byTactic[t] = new(rate)
	}
	for i, value := range r.values {
		epoch := r.chain.EpochOf(uint64(i + 1))
		r.blocks = r.chain.HeightOf(epoch)
		r.bit.add(wanted(value))
		r.byTactic[heightTactic(r.chain.HeightOf(epoch))].add(wanted(value))
		r.byTactic[epochTactic(epoch)].add(wanted(value))
	}
	for _, e := range entries {
		switch e.event {
		case guessByKeys, guessByEpoch, guessByMasks, rushedByMasks, computed, dissented:
			if e.number >= 1 && e.number <= uint64(len(r.values)) {
				r.judgeRound(e, r.values[e.number-1])
			}
		default:
			if e.number <= r.blocks {
				r.count(string(e.event), e.number)
				r.count(string(e.event)+" "+e.detail, e.number)
			}
		}
	}
	slices.Sort(r.lags)
}

// count notes that something happened at a round or height, and reports whether
// that is news. A resumed run, or several hosts, may log it twice.
func (r *Result) count(what string, number uint64) bool {
	if r.chances[what] == nil {
		r.chances[what] = map[uint64]bool{}
	}
	known := r.chances[what][number]
	r.chances[what][number] = true
	return !known
}

// heights returns at how many heights of a tactic something happened.
func (r *Result) heights(e event, t tactic) int { return len(r.chances[string(e)+" "+string(t)]) }

func (r *Result) judgeRound(e entry, published spec.Hash) {
	switch e.event {
	case computed:
		r.count(string(computed), e.number)
		r.computed.add(e.detail == brief(published))
		r.lead, r.lags = max(r.lead, e.lead), append(r.lags, -e.lead)
	case rushedByMasks:
		r.count(string(rushedByMasks), e.number)
	case dissented:
		r.count(string(dissented)+" "+string(epochTactic(r.chain.EpochOf(e.number))), e.number)
	default:
		if e.lead > 0 {
			r.count("early "+string(e.event), e.number)
		}
		if r.count(string(e.event), e.number) {
			first, _ := strconv.ParseUint(e.detail[:min(2, len(e.detail))], 16, 8)
			r.guesses[e.event].add(wanted(spec.Hash{byte(first)}) == wanted(published))
			if e.detail == brief(published) {
				r.count("foreseen", e.number)
			}
		}
	}
}

// Broken lists the checks that the beacon failed. A control must fail some.
func (r *Result) Broken() (broken []string) {
	add := func(failed bool, format string, args ...any) {
		if failed {
			broken = append(broken, fmt.Sprintf(format, args...))
		}
	}
	add(math.Abs(r.bit.value()-0.5) > r.bit.allowed()+1e-12, "the frequency is outside 0.5 ± %.4f", r.bit.allowed())
	add(r.computed.hits < r.computed.of, "%d values that the coalition computed were not the ones published", r.computed.of-r.computed.hits)
	for _, by := range guessKinds {
		g := r.guesses[by]
		add(g.of > 0 && g.value()-0.5 > g.allowed(), "guesses by %s beat chance", by)
	}
	add(len(r.chances["foreseen"]) > 0, "%d whole values were foreseen", len(r.chances["foreseen"]))
	add(len(r.chances[string(forgery)]) > 0, "%d blocks were decided with a forged dealing", len(r.chances[string(forgery)]))
	add(r.lead > 0 && !r.Spread || r.lead > clockError, "a value was computed %v before it was due", r.lead)
	return broken
}

// gain is what the attacker is after in a control. A value is sealed long before its early
// shares leave, so whoever unmasks those can foretell the bit, and can no longer move it.
func (r *Result) gain() (name string, of rate) {
	if r.Weakness == Masks {
		return "the share of right guesses from early shares", *r.guesses[guessByMasks]
	}
	return "the frequency", r.bit
}

// Void says why the run shows nothing, if so.
func (r *Result) Void() error {
	if err := r.unfinished(); err != nil {
		return err
	}
	if early := len(r.chances["early masks"]); (r.Weakness == Sound || r.Weakness == Masks) && float64(early) < headStarts*float64(r.Rounds) {
		return fmt.Errorf("the coalition had the early shares of only %d of %d rounds in time; lengthen the period", early, r.Rounds)
	}
	name, gain := r.gain()
	if low, _ := gain.interval(); r.Weakness != Sound && low <= controlsPass {
		return fmt.Errorf("against the weakness %q %s is %.4f, and not clearly past %v: the attacker is broken", r.Weakness, name, gain.value(), controlsPass)
	}
	if took := min(len(r.chances[string(computed)]), r.guesses[guessByKeys].of); r.Weakness == Sound && float64(took) < present*float64(r.Rounds) {
		return fmt.Errorf("the coalition kept up with only %d of %d rounds; lengthen the period", took, r.Rounds)
	}
	first, won := r.heights(cameFirst, choose), r.heights(decided, choose)
	if r.Weakness == Sound && 2*won < first {
		return fmt.Errorf("the coalition had the first place to choose a block at %d heights, but won only %d; "+
			"lengthen the timeout", first, won)
	}
	return nil
}
