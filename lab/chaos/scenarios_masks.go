package chaos

import (
	"time"

	"tallyglass.example/tallyglass/lab/chaos/byzantine"
)

// The colluders send no true plain share, so each round needs every honest member, with the head start or without.
var maskScenarios = []Scenario{
	plot("bad-masks", "send wrong early shares, or true ones and then wrong plain ones, one more each round",
		anywhere, regainHeadStart, byzantine.WrongEarlyShare, "RevealedShares"),
	plot("bad-parts", "deal wrong and second parts of the mask key, and accuse honest dealers",
		anywhere, regainHeadStart, byzantine.SecondPart, "MaskPart"),
	plot("masks-only", "send true early shares, and no plain ones", anywhere, regainHeadStart, "EarlyShare"),
}

const roundsUnmasked = "tallyglass_rounds_unmasked_total"

// regainHeadStart lets every colluder do its worst. The honest members must then open rounds with early shares
// again, which shows that they share a key, and must do so once more after one of them has lost its disk.
func regainHeadStart(r *Run) {
	everyLiar(r)
	r.ExpectHeadStart(r.Others())
	one, sealed := r.Pick(1, r.Others()), r.Sealed()
	r.Lapse()
	r.Kill(one)
	r.Wipe(one, DataOnly)
	r.ExpectRecovery(sealed, func() { r.Restart(one) })
	r.ExpectHeadStart(r.Others())
}

// ExpectHeadStart has members open rounds with early shares, as often as there are members, in 20 rounds at most.
func (r *Run) ExpectHeadStart(m Members) {
	count := func() (sum float64) {
		for _, i := range m {
			sum += r.metrics(i, roundsUnmasked)[roundsUnmasked]
		}
		return sum
	}
	before, began := count(), time.Now()
	r.await("rounds opened with early shares", began.Add(20*r.Period()), func() bool {
		r.Wait(r.Period() / 2)
		return count() >= before+float64(len(m))
	})
	r.Notef("early shares opened %.0f members' rounds in %v", count()-before, time.Since(began).Round(100*time.Millisecond))
}
