package status

import (
	"fmt"
	"io"
	"strings"

	"tallyglass.example/tallyglass/internal/sys/version"
)

// A Protocol tells which protocol the members use, and who holds the next one up.
type Protocol struct {
	InForce version.Protocol `json:"in_force"`
	From    uint64           `json:"from_height"` // 0 until the members have agreed on one
	// Next is a newer protocol for which ViewOf is ready, or an honest member says that it is.
	Next version.Protocol `json:"next,omitempty"`
	// The members that are not seen to be ready for Next are in Without if ViewOf's operator
	// has chosen to leave them behind, and otherwise in WaitsFor.
	WaitsFor []string `json:"waits_for,omitempty"`
	Without  []string `json:"without,omitempty"`
}

// Misfit returns the state of a member whose release does not speak the agreed protocol, and why. Otherwise, or
// if none is agreed, both are empty.
func Misfit(s version.Stance, agreed version.Protocol) (state, why string) {
	if agreed == 0 || (s.Oldest <= agreed && agreed <= s.Newest) {
		return "", ""
	}
	why = fmt.Sprintf("it speaks %s, and %d is in force; ", version.Range(s.Oldest, s.Newest), agreed)
	if agreed > s.Newest {
		return Outdated, why + "it needs a newer release"
	}
	return Incompatible, why + "it needs an older release"
}

func (p *Protocol) write(w io.Writer) {
	fmt.Fprintf(w, "protocol\t%d", p.InForce)
	if p.From == 0 {
		fmt.Fprintln(w, ", until the members agree on one")
	} else {
		fmt.Fprintf(w, ", from height %d\n", p.From)
	}
	if len(p.WaitsFor) > 0 {
		fmt.Fprintf(w, "upgrade\tprotocol %d waits for %s\n", p.Next, strings.Join(p.WaitsFor, ", "))
	} else if p.Next != 0 {
		fmt.Fprintf(w, "upgrade\tprotocol %d waits for a quorum to assent\n", p.Next)
	}
	if len(p.Without) > 0 {
		fmt.Fprintf(w, "\tit may come without %s\n", strings.Join(p.Without, ", "))
	}
}
