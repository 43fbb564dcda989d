package feeds

import (
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// Three of six mirrors are down for 7 s, and 2 s after their return the other three are. The network takes no time.
func TestMirrorsThatDieInWavesDelayNoRound(t *testing.T) {
	if known.Bug(t, "YP1", `round \d+ came \d+ ms late`) {
		return
	}
	for seed := range uint32(20) {
		followThroughWaves(t, seed, 9000)
	}
}

func TestMirrorsThatDieInRareWavesDelayNoRound(t *testing.T) {
	for seed := range uint32(20) {
		followThroughWaves(t, seed, 40_000)
	}
}

func followThroughWaves(t *testing.T, seed uint32, every Millis) {
	const calm, outage, limit Millis = 20_000, 7000, 250
	b := newBench(6, seed)
	for now := Millis(0); now < calm+6*every; now += 10 {
		b.at(now, Event{Kind: Tick})
		wave, due := (now-calm)/every, uint64(now/b.config.Period)
		for mirror, f := range b.feeds {
			isDown := now >= calm && (now-calm)%every < outage && (mirror < 3) == (wave%2 == 0)
			event := Event{Mirror: mirror}
			switch s := f.stream; {
			case s == nil:
				continue
			case isDown:
				event.Kind = Failed
			case s.isDialling():
				event.Kind = Connected
			case s.spokeAt == Never:
				event.Kind = Spoke
			case s.have < due:
				event.Kind, event.Round = Round, s.have+1
			default:
				continue
			}
			if late := now - Millis(event.Round)*b.config.Period; event.Round > b.newest && late > limit {
				t.Errorf("seed %d: round %d came %d ms late", seed, event.Round, late)
			}
			b.at(now, event)
		}
	}
	if want := uint64((calm+6*every)/b.config.Period) - 1; b.newest < want {
		t.Errorf("seed %d: it has only round %d of %d", seed, b.newest, want)
	}
}
