package chaintest

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// OrganiserKey returns the same key each time for one organiser's name.
func OrganiserKey(organiser string) ed25519.PrivateKey {
	seed := curve.Hash("test-organiser", []byte(organiser))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Claim returns a signed claim to shuffle a list of nine.
// Claims that differ only in their list are rivals for one ID.
func Claim(chain spec.Hash, organiser, name string, closes time.Time, list string) registry.Signed {
	key := OrganiserKey(organiser)
	claim := registry.Claim{
		Organiser: [32]byte(key.Public().(ed25519.PublicKey)), Minute: uint32(closes.Unix() / 60),
		Label: curve.Hash("test-name", []byte(name)), Root: curve.Hash("test-list", []byte(list)),
		Numbers: [registry.NumbersSize]byte{3}, Count: 9, Weight: 9,
	}
	return claim.Sign(chain, key)
}

// Register puts claims in the block at a height, which must not have been asked for yet.
// It sorts them, and checks nothing.
func (n *Network) Register(height uint64, claims ...registry.Signed) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if height <= uint64(len(n.records)) {
		panic("that block is decided already")
	}
	n.waiting[height] = append(n.waiting[height], claims...)
}

// TakeFrom has every block that is decided from now on hold what a pool offers for it.
func (n *Network) TakeFrom(offer func(height uint64, most int) []registry.Signed) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.offer = offer
}

// decideClaims returns the Claims field of the block that is being decided.
func (n *Network) decideClaims(height uint64) spec.Hash {
	if height > uint64(len(n.records)) {
		var before spec.Hash
		if height > 1 {
			before = n.records[height-2].Hash(n.Hash())
		}
		claims := n.waiting[height]
		if n.offer != nil {
			claims = append(claims, n.offer(height, registry.MaxClaims-len(claims))...)
		}
		slices.SortFunc(claims, func(a, b registry.Signed) int { return a.ID(n.Hash()).Compare(b.ID(n.Hash())) })
		n.records = append(n.records, registry.NewRecord(before, claims))
	}
	return n.records[height-1].Hash(n.Hash())
}

// Record returns the claims of the block at a height.
func (n *Network) Record(height uint64) *registry.Record {
	n.Epoch(n.FirstEpoch(height))
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.records[height-1]
}

// Stamp returns what a server answers for an ID when it holds the seals up to a height.
func (n *Network) Stamp(id registry.ID, through uint64) *registry.Stamp {
	return Must(registry.Search(n.Params, id, through, n.Blocks()))
}

// Blocks returns the network as a place in which to search for an ID.
func (n *Network) Blocks() registry.Blocks { return blocks{n} }

type blocks struct{ net *Network }

func (b blocks) Seal(height uint64) (*spec.Seal, error) { return b.net.Seal(height), nil }
func (b blocks) Tree(height uint64) (*registry.Tree, error) {
	return b.net.Record(height).Tree(b.net.Hash()), nil
}
