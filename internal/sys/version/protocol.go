package version

// A Protocol says which messages members may send at a height. Releases of one wire version can differ in the
// protocols that they speak, and still work together. A member takes in whatever it understands, at any height.
type Protocol uint8

// The protocols that there have been.
const (
	Whole  Protocol = 1 // every message is sent whole
	Pieces Protocol = 2 // a large message may be spread as pieces
)

// This release speaks these two protocols, and all between them.
const (
	Oldest = Whole
	Newest = Pieces
)
