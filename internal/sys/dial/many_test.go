package dial

import (
	"fmt"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// Whoever owns a name chooses its addresses, and one answer has room for 4,000.
func TestANameWithThousandsOfAddressesCostsLittle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		for i := range 4000 {
			ip := fmt.Sprintf("198.18.%d.%d", i/256, i%256)
			w.answer, w.machines[ip] = append(w.answer, ip), refuses
		}
		if _, err := w.Dial(t.Context(), "tcp", "a.test:1"); err == nil || len(w.dialled) != 32 {
			t.Errorf("got %v after %d attempts", err, len(w.dialled))
		}
	})
}
