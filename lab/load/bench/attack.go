package bench

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// corrupt hands the attacker f members, who are the first makers and proposers of the
// window's first height. They are not measured, but they share the machine.
func (b *bench) corrupt() error {
	if b.Attack == "" {
		return nil
	} else if byzantine.Adversaries()[b.Attack] == nil {
		return fmt.Errorf("there is no attack called %q; \"tallylab chaos\" lists them with the other scenarios", b.Attack)
	} else if b.Down > 0 {
		return errors.New("an attack takes every member that may be faulty, so it cannot go with --down")
	} else if f := spec.Faults(b.Members); b.Makers < 0 || b.Makers > f {
		return fmt.Errorf("--attack-makers must be 0 to %d", f)
	}
	s, height := schedule.Of(b.chain), uint64(1)
	for s.Start(height).Before(s.Due(max(b.first, byzantine.Onset+1))) {
		height++
	}
	var colluders []int
	var numbers []string
	for i := range spec.Faults(b.Members) {
		colluders, numbers = append(colluders, i), append(numbers, strconv.Itoa(i))
	}
	path, conditions := filepath.Join(b.net.Dir, "conditions.json"), harness.Fair(b.Members)
	makers, proposers := colluders[:b.Makers], colluders[b.Makers:max(b.Makers, harness.InARow(s))]
	conditions.Riggings = []harness.Rigging{{Height: height, Makers: makers, Proposers: proposers}}
	for i, p := range b.net.Members {
		p.Argv = slices.Concat([]string{b.Lab, "member"}, p.Argv[2:], []string{"--conditions", path})
		if i < len(colluders) {
			deeds := filepath.Join(b.net.Dir, "logs", p.Name+".sent")
			p.Argv = append(p.Argv, "--adversary", b.Attack, "--colluders", strings.Join(numbers, ","), "--sent", deeds)
		}
	}
	b.up = b.up[len(colluders):]
	return conditions.Save(path)
}
