package feeds

import (
	"fmt"
	"slices"
	"testing"
)

// A conduct says what a mirror does next with a stream, at some time. It returns nothing to be silent.
type conduct func(b *bench, f *feed) EventKind

// signingIn is a good mirror whose dials take some time.
func signingIn(took Millis) conduct {
	return func(b *bench, f *feed) EventKind {
		switch s := f.stream; {
		case s.isDialling() && b.now-f.dialledAt >= took:
			return Connected
		case s.isDialling() || s.left == 0:
			return ""
		case s.spokeAt == Never:
			return Spoke
		case s.have < uint64(b.now/b.config.Period):
			return Round
		}
		return ""
	}
}

func dead(*bench, *feed) EventKind { return Failed }

// play moves the clock on to some time, and returns the longest wait for a new round that has ended or is still going on.
func (b *bench) play(until Millis, conductOf func(*feed) conduct) (wait Millis) {
	for b.now < until {
		b.at(b.now+10, Event{Kind: Tick})
		wait = max(wait, b.now-b.newestAt)
		for _, f := range b.feeds {
			if f.stream == nil {
				continue
			} else if kind := conductOf(f)(b, f); kind != "" {
				b.at(b.now, Event{Kind: kind, Mirror: f.mirror, Round: f.stream.have + 1})
			}
		}
	}
	return wait
}

func all(c conduct) func(*feed) conduct { return func(*feed) conduct { return c } }

// afterCrash returns a client whose mirrors have all been down for a second, over the due time of round 10.
func afterCrash(mirrors int, seed uint32) *bench {
	b := newBench(mirrors, seed)
	b.play(19_990, all(signingIn(0)))
	b.play(21_000, all(dead))
	clear(b.done)
	return b
}

// recover plays on until that client has the round.
func (b *bench) recover(conductOf func(*feed) conduct) {
	for b.newest < 10 {
		b.play(b.now+10, conductOf)
	}
}

func (b *bench) streams() int { return b.count(func(f *feed) bool { return f.stream != nil }) }

func TestTheRoundThatEndsAnOutageTakesTheOtherHellosBack(t *testing.T) {
	var surplus int
	for seed := range uint32(50) {
		b := afterCrash(8, seed)
		b.recover(all(signingIn(2000)))
		if b.streams() != 1 {
			t.Errorf("seed %d: it has %d streams", seed, b.streams())
		}
		surplus += len(slices.DeleteFunc(b.done[Close], func(a Action) bool { return !a.Surplus || a.Failed }))
	}
	if surplus == 0 {
		t.Error("no hello was taken back")
	}
}

func TestMirrorsThatAreBusyAfterAnOutageGetFewHellos(t *testing.T) {
	for took, most := range map[Millis]int{800: 1, 1700: 2} {
		for seed := range uint32(50) {
			b := afterCrash(8, seed)
			b.recover(all(signingIn(took)))
			if got := len(b.done[Dial]); got > most {
				t.Errorf("seed %d: %d dials, which take %d ms", seed, got, took)
			}
		}
	}
}

func TestMirrorsAreRejoinedAsFastAsTheySign(t *testing.T) {
	for seed := range uint32(50) {
		quick, busy := afterCrash(8, seed), afterCrash(8, seed)
		quick.recover(all(signingIn(0)))
		quick.play(quick.now+JoinTime+100, all(signingIn(0)))
		busy.recover(all(signingIn(400)))
		busy.play(busy.now+JoinTime, all(signingIn(400)))
		if quick.streams() != 8 || busy.streams() < 2 || busy.streams() > 4 {
			t.Errorf("seed %d: %d streams from quick mirrors, and %d from busy ones", seed, quick.streams(), busy.streams())
		}
		if busy.play(busy.now+rejoining, all(signingIn(400))); busy.streams() != 8 {
			t.Errorf("seed %d: %d streams after a minute", seed, busy.streams())
		}
	}
}

// One of 40 is good, and its dials take 2 s. The others are slow to sign, so that the client rejoins slowly.
// At any moment, they then cut their streams or fall silent, and let every further dial hang.
func TestTheMirrorsThatAClientKeptCannotStarveIt(t *testing.T) {
	for _, cuts := range []bool{false, true} {
		t.Run(fmt.Sprint("cuts: ", cuts), func(t *testing.T) {
			for seed := range uint32(60) {
				b := afterCrash(40, seed)
				hostile := signingIn(300)
				conductOf := func(f *feed) conduct {
					if f.mirror == 0 {
						return signingIn(2000)
					}
					return hostile
				}
				b.recover(conductOf)
				b.play(24_000+Millis(seed)*330, conductOf)
				hostile = func(_ *bench, f *feed) EventKind {
					if cuts && f.works() {
						return Failed
					}
					return ""
				}
				if wait := b.play(b.now+8000, conductOf); wait >= 5000 {
					t.Errorf("seed %d: it waited %d ms", seed, wait)
				}
			}
		})
	}
}

// The liar is quick to sign, gives each round 700 ms late, and cuts its stream at once.
func TestALiarThatEndsOneOutageAfterAnotherKeepsNoMirrorOut(t *testing.T) {
	liar := func(b *bench, f *feed) EventKind {
		if kind := signingIn(0)(b, f); f.works() {
			return Failed
		} else if kind != Round || b.now%b.config.Period >= 700 {
			return kind
		}
		return ""
	}
	for seed := range uint32(50) {
		b := afterCrash(2, seed)
		b.play(b.now+10_000, func(f *feed) conduct { return []conduct{liar, signingIn(2300)}[f.mirror] })
		if !b.feeds[1].works() {
			t.Errorf("seed %d: it has no stream from the good mirror", seed)
		}
	}
}

// The mirror is so busy that the head comes only just before the round, and after the search would have begun.
func TestALateHeadSetsOffNoSearch(t *testing.T) {
	for seed := range uint32(50) {
		b := afterCrash(8, seed)
		b.recover(all(func(b *bench, f *feed) EventKind {
			if kind := signingIn(0)(b, f); kind != Spoke || b.now-f.stream.askedAt >= 890 {
				return kind
			}
			return ""
		}))
		if got := len(b.done[Dial]); got != 1 {
			t.Errorf("seed %d: %d dials", seed, got)
		}
	}
}

// The mirrors hold the round back until it is overdue, then cut their streams, and are slow to sign.
func TestStreamsThatAreCutWhileTheyOweARoundPutTheSearchOff(t *testing.T) {
	for seed := range uint32(50) {
		b := newBench(8, seed)
		b.play(19_990, all(signingIn(0)))
		b.play(20_700, all(func(*bench, *feed) EventKind { return "" }))
		clear(b.done)
		b.play(20_710, all(dead))
		b.recover(all(signingIn(2000)))
		if got := len(b.done[Dial]); got > 2 {
			t.Errorf("seed %d: %d dials", seed, got)
		}
	}
}

// Mirror 0 comes back during a long pause. Mirror 1 then dies, and 2 falls silent, so that a hurry could wait for it.
func TestAMirrorThatWasLostEarlierIsSearchedWithoutPatience(t *testing.T) {
	silent := func(*bench, *feed) EventKind { return "" }
	for seed := range uint32(50) {
		b := newBench(3, seed)
		b.play(59_990, func(f *feed) conduct { return []conduct{dead, signingIn(0), dead}[f.mirror] })
		b.play(60_450, func(f *feed) conduct { return []conduct{dead, silent, dead}[f.mirror] })
		if b.feeds[0].dialledAt >= 58_000 {
			continue
		}
		b.play(60_700, func(f *feed) conduct { return []conduct{signingIn(0), dead, silent}[f.mirror] })
		if b.newest != 30 {
			t.Errorf("seed %d: it lacks the round", seed)
		}
	}
}
