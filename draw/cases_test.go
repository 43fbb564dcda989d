package draw

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"tallyglass.example/tallyglass/beacon"
	uniform "tallyglass.example/tallyglass/internal/chance"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// This file makes the vectors. What a list holds, and how each bad document is
// refused, is written by hand. Hashes and results come from the code, and the
// TypeScript client checks them independently.

const testRound = 3

var testChain = sync.OnceValue(func() *beacon.Chain { return network().Reader() })

func verifiedRound(number uint64) *beacon.Round {
	return must(testChain().VerifyRound(network().Open(number).JSON()))
}

var network = sync.OnceValue(func() *chaintest.Network {
	// Every setting is given, so that a new default cannot move the vectors.
	return chaintest.New(7, 4, spec.Params{StartMS: 1_800_000_000_000, PeriodMS: 2000,
		RoundsPerEpoch: 1, EpochsPerBlock: 4, LookaheadMS: 18260, TimeoutMS: 1503, Form: spec.FormMixed})
})

func must[T any](v T, err error) T { return chaintest.Must(v, err) }

func commit(rules Rules, l *List) (*Plan, error) {
	return Commit(testChain(), testRound, time.Unix(0, 0), rules, l)
}

func run(p *Plan, l *List, extra uint64) *Receipt {
	return must(p.Run(testChain(), nil, verifiedRound(p.Round), l, extra))
}

func file(r *Receipt) string {
	var b strings.Builder
	must(r.WriteTo(&b))
	return b.String()
}

func makeVectors() *vectors {
	v := &vectors{Chain: testChain().Hash()}
	v.addCharacters()
	v.addGoodLists()
	v.addBadLists()
	v.addDeceptiveNames()
	v.addTables()
	v.addSpreadsheets()
	v.addStreams()
	v.addReceipts()
	v.addBadReceipts()
	v.addBadPlans()
	v.addProofs()
	v.addHiddenLists()
	v.addTimes()
	return v
}

func (v *vectors) addList(name string, format Format, file string, line int, entrants ...entrant) {
	v.addListIn(name, Layout{Format: format}, file, line, entrants...)
}

func (v *vectors) addListIn(name string, layout Layout, file string, line int, entrants ...entrant) {
	l := listVector{Name: name, Layout: layout, File: &file, ErrorLine: line, Entrants: entrants}
	if !utf8.ValidString(file) {
		l.File, l.FileHex = nil, []byte(file)
	}
	if line == 0 {
		read := must(l.read(layout))
		l.Root, l.Description = read.summary.Root, read.Description()
	}
	v.Lists = append(v.Lists, l)
}

func (v *vectors) addGoodLists() {
	text := func(name, file string, names ...string) {
		var entrants []entrant
		for _, name := range names {
			entrants = append(entrants, entrant{name, 1})
		}
		v.addList(name, Text, file, 0, entrants...)
	}
	for _, list := range [][2]string{
		{"one", "Ann"}, {"two", "Ann Bo"}, {"eight", "Ann Bo Cy Di Ed Flo Gus Hal"},
		{"eleven", "Ann Bo Cy Di Ed Flo Gus Hal Ivy Jo Kit"},
		{"eleven, reordered", "Bo Ann Cy Di Ed Flo Gus Hal Ivy Jo Kit"},
		{"eleven, one renamed", "Ann Bo Cy Di Ed Flo Gus Hal Ivy Jo Kat"},
	} {
		text(list[0], strings.ReplaceAll(list[1], " ", "\n")+"\n", strings.Fields(list[1])...)
	}
	text("two, from Windows", "\ufeffAnn\r\n\r\n \t\r\n\tBo ", "Ann", "Bo")
	odd := []string{"Ann", "ann", "A nn", "Bo\u00a0", "Zoe", "Zoe\u0308", "山田\u3000太郎", "Вера", "شیرین", "# no comment", `"a,b"\`, "<b>&", "李雷", "🎲"}
	text("odd names", strings.Join(odd, "\n"), odd...)
	text("longest name", strings.Repeat("é", 512), strings.Repeat("é", 512))
	v.addList("weighted", CSV, "name,weight\nAnn,1\nBo,5\nCy,2\nDi,1\nEd,10\nFlo,3\nGus,1\n", 0,
		entrant{"Ann", 1}, entrant{"Bo", 5}, entrant{"Cy", 2}, entrant{"Di", 1}, entrant{"Ed", 10}, entrant{"Flo", 3}, entrant{"Gus", 1})
	v.addList("weighted, one ticket moved", CSV, "name,weight\nAnn,2\nBo,4\nCy,2\nDi,1\nEd,10\nFlo,3\nGus,1\n", 0,
		entrant{"Ann", 2}, entrant{"Bo", 4}, entrant{"Cy", 2}, entrant{"Di", 1}, entrant{"Ed", 10}, entrant{"Flo", 3}, entrant{"Gus", 1})
	manifest := []entrant{{"North 1", 120}, {"South Bay 1", 4_000_000_000}, {"North 2 #1", 1}, {"Mail", 3}, {"South Bay 2", 5_000_000_000}}
	table := "name,weight\n"
	for _, batch := range manifest {
		table += fmt.Sprintf("%s,%d\n", batch.Name, batch.Weight)
	}
	v.addList("a manifest", CSV, table, 0, manifest...)
	v.addList("heaviest", CSV, "name,weight\nAnn,4503599627370496\nBo,4503599627370494\nCy,1\n", 0,
		entrant{"Ann", 1 << 52}, entrant{"Bo", 1<<52 - 2}, entrant{"Cy", 1})
	v.addList("no weight column", CSV, "\nname\nAnn\nBo", 0, entrant{"Ann", 1}, entrant{"Bo", 1})
	v.addList("quotes and other columns", CSV, "\ufeffWeight, \"NAME\" ,note\r\n2,\"Lee, \"\"Ann\"\"\",\r\n\" 3\" , 5\" Bo ,\"a,b\"\r\n", 0,
		entrant{`Lee, "Ann"`, 2}, entrant{`5" Bo`, 3})
	v.addList("another column in Latin-1", CSV, "name,town\nAnn,K\xf6ln\n", 0, entrant{"Ann", 1})
	v.addList("tickets", CSV, "name,owner\n1,Ann\n2,Bo\n", 0, entrant{"1", 1}, entrant{"2", 1})
	v.addList("tickets, with the owners swapped", CSV, "name,owner\n1,Bo\n2,Ann\n", 0, entrant{"1", 1}, entrant{"2", 1})
	v.addList("tickets, with another title", CSV, "name,seller\n1,Ann\n2,Bo\n", 0, entrant{"1", 1}, entrant{"2", 1})
}

func (v *vectors) addBadLists() {
	v.addList("empty", Text, "", 1)
	v.addList("only blank lines", Text, "\n \n\r\n", 1)
	v.addList("a repeat", Text, "Ann\nBo\n\n Bo\nAnn\n", 4)
	v.addList("a repeat, then another fault", Text, "Ann\nAnn\nB\x00\n", 3)
	v.addList("a tab in a name", Text, "Ann\nBo\t2\n", 2)
	v.addList("a CR in a name", Text, "Ann\r\r\n", 1)
	v.addList("a C1 control", Text, "Ann\nB\u0085o\n", 2)
	v.addList("a replacement character", Text, "Zo\ufffd\n", 1)
	v.addList("Latin-1", Text, "Ann\nZo\xeb\n", 2)
	v.addList("a surrogate", Text, "\xed\xa0\x80\n", 1)
	v.addList("a name too long", Text, "Ann\nx"+strings.Repeat("é", 512), 2)
	v.addList("only a header", CSV, "\nname,weight\n", 1)
	v.addList("no header", CSV, "Ann,1\nBo,2\n", 1)
	v.addList("two name columns", CSV, "name,Name\na,b\n", 1)
	v.addList("two weight columns", CSV, "name,weight,weight\na,1,1\n", 1)
	for _, bad := range [][2]string{
		{"a missing field", "Bo"}, {"an extra field", "Bo,1,"}, {"an empty name", `" ",1`}, {"a quoted repeat", `"Ann",2`},
		{"a field over two lines", "\"B\no\",1"}, {"text after a quote", `"Bo"x,1`},
		{"weight 0", "Bo,0"}, {"weight empty", "Bo,"}, {"weight negative", "Bo,-1"}, {"weight signed", "Bo,+1"},
		{"weight with a leading zero", "Bo,01"}, {"weight with a fraction", "Bo,1.0"}, {"weight with an exponent", "Bo,1e3"},
		{"weight of 2^64 + 1", "Bo,18446744073709551617"}, {"weights above MAX", "Bo,9007199254740991"},
	} {
		v.addList(bad[0], CSV, "name,weight\nAnn,1\n"+bad[1]+"\n", 3)
	}
}

func (v *vectors) addStreams() {
	// One word in 4,096 is dropped for this bound. Find a stream that starts with one.
	const awkward = 1<<53 - 1<<41
	var dropping beacon.Hash
	for kept := true; kept; {
		dropping = curve.Hash("next", dropping[:])
		block := curve.Hash("stream", dropping[:], make([]byte, 8))
		_, kept = uniform.Reduce(binary.BigEndian.Uint64(block[:]), awkward)
	}
	for _, s := range []streamVector{
		{Bounds: []uint64{1, 2, 3, 6, 256, 1000, 1 << 32, 1<<32 + 1, maxNumber, 7}},
		{Seed: dropping, Bounds: []uint64{awkward, awkward, 10, 10, 10}},
	} {
		below := newChooser(s.Seed)
		for _, bound := range s.Bounds {
			s.Values = append(s.Values, below(bound))
		}
		v.Streams = append(v.Streams, s)
	}
}

func (v *vectors) addReceipts() {
	add := func(name, list string, rules Rules, extra uint64) {
		var l *List
		for _, candidate := range v.Lists {
			if candidate.Name == list {
				l = must(candidate.read(candidate.Layout))
			}
		}
		r := run(must(commit(rules, l)), l, extra)
		v.Receipts = append(v.Receipts, receiptVector{name, list, r.Plan.Hash(), seed(r.Plan.Hash(), r.Round.Randomness), file(r)})
	}
	add("winners", "eleven", Rules{Title: "Spring raffle", Method: Winners, Count: 3}, 0)
	add("weighted winners", "weighted", Rules{Title: "Zoë's <raffle>", Method: Winners, Count: 2, Alternates: 5}, 0)
	add("heaviest", "heaviest", Rules{Method: Winners, Count: 3}, 0)
	add("sample", "eleven", Rules{Method: Sample, Count: 3}, 0)
	add("extended sample", "eleven", Rules{Method: Sample, Count: 3, Extensions: []uint64{4, 8}}, 4)
	add("a sample that was not extended", "eleven", Rules{Method: Sample, Count: 3, Extensions: []uint64{4, 8}}, 0)
	add("a ticket", "tickets", Rules{Method: Winners, Count: 1}, 0)
	add("shuffle", "odd names", Rules{Method: Shuffle}, 0)
	add("bracket with seeds and byes", "eleven", Rules{Method: Bracket, Seeds: 4}, 0)
	add("full bracket", "eight", Rules{Method: Bracket}, 0)
	add("final", "two", Rules{Method: Bracket}, 0)
	add("dice", "", Rules{Method: Integers, Count: 10, Range: &Range{Min: -3, Max: 3}}, 0)
	add("lotto", "", Rules{Method: Integers, Count: 6, Range: &Range{1, 49, true}}, 0)
	add("widest range", "", Rules{Method: Integers, Count: 5, Range: &Range{-maxNumber, -1, true}}, 0)
	add("drums", "", Rules{Method: Drums, Drums: []Drum{{5, Range{1, 69, true}}, {1, Range{1, 26, true}}, {3, Range{-1, 9, false}}}}, 0)
	add("weighted sample", "weighted", Rules{Method: Sample, Count: 3, Extensions: []uint64{4}}, 4)
	add("sample with replacement", "eight", Rules{Method: Sample, Count: 9, Replacement: true}, 0)
	add("weighted sample with replacement", "weighted", Rules{Method: Sample, Count: 8, Replacement: true, Extensions: []uint64{4}}, 4)
	add("from a spreadsheet", "German Excel", Rules{Method: Winners, Count: 2}, 0)
	add("with a source", "imported", Rules{Method: Winners, Count: 1}, 0)
	add("with a reading", "imported as stated", Rules{Method: Winners, Count: 1}, 0)
	add("bonus balls", "", Rules{Method: Drums, Drums: []Drum{{6, Range{1, 49, true}}, {1, Range{0, 9, false}}},
		Lotto: Lotto{Bonus: 2, System: 12, Stakes: true, Lines: true, Prizes: []string{"6+1", "5+0+B"}}}, 0)
	strata := []Stratum{{"North", 4}, {"South Bay", 3}, {"Mail", 2}}
	add("strata", "a manifest", Rules{Method: Sample, Strata: strata, Extensions: []uint64{5, 25}}, 25)
	add("strata with replacement", "a manifest", Rules{Method: Sample, Strata: strata, Replacement: true, Extensions: []uint64{12}}, 12)
	add("every item", "weighted", Rules{Method: Sample, Strata: []Stratum{{"", 9}}, Extensions: []uint64{14}}, 14)
	add("strata of single items", "two", Rules{Method: Sample, Strata: []Stratum{{"Bo", 1}, {"Ann", 1}}}, 0)

	sorted := v.receipt("weighted winners")
	var tree map[string]any
	must(0, json.Unmarshal([]byte(sorted.Receipt), &tree))
	sorted.Name, sorted.Receipt = "other key order, escapes and spacing", string(must(json.Marshal(tree)))
	windows := v.receipt("final")
	windows.Name, windows.List = "the same list with other line ends", "two, from Windows"
	v.Receipts = append(v.Receipts, sorted, windows)
}

// flip changes the last hexadecimal digit of the first field with the given key.
func flip(document, key string) (old, changed string) {
	old = regexp.MustCompile(`"` + key + `": ?(\[\s*)?"[0-9a-f]+`).FindString(document)
	if strings.HasSuffix(old, "0") {
		return old, old[:len(old)-1] + "1"
	}
	return old, old[:len(old)-1] + "0"
}

func (v *vectors) addBadReceipts() {
	add := func(name, class, base, old, changed string) {
		v.BadReceipts = append(v.BadReceipts, edit{Name: name, Error: class, Base: base, Old: old, New: changed})
	}
	good := v.receipt("winners").Receipt
	verified := func(name string) *Receipt {
		base := v.receipt(name)
		return must(Verify([]byte(base.Receipt), Trust{Chain: v.Chain, Plan: base.PlanHash}, v.list(base.List)))
	}
	r := verified("winners")
	w := r.Result.Winners
	add("another winner", "invalid", "winners", `"`+w[0]+`"`, `"Mallory"`)
	add("winners swapped", "invalid", "winners", fmt.Sprintf("%q,\n      %q", w[0], w[1]), fmt.Sprintf("%q, %q", w[1], w[0]))
	add("a winner added", "invalid", "winners", `"`+w[2]+`"`, `"`+w[2]+`", "Mallory"`)
	add("alternates added", "invalid", "winners", `"result": {`, `"result": {"alternates": ["Mallory"],`)
	add("a result of another method", "invalid", "winners", `"winners": [`, `"sample": [`)
	add("the title changed", "invalid", "winners", "Spring", "Autumn")
	for _, key := range []string{"plan_hash", "root", "randomness", "opening", "certificate", "link_key"} {
		old, changed := flip(good, key)
		add("a digit of "+key, "invalid", "winners", old, changed)
	}
	add("a true round, but not the plan's", "invalid", "winners",
		string(bytes.TrimSpace(r.Round.JSON())), string(bytes.TrimSpace(verifiedRound(testRound+1).JSON())))
	add("winners extended", "invalid", "winners", `"result"`, `"extra": 1, "result"`)
	add("a sample longer than stated", "invalid", "extended sample", `"extra": 4`, `"extra": 8`)
	add("a sample longer than the list", "invalid", "extended sample", `"extra": 4`, `"extra": 9`)
	add("a number added to a drum", "invalid", "drums", "\n      [", "\n      [70, ")
	add("a drum added to the result", "invalid", "drums", "\n      [", "[1], [")
	add("a drum made larger", "invalid", "drums", `"max": 26`, `"max": 27`)
	add("replacement added", "invalid", "sample", `"count": 3`, `"replacement": true, "count": 3`)
	add("another name column", "invalid", "from a spreadsheet", `"Vorname"`, `"Ort"`)
	add("a bye filled", "invalid", "bracket with seeds and byes", "null", `"Kit"`)
	add("a match of three", "malformed", "bracket with seeds and byes", "null", "null, null")
	add("a match of one", "malformed", "bracket with seeds and byes", ", null]", "]")
	add("an integer as text", "malformed", "dice", `"integers": [`, `"integers": ["1",`)
	add("extra written as 0", "malformed", "sample", `"result"`, `"extra": 0, "result"`)
	add("an empty array", "malformed", "winners", `"result": {`, `"result": {"alternates": [],`)
	add("an unknown field", "malformed", "winners", `"result"`, `"note": "Mallory won", "result"`)
	add("a result repeated", "malformed", "winners", `"result"`, `"result": {"winners": ["Mallory"]}, "result"`)
	add("a key in capitals", "malformed", "winners", `"winners": [`, `"WINNERS": [`)
	add("no title", "malformed", "sample", `"title": "",`, " ")

	// These are consistent in themselves: the hash and the result fit the false plan.
	forgeFrom := func(name, base string, extra uint64, change func(*Plan)) {
		p := verified(base).Plan
		change(p)
		result := p.result(newChooser(seed(p.Hash(), r.Round.Randomness)), must(v.list("eleven")(Layout{Format: Text})), extra)
		head := func(file string) string { return file[:strings.LastIndex(file, `"round": {`)] }
		add(name, "invalid", base, head(v.receipt(base).Receipt), head(file(&Receipt{p, extra, result, r.Round, r.Chain, nil, nil})))
	}
	forgeFrom("an extension of a plan that allows none", "sample", 4, func(*Plan) {})
	forgeFrom("an extension between those that the plan allows", "extended sample", 5, func(*Plan) {})
	forgeFrom("an extension below those that the plan allows", "extended sample", 3, func(*Plan) {})
	add("an extension added to the plan", "invalid", "extended sample", `"extensions": [`, `"extensions": [1,`)
	forge := func(name string, change func(*Plan)) { forgeFrom(name, "winners", 0, change) }
	forge("a plan that was made after the round", func(p *Plan) { p.Title += "!" })
	v.BadReceipts[len(v.BadReceipts)-1].PlanHash = r.Plan.Hash() // nothing else gives it away
	forge("a plan that claims a later due time", func(p *Plan) { p.Due = "2030-01-01T00:00:00.000Z" })
	forge("a plan for another chain", func(p *Plan) { p.Chain[0]++ })
	forge("a plan for another round", func(p *Plan) { p.Round++; p.Due = r.Chain.Due(p.Round).Format(beacon.TimeLayout) })
	v.BadReceipts = append(v.BadReceipts,
		edit{Name: "another source", Error: "invalid", Base: "with a source", Old: `0000000001"`, New: `0000000002"`},
		edit{Name: "a source of zeros", Error: "malformed", Base: "with a source", Old: `0000000001"`, New: `0000000000"`},
		edit{Name: "another reading", Error: "invalid", Base: "with a reading", Old: `drop=4`, New: `drop=5`},
		edit{Name: "a reading that was added", Error: "invalid", Base: "with a source", Old: `"source"`, New: `"reading": "sheet=1", "source"`},
		edit{Name: "another chain is trusted", Error: "invalid", Base: "winners", Chain: beacon.Hash{1}},
		edit{Name: "the winning ticket has another owner", Error: "invalid", Base: "a ticket", List: "tickets, with the owners swapped"},
		edit{Name: "another column is renamed", Error: "invalid", Base: "a ticket", List: "tickets, with another title"},
		edit{Name: "a shorter list", Error: "invalid", Base: "winners", List: "eight"},
		edit{Name: "the list in another order", Error: "invalid", Base: "winners", List: "eleven, reordered"},
		edit{Name: "an entrant renamed", Error: "invalid", Base: "winners", List: "eleven, one renamed"},
		edit{Name: "a ticket moved", Error: "invalid", Base: "weighted winners", List: "weighted, one ticket moved"})
}

func (v *vectors) addBadPlans() {
	add := func(name, class, base, old, changed string) {
		var doc struct{ Plan Plan }
		must(0, json.Unmarshal([]byte(v.receipt(base).Receipt), &doc))
		v.BadPlans = append(v.BadPlans, planVector{name, class, strings.Replace(string(must(json.Marshal(doc.Plan))), old, changed, 1)})
	}
	for _, bad := range [][4]string{
		{"four bonus balls", "invalid", `"bonus":2`, `"bonus":4`}, {"no room for the bonus balls", "invalid", `"max":49`, `"max":7`},
		{"2^64 - 1 bonus balls", "invalid", `"bonus":2`, `"bonus":18446744073709551615`},
		{"a bonus of 0 written out", "malformed", `"bonus":2`, `"bonus":0`},
		{"a bonus ball with replacement", "invalid", `"distinct":true`, `"distinct":false`},
		{"a system as small as a bet", "invalid", `"system":12`, `"system":6`}, {"a system of 25", "invalid", `"system":12`, `"system":25`},
		{"a system for ten numbers", "invalid", `"count":6`, `"count":10`},
		{"a prize for a bonus ball beside all six", "invalid", `5+0+B`, `6+0+B`}, {"a prize twice", "invalid", `5+0+B`, `6+1`},
		{"a prize that lacks a drum", "invalid", `5+0+B`, `5+B`}, {"a prize with a leading zero", "invalid", `5+0+B`, `05+0`},
		{"a prize for a bonus ball that is not drawn", "invalid", `"bonus":2,`, ``},
		{"stakes written as false", "malformed", `"stakes":true`, `"stakes":false`},
	} {
		add(bad[0], bad[1], "bonus balls", bad[2], bad[3])
	}
	for _, bad := range [][3]string{
		{"a count beside strata", `"strata"`, `"count":9,"strata"`}, {"strata in a raffle", `"sample"`, `"winners"`},
		{"a stratum twice", `"Mail"`, `"North"`}, {"a stratum within another", `"Mail"`, `"South"`},
		{"a stratum with no name beside others", `"Mail"`, `""`}, {"a stratum that ends in a space", `"Mail"`, `"Mail "`},
		{"a stratum with an escape", `"Mail"`, `"\u001b"`}, {"none from a stratum", `"count":2`, `"count":0`},
		{"over a million from strata", `"count":2`, `"count":999969`}, {"2^64 - 1 from a stratum", `"count":2`, `"count":18446744073709551615`},
		{"strata of 2^53 - 1 items", `"weight":9000000124`, `"weight":9007199254740991`},
		{"an extension past the strata", `"weight":9000000124`, `"weight":33`},
	} {
		add(bad[0], "invalid", "strata", bad[1], bad[2])
	}
	add("strata written as empty", "malformed", "sample", `"count":3`, `"count":3,"strata":[]`)
	add("an empty lotto", "malformed", "drums", `"drums":[`, `"lotto":{},"drums":[`)
	add("a raffle with stakes", "invalid", "winners", `"count":3`, `"count":3,"lotto":{"stakes":true}`)
	add("version 2", "invalid", "winners", `"version":1`, `"version":2`)
	add("an escape in the title", "invalid", "winners", "Spring", `\u001b[2J`)
	add("a lone surrogate in the title", "invalid", "winners", "Spring", `\ud800`)
	add("an invisible character in the title", "invalid", "winners", "Spring", `Spring\u200b`)
	add("a change of direction in the title", "invalid", "winners", "Spring", `\u202eSpring`)
	add("a reading with an escape", "invalid", "with a reading", "drop=4", `drop=\u001b`)
	add("a reading of over 1,024 bytes", "invalid", "with a reading", "drop=4", "drop=4"+strings.Repeat(",4", 500))
	add("a reading written as empty", "malformed", "with a source", `"source"`, `"reading":"","source"`)
	add("a reading written as an object", "malformed", "with a source", `"source"`, `"reading":{"header":1},"source"`)
	add("extensions out of order", "invalid", "extended sample", "[4,8]", "[8,4]")
	add("an extension repeated", "invalid", "extended sample", "[4,8]", "[4,4]")
	add("an extension of 0", "invalid", "extended sample", "[4,8]", "[0,8]")
	add("an extension past the list", "invalid", "extended sample", "[4,8]", "[4,9]")
	add("an extension of 2^64 - 1", "invalid", "extended sample", "[4,8]", "[18446744073709551615]")
	add("17 extensions", "invalid", "extended sample", `[4,8],"entrants":{"format":"text","count":11,"weight":11`,
		`[1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17],"entrants":{"format":"text","count":99,"weight":99`)
	add("winners with extensions", "invalid", "extended sample", `"sample"`, `"winners"`)
	add("extensions written as empty", "malformed", "extended sample", "[4,8]", "[]")
	add("extensions written as null", "malformed", "extended sample", "[4,8]", "null")
	add("a negative extension", "malformed", "extended sample", "[4,8]", "[-1]")
	add("round 0", "malformed", "winners", `"round":3`, `"round":0`)
	add("30 February", "invalid", "winners", "-01-15", "-02-30")
	add("an unknown method", "invalid", "shuffle", "shuffle", "juggle")
	add("an unknown format", "invalid", "shuffle", `"text"`, `"xlsx"`)
	add("no count", "invalid", "winners", `"count":3,`, "")
	add("too many winners", "invalid", "winners", `"count":3`, `"count":12`)
	add("too many alternates", "invalid", "weighted winners", `"alternates":5`, `"alternates":6`)
	add("less weight than entrants", "invalid", "winners", `"weight":11`, `"weight":10`)
	add("a weighted bracket", "invalid", "full bracket", `"weight":8`, `"weight":9`)
	add("winners with replacement", "invalid", "sample with replacement", `"sample","count":9`, `"winners","count":2`)
	add("a long sample without replacement", "invalid", "sample with replacement", `"replacement":true,`, "")
	add("replacement written as false", "malformed", "sample with replacement", "true", "false")
	add("too long a sample with replacement", "invalid", "sample with replacement", `"count":9`, `"count":1000001`)
	add("too long an extension with replacement", "invalid", "weighted sample with replacement", "[4]", "[999993]")
	add("an empty drum", "invalid", "drums", `"count":1,`, `"count":0,`)
	add("too many from a drum", "invalid", "drums", `"count":1,`, `"count":27,`)
	add("too many from all the drums", "invalid", "drums", `"count":3,`, `"count":999995,`)
	add("17 drums", "invalid", "drums", `"drums":[`, `"drums":[`+strings.Repeat(`{"count":1,"min":1,"max":2,"distinct":true},`, 14))
	add("drums with a count", "invalid", "drums", `"drums":[`, `"count":1,"drums":[`)
	add("integers with drums", "invalid", "dice", `"count":10`, `"count":10,"drums":[{"count":1,"min":1,"max":2,"distinct":true}]`)
	add("a drum without distinct", "malformed", "drums", `,"distinct":false`, "")
	add("an unknown encoding", "invalid", "from a spreadsheet", "windows-1252", "utf-8")
	add("an encoding written as empty", "malformed", "from a spreadsheet", "windows-1252", "")
	add("a comma written as the separator", "invalid", "from a spreadsheet", `";"`, `","`)
	add("text with columns", "invalid", "from a spreadsheet", `"csv"`, `"text"`)
	add("five name columns", "invalid", "from a spreadsheet", `"Vorname"`, `"a","b","c","d"`)
	add("a blank name column", "invalid", "from a spreadsheet", `"Vorname"`, `" "`)
	add("an invisible character in a column", "invalid", "from a spreadsheet", `"lose"`, `"lose\u200b"`)
	add("a sample with alternates", "invalid", "sample", `"count":3`, `"count":3,"alternates":1`)
	add("a shuffle with a count", "invalid", "sample", `"sample"`, `"shuffle"`)
	add("too many seeds", "invalid", "bracket with seeds and byes", `"seeds":4`, `"seeds":10`)
	add("a bracket of one", "invalid", "final", `"count":2,"weight":2`, `"count":1,"weight":1`)
	add("winners from a range", "invalid", "dice", `"integers"`, `"winners"`)
	add("an empty range", "invalid", "dice", `"max":3`, `"max":-4`)
	add("a range too wide", "invalid", "widest range", `"max":-1`, `"max":0`)
	add("too many integers", "invalid", "dice", `"count":10`, `"count":1000001`)
	add("too many distinct integers", "invalid", "lotto", `"count":6`, `"count":50`)
	add("alternates written as 0", "malformed", "winners", `"count":3`, `"count":3,"alternates":0`)
	add("a range written as null", "malformed", "winners", `"count":3`, `"count":3,"range":null`)
	add("a range without distinct", "malformed", "dice", `,"distinct":false`, "")
	add("minus zero", "malformed", "dice", `"min":-3`, `"min":-0`)
	add("a fraction", "malformed", "winners", `"count":3`, `"count":3.0`)
}

func (v *vectors) addProofs() {
	prove := func(name, list string, format Format, entrant string) {
		l := must(v.list(list)(Layout{Format: format}))
		p := must(commit(Rules{Method: Winners, Count: 1}, l))
		v.Proofs = append(v.Proofs, proofVector{name, p.Hash(), string(must(p.Prove(l, entrant)).JSON())})
	}
	prove("the only entrant", "one", Text, "Ann")
	prove("weighted", "weighted", CSV, "Bo")
	prove("the ninth of eleven", "eleven", Text, "Ivy")
	prove("the last of eleven", "eleven", Text, "Kit")
	add := func(name, class, base, old, changed string) {
		v.BadProofs = append(v.BadProofs, edit{Name: name, Error: class, Base: base, Old: old, New: changed})
	}
	add("another name", "invalid", "weighted", `"Bo"`, `"Mallory"`)
	add("another weight", "invalid", "weighted", `"weight": 5`, `"weight": 6`)
	add("another position", "invalid", "weighted", `"position": 1`, `"position": 0`)
	add("a position past the end", "invalid", "the only entrant", `"position": 0`, `"position": 1`)
	add("a path too long", "invalid", "the only entrant", "[]", fmt.Sprintf("[%q]", beacon.Hash{}))
	add("a path too short", "invalid", "the last of eleven", `"position": 10`, `"position": 2`)
	add("a null path", "malformed", "the only entrant", "[]", "null")
	for _, key := range []string{"salt", "path", "root"} {
		old, changed := flip(v.proof("weighted").Proof, key)
		add("a digit of "+key, "invalid", "weighted", old, changed)
	}
	v.BadProofs = append(v.BadProofs,
		edit{Name: "another plan was published", Error: "invalid", Base: "weighted", PlanHash: beacon.Hash{1}},
		edit{Name: "another chain is trusted", Error: "invalid", Base: "weighted", Chain: beacon.Hash{1}})
}
