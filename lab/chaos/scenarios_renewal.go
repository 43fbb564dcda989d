package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/reveal"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

func renewalScenarios() []Scenario {
	return []Scenario{
		{Name: "renew-all", Changing: true, Play: renewAll,
			Summary: "all renew while f sleep, who then catch up; no disk is left with anything that forges or reopens an old round"},
		{Name: "censors", Changing: true, Setup: conspire("censors"), Play: censorRenewals,
			Summary: "f colluders make blocks without an honest renewal, flood the members with requests, and crowd it out with their own"},
		{Name: "usurpers", Changing: true, Setup: conspire("usurpers"), Play: usurpSeats,
			Summary: "f colluders claim an honest member's new keys, its seat and a new seat, in requests and in their blocks"},
		{Name: "thieves", Changing: true, Setup: stealKeys, Play: takeSeatsBack,
			Summary: "thieves hold f members' keys, links and addresses; the operators renew on new machines"},
	}
}

// linksLast is for how many rounds a committee's links outlast it.
const linksLast = member.EraseAfter + reveal.Pipeline

func (r *Run) awaitOldLinksClosed() {
	c := r.committee()
	r.awaitRound(c.FirstRound(c.Since) + linksLast + 4)
}

// renewAll hands the sleepers' renewals to others, so they wake to find that no key of any link is the one they knew.
func renewAll(r *Run) {
	sleepers, awake := r.Victims, r.Others()
	r.awaitRound(uint64(r.RoundsPerEpoch) + 1)
	secrets := r.secretsOf(r.All())
	r.expectFound(secrets, "before the renewals", len(r.All()))
	r.Kill(sleepers.Part(0, 2))
	r.Pause(sleepers.Part(1, 2))
	renew := func(requests []request) {
		handovers := uint64((len(requests) + r.F - 1) / r.F)
		r.ExpectInForce(requests, 2*handovers-1) // each but the last is carried out before the next notice
	}
	var requests []request
	for _, i := range sleepers {
		requests = append(requests, r.handIn(awake[0], r.renewal(r.newKeys(i))))
	}
	renew(append(requests, r.Renew(awake)...))
	if r.repeats(4) > 2 {
		secrets = append(secrets, r.secretsOf(awake)...)
		renew(r.Renew(awake))
	}
	r.awaitOldLinksClosed()
	r.Mend()
	r.ExpectServing(sleepers, RejoinEmpty)
	r.ExpectVoting(sleepers)
	// The sleepers are needed now. The mirrors keep an upstream, as they follow f + 1.
	others := r.Pick(r.F, awake)
	r.Kill(others)
	r.ExpectLastCommittee()
	r.Restart(others)
	r.ExpectErased()
	r.expectFound(secrets, "after the erasure", 0)
}

func conspire(adversary string) func(*Run) {
	return func(r *Run) {
		r.changes.spare = r.Newcomers(2 * (r.F + 1)) // stooges, which never start
		r.Build(r.everybody())
		r.Corrupt(r.Victims, adversary)
	}
}

// rigMakers gives the first places at successive heights to the groups.
func (r *Run) rigMakers(height uint64, groups ...Members) {
	for k, makers := range groups {
		r.conditions.Riggings = append(r.conditions.Riggings, harness.Rigging{Height: height + uint64(k), Makers: makers})
	}
	r.apply()
}

func (r *Run) inForceAfter(height uint64, requests []request) (count int) {
	r.ExpectBlock(height, r.sound())
	r.learn()
	for _, q := range requests {
		if q.inForce(r.Net.Chain.CommitteeOfHeight(height + 1)) {
			count++
		}
	}
	return count
}

// censorRenewals has one honest member renew as planned, and one after losing its keys, so that it has no link.
// The colluders make the blocks of two changes, and keep older renewals of their own waiting, enough to fill a block.
func censorRenewals(r *Run) {
	r.Wait(time.Until(r.Due(byzantine.Onset)))
	// The lowest numbers are the targets of the floods.
	maker, planned, lost := r.Others()[:1], r.Others()[1], r.Others()[2]
	plannedKeys, lostKeys := r.newKeys(planned), r.newKeys(lost)
	r.supplyForgeries(plannedKeys)
	height := r.clearOfHeights()
	r.rigMakers(height, r.Victims, r.Victims, r.Victims, r.Victims, maker, maker, maker, maker)
	own := r.Renew(r.Victims)
	r.Wait(1500 * time.Millisecond)
	r.Kill(Members{lost})
	r.Wipe(Members{lost}, WithRecord)
	r.must(os.Remove(keyfolder.SeedPath(r.Net.Members[lost].Keys)))
	r.changes.lost = append(r.changes.lost, folder{machine: lost})
	honest := []request{r.handIn(planned, r.renewal(plannedKeys)), r.handIn(lost, r.renewal(lostKeys))}
	r.states[lost].mayDie = true // it has no block to show until it has a seat
	r.Restart(Members{lost})
	for h := height; r.inForceAfter(h, honest) < len(honest); h++ {
		if h == height+7 {
			r.Fatalf("the honest renewals are not in force after two changes by an honest maker")
		}
		for k, i := range r.Victims {
			if own[k].inForce(r.committee()) && r.seatOf(i).Version.Level < 3 {
				own[k] = r.Renew(Members{i})[0]
			}
		}
	}
	r.states[lost].mayDie = false
	if r.inForceAfter(height+4, honest) > 0 {
		r.Fatalf("the attacker did not act: its blocks held an honest renewal")
	}
	r.Notef("the colluders made 4 blocks, and the honest renewals were in force after %d", r.HeightOf(r.committee().Since)-height)
	r.expectDeeds(r.Victims, "Request", byzantine.Called)
	r.ExpectInForce(own, 6)
	r.expectBack(Members{planned, lost})
	r.ExpectLastCommittee()
}

// usurpSeats lets the colluders know an honest member's new keys before anybody else does.
func usurpSeats(r *Run) {
	r.Wait(time.Until(r.Due(byzantine.Onset)))
	genesis, victim := r.committee(), r.Others()[1]
	fresh := r.newKeys(victim)
	r.supplyForgeries(fresh)
	height := r.clearOfHeights()
	r.rigMakers(height, r.Victims, r.Victims, r.Victims)
	if r.inForceAfter(height+1, nil); r.committee() != genesis {
		r.Fatalf("a forgery came into force")
	}
	r.ExpectInForce([]request{r.handIn(victim, r.renewal(fresh))}, 1)
	r.ExpectLastCommittee()
	if c := r.committee(); c.Number != 1 || c.Motions != 0 || len(c.Changes().Renewals) != 1 {
		r.Fatalf("more has changed than one honest renewal")
	}
	r.expectDeeds(r.Victims, "Request", "Candidate", byzantine.Called)
	if !r.logged(regexp.MustCompile(`refused a block.*(motion|renewal|member)`)) {
		r.Fatalf("the attacker did not act: no block was refused for its changes")
	}
}

func stealKeys(r *Run) {
	for _, i := range r.Victims {
		r.changes.spare = append(r.changes.spare, r.newMachine(r.Net.Members[i].Name+"-owner", r.changes.seats[i]))
	}
	r.Corrupt(r.Victims, "thieves")
	r.RiskOldDisks(r.Victims) // so that any block which they get shows a link
}

func takeSeatsBack(r *Run) {
	thieves, owners := r.Victims, r.changes.spare
	stolen := map[int][]byte{}
	var requests []request
	for k, i := range thieves {
		seed, err := os.ReadFile(keyfolder.SeedPath(r.Net.Members[i].Keys))
		r.must(err)
		stolen[i] = seed
		requests = append(requests, r.handIn(owners[k], r.renewal(folder{machine: owners[k]})))
	}
	r.Begin(owners)
	r.ExpectInForce(requests, 2)
	r.ExpectServing(owners, RejoinEmpty)

	// The thieves still have their links, and would make a quorum if they counted. The old committee keeps its own.
	height := r.clearOfHeights()
	away := slices.Concat(owners, r.Pick(1, r.sound().Without(owners)))
	end, sealed := r.Start(height).Add(r.FirstWave()+2*time.Second), r.Sealed()
	first := r.Due(r.FirstRound(r.committee().Since))
	halts := first.Before(end) // the new committee will have rounds to open by then, and f + 1 of it are away
	r.Pause(away)
	if halts {
		r.Wait(time.Until(first)) // the old committee's rounds must still be on time
		r.Lapse()
	}
	r.Wait(time.Until(end))
	for _, i := range r.sound() {
		if r.holds(i, height, "block-") || uint64(r.metrics(i, certified)[certified]) >= height {
			r.Fatalf("%s has a block that needed a thief's dealing", r.Net.Members[i].Name)
		}
	}
	r.expectDeeds(thieves, "Dealings")
	if halts {
		r.ExpectRecovery(sealed, func() { r.Resume(away) })
	} else {
		r.Resume(away)
	}
	r.ExpectBlock(height, r.sound())

	// They come back with the stolen keys, knowing of no handover.
	r.awaitOldLinksClosed()
	for _, i := range thieves {
		r.states[i].leaving, r.states[i].absent = false, false
	}
	r.Kill(thieves)
	r.Wipe(thieves, DataOnly)
	for i, seed := range stolen {
		keys := r.Net.Members[i].Keys
		r.must(errors.Join(os.WriteFile(keyfolder.SeedPath(keys), seed, 0o600), os.RemoveAll(filepath.Join(keys, "requests"))))
	}
	r.Restart(thieves)
	r.ExpectLastCommittee()
	for _, i := range thieves {
		if m := r.metrics(i, certified, newestRound); m[certified] > 0 || m[newestRound] > 0 {
			r.Fatalf("the thief at %s was given a link", r.Net.Members[i].Name)
		}
	}
	r.ExpectLinked(r.sound()) // to the others, and to nobody else
}
