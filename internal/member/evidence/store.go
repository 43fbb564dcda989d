package evidence

import (
	"context"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// ballotsPerMember is how many of each member's ballots later ones are compared with.
const ballotsPerMember = 16

// A Store keeps the first proof of each kind against each member, so at most two
// files for each name. Those who feed it never wait, and never verify anything.
type Store struct {
	chain      *spec.Chain
	dir        string
	log        *slog.Logger
	unverified chan Proof

	mu   sync.Mutex
	held map[string][]byte
}

// Open returns the store in dir, with the proofs there that still verify.
func Open(dir string, chain *spec.Chain, log *slog.Logger) (*Store, error) {
	s := &Store{
		chain: chain, dir: dir, log: log, unverified: make(chan Proof, 2*chain.Newest().Size()), held: map[string][]byte{},
	}
	if err := durable.Flush(dir); err != nil {
		log.Warn("the folder of evidence could not be synced", "error", err)
	}
	entries, err := durable.List(dir)
	for _, e := range entries {
		if e.IsDir() || filepath.Ext(e.Name()) != ".json" {
			continue
		}
		data, err := durable.Read(filepath.Join(dir, e.Name()))
		if err != nil {
			return nil, err
		}
		var p Proof
		if _, err := Verify(chain, data); err == nil && json.Unmarshal(data, &p) == nil {
			s.held[fileName(p.Member, p.Kind)] = data
		}
	}
	return s, err
}

// A Watcher looks for proofs in the work of one committee, whose numbers it takes.
type Watcher struct {
	*Store
	committee *spec.Committee
	budgets   []*rate.Limiter // by sender, since anybody can forge a suspicion
	ballots   [][]wire.Vote   // by member: the last that it sent itself, unverified; under the store's lock
}

// Watch returns a watcher that feeds the store.
func (s *Store) Watch(c *spec.Committee) *Watcher {
	w := &Watcher{Store: s, committee: c, ballots: make([][]wire.Vote, c.Size())}
	for range c.Size() {
		w.budgets = append(w.budgets, rate.NewLimiter(0.1, c.Size()))
	}
	return w
}

func fileName(member, kind string) string { return member + "." + kind + ".json" }

func fileNames(member string) []string {
	return []string{fileName(member, TwoBallots), fileName(member, BadDealing)}
}

// Against returns the names of the proofs against a member.
func (s *Store) Against(member string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.held) == 0 {
		return nil // as nearly always, and status asks about every member each second
	}
	return slices.DeleteFunc(fileNames(member), func(name string) bool { return s.held[name] == nil })
}

// File returns a proof by its name, or nil.
func (s *Store) File(name string) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[name]
}

// Observe looks in a member's message for a ballot that contradicts another.
// A member that tells two sides two things is caught when a vote is passed on.
func (s *Watcher) Observe(from int, message wire.Message) {
	switch m := message.(type) {
	case *wire.Vote:
		s.compare(from, *m)
	case *wire.Proposal:
		s.compare(from, m.Head)
	case *wire.Quorum:
		s.compare(from, m.Votes...)
	}
}

func (s *Watcher) compare(from int, votes ...wire.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range votes {
		if int(v.Member) >= len(s.ballots) {
			continue
		}
		known := s.ballots[v.Member]
		switch i := slices.IndexFunc(known, func(k wire.Vote) bool { return k.Position == v.Position }); {
		case i >= 0 && conflict(known[i], v):
			votes := []spec.Hex{wire.Encode(&known[i]), wire.Encode(new(v))}
			s.queueUnverified(from, int(v.Member), Proof{Kind: TwoBallots, Votes: votes})
		case i < 0 && int(v.Member) == from: // others could crowd a member's ballots out with forgeries
			if len(known) == ballotsPerMember {
				known = slices.Delete(known, 0, 1)
			}
			s.ballots[from] = append(known, v)
		}
	}
}

// Rejected takes a dealing that came from its dealer and was found invalid.
func (s *Watcher) Rejected(epoch uint64, dealt []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	dealer := dealing.Dealer(dealt)
	s.queueUnverified(dealer, dealer, Proof{Kind: BadDealing, Epoch: epoch, Dealing: slices.Clone(dealt)})
}

func (s *Watcher) queueUnverified(from, member int, p Proof) {
	p.Chain, p.Member = s.chain.Hash(), s.committee.Members[member].Name
	if s.held[fileName(p.Member, p.Kind)] != nil || !s.budgets[from].Allow() {
		return
	}
	select {
	case s.unverified <- p:
	default:
	}
}

// Run verifies suspicions, and keeps the true ones, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	for {
		select {
		case p := <-s.unverified:
			s.verifyAndKeep(p)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Store) verifyAndKeep(p Proof) {
	name, data := fileName(p.Member, p.Kind), p.JSON()
	if s.File(name) != nil {
		return
	}
	finding, err := Verify(s.chain, data)
	if err != nil {
		return
	}
	path := filepath.Join(s.dir, name)
	err = durable.MkdirAll(s.dir)
	if err == nil {
		err = durable.Replace(path, data, 0o644)
	}
	s.log.Warn("a member provably misbehaved", "member", p.Member, "finding", finding, "proof", path)
	if err != nil {
		s.log.Warn("a proof is served, but could not be saved", "error", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[name] = data
}
