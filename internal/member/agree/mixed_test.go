package agree

import (
	"testing"

	"tallyglass.example/tallyglass/internal/sys/version"
)

// Members may disagree on the protocol. Here each takes it for the second only while it makes its own block.
func TestAMemberThatRelaysNothingStillGetsTheBlock(t *testing.T) {
	c := inPieces(t)
	for _, m := range c.members {
		m.machine.Protocol = func(uint64) version.Protocol {
			if h := m.machine.height; h.gathering == nil && h.candidacy == nil && h.assents.protocol != 0 {
				return version.Pieces
			}
			return version.Whole
		}
		m.assentsTo = version.Whole // which also shows that it has begun to gather
	}
	c.finish(100 * c.Wave())
}
