package lease

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

var update = flag.Bool("update", false, "write the vectors anew")

func counting(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(i%251 + 1)
	}
	return b
}

type vector struct {
	Name   string         `json:"name"`
	From   string         `json:"from"`
	Expect string         `json:"expect"`
	Input  spec.Hex       `json:"input"`
	Result map[string]any `json:"result,omitempty"`
}

func vectors() (list []vector) {
	const token, cookie = 0x1112131415161718, 0x2122232425262728
	ask := func(w Want) []byte {
		return (&Ask{Want: w, Chain: ChainTag(counting(8)), Token: token, Serial: 7, Cookie: cookie}).Append(nil)
	}
	answer := func(a Answer) []byte {
		a.Token, a.Serial = token, 7
		return a.Append(nil)
	}
	newest := spec.Copy{Number: 1000, Opening: spec.Opening(counting(48))}
	status := func(c spec.Copy, o Outcome, clock int64) []byte {
		return answer(Answer{Kind: KindStatus, Copy: c, Cookie: cookie, Outcome: o, Sealed: 42, Committee: spec.Hash(counting(32)), UnixMilli: clock})
	}
	openings := func(first uint64, size int) []byte {
		return answer(Answer{Kind: KindOpenings, Number: first, Data: counting(size)})
	}
	piece := func(index uint32, size int) []byte {
		return answer(Answer{Kind: KindPiece, Number: 42, SealSize: 3598, Piece: index, Data: counting(size)})
	}
	var from, expect string
	add := func(name string, b []byte) { list = append(list, vector{name, from, expect, b, nil}) }

	from, expect = "client", "valid"
	add("a lease of rank 3", ask(Hold(3, time.Hour)))
	add("a release", ask(Release()))
	add("24 openings", ask(Openings(1000, 99)))
	add("a seal's first four pieces", ask(NewSealFetch(42, 4000).Want()))
	expect = "malformed"
	add("a byte short", ask(Release())[:AskSize-1])
	add("a byte long", append(ask(Release()), 0))
	add("padding that is not zero", append(ask(Release())[:AskSize-1], 1))
	add("an unknown kind", ask(Want{Kind: 4}))
	add("a padded copy", append(answer(Answer{Kind: KindCopy, Copy: spec.Copy{Number: 1}}), make([]byte, AskSize-CopySize)...))
	add("46 seconds", ask(Want{Kind: WantLease, Seconds: 46}))
	add("a lease with a number", ask(Want{Kind: WantLease, Number: 1}))
	add("25 openings", ask(Want{Kind: WantOpenings, Number: 1, Count: 25}))
	add("no openings", ask(Want{Kind: WantOpenings, Number: 1}))
	add("round 0", ask(Openings(0, 1)))
	add("round 2^53", ask(Openings(1<<53, 1)))
	add("a fetch with a rank", ask(Want{Kind: WantSeal, Number: 1, Count: 1, Rank: 1}))
	add("five pieces", ask(Want{Kind: WantSeal, Number: 1, Count: 5}))

	from, expect = "mirror", "valid"
	add("a copy", answer(Answer{Kind: KindCopy, Copy: newest}))
	add("a status that grants", status(newest, Granted, 1800000000000))
	add("a status with no round", status(spec.Copy{}, Refused, 1800000000000))
	add("two openings", openings(1000, 96))
	add("a first piece", piece(0, PieceSize))
	add("a last piece", piece(3, 3598-3*PieceSize))
	expect = "malformed"
	add("an ask", ask(Release()))
	add("a copy of round 0", answer(Answer{Kind: KindCopy}))
	add("a copy that is a byte long", append(answer(Answer{Kind: KindCopy, Copy: newest}), 0))
	add("an opening without a round", status(spec.Copy{Opening: newest.Opening}, Granted, 1))
	add("an unknown outcome", status(newest, 3, 1))
	add("a time of 2^64 - 1", status(newest, Granted, -1))
	add("no openings", openings(1000, 0))
	add("half an opening more", openings(1000, 72))
	add("25 openings", openings(1000, 25*48))
	add("openings whose numbers wrap", openings(1<<64-1, 96))
	add("a short piece before the last", piece(2, PieceSize-1))
	add("a piece past the end", piece(4, 1))
	return list
}

// fields decodes a vector, or returns nil.
func fields(v vector) map[string]any {
	hex := func(n uint64) string { return fmt.Sprintf("%016x", n) }
	if a, err := ParseAsk(v.Input); err == nil && v.From == "client" {
		return map[string]any{"kind": a.Kind, "token": hex(uint64(a.Token)), "serial": a.Serial, "cookie": hex(uint64(a.Cookie)),
			"chain": spec.Hex(a.Chain[:]), "rank": a.Rank, "seconds": a.Seconds, "count": a.Count, "number": a.Number, "piece": a.Piece}
	}
	a, err := ParseAnswer(v.Input)
	if err != nil || v.From == "client" {
		return nil
	}
	m := map[Kind]map[string]any{
		KindCopy: {"round": a.Copy.Number, "opening": spec.Hex(a.Copy.Opening[:])},
		KindStatus: {"round": a.Copy.Number, "opening": spec.Hex(a.Copy.Opening[:]), "serial": a.Serial, "cookie": hex(uint64(a.Cookie)),
			"outcome": a.Outcome, "sealed": a.Sealed, "committee": spec.Hex(a.Committee[:]), "time": a.UnixMilli},
		KindOpenings: {"serial": a.Serial, "number": a.Number, "data": spec.Hex(a.Data)},
		KindPiece:    {"serial": a.Serial, "number": a.Number, "size": a.SealSize, "piece": a.Piece, "data": spec.Hex(a.Data)},
	}[a.Kind]
	m["kind"], m["token"] = a.Kind, hex(uint64(a.Token))
	return m
}

func TestVectors(t *testing.T) {
	const path = "../../docs/vectors/clients/datagrams.json"
	var lines [][]byte
	for _, v := range vectors() {
		v.Result = fields(v)
		if (v.Result != nil) != (v.Expect == "valid") {
			t.Errorf("%s from a %s should be %s", v.Name, v.From, v.Expect)
		}
		line, _ := json.Marshal(v)
		lines = append(lines, line)
	}
	want := fmt.Appendf(nil, "[\n%s\n]\n", bytes.Join(lines, []byte(",\n")))
	if *update {
		os.WriteFile(path, want, 0o644)
	}
	if got, err := os.ReadFile(path); !bytes.Equal(got, want) {
		t.Errorf("%s is not what the codec does (%v); if that is meant, run this test with -update", path, err)
	}
}

func FuzzDatagramsHaveOneEncoding(f *testing.F) {
	for _, v := range vectors() {
		f.Add([]byte(v.Input))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		ask, notAsk := ParseAsk(b)
		if notAsk == nil && !bytes.Equal(ask.Append(nil), b) {
			t.Fatalf("%+v has a second encoding", ask)
		}
		answer, err := ParseAnswer(b)
		if err != nil {
			return
		}
		if notAsk == nil || !bytes.Equal(answer.Append(nil), b) {
			t.Fatalf("%+v is an ask too, or has a second encoding", answer)
		}
		if slices.ContainsFunc(answer.Copies(), func(c spec.Copy) bool { return c.Number == 0 }) {
			t.Fatalf("%+v has round 0", answer)
		}
		if seal := NewSealFetch(answer.Number, 5000).Add(&answer); seal != nil && !bytes.Equal(seal, answer.Data) {
			t.Fatalf("%+v made up a seal", answer)
		}
	})
}

func TestAHolderRepeatsEachAskOnceWithTheFreshCookie(t *testing.T) {
	h := NewHolder(spec.Hash{1})
	first, _ := ParseAsk(h.Ask(Hold(2, Term)))
	h.Ask(Openings(5, 1))
	stale := Answer{Kind: KindStatus, Token: h.Token(), Serial: first.Serial, Cookie: 9, Outcome: Stale}
	again, ok := h.Take(&stale)
	first.Cookie = 9
	if !ok || !bytes.Equal(again, first.Append(nil)) {
		t.Fatalf("it sends %x", again)
	}
	if again, _ := h.Take(&stale); again != nil {
		t.Error("a mirror can keep it asking")
	}
	if next, _ := ParseAsk(h.Ask(Release())); next.Cookie != 9 {
		t.Error("it forgot the cookie")
	}
}

func TestAHolderTakesOnlyWhatItAskedFor(t *testing.T) {
	h := NewHolder(spec.Hash{1})
	if _, ok := h.Take(&Answer{Kind: KindStatus, Token: h.Token()}); ok {
		t.Error("it took a status before any ask")
	}
	for range 20 {
		h.Ask(Openings(5, 2))
	}
	for _, c := range []struct {
		Answer
		want bool
	}{
		{Answer{Kind: KindCopy}, true},
		{Answer{Kind: KindCopy, Token: 1}, false},
		{Answer{Kind: KindStatus, Serial: 5}, true},
		{Answer{Kind: KindStatus, Serial: 4}, false},
		{Answer{Kind: KindStatus, Serial: 21}, false},
		{Answer{Kind: KindOpenings, Serial: 20, Number: 5, Data: counting(96)}, true},
		{Answer{Kind: KindOpenings, Serial: 20, Number: 5, Data: counting(144)}, false},
		{Answer{Kind: KindOpenings, Serial: 20, Number: 6, Data: counting(48)}, false},
		{Answer{Kind: KindPiece, Serial: 20, Number: 5}, false},
	} {
		c.Token ^= h.Token()
		if _, ok := h.Take(&c.Answer); ok != c.want {
			t.Errorf("taken is %v for %+v", ok, c.Answer)
		}
	}
}

func TestASealComesTogetherThoughPiecesAreLost(t *testing.T) {
	for _, size := range []int{1, PieceSize, 3598, 9*PieceSize + 1} {
		seal, f := counting(size), NewSealFetch(3, size)
		f.Add(&Answer{Kind: KindPiece, Number: 3, SealSize: uint32(size + 1), Data: []byte{0}})
		var got []byte
		for sent := 0; got == nil && sent < 100; {
			w := f.Want()
			for i := w.Piece; i < w.Piece+uint32(w.Count) && PieceOf(seal, i) != nil; i++ {
				if sent++; sent%3 != 1 {
					got = f.Add(&Answer{Kind: KindPiece, Number: 3, SealSize: uint32(size), Piece: i, Data: PieceOf(seal, i)})
				}
			}
		}
		if !bytes.Equal(got, seal) {
			t.Errorf("a seal of %d bytes came as %d", size, len(got))
		}
	}
}
