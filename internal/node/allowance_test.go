package node

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/wire"
)

func TestAMemberCannotFillAnothersUplink(t *testing.T) {
	const seconds = 10
	c := chaintest.New(1, 7, beacon.Params{}).Chain
	a, now, uploaded := newAllowance(c), c.Due(1), 0
	for range seconds * 1000 {
		if now = now.Add(time.Millisecond); a.admits(now, 1, &wire.WantHistory{}) {
			uploaded += MaxMessage(c)
		}
	}
	if uploaded < seconds*answerBytesPerSec || uploaded > (seconds+2)*answerBytesPerSec {
		t.Errorf("it was given %d bytes in %d s", uploaded, seconds)
	}
	if !a.admits(now, 1, &wire.Vote{}) || !a.admits(now, 2, &wire.WantHistory{}) {
		t.Error("its vote, or another member's question, was refused too")
	}
}
