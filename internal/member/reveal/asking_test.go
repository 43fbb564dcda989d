package reveal

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// silentPeers count the questions that they get.
type silentPeers struct{ members, questions int }

func (s *silentPeers) Peers() (peers []int) {
	for member := 1; member < s.members; member++ {
		peers = append(peers, member)
	}
	return peers
}

func (s *silentPeers) Send(message wire.Message, to ...int) {
	if _, ok := message.(*wire.WantRounds); ok {
		s.questions += len(to)
	}
}

func TestALateRoundDrawsNoMoreQuestionsInALargeCommittee(t *testing.T) {
	const seconds = 20
	net := &silentPeers{members: 300}
	chain := chaintest.New(1, net.members, spec.Params{StartMS: 1e12}).Chain
	m := NewMachine(chain.Committee(0), 0, 5, net, rand.New(rand.NewPCG(1, 1)))
	for tenths := range time.Duration(10 * seconds) {
		m.Advance(chain.Due(6).Add(tenths * time.Second / 10))
	}
	if each := net.questions / seconds; each < 80 || each > 140 {
		t.Errorf("it asked %d questions a second", each)
	}
}
