package order

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// intents let a member find out whether it has voted at a height, whatever became of its disk. Before its
// first ballot there it tells all of its intent, and waits until q − 1 others have put that in their records.
//
// Only the other f, the colluders and witnesses with old disks can then deny it, and a poll leaves the last out.
// So a member has not voted at a height if 2f + 1 answers deny its intent. That holds for a lost record
// and an old one alike. leases.go tells how a record goes on that shows that it has begun the height.
//
// A witness that loses its record does not deny it either. It held a value, so it gets a new
// record only for a later height, and that says that anybody may have voted at the earlier ones.
//
// An intent is signed, so that one witness can prove a record stale. A member with such a record
// could otherwise neither vote nor be resumed, and with f others down nothing would end the halt.
type intents struct {
	unsaved   []heardIntent  // of others, to be saved and answered
	mark      signstate.Mark // of this member's newest
	witnesses map[int]bool   // of that one
	gathered  time.Time      // when the first of the unsaved has waited long enough for more
	rested    time.Time      // when the pause after the last write ends
	told      delay.Pacer

	saving   []heardIntent // those that the writer has
	change   uint64        // of the record, which holds them
	handedAt time.Time
	withOwn  bool // they share the write that begins the height, which no pause follows
}

// A heardIntent came from its owner, or from a carrier (see [errands]).
type heardIntent struct {
	signstate.Intent
	from int
}

func (in heardIntent) isCarried() bool { return in.from != int(in.Member) }

// isLike reports whether two came from one peer in the same way.
func (in heardIntent) isLike(other heardIntent) bool {
	return other.from == in.from && other.isCarried() == in.isCarried()
}

// IntentDigest returns what a member signs before it votes at a height.
func IntentDigest(c *spec.Committee, height uint64) []byte {
	chain := c.Chain().Hash()
	sum := curve.Hash("intent", chain[:], binary.BigEndian.AppendUint64(nil, height))
	return sum[:]
}

func (s *Service) isOwnIntent(height uint64, mark signstate.Mark, signature [64]byte) bool {
	key := s.Key.Public().(ed25519.PublicKey)
	return signature != [64]byte{} && ed25519.Verify(key, marked(IntentDigest(s.Committee, height), mark), signature[:])
}

// receiveIntent does not check the signature, since only its sender is ever shown it.
func (h *height) receiveIntent(from int, m *wire.Intent) error {
	h.holders[from] = true
	err := h.learnFirst(m.Value)
	h.hearIntent(heardIntent{signstate.Intent{Member: uint16(from), Signature: m.Signature, Mark: m.Mark}, from})
	return err
}

// hearIntent lets each peer have two intents waiting: its latest, and one that it carries.
func (h *height) hearIntent(in heardIntent) {
	overtook := func(other heardIntent) bool {
		return in.isLike(other) && other.Member == in.Member && other.Mark.Number > in.Mark.Number
	}
	if h.value == nil || slices.ContainsFunc(h.intents.unsaved, overtook) || slices.Contains(h.intents.saving, in) {
		return
	}
	if len(h.intents.unsaved) == 0 {
		wait := h.gathering()
		if h.post.awaitsAnswers() { // a sorter's own comes before its parcel
			wait = h.sorting()
		}
		h.intents.gathered = time.Now().Add(wait)
	}
	h.intents.unsaved = append(slices.DeleteFunc(h.intents.unsaved, in.isLike), in)
}

// saveIntents puts the others' intents in the record. With `own`, that also begins the height.
func (h *height) saveIntents(own bool) error {
	in := &h.intents
	var intents []signstate.Intent
	for _, heard := range in.unsaved {
		intents = append(intents, heard.Intent)
		in.saving = append(slices.DeleteFunc(in.saving, heard.isLike), heard)
	}
	err := h.signer.witness(h.number, intents, own)
	in.unsaved, in.change, in.handedAt, in.withOwn = nil, h.signer.state().changes, time.Now(), own
	return err
}

// answerIntents answers the others' intents once they are on the disk.
func (h *height) answerIntents() {
	in := &h.intents
	if len(in.saving) == 0 || h.signer.state().saved < in.change {
		return
	}
	for _, heard := range in.saving {
		if heard.isCarried() {
			h.testify(heard)
		}
	}
	h.post.answer(slices.DeleteFunc(in.saving, heardIntent.isCarried))
	in.saving = nil
	if !in.withOwn {
		in.rested = time.Now().Add(h.pauseAfter(time.Since(in.handedAt)))
	}
}

// pauseAfter says how long others' intents wait after a write for them, so that they share a few. Colluders can send
// theirs one by one, and the member's own writes would wait behind those. So the pause is longer on a slow disk.
// It has a limit, since the process may have been paused in that write.
func (s *Service) pauseAfter(write time.Duration) time.Duration {
	return min(max(3*write, s.schedule.Hop()/8), 3*s.schedule.Hop())
}

// awaitsSave reports whether there are intents for the writer, and it has not begun to write others.
func (h *height) awaitsSave() bool {
	in := &h.intents
	return len(in.unsaved) > 0 && (len(in.saving) == 0 || h.signer.state().taken < in.change)
}

// nextSave returns when the intents that wait are to be saved.
func (h *height) nextSave() time.Time {
	in := &h.intents
	if len(in.unsaved) < h.Committee.Quorum()-1 && in.gathered.After(in.rested) {
		return in.gathered
	}
	return in.rested
}

// exchangeIntents saves and answers the others' intents, and tells of this member's until it has its witnesses.
func (h *height) exchangeIntents() error {
	held, now := h.signer.state(), time.Now()
	open := h.value != nil && h.order != nil && h.decision() == nil && !h.isSealed()
	votes := open && held.mayBegin(h.number)
	begins := votes && held.Last.Height < h.number
	if begins && !held.exists {
		h.Log.Info("voting from memory, since the others show that this member had not begun to vote", "height", h.number)
	}
	if begins || (h.awaitsSave() && !now.Before(h.nextSave())) {
		if err := h.saveIntents(begins); err != nil {
			return err
		}
	}
	h.answerIntents()
	if !votes {
		return nil
	}
	return h.seekWitnesses()
}

// seekWitnesses tells of this member's newest intent until q − 1 others hold it, and then of the next if one is needed.
func (h *height) seekWitnesses() error {
	in := &h.intents
	if !h.signer.state().isMarkSaved() {
		return nil
	}
	if in.mark == h.signer.state().Mark && len(in.witnesses) >= h.Committee.Quorum()-1 {
		h.signer.markWitnessed()
	}
	if err := h.signer.renewIntent(); err != nil {
		return err
	}
	held := h.signer.state()
	if in.mark != held.Mark {
		in.mark, in.witnesses, in.told = held.Mark, map[int]bool{}, delay.Pacer{}
	}
	if !held.isMarkSaved() {
		return nil // after a crash, that intent would prove the record stale
	}
	first := in.told == delay.Pacer{}
	if !first && h.post.awaitsAnswers() {
		in.told.Last = time.Now() // the post repeats it once, if it stalls
	}
	if held.lease.witnessed || !in.told.Ready(time.Now(), 3*h.schedule.Hop()) {
		return nil
	}
	signature := [64]byte(ed25519.Sign(h.Key, marked(IntentDigest(h.Committee, h.number), in.mark)))
	intent := &wire.Intent{Height: h.number, Signature: signature, Value: h.value, Mark: in.mark}
	if first {
		h.post.tellIntent(intent)
		return nil
	}
	h.Net.Send(intent, slices.DeleteFunc(h.Net.Peers(), func(member int) bool { return in.witnesses[member] })...)
	h.askCarriers(signature)
	return nil
}
