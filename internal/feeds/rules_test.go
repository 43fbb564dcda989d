package feeds

import (
	"slices"
	"testing"
)

// A bench has a machine whose clock the test moves, and counts its actions.
type bench struct {
	*Machine
	wake Millis
	done map[ActionKind][]Action
}

func newBench(mirrors int, seed uint32) *bench {
	b := &bench{Machine: New(Config{Mirrors: mirrors, Period: 2000, Seed: seed}), wake: Never, done: map[ActionKind][]Action{}}
	b.at(0, Event{Kind: Want, Round: 1})
	return b
}

// at tells an event, after the ticks that are due before it.
func (b *bench) at(now Millis, event Event) {
	for b.wake < now {
		b.at(b.wake, Event{Kind: Tick})
	}
	var actions []Action
	actions, b.wake = b.Step(now, event)
	for _, a := range actions {
		b.done[a.Kind] = append(b.done[a.Kind], a)
	}
}

func TestTheFirstRoundCostsOneHandshake(t *testing.T) {
	for seed := range uint32(100) {
		b := newBench(8, seed)
		first := b.Ranked()[0]
		b.at(200, Event{Kind: Connected, Mirror: first})
		b.at(290, Event{Kind: Spoke, Mirror: first})
		b.at(2000, Event{Kind: Round, Mirror: first, Round: 1})
		if len(b.done[Dial]) != 1 {
			t.Fatalf("seed %d: %+v", seed, b.done[Dial])
		}
	}
}

func TestEveryMirrorIsDialledInTimeThoughAllOthersHang(t *testing.T) {
	for seed := range uint32(100) {
		b := newBench(40, seed)
		b.at(4100, Event{Kind: Tick})
		if len(b.done[Dial]) != 40 {
			t.Fatalf("seed %d: %d dials", seed, len(b.done[Dial]))
		}
	}
}

func TestAFloodOfRepeatsCostsOneRequestASecond(t *testing.T) {
	b := newBench(1, 1)
	b.at(0, Event{Kind: Connected})
	for now := range Millis(9999) {
		b.at(now, Event{Kind: Tick})
		if b.feeds[0].stream.left > 0 {
			b.at(now, Event{Kind: Repeat})
		}
	}
	if got := len(b.done[Ask]); got != 10 {
		t.Errorf("%d requests in 10 s", got)
	}
}

func TestAStreamGivesWayOnlyToThreeCopiesWhileTheClientIsOnTime(t *testing.T) {
	for _, late := range []bool{false, true} {
		b := newBench(1, 1)
		b.at(0, Event{Kind: Connected})
		b.at(0, Event{Kind: Spoke, Leases: true})
		b.at(0, Event{Kind: Granted})
		for round := uint64(1); round <= 3; round++ {
			b.at(Millis(round)*2000, Event{Kind: Round, Round: round})
			b.at(Millis(round)*2000, Event{Kind: Copy, Round: round, Late: late})
			if closed := len(b.done[Close]) > 0; closed != (round == 3 && !late) {
				t.Errorf("late: %v; after copy %d: %+v", late, round, b.done[Close])
			}
		}
	}
}

// following returns a bench with an endless stream from each of two mirrors, and those in the order of their ranks.
func following(seed uint32) (b *bench, first, second int) {
	b = newBench(2, seed)
	for _, mirror := range b.Ranked() {
		b.at(0, Event{Kind: Spare, Mirror: mirror})
		b.at(0, Event{Kind: Connected, Mirror: mirror})
		b.at(0, Event{Kind: Spoke, Mirror: mirror, Endless: true})
	}
	return b, b.Ranked()[0], b.Ranked()[1]
}

func TestAnEndlessStreamIsKeptThroughItsMirrorsRestart(t *testing.T) {
	for seed := range uint32(50) {
		b, first, second := following(seed)
		for round := uint64(1); round <= 47; round++ {
			b.at(Millis(round)*2000, Event{Kind: Round, Mirror: first, Round: round})
			b.at(Millis(round)*2000+250, Event{Kind: Repeat, Mirror: second})
			if closed := len(b.done[Close]) > 0; closed != (round == 47) || len(b.done[Ask]) != 2 {
				t.Fatalf("seed %d, round %d: %+v", seed, round, b.done)
			}
		}
	}
}

func TestEndlessStreamsAreReplacedOnceWhenTheSecondKeepsLeading(t *testing.T) {
	for seed := range uint32(50) {
		b, first, second := following(seed)
		for round, served := uint64(1), 2; round <= 300; round++ {
			now := Millis(round) * 2000
			b.at(now, Event{Kind: Round, Mirror: second, Round: round})
			b.at(now, Event{Kind: Round, Mirror: first, Round: round})
			for ; served < len(b.done[Dial]); served++ {
				b.at(now, Event{Kind: Connected, Mirror: b.done[Dial][served].Mirror})
				b.at(now, Event{Kind: Spoke, Mirror: b.done[Dial][served].Mirror, Endless: true})
			}
		}
		if len(b.done[Dial]) != 4 || b.feeds[second].stream.rank != 0 || b.feeds[first].stream.rank != 1 {
			t.Errorf("seed %d: %+v", seed, b.done[Ask])
		}
	}
}

func TestTheLastSoundStreamIsNotGivenUpForARank(t *testing.T) {
	b, first, second := following(1)
	b.at(1, Event{Kind: Failed, Mirror: first})
	for round := uint64(1); round <= 100; round++ {
		b.at(Millis(round)*2000, Event{Kind: Round, Mirror: second, Round: round})
	}
	if slices.ContainsFunc(b.done[Close], func(a Action) bool { return a.Mirror == second }) {
		t.Errorf("%+v", b.done[Close])
	}
}

func TestAnEndlessStreamThatMayBeStuckIsDoubtedAgainAndAgain(t *testing.T) {
	for _, gaveOne := range []bool{false, true} {
		b := newBench(1, 1)
		b.at(0, Event{Kind: Connected})
		b.at(0, Event{Kind: Spoke, Endless: true})
		if gaveOne {
			b.at(0, Event{Kind: Round, Round: 1})
		}
		for repeats := 1; repeats <= 200; repeats++ {
			b.at(Millis(repeats)*2250, Event{Kind: Repeat})
			if reads := len(b.done[Fetch]); reads < (repeats+27)/30 || reads > 2+repeats/16 || len(b.done[Dial]) > 1 {
				t.Fatalf("after %d repeats: %+v", repeats, b.done)
			}
		}
	}
}
