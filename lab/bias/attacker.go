package bias

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/dealing"
	"tallyglass.example/tallyglass/internal/keys"
	"tallyglass.example/tallyglass/internal/pvss"
)

// Offsets in a commitment, from docs/SPEC.md.
const atV, atR = 2, 98

const stockSize = 64

// An attacker is the colluders' pooled keys, and the mathematics that they
// allow. It never changes, and is never told whether the beacon is weakened.
type attacker struct {
	*beacon.Chain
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

func newAttacker(c *beacon.Chain, private map[int]*keys.Private) *attacker {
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
	return curve.Sub1(curve.Combine1(encrypted, a.lagrange), curve.Mul1(r, a.pooled))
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

// minus returns s less the others' sharings: valid shares of a secret that nobody knows.
func minus(s seat, others ...seat) seat {
	sums := make([]curve.G1Sum, len(s.C))
	for i := range sums {
		sums[i].FromAffine(&s.C[i])
	}
	for _, o := range others {
		s.V.Sub(&s.V, &o.V)
		s.R = curve.Sub1(s.R, o.R)
		for i, c := range o.C {
			sums[i].AddMixed(c.Neg(&c))
		}
	}
	s.C = curve.Affine1(sums)
	return s
}

// offer returns a colluder's dealings for an honest proposer. Given an honest
// member's, it makes its own cancel those.
func (a *attacker) offer(height uint64, member int, victim []byte) (dealings []byte, err error) {
	for i, size := 0, a.Scheme().Size(); i < a.Cap; i++ {
		epoch, s := a.FirstEpoch(height)+uint64(i), a.stock[member%stockSize]
		if s.dealer = member; victim != nil {
			sharing, err := a.Scheme().Parse(epoch, victim[i*size:][:size])
			if err != nil {
				return nil, err
			}
			s = minus(s, seat{Sharing: sharing})
		}
		dealings = append(dealings, a.sign(epoch, s)...)
	}
	return dealings, nil
}

// pool is how many honest members' dealings the coalition waits for.
func (a *attacker) pool() int { return min(a.Quorum()-len(a.members)+spare, a.Size()-len(a.members)) }

// propose returns a height's dealer sets, given honest members' dealings for
// it. It returns none if the coalition would rather give up its turn.
func (a *attacker) propose(height uint64, honest [][]byte, t tactic) ([]dealing.Set, error) {
	sets, ones, size := make([]dealing.Set, a.Cap), make([]int, a.Cap), a.Scheme().Size()
	err := inParallel(a.Cap, func(i int) error {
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
	if err != nil || t == abort && a.tooFew(ones) {
		return nil, err
	}
	return sets, nil
}

// tooFew reports whether a block's epochs promise fewer ones than a fresh draw.
func (a *attacker) tooFew(ones []int) bool {
	total := 0
	for _, count := range ones {
		total += count
	}
	return 2*total < a.Cap*a.RoundsPerEpoch
}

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
	for try := 0; try == 0 || try < tries && t != abort; try++ {
		random.Shuffle(len(pool), func(i, k int) { pool[i], pool[k] = pool[k], pool[i] })
		seats := slices.Clone(pool[:a.Quorum()-len(a.members)])
		for _, m := range a.members {
			s := a.stock[random.IntN(stockSize)]
			s.dealer = m
			seats = append(seats, s)
		}
		slices.SortFunc(seats, func(x, y seat) int { return x.dealer - y.dealer })
		secrets, forger := make([]curve.G1, len(seats)), a.forger(seats)
		for k, s := range seats {
			secrets[k] = s.foreseen
		}
		for k := 0; t == cancel && k < len(seats); k++ {
			if k != forger {
				secrets[forger] = curve.Sub1(secrets[forger], secrets[k])
			}
		}
		if ones := a.ones(epoch, pvss.Mix1(secrets, a.RoundsPerEpoch)); best == nil || ones > most {
			best, most = seats, ones
		}
	}
	return best, most
}

// forger returns the seat that cancels the others. The epoch's first round,
// which is the plain sum, is then a secret from the stock.
func (a *attacker) forger(seats []seat) int {
	return slices.IndexFunc(seats, func(s seat) bool { return s.dealer == a.members[0] })
}

// assemble is Scheme.Choose without its scruples.
func (a *attacker) assemble(epoch uint64, seats []seat, t tactic) (set dealing.Set) {
	if k := a.forger(seats); t == cancel {
		seats[k] = minus(seats[k], slices.Concat(seats[:k], seats[k+1:])...)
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
	for _, share := range slices.Concat(rows...) {
		set.Shares = curve.AppendG1(set.Shares, share)
	}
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
