package load

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Crowd is clients that connect, and then all ask for one document at one moment.
type Crowd struct {
	URL, Path string
	Clients   int       // at most about 19,000, so a larger crowd is several processes
	At        time.Time // which they can share
}

// Run returns a line that counts the answers by status and body, and says how long they took.
func (c Crowd) Run(ctx context.Context) (string, error) {
	s, err := newServer(c.URL)
	if err != nil {
		return "", err
	}
	ctx, stop := context.WithDeadline(ctx, c.At.Add(6*Grace))
	defer stop()
	r := &run{checker: newChecker(nil)}
	defer r.checker.finish(newTally())
	w, err := r.newWorker(ctx)
	if err != nil {
		return "", err
	}
	g := &gathering{worker: w, at: c.At, outcomes: map[string]int{}, names: map[uint64]string{}}
	w.unfinished = c.Clients // nobody makes room for another by leaving
	for i := range c.Clients {
		w.at(time.Now().Add(time.Duration(i)*connectEach), func() {
			conn := w.dial(s, &identity{tls: newTLS(1)}, g)
			w.at(c.At, func() {
				if conn.open() {
					conn.send(c.Path, -1, "")
				}
			})
		})
	}
	w.loop.Run(ctx)
	for range w.unfinished {
		g.note("no answer")
	}
	took, outcomes := g.took, g.outcomes
	var counts []string
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		counts = append(counts, fmt.Sprint(outcomes[outcome], " got ", outcome))
	}
	slices.Sort(took)
	return fmt.Sprintf("%s; half within %v, all within %v", strings.Join(counts, ", "),
		took[len(took)/2].Round(time.Millisecond), took[len(took)-1].Round(time.Millisecond)), nil
}

// A gathering notes what the clients of a crowd get.
type gathering struct {
	*worker
	at       time.Time
	took     []time.Duration
	outcomes map[string]int
	names    map[uint64]string // of bodies, by their quick hash
}

func (g *gathering) note(outcome string) {
	g.took = append(g.took, time.Since(g.at))
	g.outcomes[outcome]++
	g.finish()
}

func (g *gathering) answered(_ *conn, answer *response) {
	hash := g.checker.hash(answer.body)
	if g.names[hash] == "" {
		sum := sha256.Sum256(answer.body)
		g.names[hash] = fmt.Sprintf("(%d bytes, %x)", len(answer.body), sum[:4])
	}
	g.note(fmt.Sprint(answer.status, " ", g.names[hash]))
}

func (g *gathering) broken(c *conn) {
	if !c.dialled {
		g.note("no connection")
	} else if !c.used {
		g.note("no answer")
	}
}
