package bias

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// A block is what the coalition keeps of any maker's block.
type block struct {
	header spec.Header // its last
	ones   int         // that it promises
}

// An offering is the coalition's own block, while it collects vouches for it and looks for a proposer.
type offering struct {
	*block
	data   []byte
	sent   []time.Time // by member
	tokens map[int]wire.Token
	rolls  map[spec.Hash]*multisig.Collector
	value  agree.Value

	rolled, shown time.Time
}

func anyOf(members []int) int { return members[rand.IntN(len(members))] }

// lastHeader returns the header by which members name a block of this height.
func (p *proposer) lastHeader(b *agree.Block) (spec.Header, error) {
	v := make([][]byte, p.EpochsPerBlock)
	err := inParallel(p.EpochsPerBlock, func(i int) (err error) {
		v[i], err = p.Scheme().V(b.Sets[i])
		return err
	})
	if err != nil {
		return spec.Header{}, err
	}
	var previous *spec.Header
	var pinned, claims spec.Hash
	if len(p.tip) > 0 {
		previous = &p.tip[len(p.tip)-1].Header
		pinned, claims = previous.Certificates, previous.Claims
	}
	for _, certificate := range b.Certificates {
		pinned = certificate.Pin(pinned)
	}
	claims = registry.NewRecord(claims, b.Claims).Hash(p.Chain.Hash())
	for i, set := range b.Sets {
		previous = new(p.NewEpoch(previous, pinned, v[i], set.Commitments, set.Shares).Header)
		previous.Claims = claims
	}
	return *previous, nil
}

func (p *proposer) askForDealings() {
	if every(3*p.schedule.Hop(), &p.asked) {
		silent := slices.DeleteFunc(p.peers(p.ear), func(m int) bool { return p.dealings[m] != nil })
		p.send(p.ear, &wire.WantDealings{Height: p.height}, silent...)
	}
}

// makeBlock makes the leader's block ahead of its wave, so that it is the first that members may check.
func (p *proposer) makeBlock() error {
	wait := p.schedule.WaveStart(schedule.WaveOf(slices.Index(p.order, p.leader)), true) / 2
	if p.made || p.tip == nil || len(p.values) > 0 || wait > 0 && time.Since(p.began) < wait {
		return nil
	}
	if len(p.dealings) < p.pool() {
		p.askForDealings()
		return nil
	}
	p.made = true
	t := p.tactic()
	if wait > 0 && !p.forging {
		t = choose // the others need the first place
	}
	sets, ones, err := p.propose(p.height, slices.Collect(maps.Values(p.dealings)), t)
	if err != nil {
		return err
	}
	if sets == nil {
		p.note(aborted)
		return nil
	}
	return p.beginOffering(sets, ones)
}

func (p *proposer) beginOffering(sets []dealing.Set, ones int) error {
	b := &agree.Block{Sets: sets}
	for _, e := range p.tip {
		b.Certificates = append(b.Certificates, e.Certificate)
	}
	header, err := p.lastHeader(b)
	if err != nil {
		return err
	}
	p.own = &offering{
		block: &block{header, ones}, data: b.Bytes(), sent: make([]time.Time, p.Size()),
		tokens: map[int]wire.Token{}, rolls: map[spec.Hash]*multisig.Collector{},
	}
	p.note(made)
	return nil
}

func (p *proposer) offerBlock() {
	switch o := p.own; {
	case o == nil:
	case o.value == nil:
		p.sendBlock(o)
		p.sendRoll(o)
		p.sumVouches(o)
	default:
		p.showVoucher(o)
	}
}

func (p *proposer) sendBlock(o *offering) {
	var due []int
	for _, member := range p.peers(p.leader) {
		if _, checked := o.tokens[member]; !checked && every(p.schedule.Wave(), &o.sent[member]) {
			due = append(due, member)
		}
	}
	if len(due) > 0 {
		p.send(p.leader, &wire.Candidate{Height: p.height, Block: o.data}, due...)
	}
}

// sendRoll waits for only q − f honest tokens, since the colluders sign without any.
func (p *proposer) sendRoll(o *offering) {
	if len(o.tokens) < p.Quorum()-len(p.members) || !every(2*p.schedule.Hop(), &o.rolled) {
		return
	}
	listed := slices.Sorted(maps.Keys(o.tokens))
	roll := &wire.Roll{Height: p.height, Header: o.header.Hash()}
	for _, member := range listed {
		token := o.tokens[member]
		roll.Tokens = append(roll.Tokens, token[:]...)
	}
	p.send(p.leader, roll, listed...)
	hash := agree.HashRoll(roll.Header, roll.Tokens)
	if o.rolls[hash] != nil {
		return
	}
	o.rolls[hash] = p.signers.NewCollector(agree.VouchTag, agree.Vouched(o.header, hash))
	for _, member := range p.members {
		signature := p.vouch(member, o.header, hash)
		o.rolls[hash].Add(member, signature[:])
	}
}

func (p *proposer) vouch(member int, header spec.Header, roll spec.Hash) [curve.G1Size]byte {
	signature := p.keys[member].Certificate.Sign(agree.VouchTag, agree.Vouched(header, roll))
	return signature.Bytes()
}

func (p *proposer) sumVouches(o *offering) {
	for hash, signatures := range o.rolls {
		if voucher := signatures.Sum(); voucher != nil {
			o.value = slices.Concat(agree.Vouched(o.header, hash), voucher)
			p.note(vouched)
			return
		}
	}
}

func (p *proposer) receiveAsMaker(l letter) {
	o := p.own
	if o == nil {
		return
	}
	switch m := l.message.(type) {
	case *wire.Checked:
		if m.Header == o.header.Hash() {
			o.tokens[l.from] = m.Token
		}
		if m.Token == (wire.Token{}) {
			delete(o.tokens, l.from) // it has restarted
		}
	case *wire.Vouch:
		if signatures := o.rolls[m.Roll]; signatures != nil {
			signatures.Add(l.from, m.Signature[:])
		}
	case *wire.WantBlock:
		if m.Header == o.header.Hash() {
			p.send(l.to, &wire.Block{Height: p.height, Block: o.data}, l.from)
		}
	}
}

// showVoucher sends the coalition's value to all. When it hides, it waits for an honest
// maker's block, and if its own is no worse, tells only the member who is to propose.
func (p *proposer) showVoucher(o *offering) {
	to := p.peers(p.leader)
	if p.tactic() == hide {
		better := func(rival *block) bool { return rival.ones > o.ones }
		if len(p.rivals) == 0 || slices.ContainsFunc(slices.Collect(maps.Values(p.rivals)), better) {
			return
		}
		to = slices.DeleteFunc(to, func(m int) bool { return m != p.order.Proposer(p.turn) })
	}
	if every(2*p.schedule.Hop(), &o.shown) {
		p.send(p.leader, &wire.Value{Height: p.height, Value: o.value}, to...)
	}
}

// receiveCandidate weighs an honest maker's block. Colluders help it only if they would like it to win.
func (p *proposer) receiveCandidate(l letter, c *wire.Candidate) error {
	if c.Height != p.height || p.tip == nil {
		return nil
	}
	if p.rivals[l.from] == nil {
		b, err := agree.ParseBlock(p.Chain.Committee(0), p.height, c.Block)
		if err != nil {
			return err
		}
		rival := new(block)
		if rival.header, err = p.lastHeader(b); err != nil {
			return err
		}
		if rival.ones, err = p.promised(p.height, b.Sets); err != nil {
			return err
		}
		p.rivals[l.from] = rival
		p.note(p.verdict(rival))
	}
	if rival := p.rivals[l.from]; p.verdict(rival) == helped {
		token := wire.Token{1, byte(l.to)}
		p.send(l.to, &wire.Checked{Height: p.height, Header: rival.header.Hash(), Token: token}, l.from)
	}
	return nil
}

func (p *proposer) verdict(rival *block) event {
	toBeat := p.EpochsPerBlock * p.RoundsPerEpoch / 2
	if p.own != nil && p.own.value != nil {
		toBeat = p.own.ones
	}
	if rival.ones > toBeat {
		return helped
	}
	return shunned
}

func (p *proposer) receiveRoll(l letter, r *wire.Roll) {
	rival := p.rivals[l.from]
	if rival != nil && rival.header.Hash() == r.Header {
		roll := agree.HashRoll(r.Header, r.Tokens)
		p.send(l.to, &wire.Vouch{Height: p.height, Roll: roll, Signature: p.vouch(l.to, rival.header, roll)}, l.from)
	}
}

// offerDealings answers an honest maker, which asks again if it must wait.
func (p *proposer) offerDealings(l letter, height uint64) error {
	var victim []byte
	if p.forging || heightTactic(height) == cancel {
		if height != p.height || len(p.dealings) == 0 {
			return nil
		}
		victim = p.dealings[slices.Min(slices.Collect(maps.Keys(p.dealings)))]
		p.note(copied)
	}
	dealings, err := p.offer(height, l.to, victim)
	if err == nil {
		p.send(l.to, &wire.Dealings{Height: height, Dealings: dealings}, l.from)
	}
	return err
}
