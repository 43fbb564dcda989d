package agree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/spec"
)

// VouchTag is the domain of vouching signatures. It differs from that of
// certificates, because many blocks of one height may be vouched for.
const VouchTag = "vouch"

// A Value is what the ordering decides: a block's last header, the hash of a
// roll, and the voucher, which is q members' signatures on those two. A switch of protocol may follow (assent.go).
//
// It proves that the block is valid and on q − f honest disks.
type Value []byte

const vouchedSize = spec.HeaderSize + len(spec.Hash{})

// HashRoll returns the name of a roll of tokens for a block.
func HashRoll(header spec.Hash, tokens []byte) spec.Hash {
	return curve.Hash("roll", header[:], tokens)
}

// Vouched returns what a member signs to vouch for a block. The voucher follows it in a Value.
func Vouched(last spec.Header, roll spec.Hash) []byte {
	return slices.Concat(last.Bytes(), roll[:])
}

// Header returns the hash of the block's last header. The value must have passed [CheckValue].
func (v Value) Header() spec.Hash { return curve.Hash("header", v[:spec.HeaderSize]) }

func (v Value) roll() spec.Hash { return spec.Hash(v[spec.HeaderSize:vouchedSize]) }

func (v Value) voucher(keys multisig.Keys) []byte { return v[vouchedSize:][:keys.Size()] }

func (v Value) encodedSwitch(keys multisig.Keys) []byte { return v[vouchedSize+keys.Size():] }

// couldName is the cheap part of comparing a block with a value. It only saves work,
// since the whole header is compared afterwards.
func (v Value) couldName(b *Block) bool {
	header, _ := spec.ParseHeader(v) // the value has passed CheckValue
	set := b.Sets[len(b.Sets)-1]
	return header.Commitments == spec.HashCommitments(set.Commitments) && header.Shares == spec.HashShares(set.Shares)
}

// CheckValue fails unless a value may be decided at a height.
func CheckValue(c *spec.Committee, keys multisig.Keys, height uint64, v Value) error {
	chain := c.Chain().Hash()
	start := binary.BigEndian.AppendUint64(chain[:], c.FirstEpoch(height+1)-1)
	if len(v) < vouchedSize+keys.Size() || !slices.Equal(v[:len(start)], start) {
		return errors.New("the value is not of this chain and height")
	}
	if err := keys.Verify(VouchTag, v[:vouchedSize], v.voucher(keys)); err != nil {
		return fmt.Errorf("the voucher: %w", err)
	}
	return checkSwitch(c, keys, height, v.encodedSwitch(keys))
}
