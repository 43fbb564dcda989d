package check

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/check/history"
)

const rounds = 24

var network = sync.OnceValue(func() *chaintest.Network {
	return chaintest.New(1, 4, spec.Params{StartMS: 1e12, RoundsPerEpoch: 2})
})

var bodies = sync.OnceValue(func() (b [rounds + 1][]byte) {
	for r := uint64(1); r <= rounds; r++ {
		b[r] = network().Open(r).JSON()
	}
	return b
})

// A story is a history being made up. Times are seconds from genesis, so round r is due at 2r.
type story struct{ *history.History }

func at(seconds float64) time.Time {
	return network().Due(0).Add(time.Duration(seconds * float64(time.Second)))
}

func (s story) answer(server string, d history.Document, round uint64, when float64, status int, body []byte) {
	s.AddRead(history.Read{Server: server, Document: d, Round: round, Asked: at(when - 0.01), Answered: at(when), Status: status}, body)
}

// serve has both servers give rounds, the first at a time and the rest a step apart.
func (s story) serve(first, last uint64, when, step float64) {
	for r := first; r <= last; r, when = r+1, when+step {
		s.answer("a", history.Round, r, when, 200, bodies()[r])
		s.answer("b", history.Round, r, when+0.02, 200, bodies()[r])
	}
}

func (s story) claim(d history.Duty, server string, from, to float64) {
	s.AddClaim(history.Claim{Duty: d, Server: server, From: at(from), To: at(to), Round: 22})
}

// repair follows a crash at the moment when round 5 opened. Nobody saw that round,
// but the first member to start serves it from its disk.
func (s story) repair(when float64) {
	s.AddClaim(history.Claim{Duty: history.Resumes, From: at(when), To: at(when + 15), Old: 5})
	s.AddClaim(history.Claim{Duty: history.Clears, From: at(when), Round: 22, Old: 5})
	s.serve(5, 5, when+1, 0)
}

func (s story) sent(m history.Message, number uint64, turn int, content string, when float64) {
	s.AddSent(history.Sent{Member: 1, Message: m, Number: number, Turn: turn, Content: content, At: at(when)})
}

// opening is four rounds on time, and owes nothing.
func opening() story {
	s := story{history.New(network().Chain)}
	s.serve(1, 4, 2.1, 2)
	return s
}

// forked returns a round 1 that a quorum certified and opened from another dealer set.
func forked() []byte {
	n, random := network(), chaintest.Random(2)
	var dealings [][]byte
	for _, i := range n.QuorumFrom(0) {
		dealings = append(dealings, n.Scheme().Deal(0, i, n.Keys[i].Dealing, random))
	}
	set, _ := n.Scheme().Choose(0, dealings)
	e := n.NewEpoch(nil, spec.Hash{}, chaintest.Must(n.Scheme().V(*set)), set.Commitments, set.Shares)
	e.Certificate = n.Certify(e.Header, n.QuorumFrom(0))
	var shares []pvss.Share
	for _, i := range n.QuorumFrom(0) {
		r, c := chaintest.Must(n.Scheme().R(*set))[0], chaintest.Must(n.Scheme().Encrypted(*set, i))[0]
		shares = append(shares, pvss.Share{Member: i, S: chaintest.Must(pvss.Decrypt(n.Keys[i].Decryption, r, c))})
	}
	secret := pvss.Interpolate(shares)
	return n.Round(e, 1, secret.Bytes()).JSON()
}

// resigned returns round 1 with another valid certificate.
func resigned() []byte {
	r := network().Open(1)
	r.Proof.Certificate = network().Certify(r.Proof.Header, network().QuorumFrom(2))
	return r.JSON()
}

func list(numbers ...uint64) []byte {
	var items [][]byte
	for _, r := range numbers {
		items = append(items, bodies()[r])
	}
	return slices.Concat([]byte("["), bytes.Join(items, []byte(",")), []byte("]\n"))
}

func deeper(round uint64) (transcript, shares []byte) {
	n := network()
	_, set := n.Epoch(n.EpochOf(round))
	return n.Transcript(n.Open(round), set.Commitments).JSON(),
		n.SharesJSON(&spec.EncryptedShares{Epoch: n.EpochOf(round), Commitments: set.Commitments, Encrypted: set.Shares})
}

func TestAGoodHistoryTestsAndKeepsEveryPromise(t *testing.T) {
	s := opening()
	transcript, shares := deeper(1)
	s.answer("a", history.Transcript, 1, 8.2, 200, transcript)
	s.answer("a", history.Shares, 1, 8.2, 200, shares)
	s.answer("a", history.Range, 2, 8.3, 200, list(2, 3, 4))
	s.answer("a", history.Latest, 0, 8.4, 200, bodies()[4])
	s.answer("a", history.Round, 5, 8.5, 404, nil)
	s.answer("b", history.Round, 2, 8.6, 503, nil) // catching up is no lie
	s.answer("c", history.Round, 3, 8.7, 200, bodies()[3])
	s.answer("c", history.Round, 1, 8.8, 200, bodies()[1])
	s.claim(history.OnSchedule, "", 2, 9)
	s.claim(history.KeepsUp, "b", 2, 9)
	s.claim(history.Halted, "", 9, 44)
	s.answer("a", history.Round, 1, 20, 200, bodies()[1])
	s.claim(history.Readable, "a", 9, 44)
	s.serve(5, 22, 45, 0.05)
	s.claim(history.Resumes, "", 44, 59)
	s.claim(history.Clears, "", 44, 0)
	s.claim(history.Serves, "b", 44, 54)
	s.serve(1, 22, 47, 0.01)
	s.claim(history.Holds, "a", 46, 0)
	s.sent(history.Prevote, 3, 0, "x", 1)
	s.sent(history.Prevote, 3, 0, "x", 2)
	s.sent(history.Prevote, 3, 1, "y", 3)
	s.sent(history.Precommit, 3, 1, "", 3)
	s.sent(history.Share, 2, 0, "s", 4)
	s.claim(history.Secret, "", 0, 50)

	path := filepath.Join(t.TempDir(), "history")
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	report := chaintest.Must(Judge(chaintest.Must(history.Load(path))))
	for _, v := range report.Verdicts {
		ofDraws := slices.Contains([]Promise{OneDraw, PlanFirst, Registers}, v.Promise) // which have a test of their own
		if (v.Checked == 0 && !ofDraws) || v.Violations > 0 {
			t.Errorf("%+v", v)
		}
	}
	if got, want := report.Figures.String(), "22 rounds, 97 reads, longest gap 2.00 s, worst lag 0.10 s, at a mirror 0.12 s, resumed in 1.00 s, rejoined in 1.02 s, cleared 20 rounds/s (1 timed)"; got != want {
		t.Errorf("the figures are\n%s, not\n%s", got, want)
	}
}

type plant struct {
	name   string
	plant  func(story)
	broken []Promise
}

var plantedAnswers = []plant{
	{"a fork", func(s story) { s.answer("c", history.Round, 1, 9, 200, forked()) }, []Promise{OneValue, IdenticalBytes}},
	{"another valid certificate", func(s story) { s.answer("c", history.Round, 1, 9, 200, resigned()) }, []Promise{IdenticalBytes}},
	{"other white space", func(s story) { s.answer("c", history.Round, 1, 9, 200, append([]byte(" "), bodies()[1]...)) }, []Promise{IdenticalBytes}},
	{"a forged value", func(s story) {
		forged := strings.Replace(string(bodies()[1]), network().Open(1).Randomness.String(), strings.Repeat("0", 64), 1)
		s.answer("c", history.Round, 1, 9, 200, []byte(forged))
	}, []Promise{Verifiable}},
	{"another round than asked for", func(s story) { s.answer("c", history.Round, 1, 9, 200, bodies()[2]) }, []Promise{Verifiable}},
	{"a hole in a range", func(s story) { s.answer("c", history.Range, 1, 9, 200, list(1, 3)) }, []Promise{Verifiable}},
	{"the shares of another epoch", func(s story) {
		_, shares := deeper(3)
		s.answer("c", history.Shares, 1, 9, 200, shares)
	}, []Promise{Verifiable}},
	{"an early value", func(s story) { s.serve(5, 5, 9.999, 0) }, []Promise{NotEarly}},
	{"an early value in a range", func(s story) { s.answer("c", history.Range, 4, 9, 200, list(4, 5)) }, []Promise{NotEarly}},
	{"a gap", func(s story) {
		s.serve(6, 6, 12.1, 0)
		s.answer("a", history.Round, 5, 13, 404, nil)
	}, []Promise{GapFree}},
	{"a round denied", func(s story) { s.answer("a", history.Round, 3, 9, 404, nil) }, []Promise{NoGoingBack}},
	{"an old latest", func(s story) { s.answer("a", history.Latest, 0, 9, 200, bodies()[3]) }, []Promise{NoGoingBack}},
	{"two votes in a turn", func(s story) {
		s.sent(history.Precommit, 3, 1, "", 1)
		s.sent(history.Precommit, 3, 1, "x", 2)
	}, []Promise{NoConflict}},
}

var plantedClaims = []plant{
	{"a lost round", func(s story) {
		s.serve(1, 3, 9.5, 0.1)
		s.claim(history.Holds, "a", 9, 0)
	}, []Promise{Durable}},
	{"a round skipped by all", func(s story) {
		s.serve(6, 6, 12.1, 0)
		s.serve(1, 4, 13.5, 0.1)
		s.serve(6, 6, 14, 0)
		s.claim(history.Holds, "a", 13, 0)
	}, []Promise{GapFree}},
	{"an early share", func(s story) {
		s.sent(history.Share, 5, 0, "s", 9.9)
		s.claim(history.Secret, "", 0, 10)
	}, []Promise{NotEarly}},
	{"a stall of 6 s", func(s story) {
		s.serve(5, 7, 14.1, 0.01)
		s.claim(history.Steady, "", 2, 15)
	}, []Promise{OnTime}},
	{"a stall that began before the claim", func(s story) {
		s.serve(5, 7, 14.1, 0.01)
		s.claim(history.Steady, "", 12, 15)
	}, []Promise{OnTime}},
	{"a stall that never ends", func(s story) { s.claim(history.Steady, "", 2, 14) }, []Promise{OnTime}},
	{"falling behind", func(s story) {
		s.serve(5, 7, 12, 4)
		s.claim(history.OnSchedule, "", 2, 21)
	}, []Promise{OnTime}},
	{"a mirror that stalls and catches up", func(s story) {
		s.serve(5, 6, 10.1, 2)
		s.answer("c", history.Round, 4, 8.2, 200, bodies()[4])
		s.answer("c", history.Range, 5, 13.1, 200, list(5, 6))
		s.claim(history.OnSchedule, "", 7, 13.5)
		s.claim(history.KeepsUp, "c", 7, 13.5)
	}, []Promise{OnTime}},
	{"a mirror that gives nothing", func(s story) { s.claim(history.KeepsUp, "c", 2, 9) }, []Promise{OnTime}},
	{"a round in a halt", func(s story) { s.claim(history.Halted, "", 7, 20) }, []Promise{Halts}},
	{"a round whose head start had begun before a halt", func(s story) { s.claim(history.Halted, "", 7.801, 20) }, nil},
	{"a round whose head start had not", func(s story) { s.claim(history.Halted, "", 7.799, 20) }, []Promise{Halts}},
	{"no history in a halt", func(s story) {
		s.answer("a", history.Round, 2, 10, 503, nil)
		s.claim(history.Readable, "a", 9, 20)
	}, []Promise{Halts}},
	{"a late resumption", func(s story) {
		s.serve(5, 5, 36, 0)
		s.claim(history.Resumes, "", 20, 35)
	}, []Promise{Recovers}},
	{"a late resumption, behind a round from before the crash", func(s story) {
		s.repair(44)
		s.serve(6, 22, 59.1, 0.01)
	}, []Promise{Recovers}},
	{"a slow backlog, behind a round from before the crash", func(s story) {
		s.repair(44)
		s.serve(6, 22, 51, 0.11)
	}, []Promise{Recovers}},
	{"none: a quick backlog, behind a round from before the crash", func(s story) {
		s.repair(44)
		s.serve(6, 22, 51, 0.09)
	}, nil},
	{"a slow backlog", func(s story) {
		s.serve(5, 22, 45, 0.11)
		s.claim(history.Clears, "", 44, 0)
	}, []Promise{Recovers}},
	{"a server that stays behind", func(s story) {
		s.answer("c", history.Round, 3, 9, 200, bodies()[3])
		s.claim(history.Serves, "c", 8.5, 18)
	}, []Promise{Recovers}},
	{"a server that comes back late", func(s story) {
		s.answer("c", history.Round, 4, 19, 200, bodies()[4])
		s.claim(history.Serves, "c", 8.5, 18)
	}, []Promise{Recovers}},
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	for _, c := range slices.Concat(plantedAnswers, plantedClaims) {
		t.Run(c.name, func(t *testing.T) {
			s := opening()
			c.plant(s)
			if got := chaintest.Must(Judge(s.History)).Broken(); !slices.Equal(got, c.broken) {
				t.Errorf("broke %v, not %v", got, c.broken)
			}
		})
	}
}
