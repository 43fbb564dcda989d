package lock

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"
	"golang.org/x/crypto/chacha20poly1305"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var update = flag.Bool("update", false, "write docs/vectors/lock.json again")

const vectorsPath = "../docs/vectors/lock.json"

type vectors struct {
	Info  json.RawMessage `json:"info"`
	Round json.RawMessage `json:"round"`
	// Wrap has the stanza's body for the label "ann" and a secret.
	Wrap struct {
		Secret spec.Hex `json:"secret"`
		Body   spec.Hex `json:"body"`
	} `json:"wrap"`
	Cases []vector `json:"cases"`
}

type vector struct {
	Name     string `json:"name"`
	Label    string `json:"label"`
	File     []byte `json:"file"`
	Contents string `json:"contents"`
	Refusal  string `json:"refusal,omitempty"`
}

// A forger is a recipient that follows no rules.
type forger func(fileKey []byte) ([]*age.Stanza, error)

func (f forger) Wrap(fileKey []byte) ([]*age.Stanza, error) { return f(fileKey) }

func makeVectors() (v vectors) {
	n := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2})
	v.Info, v.Round = n.Info(), n.Open(3).JSON()
	chain, key := beacon.Hash(n.Hash()), n.Open(3).Proof.V
	ann, bob := must(newHeader(chain, 3, "ann")), must(newHeader(chain, 3, "bob"))
	v.Wrap.Secret = []byte("sixteen at firstand the file key")
	v.Wrap.Body = must(wrap(ann, key, v.Wrap.Secret))[0].Body
	// Each of these has a true MAC, as its sender could make it.
	made := func(h Header, key []byte, contents string, change func([]*age.Stanza) []*age.Stanza) []byte {
		return must(encrypt(forger(func(fileKey []byte) ([]*age.Stanza, error) {
			return change(must(wrap(h, key, slices.Concat(make([]byte, 16), fileKey)))), nil
		}), []byte(contents)))
	}
	asIs := func(s []*age.Stanza) []*age.Stanza { return s }
	as := func(h Header) func([]*age.Stanza) []*age.Stanza {
		return func(s []*age.Stanza) []*age.Stanza { s[0].Args = h.arguments(); return s }
	}
	withU := func(u []byte) func([]*age.Stanza) []*age.Stanza {
		return func(s []*age.Stanza) []*age.Stanza { copy(s[0].Body, u); return s }
	}
	good := made(ann, key, "250", asIs)
	replaced := func(old, new string) []byte { return bytes.Replace(good, []byte(old), []byte(new), 1) }
	spareBits := func(at int) []byte { f := slices.Clone(good); f[at]++; return f }
	mac := bytes.Index(good, []byte("\n--- "))
	v.Cases = []vector{
		{"a bid", "ann", good, "250", ""},
		{"nothing", "ann", made(ann, key, "", asIs), "", ""},
		{"a label beyond ASCII", "Zoë 🂡", made(must(newHeader(chain, 3, "Zoë 🂡")), key, "e4", asIs), "e4", ""},
		{"a rival's copy", "bob", good, "", "invalid"},
		{"a rival's copy with its own label", "bob", made(ann, key, "250", as(bob)), "", "invalid"},
		{"another round's", "ann", made(must(newHeader(chain, 4, "ann")), n.Open(4).Proof.V, "250", asIs), "", "invalid"},
		{"another round's key", "ann", made(ann, n.Open(4).Proof.V, "250", asIs), "", "invalid"},
		{"made for another round's number", "ann", made(must(newHeader(chain, 4, "ann")), key, "250", as(ann)), "", "invalid"},
		{"made for another chain's hash", "ann", made(must(newHeader(beacon.Hash{1}, 3, "ann")), key, "250", as(ann)), "", "invalid"},
		{"another chain's", "ann", made(must(newHeader(beacon.Hash{1}, 3, "ann")), key, "250", asIs), "", "wrong-chain"},
		{"the random half of the secret changed", "ann", made(ann, key, "250", func(s []*age.Stanza) []*age.Stanza {
			s[0].Body[curve.G2Size] ^= 1 // which only the check of U can notice
			return s
		}), "", "invalid"},
		{"U is the identity", "ann", made(ann, key, "250", withU(curve.AppendG2(nil, curve.G2{}))), "", "invalid"},
		{"U is outside G2", "ann", made(ann, key, "250", withU(curve.AppendG2(nil, chaintest.OutsideG2()))), "", "invalid"},
		{"two stanzas", "ann", made(ann, key, "250", func(s []*age.Stanza) []*age.Stanza { return append(s, s[0]) }), "", "malformed"},
		{"a zero before the round", "ann", replaced("tallyglass 3", "tallyglass 03"), "", "malformed"},
		{"line ends of Windows", "ann", replaced("\n", "\r\n"), "", "malformed"},
		{"an empty file", "ann", []byte{}, "", "malformed"},
		{"spare bits in the body", "ann", spareBits(mac - 1), "", "invalid"},
		{"spare bits in the MAC", "ann", spareBits(mac + 47), "", "invalid"},
		{"the header alone", "ann", good[:mac+49], "", "invalid"},
		{"the header and nonce alone", "ann", good[:mac+49+16], "", "invalid"},
		{"cut short", "ann", good[:len(good)-1], "", "invalid"},
		{"a byte added", "ann", append(slices.Clone(good), 0), "", "invalid"},
		{"a short nonce", "ann", good[:mac+49+15], "", "invalid"},
	}
	// age cuts contents into pieces of 64 KiB, and marks the last.
	piece := strings.Repeat("x", 64<<10)
	fileKey := must(age.DecryptHeader(good[:mac+49], must(With(must(n.Reader().VerifyRound(v.Round)), "ann"))))
	cipher := must(chacha20poly1305.New(must(hkdf.Key(sha256.New, fileKey, good[mac+49:][:16], "payload", 32))))
	sealed := func(number, last byte, text string) []byte {
		return cipher.Seal(nil, append(make([]byte, 10), number, last), []byte(text), nil)
	}
	with := func(pieces ...[]byte) []byte { return slices.Concat(good[:mac+49+16], slices.Concat(pieces...)) }
	v.Cases = append(v.Cases,
		vector{"one full piece", "ann", with(sealed(0, 1, piece)), piece, ""},
		vector{"a byte after a full last piece", "ann", with(sealed(0, 1, piece), []byte{0}), "", "invalid"},
		vector{"an empty last piece after a full one", "ann", with(sealed(0, 0, piece), sealed(1, 1, "")), "", "invalid"},
		vector{"a full piece and no last one", "ann", with(sealed(0, 0, piece)), "", "invalid"},
		vector{"a short piece and no last one", "ann", with(sealed(0, 0, "250")), "", "invalid"})
	return v
}

func readVectors() (v vectors, round *beacon.Round) {
	must(0, json.Unmarshal(must(os.ReadFile(vectorsPath)), &v))
	return v, must(must(beacon.ParseInfo(v.Info)).VerifyRound(v.Round))
}

func TestVectors(t *testing.T) {
	if *update {
		must(0, os.WriteFile(vectorsPath, append(must(json.MarshalIndent(makeVectors(), "", " ")), '\n'), 0o644))
	}
	v, round := readVectors()
	refusals := map[string]error{"invalid": beacon.ErrInvalid, "malformed": beacon.ErrMalformed, "wrong-chain": beacon.ErrWrongChain}
	for _, c := range v.Cases {
		if got, err := Unlock(round, c.Label, c.File); !errors.Is(err, refusals[c.Refusal]) || string(got) != c.Contents {
			t.Errorf("%s: %.20q, %v", c.Name, got, err)
		}
	}
	ann := must(With(round, "ann"))
	if !bytes.Equal(must(wrap(ann.header, ann.v, v.Wrap.Secret))[0].Body, v.Wrap.Body) {
		t.Error("the secret is wrapped otherwise")
	}
}

func TestNoByteOfAFileCanChange(t *testing.T) {
	v, round := readVectors()
	for at := range v.Cases[0].File {
		file := slices.Clone(v.Cases[0].File)
		file[at] ^= 1 << (at % 8)
		if _, err := Unlock(round, "ann", file); err == nil {
			t.Errorf("byte %d can change", at)
		}
	}
}

func FuzzUnlock(f *testing.F) {
	v, round := readVectors()
	for _, c := range v.Cases {
		f.Add(c.File[:min(len(c.File), 1000)])
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		_, err := Unlock(round, "ann", file)
		if err == nil && !bytes.Equal(file, v.Cases[0].File) && !bytes.Equal(file, v.Cases[1].File) {
			t.Error("a second encoding opens")
		}
	})
}

func BenchmarkLockAndUnlock(b *testing.B) {
	v, round := readVectors()
	ann := must(With(round, "ann"))
	b.Run("lock", func(b *testing.B) {
		for b.Loop() {
			must(wrap(ann.header, ann.v, v.Wrap.Secret))
		}
	})
	b.Run("unlock", func(b *testing.B) {
		for b.Loop() {
			must(Unlock(round, "ann", v.Cases[0].File))
		}
	})
}
