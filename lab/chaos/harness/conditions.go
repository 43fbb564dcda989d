package harness

import (
	"encoding/json"
	"os"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// Conditions are the network, the clocks and the orders that a cluster's members live with.
// They are in a file, so that a member which restarts finds them unchanged.
type Conditions struct {
	// Blocked[a][b] is 1 if nothing that a sends reaches b.
	Blocked [][]byte
	// Resets counts, for each member, how often all its connections were broken.
	Resets []int
	// Skew is how far each member's clock is ahead.
	Skew []time.Duration
	// SlowSyncs is what each sync takes longer, for the members that it names.
	SlowSyncs map[int]time.Duration
	// Riggings take the order of some heights away from chance.
	Riggings []Rigging
	// Newcomers names the members that are not in the genesis. In the lists above, they follow those that are.
	Newcomers []string
	Weather
}

// Number returns a member's place in the lists, or -1 if no condition applies to it.
func (c *Conditions) Number(chain *spec.Chain, name string) int {
	if member, ok := chain.Committee(0).Find(name); ok {
		return member
	}
	if i := slices.Index(c.Newcomers, name); i >= 0 {
		return chain.Committee(0).Size() + i
	}
	return -1
}

// Weather applies to every link, in each direction.
type Weather struct {
	Delay, Jitter time.Duration
	// Loss is the share of packets lost. TCP sends them again, so each holds up
	// its connection for a timeout and a round trip.
	Loss float64
}

// Lag is how long after [Conditions.Save] a member may still go by the old conditions.
const Lag = 20 * time.Millisecond

// Fair returns the conditions of n members with a perfect network and true clocks.
func Fair(n int) *Conditions {
	c := &Conditions{Resets: make([]int, n), Skew: make([]time.Duration, n)}
	for range n {
		c.Blocked = append(c.Blocked, make([]byte, n))
	}
	return c
}

// Save replaces the file in one step.
func (c *Conditions) Save(path string) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// A gauge reads the conditions from their file, when they are wanted.
type gauge struct {
	path string

	mu      sync.Mutex
	checked time.Time
	file    *os.File // held open, so that no later file can have its identity
	info    os.FileInfo
	current *Conditions
}

func (g *gauge) read() *Conditions {
	if g.path == "" {
		return g.current
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.checked) < Lag {
		return g.current
	}
	g.checked = time.Now()
	if info, err := os.Stat(g.path); err != nil || os.SameFile(info, g.info) {
		return g.current
	}
	file, err := os.Open(g.path)
	if err != nil {
		return g.current
	}
	g.file.Close()
	g.file = file
	g.info, _ = file.Stat()
	if fresh := new(Conditions); json.NewDecoder(file).Decode(fresh) == nil {
		g.current = fresh
	}
	return g.current
}
