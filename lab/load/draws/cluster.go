package draws

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// Dead is the fault of members that are killed at the genesis time.
const Dead = "dead"

// faulty returns f members, who are a third of each mirror's upstreams, and never its own.
func (c Config) faulty() (members []int) {
	f := spec.Faults(c.Members)
	for i := 1; c.Fault != "" && len(members) < f; i += 3 {
		if i%(f+1) == 0 {
			members = append(members, i+1)
		} else {
			members = append(members, i)
		}
	}
	return members
}

// layOut settles each process's command, and starts nothing.
func (c Config) layOut(net *devnet.Net, keys []*draw.Organiser) error {
	hostile := c.Fault != "" && c.Fault != Dead
	if hostile && byzantine.Adversaries()[c.Fault] == nil {
		return fmt.Errorf("--fault is %s or an attack that \"tallylab chaos\" lists, not %q", Dead, c.Fault)
	}
	for _, p := range net.All() {
		for i := 0; c.Flood > 0 && i < len(keys); i++ {
			p.Argv = append(p.Argv, "--organiser", keys[i].Key().String())
		}
	}
	if c.Network.Plain() && !hostile {
		return nil
	}
	var numbers []string
	for _, i := range c.faulty() {
		numbers = append(numbers, strconv.Itoa(i))
	}
	conditions := filepath.Join(net.Dir, "conditions.json")
	for i, p := range net.Members {
		p.Argv = slices.Concat([]string{c.Lab, "member"}, p.Argv[2:], c.Network.Args(), []string{"--conditions", conditions})
		if hostile && slices.Contains(c.faulty(), i) {
			deeds := filepath.Join(net.Dir, "logs", p.Name+".sent")
			p.Argv = append(p.Argv, "--adversary", c.Fault, "--colluders", strings.Join(numbers, ","), "--sent", deeds)
		}
	}
	return harness.Fair(c.Members).Save(conditions)
}
