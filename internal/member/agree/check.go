package agree

import (
	"io"
	"maps"
	"slices"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// KeptBytes bounds the blocks that wait for a check at one height.
	KeptBytes = 32 << 20
	// keptBlocks may wait, whatever their size.
	keptBlocks = 4
)

// A checker checks makers' blocks: one at a time, the earliest place first, none
// before its place's wave, and one for each maker. So colluders can order only
// one check each, and only if the order has put them early.
type checker struct {
	verifiers  []*dealing.Verifier
	verdicts   map[int]*spec.Header  // by maker: its block's last header, or nil if that was invalid
	motions    map[int]*spec.Motion  // by maker: the motion in its valid block's notice, if there is one
	rolls      map[int]*rate.Limiter // by maker
	busy       bool
	token      wire.Token // zero until the height is noted
	foundValid bool
	firstValid int // the wave of the first valid block
}

func newChecker(verifiers []*dealing.Verifier) checker {
	return checker{
		verifiers: verifiers, verdicts: map[int]*spec.Header{}, motions: map[int]*spec.Motion{},
		rolls: map[int]*rate.Limiter{},
	}
}

// keepCandidate lets a maker's block wait for its check. If there is no room, the latest place's goes, or the oldest
// while the order is unknown. An honest maker's is then sent or asked for again.
func (h *height) keepCandidate(height uint64, maker int, block []byte) {
	r := h.at(height)
	if r == nil {
		return
	}
	gone := func(other int) bool { return other == maker || r.candidates[other] == nil }
	r.candidates[maker], r.arrivals = block, append(slices.DeleteFunc(r.arrivals, gone), maker)
	wanted := slices.Clone(r.arrivals)
	slices.Reverse(wanted)
	if r == h.received && h.order != nil {
		wanted = h.order
	}
	var size, count int
	for _, maker := range wanted {
		if block := r.candidates[maker]; block != nil {
			size, count = size+len(block), count+1
		}
		if size > KeptBytes && count > keptBlocks {
			delete(r.candidates, maker)
		}
	}
}

func (h *height) checkCandidates() {
	c := &h.checker
	for _, maker := range slices.Sorted(maps.Keys(h.candidates)) {
		if _, judged := c.verdicts[maker]; judged {
			delete(h.candidates, maker)
			h.sendToken(maker) // the first may have been lost
		}
	}
	if c.busy || len(h.candidates) == 0 {
		return
	}
	place := slices.IndexFunc(h.order, func(maker int) bool { return h.candidates[maker] != nil })
	if place < 0 || !h.mayCheck(place) {
		return
	}
	maker := h.order[place]
	if h.spreading(0) && h.parts[maker] == nil && h.inPieces() {
		return // all rebuild the block at one moment, so each takes its own piece as its turn to check
	}
	block := h.candidates[maker]
	delete(h.candidates, maker)
	c.busy = true
	h.run(func() func() error {
		epochs, err := h.tip.check(h.Committee, h.due, c.verifiers, block)
		return func() error {
			c.busy = false
			if err != nil {
				c.verdicts[maker] = nil
				h.Refused(h.number, maker, err)
				return nil
			}
			return h.accept(maker, block, epochs)
		}
	})
}

// accept takes a maker's valid block, and puts it on the disk before any token leaves for it.
func (h *height) accept(maker int, block []byte, epochs []spec.Epoch) error {
	if err := h.save(block, epochs); err != nil {
		return err
	}
	c := &h.checker
	if !c.foundValid {
		c.foundValid, c.firstValid = true, schedule.WaveOf(slices.Index(h.order, maker))
	}
	parsed, _ := ParseBlock(h.Committee, h.number, block) // the block is valid
	changes, _ := spec.ParseChanges(parsed.notice())      // a motion that is due can wait no more
	c.verdicts[maker], c.motions[maker] = new(last(epochs)), changes.Motion
	h.sendToken(maker)
	return nil
}

// drawToken notes the height, and then draws a new token for it. One that makers
// knew already would not show that this member had noted the height.
//
// It waits until the first block has been spread. Once a height is noted, members that
// lose their records must sit it out, so that time is kept as short as can be.
func (h *height) drawToken() error {
	c := &h.checker
	if !c.foundValid || c.token != (wire.Token{}) || h.spreading(0) {
		return nil
	}
	if err := h.Ordering.Note(h.number); err != nil {
		return err
	}
	if _, err := io.ReadFull(h.Secrets, c.token[:]); err != nil {
		return err
	}
	for _, maker := range slices.Sorted(maps.Keys(c.verdicts)) {
		h.sendToken(maker)
	}
	return nil
}

func (h *height) sendToken(maker int) {
	if header := h.checker.verdicts[maker]; header != nil && h.checker.token != (wire.Token{}) {
		h.send(&wire.Checked{Height: h.number, Header: header.Hash(), Token: h.checker.token}, maker)
	}
}

// receiveRoll vouches for a block that this process has checked, if its token is on the roll.
func (h *height) receiveRoll(maker int, r *wire.Roll) {
	if r.Height != h.number || !h.needsValue() || !h.admitRoll(maker) {
		return
	}
	header := h.checker.verdicts[maker]
	if header == nil || header.Hash() != r.Header {
		h.send(&wire.Checked{Height: h.number, Header: r.Header}, maker) // this member has restarted
		return
	}
	if h.checker.token == (wire.Token{}) || !listed(h.checker.token, r.Tokens) {
		h.sendToken(maker)
		return
	}
	// The block stays valid, so it is vouched for if the members come back before another is decided.
	motion := h.checker.motions[maker]
	if motion != nil && WouldHalt(h.Committee, motion, h.Self, h.Net.Peers(), h.SeemsToRun) {
		return
	}
	roll := HashRoll(r.Header, r.Tokens)
	h.own.addRoll(maker, roll)
	signature := h.Keys.Certificate.Sign(VouchTag, Vouched(*header, roll))
	h.send(&wire.Vouch{Height: h.number, Roll: roll, Signature: signature.Bytes()}, maker)
}

// WouldHalt reports whether a motion leaves fewer than a quorum of the next committee in reach. That committee could
// never undo it, so it waits until more members are up. A newcomer has no link, and counts if it seems to run.
// Those whom the motion removes are not counted, and so gain nothing by playing dead.
func WouldHalt(c *spec.Committee, m *spec.Motion, self int, linked []int, runs func(*spec.Member) bool) bool {
	if !changesSeats(m) {
		return false // the quorum that vouches for it stays, and is enough
	}
	working := 0
	for _, newcomer := range m.Newcomers() {
		if runs(newcomer) {
			working++
		}
	}
	for number, member := range c.Members {
		if (number == self || slices.Contains(linked, number)) && !slices.Contains(m.Remove, member.Name) {
			working++
		}
	}
	return working < spec.Quorum(c.Size()+len(m.Add)-len(m.Remove))
}

func changesSeats(m *spec.Motion) bool { return m != nil && len(m.Add)+len(m.Remove) > 0 }

// admitRoll lets through twice as many rolls as an honest maker sends. Without a
// limit, colluders could keep every member signing.
func (h *height) admitRoll(maker int) bool {
	const burst = 8
	if h.checker.rolls[maker] == nil {
		h.checker.rolls[maker] = rate.NewLimiter(rate.Every(h.schedule.Wave()/2), burst)
	}
	return h.checker.rolls[maker].AllowN(h.now, 1)
}

func listed(token wire.Token, tokens []byte) bool {
	for one := range slices.Chunk(tokens, len(token)) {
		if slices.Equal(one, token[:]) {
			return true
		}
	}
	return false
}
