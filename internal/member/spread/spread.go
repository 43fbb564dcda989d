// Package spread lets all members' uplinks share the work of sending one member's large message to everybody.
//
// The sender cuts the message into a Reed-Solomon piece for each member ([Cut]), and each member relays its own piece
// to all. Any q − f pieces rebuild the message ([Pile]), so each member sends about three times its size.
//
// A piece carries its path to the Merkle root of all the pieces, and only pieces with one root are put together.
// Of q − f relays at least one is honest, and had that root from the sender. So relays cannot spoil a message, and
// the sender is to blame for a bad one. If its pieces do not agree, members may rebuild different bytes, but it could
// also have sent each of them different bytes.
//
// The package has no clock or socket. Its users send the pieces, and say whose are relayed and when.
package spread

import (
	"math/bits"
	"slices"

	"github.com/klauspost/reedsolomon"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// grain is the bytes that the coder works on together.
	grain    = 64
	hashSize = len(spec.Hash{})
)

// needed is how many pieces rebuild a message: q − f, which is more than f.
func needed(members int) int { return spec.Quorum(members) - spec.Faults(members) }

// dataSize is the length of each piece's data.
func dataSize(size, members int) int { return grain * (size/(grain*needed(members)) + 1) }

func depth(members int) int { return bits.Len(uint(members - 1)) }

// newCoder uses the library's Cheetah code. Its default one for over 256 pieces takes 74 MiB of tables.
func newCoder(members int) reedsolomon.Encoder {
	coder, err := reedsolomon.New(needed(members), members-needed(members),
		reedsolomon.WithCheetah(reedsolomon.CheetahTowerLCH), reedsolomon.WithMaxGoroutines(1))
	must(err)
	return coder
}

// must is for the coder's errors. They are all about counts and lengths, which follow from the number of members.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Cut returns a sender's message as one piece for each member.
func Cut(message []byte, members, sender int) []wire.Piece {
	length := dataSize(len(message), members)
	all := make([]byte, members*length)
	copy(all, message)
	data := slices.Collect(slices.Chunk(all, length))
	must(newCoder(members).Encode(data))
	return Bind(data, len(message), sender)
}

// Bind makes pieces of each member's data, with one root, for a message of some size.
func Bind(data [][]byte, size, sender int) []wire.Piece {
	pieces, level := make([]wire.Piece, len(data)), make([]spec.Hash, 1<<depth(len(data)))
	for i := range pieces {
		pieces[i] = wire.Piece{Sender: uint16(sender), Index: uint16(i), Size: uint32(size), Data: data[i]}
		level[i] = leaf(pieces[i])
	}
	for up := 0; len(level) > 1; up, level = up+1, level[:len(level)/2] {
		for i := range pieces {
			pieces[i].Path = append(pieces[i].Path, level[(i>>up)^1][:]...)
		}
		for i := range len(level) / 2 {
			level[i] = parent(level[2*i][:], level[2*i+1][:])
		}
	}
	return pieces
}

func leaf(p wire.Piece) spec.Hash { return curve.Hash("piece", p.Data) }

func parent(left, right []byte) spec.Hash { return curve.Hash("pieces", left, right) }

// root returns the hash to which a piece's path leads.
func root(p wire.Piece) spec.Hash {
	hash, index := leaf(p), p.Index
	for sibling := range slices.Chunk(p.Path, hashSize) {
		if index%2 == 0 {
			hash = parent(hash[:], sibling)
		} else {
			hash = parent(sibling, hash[:])
		}
		index /= 2
	}
	return hash
}

// Receivers sorts a relay's peers into the order in which to send to them. Each relay begins with the
// member after itself, so that not all send to one member at once.
func Receivers(self int, peers []int) []int {
	slices.Sort(peers)
	after, _ := slices.BinarySearch(peers, self)
	return slices.Concat(peers[after:], peers[:after])
}
