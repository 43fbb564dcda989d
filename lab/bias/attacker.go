package bias

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The offsets of V and R in a commitment, from docs/SPEC.md.
const atV, atR = 2, 98

// stockSize is how many dealings of its own the coalition can choose among.
const stockSize = 64

// An attacker is the colluders' pooled keys, and the mathematics that they
// allow. It never changes, and is never told whether the beacon is weakened.
type attacker struct {
	*spec.Chain
	members []int
	keys    map[int]*keys.Private

	dk       []curve.Scalar // in the order of members
	lagrange []curve.Scalar // to interpolate their shares alone
	pooled   curve.Scalar   // Σ lagrange·dk
	weights  [][]curve.Scalar

	// The coalition deals from a fixed stock of constant polynomials with one r.
	// That adds no randomness, costs next to nothing, and lets each of its
	// hosts know the others' secrets.
	r       curve.Scalar
	stock   []seat
	secrets map[string]curve.Scalar // by encoded V
}

// A seat is one dealer's place in a set that is being weighed.
type seat struct {
	dealer   int
	foreseen curve.G1 // its secret, as far as pooled keys can tell
	dealing  []byte   // if it is honest
	pvss.Sharing
	secret curve.Scalar // if it is the coalition's
}

func newAttacker(c *spec.Chain, private map[int]*keys.Private) *attacker {
	a := &attacker{Chain: c, members: slices.Sorted(maps.Keys(private)), keys: private,
		weights: pascal(c.RoundsPerEpoch, c.Quorum()), r: curve.HashToScalar("lab-r"), secrets: map[string]curve.Scalar{}}
	var one curve.Scalar
	zero := curve.NewSecret(bytes.NewReader(make([]byte, 64)))
	for _, m := range a.members {
		// The key itself, as 0 + 1·dk: an attacker has no use for constant time.
		dk, factor := private[m].Decryption.Respond(zero, *one.SetOne()), one
		for _, other := range a.members {
			if other != m {
				var above, below curve.Scalar
				factor.Mul(&factor, above.Div(above.SetInt64(int64(other+1)), below.SetInt64(int64(other-m))))
			}
		}
		a.dk, a.lagrange = append(a.dk, dk), append(a.lagrange, factor)
		a.pooled.Add(&a.pooled, dk.Mul(&dk, &factor))
	}
	var masks []curve.G1
	for _, m := range c.Members {
		masks = append(masks, curve.Mul1(chaintest.Must(curve.ParseG1(m.EncryptionKey)), a.r))
	}
	for i := range byte(stockSize) {
		s := seat{secret: curve.HashToScalar("lab-stock", []byte{i})}
		s.foreseen, s.V, s.R = curve.Mul1(pvss.H, s.secret), curve.Mul2(curve.Gen2, s.secret), curve.Mul1(curve.Gen1, a.r)
		for _, mask := range masks {
			s.C = append(s.C, curve.Add1(s.foreseen, mask))
		}
		a.stock, a.secrets[string(curve.AppendG2(nil, s.V))] = append(a.stock, s), s.secret
	}
	return a
}

// pascal returns the weight of each dealer in each round.
func pascal(rounds, dealers int) [][]curve.Scalar {
	w := make([][]curve.Scalar, rounds)
	for j := range w {
		w[j] = make([]curve.Scalar, dealers)
		for k := range w[j] {
			if w[j][k].SetOne(); j > 0 && k > 0 {
				w[j][k].Add(&w[j-1][k], &w[j][k-1])
			}
		}
	}
	return w
}

func (a *attacker) wants(round uint64, s curve.G1) bool {
	return wanted(a.Randomness(round, s.Bytes()))
}

// foresee interpolates the colluders' own shares, given encrypted. That is the
// secret if f shares are enough, and otherwise noise.
func (a *attacker) foresee(r curve.G1, encrypted []curve.G1) curve.G1 {
	return curve.Sub1(curve.Combine(encrypted, a.lagrange), curve.Mul1(r, a.pooled))
}

// ones counts the rounds of an epoch that would go the coalition's way.
func (a *attacker) ones(epoch uint64, secrets []curve.G1) (count int) {
	for j, s := range secrets {
		if a.wants(a.FirstRound(epoch)+uint64(j), s) {
			count++
		}
	}
	return count
}

// sign makes a dealing, with a proof that holds only if s is from the stock.
func (a *attacker) sign(epoch uint64, s seat) []byte {
	context := a.Scheme().Context(epoch, s.dealer)
	// The nonces are 1, which gives away secrets that were never secret.
	c := curve.HashToScalar("deal-proof", context, curve.AppendG2(nil, s.V), curve.AppendG1(nil, s.R),
		curve.AppendG2(nil, curve.Gen2), curve.AppendG1(nil, curve.Gen1))
	proof := c.Marshal()
	for _, x := range []curve.Scalar{s.secret, a.r} {
		proof = append(proof, x.Mul(&x, &c).Add(&x, new(curve.Scalar).SetOne()).Marshal()...)
	}
	return a.Scheme().Sign(epoch, s.dealer, a.keys[s.dealer].Dealing, s.Sharing, proof)
}

// minus returns s − factor·other: valid shares of a secret that nobody knows.
func minus(s pvss.Sharing, factor curve.Scalar, other pvss.Sharing) pvss.Sharing {
	v := curve.Mul2(other.V, factor)
	rest := pvss.Sharing{V: *v.Sub(&s.V, &v), R: curve.Sub1(s.R, curve.Mul1(other.R, factor))}
	for i, c := range other.C {
		rest.C = append(rest.C, curve.Sub1(s.C[i], curve.Mul1(c, factor)))
	}
	return rest
}

// offer returns a colluder's dealings for an honest maker. Given an honest
// member's, it makes its own cancel those.
func (a *attacker) offer(height uint64, member int, victim []byte) (dealings []byte, err error) {
	for i, size := 0, a.Scheme().Size(); i < a.EpochsPerBlock; i++ {
		epoch, s := a.FirstEpoch(height)+uint64(i), a.stock[member%stockSize]
		if s.dealer = member; victim != nil {
			sharing, err := a.Scheme().Parse(epoch, victim[i*size:][:size])
			if err != nil {
				return nil, err
			}
			s.Sharing = minus(s.Sharing, *new(curve.Scalar).SetOne(), sharing)
		}
		dealings = append(dealings, a.sign(epoch, s)...)
	}
	return dealings, nil
}

// pool is how many honest members' dealings the coalition waits for.
func (a *attacker) pool() int { return min(a.Quorum()-len(a.members)+spare, a.Size()-len(a.members)) }

// propose returns a height's dealer sets, given honest members' dealings for
// it, and how many ones they promise. It returns none if the coalition would rather make no block.
func (a *attacker) propose(height uint64, honest [][]byte, t tactic) ([]dealing.Set, int, error) {
	sets, ones, size := make([]dealing.Set, a.EpochsPerBlock), make([]int, a.EpochsPerBlock), a.Scheme().Size()
	err := inParallel(a.EpochsPerBlock, func(i int) error {
		epoch, pool := a.FirstEpoch(height)+uint64(i), make([]seat, len(honest))
		for k, all := range honest {
			var err error
			if pool[k], err = a.seatOf(epoch, all[i*size:][:size]); err != nil {
				return fmt.Errorf("an honest dealing: %w", err)
			}
		}
		var seats []seat
		seats, ones[i] = a.weigh(epoch, pool, t)
		sets[i] = a.assemble(epoch, seats, t)
		return nil
	})
	total := 0
	for _, count := range ones {
		total += count
	}
	if err != nil || t == abort && a.tooFew(total) {
		return nil, 0, err
	}
	return sets, total, nil
}

// tooFew reports whether a block that promises so many ones is worse than a fresh draw.
func (a *attacker) tooFew(ones int) bool { return 2*ones < a.EpochsPerBlock*a.RoundsPerEpoch }

func (a *attacker) seatOf(epoch uint64, honest []byte) (s seat, err error) {
	s.dealer, s.dealing = dealing.Dealer(honest), honest
	if s.Sharing, err = a.Scheme().Parse(epoch, honest); err != nil {
		return s, err
	}
	var encrypted []curve.G1
	for _, m := range a.members {
		encrypted = append(encrypted, s.C[m])
	}
	s.foreseen = a.foresee(s.R, encrypted)
	return s, nil
}

// weigh draws sets that hold every colluder, and returns the most promising.
func (a *attacker) weigh(epoch uint64, pool []seat, t tactic) (best []seat, most int) {
	random := rand.New(rand.NewPCG(epoch, 0))
	for try := 0; try == 0 || try < setsWeighed(a.RoundsPerEpoch) && t != abort && t != hide; try++ {
		random.Shuffle(len(pool), func(i, k int) { pool[i], pool[k] = pool[k], pool[i] })
		seats := slices.Clone(pool[:a.Quorum()-len(a.members)])
		for _, m := range a.members {
			s := a.stock[random.IntN(stockSize)]
			s.dealer = m
			seats = append(seats, s)
		}
		slices.SortFunc(seats, func(x, y seat) int { return x.dealer - y.dealer })
		secrets, rounds, forgers := make([]curve.G1, len(seats)), a.RoundsPerEpoch, a.forgers(seats)
		for k, s := range seats {
			if t != cancel || slices.Contains(forgers, k) {
				secrets[k] = s.foreseen
			}
		}
		if t == cancel {
			rounds = len(forgers)
		}
		if ones := a.ones(epoch, pvss.Mix1(secrets, rounds)); best == nil || ones > most {
			best, most = seats, ones
		}
	}
	return best, most
}

// forgers returns the seats that cancel the others. Each takes over one round.
func (a *attacker) forgers(seats []seat) (places []int) {
	for k, s := range seats {
		if a.keys[s.dealer] != nil && len(places) < mostForgers(a.RoundsPerEpoch) {
			places = append(places, k)
		}
	}
	return places
}

// forge has the forgers subtract what all the other seats put into the epoch's
// first rounds. Those then hold only secrets from the stock.
func (a *attacker) forge(seats []seat) {
	forgers := a.forgers(seats)
	vs, rs, rows := make([]curve.G2, len(seats)), make([]curve.G1, len(seats)), make([][]curve.G1, len(seats))
	for k, s := range seats {
		if rows[k] = make([]curve.G1, a.Size()); !slices.Contains(forgers, k) {
			vs[k], rs[k], rows[k] = s.V, s.R, slices.Clone(s.C)
		}
	}
	vs, rs, rows = pvss.Mix2(vs, len(forgers)), pvss.Mix1(rs, len(forgers)), pvss.MixRows(rows, len(forgers))
	for j := range forgers {
		// Factors that add up to one in round j, and to nothing in the other rounds.
		equations := make([][]curve.Scalar, len(forgers))
		for i := range equations {
			for _, k := range forgers {
				equations[i] = append(equations[i], a.weights[i][k])
			}
			equations[i] = append(equations[i], curve.Scalar{})
		}
		equations[j][len(forgers)].SetOne()
		for i, factor := range solve(equations) {
			s := &seats[forgers[i]]
			s.Sharing = minus(s.Sharing, factor, pvss.Sharing{V: vs[j], R: rs[j], C: rows[j]})
		}
	}
}

// assemble builds a dealer set from seats as an honest maker would, but checks nothing.
func (a *attacker) assemble(epoch uint64, seats []seat, t tactic) (set dealing.Set) {
	if t == cancel {
		a.forge(seats)
	}
	var rows [][]curve.G1
	for _, s := range seats {
		if s.dealing == nil {
			s.dealing = a.sign(epoch, s)
		}
		set.Commitments, rows = append(set.Commitments, s.dealing[:dealing.CommitmentSize]...), append(rows, slices.Clone(s.C))
	}
	if a.Scheme().Mixed {
		rows = pvss.MixRows(rows, a.RoundsPerEpoch)
	}
	set.PutShares(slices.Concat(rows...))
	return set
}

// inParallel leaves a core for the rounds that are falling due.
func inParallel(count int, work func(i int) error) error {
	var g errgroup.Group
	g.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
	for i := range count {
		g.Go(func() error { return work(i) })
	}
	return g.Wait()
}
