package status

import "fmt"

// The kinds of [Standing]. Each is also the State of a report whose member has no view of the beacon.
const (
	AwaitingSeat = "waiting for a seat"
	Left         = "has left"
	KeysReplaced = "keys replaced"
)

// A Standing says why a member's keys have no seat in the newest committee.
type Standing struct {
	Kind string `json:"kind"`
	// Name is the seat that the keys last had, and LastRound the last round that needs them.
	Name      string `json:"name,omitempty"`
	LastRound uint64 `json:"last_round,omitempty"`
}

// String tells an operator what has happened, and what to do.
func (s Standing) String() string {
	switch {
	case s.Kind == Left:
		return fmt.Sprintf("%s has no seat after round %d. Keep this member running until it has erased its keys, "+
			"and stops. If its data folder is empty, or its keys never had the seat, erase them by hand.", s.Name, s.LastRound)
	case s.Kind == KeysReplaced && s.LastRound == 0:
		return fmt.Sprintf("%s has other keys than these, and no valid renewal waits to change that. Hand one in. "+
			"If you did not lose or replace the keys that had the seat, your operator key may be stolen.", s.Name)
	case s.Kind == KeysReplaced:
		return fmt.Sprintf("These keys were replaced: %s has others after round %d. Restore a newer backup, or renew. "+
			"If you never renewed them, your operator key may be stolen.", s.Name, s.LastRound)
	}
	return "These keys have no seat yet, and wait for a motion or a renewal. " +
		"If they should have one already, check the keys folder, the genesis and peers.json."
}

// OperatorKeyAdvice tells an operator what [Report.OperatorKeyReplaced] means, and what to do.
const OperatorKeyAdvice = "This seat was given another operator key while its node keys stayed, which " +
	"tallyglass renew never does. Unless you did that, a thief has both kinds of key: have the other operators " +
	"take the seat back. If you did, renew the node keys."
