package agree

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// maxRolls is how many of its rolls a maker keeps collecting signatures for. Colluders
// can force new rolls without end, and the answers to an old one may be slow.
const maxRolls = 8

// longRoll is the bytes of tokens beyond which a roll is paced. Sent to all, it would hold a share back for over 20 ms.
const longRoll = 2 << 10

// A candidacy is this member's own block, while it collects vouches for it.
//
// That takes two steps. Each member that has checked the block sends a token, and
// then signs a roll of the tokens. A token is forgotten in a restart, so a voucher
// shows that all its signers had noted the height at one instant: when the roll was
// written. With one step, they could have signed and lost their records one by one.
type candidacy struct {
	messages  []wire.Message // by member: its piece of the block, or the whole
	header    spec.Header
	began     time.Duration // in the height's elapsed time
	receivers []int         // every member, in random order
	sent      []delay.Pacer // by member
	sentOnce  []bool

	tokens  []wire.Token // by member; zero until it has checked the block
	changed bool         // since the newest roll
	rolls   []*roll      // oldest first
	rolled  delay.Pacer
	wait    time.Duration // before the next roll

	value   Value
	valueAt time.Time
}

type roll struct {
	message    wire.Message
	hash       spec.Hash
	signatures *multisig.Collector
}

func (h *height) beginCandidacy(block []byte, epochs []spec.Epoch) error {
	n := h.Committee.Size()
	h.gathering = nil
	h.candidacy = &candidacy{
		messages: h.pack(block), header: last(epochs), began: h.elapsed,
		receivers: h.Random.Perm(n), sent: make([]delay.Pacer, n), tokens: make([]wire.Token, n),
		sentOnce: make([]bool, n),
	}
	return h.accept(h.Self, block, epochs)
}

func (h *height) collectVouches() {
	c := h.candidacy
	if c == nil {
		return
	}
	if c.value == nil {
		h.sendBlock(c)
		h.sendRoll(c)
		h.sumVouches(c)
	}
	if c.value != nil && !h.holdsBack(c) {
		h.Ordering.Offer(c.value)
		h.Holding(h.number, c.value)
	}
}

// sendBlock sends each member that has not checked the block its piece, or the whole, once a wave.
func (h *height) sendBlock(c *candidacy) {
	due := c.receivers
	if end := h.schedule.Spread(); h.spreading(0) {
		due = due[:1+int(h.elapsed-c.began)*(len(due)-1)/int(end-c.began)]
	}
	linked := h.Net.Peers()
	for _, member := range due {
		waiting := c.tokens[member] == wire.Token{} && slices.Contains(linked, member)
		early := c.sentOnce[member] && h.spreading(10) // members give no tokens while it is being spread
		if waiting && !early && c.sent[member].Ready(h.now, h.schedule.Wave()) {
			c.sentOnce[member] = true
			h.Net.Send(c.messages[member], member)
		}
	}
}

func (h *height) receiveChecked(from int, m *wire.Checked) {
	c := h.candidacy
	if c == nil || m.Height != h.number || m.Header != c.header.Hash() || m.Token == c.tokens[from] {
		return
	}
	c.tokens[from], c.changed = m.Token, true
}

// sendRoll writes a new roll whenever the tokens have changed, since colluders may give
// tokens and never sign. Otherwise it repeats the newest to those that have not signed it.
func (h *height) sendRoll(c *candidacy) {
	var listed []int
	var tokens []byte
	for member, token := range c.tokens {
		if token != (wire.Token{}) {
			listed, tokens = append(listed, member), append(tokens, token[:]...)
		}
	}
	// With time to spare, all should have the block before the votes, so that none must fetch it.
	spreading := h.hasTimeToSpare() && h.elapsed < max(c.began, h.schedule.Spread())+2*h.schedule.Hop()
	if len(listed) < h.Committee.Quorum() || (spreading && len(listed) < h.Committee.Size()) {
		return
	}
	if !c.rolled.Ready(h.now, c.wait) {
		return
	}
	// Each roll costs every member a signature, so they come ever more slowly. Members sign no faster.
	c.wait = min(max(2*c.wait, 2*h.schedule.Hop()), h.schedule.Wave())
	if c.changed {
		h.writeRoll(c, tokens)
	}
	newest := c.rolls[len(c.rolls)-1]
	for _, member := range slices.DeleteFunc(listed, newest.signatures.Has) {
		h.send(newest.message, member)
	}
}

func (h *height) writeRoll(c *candidacy, tokens []byte) {
	r := &roll{message: rollMessage(h.number, c.header.Hash(), tokens), hash: HashRoll(c.header.Hash(), tokens)}
	r.signatures = h.signers.NewCollector(VouchTag, Vouched(c.header, r.hash))
	if len(c.rolls) == maxRolls {
		c.rolls = c.rolls[1:]
	}
	c.rolls, c.changed = append(c.rolls, r), false
}

func rollMessage(height uint64, header spec.Hash, tokens []byte) wire.Message {
	r := &wire.Roll{Height: height, Header: header, Tokens: tokens}
	if len(tokens) > longRoll {
		return (*wire.LongRoll)(r)
	}
	return r
}

func (h *height) receiveVouch(from int, v *wire.Vouch) {
	if h.candidacy == nil || v.Height != h.number {
		return
	}
	for _, r := range h.candidacy.rolls {
		if r.hash == v.Roll {
			r.signatures.Add(from, v.Signature[:])
		}
	}
}

func (h *height) sumVouches(c *candidacy) {
	for _, r := range c.rolls {
		if voucher := r.signatures.Sum(); voucher != nil {
			c.value, c.valueAt = slices.Concat(Vouched(c.header, r.hash), voucher, h.assents.sum()), h.now
			return
		}
	}
}

// holdsBack keeps the value until a quarter of a period after a round is due, if there
// is time. The votes then fall between two rounds, and delay neither.
func (h *height) holdsBack(c *candidacy) bool {
	period := h.Committee.Period()
	phase := c.valueAt.Sub(h.Committee.Due(0).Add(period/4)) % period
	wait := (period - phase) % period
	held := h.now.Sub(c.valueAt)
	// Members that have fallen behind could otherwise stay there, at one block a period.
	firstUnsealed := h.Committee.RoundsThrough(max(h.number, 2)-2) + 1
	spare := h.Committee.Due(firstUnsealed).Sub(h.now) > h.schedule.Wave()
	return h.hasTimeToSpare() && spare && held >= 0 && held < wait
}
