package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	maxDraws = 12 // in one schedule, besides the one that is owed
	// honestSkips is how many honest makers may miss a claim that an honest member holds. Each must lose a message to do so.
	honestSkips = 3
)

// organisers register draws all through a schedule, and cheat with rivals for half of the IDs. They choose
// by a source of their own, so that a seed's faults are the same whatever becomes of the claims.
type organisers struct {
	choices *rand.Rand
	actedAt time.Time
	draws   []*draw
	signed  map[registry.Claim]bool // all that anybody has truly signed
	blocks  map[uint64]bool         // the heights whose claims have been seen

	owed      *draw           // one that an honest member holds, after the faults
	owedAfter uint64          // the last height that need not have it
	skipped   map[uint64]bool // the heights at which an honest maker left it out
}

// A draw is what the simulation knows of one ID.
type draw struct {
	id     registry.ID
	sent   registry.Signed
	cheats bool

	// The first claim in any certified block, the height of that, and the last round that was no secret by then.
	first          registry.Claim
	height, public uint64
	stamps         map[string]bool // those that members have confirmed it with, whose certificates can differ
}

func newOrganisers(seed uint64) organisers {
	return organisers{
		choices: rand.New(rand.NewPCG(seed, 2)), signed: map[registry.Claim]bool{},
		blocks: map[uint64]bool{}, skipped: map[uint64]bool{},
	}
}

func (s *simulation) signClaim(name string, closes time.Time) registry.Signed {
	claim := chaintest.Claim(s.Hash(), "organiser", name, closes, fmt.Sprint("list ", len(s.signed)))
	s.signed[claim.Claim] = true
	return claim
}

func (s *simulation) newDraw(closes time.Time, cheats bool) *draw {
	d := &draw{sent: s.signClaim(fmt.Sprint(len(s.draws)), closes), cheats: cheats, stamps: map[string]bool{}}
	d.id, s.draws = d.sent.ID(s.Hash()), append(s.draws, d)
	return d
}

func (s *simulation) rivalOf(d *draw) registry.Signed {
	return s.signClaim(fmt.Sprint(slices.Index(s.draws, d)), d.id.Closes())
}

// organise acts once in each block's time. Like a mirror, it hands a claim to two members, and it does so until the claim is confirmed.
func (s *simulation) organise() {
	up := where(s.machines, func(m *machine) bool { return m.process != nil && !m.ghost })
	if time.Since(s.actedAt) < s.span() || len(up) == 0 {
		return
	}
	s.actedAt = time.Now()
	if len(s.draws) < maxDraws {
		s.newDraw(time.Now().Add(oneOf(s.choices, -time.Minute, 0, time.Minute/2)), s.choices.IntN(2) == 0)
	}
	for _, d := range s.draws {
		if d != s.owed && len(d.stamps) == 0 {
			for i, m := range someOf(s.choices, 2, up) {
				if i > 0 && d.cheats {
					s.hand(m, s.rivalOf(d))
				} else {
					s.hand(m, d.sent)
				}
			}
		}
		s.lookUp(oneOf(s.choices, up...), d)
	}
}

func (s *simulation) hand(m *machine, claim registry.Signed) (err error) {
	if p := m.process; p != nil && s.drawTacticOf(m) != dropsClaims {
		s.unlocked(func() { err = p.services.Pool().Add(claim, netip.Prefix{}) })
	}
	return err
}

// inspectClaims looks at the blocks that a member has gained. Every block passes through some member's tip.
func (s *simulation) inspectClaims(p *process, certified uint64) {
	if certified == s.replaced && len(s.signers[certified+1]) == 0 {
		s.releasedUnsealed = slices.Max(append(slices.Collect(maps.Keys(s.released)), 0))
	}
	first := p.inspected.Certified + 1
	if first == s.replaced+1 && s.replaced > 0 {
		first-- // that block counts only once it is sealed
	}
	for height := first; height <= certified; height++ {
		if s.blocks[height] || (height == s.replaced && height == certified) {
			continue
		}
		record, err := p.services.Store().Claims(height)
		if err != nil {
			continue // it may be missing for now
		}
		s.blocks[height] = true
		for _, claim := range record.Claims {
			if !claim.IsNotice() {
				s.checkClaim(height, claim)
			}
		}
	}
}

func (s *simulation) checkClaim(height uint64, claim registry.Claim) {
	id := claim.ID(s.Hash())
	if !s.signed[claim] || s.Due(s.RoundsThrough(height)).Before(id.Closes()) {
		s.fail(badClaim, "block %d holds a claim for %v that is forged, or whose rounds come before it closes", height, id)
	}
	for _, d := range where(s.draws, func(d *draw) bool { return d.id == id }) {
		if d.height != 0 {
			s.note("second claim", id, "at height", height)
			continue
		}
		s.note("claim registered", id, "at height", height)
		d.first, d.height = claim, height
		for round := range s.released {
			// The claims of a replaced height are seen only once it is sealed, when its own shares may have left.
			if height != s.replaced || round <= s.releasedUnsealed {
				d.public = max(d.public, round)
			}
		}
	}
}

// lookUp holds a member's answer against the blocks. It reports whether the member showed a claim.
func (s *simulation) lookUp(m *machine, d *draw) bool {
	p := m.process
	if p == nil || p.services.Store().Head().Sealed == 0 {
		return false
	}
	var stamp *registry.Stamp
	var err error
	s.unlocked(func() { stamp, err = p.services.Pool().Stamp(d.id, p.services.Store().Head().Sealed) })
	switch {
	case err != nil: // a member that lacks a block may refuse
	case stamp.Claim == nil && d.height != 0 && stamp.Height >= d.height:
		s.fail(wrongStamp, "%v says that %v has no claim through block %d, but block %d has one", m, d.id, stamp.Height, d.height)
	case stamp.Claim == nil:
	case *stamp.Claim != d.first || stamp.Height != d.height:
		s.fail(wrongStamp, "%v names a claim in block %d for %v, which is not the first, in block %d", m, stamp.Height, d.id, d.height)
	default:
		s.checkStamp(m, d, stamp.Bytes())
		return true
	}
	return false
}

func (s *simulation) checkStamp(m *machine, d *draw, data []byte) {
	if d.stamps[string(data)] {
		return
	}
	stamp, err := registry.VerifyStamp(s.lineage, d.id, data)
	switch {
	case err != nil || stamp.Claim == nil || *stamp.Claim != d.first:
		s.fail(wrongStamp, "the stamp of %v for %v does not prove its claim: %v", m, d.id, err)
	case stamp.Round <= d.public || !s.Due(stamp.Round).After(d.id.Closes()):
		s.fail(earlyDraw, "%v is drawn by round %d, but its block came after shares of round %d", d.id, stamp.Round, d.public)
	default:
		s.note("stamp verified", d.id, "from", m)
		d.stamps[string(data)] = true
	}
}

// oweClaim hands one more claim, just once, to one honest member that keeps its seat. That makes
// a schedule two blocks longer, so it is done in one of three.
func (s *simulation) oweClaim() {
	holders := where(s.settled(), func(m *machine) bool { return slices.Contains(s.honest, m) })
	if len(holders) == 0 || s.choices.IntN(3) > 0 {
		return
	}
	d, holder := s.newDraw(time.Now().Add(-time.Minute), false), oneOf(s.choices, holders...)
	if err := s.hand(holder, d.sent); err != nil {
		s.fail(censored, "%v refused a claim: %v", holder, err)
	}
	s.note("claim owed", d.id, "at", holder)
	s.owed, s.owedAfter = d, s.certified+1 // the next block may have been made already
}

// checkCandidate looks at an honest maker's block.
func (s *simulation) checkCandidate(p *process, c *wire.Candidate) {
	if s.owed == nil || s.owed.height != 0 || c.Height <= s.owedAfter {
		return
	}
	block := chaintest.Must(agree.ParseBlock(p.chain.CommitteeOfHeight(c.Height), c.Height, c.Block))
	if !slices.Contains(block.Claims, s.owed.sent) && !s.skipped[c.Height] {
		s.note("an honest maker missed a claim", p, "at height", c.Height)
		s.skipped[c.Height] = true
	}
	if len(s.skipped) > honestSkips {
		s.fail(censored, "honest makers have left %v out of %d blocks", s.owed.id, len(s.skipped))
	}
}

// checkDraws demands, at the end, that the owed claim is confirmed, and that every honest member shows all that anybody did.
func (s *simulation) checkDraws() {
	if d := s.owed; d != nil {
		s.await(func() bool { return d.height != 0 || s.certified >= s.owedAfter+passedOver })
		if d.height == 0 {
			s.fail(censored, "%v is in no block up to height %d", d.id, s.certified)
		}
		s.awaitHeight(d.height + 1)
	}
	for _, d := range where(s.draws, func(d *draw) bool { return len(d.stamps) > 0 || d == s.owed }) {
		for _, m := range s.honest {
			for began := time.Now(); !s.lookUp(m, d); s.runFor(time.Second) {
				if time.Since(began) > haltAfter {
					s.fail(lostClaim, "%v cannot show the claim for %v, in block %d", m, d.id, d.height)
				}
			}
		}
	}
}

// A drawTactic is how a colluder attacks registration, besides its other tactics.
type drawTactic int

const (
	leavesClaims  drawTactic = iota
	dropsClaims              // it forgets those that it is handed, and makes its blocks without the others' offers
	pressesRivals            // it offers second claims for IDs that are taken, and then one that is forged or too early
	forgesBlocks             // at odd heights, its blocks hold such a claim
	hidesClaims              // it gives history with the end cut off or changed, which is where a block's claims are
	drawTactics              // how many there are
)

func (s *simulation) drawTacticOf(m *machine) drawTactic {
	if m.tactics == nil || m.ghost {
		return leavesClaims
	}
	return drawTactic(rand.New(rand.NewPCG(s.seed, 3+uint64(m.member))).IntN(int(drawTactics)))
}

// attackDraws returns what a colluder sends in place of a message.
func (s *simulation) attackDraws(p *process, message wire.Message) wire.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	tactic := s.drawTacticOf(p.machine)
	switch m := message.(type) {
	case *wire.Offer:
		if tactic == pressesRivals {
			var claims []registry.Signed
			for _, d := range where(s.draws, func(d *draw) bool { return d.cheats && d.height != 0 && d.height+3 > m.Height }) {
				claims = append(claims, s.rivalOf(d))
			}
			return &wire.Offer{Height: m.Height, Claims: registry.JoinSigned(append(claims, s.invalidClaim(m.Height)))}
		}
	case *wire.Candidate:
		if s.forges(p.machine, m.Height) {
			block := chaintest.Must(agree.ParseBlock(p.chain.CommitteeOfHeight(m.Height), m.Height, m.Block))
			block.Claims = []registry.Signed{s.invalidClaim(m.Height / 2)}
			s.result.Counts["blocks sent with a bad claim"]++
			return &wire.Candidate{Height: m.Height, Block: block.Bytes()}
		}
	case *wire.History:
		if cut := len(m.Records) - registry.ClaimSize; tactic == hidesClaims && cut > 0 {
			records := slices.Clone(m.Records)
			records[len(records)-1]++
			return &wire.History{Want: m.Want, First: m.First, Records: [][]byte{records, m.Records[:cut]}[m.First%2]}
		}
	}
	return message
}

func (s *simulation) forges(m *machine, height uint64) bool {
	return s.drawTacticOf(m) == forgesBlocks && height%2 == 1
}

// invalidClaim returns in turn one that closes tomorrow, and one whose list is not the one that was signed.
func (s *simulation) invalidClaim(turn uint64) registry.Signed {
	if turn%2 == 0 {
		return s.signClaim("early", time.Now().AddDate(0, 0, 1))
	}
	forged := s.draws[len(s.draws)-1].sent
	forged.Root[0]++
	return forged
}

// checkVouching allows no token for a block that was sent with a bad claim. Twins forge alike, so any copy of its maker will do.
func (s *simulation) checkVouching(p *process, c *wire.Checked, maker int) {
	copies := where(s.machines, func(m *machine) bool { return linked(p, p.peers[maker], m) })
	if c.Token != (wire.Token{}) && len(copies) > 0 && s.forges(copies[0], c.Height) {
		s.fail(badClaim, "%v gave a token for the block of %v at height %d, which has a bad claim", p, copies[0], c.Height)
	}
}
