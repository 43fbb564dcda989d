package order

import (
	"crypto/rand"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/wire"
)

const helloEvery = 300 * time.Millisecond

// rejoin polls the other members before this one votes. It costs no liveness,
// since no height can be decided without q − 1 of them.
//
// Their answers may prove the record stale, by a vote of ours that it lacks.
// If it is stale or lost, they also bound the heights at which this member can
// have voted: it entered a height only after q members had decided the one
// before, and any q − 1 others include an honest one of those. It abstains
// through the highest proven decision + 2, however long those heights take.
type rejoin struct {
	nonce    [16]byte
	answered map[int]bool
	highest  uint64
	done     bool
	hello    pacer
}

func (r *rejoin) restart() {
	*r = rejoin{answered: map[int]bool{}, highest: r.highest}
	rand.Read(r.nonce[:])
}

func (s *Service) sayHello() {
	if r := &s.rejoin; !r.done && r.hello.ready(helloEvery) {
		silent := slices.DeleteFunc(s.Net.Peers(), func(member int) bool { return r.answered[member] })
		s.Net.Send(&wire.Hello{Nonce: r.nonce}, silent...)
	}
}

func (s *Service) welcome(to int, hello *wire.Hello) {
	w := &wire.Welcome{Nonce: hello.Nonce}
	if commit, _ := s.commits.get(); commit != nil {
		w.Commit = *commit
	}
	if last := s.lastVotes[to]; last.Height > 0 {
		w.Yours = []wire.Vote{last}
	}
	s.Net.Send(w, to)
}

func (s *Service) receiveWelcome(from int, w *wire.Welcome) {
	if len(w.Yours) == 1 && s.committee.Valid(w.Yours[0]) {
		s.noteVote(w.Yours[0])
	}
	r := &s.rejoin
	if r.done || w.Nonce != r.nonce || r.answered[from] {
		return
	}
	if decides(&w.Commit) && w.Commit.Votes[0].Height > r.highest {
		if !s.committee.validQuorum(&w.Commit) {
			return
		}
		r.highest = w.Commit.Votes[0].Height
		for _, v := range w.Commit.Votes {
			s.noteVote(v)
		}
	}
	r.answered[from] = true
	if r.done = w.Nonce == r.nonce && len(r.answered) >= s.Chain.Quorum()-1; !r.done {
		return
	}
	if held, _ := s.signer.state(); held.Abstain == forever {
		through := max(r.highest, held.Last.Height, s.lastVotes[s.Self].Height) + 2
		s.signer.abstain(through)
		s.Log.Warn("the signing record was lost or stale, so this member abstains for now", "through_height", through)
	}
}

// noteVote remembers each member's last vote. One of our own that the
// record does not cover proves that the record was rolled back.
func (s *Service) noteVote(v wire.Vote) {
	if !v.After(s.lastVotes[v.Member].Position) {
		return
	}
	s.lastVotes[v.Member] = v
	if int(v.Member) != s.Self {
		return
	}
	if held, _ := s.signer.state(); v.After(held.Last) && v.Height > held.Abstain {
		s.signer.abstain(forever)
		s.rejoin.restart()
	}
}
