package bias

import (
	"fmt"
	"io"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

// LoadPool judges networks that ran side by side as one run. Each folder has all the records of one.
// It takes exactly as many as were planned, so that none can be left out for its result.
// The rounds of a network that was cut short count too, but the run is then void.
func LoadPool(folders ...string) (*Result, error) {
	var networks []*Result
	for _, folder := range folders {
		network, err := loadSoFar(folder)
		if err != nil {
			return nil, err
		}
		networks = append(networks, network)
	}
	first := networks[0]
	all := &Result{plan: first.plan, chain: first.chain, samples: first.samples}
	all.Rounds = 0
	all.judge(nil)
	for i, network := range networks {
		same := slices.IndexFunc(networks, func(other *Result) bool { return other.chain.Hash() == network.chain.Hash() })
		if same < i {
			return nil, fmt.Errorf("%s and %s hold the same chain", folders[same], folders[i])
		}
		if network.plan != first.plan || !alike(network.chain, first.chain) {
			return nil, fmt.Errorf("%s and %s differ in their flags or commit", folders[0], folders[i])
		}
		all.absorb(network)
	}
	if planned := max(1, all.Networks); len(networks) != planned {
		return nil, fmt.Errorf("the plan has --networks %d, but the records are of %d", planned, len(networks))
	}
	slices.Sort(all.lags)
	return all, nil
}

// alike reports whether two chains differ only in their keys and their start.
func alike(a, b *spec.Chain) bool {
	params := a.Params
	params.StartMS = b.StartMS
	return params == b.Params && a.Size() == b.Size()
}

// absorb adds a network, whose rounds and heights are numbered on from the rounds before.
func (r *Result) absorb(network *Result) {
	for what, numbers := range network.chances {
		for number := range numbers {
			r.count(what, r.Rounds+number)
		}
	}
	for t, ones := range network.byTactic {
		r.byTactic[t].merge(*ones)
	}
	for by, right := range network.guesses {
		r.guesses[by].merge(*right)
	}
	r.bit.merge(network.bit)
	r.computed.merge(network.computed)
	r.Rounds += network.Rounds
	r.blocks += network.blocks
	r.lead = max(r.lead, network.lead)
	r.lags = append(r.lags, network.lags...)
	r.values = append(r.values, network.values...)
	r.costs = append(r.costs, network.costs...)
	r.pooled = append(r.pooled, network)
}

func (r *Result) printNetworks(w io.Writer) {
	fmt.Fprintln(w, "| chain | rounds | frequency | 95% interval | chances |\n| --- | --- | --- | --- | --- |")
	for _, network := range r.pooled {
		fmt.Fprintf(w, "| %s | %v | first at %d heights, own block decided at %d |\n", brief(network.chain.Hash()),
			network.bit, len(network.chances[string(cameFirst)]), len(network.chances[string(decided)]))
	}
	fmt.Fprintln(w)
}
