package member

import (
	"slices"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/spec"
)

// A jury says whose word counts for what cannot be undone: erasing keys, adopting an address, and ending as fooled.
// It rests on a committee that is known to be true, and is as strict as if that committee had founded the chain.
type jury struct {
	faults int
	// The committees before the one that it rests on, and those from that one on.
	before, since []*spec.Committee
}

// newJury returns the jury that rests on one of the committees. The later ones may be forged, so its f is that of
// the largest. And the true one may have grown since, which only the names that the member can call will tell.
func newJury(committees []*spec.Committee, restsOn uint64, names []string) jury {
	j := jury{before: committees[:restsOn], since: committees[restsOn:]}
	j.faults = spec.Faults(len(slices.DeleteFunc(slices.Clone(names), j.hasLeft)))
	for _, c := range j.since {
		j.faults = max(j.faults, c.Faults())
	}
	return j
}

// hasLeft reports whether a name's seat had gone for good by then. No f allows for its machine, so it has no say.
func (j jury) hasLeft(name string) bool {
	return len(j.before) > 0 && !hasSeatIn(j.since, name) && hasSeatIn(j.before, name)
}

// isConvincedBy reports whether some sources are more machines than can collude, given a way to count those.
func (j jury) isConvincedBy(sources []string, machines func([]string) int) bool {
	hasLeft := func(source string) bool { return j.hasLeft(addresses.NameOf(source)) }
	return machines(slices.DeleteFunc(slices.Clone(sources), hasLeft)) > j.faults
}

// strangersTo returns what reports whether a source's name has no seat in any of the committees. It is then no witness
// for them. On a true lineage it is no member yet, and a fork would add the colluders who joined after it branched off.
func strangersTo(committees []*spec.Committee) func(source string) bool {
	isStranger := map[string]bool{} // since a lineage can be long
	return func(source string) bool {
		if _, isKnown := isStranger[source]; !isKnown {
			isStranger[source] = !hasSeatIn(committees, addresses.NameOf(source))
		}
		return isStranger[source]
	}
}

func hasSeatIn(committees []*spec.Committee, name string) bool {
	return slices.ContainsFunc(committees, func(c *spec.Committee) bool { _, seated := c.Find(name); return seated })
}

func (s *Services) juryOf(c *spec.Committee) jury {
	return newJury(s.Chain.Committees(), c.Number, slices.Concat(s.listed(), s.learnedBeyondLineage()))
}

// beyondCollusion returns what reports whether some sources must include an honest one.
// Two committees are known to be true, the first and the newest that was witnessed. The jury of either will do.
func (s *Services) beyondCollusion(m *hearing.Machine) func(sources []string) bool {
	first, last := s.juryOf(s.Chain.Committee(0)), s.juryOf(s.witnessed())
	return func(sources []string) bool {
		return first.isConvincedBy(sources, m.Count) || last.isConvincedBy(sources, m.Count)
	}
}

// hasShrunk reports whether fewer peers would have to confirm, once the newest committee had been witnessed.
// The member asks while the leavers still run, since the larger count may need them.
func (s *Services) hasShrunk() bool {
	faults := s.juryOf(s.Chain.Newest()).faults
	return faults < s.juryOf(s.Chain.Committee(0)).faults && faults < s.juryOf(s.witnessed()).faults
}
