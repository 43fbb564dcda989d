package draw

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	raffleNames = "ann\nbob\ncy\ndi\ned\n"
	lottoBets   = "T1 1 2 3 4 5 6\nT2 7 8 9 10 11 12\nT3 1 2 3 4 5 6\n"
	// first is the first block that may hold the claims below. They all close a minute after the chain's start.
	first = 9
)

func textList(names string) *List {
	return must(ReadList(strings.NewReader(names), Layout{Format: Text}))
}

// A registryFixture is a chain with four rounds in a block, on which an organiser has tried every trick.
type registryFixture struct {
	*registryVectors
	net       *chaintest.Network
	chain     *beacon.Chain
	organiser *Organiser
	closes    time.Time

	lotto, rival, raffle, late, waiting, unused, overtaken *Plan
	senseless                                              registry.Claim
}

var sixOf49 = Rules{Title: "Lotto", Method: Drums, Drums: []Drum{{6, Range{1, 49, true}}}}

var bonusGame = Rules{Method: Drums, Drums: sixOf49.Drums,
	Lotto: Lotto{Bonus: 1, System: 12, Stakes: true, Lines: true, Prizes: []string{"6", "5+B", "5", "4", "3"}}}

var theRegistry = sync.OnceValue(func() *registryFixture {
	net := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000, RoundsPerEpoch: 2, EpochsPerBlock: 2,
		LookaheadMS: 60000, TimeoutMS: 1500, BlocksPerTerm: 4})
	f := &registryFixture{registryVectors: new(registryVectors), net: net, chain: net.Reader(),
		organiser: &Organiser{chaintest.OrganiserKey("vectors")}, closes: time.UnixMilli(net.StartMS).Add(time.Minute)}
	raffle := Rules{Title: "Spring raffle", Method: Winners, Count: 2, Alternates: 1}
	f.lotto = f.plan("lotto", sixOf49, 0, textList(lottoBets))
	f.rival = f.plan("lotto", sixOf49, 0, textList(lottoBets+"T4 2 3 5 7 11 13\n"))
	f.raffle = f.plan("raffle", raffle, 0, textList(raffleNames))
	f.late = f.plan("late", sixOf49, 0, nil)
	f.waiting = f.plan("waiting", raffle, 90*time.Second, textList(raffleNames))
	f.unused = f.plan("unused", sixOf49, 0, nil)
	f.overtaken = f.plan("overtaken", raffle, 0, textList(raffleNames))
	f.senseless = *f.overtaken.claim()
	f.senseless.Count, f.senseless.Weight = 2, 1

	net.Register(first, append(f.strangers(2), f.sign(f.raffle.claim()), f.sign(f.waiting.claim()))...)
	net.Register(first+2, append(f.strangers(5), f.sign(f.lotto.claim()), f.sign(&f.senseless))...)
	net.Register(first+3, f.sign(f.rival.claim()))
	net.Register(first+4, f.sign(f.overtaken.claim()))
	net.Register(first+5, f.sign(f.late.claim()))
	net.Change(first+5, spec.Changes{Renewals: net.Renew(first+5, 0)})
	net.Change(first+7, spec.Changes{Renewals: net.Renew(first+7, 1)})
	must(0, f.chain.VerifyLineage(net.LineageJSON(1, true)))

	f.Chain, f.Info, f.Organiser = f.chain.Hash(), string(f.chain.Info()), string(f.organiser.File())
	for _, h := range net.Handovers(1) {
		f.Lineage = append(f.Lineage, hex.EncodeToString(h.Brief().Bytes()))
	}
	f.addIDs()
	f.addPlans()
	f.addSenselessClaims()
	f.addStamps()
	f.addForgedStamps()
	f.addReceipts()
	f.addProofs()
	return f
})

func (f *registryFixture) plan(name string, rules Rules, wait time.Duration, list *List) *Plan {
	return must(f.organiser.Plan(f.chain, Terms{rules, name, f.closes, f.closes.Add(wait)}, list))
}

func (f *registryFixture) sign(c *registry.Claim) registry.Signed {
	return c.Sign(f.net.Hash(), f.organiser.key)
}

func (f *registryFixture) strangers(count int) (claims []registry.Signed) {
	for i := range count {
		claims = append(claims, f.sign(f.plan(fmt.Sprint("stranger ", count, i), sixOf49, 0, nil).claim()))
	}
	return claims
}

func (f *registryFixture) stamp(p *Plan, through uint64) []byte {
	return must(registry.Search(f.net.Params, registry.ID(p.ID()), through, f)).Bytes()
}

// dealt is the last block that is really made. Later ones have only headers, since dealing a whole window takes seconds.
const dealt = first + 12

func (f *registryFixture) record(height uint64) *registry.Record {
	if height <= dealt {
		return f.net.Record(height)
	}
	return &registry.Record{Before: f.record(height - 1).Hash(f.net.Hash())}
}

func (f *registryFixture) Tree(height uint64) (*registry.Tree, error) {
	return f.record(height).Tree(f.net.Hash()), nil
}

func (f *registryFixture) Seal(height uint64) (*spec.Seal, error) {
	if height <= dealt {
		return f.net.Seal(height), nil
	}
	last := f.net.Seal(dealt).NextHeader
	next := last
	last.Epoch, last.Claims = f.net.FirstEpoch(height+1)-1, f.record(height).Hash(f.net.Hash())
	next.Epoch, next.Previous = last.Epoch+1, last.Hash()
	return &spec.Seal{Epochs: []spec.Epoch{{}, {Header: last}}, NextHeader: next,
		NextCertificate: f.net.Certify(next, f.net.QuorumFrom(0))}, nil
}

func (f *registryFixture) addIDs() {
	add := func(name, text string, id beacon.DrawID) {
		f.IDs = append(f.IDs, idVector{Name: name, Text: text, Bytes: id[:], Canonical: id.String(),
			Closes: id.Closes().Format(beacon.TimeLayout), Earliest: f.chain.EarliestRound(id),
			FirstHeight: registry.ID(id).FirstHeight(f.net.Params)})
	}
	id := f.lotto.ID()
	text := id.String()
	add("as printed", text, id)
	add("in lower case, with no hyphens", strings.ToLower(strings.ReplaceAll(text, "-", "")), id)
	add("with spaces, and letters for digits", strings.NewReplacer("-", " ", "0", "O", "1", "l").Replace(text), id)
	old, far := beacon.DrawID{3: 1, 23: 1}, beacon.DrawID{0: 0xf0, 4: 0xff, 23: 0xff}
	add("closed before the chain began", old.String(), old)
	add("in the far future", far.String(), far)
	changed := func(at int) string {
		return text[:at] + map[bool]string{true: "3", false: "2"}[text[at] == '2'] + text[at+1:]
	}
	for _, bad := range [][2]string{
		{"empty", ""}, {"too short", text[:len(text)-1]}, {"too long", text + "0"}, {"another minute", changed(12)},
		{"a wrong digit", changed(20)}, {"a wrong checksum", changed(len(text) - 1)},
		{"the letter U", text[:20] + "U" + text[21:]}, {"the 13th month", text[:4] + "13" + text[6:]},
		{"before 1970", "1969" + text[4:]}, {"in hexadecimal", hex.EncodeToString(id[:])},
	} {
		f.IDs = append(f.IDs, idVector{Name: bad[0], Text: bad[1], Error: true})
	}
}

func (f *registryFixture) addPlans() {
	add := func(name string, rules Rules, list *List) *Plan {
		p := f.plan(name, rules, time.Hour, list)
		claim, value := p.claim().Bytes(), beacon.Hash{byte(1 + len(f.Plans))}
		f.Plans = append(f.Plans, registeredVector{name, string(p.JSON()), claim, p.Hash(), p.ID().String(), must(f.organiser.Sign(p))})
		for _, most := range []int{1000, 2} {
			outcome := must(ParseClaim(f.Chain, claim)).Outcome(value, most)
			f.Claims = append(f.Claims, claimVector{fmt.Sprint(name, ", at most ", most), claim, false, value, most, &outcome})
		}
		return p
	}
	five := textList(raffleNames)
	table := must(ReadList(strings.NewReader("first;last;lots\nAnn;Lee;3\nBo;Wu;1\n"),
		Layout{Format: CSV, Encoding: Windows1252, Separator: ";", NameColumns: []string{"first", "last"}, WeightColumn: "lots"}))
	winners := string(add("winners", Rules{Title: "Frühling", Method: Winners, Count: 2, Alternates: 3}, five).JSON())
	add("too few entrants for the alternates", Rules{Method: Winners, Count: 4, Alternates: 2}, five)
	add("too few entrants for the winners", Rules{Method: Winners, Count: 7, Alternates: 2}, five)
	add("winners by weight, from a table", Rules{Method: Winners, Count: 1}, table)
	add("a sample with extensions", Rules{Method: Sample, Count: 3, Extensions: []uint64{1, 2}}, five)
	add("a sample with replacement", Rules{Method: Sample, Count: 7, Replacement: true, Extensions: []uint64{300}}, five)
	add("", Rules{Method: Shuffle}, five)
	add("a bracket", Rules{Method: Bracket, Seeds: 2}, five)
	add("integers", Rules{Method: Integers, Count: 3, Range: &Range{-maxNumber, -1, false}}, nil)
	add("integers with bets", Rules{Method: Integers, Count: 3, Range: &Range{0, 9, true}}, textList(lottoBets))
	lotto := string(add("a lotto with bets", sixOf49, textList(lottoBets)).JSON())
	tiny := Drum{1, Range{0, 9, false}}
	full := string(add("drums that fill the claim", Rules{Method: Drums,
		Drums: append(slices.Repeat([]Drum{tiny}, 8), Drum{1, Range{1, 69, true}}, Drum{1, Range{1, 70, true}})}, nil).JSON())
	add("a lotto with a bonus ball", bonusGame, textList(lottoBets))
	add("nine numbers and three bonus balls", Rules{Method: Drums, Drums: []Drum{{9, Range{1, 49, true}}, tiny}, Lotto: Lotto{Bonus: 3}}, nil)
	add("strata of single items", Rules{Method: Sample, Strata: []Stratum{{"", 2}}, Extensions: []uint64{3}}, five)
	add("strata with replacement", Rules{Method: Sample, Strata: []Stratum{{"Ann", 9}, {"Bo", 2}}, Replacement: true}, table)
	unfit := f.plan("", sixOf49, 0, nil).claim()
	copy(unfit.Label[:], traitsMark+"\x00\x00\x00\x05") // a system of one number
	drawn := must(ParseClaim(f.Chain, unfit.Bytes())).Outcome(beacon.Hash{1}, 20)
	f.Claims = append(f.Claims, claimVector{"traits that do not fit", unfit.Bytes(), false, beacon.Hash{1}, 20, &drawn})

	bad := func(name, class, plan, old, new string) {
		if !strings.Contains(plan, old) {
			panic(name)
		}
		f.BadPlans = append(f.BadPlans, planVector{name, class, strings.Replace(plan, old, new, 1)})
	}
	unregistered := lotto[:strings.Index(lotto, `"registration"`)] + `"round": 5, "due": "2027-01-15T08:00:10.000Z"}`
	closes := f.lotto.Registration.Closes
	wait := winners[strings.Index(winners, `"wait"`):strings.LastIndex(winners, "\n  }")]
	bad("a round as well", "invalid", winners, `"registration"`, `"round": 5, "registration"`)
	bad("a due time as well", "invalid", winners, `"registration"`, `"due": "`+closes+`", "registration"`)
	bad("a round of 0 written out", "malformed", winners, `"registration"`, `"round": 0, "registration"`)
	bad("neither a registration nor a round", "invalid", winners[:strings.Index(winners, ",\n  \"registration\"")]+"}", "", "")
	bad("no name", "malformed", winners, `"name": "winners",`, "")
	bad("an invisible character in the name", "invalid", winners, `"name": "winners"`, `"name": "win\u200bners"`)
	bad("closing within a minute", "invalid", winners, ":00.000Z", ":30.000Z")
	bad("closing without milliseconds", "invalid", winners, ":00.000Z", ":00Z")
	bad("closing before 1970", "invalid", winners, closes, "1969-12-31T23:59:00.000Z")
	bad("a wait that would wrap round", "invalid", winners, wait, `"wait": 4294967296`)
	bad("announced four years ahead", "invalid", winners, wait, wait+`, "ahead": 2097152`)
	bad("announced 0 minutes ahead", "malformed", winners, wait, wait+`, "ahead": 0`)
	bad("numbers that need one byte more", "invalid", full, `"max": 9,`, `"max": 64,`)
	bad("bets in a table", "invalid", lotto, `"text"`, `"csv"`)
	bad("bets with weights", "invalid", lotto, `"weight": 3`, `"weight": 4`)
	bad("bets with no registration", "invalid", unregistered, "", "")

	huge := f.plan("", Rules{Method: Winners, Count: MaxEntrants}, 0,
		&List{summary: Summary{Layout{Format: Text}, MaxEntrants, MaxEntrants, beacon.Hash{1}}}).claim().Bytes()
	outcome := must(ParseClaim(f.Chain, huge)).Outcome(beacon.Hash{1}, 20)
	f.Claims = append(f.Claims, claimVector{"a hundred million winners", huge, false, beacon.Hash{1}, 20, &outcome})
}

func (f *registryFixture) addSenselessClaims() {
	add := func(name string, count uint32, weight uint64, numbers ...byte) *registry.Claim {
		c := &registry.Claim{Count: count, Weight: weight}
		if count > 0 {
			c.Root, c.Layout = [32]byte{1}, [32]byte{2}
		}
		copy(c.Numbers[:], numbers)
		f.Claims = append(f.Claims, claimVector{Name: name, Claim: c.Bytes(), Senseless: true})
		return c
	}
	add("method 0", 5, 5)
	add("method 7", 5, 5, 7)
	add("a number that is not in its shortest form", 5, 5, 1, 0x81, 0, 1)
	add("a number beyond 64 bits", 5, 5, append([]byte{1, 1}, append(bytes.Repeat([]byte{0x80}, 9), 2)...)...)
	add("a byte after the numbers", 5, 5, 3, 0, 0, 1)
	add("numbers that run past the end", 0, 0, append([]byte{6, 11}, bytes.Repeat([]byte{1, 0, 0, 0}, 11)...)...)
	add("a flag of 2", 0, 0, 5, 1, 2, 12, 2)
	add("no winners", 5, 5, 1, 0, 1)
	add("more winners and alternates than any list has", 5, 5, 1, 0x80, 0xc2, 0xd7, 0x2f, 1)
	add("a sample of more than there are", 5, 5, 2, 6, 0, 0)
	add("alternates that wrap round", 5, 5, append([]byte{1, 1}, append(bytes.Repeat([]byte{0xff}, 9), 1)...)...)
	add("winners with no list", 0, 0, 1, 1, 0)
	add("less weight than entrants", 5, 4, 1, 1, 0)
	add("too much weight", 5, maxNumber+1, 1, 1, 0)
	add("too many entrants", math.MaxUint32, math.MaxUint32, 3)
	add("a shuffle with weights", 5, 6, 3)
	add("a bracket that is all seeds", 5, 5, 4, 4)
	add("extensions that do not rise", 5, 5, 2, 1, 0, 2, 1, 1)
	add("17 extensions", 50, 50, 2, 1, 0, 17, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17)
	add("an empty range", 0, 0, 5, 1, 4, 2, 0)
	add("7 different numbers from 6", 0, 0, 6, 1, 7, 2, 12, 1)
	add("no drums", 0, 0, 6, 0)
	add("bets with weights", 5, 6, 6, 1, 1, 2, 12, 1)
	add("a weight with no count", 0, 1, 6, 1, 1, 2, 12, 1)
	for _, stray := range []registry.Claim{{Root: [32]byte{1}}, {Layout: [32]byte{1}}} {
		stray.Numbers = f.lotto.claim().Numbers
		name := map[bool]string{true: "a root", false: "a layout"}[stray.Root[0] == 1] + " with no count"
		f.Claims = append(f.Claims, claimVector{Name: name, Claim: stray.Bytes(), Senseless: true})
	}
}

func (f *registryFixture) addStamps() {
	add := func(name, status string, p *Plan, through, height, round uint64) {
		v := stampVector{Name: name, ID: p.ID().String(), Stamp: f.stamp(p, through), Handovers: 2,
			Status: status, Height: height, Round: round}
		if status == "registered" {
			v.PlanHash = p.Hash()
		}
		f.Stamps = append(f.Stamps, v)
	}
	earliest, last := f.chain.EarliestRound(f.lotto.ID()), uint64(first+registry.Window-1)
	add("before the ID's first block", "pending", f.lotto, first-1, first-1, 0)
	add("a full block and an empty one", "pending", f.lotto, first+1, first+1, 0)
	add("in the first block, so the earliest round", "registered", f.raffle, last, first, earliest)
	add("in a later block, so that block's first round", "registered", f.lotto, last, first+2, 4*(first+1)+1)
	add("with a wait", "registered", f.waiting, last, first, earliest+f.waiting.Registration.Wait)
	add("sealed by a new committee", "registered", f.late, last, first+5, 4*(first+4)+1)
	add("a senseless claim came first", "void", f.overtaken, last, first+2, 0)
	add("one block short of the window", "pending", f.unused, last-1, last-1, 0)
	add("the whole window", "void", f.unused, last, last, 0)
	f.Stamps = append(f.Stamps, stampVector{Name: "a committee that is not known yet", ID: f.unused.ID().String(),
		Stamp: f.stamp(f.unused, first+9), Error: "unknown committee"})
}

// ending returns the two headers and the certificate with which a stamp through a height begins.
func (f *registryFixture) ending(height uint64) []byte {
	seal := must(f.Seal(height))
	return joinHeaders(seal.Epochs[1].Header, seal.NextHeader, seal.NextCertificate)
}

func joinHeaders(last, next spec.Header, certificate []byte) []byte {
	return slices.Concat(last.Bytes(), next.Bytes(), []byte{byte(len(certificate))}, certificate)
}

// step returns the step for a height from an ID's true stamp.
func (f *registryFixture) step(id registry.ID, height uint64) []byte {
	steps := func(through uint64) []byte {
		if through < first {
			return nil
		}
		s := f.net.Stamp(id, through)
		all := s.Bytes()[len(f.ending(through))+32:]
		if s.Claim != nil {
			return all[:len(all)-registry.ClaimSize]
		}
		return all
	}
	return steps(height)[len(steps(height-1)):]
}

// alone returns the last step and the claim of a stamp for a plan that is alone in its block.
func alone(p *Plan) []byte {
	id, hash := p.ID(), p.Hash()
	return slices.Concat([]byte{1, 0}, id[:], id[:], hash[:], p.claim().Bytes())
}

// addForgedStamps mostly tries to pass off the lotto's second claim, to which a winning bet was added.
func (f *registryFixture) addForgedStamps() {
	id := registry.ID(f.lotto.ID())
	add := func(name, class string, parts ...[]byte) {
		f.Stamps = append(f.Stamps, stampVector{Name: name, ID: id.String(), Stamp: slices.Concat(parts...), Handovers: 2, Error: class})
	}
	good, before, empty := f.stamp(f.lotto, first+2), f.net.Record(first).Before[:], []byte{0}
	full, found, rival := f.step(id, first), f.step(id, first+2), alone(f.rival)
	neighbour := f.step(f.strangers(5)[0].ID(f.net.Hash()), first+2)
	var ending []byte // the leaf that names the ID as its next
	for _, c := range f.net.Record(first + 2).Claims {
		if step := f.step(c.ID(f.net.Hash()), first+2); registry.ID(step[2+len(id):]) == id {
			ending = step
		}
	}
	add("of another ID", "invalid", f.stamp(f.unused, first+2))
	add("of another ID, which is registered", "malformed", f.stamp(f.raffle, first))
	add("a second claim, after the first", "invalid", f.ending(first+3), before, full, empty, found, rival)
	add("a second claim, with a step that does not cover the ID", "invalid", f.ending(first+3), before, full, empty, neighbour, rival)
	add("a second claim, with a step that ends at the ID", "invalid", f.ending(first+3), before, full, empty, ending, rival)
	add("a second claim, with the first one's block called empty", "invalid", f.ending(first+3), before, full, empty, empty, rival)
	add("a second claim, with the first one's block skipped", "invalid", f.ending(first+3), before, full, empty, rival)
	add("a second claim, with a late start", "invalid", f.ending(first+3), f.net.Record(first + 3).Before[:], rival)
	add("a second claim, in place of the first", "invalid", f.ending(first+2), before, full, empty, found, f.rival.claim().Bytes())
	add("a claim hidden by a step that ends at the ID", "invalid", f.ending(first+2), before, full, empty, ending)
	add("blocks in another order", "invalid", f.ending(first+2), before, empty, full, found, f.lotto.claim().Bytes())
	add("steps under a later block's headers", "invalid", f.ending(first+1), before, full, full)
	add("headers of a block after the window", "invalid", f.ending(first+registry.Window), before)

	// Members who had lost their records have certified a twin of the claim's block, and nobody has built on it.
	seal := f.net.Seal(first + 2)
	twin := [2]spec.Header{seal.Epochs[0].Header, seal.Epochs[1].Header}
	twin[0].Claims = registry.NewRecord(f.net.Record(first+2).Before, []registry.Signed{f.sign(f.rival.claim())}).Hash(f.net.Hash())
	twin[1].Claims, twin[1].Previous = twin[0].Claims, twin[0].Hash()
	certificate := f.net.Certify(twin[1], f.net.QuorumFrom(0))
	add("an unsealed twin, with its own certificate", "invalid", joinHeaders(twin[0], twin[1], certificate), before, full, empty, rival)
	add("an unsealed twin, with the true block's seal", "invalid", joinHeaders(twin[1], seal.NextHeader, seal.NextCertificate), before, full, empty, rival)
	next := seal.NextHeader
	next.Previous = twin[1].Hash()
	add("an unsealed twin, with a header that nobody signed", "invalid", joinHeaders(twin[1], next, seal.NextCertificate), before, full, empty, rival)

	// The first committee's keys put the rival in a block of the committee in office, and sign a header of their own time.
	const later = 9
	record := &registry.Record{Before: f.net.Record(first).Before}
	for range later {
		record = &registry.Record{Before: record.Hash(f.net.Hash())}
	}
	last, backdated := f.net.Block(first + later)[1].Header, f.net.Block(2)[0].Header
	last.Claims = registry.NewRecord(record.Before, []registry.Signed{f.sign(f.rival.claim())}).Hash(f.net.Hash())
	backdated.Previous = last.Hash()
	add("a later block, with a second header of a retired committee's time", "invalid",
		joinHeaders(last, backdated, f.net.Certify(backdated, f.net.QuorumFrom(0))), before, bytes.Repeat(empty, later), rival)

	wide := slices.Clone(found)
	wide[1] |= 0x80
	add("an index beyond the tree", "malformed", f.ending(first+2), before, full, empty, wide, f.lotto.claim().Bytes())
	add("no claim after the step that finds it", "malformed", good[:len(good)-registry.ClaimSize])
	add("a byte too many", "malformed", good, empty)
	add("steps before the ID's first block", "malformed", f.ending(first-1), before)
	add("only a header", "malformed", good[:spec.HeaderSize])
}

// receipt writes what a plan gives on any round, with any stamp, as a cheat's program would.
func (f *registryFixture) receipt(p *Plan, stamp []byte, round uint64, list *List) string {
	r := &Receipt{Plan: p, Round: must(f.chain.VerifyRound(f.net.Open(round).JSON())), Chain: f.chain}
	r.Result = p.result(newChooser(seed(p.Hash(), r.Round.Randomness)), list, 0)
	if stamp == nil {
		return file(r)
	}
	return fmt.Sprintf("%s,\n  \"stamp\": \"%x\"\n}\n", strings.TrimSuffix(file(r), "\n}\n"), stamp)
}

func (f *registryFixture) run(p *Plan, list *List) *Receipt {
	stamp := must(f.chain.VerifyStamp(p.ID(), f.stamp(p, first+5)))
	return must(p.Run(f.chain, stamp, must(f.chain.VerifyRound(f.net.Open(stamp.Round).JSON())), list, 0))
}

func (f *registryFixture) addReceipts() {
	add := func(name, verdict, receipt string, announced *Plan, list string) *documentVector {
		f.Receipts = append(f.Receipts, documentVector{Name: name, Verdict: verdict, Receipt: receipt, List: list})
		v := &f.Receipts[len(f.Receipts)-1]
		if announced != nil {
			v.ID = announced.ID().String()
		}
		return v
	}
	five, drawn := textList(raffleNames), f.run(f.lotto, nil)
	lotto, stamp, round := file(drawn), drawn.Stamp.Bytes(), drawn.Round.Number
	raffle, late, waiting := file(f.run(f.raffle, five)), file(f.run(f.late, nil)), file(f.run(f.waiting, five))
	add("a lotto, without its bets", "valid", lotto, f.lotto, "")
	add("a lotto, with its bets", "valid", lotto, f.lotto, lottoBets)
	add("a raffle", "valid", raffle, f.raffle, raffleNames)
	add("a raffle, with a hidden list", "valid", raffle, f.raffle, "").Hidden = string(must(f.raffle.Hide(five)).JSON())
	add("by its plan's hash", "valid", lotto, nil, "").PlanHash = f.lotto.Hash()
	add("a stamp that needs more of the lineage than its round", "valid", late, f.late, "")
	add("handovers between the stamp and the round", "valid", waiting, f.waiting, raffleNames)
	add("with neither an ID nor a hash", "unproven", lotto, nil, "")

	add("another draw of the same organiser", "invalid", late, f.lotto, "")
	add("the right ID and another hash", "invalid", lotto, f.lotto, "").PlanHash = f.rival.Hash()
	add("a bet was added to the file", "invalid", lotto, f.lotto, lottoBets+"T4 2 3 5 7 11 13\n")
	add("a second plan, with the first one's stamp", "invalid", f.receipt(f.rival, stamp, round, nil), f.lotto, "")
	second := f.Stamps[slices.IndexFunc(f.Stamps, func(v stampVector) bool { return v.Name == "a second claim, after the first" })]
	add("a second plan, with a stamp of its own", "invalid", f.receipt(f.rival, second.Stamp, round+4, nil), f.lotto, "")
	add("a second plan, with no stamp", "invalid", f.receipt(f.rival, nil, round, nil), f.lotto, "")
	add("the plan, with no stamp", "invalid", f.receipt(f.lotto, nil, round, nil), nil, "").PlanHash = f.lotto.Hash()
	add("the round after the stamp's", "invalid", f.receipt(f.lotto, stamp, round+1, nil), f.lotto, "")
	add("the earliest round, which was sealed before the claim", "invalid",
		f.receipt(f.lotto, stamp, f.chain.EarliestRound(f.lotto.ID()), nil), f.lotto, "")
	add("a round from while tickets were on sale", "invalid", f.receipt(f.lotto, stamp, 3, nil), f.lotto, "")
	add("a stamp that finds no claim yet", "invalid", f.receipt(f.lotto, f.stamp(f.lotto, first+1), round, nil), f.lotto, "")
	add("the stamp of another ID", "malformed", f.receipt(f.lotto, f.stamp(f.raffle, first), round, nil), f.lotto, "")
	add("a plan that came after a senseless claim", "invalid",
		f.receipt(f.overtaken, f.stamp(f.overtaken, first+4), round, five), f.overtaken, raffleNames)
	add("another title", "invalid", strings.Replace(lotto, `"Lotto"`, `"Lotto!"`, 1), f.lotto, "")

	// The tickets close a minute after the draw that this receipt shows, which is true but for that.
	tickets := must(f.organiser.Plan(f.chain, Terms{Rules: sixOf49, Name: "lotto", Closes: f.closes.Add(time.Minute)}, nil))
	add("a draw that closed earlier than the tickets say", "invalid", lotto, tickets, "")
	add("that draw, with the closing time of the tickets", "malformed", f.receipt(tickets, stamp, round, nil), tickets, "")
	plain := must(Commit(f.chain, round, f.closes, sixOf49, nil))
	add("an unregistered receipt, for an ID", "invalid", f.receipt(plain, nil, round, nil), f.lotto, "").PlanHash = plain.Hash()
	add("an unregistered plan, with a stamp", "invalid", f.receipt(plain, stamp, round, nil), nil, "").PlanHash = plain.Hash()
	other := f.plan("raffle", f.raffle.Rules, 0, textList("mallory\n"+raffleNames))
	add("the hidden list of another plan for the ID", "invalid", raffle, f.raffle, "").Hidden =
		string(must(other.Hide(textList("mallory\n" + raffleNames))).JSON())

	lineage := func(count int) string { return `"lineage": ["` + strings.Join(f.Lineage[:count], `","`) + `"],` }
	add("a lineage that reaches the round and not the stamp", "invalid", strings.Replace(late, lineage(1), "", 1), f.late, "")
	add("a lineage that reaches the stamp and not the round", "invalid", strings.Replace(waiting, lineage(2), "", 1), f.waiting, raffleNames)
	add("a lineage that is too long", "invalid", strings.Replace(late, lineage(1), lineage(2), 1), f.late, "")
	stated := fmt.Sprintf(`"%x"`, stamp)
	add("a stamp in upper case", "malformed", strings.Replace(lotto, stated, strings.ToUpper(stated), 1), f.lotto, "")
	add("a null stamp", "malformed", strings.Replace(lotto, stated, "null", 1), f.lotto, "")
	add("an empty stamp", "malformed", strings.Replace(lotto, stated, `""`, 1), f.lotto, "")
}

func (f *registryFixture) addProofs() {
	add := func(name, verdict string, proof []byte, announced *Plan, hash beacon.Hash) {
		f.Proofs = append(f.Proofs, documentVector{Name: name, Verdict: verdict, Proof: string(proof),
			ID: cmp.Or(announced, f.lotto).ID().String(), PlanHash: hash})
	}
	bet := must(f.lotto.Prove(textList(lottoBets), "T2 7 8 9 10 11 12")).JSON()
	added := must(f.rival.Prove(textList(lottoBets+"T4 2 3 5 7 11 13\n"), "T4 2 3 5 7 11 13"))
	add("a bet", "valid", bet, nil, f.lotto.Hash())
	add("an entrant", "valid", must(f.raffle.Prove(textList(raffleNames), "ed")).JSON(), f.raffle, f.raffle.Hash())
	add("a bet with other numbers", "invalid", bytes.Replace(bet, []byte("11 12"), []byte("11 13"), 1), nil, f.lotto.Hash())
	add("a bet, for another ID", "invalid", bet, f.raffle, f.lotto.Hash())
	add("a bet of a second plan for the ID", "invalid", added.JSON(), nil, f.lotto.Hash())
	add("a bet of a second plan, by the ID alone", "invalid", added.JSON(), nil, beacon.Hash{})

	// This plan's root has four bets under it, and its count owns up to three.
	added.Plan.Entrants = &Summary{Layout{Format: Text}, 3, 3, f.rival.Entrants.Root}
	add("a bet beyond the claim's count", "invalid", added.JSON(), nil, added.Plan.Hash())

	// This plan says that its three entrants have one ticket each, so a look-up draws them with equal chances.
	table := must(ReadList(strings.NewReader("name,weight\nann,3\nbo,1\ncy,1\n"), Layout{Format: CSV}))
	heavy := must(f.plan("raffle", f.raffle.Rules, 0, table).Prove(table, "ann"))
	add("an entrant with all the tickets that the others leave", "valid", heavy.JSON(), f.raffle, heavy.Plan.Hash())
	heavy.Plan.Entrants.Weight = 3
	add("three tickets on a list with one each", "invalid", heavy.JSON(), f.raffle, heavy.Plan.Hash())
}
