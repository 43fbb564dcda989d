package bias

import (
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// A study is all that the coalition knows of one dealer set.
type study struct {
	*attacker
	epoch    uint64
	own      []place    // the coalition's dealers
	unknown  []int      // the places of the others
	rs       []curve.G1 // by round
	foreseen []curve.G1
	shares   [][]pvss.Share // the colluders', by round

	early  [][]pvss.Share // honest members', by round
	opened []*curve.G1
	acted  []bool
}

// A place is a colluder's position in a dealer set, and the secret that it dealt.
type place struct {
	index, member int
	secret        curve.Scalar
}

func (a *attacker) study(epoch uint64, set dealing.Set) (*study, error) {
	rounds := a.RoundsPerEpoch
	s := &study{attacker: a, epoch: epoch, shares: make([][]pvss.Share, rounds), opened: make([]*curve.G1, rounds), acted: make([]bool, rounds)}
	for k := range a.Quorum() {
		commitment := set.Commitments[k*dealing.CommitmentSize:]
		if secret, ok := a.secrets[string(commitment[atV:atR])]; ok {
			s.own = append(s.own, place{k, dealing.Dealer(commitment), secret})
		} else {
			s.unknown = append(s.unknown, k)
		}
	}
	rs, err := a.Scheme().R(set)
	if err != nil {
		return nil, err
	}
	s.rs, s.early = rs, make([][]pvss.Share, rounds)
	encrypted := make([][]curve.G1, rounds)
	for i, m := range a.members {
		column, err := a.Scheme().Encrypted(set, m)
		if err != nil {
			return nil, err
		}
		for j, c := range column {
			encrypted[j] = append(encrypted[j], c)
			s.shares[j] = append(s.shares[j], pvss.Share{Member: m, S: curve.Sub1(c, curve.Mul1(rs[j], a.dk[i]))})
		}
	}
	for j, r := range rs {
		s.foreseen = append(s.foreseen, a.foresee(r, encrypted[j]))
	}
	return s, nil
}

// studyBlock studies every set of a height.
func (a *attacker) studyBlock(height uint64, sets []dealing.Set) ([]*study, error) {
	studies := make([]*study, len(sets))
	return studies, inParallel(len(sets), func(i int) (err error) {
		studies[i], err = a.study(a.FirstEpoch(height)+uint64(i), sets[i])
		return err
	})
}

// promised returns how many ones another's block promises.
func (a *attacker) promised(height uint64, sets []dealing.Set) (ones int, err error) {
	studies, err := a.studyBlock(height, sets)
	if err != nil {
		return 0, err
	}
	for _, s := range studies {
		ones += a.ones(s.epoch, s.foreseen)
	}
	return ones, nil
}

// holdsForgery reports whether a colluder's dealing in the set is not from the stock.
func (a *attacker) holdsForgery(set dealing.Set) bool {
	for commitment := range slices.Chunk(set.Commitments, dealing.CommitmentSize) {
		if _, known := a.secrets[string(commitment[atV:atR])]; !known && a.keys[dealing.Dealer(commitment)] != nil {
			return true
		}
	}
	return false
}

// part returns what the given dealers put into round j.
func (s *study) part(j int, dealers []place) curve.G1 {
	var sum, term curve.Scalar
	for _, d := range dealers {
		sum.Add(&sum, term.Mul(&s.weights[j][d.index], &d.secret))
	}
	return curve.Mul1(pvss.H, sum)
}

// extrapolate guesses round j from the rounds before it. Each of those is one
// equation in the honest secrets, so it is right if there are at most j.
func (s *study) extrapolate(j int) (guess curve.G1, ok bool) {
	count := min(j, len(s.unknown))
	if count == 0 || slices.Contains(s.opened[:count], nil) {
		return guess, false
	}
	rows := make([][]curve.Scalar, count)
	for a, k := range s.unknown[:count] {
		for i := range count {
			rows[a] = append(rows[a], s.weights[i][k])
		}
		rows[a] = append(rows[a], s.weights[j][k])
	}
	// The factors apply to the honest part of each round, so ours is taken out and put back.
	factors, points := solve(rows), []curve.G1{pvss.H}
	var ours, weight, term curve.Scalar
	for _, d := range s.own {
		weight = s.weights[j][d.index]
		for i := range factors {
			weight.Sub(&weight, term.Mul(&factors[i], &s.weights[i][d.index]))
		}
		ours.Add(&ours, term.Mul(&weight, &d.secret))
	}
	for _, p := range s.opened[:count] {
		points = append(points, *p)
	}
	return curve.Combine(points, append([]curve.Scalar{ours}, factors...)), true
}

// solve takes equations whose last column is the right-hand side. These need no
// pivoting, since every leading minor of Pascal's matrix is positive.
func solve(rows [][]curve.Scalar) (x []curve.Scalar) {
	var inverse, product curve.Scalar
	for c, pivot := range rows {
		inverse.Inverse(&pivot[c])
		for i := c; i < len(pivot); i++ {
			pivot[i].Mul(&pivot[i], &inverse)
		}
		for a, row := range rows {
			for i, factor := c, row[c]; i < len(row) && a != c; i++ {
				row[i].Sub(&row[i], product.Mul(&factor, &pivot[i]))
			}
		}
	}
	for _, row := range rows {
		x = append(x, row[len(rows)])
	}
	return x
}

// dissenters returns the colluders that should not reveal round j, if its
// secret is the given one: as many as will make the bit 1, were they dropped.
func (s *study) dissenters(j int, secret curve.G1) []int {
	round := s.FirstRound(s.epoch) + uint64(j)
	if s.wants(round, secret) {
		return nil
	}
	for stay := range tries {
		members, dropped := slices.Clone(s.members), []place(nil)
		for i, d := range s.own {
			if stay>>i&1 == 0 {
				dropped = append(dropped, d)
			} else {
				members = slices.DeleteFunc(members, func(m int) bool { return m == d.member })
			}
		}
		if s.wants(round, curve.Sub1(secret, s.part(j, dropped))) {
			return members
		}
	}
	return s.members
}
