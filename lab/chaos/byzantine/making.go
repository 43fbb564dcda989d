package byzantine

import (
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// onBlock hands over the valid block that the node has made, once for each height.
func (t *traitor) onBlock(do func(height uint64, block []byte)) {
	var last uint64
	onSay(t, func(c *wire.Candidate, _ []int) {
		if c.Height > last {
			last = c.Height
			do(c.Height, c.Block)
		}
	})
}

// makeSecretly has the node collect a voucher, which only the colluders learn. So many
// honest members get the block. If they are more than are needed, one colluder does not
// vouch, so that the voucher has a twin.
func (t *traitor) makeSecretly(receivers int) {
	audience := slices.Concat(t.honest[:receivers], t.Colluders)
	if receivers > t.needed() {
		spare := t.Colluders[(t.rank()+1)%len(t.Colluders)]
		audience = slices.DeleteFunc(audience, func(i int) bool { return i == spare })
	}
	t.onBlock(func(height uint64, block []byte) {
		t.net.Send(&wire.Candidate{Height: height, Block: block}, audience...)
	})
	onSay(t, func(m wire.Message, to []int) {
		switch m.(type) {
		case *wire.Roll, *wire.LongRoll:
			t.net.Send(m, to...)
		case *wire.Checked, *wire.Vouch:
			if t.gang[to[0]] != nil {
				t.net.Send(m, to...)
			}
		}
	})
}

// wasteChecks has every honest member check a block whose voucher it is not shown.
func wasteChecks(t *traitor) { t.makeSecretly(len(t.honest)) }

// hiddenVoucher shows its voucher to one member, just as an honest maker needs
// that member's vouch. Nearly half of the honest members must then fetch the block.
func hiddenVoucher(t *traitor) {
	t.makeSecretly(t.needed() + 1)
	var shown uint64
	onHear(t, func(_ int, c *wire.Candidate) {
		known := t.at(c.Height)
		if c.Height <= shown || known.secret == nil || known.shown != nil || known.order == nil {
			return
		}
		shown = c.Height
		// All colluders choose the same member: the one whose turn to propose comes last.
		line := t.inLine(c.Height, 0)
		t.net.Send(&wire.Value{Height: c.Height, Value: known.secret}, line[len(line)-1])
		t.deeds.note(HidVoucher)
	})
}

// starveOfBlocks has its block decided, but gives it to as few honest members as can be.
func starveOfBlocks(t *traitor) {
	t.makeSecretly(t.needed())
	onSay(t, func(v *wire.Value, _ []int) {
		if known := t.at(v.Height); known.shown == nil && known.block != nil {
			// A member that lacks the block first tries those that it has not checked.
			t.net.Send(&wire.Candidate{Height: v.Height, Block: t.lookalike(known.block)}, t.honest[t.needed():]...)
			t.net.Send(v, t.honest...)
		}
	})
}

// wrongBlocks answers all who fetch a block with one that is nearly it.
func wrongBlocks(t *traitor) {
	onHear(t, func(from int, want *wire.WantBlock) {
		if block := t.at(want.Height).block; block != nil {
			t.net.Send(&wire.Block{Height: want.Height, Block: t.lookalike(block)}, from)
		}
	})
}

// lookalike changes a block where the last header shows it only through the certificates' hash, or anywhere.
func (t *traitor) lookalike(block []byte) []byte {
	return pick(t, slices.Concat(t.flip(block[:48]), block[48:]), t.flip(block))
}

// badBlocks sends each honest member one of many blocks that must not be vouched for.
func badBlocks(t *traitor) {
	var sent uint64
	t.onBlock(func(height uint64, block []byte) {
		half, old := len(block)/2, t.at(height-1).block
		if old == nil {
			old = t.noise(len(block))
		}
		kinds := [][]byte{
			t.spoilShare(height, block), t.spoilShare(height, block),
			slices.Concat(t.flip(block[:48]), block[48:]), // in the first certificate
			block[:half], {0}, slices.Concat(block, []byte{0}), // thin, and fat
			slices.Concat(block[half:], block[:half]), t.noise(len(block)), t.flip(block), old, t.flip(old),
		}
		order := t.Rand.Perm(len(kinds))
		for i, member := range t.honest {
			t.net.Send(&wire.Candidate{Height: height, Block: kinds[order[i%len(order)]]}, member)
		}
		sent = height
	})
	onHear(t, func(from int, c *wire.Checked) {
		if c.Height == sent && c.Token != (wire.Token{}) {
			t.expose(from, "gave a token for an invalid block")
		}
	})
}

// spoilShare returns a block in which one share is another's, or lies outside G1.
// It mends the hints, so that only the last steps of a check find it.
func (t *traitor) spoilShare(height uint64, block []byte) []byte {
	b := must(agree.ParseBlock(t.chain.Committee(0), height, block))
	set := &b.Sets[t.Rand.IntN(len(b.Sets))]
	shares := must(curve.DecompressAll(set.Shares, set.Hints))
	i := 1 + t.Rand.IntN(len(shares)-1)
	shares[i] = pick(t, shares[i-1], curve.Add1(shares[i], smallOrder))
	set.PutShares(shares)
	return b.Bytes()
}

// differentBlocks gives a third of the members an invalid block, a third its valid one, and a
// third another maker's, or else a roll for none. Then all are offered its valid one.
func differentBlocks(t *traitor) {
	t.onBlock(func(height uint64, block []byte) {
		valid := &wire.Candidate{Height: height, Block: block}
		kinds := []wire.Message{
			&wire.Candidate{Height: height, Block: t.spoilShare(height, block)}, valid,
			&wire.Roll{Height: height, Header: t.madeUp().Hash, Tokens: t.noise(t.Members * len(wire.Token{}))},
		}
		if other := t.at(height).block; !slices.Equal(other, block) {
			kinds[2] = &wire.Candidate{Height: height, Block: other}
		}
		for i, member := range t.honest {
			t.net.Send(kinds[i%len(kinds)], member)
		}
		t.after(2*t.Hop(), func() { t.net.Send(valid, slices.Concat(t.honest, t.Colluders)...) })
	})
}

// falseRolls has its block checked, and then asks for vouches on rolls that lack the
// member's token, are of another block or are ragged, and on true ones without end.
func falseRolls(t *traitor) {
	var checked wire.Checked
	tokens, before := map[int]wire.Token{}, map[int]wire.Token{} // of this height, and of the last
	forbidden := map[spec.Hash]bool{}
	t.onBlock(func(height uint64, block []byte) {
		tokens, before = map[int]wire.Token{}, tokens
		clear(forbidden)
		t.net.Send(&wire.Candidate{Height: height, Block: block}, t.honest...)
	})
	onHear(t, func(from int, c *wire.Checked) {
		if c.Token != (wire.Token{}) {
			checked, tokens[from] = *c, c.Token
		}
	})
	onHear(t, func(from int, v *wire.Vouch) {
		if forbidden[v.Roll] {
			t.expose(from, "vouched on a false roll")
		}
	})
	t.every(t.Hop(), func() {
		if t.at(checked.Height).shown != nil || checked.Height <= t.height {
			return
		}
		for member, token := range tokens {
			stale, filler := before[member], t.noise((t.Members-2)*len(token))
			for _, r := range []wire.Roll{
				{Header: checked.Header, Tokens: filler},
				{Header: checked.Header, Tokens: slices.Concat(filler, stale[:])},
				{Header: checked.Header, Tokens: slices.Concat(filler[1:], token[:])},
				{Header: t.madeUp().Hash, Tokens: slices.Concat(filler, token[:])},
			} {
				r.Height, forbidden[agree.HashRoll(r.Header, r.Tokens)] = checked.Height, true
				t.net.Send(&r, member)
			}
			for range 4 {
				listed := slices.Concat(t.noise(len(filler)), token[:])
				t.net.Send(&wire.Roll{Height: checked.Height, Header: checked.Header, Tokens: listed}, member)
			}
		}
	})
}

// giveTokens gets the traitor onto honest makers' rolls, and signs none.
func giveTokens(t *traitor) {
	onSay(t, func(c *wire.Checked, to []int) { t.net.Send(c, t.onlyHonest(to)...) })
}

// changeTokens gives honest makers new tokens, faster than they write rolls, until there is a value.
func changeTokens(t *traitor) {
	newest := map[int]wire.Checked{} // by maker
	onSay(t, func(c *wire.Checked, to []int) {
		newest[to[0]] = *c
		t.net.Send(c, t.onlyHonest(to)...)
	})
	t.every(t.Hop()/4, func() {
		for maker, c := range newest {
			if c.Height <= t.height || t.gang[maker] != nil {
				delete(newest, maker)
				continue
			}
			c.Token = pick(t, wire.Token(t.noise(len(c.Token))), wire.Token(t.noise(len(c.Token))), wire.Token{})
			t.net.Send(&c, maker)
		}
	})
}

// wrongVouches answers each roll before any honest member can, with a signature that spoils the sum.
func wrongVouches(t *traitor) {
	giveTokens(t)
	onHear(t, func(maker int, r *wire.Roll) {
		hash := agree.HashRoll(r.Header, r.Tokens)
		wrong := pick(t, pvss.H, smallOrder, curve.G1{}, t.config.Keys.Certificate.Sign(agree.VouchTag, hash[:]))
		t.net.Send(&wire.Vouch{Height: r.Height, Roll: hash, Signature: wrong.Bytes()}, maker)
	})
}

// lendVouch has one colluder vouch for honest makers, so that their vouchers have twins.
func lendVouch(t *traitor) {
	if t.rank() == 0 {
		giveTokens(t)
		onSay(t, func(v *wire.Vouch, to []int) { t.net.Send(v, t.onlyHonest(to)...) })
	}
}

// twin returns another valid value for the same block, with one colluder's vouch
// in place of another's. It is nil unless the voucher has some colluders and not all.
func (t *traitor) twin(value []byte) []byte {
	cut := len(value) - t.signers.Size()
	vouched, signers := value[:cut], t.signers.Signers(value[cut:])
	in := slices.IndexFunc(signers, func(i int) bool { return t.gang[i] != nil })
	out := slices.IndexFunc(t.Colluders, func(i int) bool { return !slices.Contains(signers, i) })
	if in < 0 || out < 0 {
		return nil
	}
	sum := must(curve.Decompress(value[len(value)-curve.G1Size:]))
	sum.Sub(&sum, new(t.gang[signers[in]].Certificate.Sign(agree.VouchTag, vouched)))
	signers[in] = t.Colluders[out]
	sum.Add(&sum, new(t.gang[signers[in]].Certificate.Sign(agree.VouchTag, vouched)))
	return slices.Concat(vouched, t.signers.Encode(signers, curve.AppendG1(nil, sum)))
}
