package sim

import (
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
)

// Intents is added to a seed to give a schedule that attacks the rule by which a member finds out whether it has voted.
const Intents = 5 << 32

// BrokenLinks gives a schedule in which intents must be carried.
const BrokenLinks = 6 << 32

// Copies gives one in which a member goes back to copies that were made in the midst of its vote.
const Copies = 7 << 32

const (
	hiddenIntent  script = "hidden intent" // a member votes with the fewest witnesses, and then forgets that it has
	neverVoted    script = "never voted"   // with f down, one more loses its disk before it has voted
	brokenLinks   script = "broken links"  // with f down, some of the others cannot hear each other
	midVoteCopies script = "copies"        // a member goes back and forth between copies of its disk, at one height
)

// newIntentsPlan leaves out committees of 3f + 1, in which f + 1 faults are beyond every design.
func newIntentsPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: hiddenIntent, keepsOldRecords: true}
	if seed%4 == 0 {
		p.script = neverVoted
	}
	p.cast(r, oneOf(r, 5, 5, 6, 6, 6, 6, 8, 9), oneOf(r, usualShapes...))
	for _, t := range p.tactics {
		if t != nil {
			*t = tactics{lies: true}
		}
	}
	return p
}

func newBrokenLinksPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: brokenLinks}
	p.cast(r, oneOf(r, 4, 5, 6, 7), oneOf(r, usualShapes...))
	return p
}

func newCopiesPlan(seed uint64, r *rand.Rand) plan {
	p := newIntentsPlan(1, r)
	p.seed, p.script = seed, midVoteCopies
	return p
}

// among reports whether a kind of message is in a list. An intent goes with the value that it
// carries, or it would leak that. Whoever keeps back its vouching keeps back its witnessing too.
func among(kinds []string, kind string) bool {
	like, has := map[string]string{
		"Intent": "Value", "Witnessed": "Vouch", "Testimony": "Vouch",
		"MakersPiece": "Candidate", "RelayedPiece": "Candidate",
	}[kind]
	return slices.Contains(kinds, kind) || has && slices.Contains(kinds, like)
}

// missesCarried keeps an intent from a machine that is deaf to just that of its owner, whoever carries it.
func (m *machine) missesCarried(message wire.Message) bool {
	carried, ok := message.(*wire.CarriedIntent)
	return ok && slices.ContainsFunc(m.deafTo, func(d deafness) bool {
		isOwner := func(sender *machine) bool { return sender.member == int(carried.Owner) }
		return slices.Equal(d.kinds, []string{"Intent"}) && slices.ContainsFunc(d.senders, isOwner)
	})
}

// forgeTestimonies lets a lying colluder answer an errand in everybody's name, with its own signature.
func (s *simulation) forgeTestimonies(p *process, peer, owner int, e *wire.Errand) {
	c := p.chain.CommitteeOfHeight(e.Height)
	if p.tactics == nil || !p.tactics.lies || p.keysIn(c) == nil {
		return
	}
	signature := [64]byte(ed25519.Sign(p.keysIn(c).Consensus, order.TestimonyDigest(c, e.Height, owner)))
	for witness := range c.Size() {
		s.send(p, &wire.Testimony{Height: e.Height, Owner: uint16(owner), Witness: uint16(witness), Signature: signature}, peer)
	}
}

// hasBegun reports whether a member's record shows an intent or a ballot at the open height.
func (s *simulation) hasBegun(m *machine) bool {
	r, _ := signstate.Load(s.recordAt(m, s.certified+1))
	return r.Last.Height > s.certified
}

// forgetIntents leaves a member's records as an upgrade from the release without intents would.
func forgetIntents(m *machine, disk image) {
	for _, k := range m.keys {
		if r, err := signstate.Parse(disk[k.record()]); err == nil {
			r.Intents, r.Forgot = nil, r.Noted
			disk[k.record()] = r.Bytes()
		}
	}
}

// checkWitness demands that an intent is in the record before it is answered, if there is a record.
func (s *simulation) checkWitness(p *process, height uint64, owners ...int) {
	r, err := signstate.Load(s.recordAt(p.machine, height))
	if err != nil || s.changing { // where a peer's number need not be its member's
		return
	}
	for _, member := range owners {
		if began, _ := r.Began(member); max(began, r.Forgot) < height {
			s.fail(unsaved, "%v witnessed an intent of member %d at height %d, which its record lacks", p, member, height)
		}
	}
}

// hiddenIntentFaults holds a height open, and keeps one member's intent from f honest ones, or from one more so that it must
// not vote. Nobody sees its ballots. It then loses its record or goes back to an old one, and so do some of its witnesses.
// It hears no proposal from then on, so if it voted again, it would vote otherwise.
func (s *simulation) hiddenIntentFaults() {
	s.awaitHeight(2)
	s.runFor(time.Second)
	members := someOf(s.random, len(s.honest), s.honest)
	victim, unaware := members[0], members[1:][:s.faults()+s.random.IntN(2)]
	witnesses := members[1+len(unaware):]
	unheard := witnesses[:s.random.IntN(2)] // so that it may be cleared after it has forgotten the victim's intent
	copies := map[*machine]image{}
	for _, m := range s.machines {
		copies[m] = m.read()
		m.deafTo = []deafness{{[]string{"Precommit", "Quorum"}, s.machines}, {[]string{"Proposal", "Prevote"}, []*machine{victim}}}
		m.deafTo = append(m.deafTo, deafness{[]string{"Intent"}, unheard})
		if slices.Contains(unaware, m) {
			m.deafTo = append(m.deafTo, deafness{[]string{"Intent"}, []*machine{victim}})
		}
	}
	s.runUntil(2*s.span(), func() bool { return victim.keys[0].voted > s.certified })
	s.runFor(time.Second)

	s.lostRecords = true
	var remembering []*machine
	for _, m := range slices.Concat([]*machine{victim}, witnesses) {
		switch luck := s.random.IntN(4); {
		case luck < 2 && s.keepOldRecord(m):
			s.restore(m, copies[m])
		case luck < 3 || m == victim:
			s.harm(harm{name: "lost record", record: lost, losesLogs: true}, m)
		default:
			remembering = append(remembering, m)
			s.crash(m, nil)
		}
	}
	victim.deafTo = append(victim.deafTo, deafness{[]string{"Proposal", "Prevote"}, s.machines})
	if s.chance(0.5) {
		victim.deafTo = append(victim.deafTo, deafness{[]string{"PollReply"}, remembering})
	}
	s.startAll()
	s.runFor(2 * s.span())
}

// neverVotedFaults needs no operator, though the height cannot end without the member that lost its disk.
func (s *simulation) neverVotedFaults() {
	s.awaitHeight(1)
	members := someOf(s.random, len(s.honest), s.honest)
	s.strike(harm{name: "crash"}, members[:s.faults()])
	s.awaitHeight(3)
	kind := oneOf(s.random, "Checked", "Roll", "Vouch", "Value")
	before := s.sent[kind]
	s.runUntil(2*s.span(), func() bool { return s.sent[kind] > before })
	unbegun := slices.DeleteFunc(members[s.faults():], s.hasBegun)
	s.strikeAndRestart(lostDisk, someOf(s.random, 1, unbegun))
	from := s.certified
	if !s.runUntil(haltAfter, func() bool { return s.certified >= from+2 }) {
		s.fail(halt, "no block after height %d, though the emptied member had not voted there", s.certified)
	}
}

// brokenLinksFaults lets nothing pass between one member and one or two others. Every one of them is needed for each height.
func (s *simulation) brokenLinksFaults() {
	s.awaitHeight(2)
	members := someOf(s.random, len(s.honest), s.honest)
	s.strike(harm{name: "crash"}, members[:s.faults()])
	up := members[s.faults():]
	everything := []string{"Prevote", "Precommit"}
	for _, kind := range wire.Kinds() {
		everything = append(everything, reflect.TypeOf(kind).Elem().Name())
	}
	for _, other := range up[1:][:min(1+s.random.IntN(2), len(up)-2)] {
		up[0].deafTo = append(up[0].deafTo, deafness{everything, []*machine{other}})
		other.deafTo = append(other.deafTo, deafness{everything, up[:1]})
	}
	for range 3 {
		if from := s.certified; !s.runUntil(haltAfter, func() bool { return s.certified > from }) {
			s.fail(halt, "no block after height %d, though one member reaches a quorum", from)
		}
	}
}

// midVoteCopyFaults holds a height open, and copies one member's disk whenever its record has changed. Nobody sees its
// ballots. It goes back to a copy three times, and misses other messages in each life, so that it would vote otherwise.
// In half of those lives nobody hears of its intents either, once it has signed a ballot.
func (s *simulation) midVoteCopyFaults() {
	s.awaitHeight(2)
	s.runFor(time.Second)
	victim, height := oneOf(s.random, s.honest...), s.certified+1
	s.lostRecords = true
	s.keepOldRecord(victim)
	var copies []image
	var last signstate.Record
	for range 4 {
		if len(copies) > 0 {
			s.restore(victim, oneOf(s.random, copies[0], oneOf(s.random, copies...)))
			s.startAll()
		}
		for _, m := range s.machines {
			m.deafTo = []deafness{{[]string{"Precommit", "Quorum"}, s.machines}, {[]string{"Proposal", "Prevote"}, []*machine{victim}}}
		}
		missed := oneOf(s.random, nil, []string{"Prevote"}, []string{"Proposal", "Prevote"})
		victim.deafTo = append(victim.deafTo, deafness{missed, s.machines})
		hides := s.chance(0.5)
		s.runUntil(2*s.span(), func() bool { return s.hasBegun(victim) })
		s.runUntil(oneOf[time.Duration](s.random, 1, 4, 4, 12)*time.Second, func() bool {
			r, _ := signstate.Load(s.recordAt(victim, height))
			if r.Last.Height != height || (r.Last == last.Last && r.Mark == last.Mark) {
				return false
			}
			copies, last = append(copies, victim.read()), r
			for _, m := range s.machines {
				if hides && r.Last.Step != 0 {
					m.deafTo = append(m.deafTo, deafness{[]string{"Intent"}, []*machine{victim}})
				}
			}
			return false
		})
	}
}
