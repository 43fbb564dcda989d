package version

import "fmt"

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

// Founding is the newest protocol on which a chain may begin. Not all members need have been heard
// for that, so every release that can run beside this one must speak it.
const Founding = Pieces

// A Switch is the members' decision to use a protocol from a height on. The zero Switch is none.
type Switch struct {
	Protocol Protocol `json:"protocol"`
	From     uint64   `json:"protocol_from_height"`
}

// A Stance is what a member tells the others about protocols.
type Stance struct {
	// Its release speaks these two, and all between them.
	Oldest Protocol `json:"oldest_protocol"`
	Newest Protocol `json:"newest_protocol"`
	// Limit is Newest, or less if its operator holds it back.
	Limit Protocol `json:"max_protocol"`
	// Switch is the last that it knows of.
	Switch
}

// Range names the protocols from one to another.
func Range(oldest, newest Protocol) string {
	if oldest == newest {
		return fmt.Sprintf("protocol %d", newest)
	}
	return fmt.Sprintf("protocols %d to %d", oldest, newest)
}
