package spec_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var update = flag.Bool("update", false, "write docs/vectors again")

const vectorsDir = "../../docs/vectors"

// What a vector expects.
const (
	valid     = "valid"
	malformed = "malformed"
	invalid   = "invalid"
	unknown   = "unknown"
	conflict  = "conflict"
)

// A vector is one case of docs/SPEC.md, section 13.
type vector struct {
	Name     string   `json:"name"`
	Expect   string   `json:"expect"`
	Reason   string   `json:"reason,omitempty"`
	Result   string   `json:"result,omitempty"`
	Chain    string   `json:"chain,omitempty"`
	Known    int      `json:"known,omitempty"`
	Brief    bool     `json:"brief,omitempty"`
	Accepted string   `json:"accepted,omitempty"`
	Height   uint64   `json:"height,omitempty"`
	Header   spec.Hex `json:"header,omitempty"`
	Input    string   `json:"input"`
}

// A kind is one file of vectors.
type kind struct {
	file   string
	make   func() []vector
	verify func(c *spec.Chain, v vector) (result string, err error)
}

var kinds = []kind{
	{"genesis", genesisVectors, func(_ *spec.Chain, v vector) (string, error) {
		c, err := spec.ParseInfo([]byte(v.Input))
		if err != nil {
			return "", err
		}
		return c.Hash().String(), nil
	}},
	{"round", roundVectors, func(c *spec.Chain, v vector) (string, error) {
		r, err := c.VerifyRound([]byte(v.Input))
		if err != nil {
			return "", err
		}
		return r.Randomness.String(), nil
	}},
	{"round-binary", binaryRoundVectors, func(c *spec.Chain, v vector) (string, error) {
		r, err := c.ParseRound(chaintest.Must(hex.DecodeString(v.Input)))
		if err == nil {
			err = c.CheckRound(r)
		}
		if err != nil {
			return "", err
		}
		return r.Randomness.String(), nil
	}},
	{"transcript", transcriptVectors, func(c *spec.Chain, v vector) (string, error) {
		t, err := c.VerifyTranscript([]byte(v.Input))
		if err != nil {
			return "", err
		}
		return t.Round.Randomness.String(), nil
	}},
	{"shares", sharesVectors, func(c *spec.Chain, v vector) (string, error) {
		_, err := c.VerifyShares(chaintest.Must(spec.ParseHeader(v.Header)), []byte(v.Input))
		return "", err
	}},
	{"seal", func() []vector { return append(sealVectors(), sealsAcrossHandovers()...) }, func(c *spec.Chain, v vector) (string, error) {
		_, err := c.VerifySeal([]byte(v.Input))
		return "", err
	}},
	{"seal-binary", binarySealVectors, func(c *spec.Chain, v vector) (string, error) {
		s, err := c.ParseSeal(chaintest.Must(hex.DecodeString(v.Input)))
		if err == nil {
			err = c.CheckSeal(s)
		}
		return "", err
	}},
	{"tile", tileVectors, lastValueOfTile},
	{"postmark", postmarkVectors, hashOfPostmarked},
	{"lineage", lineageVectors, func(c *spec.Chain, v vector) (string, error) {
		if v.Accepted != "" {
			chaintest.Must(c.VerifyRound([]byte(v.Accepted)))
		}
		if _, err := c.VerifyLineage([]byte(v.Input)); err != nil {
			return "", err
		}
		return c.Newest().ID().String(), nil
	}},
	{"changes", changesVectors, func(c *spec.Chain, v vector) (string, error) {
		changes, err := spec.ParseChanges(chaintest.Must(hex.DecodeString(v.Input)))
		if err != nil {
			return "", err
		}
		next, err := c.Newest().Next(v.Height, changes)
		if err != nil {
			return "", err
		}
		return next.ID().String(), nil
	}},
}

// A fixture is a chain that vectors are made on.
type fixture struct {
	*chaintest.Network
	name string
}

func newFixture(name, form string, seed uint64, n, rounds, blockCap int, periodMS int64) func() fixture {
	return sync.OnceValue(func() fixture {
		return fixture{chaintest.New(seed, n, spec.Params{StartMS: 1798761600000, PeriodMS: periodMS,
			RoundsPerEpoch: rounds, EpochsPerBlock: blockCap, LookaheadMS: 60000, TimeoutMS: 1500, BlocksPerTerm: 4, Form: form}), name}
	})
}

var (
	n4       = newFixture("n4", spec.FormMixed, 4, 4, 1, 1, 2000)
	n7       = newFixture("n7", spec.FormMixed, 7, 7, 2, 2, 125)
	n13      = newFixture("n13", spec.FormMixed, 13, 13, 3, 2, 2000)
	raw7     = newFixture("n7-raw", spec.FormRaw, 7, 7, 2, 1, 2000)
	fixtures = []func() fixture{n4, n7, n13, raw7, changing}
)

// outcome is v with what the verifier makes of it.
func (k kind) outcome(t *testing.T, c *spec.Chain, v vector) vector {
	if c != nil {
		c = c.AtGenesis()
	}
	if v.Known > 0 {
		lineage := chaintest.Must(spec.ParseLineage(chaintest.Must(os.ReadFile(vectorPath("chains/" + v.Chain + "-lineage")))))
		learn(c, lineage.Handovers[:v.Known], v.Brief)
	}
	result, err := k.verify(c, v)
	v.Expect, v.Result, v.Reason = valid, result, ""
	if err != nil {
		v.Expect, v.Reason = class(t, err), err.Error()
	}
	return v
}

func class(t *testing.T, err error) string {
	var classes []string
	for name, sentinel := range map[string]error{
		malformed: spec.ErrMalformed, invalid: spec.ErrInvalid, unknown: spec.ErrUnknownCommittee, conflict: spec.ErrConflict,
	} {
		if errors.Is(err, sentinel) {
			classes = append(classes, name)
		}
	}
	if len(classes) != 1 {
		t.Fatalf("%q is not of exactly one class", err)
	}
	return classes[0]
}

// The published files are checked, and not fresh ones, so that a change of
// format cannot pass unseen. The reason shows that the intended check fired.
func TestVectors(t *testing.T) {
	if *update {
		writeVectors(t)
	}
	chains := map[string]*spec.Chain{}
	for _, k := range kinds {
		for _, want := range readVectors(k.file) {
			if want.Chain != "" && chains[want.Chain] == nil {
				chains[want.Chain] = readChain(want.Chain)
			}
			t.Run(k.file+"/"+want.Name, func(t *testing.T) {
				got := k.outcome(t, chains[want.Chain], want)
				if got.Expect != want.Expect || got.Result != want.Result || got.Expect == invalid && got.Reason != want.Reason {
					t.Errorf("got %s %s%s, want %s %s%s", got.Expect, got.Result, got.Reason, want.Expect, want.Result, want.Reason)
				}
			})
		}
	}
}

// Members check shares in other arithmetic than readers, and must come to the same verdict.
func TestMembersAgreeWithReadersOnShares(t *testing.T) {
	for _, v := range readVectors("shares") {
		var doc struct {
			Epoch               uint64
			Commitments, Shares []spec.Hex
		}
		if err := json.Unmarshal([]byte(v.Input), &doc); err != nil {
			t.Fatal(err)
		}
		set := dealing.Set{Commitments: slices.Concat(doc.Commitments...), Shares: slices.Concat(doc.Shares...)}
		if v.Known > 0 {
			continue
		}
		scheme := readChain(v.Chain).Committee(0).Scheme()
		_, member := scheme.Verify(doc.Epoch, set)
		_, reader := scheme.VerifyAsReader(doc.Epoch, set)
		if fmt.Sprint(member) != fmt.Sprint(reader) {
			t.Errorf("%s: a member says %v, and a reader %v", v.Name, member, reader)
		}
	}
}

func TestVectorsShowTheSteps(t *testing.T) {
	if !bytes.Equal(indent(steps(n13())), chaintest.Must(os.ReadFile(vectorPath("steps")))) {
		t.Error("steps.json is not what the code computes")
	}
}

func vectorPath(name string) string { return filepath.Join(vectorsDir, name+".json") }

func readChain(name string) *spec.Chain {
	return chaintest.Must(spec.ParseInfo(chaintest.Must(os.ReadFile(vectorPath("chains/" + name)))))
}

func readVectors(file string) (vectors []vector) {
	if err := json.Unmarshal(chaintest.Must(os.ReadFile(vectorPath(file))), &vectors); err != nil || len(vectors) == 0 {
		panic("unreadable vectors: " + file)
	}
	return vectors
}

func indent(v any) []byte { return append(chaintest.Must(json.MarshalIndent(v, "", " ")), '\n') }

func writeVectors(t *testing.T) {
	write := func(name string, data []byte) {
		if err := os.WriteFile(vectorPath(name), data, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	chains := map[string]*spec.Chain{}
	for _, f := range fixtures {
		chains[f().name] = f().Chain
		write("chains/"+f().name, f().Info())
	}
	write("chains/changing-lineage", changing().LineageJSON(1, true))
	for _, k := range kinds {
		vectors := k.make()
		for i, want := range vectors {
			if vectors[i] = k.outcome(t, chains[want.Chain], want); vectors[i].Expect != want.Expect {
				t.Fatalf("%s/%s: got %s (%s), want %s", k.file, want.Name, vectors[i].Expect, vectors[i].Reason, want.Expect)
			}
		}
		write(k.file, indent(vectors))
	}
	write("steps", indent(steps(n13())))
}
