package hearing

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

var update = flag.Bool("update", false, "write the transcripts anew")

type clientRole struct {
	Sources int  `json:"sources"`
	K       int  `json:"k"`
	Pinned  bool `json:"pinned"`
}

// A clientStep is one call that a client makes of its machine, with the result. A small number stands for each hash.
type clientStep struct {
	At         int64  `json:"at"`
	Call       string `json:"call"`
	Hearing    uint64 `json:"hearing,omitempty"`
	Source     int    `json:"source,omitempty"`
	Height     uint64 `json:"height,omitempty"`
	Last       byte   `json:"last,omitempty"`
	Committee  byte   `json:"committee,omitempty"`
	Hurried    bool   `json:"hurried,omitempty"`
	OnTime     bool   `json:"onTime,omitempty"`
	Outcome    string `json:"outcome,omitempty"`
	Left       int64  `json:"left,omitempty"`
	Confirming []int  `json:"confirming,omitempty"`
}

var outcomeNames = map[Outcome]string{
	Ask: "ask", Waiting: "waiting", Take: "take", Unconfirmed: "unconfirmed", Conflict: "conflict"}

// playClient makes a client's calls at random.
func playClient(role clientRole, seed uint64, length int) (steps []clientStep) {
	random, m := rand.New(rand.NewPCG(seed, 0)), New(Role{K: role.K})
	var sources []string
	for source := range role.Sources {
		sources = append(sources, strconv.Itoa(source))
	}
	if role.Pinned {
		m.Pinned = sources[:1]
	}
	for now := int64(0); len(steps) < length; now += []int64{0, 0, 0, 1, 49, 250, 750}[random.IntN(7)] {
		s, moment := clientStep{At: now}, at(time.Duration(now)*time.Millisecond)
		recent := m.Next() - 1 - min(m.Next()-1, uint64(random.IntN(5)/4))
		source, height, hash := random.IntN(role.Sources), random.Uint64N(3), byte(1+random.IntN(8)/7)
		switch kind := random.IntN(20); {
		case kind < 2 || len(steps) == 0:
			s.Call = "begin"
			s.Hearing, _ = m.Begin(moment, sources)
		case kind < 8:
			s.Call, s.Hearing, s.Source, s.Committee = "answer", recent, source, hash*byte(min(1, random.IntN(3)))
			m.Answer(s.Hearing, sources[source], spec.Hash{s.Committee})
		case kind < 10 && height > 0:
			s.Call, s.Source, s.Height, s.Last = "prove", source, height, hash
			m.Prove(sources[source], Fact{Topic{Sealed, height}, spec.Hash{hash}})
		case kind < 11:
			s.Call, s.Height = "forget", height
			m.Forget(func(topic Topic) bool { return topic.Number == height })
		default:
			s.Call, s.Hearing, s.Height, s.Last = "judge", recent+uint64(random.IntN(8)/7), height, hash
			s.Committee, s.Hurried, s.OnTime = byte(min(1, random.IntN(3))), random.IntN(2) == 0, random.IntN(6) == 0
			s.judge(m, moment)
		}
		steps = append(steps, s)
	}
	return steps
}

func (s *clientStep) judge(m *Machine, now Now) {
	claim := Claim{Hearing: s.Hearing, Fact: Fact{Topic{Sealed, s.Height}, spec.Hash{s.Last}}, Hurried: s.Hurried}
	if s.Committee > 0 {
		claim.Naming = []spec.Hash{{s.Committee}}
	}
	m.OnTimeUntil(time.Time{})
	if s.OnTime {
		m.OnTimeUntil(now.Wall.Add(time.Second))
	}
	v := m.Judge(claim, now)
	s.Outcome, s.Left = outcomeNames[v.Outcome], v.Left.Milliseconds()
	for _, source := range v.Confirming {
		number, _ := strconv.Atoi(source)
		s.Confirming = append(s.Confirming, number)
	}
}

// The TypeScript client's machine replays these.
func TestTheClientsTranscriptsAreWhatTheMachineDoes(t *testing.T) {
	const path = "../../docs/vectors/clients/hearing.json"
	var transcripts [][]byte
	seen := map[string]bool{}
	for seed, role := range []clientRole{{1, 0, false}, {2, 0, false}, {3, 0, false}, {4, 0, true}, {5, 2, false}} {
		var lines [][]byte
		for _, s := range playClient(role, uint64(seed), 250) {
			line, _ := json.Marshal(s)
			lines, seen[s.Outcome] = append(lines, line), true
		}
		head, _ := json.Marshal(role)
		transcripts = append(transcripts, fmt.Appendf(nil, "{\"role\":%s,\"steps\":[\n%s\n]}", head, bytes.Join(lines, []byte(",\n"))))
	}
	for _, name := range outcomeNames {
		if !seen[name] {
			t.Errorf("no transcript has the outcome %q", name)
		}
	}
	want := fmt.Appendf(nil, "[\n%s\n]\n", bytes.Join(transcripts, []byte(",\n")))
	if *update {
		if err := os.WriteFile(path, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s is not what the machine does (%v); if that is meant, run this test with -update", path, err)
	}
}
