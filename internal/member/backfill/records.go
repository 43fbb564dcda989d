package backfill

import (
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

const (
	batchBytes    = 128 << 10 // so that an answer holds up its link only briefly
	batchSeals    = 64        // these two are each about a tenth of a second of checking
	batchOpenings = 512
)

// A Store is the part of [store.Store] that this package uses.
type Store interface {
	Head() store.Head
	Held(store.Kind) []store.Span
	Missing(store.Kind) []store.Span
	Tip() ([]spec.Epoch, error)
	Seal(height uint64) (*spec.Seal, error)
	Opening(round uint64) (spec.Opening, error)
	Commitments(epoch uint64) ([]byte, error)
	Shares(epoch uint64) (*spec.EncryptedShares, error)
	Claims(height uint64) (*registry.Record, error)
	PutClaims(first uint64, records ...*registry.Record) error
	PutTip([]spec.Epoch, ...*spec.Seal) error
	PutSeals(...*spec.Seal) error
	PutOpenings(first uint64, openings ...spec.Opening) error
	PutShares(...*spec.EncryptedShares) error
}

// tables lists the parts that the store numbers, in the order in which the past is fetched.
// Openings are asked for only once their seals are held, so those two move back together.
// They make rounds readable, and are a fiftieth of the bytes.
var tables = []wire.Part{wire.PartOpenings, wire.PartSeals, wire.PartCommitments, wire.PartShares}

var storeKinds = [wire.Parts]store.Kind{
	wire.PartSeals: store.Seals, wire.PartOpenings: store.Openings,
	wire.PartCommitments: store.Commitments, wire.PartShares: store.Shares,
}

// recordSize is the length of one record of a part in a [wire.History]. It is sure only
// if the chain has the lineage up to that record. It leaves out a block's claims, which come last.
func recordSize(c *spec.Chain, part wire.Part, number uint64) int {
	switch part {
	case wire.PartSeals:
		return c.SealSizeAt(max(number, 1))
	case wire.PartOpenings:
		return len(spec.Opening{})
	case wire.PartCommitments:
		return commitmentsSize(c.CommitteeAt(number))
	case wire.PartShares:
		committee := c.CommitteeAt(number)
		return c.SetSize(committee.Size()) - commitmentsSize(committee)
	}
	size := epochsSize(c.CommitteeOfHeight(max(number, 1)))
	if number > 1 {
		size += c.SealSizeAt(number - 1)
	}
	return size
}

func commitmentsSize(c *spec.Committee) int { return c.Quorum() * dealing.CommitmentSize }

// epochsSize is the length of a block's epochs with their dealer sets.
func epochsSize(c *spec.Committee) int {
	return c.EpochsPerBlock * (c.EpochSize() + c.SetSize(c.Size()))
}

// usualSize is the length of a part's newest records.
func usualSize(c *spec.Chain, part wire.Part) int { return recordSize(c, part, c.Newest().Since+2) }

// mostRecords bounds the records of a part in one answer, whatever their size.
func mostRecords(part wire.Part) int {
	switch part {
	case wire.PartBlock:
		return 1
	case wire.PartOpenings:
		return batchOpenings
	}
	return batchSeals
}

// batch is how many records of a part are asked for at once.
func batch(c *spec.Chain, part wire.Part) uint64 {
	return uint64(max(1, min(mostRecords(part), batchBytes/usualSize(c, part))))
}

// split cuts up an answer's records. It fails if they are not whole, or are too many for one answer.
func split(c *spec.Chain, h *wire.History) (records [][]byte, ok bool) {
	if h.Want.Part == wire.PartBlock {
		return [][]byte{h.Records}, true // its size may be that of a committee which is not known yet
	}
	for rest := h.Records; len(rest) > 0; {
		size := recordSize(c, h.Want.Part, h.First+uint64(len(records)))
		if size > len(rest) || len(records) == mostRecords(h.Want.Part) {
			return nil, false
		}
		records, rest = append(records, rest[:size:size]), rest[size:]
	}
	return records, len(records) == 1 || len(h.Records) <= batchBytes
}

// MaxMessage bounds the messages of this package, given the largest committee that there has been.
func MaxMessage(largest *spec.Committee) int {
	seal := largest.EpochsPerBlock*largest.EpochSize() + spec.HeaderSize + largest.CertificateSize()
	return len(wire.Encode(&wire.History{})) + max(batchBytes, epochsSize(largest)+seal+registry.MaxRecordSize)
}

// lacking reports whether a read failed only because the store lacks the record.
func lacking(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrMissing) ||
		errors.Is(err, spec.ErrUnknownCommittee)
}

// answer reads the newest run of the wanted records that the store holds.
func answer(c *spec.Chain, s Store, want wire.WantHistory) (*wire.History, error) {
	held := heldSpans(c, s, want.Part).within(0, want.End)
	reply := &wire.History{Want: want}
	if len(held) == 0 {
		return reply, nil
	}
	reply.First = held[len(held)-1].End
	wanted := held.within(want.First, want.End)
	if len(wanted) == 0 {
		return reply, nil
	}
	run := wanted.newest(batch(c, want.Part))
	var records [][]byte
	for size := 0; reply.First > run.First; {
		size += recordSize(c, want.Part, reply.First-1)
		if size > batchBytes && len(records) > 0 {
			break // an earlier committee was larger
		}
		record, err := read(c, s, want.Part, reply.First-1)
		if lacking(err) {
			break // it was found damaged just now
		}
		if err != nil {
			return nil, fmt.Errorf("reading history for a peer: %w", err)
		}
		records = append(records, record)
		reply.First--
	}
	slices.Reverse(records)
	reply.Records = slices.Concat(records...)
	return reply, nil
}

// heldSpans returns the records of a part that the store holds, as far as it knows.
func heldSpans(c *spec.Chain, s Store, part wire.Part) spans {
	if part == wire.PartBlock {
		return spans{}.with(store.Span{First: 1, End: s.Head().Certified + 1})
	}
	return s.Held(storeKinds[part])
}

func read(c *spec.Chain, s Store, part wire.Part, number uint64) ([]byte, error) {
	switch part {
	case wire.PartSeals:
		seal, err := s.Seal(number)
		if err != nil {
			return nil, err
		}
		return seal.Bytes(), nil
	case wire.PartOpenings:
		opening, err := s.Opening(number)
		return opening[:], err
	case wire.PartCommitments:
		return s.Commitments(number)
	case wire.PartShares:
		shares, err := s.Shares(number)
		if err != nil {
			return nil, err
		}
		return shares.Encrypted, nil
	}
	return readBlock(c, s, number)
}

// A Block is the record of a [wire.PartBlock]. Its parts travel together, because colluders
// may be the first to hold its certificates. Members that took only the headers from them would
// leave agreement's height without the shares, the claims, or the seal that the block decides.
type Block struct {
	Epochs []spec.Epoch
	Shares []*spec.EncryptedShares
	Before *spec.Seal // nil at height 1
	Claims *registry.Record
}

func readBlock(c *spec.Chain, s Store, height uint64) ([]byte, error) {
	epochs, err := certified(c, s, height)
	if err != nil {
		return nil, err
	}
	record := make([]byte, 0, recordSize(c, wire.PartBlock, height))
	for _, e := range epochs {
		shares, err := s.Shares(e.Header.Epoch)
		if err != nil {
			return nil, err
		}
		record = append(record, slices.Concat(e.Bytes(), shares.Commitments, shares.Encrypted)...)
	}
	if height > 1 {
		before, err := s.Seal(height - 1)
		if err != nil {
			return nil, err
		}
		record = append(record, before.Bytes()...)
	}
	claims, err := s.Claims(height)
	if err != nil {
		return nil, err
	}
	return append(record, claims.Bytes()...), nil
}

// ParseBlock checks only a record's length, and goes on referring to it. It
// fails with [spec.ErrUnknownCommittee] if the chain lacks the block's committee.
func ParseBlock(c *spec.Chain, record []byte) (*Block, error) {
	// Any committee's size will do for reading the first header, which names the real one.
	start := make([]byte, c.Newest().EpochSize())
	copy(start, record)
	first, _ := c.ParseEpoch(start)
	committee, err := c.CommitteeOf(first.Header)
	if err != nil {
		return nil, refusal(err)
	}
	height := c.HeightOf(first.Header.Epoch)
	size := recordSize(c, wire.PartBlock, height)
	if len(record) < size || size < epochsSize(committee) {
		return nil, errFalse
	}
	b, sets := new(Block), record[:epochsSize(committee)]
	epochSize, cut := committee.EpochSize(), commitmentsSize(committee)
	for data := range slices.Chunk(sets, len(sets)/c.EpochsPerBlock) {
		e, _ := c.ParseEpoch(data[:epochSize:epochSize])
		set := data[epochSize:]
		b.Epochs = append(b.Epochs, e)
		shares := &spec.EncryptedShares{Epoch: e.Header.Epoch, Commitments: set[:cut:cut], Encrypted: set[cut:]}
		b.Shares = append(b.Shares, shares)
	}
	b.Claims, err = registry.ParseRecord(record[size:])
	if err == nil && height > 1 {
		b.Before, err = c.ParseSeal(record[len(sets):size])
	}
	if err != nil {
		return nil, errFalse
	}
	return b, nil
}

// certified returns the epochs of a block, be it sealed or the tip.
func certified(c *spec.Chain, s Store, height uint64) ([]spec.Epoch, error) {
	if height > s.Head().Sealed {
		tip, err := s.Tip()
		if err != nil {
			return nil, err
		}
		if len(tip) > 0 && tip[0].Header.Epoch == c.FirstEpoch(height) {
			return tip, nil
		}
	}
	seal, err := s.Seal(height)
	if err != nil {
		return nil, err
	}
	return seal.Epochs, nil
}
