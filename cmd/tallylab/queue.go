package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/lab/chaos"
)

// An entry is a scenario in the queue of "tallylab chaos".
type entry struct {
	chaos.Scenario                     // its name ends in its own setting, if it has one
	adjust         func(*chaos.Config) // applies that setting
	seconds        int                 // about how long it takes
}

// readQueue returns an entry for each of the command's arguments, and for "all" one for each scenario.
func readQueue(arguments []string) (queue []entry, err error) {
	for _, argument := range arguments {
		names, setting, hasSetting := strings.Cut(argument, ":")
		adjust := func(*chaos.Config) {}
		if hasSetting {
			if adjust, err = readSetting(setting); err != nil {
				return nil, err
			}
		}
		scenarios, err := findScenarios(names)
		if err != nil {
			return nil, err
		}
		for _, s := range scenarios {
			seconds := chaos.Seconds(s)
			s.Name += strings.TrimPrefix(argument, names)
			queue = append(queue, entry{s, adjust, seconds})
		}
	}
	return queue, nil
}

func readSetting(setting string) (func(*chaos.Config), error) {
	count, isCount := strings.CutPrefix(setting, "members=")
	members, err := strconv.Atoi(count)
	switch {
	case isCount && err == nil:
		return func(c *chaos.Config) { c.Members = members }, nil
	case setting == "at-make":
		return func(c *chaos.Config) { c.AtMake = true }, nil
	case setting == "few-readers":
		return func(c *chaos.Config) { c.FewReaders = true }, nil
	}
	return nil, fmt.Errorf("a scenario's own setting is at-make, few-readers or members=N, and not %q", setting)
}

func findScenarios(sequence string) ([]chaos.Scenario, error) {
	all := chaos.Scenarios()
	if sequence == "all" {
		return all, nil
	}
	var parts []chaos.Scenario
	for name := range strings.SplitSeq(sequence, "+") {
		i := slices.IndexFunc(all, func(s chaos.Scenario) bool { return s.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q; \"tallylab chaos\" lists them", name)
		}
		parts = append(parts, all[i])
	}
	return []chaos.Scenario{chaos.Sequence(parts...)}, nil
}

// longestFirst sorts a queue so that a run of it does not end by waiting for a few.
func longestFirst(queue []entry) {
	slices.SortStableFunc(queue, func(a, b entry) int { return cmp.Compare(b.seconds, a.seconds) })
}
