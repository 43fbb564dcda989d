package api

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// A stream with seals sends a round only after the seal of its block, and after the next one if the server has it.
// That shows whether a resume has replaced the first. The seal after those goes out bit by bit, between the rounds.
// What is due follows from the store's head alone, so a restart changes nothing. journal/endless-streams.md has more.

// A release is how far streams that are caught up have been sent the seals.
type release struct {
	end    spec.PiecePlace // the first piece that is not due
	whole  bool            // the store has the seals that the next round needs
	serial uint64          // counts the releases
}

// serialBits is the part of the broadcaster's news that counts releases. The committee's number is above it.
const serialBits = 40

func newsOf(committee, serial uint64) uint64 { return committee<<serialBits | serial }

// sealEvents are the pieces of one seal, as events.
type sealEvents struct {
	height, replaced uint64 // the second is the store's count, from before the seal was read
	events           [][]byte
	hashes           []spec.Hash // of the events before each
}

// A sealSlot is to seals what a [roundSlot] is to rounds.
type sealSlot struct {
	held atomic.Pointer[sealEvents]
	mu   sync.Mutex
}

// recentSeals covers those that a stream of the present needs.
const recentSeals = 8

// neededBefore returns the end of the pieces that must precede a round, as far as they exist.
func (s *server) neededBefore(round uint64, head store.Head) spec.PiecePlace {
	return spec.PiecePlace{Height: min(s.Chain.HeightOf(s.Chain.EpochOf(round))+1, head.Sealed) + 1}
}

// releasePieces makes those pieces due that follow the round paced, and any that the next round needs.
func (s *server) releasePieces(head store.Head, paced uint64) *release {
	end, last := s.neededBefore(head.Round+1, head), s.released.Load()
	whole := s.Store.Holds(store.Seals, store.Span{First: max(end.Height, 3) - 2, End: end.Height})
	if height := s.Chain.HeightOf(s.Chain.EpochOf(paced+1)) + 2; height == end.Height && height <= head.Sealed {
		if seal, err := s.fillSeal(&s.seals[height%recentSeals], height); err == nil {
			count, rounds := uint64(len(seal.events)), s.Chain.RoundsThrough(1)
			end.Index = (paced%rounds + 1) * ((count + rounds - 1) / rounds)
			if end.Index >= count {
				end = spec.PiecePlace{Height: height + 1}
			}
		}
	}
	if end.Before(last.end) {
		end = last.end
	}
	if end != last.end || whole != last.whole {
		s.released.Store(&release{end, whole, last.serial + 1})
	}
	return s.released.Load()
}

// untilPieces is the time until the middle of a round's period, when no round is on its way to anybody.
func (s *server) untilPieces(round uint64) time.Duration {
	half := s.Chain.Period() / 2
	return min(half, s.Chain.Due(round).Add(half).Sub(s.Now()))
}

func (s *server) heldSeal(slot *sealSlot, height uint64) *sealEvents {
	if seal := slot.held.Load(); seal != nil && seal.height == height && seal.replaced == s.Store.Replaced() {
		return seal
	}
	return nil
}

func (s *server) fillSeal(slot *sealSlot, height uint64) (*sealEvents, error) {
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if seal := s.heldSeal(slot, height); seal != nil {
		return seal, nil
	}
	rendered := &sealEvents{height: height, replaced: s.Store.Replaced(), hashes: make([]spec.Hash, 1)}
	seal, err := s.Store.Seal(height)
	if err != nil {
		return nil, err
	}
	for i, piece := range spec.SealPieces(height, seal.Bytes()) {
		rendered.events = append(rendered.events, piece.Event())
		rendered.hashes = append(rendered.hashes, spec.HashPieces(rendered.hashes[i], rendered.events[i]))
	}
	slot.held.Store(rendered)
	return rendered, nil
}

// sealAt returns a seal for a stream. An old one costs what reading it does, and cannot flush the recent.
func (s *server) sealAt(req *request, height uint64) (seal *sealEvents, err error) {
	slot := &s.seals[height%recentSeals]
	if held := s.heldSeal(slot, height); held != nil {
		return held, nil
	}
	s.recall(req, history.Seals, height, height)
	req.conn.Detach()
	if height+recentSeals > s.released.Load().end.Height {
		return s.fillSeal(slot, height)
	}
	err = req.queues[costRecord].Run(req.conn, func() (err error) {
		seal, err = s.fillSeal(new(sealSlot), height)
		return err
	})
	return seal, err
}

// tellSeals sends the pieces before an end, and reports whether the stream may go on. A seal that is lacking is tried
// again at the stream's next turn. A seal's pieces come from one reading of it, whatever a resume does meanwhile.
func (s *stream) tellSeals(end spec.PiecePlace) bool {
	for s.piece.Before(end) {
		if s.piece.Index == 0 {
			seal, err := s.sealAt(s.req, s.piece.Height)
			if err != nil {
				return true
			}
			s.seal = seal
		}
		events := s.seal.events[s.piece.Index:]
		if s.piece.Height == end.Height && end.Index < uint64(len(s.seal.events)) {
			events, s.piece = events[:end.Index-s.piece.Index], end
		} else {
			s.piece = spec.PiecePlace{Height: s.piece.Height + 1}
		}
		data := events[0]
		if len(events) > 1 {
			data = bytes.Join(events, nil)
		}
		if !s.conn.Write(data) {
			return false
		}
	}
	return true
}

// park offers the stream to [Config.Park], if it has been sent all that is due.
func (s *stream) park(head store.Head, due *release) bool {
	if s.Park == nil || s.next != head.Round+1 || s.piece != due.end {
		return false
	}
	at := spec.StreamPosition{Round: head.Round, Piece: s.piece, Committee: s.told.id}
	if s.piece.Index > 0 {
		at.Pieces = s.seal.hashes[s.piece.Index]
	}
	return s.Park(s.conn, s.rank, at)
}
