package spread

import (
	"slices"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// Config is what a [Pile] needs.
type Config struct {
	Members, Self int
	// MaxSize bounds a message.
	MaxSize int
	// Keep is how many pieces of unfinished messages are held for each relay, whose oldest makes way for a new one.
	// So a pile holds at most about 3 × Keep × MaxSize bytes, and no relay can crowd out another's pieces.
	Keep int
}

// A Pile rebuilds messages from the pieces that reach one member. Each sender has one message for each topic,
// such as a turn. The pile remembers a few bytes of each, so its user must bound the topics.
type Pile[Topic comparable] struct {
	Config
	held    [][]held[Topic] // by relay, oldest first
	counts  map[version[Topic]]int
	relayed map[slot[Topic]]bool
	rebuilt map[slot[Topic]]bool
}

type slot[Topic comparable] struct {
	topic  Topic
	sender int
}

// A version is one of the messages that relays may claim for a slot.
type version[Topic comparable] struct {
	slot[Topic]
	size int
	root spec.Hash
}

type held[Topic comparable] struct {
	version[Topic]
	data []byte
}

// NewPile returns an empty pile.
func NewPile[Topic comparable](cfg Config) *Pile[Topic] {
	return &Pile[Topic]{
		Config: cfg, held: make([][]held[Topic], cfg.Members), counts: map[version[Topic]]int{},
		relayed: map[slot[Topic]]bool{}, rebuilt: map[slot[Topic]]bool{},
	}
}

// Add takes a piece from a member, and ignores it unless it is that member's own, or is this member's
// and comes from its sender. For the first of the second kind in a slot, it reports that it is to be relayed.
// It returns a slot's message once, with the piece that completes it.
func (p *Pile[Topic]) Add(topic Topic, from int, piece wire.Piece) (relay bool, message []byte) {
	s, index := slot[Topic]{topic, int(piece.Sender)}, int(piece.Index)
	own := index == p.Self && from == s.sender
	if !p.fits(piece) || (index != from && !own) {
		return false, nil
	}
	relay = own && !p.relayed[s]
	if relay {
		p.relayed[s] = true
	}
	if p.rebuilt[s] {
		return relay, nil
	}
	v := version[Topic]{s, int(piece.Size), root(piece)}
	p.hold(index, held[Topic]{v, piece.Data})
	if p.counts[v] < needed(p.Members) {
		return relay, nil
	}
	return relay, p.rebuild(v)
}

func (p *Pile[Topic]) fits(piece wire.Piece) bool {
	return int(piece.Sender) < p.Members && int(piece.Index) < p.Members && int64(piece.Size) <= int64(p.MaxSize) &&
		len(piece.Data) == dataSize(int(piece.Size), p.Members) && len(piece.Path) == depth(p.Members)*hashSize
}

// hold keeps a relay's piece, in place of any that it has sent for the same slot.
func (p *Pile[Topic]) hold(relay int, piece held[Topic]) {
	p.drop(relay, piece.slot)
	if pieces := p.held[relay]; len(pieces) >= p.Keep {
		p.drop(relay, pieces[0].slot)
	}
	p.held[relay] = append(p.held[relay], piece)
	p.counts[piece.version]++
}

func (p *Pile[Topic]) drop(relay int, s slot[Topic]) {
	p.held[relay] = slices.DeleteFunc(p.held[relay], func(piece held[Topic]) bool {
		if piece.slot != s {
			return false
		}
		p.counts[piece.version]--
		if p.counts[piece.version] == 0 {
			delete(p.counts, piece.version)
		}
		return true
	})
}

// rebuild puts a version's pieces together, and drops all those of its slot.
func (p *Pile[Topic]) rebuild(v version[Topic]) []byte {
	data := make([][]byte, p.Members)
	for relay, pieces := range p.held {
		for _, piece := range pieces {
			if piece.version == v {
				data[relay] = piece.data
			}
		}
		p.drop(relay, v.slot)
	}
	p.rebuilt[v.slot] = true
	must(newCoder(p.Members).ReconstructData(data))
	return slices.Concat(data[:needed(p.Members)]...)[:v.size:v.size]
}
