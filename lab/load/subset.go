package load

// calm is the most of a machine that its host may take in a period, for that period's figures to be the machine's own.
const calm = 0.05

// LagIn returns the lag of the deliveries of some rounds. What was missed counts as infinite.
func (r *Result) LagIn(rounds []uint64) Times {
	var lag Histogram
	for _, number := range rounds {
		r.tally.addLag(&lag, number)
	}
	return lag.Times()
}

// ReadsIn returns the times of the reads in the periods after some rounds, and how many of them were lost.
func (r *Result) ReadsIn(rounds []uint64) (_ Times, lost int64) {
	var reads Histogram
	for _, number := range rounds {
		reads.Merge(&r.tally.round(number).Reads)
	}
	return reads.Times(), reads[bucket(Forever)]
}

// CalmLagIn is [Result.LagIn] for the loads of several virtual machines. It leaves out a machine's
// round if the host took much of that machine meanwhile, and says what share of the deliveries is left.
func CalmLagIn(rounds []uint64, machines []*Result) (_ Times, share float64) {
	var lag Histogram
	owed := 0
	for _, r := range machines {
		owed += r.tally.Crowd * len(rounds)
		for _, number := range rounds {
			if r.tally.round(number).Stolen < calm {
				r.tally.addLag(&lag, number)
			}
		}
	}
	return lag.Times(), float64(lag.total()) / float64(max(owed, 1))
}

func (t *tally) addLag(sum *Histogram, number uint64) {
	round := t.round(number)
	sum.Merge(&round.Lag)
	sum[bucket(Forever)] += int64(t.Crowd) - round.Lag.total()
}
