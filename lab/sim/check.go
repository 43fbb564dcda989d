package sim

import (
	"maps"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

// A ledger is all that the simulation has seen members send and store.
type ledger struct {
	headers    firsts[uint64, spec.Hash] // by epoch
	rounds     firsts[uint64, string]    // with their proofs
	seeds      firsts[uint64, string]    // by height
	ballots    firsts[seat, wire.Ballot]
	signatures firsts[seat, string]

	// replaced is the height, if any, whose block the script replaces by safe resumes. Only one may be sealed.
	replaced         uint64
	releasedUnsealed uint64 // the last round of which a share had left while a block there was not sealed
	values           firsts[uint64, spec.Opening]

	// Honest members only.
	signers, resumed memberSets              // by height
	released         memberSets              // by round
	releasedEarly    map[[32]byte]memberSets // the same, by mask key
	votedAt          map[int]time.Time
	restored         map[int]bool // they have had an old record that nobody could prove old
	copiedAt         memberSets   // by height: they have had an old record that had begun to vote there

	noted, certified uint64 // the highest heights at any honest member
	certifiedAt      time.Time
	mendedAt         time.Time
}

// A seat is where one member may sign one thing.
type seat struct {
	member int
	signstate.Position
}

// firsts keeps the first value that was seen for each key.
type firsts[K, V comparable] map[K]V

// agree reports whether a value is the first, or the same as the first.
func (f firsts[K, V]) agree(key K, value V) bool {
	if first, seen := f[key]; seen {
		return first == value
	}
	f[key] = value
	return true
}

type memberSets map[uint64]map[int]bool

func (sets memberSets) add(key uint64, member int) {
	if sets[key] == nil {
		sets[key] = map[int]bool{}
	}
	sets[key][member] = true
}

func newLedger() ledger {
	return ledger{
		headers: firsts[uint64, spec.Hash]{}, rounds: firsts[uint64, string]{}, seeds: firsts[uint64, string]{},
		ballots: firsts[seat, wire.Ballot]{}, signatures: firsts[seat, string]{},
		signers: memberSets{}, resumed: memberSets{}, released: memberSets{}, votedAt: map[int]time.Time{},
		values: firsts[uint64, spec.Opening]{}, restored: map[int]bool{}, copiedAt: memberSets{},
		releasedEarly: map[[32]byte]memberSets{},
	}
}

// A checkedNetwork checks what an honest member sends, even if it reaches nobody.
type checkedNetwork struct {
	wire.Network
	s      *simulation
	p      *process
	blocks *whole.Blocks
}

func (n checkedNetwork) Send(m wire.Message, to ...int) {
	n.s.mu.Lock()
	if said, to := n.blocks.Said(m, to); said != nil && n.p.alive() {
		n.s.checkSent(n.p, said, to)
	}
	n.s.mu.Unlock()
	n.Network.Send(m, to...)
}

func (s *simulation) checkSent(p *process, message wire.Message, to []int) {
	s.sent[kindOf(message)]++
	s.inspectLineage(p)
	switch m := message.(type) {
	case *wire.Vote:
		s.checkBallot(p, m.Ballot)
	case *wire.Proposal:
		if int(m.Head.Member) == p.numberAt(m.Head.Height) {
			s.checkBallot(p, m.Head.Ballot)
		}
	case *wire.Letters:
		for i, own := range whole.Contents(m) {
			s.checkSent(p, own, []int{int(m.Letters[i].To)})
		}
	case *wire.Checked:
		s.checkToken(p, m)
		s.checkVouching(p, m, to[0])
	case *wire.Heartbeat:
		s.checkSwitch(p, m.Condition.Switch)
	case *wire.Witnessed:
		s.checkWitness(p, m.Height, to...)
	case *wire.Testimony:
		if int(m.Witness) == p.numberAt(m.Height) { // or it only passes one on
			s.checkWitness(p, m.Height, int(m.Owner))
		}
	case *wire.Candidate:
		s.checkCandidate(p, m)
	case *wire.Signatures:
		s.signers.add(m.Height, p.member)
		place := seat{p.member, signstate.Position{Height: m.Height}}
		if !s.signatures.agree(place, string(m.Signatures)) && !s.atRisk(m.Height) {
			s.complain(doubleVote, "%v signed two blocks at height %d", p, m.Height)
		}
	case *wire.EarlyShare:
		s.checkEarlyShare(p, m.Round, m.Key)
		p.letGo = max(p.letGo, m.Round)
	case *wire.SlipSignatures:
		s.checkSlipSignatures(p, m)
	case *wire.RevealedShares:
		for i := range uint64(len(m.Points) / curve.WideG1Size) {
			s.checkShare(p, m.First+i)
			p.letGo = max(p.letGo, m.First+i)
		}
	}
}

func (s *simulation) checkBallot(p *process, b wire.Ballot) {
	place := seat{p.member, b.Position}
	_, repeated := s.ballots[place]
	// A known issue: beyond the bound, an old record may be cleared.
	excused := s.restored[p.member] && s.atRisk(b.Height)
	if conflicts := !s.ballots.agree(place, b); conflicts && excused {
		s.note("second ballot from an old disk", p)
	} else if conflicts && !s.resumed[b.Height][p.member] {
		s.complain(doubleVote, "%v signed two ballots at %+v", p, b.Position)
	}
	k := p.keysIn(s.lineage.CommitteeOfHeight(b.Height))
	if k == nil {
		s.fail(fork, "%v voted at height %d, where another committee decides", p, b.Height)
		return
	}
	k.voted = max(k.voted, b.Height)
	r, err := signstate.Load(p.path(k.record()))
	// An old vote may come back from a peer or from the engine's log, and be passed on without being signed again.
	signed := !repeated || err == nil && r.Abstain < b.Height
	goesOn := s.copiedAt[b.Height][p.member] // a copy from the midst of this vote may, if it contradicts nothing
	if signed && b.Height <= k.forgot && !s.resumed[b.Height][p.member] && !excused && !goesOn {
		s.complain(forgottenVote, "%v votes at height %d, though a record that it lost had a vote at %d", p, b.Height, k.forgot)
	}
	if repeated {
		return
	}
	s.votedAt[p.member] = time.Now()
	if b.Turn > 0 && b.Step == signstate.Propose {
		s.result.Counts["proposals after turn 0"]++
	}
	// The record is gone if it has been proved stale in this very instant.
	locks := b.Step == signstate.Precommit && b.Block != wire.BlockID{}
	if leased := b.Height == r.Last.Height && b.Turn <= r.Leased; err == nil && b.After(r.Last) && (locks || !leased) {
		s.fail(unsaved, "%v sent a vote at %+v that its record neither holds nor leases", p, b.Position)
	}
}

func (s *simulation) checkToken(p *process, c *wire.Checked) {
	if c.Token == (wire.Token{}) {
		return
	}
	s.noted = max(s.noted, c.Height)
	if r, err := signstate.Load(s.recordAt(p.machine, c.Height)); err == nil && r.Noted < c.Height {
		s.fail(unsaved, "%v sent a token for height %d, which its record does not note", p, c.Height)
	}
}

// checkShare allows a share only once q members have signed the block that seals its
// round, and once the round is due by the sender's clock. It may leave a period earlier if a majority
// has released it, and at any time if the value is out. Colluders may have done anything.
// No share leaves before the last round of the committee before could be opened.
func (s *simulation) checkShare(p *process, round uint64) {
	if s.released[round][p.member] {
		return
	}
	c := s.lineage.CommitteeOfRound(round)
	due := s.Due(round)
	if len(s.released[round])+s.colludersIn(c) > c.Size()/2 {
		due = due.Add(-s.Period())
	}
	if before, last := c.Previous(), c.FirstRound(c.Since)-1; before != nil && !s.couldOpen(before, last) {
		s.fail(earlyShare, "%v released its share of round %d before the committee before had opened round %d", p, round, last)
	}
	s.checkSealed(p, round)
	if early := due.Sub(p.now()); early > 0 && !s.couldOpen(c, round) {
		s.fail(earlyShare, "%v released its share of round %d %v early", p, round, early)
	}
	s.released.add(round, p.member)
}

func (s *simulation) checkSealed(p *process, round uint64) {
	sealedAt := s.HeightOf(s.EpochOf(round)) + 1
	if sealer := s.lineage.CommitteeOfHeight(sealedAt); len(s.signers[sealedAt])+s.colludersIn(sealer) < sealer.Quorum() {
		s.fail(earlyShare, "%v released its share of round %d, which is not sealed", p, round)
	}
}

// atRisk reports whether so many have resumed at a height, or had old disks, that a fork there is the risk that the guide warns of.
// Thieves of retired keys excuse nothing, since hearings must keep their forks out.
func (s *simulation) atRisk(height uint64) bool {
	c := s.lineage.CommitteeOfHeight(height)
	forgetful := maps.Clone(s.restored)
	maps.Copy(forgetful, s.resumed[height])
	thieves := where(s.machines, func(m *machine) bool { return m.ghost && m.keysIn(c) != nil })
	return s.colludersIn(c)-len(thieves)+len(forgetful) >= c.Quorum()-c.Faults()
}

// inspect looks at what is new in every store. A colluder's counts too, since all
// that it holds has been verified, and so would convince a reader. A ghost's does not.
func (s *simulation) inspect() {
	before := s.certified
	for _, m := range s.machines {
		if m.process != nil && !m.ghost {
			s.inspectLineage(m.process)
			s.inspectStore(m.process)
			s.feedGuests(m.process.services.Store())
		}
	}
	s.followLineage()
	if s.certified > before {
		s.certifiedAt = time.Now()
		s.backUp()
	}
}

func (s *simulation) inspectLineage(p *process) {
	newest := p.chain.Newest()
	if known := s.lineage.Committee(newest.Number); known != nil && known.ID() == newest.ID() {
		return
	}
	for _, h := range p.chain.Handovers(1) {
		s.checkHeaders(p, []spec.Epoch{{Header: h.Header}})
		if s.over {
			return
		}
		if err := s.lineage.Extend(h); err != nil {
			s.fail(fork, "%v holds a second lineage: %v", p, err)
		}
	}
}

func (s *simulation) inspectStore(p *process) {
	history := p.services.Store()
	head := history.Head()
	if head.Changed == p.inspected.Changed {
		return
	}
	tip, _ := history.Tip() // it may be missing for now
	s.checkHeaders(p, tip)
	s.inspectClaims(p, head.Certified)
	if p.tactics == nil && len(tip) > 0 {
		s.certified = max(s.certified, head.Certified)
	}
	for number := p.inspected.Round + 1; number <= head.Round; number++ {
		if round, err := history.Round(number); err == nil && s.HeightOf(s.EpochOf(number))+1 == s.replaced {
			s.checkValue(p, round)
		} else if err == nil {
			s.checkRound(p, round)
		}
	}
	p.inspected = head
}

func (s *simulation) checkHeaders(p *process, epochs []spec.Epoch) {
	for _, e := range epochs {
		height := s.HeightOf(e.Header.Epoch)
		switch {
		case s.over || height == s.replaced || s.headers.agree(e.Header.Epoch, e.Header.Hash()):
		case s.atRisk(height):
			s.note("fork that the guide warns of", "at height", height)
			s.over = true
		default:
			s.fail(fork, "%v holds a second certified block for height %d", p, height)
		}
	}
}

func (s *simulation) checkRound(p *process, round *spec.Round) {
	_, seen := s.rounds[round.Number]
	if !s.rounds.agree(round.Number, string(round.Bytes())) {
		s.fail(fork, "%v serves other bytes for round %d", p, round.Number)
	}
	if seen {
		return
	}
	if err := s.lineage.CheckRound(round); err != nil {
		s.fail(fork, "%v serves round %d with a false proof: %v", p, round.Number, err)
	}
	s.checkOpened(p, round.Number)
}

// checkStores demands, at the end, that every honest member serves every round that anybody ever did.
func (s *simulation) checkStores() {
	var newest uint64
	for number := range s.rounds {
		newest = max(newest, number)
	}
	for _, m := range s.honest {
		p := m.process
		s.runUntil(haltAfter, func() bool { return p.services.Store().Head().Round >= newest })
		for number := uint64(1); number <= newest; number++ {
			round, err := p.services.Store().Round(number)
			if err != nil {
				s.fail(lostRound, "%v lacks round %d: %v", p, number, err)
				return
			}
			s.checkValue(p, round)
			s.checkRound(p, round)
		}
	}
}
