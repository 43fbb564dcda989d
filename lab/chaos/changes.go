package chaos

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/check/history"
)

// In a scenario that is Changing, the script also plays the operators. A member's number in a
// script is then that of its machine, which never changes, and newcomers follow the genesis.

// shippedClient is the name, in the history, of a Go client that runs from the start.
const shippedClient = "client"

// changes is what the operators know.
type changes struct {
	seats     []string                      // by machine, the name that it has or wants
	operators map[string]ed25519.PrivateKey // by seat
	folders   map[string]folder             // by link key
	lost      []folder                      // whose seeds the script has destroyed
	retired   []retiredKeys
	lookedAt  time.Time     // for those
	known     uint64        // the number of the newest committee that the script has taken in
	sealed    []spec.Header // the newest, before each request
	swaps     []swap
	spare     Members   // newcomers that have yet to be used
	onCards   spec.Hash // the chain that newcomers' cards name; without it they tell nobody their addresses
}

// A folder holds one set of node keys.
type folder struct {
	machine int
	within  string // its key folder
}

type retiredKeys struct {
	folder
	eraseAt uint64 // the round
}

func (r *Run) pathOf(f folder) string { return filepath.Join(r.Net.Members[f.machine].Keys, f.within) }

func (r *Run) prepareChanges() {
	r.changes = &changes{operators: map[string]ed25519.PrivateKey{}, folders: map[string]folder{}}
	for i, p := range r.Net.Members {
		r.noteMachine(i, p.Name)
	}
}

// noteMachine takes the operator key off the machine, unless the seat has one already.
func (r *Run) noteMachine(i int, seat string) {
	path := keyfolder.OperatorPath(r.Net.Members[i].Keys)
	operator, err := keyfolder.LoadOperatorKey(path)
	r.must(errors.Join(err, os.Remove(path)))
	if r.changes.operators[seat] == nil {
		r.changes.operators[seat] = operator
	}
	r.changes.seats = append(r.changes.seats, seat)
	r.noteKeys(folder{machine: i})
}

func (r *Run) keysIn(f folder) *keys.Private {
	private, err := keyfolder.LoadKeys(r.pathOf(f))
	r.must(err)
	return private
}

func (r *Run) noteKeys(f folder) {
	r.changes.folders[string(r.keysIn(f).Link.Public().(ed25519.PublicKey))] = f
}

// Newcomers makes machines with keys and empty disks, for [Run.Begin]. It must come first in Setup.
// Their names fall among the old ones, so that every handover shifts the members' numbers.
func (r *Run) Newcomers(count int) (m Members) {
	for range count {
		i := len(r.states)
		name := fmt.Sprintf("%s-%d", r.Net.Members[i%r.config.Members].Name, i)
		m = append(m, r.newMachine(name, name))
	}
	return m
}

// newMachine gives only the new machines each other's addresses. No old member's list is ever edited.
func (r *Run) newMachine(name, seat string) int {
	p, err := r.Net.Spare(name)
	r.must(err)
	_, err = keyfolder.Holder{Name: seat, Address: p.PeerAddress(), Chain: r.changes.onCards}.Keygen(p.Keys)
	r.must(err)
	i := len(r.states)
	r.Net.Members, r.states = append(r.Net.Members, p), append(r.states, state{absent: true})
	r.noteMachine(i, seat)

	grown := harness.Fair(i + 1)
	grown.Newcomers = r.changes.seats[r.config.Members:]
	r.conditions = grown
	addresses := map[string]string{}
	for k, other := range r.Net.Members {
		addresses[r.changes.seats[k]] = other.PeerAddress()
	}
	peers, _ := json.Marshal(addresses) // strings cannot fail
	path := filepath.Join(r.Net.Dir, "newcomers-peers.json")
	r.must(os.WriteFile(path, peers, 0o644))
	p.Argv[slices.Index(p.Argv, "--peers")+1] = path
	return i
}

// FeedMirrors adds members to the mirrors' upstreams, which cannot be changed while a mirror runs. It is for Setup.
func (r *Run) FeedMirrors(m Members) { r.feeding = append(r.feeding, m...) }

func (r *Run) addUpstreams() {
	for _, p := range r.Net.Mirrors {
		for _, i := range r.feeding {
			p.Argv = append(p.Argv, "--upstream", r.Net.Members[i].ReservedURL())
		}
	}
}

// Begin starts machines that Setup made.
func (r *Run) Begin(m Members) {
	r.Logf("start %v with empty disks", m)
	for _, i := range m {
		if !r.far(i) { // or it has been waiting for its seat from the start
			r.must(r.Net.Start(r.Net.Members[i]))
		}
		r.states[i].absent = false
		if !r.states[i].dishonest {
			r.read(r.Net.Members[i], mathrand.New(mathrand.NewPCG(r.config.Seed, uint64(1000+i))))
		}
	}
}

// watchAsClient records what a shipped client yields. It is given the genesis and the mirrors, and nothing later.
func (r *Run) watchAsClient() {
	chain, err := beacon.ParseInfo(r.Net.Chain.Info())
	r.must(err)
	var urls []string
	for _, p := range r.Net.Mirrors {
		urls = append(urls, p.URL)
	}
	c, err := client.New(chain, urls)
	r.must(err)
	r.readers.Go(func() {
		next, asked := uint64(1), time.Now()
		for round, err := range c.Watch(r.reading, 1) {
			if err != nil {
				return // before the end, that breaks its claim to keep up
			}
			r.history.AddRead(history.Read{
				Server: shippedClient, Document: history.Round, Round: next,
				Asked: asked, Answered: time.Now(), Status: http.StatusOK,
			}, round.JSON())
			next, asked = next+1, time.Now()
		}
	})
}

// committee returns the newest that the script knows.
func (r *Run) committee() *spec.Committee { return r.Net.Chain.Newest() }

// seated returns the machines that hold that committee's keys, whether they run or not.
func (r *Run) seated() Members { return r.seatedIn(r.committee()) }

func (r *Run) seatedIn(c *spec.Committee) (m Members) {
	for _, seat := range c.Members {
		m = append(m, r.changes.folders[string(seat.LinkKey)].machine)
	}
	return slices.Sorted(slices.Values(m))
}

// sound returns those of them that are honest and running.
func (r *Run) sound() Members { return r.seated().Without(r.everybody().Without(r.fit())) }

func (r *Run) leavers() Members { return r.where(func(s state) bool { return s.leaving }) }

// seatOf returns the seat that has a machine's name.
func (r *Run) seatOf(i int) spec.Member {
	number, seated := r.committee().Find(r.changes.seats[i])
	if !seated {
		r.Fatalf("%s has no seat", r.changes.seats[i])
	}
	return *r.committee().Members[number]
}

// learn takes in the handovers that are on an honest member's disk, as its operator would.
func (r *Run) learn() {
	for _, i := range r.Pick(1, r.near(r.sound())) {
		_ = store.LoadLineage(filepath.Join(r.Net.Members[i].Dir, "store"), r.Net.Chain) // it may be in mid-write
	}
	for r.changes.known < r.committee().Number {
		r.changes.known++
		c := r.Net.Chain.Committee(r.changes.known)
		r.Schedule, r.F = schedule.OfCommittee(c), c.Faults()
		r.retire(c)
		r.Logf("committee %d has %d members, a lookahead of %v and a timeout of %d ms, from height %d and round %d",
			c.Number, c.Size(), r.Lookahead(), c.TimeoutMS, c.HeightOf(c.Since), c.FirstRound(c.Since))
		for _, p := range r.Net.Mirrors { // so that the checker has every handover, however the run ends
			r.reader(p).Ask(r.ctx, history.Lineage, max(1, c.Number-1), 0)
		}
	}
}

// retire notes the keys that a committee has dropped, and the machines that have lost their seats.
func (r *Run) retire(c *spec.Committee) {
	for _, old := range c.Previous().Members {
		if _, kept := r.keysSeat(c, *old); kept {
			continue
		}
		f := r.changes.folders[string(old.LinkKey)]
		if !slices.Contains(r.changes.lost, f) {
			r.changes.retired = append(r.changes.retired, retiredKeys{f, c.FirstRound(c.Since) - 1 + member.EraseAfter})
		}
		number, stays := c.Find(old.Name)
		if !stays || r.changes.folders[string(c.Members[number].LinkKey)].machine != f.machine {
			r.states[f.machine].leaving = true
		}
	}
}

func (r *Run) erased(f folder) bool {
	if r.far(f.machine) {
		return r.stoppedAfar(f.machine)
	}
	_, err := os.Stat(keyfolder.SeedPath(r.pathOf(f)))
	return errors.Is(err, fs.ErrNotExist)
}

// watchOldKeys fails the run if an honest member erases keys before their round is due.
func (r *Run) watchOldKeys() {
	if time.Since(r.changes.lookedAt) < 100*time.Millisecond {
		return
	}
	r.changes.lookedAt = time.Now()
	for _, old := range r.changes.retired {
		early := func() bool { return time.Now().Before(r.Due(old.eraseAt)) }
		if !r.states[old.machine].dishonest && !r.far(old.machine) && early() && r.erased(old.folder) && early() {
			r.Fatalf("%s was erased before round %d", r.pathOf(old.folder), old.eraseAt)
		}
	}
}

// hasLeft reports whether a member has stopped for good, as a leaver may once it holds no keys.
func (r *Run) hasLeft(i int) bool {
	s, p := &r.states[i], r.Net.Members[i]
	if !s.leaving || s.down || !dead(p) || !keyfolder.HoldsNoKeys(p.Keys) {
		return false
	}
	s.absent = true
	if s.stopReading != nil {
		s.stopReading()
	}
	return true
}

// nextBlock returns the first height that has neither begun nor been certified. The clock alone cannot
// tell, since a committee with a shorter lookahead inherits heights that by its own schedule have yet to begin.
// Nor can a member's count of certified heights, which for a newcomer is still zero.
func (r *Run) nextBlock() uint64 {
	newest := r.committee()
	return max(r.NextHeight(), newest.HeightOf(newest.Since))
}

// heightLimit is what [Run.ExpectBlock] allows one height.
func (r *Run) heightLimit() time.Duration { return r.WorstHeight() * 13 / 10 }

// ExpectInForce waits until the requests are in the lineage. Their notice may take so many blocks after the next.
// The first maker of any block may be faulty and leave them out, so scripts allow for a few.
func (r *Run) ExpectInForce(requests []request, more uint64) {
	began, last := time.Now(), r.nextBlock()+more+1
	r.await("the change", later(began, r.Start(last)).Add(r.heightLimit()), func() bool {
		r.Wait(200 * time.Millisecond)
		r.learn()
		return !slices.ContainsFunc(requests, func(q request) bool { return !q.inForce(r.committee()) })
	})
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// ExpectErased waits until honest members have erased all their retired keys, and the leavers have stopped.
func (r *Run) ExpectErased() {
	r.expectErasedBy(math.MaxUint64)
	r.await("the end of the leavers", time.Now().Add(Resumption), func() bool {
		return len(r.leavers().Without(r.All().Without(r.Honest()))) == 0
	})
}

// expectErasedBy waits for the erasure of the keys that are to go by a round.
func (r *Run) expectErasedBy(round uint64) {
	count := 0
	for _, old := range r.changes.retired {
		if !r.states[old.machine].dishonest && old.eraseAt <= round {
			count++
			deadline := later(time.Now(), r.Due(old.eraseAt)).Add(RejoinEmpty)
			r.await("the erasure of "+r.pathOf(old.folder), deadline, func() bool { return r.erased(old.folder) })
		}
	}
	r.Notef("%d sets of old keys were erased, and none before its round", count)
}

// ExpectLastCommittee has the newest committee open a round, and then agree on a new block.
func (r *Run) ExpectLastCommittee() {
	c := r.committee()
	r.awaitRound(c.FirstRound(c.Since) + 1)
	r.ExpectBlock(r.nextBlock(), r.sound())
	if r.learn(); r.committee() != c {
		r.Fatalf("committee %d came, though nobody had asked for it", r.committee().Number)
	}
	r.expectSealedKept()
}
