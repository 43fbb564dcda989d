package member_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// One member is dead throughout, so every other is needed, with its old keys and with its new.
func TestARenewalMissesNoRoundAndOldKeysGoWhenTheyMay(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		all[3].stop()
		live, renewer := all[:3], all[1]
		b.wantRounds(1, 1, live...)
		renewed := renewer.renew(1)
		first := firstRound(all[0].awaitCommittee(1))
		renewer.stop()
		renewer.start()
		b.until("the old keys were erased", func() bool { return !hasKeys(renewer.keys) })
		if round := renewer.status().Round; round < first-1+member.EraseAfter {
			t.Errorf("the keys were erased at round %d, and their last was %d", round, first-1)
		}
		if !hasKeys(renewed) {
			t.Fatal("the new keys were erased")
		}
		renewer.stop()
		renewer.start()
		b.wantNewBlocks(live...)
		b.wantRounds(1, first+8, live...)
	})
}

// The thief holds the seat's links, and its address. The operator has only its operator key.
func TestAnOperatorTakesItsSeatBackFromAThief(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		thief := all[2]
		b.wantRounds(1, 1, all...)
		owner := b.newMachine(thief.name)
		b.mu.Lock()
		b.addresses[thief.name] = thief.listen
		b.mu.Unlock()
		stolen := chaintest.Must(os.ReadFile(keyfolder.SeedPath(thief.keys)))
		owner.handInRenewal(chaintest.Must(keyfolder.LoadKeys(owner.keys)), 1)
		owner.start()
		first := firstRound(owner.awaitCommittee(1))
		b.wantRounds(first, first, all[0], owner)
		thief.stop()
		all[3].stop()
		b.wantNewBlocks(all[0], all[1], owner)

		// The thief tries again, knowing of no handover. It is told the lineage, and gets no link.
		b.wantRounds(first+2*member.EraseAfter, first+2*member.EraseAfter, all[0], all[1])
		chaintest.Must(0, os.WriteFile(keyfolder.SeedPath(thief.keys), stolen, 0o600))
		chaintest.Must(0, os.RemoveAll(filepath.Join(thief.keys, "pending")))
		thief.data = t.TempDir()
		thief.start()
		thief.awaitCommittee(1)
		b.wantNewBlocks(all[0])
		if r := thief.status(); r.Round > 0 || slices.ContainsFunc(r.Members, func(m status.Member) bool { return m.Reachable && m.Name != thief.name }) {
			t.Errorf("the thief has links, and round %d", r.Round)
		}
		b.wantRounds(1, first, owner)
	})
}

// With one of four down, the five would need their newcomer for a quorum. Only it knows the others' addresses.
func TestAnAdditionWaitsForANewcomerThatNobodyCanCall(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t, func(m *machine) { m.knows = []string{"b", "d", "f", "h"} })
		all[3].stop()
		live, newcomer := all[:3], b.newMachine("a")
		b.wantRounds(1, 1, live...)
		all[0].move(spec.Motion{}, newcomer)
		b.until("the motion waited", func() bool {
			return slices.ContainsFunc(all[1].status().Requests, func(r status.Request) bool { return strings.Contains(r.What, "waits") })
		})
		b.wantNewBlocks(live...)
		newcomer.start()
		newcomer.awaitCommittee(1)
		b.wantNewBlocks(append(live, newcomer)...)
	})
}

// Every seat but the sleeper's changes hands, so that it wakes to find no key that it knows.
func TestMembersJoinAndLeaveWhileOneSleeps(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, old := newBeacon(t)
		for _, m := range old[:3] {
			b.mu.Lock()
			m.knows = []string{"b", "d", "f", "h"} // nobody tells them the newcomers' addresses
			b.mu.Unlock()
		}
		b.wantRounds(1, 1, old...)
		a, c, e := b.newMachine("a"), b.newMachine("c"), b.newMachine("e")
		a.start()
		c.start()
		sleeper := old[3]
		sleeper.stop()

		old[0].move(spec.Motion{LookaheadMS: 3200}, a)
		old[0].awaitCommittee(1)
		old[1].move(spec.Motion{Remove: []string{"b"}, TimeoutMS: 400}, c)
		old[1].awaitCommittee(2)
		old[2].stop()
		old[2].start()
		e.start()
		a.move(spec.Motion{Remove: []string{"d"}, LookaheadMS: 1600}, e)
		a.awaitCommittee(3)
		c.move(spec.Motion{Remove: []string{"f"}})
		last := e.awaitCommittee(4)
		if last.Size() != 4 || last.LookaheadMS != 1600 {
			t.Fatalf("the last committee has %d members, and a lookahead of %d ms", last.Size(), last.LookaheadMS)
		}
		for _, leaver := range old[:3] {
			b.until(leaver.name+" erased its keys", func() bool { return !hasKeys(leaver.keys) })
			<-leaver.ended
		}

		sleeper.start()
		c.stop()
		b.wantNewBlocks(a, e, sleeper)
		b.wantRounds(1, firstRound(last)+8, a, e, sleeper)
	})
}

// All hand in renewals at once, and only one fits in a block. Then one loses all but its keys.
func TestHandoversInSuccessiveBlocks(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		b.wantRounds(1, 1, all...)
		var folders []string
		for _, m := range all {
			folders = append(folders, m.renew(1))
		}
		last := all[0].awaitCommittee(4)
		if r := all[0].status(); len(r.Committees) < 2 {
			t.Errorf("the status lists the committees %+v", r.Committees)
		}
		wiped := all[1]
		wiped.stop()
		wiped.data = t.TempDir()
		chaintest.Must(0, os.RemoveAll(filepath.Join(wiped.keys, "pending")))
		chaintest.Must(0, os.Remove(keyfolder.RecordPath(folders[1])))
		wiped.start()
		b.until("the wiped member voted", func() bool {
			r := wiped.status()
			return len(r.Members) == 4 && r.Members[1].Says != nil && r.Members[1].Says.Votes
		})
		b.wantRounds(1, firstRound(last), all...)
		all[2].stop()
		b.wantNewBlocks(all[0], wiped, all[3])
	})
}

// The handover is certified and not yet sealed, and sealing it needs the newcomer. Then all lose
// their data, and stay down until the rounds of both committees are overdue.
func TestAllLoseTheirDataBetweenAHandoverAndItsSeal(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		all[3].stop()
		live, newcomer := all[:3], b.newMachine("a")
		b.wantRounds(1, 1, live...)
		newcomer.knows = []string{} // so it answers challenges, but never learns of its seat
		newcomer.start()
		live[0].move(spec.Motion{}, newcomer)
		var next *spec.Committee
		for _, m := range live {
			next = m.awaitCommittee(1)
		}
		first := firstRound(next)
		for _, m := range live {
			if sealed := m.status().SealedRound; sealed == 0 || sealed >= first-1 {
				t.Fatalf("%s has sealed through round %d, where the handover's block ends with %d", m.name, sealed, first-1)
			}
		}
		live = append(slices.Clone(live), newcomer)
		for _, m := range live {
			m.stop()
			m.data, m.knows = t.TempDir(), nil
		}
		b.until("the new committee's rounds were overdue", func() bool { return b.chain.RoundAt(time.Now()) > first+16 })
		for _, m := range live {
			m.start()
		}
		b.wantRounds(1, first+32, live...)
	})
}

// Half of the seats change hands, so the old committee has no quorum without its leavers. All lose their data,
// and the leavers come back only when the others are past the round at which that committee's links would close.
func TestAllLoseTheirDataAfterAHandoverAndOpenItsRoundsAgain(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, old := newBeacon(t)
		a, c := b.newMachine("a"), b.newMachine("c")
		a.start()
		c.start()
		b.wantRounds(1, 1, old...)
		old[2].move(spec.Motion{Remove: []string{"b"}}, a)
		first := firstRound(old[2].awaitCommittee(1))
		old[2].move(spec.Motion{Remove: []string{"d"}}, c)
		second := firstRound(old[2].awaitCommittee(2))
		all := append(old, a, c)
		b.wantRounds(second, second, all...)
		for _, m := range all {
			m.stop()
			m.data = t.TempDir()
		}
		leavers, rest := all[:2], all[2:]
		for _, m := range rest {
			m.start()
		}
		unlinked := second + 3*member.EraseAfter/2 + 8
		b.wantRounds(unlinked, unlinked, rest...)
		for _, m := range leavers {
			m.start()
		}
		b.wantRounds(first-8, second, rest...)
	})
}

// The stolen keys were made for a renewal that never came into force, so the victim's server still holds them.
func TestAColluderCannotLureAMemberIntoItsOwnSeat(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		honest, victim, colluder := all[:3], all[1], all[3]
		b.wantRounds(1, 1, all...)
		stolen := keyfolder.NewSeed()
		chaintest.Must(keyfolder.AddKeys(victim.keys, "0-planned", victim.name, stolen))
		lure := keys.Derive(keyfolder.NewSeed())
		lure.Link = keys.Derive(stolen).Link
		colluder.handInRenewal(lure, 1)
		victim.awaitCommittee(1)
		victim.renew(1)
		victim.awaitCommittee(2)
		colluder.stop()
		b.wantNewBlocks(honest...)
	})
}

// The leaver is down from before its last round until the others have closed its links. It
// also holds keys for a renewal, which must not keep it running.
func TestALeaverThatWasDownErasesItsKeysAndStops(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		leaver, newcomer := all[3], b.newMachine("a")
		unused := chaintest.Must(keyfolder.AddKeys(leaver.keys, "planned", leaver.name, keyfolder.NewSeed()))
		b.wantRounds(1, 1, all...)
		leaver.stop()
		newcomer.start()
		all[0].move(spec.Motion{Remove: []string{leaver.name}}, newcomer)
		unlinked := firstRound(all[0].awaitCommittee(1)) + 2*member.EraseAfter
		all[0].followTo(unlinked)
		b.wantRounds(unlinked, unlinked, all[0], all[1], all[2], newcomer)

		// A leaver stays until the beacon has caught up with its clock, which crowded cores never let it do.
		// So its clock runs at most a block ahead of the rounds, and its time is counted in those.
		var round atomic.Uint64
		round.Store(unlinked)
		leaver.adjust = func(c *member.Config) {
			c.Now = func() time.Time {
				return slices.MinFunc([]time.Time{time.Now(), b.chain.Due(round.Load() + 8)}, time.Time.Compare)
			}
		}
		leaver.start()
		for last := unlinked + uint64(patience/b.chain.Period()); hasKeys(leaver.keys); all[0].followTo(round.Add(1)) {
			if round.Load() >= last {
				t.Fatal("it never happened that the leaver erased its keys")
			}
		}
		b.until("the leaver stopped", func() bool { return leaver.get("/v1/status") == nil })
		if !hasKeys(unused) {
			t.Error("keys that never had a seat were erased")
		}
	})
}
