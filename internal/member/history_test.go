package member

import (
	"testing"

	"tallyglass.example/tallyglass/internal/history"
)

func TestEqualAnswersShareOneCopy(t *testing.T) {
	h, l := new(historyPeers), newLinks()
	queued := func(first uint64, records string) *byte {
		m := h.share(&history.Answer{Want: history.Want{Part: history.Blocks, First: first}, Records: []byte(records)})
		return &l.encode(routeOf(m), m)[0]
	}
	one, again, otherBlock, otherQuestion := queued(1, "a"), queued(1, "a"), queued(1, "b"), queued(2, "b")
	if one != again {
		t.Error("each asker holds a copy of its own")
	}
	if again == otherBlock || otherBlock == otherQuestion {
		t.Error("an asker got another's answer")
	}
}
