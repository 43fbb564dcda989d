package load

// LagIn returns the lag of the deliveries of some rounds. What was missed counts as infinite.
func (r *Result) LagIn(rounds []uint64) Times {
	var lag Histogram
	for _, number := range rounds {
		round := r.tally.round(number)
		lag.Merge(&round.Lag)
		lag[bucket(Forever)] += int64(r.tally.Crowd) - round.Lag.total()
	}
	return lag.Times()
}
