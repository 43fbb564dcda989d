// Textbook runs the literal commit-then-reveal beacon in one process, and prints
// what a round costs one node. It is the design that Tallyglass started from.
//
// Every round, every member deals a secret with a proof for each share, checks
// everybody else's, and then reveals. The secret of a dealer that refuses is
// rebuilt from its shares (Schoenmakers 1999; Cascudo and David 2017). The
// network, signatures and agreement on the dealings are left out, and would
// only add to the cost.
//
//	go run -C experiments ./textbook
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"text/tabwriter"
	"time"

	ed "filippo.io/edwards25519"
)

func main() {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(out, "n\trefuse\tcommit\tcheck\treveal\trebuild\tms a node a round\tKB of dealings\t")
	for _, n := range []int{16, 40, 120} {
		for _, refusing := range []int{1, (n - 1) / 3} {
			c, err := round(n, refusing)
			if err != nil {
				log.Fatal(err)
			}
			ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
			fmt.Fprintf(out, "%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%d\t\n", n, refusing, ms(c.commit), ms(c.check),
				ms(c.reveal), ms(c.rebuild), ms(c.commit+c.check+c.reveal+c.rebuild), n*(32+n*pairSize)/1000)
		}
	}
	out.Flush()
}

// A cost is the time that member 0 spends in each step.
type cost struct{ commit, check, reveal, rebuild time.Duration }

func timed(total *time.Duration, work func()) {
	start := time.Now()
	work()
	*total += time.Since(start)
}

// round plays one round in which the last dealers refuse to reveal. It fails
// unless the value is the one that they would have given by revealing.
func round(n, refusing int) (mine cost, err error) {
	c, private := newCommittee(n)
	costs := make([]cost, n)
	dealings, secrets, sum := make([]dealing, n), make([]*ed.Scalar, n), ed.NewScalar()
	for i := range n {
		p := randomPolynomial(c.threshold)
		timed(&costs[i].commit, func() { dealings[i] = c.commit(i, p) })
		secrets[i] = p[0]
		sum.Add(sum, p[0])
	}
	for _, d := range dealings[1:] {
		timed(&costs[0].check, func() { err = errors.Join(err, c.check(d)) })
	}
	value := ed.NewIdentityPoint()
	for i := 0; i < n && err == nil; i++ {
		var part *ed.Point
		if i < n-refusing {
			timed(&costs[0].reveal, func() { part, err = dealings[i].revealed(secrets[i]) })
		} else {
			decryptions := make([]decryption, c.threshold)
			for m := range decryptions {
				timed(&costs[m].rebuild, func() { decryptions[m] = c.decrypt(dealings[i], m, private[m]) })
			}
			timed(&costs[0].rebuild, func() { part, err = c.rebuild(dealings[i], decryptions) })
		}
		if err == nil {
			value.Add(value, part)
		}
	}
	if err == nil && !same(value, mul(sum, h)) {
		err = errors.New("refusing to reveal changed the value")
	}
	return costs[0], err
}
