package member_test

import (
	"bytes"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

func TestTheHeadStartOutlastsAHandoverAndEndsWhenOverFTurnItOff(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		watcher := all[0]
		unmasks := func() {
			before := max(0, metric(watcher.metrics, "rounds_unmasked_total"))
			b.until("early shares opened a round", func() bool {
				watcher.get("/v1/rounds/latest")
				return metric(watcher.metrics, "rounds_unmasked_total") > before
			})
		}
		turnOff := func(m *machine) {
			m.stop()
			m.adjust = func(c *member.Config) { c.NoHeadStart = true }
			m.start()
			time.Sleep(2 * time.Second)
		}
		unmasks()
		notes := &machine{http: watcher.metrics}
		b.until("the notes told of it", func() bool {
			page := notes.get(phases.Path)
			return bytes.Contains(page, []byte(`"masks_ready_ms":-20,"unmasked":true`))
		})

		all[1].renew(1)
		watcher.followTo(firstRound(watcher.awaitCommittee(1)))
		unmasks()

		turnOff(all[3])
		unmasks()
		turnOff(all[2])
		for _, m := range all {
			if metric(m.metrics, "head_start") != 0 {
				t.Errorf("%s sends early shares, though two of four members have turned them off", m.name)
			}
		}
	})
}
