package game

import (
	"bytes"
	"crypto/sha512"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func must[T any](v T, err error) T { return chaintest.Must(v, err) }

var update = flag.Bool("update", false, "write docs/vectors/games.json again")

const vectorsPath = "../docs/vectors/games.json"

type vectors struct {
	Info  json.RawMessage `json:"info"`
	Round json.RawMessage `json:"round"`
	Calls []call          `json:"calls"`
	Match struct {
		Seed    beacon.Hash `json:"server_seed"`
		Secret  Secret      `json:"secret"`
		ID      beacon.Hash `json:"id"`
		Shuffle []int       `json:"deck"` // a shuffle of 52 with that label
	} `json:"match"`
	// The first is the match's.
	Commitments []document `json:"commitments"`
}

// A call that has no result must be refused.
type call struct {
	Method  string   `json:"method"`
	Label   string   `json:"label"`
	Count   int      `json:"count,omitempty"`
	Bound   int      `json:"bound,omitempty"`
	Weights []string `json:"weights,omitempty"`
	Result  []int    `json:"result,omitempty"`
}

type document struct {
	Name    string `json:"name"`
	Text    string `json:"text"`
	Refusal string `json:"refusal,omitempty"`
}

func (c call) on(s Source) ([]int, error) {
	switch c.Method {
	case "dice":
		return s.Dice(c.Label, c.Count, c.Bound)
	case "shuffle":
		return s.Shuffle(c.Label, c.Bound)
	case "sample":
		return s.Sample(c.Label, c.Count, c.Bound)
	}
	position, err := s.Pick(c.Label, c.Weights)
	return []int{position}, err
}

func makeVectors() (v vectors) {
	n := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2})
	v.Info, v.Round = n.Info(), n.Open(3).JSON()
	round := must(n.Reader().VerifyRound(v.Round))
	numbers := func(method, label string, count, bound int) call { return call{method, label, count, bound, nil, nil} }
	pick := func(label, weights string) call { return call{"pick", label, 0, 0, strings.Split(weights, "|"), nil} }
	v.Calls = []call{
		numbers("dice", "a", 1, 6), numbers("dice", "a", 9, 6), numbers("dice", "b", 9, 6), numbers("dice", "a", 2, 1),
		numbers("dice", "a", 5, 1<<21), numbers("dice", "a", 5, 1<<21-1), numbers("dice", "a", 5, 1<<32+1), numbers("dice", "a", 5, maxBound),
		numbers("dice", "Zoë 🂡\x00", 5, 100), numbers("dice", strings.Repeat("é", 512), 5, 100),
		numbers("shuffle", "a", 0, 1), numbers("shuffle", "a", 0, 52), numbers("shuffle", "a", 0, 104),
		numbers("sample", "a", 52, 52), numbers("sample", "a", 6, 49), numbers("sample", "a", 20, 80), numbers("sample", "a", 4, maxBound),
		pick("a", "0|0.000|7|0"), pick("a", "9007199254740990|1"), pick("a", "0.00000000000000000000000000000000000001|0"),
	}
	for i := range 8 {
		v.Calls = append(v.Calls, pick(fmt.Sprint("chest ", i), "29.4|35|25.1|10.50"), pick(fmt.Sprint("chest ", i), "2940|3500|2510|1050"))
	}
	for i := 0; ; i++ { // a label whose first word is one that is left over
		label, bound := fmt.Sprint("left over ", i), uint64(1<<64/2049+1)
		if first := firstWord(must(From(round).seed("dice", label, bound))); first >= 2048*bound {
			v.Calls = append(v.Calls, numbers("dice", label, 2, int(bound)))
			break
		}
	}
	for i, c := range v.Calls {
		v.Calls[i].Result = must(c.on(From(round)))
	}
	v.Calls = append(v.Calls, numbers("dice", "", 1, 6), numbers("dice", strings.Repeat("é", 512)+"x", 1, 6), numbers("dice", "a", 0, 6),
		numbers("dice", "a", 1, 0), numbers("dice", "a", 1, -6), numbers("dice", "a", 1, maxBound+1), numbers("dice", "a", MaxCount+1, 6),
		numbers("shuffle", "a", 0, 0), numbers("shuffle", "a", 0, MaxCount+1), numbers("sample", "a", 7, 6), numbers("pick", "a", 0, 0))
	for _, weights := range []string{"0|0.0", "1|", "-1|2", "+1", "1e3", "01", ".5", "5.", "1,5", " 1", "1\n", "1.2.3", "١", "NaN",
		"9007199254740991|1", "18446744073709551617|1", "1|0.0000000000000001", "1." + strings.Repeat("0", 39)} {
		v.Calls = append(v.Calls, pick("a", weights))
	}

	v.Match.Seed, v.Match.Secret = beacon.Hash{1}, Secret{2}
	server := NewServer(v.Match.Seed)
	doc := commitmentJSON{Chain: round.Chain(), Round: 3, Name: "table 7", Terms: "Zoë & <Bob>, \"high card\"\n"}
	c := server.sign(doc, v.Match.Secret)
	v.Match.ID, v.Match.Shuffle = c.ID(), must(must(server.Deal(c, round, v.Match.Secret)).Shuffle("deck", 52))
	good := string(c.JSON())
	changed := func(old, new string) string { return strings.Replace(good, old, new, 1) }
	signed := func(change func(*commitmentJSON)) string {
		d := doc
		change(&d)
		return string(server.sign(d, v.Match.Secret).JSON())
	}
	anybody := c.doc
	anybody.Server, anybody.Signature = beacon.Hash{1}, append([]byte{1}, make([]byte, 63)...)
	v.Commitments = []document{
		{"the match's", good, ""},
		{"white space", changed(",", ", "), ""},
		{"another round", changed(`"round":3`, `"round":4`), "invalid"},
		{"another chain", changed(c.doc.Chain.String(), v.Match.ID.String()), "invalid"},
		{"another name", changed("table 7", "table 8"), "invalid"},
		{"other terms", changed("high", "low"), "invalid"},
		{"a letter moved from the name to the terms", changed(`7","terms":"`, `","terms":"7`), "invalid"},
		{"another secret", changed(c.doc.SecretHash.String(), v.Match.ID.String()), "invalid"},
		{"a key for which anybody can sign", string(render(anybody)), "invalid"},
		{"a signature that passes only with the cofactor", string(render(withCofactor(c, v.Match.Seed))), "invalid"},
		{"round 0", signed(func(d *commitmentJSON) { d.Round = 0 }), "invalid"},
		{"round 2^53", signed(func(d *commitmentJSON) { d.Round = 1 << 53 }), "invalid"},
		{"no terms", signed(func(d *commitmentJSON) { d.Terms = "" }), "invalid"},
		{"a repeated key", changed(`"round":3`, `"round":4,"round":3`), "malformed"},
		{"an unknown key", changed(`"round"`, `"stake":1,"round"`), "malformed"},
		{"a missing key", changed(`"round":3,`, ""), "malformed"},
		{"a long signature", changed(`"signature":"`, `"signature":"00`), "malformed"},
	}
	return v
}

// withCofactor signs again with an R of order 2, which some libraries accept.
func withCofactor(c *Commitment, seed beacon.Hash) commitmentJSON {
	doc, id, expanded := c.doc, c.ID(), sha512.Sum512(seed[:])
	r := slices.Concat([]byte{0xec}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	challenge := sha512.Sum512(slices.Concat(r, doc.Server[:], id[:]))
	s := must(edwards25519.NewScalar().SetUniformBytes(challenge[:]))
	doc.Signature = append(r, s.Multiply(s, must(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32]))).Bytes()...)
	return doc
}

func readVectors() (v vectors, round *beacon.Round) {
	must(0, json.Unmarshal(must(os.ReadFile(vectorsPath)), &v))
	return v, must(must(beacon.ParseInfo(v.Info)).VerifyRound(v.Round))
}

func TestVectors(t *testing.T) {
	// One line for each call, and not for each number.
	made := bytes.ReplaceAll(render(makeVectors()), []byte("},{"), []byte("},\n{"))
	if *update {
		must(0, os.WriteFile(vectorsPath, made, 0o644))
	} else if !bytes.Equal(made, must(os.ReadFile(vectorsPath))) {
		t.Error("the vectors would be made otherwise now")
	}
	v, round := readVectors()
	for _, c := range v.Calls {
		if got, err := c.on(From(round)); (err != nil) != (c.Result == nil) || (err == nil && !slices.Equal(got, c.Result)) {
			t.Errorf("%v: %v, %v", c, got, err)
		}
	}
	refusals := map[string]error{"invalid": beacon.ErrInvalid, "malformed": beacon.ErrMalformed}
	for _, d := range v.Commitments {
		if c, err := ParseCommitment([]byte(d.Text)); !errors.Is(err, refusals[d.Refusal]) || (err == nil && c.ID() != v.Match.ID) {
			t.Errorf("%s: %v", d.Name, err)
		}
	}
}

func FuzzCommitment(f *testing.F) {
	v, _ := readVectors()
	for _, d := range v.Commitments {
		f.Add([]byte(d.Text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := ParseCommitment(data); err == nil && string(c.JSON()) != v.Commitments[0].Text {
			t.Error("a second commitment passes")
		}
		if m, err := Restore(slices.Concat([]byte(`{"accepted":`), data, []byte("}"))); err == nil && m.Commitment().ID() != v.Match.ID {
			t.Error("a second match is restored")
		}
	})
}

func BenchmarkCalls(b *testing.B) {
	_, round := readVectors()
	many := make([]string, 1_000_000)
	for i := range many {
		many[i] = fmt.Sprintf("%d.%d", i%977, i%89)
	}
	for _, c := range []call{
		{Method: "shuffle", Bound: 52}, {Method: "shuffle", Bound: 1_000_000}, {Method: "shuffle", Bound: MaxCount},
		{Method: "dice", Count: 1, Bound: 6}, {Method: "dice", Count: 1_000_000, Bound: 6},
		{Method: "sample", Count: 20, Bound: 80}, {Method: "sample", Count: 1_000_000, Bound: maxBound},
		{Method: "pick", Weights: []string{"79.4", "15", "5.1", "0.5"}}, {Method: "pick", Weights: many},
	} {
		b.Run(fmt.Sprint(c.Method, "/", c.Count, "/", c.Bound+len(c.Weights)), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				c.Label = "table " + strconv.Itoa(i)
				must(c.on(From(round)))
			}
		})
	}
}
