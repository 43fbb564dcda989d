package fetch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// A machine decides what to ask of whom. It touches no disk, socket or clock, so a test can replay it
// from a seed. It is not safe for concurrent use, and the time that it is told must not jump.
type machine struct {
	chain  *spec.Chain
	member Member // nil if there are no peers
	send   func(*request)
	random *rand.Rand // only picks whom to ask
	cores  int

	view               view
	fetchable, damaged [history.Parts]spans
	unreadable         [history.Parts]retry
	lost               [history.Parts]spans // that every source denies

	servers []*source
	peers   map[int]*source
	linked  []*source // the servers, and then the peers that can be reached now

	window  window        // for all sources together
	assumed int           // bytes a second that our link is taken to carry, until slow answers show that it does not
	usual   time.Duration // that the last timely answer about the past took
	stalled bool          // a request for the past has gone late since then
	// claimsSize is the mean length of the records of claims that came last. No other records vary.
	claimsSize int

	tasks     map[taskKey]*task
	proved    uint64 // a height that a seal has shown to be certified
	announced uint64 // the height last told to all peers
	polledAt  time.Time
	// heardQuorum is set once a quorum has told its heights.
	heardQuorum, ready bool
}

// newMachine returns a machine that has not yet looked at its store.
func newMachine(c Config, send func(*request)) *machine {
	m := &machine{
		chain: c.Chain, member: c.Member, send: send, random: rand.New(rand.NewPCG(c.Seed, 0)), cores: c.Cores,
		peers: map[int]*source{}, window: newWindow(), assumed: slowLink, usual: slack,
		claimsSize: history.Claims.Size(c.Chain, 1),
	}
	if c.Member != nil {
		m.assumed = c.Member.Speed()
		m.window.most = min(2*m.assumed, maxWindow) // which bounds its memory
	}
	for _, server := range c.Servers {
		m.servers = append(m.servers, &source{server: server, limits: serverLimits, window: newWindow()})
	}
	m.linked = slices.Clone(m.servers)
	return m
}

// peer adds a peer that is new.
func (m *machine) peer(number int) *source {
	if m.peers[number] == nil {
		m.peers[number] = &source{peer: number, limits: peerLimits, window: newWindow()}
	}
	return m.peers[number]
}

// advance takes what the store holds now, and sends what is due. It reports whether anything is being
// fetched or waited for, and should then be called again soon, and otherwise within a second.
func (m *machine) advance(v view, now time.Time) (busy bool) {
	m.observe(v, now)
	if m.member != nil {
		m.followLinks(now)
		m.tellHeight(now)
	}
	m.expire(now)
	m.fetchUrgent(now)
	m.fetchPast(now)
	m.ready = m.member == nil || m.computeReady(now)
	lacks := slices.ContainsFunc(m.fetchable[:], notEmpty) || !m.ready
	// While nothing is needed, only colluders are asked. Their slow answers say nothing of our link.
	if !lacks && m.member != nil {
		m.assumed = m.member.Speed()
	}
	return lacks || slices.ContainsFunc(m.linked, m.offersBlock)
}

// recordSize is the length that a record is expected to have.
func (m *machine) recordSize(part history.Part, number uint64) int {
	if part == history.Claims {
		return m.claimsSize
	}
	return part.Size(m.chain, number)
}

// costly gives the most records in a request, for the parts that cost more time to check and store
// than to carry. That many are at most a quarter of a second of work, and enough for a check to share its fixed costs.
var costly = [history.Parts]uint64{history.Seals: 256, history.Openings: 4096, history.Claims: history.MostClaims}

// batch is how many records to ask for in so many bytes, going down from the one before end.
func (m *machine) batch(part history.Part, end uint64, bytes int) uint64 {
	count := uint64(max(1, bytes/m.recordSize(part, end-1)))
	if most := costly[part]; most > 0 {
		return min(count, most)
	}
	return count
}

func (m *machine) ask(s *source, want history.Want, urgent bool, now time.Time) *request {
	r := &request{to: s, want: want, urgent: urgent, sentAt: now}
	r.arrivedBefore = [2]int64{s.window.arrived, m.window.arrived}
	if want.Part == history.Blocks {
		r.bytes = m.recordSize(want.Part, want.First)
	} else {
		r.bytes = m.recordSize(want.Part, want.End-1) * int(want.End-want.First)
	}
	s.requests = append(s.requests, r)
	m.send(r)
	return r
}

// asked returns the request that a peer's answer belongs to, or nil.
func (m *machine) asked(peer int, want history.Want) *request {
	for _, r := range slices.Backward(m.peer(peer).requests) {
		if r.want == want && r.state != saving {
			return r
		}
	}
	return nil
}

// receive takes a request's answer, or the reason why there is none. If it returns true, the
// caller must check and store the records, and then call saved.
func (m *machine) receive(r *request, a *history.Answer, err error, now time.Time) (save bool) {
	if r.state == ended {
		return false
	}
	s, part := r.to, r.want.Part
	r.took = now.Sub(r.sentAt)
	if r.state == waiting {
		m.charge(r, r.took, now)
	}
	var records [][]byte
	if err == nil {
		records, err = m.split(a)
	}
	if err != nil {
		m.fail(r, err, now)
		return false
	}
	// An answer holds the newest records that its source has, so it denies all that are newer.
	m.deny(s, part, store.Span{First: a.First + uint64(len(records)), End: r.want.End}, now)
	s.refused = len(records) == 0
	if s.refused {
		m.deny(s, part, r.want.Span(), now)
		s.err, s.brokeClaim = nil, s.brokeClaim || part == history.Blocks
		r.end()
		return false
	}
	// Without the newest of a retired committee's seals, the others cannot be checked.
	end := a.First + uint64(len(records))
	if part == history.Seals && end < r.want.End && end <= history.FirstSelfProvingSeal(m.chain) {
		s.err = nil
		r.end()
		return false
	}
	// A source nearby could otherwise take nearly every turn with answers of one record.
	s.dripped[part] = part != history.Blocks && uint64(len(records)) < r.want.Span().Len()/2 && len(a.Records) < r.bytes/2
	if s.dripped[part] {
		m.charge(r, horizon*time.Duration(r.among), now)
	}
	if part == history.Claims {
		m.claimsSize = len(a.Records) / len(records)
	}
	// A colluder can answer a request of any age, and would then be waited for that long.
	if !r.urgent && r.state == waiting {
		m.usual, m.stalled = r.took, false
	}
	r.state, r.bytes = saving, len(a.Records)
	for i, w := range []*window{&s.window, &m.window} {
		w.arrived += int64(r.bytes)
		r.rates[i] = w.perHorizon(r.arrivedBefore[i], r.took)
	}
	return true
}

// split cuts up an answer. The length of commitments and shares depends on their committee, and they do not
// name it. Only the tip shows that the lineage is whole, so without one a wrong length proves no lie.
func (m *machine) split(a *history.Answer) ([][]byte, error) {
	records, err := a.Split(m.chain)
	if part := a.Want.Part; err != nil && m.view.tipLost && (part == history.Commitments || part == history.Shares) {
		return nil, fmt.Errorf("%s of a length that does not fit: %w", part, spec.ErrUnknownCommittee)
	}
	return records, err
}

// saved ends what receive began. The next view must be taken after the records were stored.
func (m *machine) saved(r *request, err error, now time.Time) {
	s, part := r.to, r.want.Part
	if part == history.Blocks && errors.Is(err, history.ErrUnproved) {
		r.end() // its source has kept its word, so a member is not ready without this block or a later one
		return
	}
	if err != nil {
		m.fail(r, err, now)
		return
	}
	r.end()
	s.err, s.pause, s.brokeClaim = nil, s.pause/2, s.brokeClaim && part != history.Blocks
	// Only true answers count, or colluders could shrink the common window by dribbling nonsense.
	for i, w := range []*window{&s.window, &m.window} {
		w.adjust(r.rates[i], r.bytes, r.took)
	}
	if r.took > horizon {
		m.assumed /= 2
	}
	u := &m.unreadable[part]
	u.due = u.due.without(spans{r.want.Span()})
}

// slack is added to the time that an answer should take.
const slack = time.Second

// expire notes which requests are late, and which are lost.
func (m *machine) expire(now time.Time) {
	usual := m.usual
	for _, s := range m.linked {
		var forsaken []*request
		for _, r := range s.requests {
			age, patience := now.Sub(r.sentAt), r.patience
			if !r.urgent {
				// An answer may queue behind others for a horizon. But a source that has never given
				// anything is likely to be hung, so it gets only twice as long as the others need.
				queueing := horizon + slack
				if s.window.arrived == 0 && r.state == waiting {
					queueing = min(queueing, hedgeAfter+usual)
				}
				patience = queueing + usual + 2*m.window.timeFor(r.bytes, m.assumed)
			}
			switch {
			case r.state == waiting && age > patience:
				m.markLate(r, now)
			case r.state == late && age > 2*slack+4*patience:
				r.state, s.brokeClaim = lost, s.brokeClaim || r.want.Part == history.Blocks
				if s.server == nil { // a server may be the only source, and is asked again at once
					m.deny(s, r.want.Part, r.want.Span(), now)
				}
				if !r.urgent { // little changes, unless all answers have stopped
					m.window.adjust(m.window.perHorizon(r.arrivedBefore[1], age), 0, age)
				}
			case r.state == lost:
				forsaken = append(forsaken, r)
			}
		}
		// A true answer is paid back, checked and written, so colluders must not hoard the right to give needless ones.
		for i, r := range forsaken {
			if i < len(forsaken)-keptLost || !m.view.lacks(r.want) {
				r.end()
			}
		}
	}
}

func (m *machine) markLate(r *request, now time.Time) {
	r.state, r.to.err = late, errSilent
	if r.urgent {
		return
	}
	// If our own link has slowed down, every request is late, and asking again would only fill it with copies.
	// So patience grows until the next answer comes. But a source that has never answered is more likely to be
	// hung. While another is yet to be tried, it adds nothing, or each of 39 would be waited for longer than the last.
	if r.to.window.arrived > 0 || !slices.ContainsFunc(m.linked, (*source).untried) {
		m.usual = max(m.usual, now.Sub(r.sentAt))
	}
	m.stalled = true
	r.to.window.resize(r.to.window.size / 2)
	m.charge(r, now.Sub(r.sentAt), now)
}

// withRoom returns the sources that can take a request, in random order.
func (m *machine) withRoom(urgent bool, now time.Time) []*source {
	free := slices.DeleteFunc(slices.Clone(m.linked), func(s *source) bool { return !s.hasRoom(urgent, now) })
	m.random.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	return free
}
