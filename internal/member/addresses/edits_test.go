package addresses

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// overrule has member 0 learn that member 1 has moved, and then changes that one's line.
func (w *world) overrule(line string) {
	w.start(1, "new:1")
	w.pass(3 * offpeak.Beat)
	w.members[0].Book.listed = func(string) string { return line }
}

// restart keeps a member's disk.
func (w *world) restart(i int) {
	w.members[i] = New(w.members[i].Config)
	chaintest.Must(0, w.members[i].Book.Load())
	for _, s := range w.members {
		delete(s.greeted, i)
	}
}

func TestALineThatChangedWhileTheMemberWasDownIsTriedToo(t *testing.T) {
	for _, line := range []string{"dead:1", "old-2:1", ""} {
		inWorld(t, func(w *world) {
			w.overrule(line)
			w.restart(0)
			w.pass(time.Minute)
			w.wants(0, 1, "new:1")
		})
	}
}

func TestNoOutageUndoesALineThatHasAnswered(t *testing.T) {
	inWorld(t, func(w *world) {
		w.proxies["private:1"] = 1
		w.overrule("private:1")
		w.pass(offpeak.Beat)
		clear(w.proxies)
		w.restart(0)
		w.pass(10 * time.Minute)
		w.wants(0, 1, "")
	})
}

func TestALineThatWasTakenBackIsTriedAgainIfItReturns(t *testing.T) {
	inWorld(t, func(w *world) {
		w.proxies["private:1"] = 1
		w.overrule("private:1")
		w.pass(offpeak.Beat)
		w.overrule("new:1")
		clear(w.proxies)
		w.overrule("private:1")
		w.pass(time.Minute)
		w.wants(0, 1, "new:1")
	})
}

func TestALineIsNotBlamedForAMemberThatIsDown(t *testing.T) {
	inWorld(t, func(w *world) {
		w.overrule("private:1")
		w.down = "new:1"
		w.pass(10 * time.Minute)
		w.down, w.proxies["private:1"] = "", 1
		w.pass(10 * time.Minute)
		w.wants(0, 1, "")
	})
}

func TestATrialSpendsNoneOfTheProbesForAMove(t *testing.T) {
	inWorld(t, func(w *world) {
		w.overrule("dead:1")
		w.down = "new:1"
		w.pass(4 * time.Minute)
		w.start(1, "newer:1")
		w.pass(3 * offpeak.Beat)
		w.wants(0, 1, "newer:1")
	})
}

// The operator may have overruled a thief, whose keys have retired unknown to this member.
func TestAnOverruledAddressComesBackOnlyByAHearing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.overrule("dead:1")
		w.deaf = true
		w.pass(2 * time.Minute)
		w.wants(0, 1, "")
		w.deaf = false
		w.pass(2 * hearEvery)
		w.wants(0, 1, "new:1")
	})
}
