package changes

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A joining is four of seven members, and the newcomer zoe, for whom a motion is ready. It also adds yves, who never runs.
type joining struct {
	*chaintest.Network
	motion    *spec.Motion
	yves, zoe *spec.Member
	members   []*world
	newcomer  *world
	zoeRuns   atomic.Bool
	zoeCalls  atomic.Int64
}

var errNobody = errors.New("nobody listens")

// newJoining gives nobody an address.
func newJoining() *joining {
	j := &joining{Network: chaintest.New(1, 7, spec.Params{})}
	j.motion = j.Move(nil, []string{"yves", "zoe"})
	j.yves, j.zoe = &j.motion.Add[0], &j.motion.Add[1]
	for _, k := range j.Keys[:4] {
		j.members = append(j.members, j.holderOf(k))
	}
	j.newcomer = j.holderOf(j.NodeKeysOf(*j.zoe))
	return j
}

func (j *joining) holderOf(k *keys.Private) *world {
	w := newWorld(j.AtGenesis())
	w.Keys = func() []keys.Set { return []keys.Set{{Private: k}} }
	w.Call = func(context.Context, string, wire.Message) (wire.Message, error) { return nil, errNobody }
	return w
}

func (j *joining) handIn() {
	for _, w := range j.members {
		w.take(&wire.Request{Changes: spec.Changes{Motion: j.motion}.Bytes()})
	}
}

// tellMembersAnAddress gives them zoe's, for both newcomers.
func (j *joining) tellMembersAnAddress() {
	for _, w := range j.members {
		w.Call = func(_ context.Context, _ string, m wire.Message) (wire.Message, error) {
			if !j.zoeRuns.Load() {
				return nil, errNobody
			}
			return j.newcomer.Answer(m), nil
		}
	}
}

func (j *joining) tellZoeTheAddresses() {
	var names []string
	for _, m := range j.Members[:len(j.members)] {
		names = append(names, m.Name)
	}
	j.newcomer.Contacts = func() []string { return names }
	j.newcomer.Call = func(_ context.Context, name string, m wire.Message) (wire.Message, error) {
		if j.zoeCalls.Add(1); !j.zoeRuns.Load() {
			return nil, errNobody
		}
		return j.members[slices.Index(names, name)].Answer(m), nil
	}
}

func (j *joining) run(t *testing.T) {
	for _, w := range append(j.members, j.newcomer) {
		go w.Run(t.Context())
	}
}

func (j *joining) expectZoeToCountOnlyWhileSheRuns(t *testing.T) {
	j.handIn()
	j.run(t)
	for _, runs := range []bool{false, true, false} {
		j.zoeRuns.Store(runs)
		time.Sleep(presenceLasts + offpeak.Beat)
		for i, w := range j.members {
			if w.SeemsToRun(j.zoe) != runs || w.SeemsToRun(j.yves) {
				t.Errorf("zoe's running is %v, and member %d counts her: %v; yves never ran, and counts: %v",
					runs, i, w.SeemsToRun(j.zoe), w.SeemsToRun(j.yves))
			}
		}
	}
}

func TestANewcomerCountsOnlyWhileItAnswersCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJoining()
		j.tellMembersAnAddress()
		j.expectZoeToCountOnlyWhileSheRuns(t)
	})
}

func TestANewcomerWithoutAnAddressDoesNotCountUnlessItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJoining()
		j.tellZoeTheAddresses()
		j.expectZoeToCountOnlyWhileSheRuns(t)
	})
}

func TestANewcomerCallsEverybodyOnlyOnceAMotionWaitsForItAndThenNotOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 60
		j := newJoining()
		j.tellZoeTheAddresses()
		j.zoeRuns.Store(true)
		j.run(t)
		if time.Sleep(seconds * time.Second); j.zoeCalls.Load() > seconds+2 {
			t.Errorf("with no motion, she made %d calls", j.zoeCalls.Load())
		}
		j.zoeCalls.Store(0)
		j.handIn()
		time.Sleep(2 * offpeak.Beat)
		if slices.ContainsFunc(j.members, func(w *world) bool { return !w.SeemsToRun(j.zoe) }) {
			t.Error("some member does not count her yet")
		}
		most := seconds + 2 + 2*len(j.members)*(1+int(seconds*time.Second/callAgainAfter))
		if time.Sleep(seconds*time.Second - 2*offpeak.Beat); j.zoeCalls.Load() > int64(most) {
			t.Errorf("she made %d calls", j.zoeCalls.Load())
		}
	})
}

func TestANewcomerKnowsThatItIsAwaitedBeforeItHasASeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var awaited atomic.Bool
		j := newJoining()
		j.newcomer.Awaited = func() { awaited.Store(true) }
		j.tellZoeTheAddresses()
		j.handIn()
		j.run(t)
		for _, hasNetwork := range []bool{false, true} {
			j.zoeRuns.Store(hasNetwork)
			if time.Sleep(time.Minute); awaited.Load() != hasNetwork {
				t.Errorf("her network is up: %v, and she thinks herself awaited: %v", hasNetwork, awaited.Load())
			}
		}
	})
}

// In each case a stranger calls member 0, and zoe, who runs, cannot reach that member herself.
func TestAStrangerCannotMakeANewcomerCount(t *testing.T) {
	signedFor := func(j *joining, member int, c wire.Message) wire.Message {
		return j.newcomer.sign(c.(*wire.Challenge), j.Members[member].Name)
	}
	for name, cheat := range map[string]func(*joining, *wire.Challenge) wire.Message{
		"no signature":              func(_ *joining, c *wire.Challenge) wire.Message { return &wire.Presence{Challenge: *c} },
		"her answer to a call":      func(j *joining, c *wire.Challenge) wire.Message { return j.newcomer.Answer(c) },
		"her call to a colluder":    func(j *joining, c *wire.Challenge) wire.Message { return signedFor(j, 1, c) },
		"a signature that was kept": func(j *joining, c *wire.Challenge) wire.Message { time.Sleep(presenceLasts); return signedFor(j, 0, c) },
		"an old one with a new time": func(j *joining, c *wire.Challenge) wire.Message {
			time.Sleep(presenceLasts)
			c.At += uint64(presenceLasts)
			return signedFor(j, 0, c)
		},
		"one from before a restart": func(j *joining, c *wire.Challenge) wire.Message {
			j.members[0] = j.holderOf(j.Keys[0])
			j.handIn()
			return signedFor(j, 0, c)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			j := newJoining()
			j.handIn()
			want := &wire.WantChallenge{Key: linkKey(j.zoe.LinkKey)}
			presence := cheat(j, j.members[0].Answer(want).(*wire.Challenge))
			w := j.members[0]
			if w.Answer(presence); w.SeemsToRun(j.zoe) {
				t.Errorf("she counts by %s", name)
			}
			if w.Answer(signedFor(j, 0, w.Answer(want))); !w.SeemsToRun(j.zoe) {
				t.Errorf("after %s, her own call does not count", name)
			}
		})
	}
}

// Otherwise a stranger could have a member remember any number of keys.
func TestOnlyANewcomerOfAWaitingMotionIsChallenged(t *testing.T) {
	j := newJoining()
	j.handIn()
	if answer := j.members[0].Answer(&wire.WantChallenge{Key: linkKey{1}}); answer != nil {
		t.Errorf("a stranger got %+v", answer)
	}
}
