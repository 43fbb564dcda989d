package storm

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// crashAndWithhold kills all mirrors for a second. Some time after the crash, seven of the eight hold rounds back.
func crashAndWithhold(t *testing.T, after time.Duration) {
	r := Run(Scenario{length: 30 * time.Second, script: func(w *world) {
		for _, m := range w.mirrors {
			m.failFor(dead, time.Second)
		}
		w.After(after, func() { strike(withholding, 7)(w) })
	}}, guided)
	if r.Wait >= promised {
		t.Errorf("a client was starved: %v", r)
	}
}

func TestOneGoodMirrorIsEnoughTenSecondsAfterACrash(t *testing.T) {
	t.Parallel()
	crashAndWithhold(t, 9500*time.Millisecond)
}

func TestOneGoodMirrorIsEnoughJustAfterACrash(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "RJ1", "a client was starved") {
		return
	}
	crashAndWithhold(t, 5500*time.Millisecond)
}
