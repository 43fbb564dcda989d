package bias

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/parts"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A model is a beacon in one process: the real cryptography, attacker, log and
// judge, without sockets or consensus. The coalition has the first place at every
// height, and its shares always arrive first.
type model struct {
	*chaintest.Network
	weakness Weakness
	attacker *attacker
	opener   *opener
	referee  *referee
	honest   []int
	dealer   *pvss.Committee // what honest members deal with
	masks    []*mask.Key     // of the honest members, in their order
	random   io.Reader
	now      time.Time
	forging  bool
	values   []spec.Hash
}

func newModel(n, rounds int, w Weakness) *model {
	net := chaintest.New(1, n, spec.Params{RoundsPerEpoch: rounds, EpochsPerBlock: 1, Form: w.form()})
	m := &model{Network: net, weakness: w, dealer: net.Scheme().Committee, random: chaintest.Random(2),
		referee: &referee{Chain: net.Chain, keys: net.Keys, sent: map[reveal]curve.G1{}}}
	pooled := map[int]*keys.Private{}
	var public []pvss.Key
	for i, k := range net.Keys {
		if public = append(public, pvss.PublicKey(k.Decryption)); slices.Contains(Colluders(n), i) {
			pooled[i] = k
		} else {
			m.honest = append(m.honest, i)
		}
	}
	if m.attacker = newAttacker(net.Chain, pooled); w == Threshold {
		m.dealer = pvss.NewCommittee(public, spec.Faults(n))
	}
	return m
}

func (m *model) play(t *testing.T, rounds uint64) *Result {
	var text bytes.Buffer
	log := newLogbook(&text)
	m.opener = newOpener(m.attacker, func() time.Time { return m.now }, func(from int, s *wire.RevealedShares) { m.referee.hear(from, s) }, log)
	if m.weakness == Sound || m.weakness == Masks {
		m.dealMasks()
	}
	for epoch := uint64(0); uint64(len(m.values)) < rounds; epoch++ {
		set := m.decide(epoch)
		if m.attacker.holdsForgery(set) {
			m.forging = true
			log.note(entry{forgery, epoch + 1, string(cancel), 0})
		}
		m.opener.learn(chaintest.Must(m.attacker.study(epoch, set)))
		m.open(t, epoch, set)
	}
	if err := log.flush(); err != nil {
		t.Fatal(err)
	}
	r := &Result{plan: plan{Rounds: rounds, Weakness: m.weakness}, chain: m.Chain, values: m.values[:rounds]}
	r.judge(parseLog(text.String()))
	return r
}

// dealMasks gives everybody the mask key. Weakened parts get the terms that the patch gives them.
func (m *model) dealMasks() {
	const scalar = 64 // random bytes
	committee, held := parts.Committee(m.Committee(0)), map[int][]byte{}
	for _, i := range m.honest {
		random := m.random
		if m.weakness == Masks {
			term := new(curve.Scalar).SetOne()
			if i == m.honest[0] {
				term.SetInt64(int64(1 - m.Quorum()))
			}
			later := bytes.Repeat(append(make([]byte, scalar-curve.ScalarSize), term.Marshal()...), m.Size())
			random = io.MultiReader(io.LimitReader(random, int64(1+len(m.attacker.members))*scalar), bytes.NewReader(later))
		}
		held[i] = committee.Deal(i, m.Keys[i].Dealing, random)
	}
	for _, i := range m.honest {
		ledger := committee.NewLedger(i, m.Keys[i].Certificate)
		for dealer, part := range held {
			ledger.Add(dealer, part, nil)
		}
		m.masks = append(m.masks, ledger.Key())
	}
	m.opener.masks.Store(new(chaintest.Must(m.attacker.maskKeys(held))))
}

// decide takes the coalition's set if honest members would, and otherwise theirs.
func (m *model) decide(epoch uint64) dealing.Set {
	s, t := m.Scheme(), heightTactic(epoch+1)
	var honest [][]byte
	for _, i := range m.honest {
		sharing, proof := m.dealer.Deal(s.Context(epoch, i), m.random)
		honest = append(honest, s.Sign(epoch, i, m.Keys[i].Dealing, sharing, proof))
	}
	if m.forging {
		t = cancel
	}
	var victim []byte
	if t == cancel {
		victim = honest[0]
	}
	own, ones := m.attacker.mustPropose(epoch+1, honest, t)
	if own != nil {
		if _, err := s.Verify(epoch, own[0]); err != nil && m.weakness != Cancel {
			own = nil
		}
	}
	if own != nil && t != hide {
		return own[0]
	}
	for _, i := range m.attacker.members {
		honest = slices.Insert(honest, 0, chaintest.Must(m.attacker.offer(epoch+1, i, victim)))
	}
	set, _ := s.Choose(epoch, honest)
	if own != nil && ones >= chaintest.Must(m.attacker.promised(epoch+1, []dealing.Set{*set})) {
		return own[0]
	}
	return *set
}

func (a *attacker) mustPropose(height uint64, honest [][]byte, t tactic) ([]dealing.Set, int) {
	sets, ones, err := a.propose(height, honest, t)
	return chaintest.Must(sets, err), ones
}

// open plays an epoch's rounds. Members take the first q shares that pass.
func (m *model) open(t *testing.T, epoch uint64, set dealing.Set) {
	s := m.Scheme()
	v, rs := chaintest.Must(s.V(set)), chaintest.Must(s.R(set))
	var columns [][]curve.G1
	for i := range m.Size() {
		columns = append(columns, chaintest.Must(s.Encrypted(set, i)))
	}
	var values []spec.Hash
	for j, r := range rs {
		round := m.FirstRound(epoch) + uint64(j)
		m.now = m.Due(round).Add(-time.Millisecond)
		for k, key := range m.masks {
			i := m.honest[k]
			early := key.Mask(chaintest.Must(pvss.Decrypt(m.Keys[i].Decryption, r, columns[i][j])), key.Base(round, r))
			m.opener.hearEarly(i, &wire.EarlyShare{Round: round, Key: key.ID, Point: early.RawBytes()})
		}
		m.now = m.Due(round)
		for _, i := range m.honest {
			share := chaintest.Must(pvss.Decrypt(m.Keys[i].Decryption, r, columns[i][j]))
			wide := share.RawBytes()
			m.opener.hear(i, &wire.RevealedShares{First: round, Points: wide[:]})
			m.referee.sent[reveal{round, i}] = share
		}
		var shares []pvss.Share
		for _, i := range slices.Concat(m.attacker.members, m.honest) {
			point, sent := m.referee.sent[reveal{round, i}]
			if share := (pvss.Share{Member: i, S: point}); sent && (m.attacker.keys[i] == nil || s.Committee.Decrypts(share, r, columns[i][j])) {
				shares = append(shares, share)
			}
		}
		secret := pvss.Interpolate(shares[:m.Quorum()])
		if !pvss.Opens(secret, chaintest.Must(curve.ParseG2(v[j*curve.G2Size:][:curve.G2Size]))) {
			t.Fatalf("round %d does not open", round)
		}
		values = append(values, m.Randomness(round, secret.Bytes()))
	}
	if m.weakness == Drop {
		values = chaintest.Must(m.referee.values(epoch, set))
	}
	m.values = append(m.values, values...)
}

func TestTheCoalitionCannotMoveTheBit(t *testing.T) {
	t.Parallel()
	rounds := uint64(350)
	if testing.Short() {
		rounds = 70
	}
	r := newModel(4, 2, Sound).play(t, rounds)
	t.Log(r.bit)
	if r.Broken() != nil || r.Void() != nil {
		t.Error(r.Broken(), r.Void())
	}
	for _, chance := range []string{"dissented withhold", "dissented corrupt", "dissented rush", string(guessByEpoch), "early masks", string(rushedByMasks)} {
		if len(r.chances[chance]) == 0 {
			t.Errorf("never happened: %s", chance)
		}
	}
}

func TestTheSameCoalitionMovesItInEachControl(t *testing.T) {
	for w, finding := range map[Weakness]string{Drop: "not the ones published", Threshold: "whole values were foreseen", Cancel: "forged dealing"} {
		t.Run(string(w), func(t *testing.T) {
			t.Parallel()
			// The weakest attack reaches about 0.70, which fewer rounds do not always tell from 0.55.
			r := newModel(4, 2, w).play(t, 420)
			t.Log(r.bit)
			broken := strings.Join(r.Broken(), "; ")
			if r.Void() != nil || !strings.Contains(broken, "frequency") || !strings.Contains(broken, finding) {
				t.Errorf("%v; found only: %s", r.Void(), broken)
			}
			if got := r.bit.value(); got <= 0.634 {
				t.Errorf("the attacker has grown weaker, and reaches only %.3f", got)
			}
		})
	}
}

func TestTheSameCoalitionForetellsEveryValueFromWeakMasks(t *testing.T) {
	t.Parallel()
	r := newModel(7, 2, Masks).play(t, 20)
	broken := strings.Join(r.Broken(), "; ")
	if r.Void() != nil || !strings.Contains(broken, "guesses by masks") || !strings.Contains(broken, "20 whole values") {
		t.Errorf("%v; found only: %s", r.Void(), broken)
	}
}

func TestARunWithTooFewEarlySharesIsVoid(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	for _, inTime := range []uint64{49, 50} {
		var entries []entry
		for n := uint64(1); n <= 100; n++ {
			entries = append(entries, entry{event: computed, number: n}, entry{event: guessByKeys, number: n},
				entry{event: guessByMasks, number: n, lead: time.Duration(inTime+1) - time.Duration(n)})
		}
		r := &Result{plan: plan{Rounds: 100, Weakness: Sound}, chain: net.Chain, values: make([]spec.Hash, 100)}
		if r.judge(entries); (r.Void() != nil) != (inTime < 50) {
			t.Errorf("%d in time: %v", inTime, r.Void())
		}
	}
}

// One colluder too many leaves two honest dealers for three rounds.
func TestExtrapolationWorksOnceHonestDealersRunOut(t *testing.T) {
	net := chaintest.New(1, 7, spec.Params{RoundsPerEpoch: 3, EpochsPerBlock: 1})
	for _, colluders := range [][]int{{1, 4}, {1, 4, 5}} {
		pooled := map[int]*keys.Private{}
		var honest [][]byte
		for i, k := range net.Keys {
			if slices.Contains(colluders, i) {
				pooled[i] = k
			} else {
				honest = append(honest, net.Scheme().Deal(0, i, k.Dealing, chaintest.Random(uint64(i))))
			}
		}
		a := newAttacker(net.Chain, pooled)
		sets, _ := a.mustPropose(1, honest, choose)
		set := sets[0]
		s := chaintest.Must(a.study(0, set))
		for j, secret := range secretsOf(net, set) {
			guess, _ := s.extrapolate(j)
			if s.opened[j] = &secret; (guess == *s.opened[j]) != (len(colluders) == 3 && j == 2) {
				t.Errorf("%d colluders, round %d: the guess is right: %v", len(colluders), j, guess == *s.opened[j])
			}
		}
	}
}

func TestAnAbsentOrFailingAttackerVoidsTheRun(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	for _, w := range []Weakness{Sound, Drop} {
		r := &Result{plan: plan{Rounds: 100, Weakness: w}, chain: net.Chain, values: slices.Repeat([]spec.Hash{{0x80}, {0x7f}}, 50)}
		if r.judge(nil); r.Broken() != nil || r.Void() == nil {
			t.Errorf("%s: broken: %v; void: %v", w, r.Broken(), r.Void())
		}
	}
}

func TestACoalitionThatNeverWinsFromTheFirstPlaceVoidsTheRun(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1})
	var entries []entry
	for n := uint64(1); n <= 100; n++ {
		for _, e := range []event{cameFirst, computed, guessByKeys, guessByMasks} {
			entries = append(entries, entry{event: e, number: n, detail: string(choose), lead: 1})
		}
	}
	for _, wins := range []int{49, 50} {
		r := &Result{plan: plan{Rounds: 100, Weakness: Sound}, chain: net.Chain, values: make([]spec.Hash, 100)}
		all := slices.Clone(entries)
		for height := range wins {
			all = append(all, entry{event: decided, number: uint64(height + 1), detail: string(choose)})
		}
		if r.judge(all); (r.Void() != nil) != (wins < 50) {
			t.Errorf("%d wins: %v", wins, r.Void())
		}
	}
}

func TestNoPartOfTheCoalitionHasTooManyLinks(t *testing.T) {
	for n, want := range map[int]int{4: 1, 120: 1, 240: 2} {
		parts := split(n, Colluders(n))
		links := 2 * len(parts[0]) * spec.Quorum(n)
		if len(parts) != want || links > maxSockets || !slices.Equal(slices.Concat(parts...), Colluders(n)) {
			t.Errorf("%d members: %v", n, parts)
		}
	}
}

func TestTheBandIsThePromise(t *testing.T) {
	for ones, within := range map[int]bool{49_499: false, 49_500: true, 50_500: true, 50_501: false} {
		r := &Result{bit: rate{ones, Rounds}, guesses: map[event]*rate{guessByKeys: {}, guessByEpoch: {}, guessByMasks: {}}}
		if (r.Broken() == nil) != within {
			t.Errorf("%d ones: %v", ones, r.Broken())
		}
	}
}

func TestATornLogLosesOnlyTheTornLine(t *testing.T) {
	var text bytes.Buffer
	e := entry{computed, 7, "abc", -12 * time.Millisecond}
	for range 2 {
		log := newLogbook(&text)
		log.note(e)
		log.note(e)
		log.flush()
		text.Truncate(text.Len() - 5)
	}
	if got := parseLog(text.String()); !slices.Equal(got, []entry{e, e}) {
		t.Error(got)
	}
}

func TestThePatchesStillApply(t *testing.T) {
	for _, p := range append(slices.Collect(maps.Values(patches)), riggedOrder) {
		if _, err := p.apply("../.."); err != nil {
			t.Error(err)
		}
	}
}

func TestTheColludersHaveTheirOwnHosts(t *testing.T) {
	colluders, hosts := Colluders(120), placement(120, []string{"a", "b"}, []string{"x", "y"})
	for member, host := range hosts {
		if (host >= "x") != slices.Contains(colluders, member) {
			t.Errorf("member %d is on %s", member, host)
		}
	}
}
