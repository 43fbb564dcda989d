// Package signstate keeps, beside a member's keys, what it last signed in
// consensus. The record alone stops a member from contradicting itself, so the
// rest of its disk may be lost or rolled back.
package signstate

import (
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// ErrVersion reports a whole record that another release wrote. It must not be replaced.
var ErrVersion = errors.New("the signing record has a format that this release does not know; " +
	"run the release that wrote it")

// A Step is what is signed within a turn, in order.
type Step uint8

const (
	Propose Step = iota + 1
	Prevote
	Precommit
)

// A Position orders everything that a member signs.
type Position struct {
	Height uint64
	Turn   uint32
	Step   Step
}

// After reports whether p comes later than other.
func (p Position) After(other Position) bool {
	if p.Height != other.Height {
		return p.Height > other.Height
	}
	if p.Turn != other.Turn {
		return p.Turn > other.Turn
	}
	return p.Step > other.Step
}

// A Record is the state of a member's consensus key.
type Record struct {
	// Last is the last ballot signed. It has no step if the member has only told of its intent to vote at that height.
	Last Position
	// Vote is the last vote signed at Last.Height, to send again after a crash.
	Vote []byte
	// Lock is the last precommit for a block at Last.Height, if any.
	Lock []byte
	// Polka is the prevotes that the lock rests on, with their value. Without them, a
	// locked member could neither join the others nor bring them to its side.
	Polka []byte
	// Noted is the highest height at which the member may have vouched for a
	// block. Members that lost their own records rely on it.
	Noted uint64
	// Abstain is the height through which the member signs nothing, because it
	// may have voted there before this record was made.
	Abstain uint64
	// Resumed is the height at which an operator let the member vote although
	// it may have voted there before.
	Resumed uint64
	// Provisional, unless it is zero, is the first height of the only committee in which the record holds.
	Provisional uint64
	// Intents are those that this member has witnessed at the height Noted. Of each member it
	// keeps the one with the highest number, or two if several had that number.
	Intents []Intent
	// Forgot is the height through which the record may lack intents, because an
	// operator wrote it, or a release that had none. Any old copy lacks some too, but cannot know.
	Forgot uint64
	// Mark is that of the member's newest intent at Last.Height, and Leased is the last turn which that intent is for.
	Mark   Mark
	Leased uint32
}

// A Mark tells a member's intents at one height apart. That of the first is zero. Two copies
// of one record give their next intents the same number, but not the same nonce.
type Mark struct {
	Number uint32
	Nonce  [16]byte
}

// Outdates reports whether an intent with this mark shows a record with the other to be a stale copy.
func (m Mark) Outdates(other Mark) bool { return m != other && m.Number >= other.Number }

// An Intent is another member's signed word that it is about to vote.
type Intent struct {
	Member    uint16
	Signature [64]byte
	Mark      Mark
}

// Began returns the highest height at which the record may have witnessed a member's
// intent, and the signature if it holds that. It keeps only the intents of one height.
func (r Record) Began(member int) (height uint64, signature [64]byte) {
	for _, in := range r.Intents {
		if int(in.Member) == member {
			return r.Noted, in.Signature
		}
	}
	return max(r.Abstain, max(r.Noted, 1)-1), signature
}

// Witness adds intents at the height Noted, and reports whether that has changed the record. It changes no copy of r.
func (r *Record) Witness(intents ...Intent) (changed bool) {
	r.Intents = slices.Clone(r.Intents)
	for _, in := range intents {
		changed = r.add(in) || changed
	}
	return changed
}

func (r *Record) add(in Intent) (changed bool) {
	rivals := 0
	for _, held := range r.Intents {
		if held.Member == in.Member && !in.Mark.Outdates(held.Mark) {
			return false
		} else if held.Member == in.Member && held.Mark.Number == in.Mark.Number {
			rivals++
		}
	}
	if rivals > 1 {
		return false
	}
	earlier := func(held Intent) bool { return held.Member == in.Member && held.Mark.Number < in.Mark.Number }
	r.Intents = append(slices.DeleteFunc(r.Intents, earlier), in)
	return true
}

// IntentOf returns a member's newest intent, or zeros. Of two, it returns one that has another mark than the given one.
func (r Record) IntentOf(member int, other Mark) (found Intent) {
	for _, in := range r.Intents {
		if int(in.Member) == member {
			found = in
			if in.Mark != other {
				break
			}
		}
	}
	return found
}

// Covers reports whether a record is honest about a vote of its member's. A
// record that was rebuilt or resumed lacks the earlier votes by design.
func (r Record) Covers(vote Position) bool {
	return !vote.After(r.Last) || vote.Height <= max(r.Abstain, r.Resumed)
}

// Records of the two versions before are still read, since to call them lost would stop a committee that upgrades.
const version, versionWithoutMarks, versionWithoutIntents = 6, 5, 4

// Bytes returns the contents of the record's file, which end in a checksum.
func (r Record) Bytes() []byte {
	b := cryptobyte.NewBuilder(make([]byte, 0, 512+96*len(r.Intents)+len(r.Polka)))
	b.AddUint8(version)
	b.AddUint64(r.Last.Height)
	b.AddUint32(r.Last.Turn)
	b.AddUint8(uint8(r.Last.Step))
	b.AddUint64(r.Noted)
	b.AddUint64(r.Abstain)
	b.AddUint64(r.Resumed)
	b.AddUint64(r.Provisional)
	for _, field := range [][]byte{r.Vote, r.Lock} {
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(field) })
	}
	b.AddUint64(r.Forgot)
	b.AddUint16(uint16(len(r.Intents)))
	for _, in := range r.Intents {
		b.AddUint16(in.Member)
		b.AddBytes(in.Signature[:])
	}
	b.AddUint32(r.Leased)
	for _, mark := range r.marks() {
		b.AddUint32(mark.Number)
		b.AddBytes(mark.Nonce[:])
	}
	b.AddBytes(r.Polka)
	return durable.AddChecksum(b.BytesOrPanic())
}

// Parse is the inverse of Bytes.
func Parse(file []byte) (Record, error) {
	data, err := durable.StripChecksum(file)
	if err != nil {
		return Record{}, err
	}
	return decode(data)
}

func decode(data []byte) (r Record, err error) {
	if len(data) > 0 && (data[0] > version || data[0] < versionWithoutIntents) {
		return Record{}, ErrVersion
	}
	in := cryptobyte.String(data)
	ok := in.Skip(1) && in.ReadUint64(&r.Last.Height) && in.ReadUint32(&r.Last.Turn) &&
		in.ReadUint8((*uint8)(&r.Last.Step)) &&
		in.ReadUint64(&r.Noted) && in.ReadUint64(&r.Abstain) && in.ReadUint64(&r.Resumed) && in.ReadUint64(&r.Provisional) &&
		in.ReadUint16LengthPrefixed((*cryptobyte.String)(&r.Vote)) &&
		in.ReadUint16LengthPrefixed((*cryptobyte.String)(&r.Lock))
	if ok && data[0] == versionWithoutIntents {
		r.Forgot = r.Noted
	} else if !ok || !r.readIntents(&in) {
		return Record{}, durable.ErrLost
	}
	if data[0] <= versionWithoutMarks {
		r.Leased = r.Last.Turn
	} else if !r.readMarks(&in) {
		return Record{}, durable.ErrLost
	}
	r.Polka = in
	return r, nil
}

// marks lists the member's own, and then those of the intents.
func (r *Record) marks() []*Mark {
	marks := []*Mark{&r.Mark}
	for i := range r.Intents {
		marks = append(marks, &r.Intents[i].Mark)
	}
	return marks
}

func (r *Record) readMarks(in *cryptobyte.String) bool {
	ok := in.ReadUint32(&r.Leased)
	for _, mark := range r.marks() {
		ok = ok && in.ReadUint32(&mark.Number) && in.CopyBytes(mark.Nonce[:])
	}
	return ok
}

func (r *Record) readIntents(in *cryptobyte.String) bool {
	var count uint16
	ok := in.ReadUint64(&r.Forgot) && in.ReadUint16(&count)
	for ; ok && count > 0; count-- {
		var next Intent
		ok = in.ReadUint16(&next.Member) && in.CopyBytes(next.Signature[:])
		r.Intents = append(r.Intents, next)
	}
	return ok
}

// Create writes the record of a key that has signed nothing. It never overwrites.
func Create(path string) error { return durable.Create(path, Record{}.Bytes(), 0o600) }

// Lost reports whether an error from [Load] means that there is no record to go by.
func Lost(err error) bool { return errors.Is(err, durable.ErrLost) }

// Load reads a record. One that is missing or damaged is [Lost]. One that could not be read is not.
func Load(path string) (Record, error) {
	file, err := durable.Read(path)
	if err != nil {
		return Record{}, err
	} else if hasOldChecksum(file) {
		return Record{}, ErrVersion
	}
	return Parse(file)
}

// hasOldChecksum reports whether a file is a whole record of a release up to version 2, which summed it otherwise.
func hasOldChecksum(file []byte) bool {
	end := len(file) - 32
	return end > 0 && curve.Hash("record", file[:end]) == [32]byte(file[end:])
}

// Save replaces the record. Nothing that r describes may be sent before it returns nil.
func (r Record) Save(path string) error { return durable.Replace(path, r.Bytes(), 0o600) }
