package draw

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const ticketVectorsPath = "../docs/vectors/tickets.json"

type ticketVectors struct {
	Chain     beacon.Hash       `json:"chain"`
	Info      string            `json:"info"`
	Organiser string            `json:"organiser"`
	Now       time.Time         `json:"now"`
	Batch     string            `json:"batch"`
	Claims    map[string]string `json:"claims"`
	Bundle    string            `json:"bundle"`
	Codes     []codeCase        `json:"codes"`
	Offers    []offerCase       `json:"offers"`
	Answers   []answerCase      `json:"answers"`
}

type codeCase struct {
	Text      string `json:"text"`
	Canonical string `json:"canonical,omitempty"`
}

type offerCase struct {
	Name   string    `json:"name"`
	Ticket string    `json:"ticket"`
	Now    time.Time `json:"now"`
	Error  string    `json:"error,omitempty"`
}

type answerCase struct {
	Name   string  `json:"name"`
	Code   Code    `json:"code"`
	Ticket string  `json:"ticket,omitempty"`
	List   string  `json:"list,omitempty"`
	Stamp  string  `json:"stamp"`
	Round  string  `json:"round,omitempty"`
	Error  string  `json:"error,omitempty"`
	Answer *Answer `json:"answer,omitempty"`
	want   string
}

// A ticketFixture is a chain with four rounds in a block, on which an organiser of tickets has tried every trick.
type ticketFixture struct {
	ticketVectors
	net       *chaintest.Network
	chain     *beacon.Chain
	organiser *Organiser
	closes    time.Time
}

var die = Rules{Title: "Ann's <die>", Method: Integers, Count: 8, Range: &Range{1, 6, false}}

func refusalOf(err error) string {
	if errors.Is(err, ErrClosed) {
		return "too-late"
	}
	for name, kind := range map[string]error{
		"malformed": beacon.ErrMalformed, "invalid": beacon.ErrInvalid, "wrong-chain": beacon.ErrWrongChain, "": nil,
	} {
		if errors.Is(err, kind) {
			return name
		}
	}
	return err.Error()
}

func (f *ticketFixture) batch(name string, dice int) *Batch {
	head := f.organiser.NewBatch(f.chain, f.Now).head
	head.Secret = curve.Hash(name)
	b := f.organiser.batchOf(head)
	for range dice {
		must(b.Add(die, nil, f.closes))
	}
	return b
}

func (f *ticketFixture) register(height uint64, signed []byte, change func(*registry.Claim)) {
	claim := must(registry.ParseSigned(signed))[0].Claim
	if change != nil {
		change(&claim)
	}
	f.net.Register(height, claim.Sign(f.net.Hash(), f.organiser.key))
}

// ask adds a case as of the block at a height, with the ticket's round if that block or an earlier one has it.
func (f *ticketFixture) ask(name, want string, height uint64, code Code, ticket []byte, list string) {
	c := answerCase{Name: name, Code: code, Ticket: string(ticket), List: list, want: want}
	stamp := f.net.Stamp(code.code.ID, height).Bytes()
	c.Stamp = hex.EncodeToString(stamp)
	parts, q := must(verifyParts(f.chain, code.ID(), stamp)), Query{Code: code}
	var round *beacon.Round
	if number := parts.RoundOf(code); number != 0 && number <= f.net.RoundsThrough(height) {
		round = must(f.chain.VerifyRound(f.net.Open(number).JSON()))
		c.Round = string(round.JSON())
	}
	var err error
	if list != "" {
		q.List = textList(list)
	}
	if ticket != nil {
		q.Ticket, err = ParseTicket(ticket)
	}
	if err == nil {
		c.Answer, err = parts.Answer(q, round)
	}
	c.Error = refusalOf(err)
	f.Answers = append(f.Answers, c)
}

func (f *ticketFixture) answer(name string) *Answer {
	for _, c := range f.Answers {
		if c.Name == name {
			return c.Answer
		}
	}
	panic(name)
}

func changedTicket(t *Ticket, change func(*Ticket)) *Ticket {
	other := *t
	change(&other)
	return &other
}

var theTickets = sync.OnceValue(func() *ticketFixture {
	net := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000, RoundsPerEpoch: 2, EpochsPerBlock: 2,
		LookaheadMS: 16000, TimeoutMS: 1500, BlocksPerTerm: 4})
	f := &ticketFixture{net: net, chain: net.Reader(), organiser: &Organiser{chaintest.OrganiserKey("vectors")}}
	f.Now = time.UnixMilli(net.StartMS).Add(55 * time.Second).UTC()
	f.closes = f.Now.Add(18 * time.Second) // which gives round 41, the first of block 11
	f.Chain, f.Info, f.Organiser = f.chain.Hash(), string(f.chain.Info()), string(f.organiser.File())

	good, late, unsent, short := f.batch("good", 3), f.batch("late", 1), f.batch("unsent", 1), f.batch("short", 2)
	deep, senseless, rival := f.batch("deep", 2), f.batch("senseless", 1), f.batch("good", 0)
	must(good.Add(Rules{Method: Winners, Count: 2}, textList(raffleNames), f.closes))
	must(good.Add(sixOf49, nil, f.closes.Add(time.Minute)))
	must(rival.Add(sixOf49, nil, f.closes))
	// One tree has a leaf for position 1 at each of two depths.
	twin := f.batch("deep", 1)
	must(twin.Add(sixOf49, nil, f.closes))
	terms := SeriesTerms{sixOf49, "keno", f.Now.Add(45 * time.Second), 7 * time.Second, 100_000}
	keno := must(f.organiser.Series(f.chain, terms, f.Now))
	terms.Name = "late"
	lateKeno := must(f.organiser.Series(f.chain, terms, f.Now))
	terms.Name = "with a list"
	listKeno := must(f.organiser.Series(f.chain, terms, f.Now))
	lower := registry.NewPartTree([]beacon.Hash{{}, twin.leaves[1]})
	upper := registry.NewPartTree([]beacon.Hash{lower.Root(), deep.leaves[1]})

	f.register(11, must(good.Cut()), nil)
	f.register(11, must(short.Cut()), func(c *registry.Claim) { c.Root, c.Count = short.leaves[0], 1 })
	f.register(11, must(deep.Cut()), func(c *registry.Claim) { c.Root = upper.Root() })
	f.register(11, must(senseless.Cut()), func(c *registry.Claim) { c.Weight = 1 })
	f.register(11, must(f.organiser.SignSeries(keno)), nil)
	f.register(11, must(f.organiser.SignSeries(listKeno)), func(c *registry.Claim) { c.Root[0] = 1 })
	f.register(12, must(rival.Cut()), nil)
	f.register(13, must(good.Cut()), nil)
	f.register(15, must(late.Cut()), nil)
	f.register(15, must(f.organiser.SignSeries(lateKeno)), nil)

	show := func(name, want string, t *Ticket) { f.ask(name, want, 20, t.Code, t.JSON(), "") }
	one, raffle := good.Proved(1), good.Proved(3)
	show("a ticket with its path", "drawn", one)
	receipt := changedTicket(one, func(t *Ticket) { t.Result = f.Answers[0].Answer.Result })
	show("its receipt", "drawn", receipt)
	show("the same plan at another position", "drawn", good.Proved(2))
	show("a last leaf, which closes later", "drawn", good.Proved(4))
	f.ask("before its round", "registered", 12, good.Proved(4).Code, good.Proved(4).JSON(), "")
	f.ask("before its round, with no path", "registered", 12, good.Proved(4).Code, good.Ticket(4).JSON(), "")
	f.ask("before its block", "pending", 10, one.Code, good.Ticket(1).JSON(), "")
	f.ask("a raffle", "drawn", 20, raffle.Code, raffle.JSON(), raffleNames)
	f.ask("a raffle with another list", "invalid", 20, raffle.Code, raffle.JSON(), "bob\nann\ncy\ndi\ned\n")
	f.ask("a list that no ticket binds", "invalid", 20, one.Code, one.JSON(), lottoBets)
	f.ask("a code alone", "withheld", 20, one.Code, nil, "")
	f.ask("the receipt of another position", "invalid", 20, one.Code, good.Proved(2).JSON(), "")
	f.ask("the receipt of another batch", "invalid", 20, good.Proved(0).Code, late.Proved(0).JSON(), "")
	show("a path that is held back", "withheld", good.Ticket(1))
	show("another leaf's path", "withheld", changedTicket(one, func(t *Ticket) { t.Path = good.Proved(2).Path }))
	show("another's signature", "withheld", changedTicket(good.Ticket(1), func(t *Ticket) { t.Signature = good.Ticket(2).Signature }))
	show("a false result", "invalid", changedTicket(good.Proved(2), func(t *Ticket) { t.Result = receipt.Result }))
	show("other rules", "invalid", changedTicket(one, func(t *Ticket) { t.Count = 7 }))
	show("another title", "invalid", changedTicket(one, func(t *Ticket) { t.Title = "Bob's" }))
	show("another organiser", "invalid", changedTicket(one, func(t *Ticket) { t.Organiser[0]++ }))
	show("a later closing second", "invalid", changedTicket(one, func(t *Ticket) { t.Code.code.Closes += 2 }))
	show("neither a series nor a batch", "invalid", changedTicket(one, func(t *Ticket) { t.Batch = nil }))
	f.ask("another chain", "wrong-chain", 20, changedTicket(one, func(t *Ticket) { t.Code.code.Chain[0]++ }).Code, nil, "")
	show("a second tree for the ID", "withheld", rival.Proved(0))
	show("a late batch of one", "drawn", late.Ticket(0))
	f.ask("a batch that was never sent", "withheld", 300, unsent.Ticket(0).Code, unsent.Ticket(0).JSON(), "")
	show("a tree that ends too soon", "withheld", short.Ticket(1))
	show("the rest of that tree", "drawn", short.Ticket(0))
	show("a senseless claim", "withheld", senseless.Ticket(0))
	show("beside a bad leaf", "drawn", changedTicket(deep.Ticket(1), func(t *Ticket) { t.Path = upper.Path(1) }))
	show("the same position, a level down", "withheld",
		changedTicket(twin.Ticket(1), func(t *Ticket) { t.Path = append(lower.Path(1), upper.Path(0)...) }))
	show("a series", "drawn", keno)
	show("its next draw", "drawn", must(keno.At(1)))
	f.ask("a series by its code alone", "drawn", 20, must(keno.At(1)).Code, nil, "")
	show("its last draw", "registered", must(keno.At(99_999)))
	show("a draw before its series' block", "void", lateKeno)
	show("the next draw of that series", "drawn", must(lateKeno.At(1)))
	show("a series with a list", "withheld", listKeno)
	loser := changedTicket(keno, func(t *Ticket) { t.Code.code.Closes += 7 })
	show("an old draw with a later closing second", "invalid", loser)
	f.ask("the same, by its code alone", "invalid", 20, loser.Code, nil, "")
	beyond := changedTicket(keno, func(t *Ticket) { t.Code.code.Part, t.Code.code.Closes = 100_000, t.Code.code.Closes+700_000 })
	f.ask("a draw after the last", "invalid", 20, beyond.Code, nil, "")
	f.ask("a code in lower case in a file", "malformed", 20, one.Code,
		bytes.Replace(one.JSON(), []byte(one.Code.String()), []byte(strings.ToLower(one.Code.String())), 1), "")
	f.ask("an empty path", "malformed", 20, one.Code, bytes.Replace(good.Ticket(1).JSON(), []byte("{"), []byte(`{"path":[],`), 1), "")

	deniable := changedTicket(good.Ticket(1), func(t *Ticket) {
		t.Organiser, t.Signature = beacon.Hash{1}, &Signature{1} // the neutral point
		t.Code.code.ID = t.terms().ID(net.Hash())
		leaf := partLeaf(f.Chain, t.Code, t.plan())
		t.Code.code.Leaf = [20]byte(leaf[:])
	})
	f.ask("a key for which anybody can sign", "withheld", 300, deniable.Code, deniable.JSON(), "")

	offer := func(name, refusal string, t *Ticket, now time.Time) {
		f.Offers = append(f.Offers, offerCase{name, string(t.JSON()), now, refusal})
	}
	offer("just in time", "", good.Ticket(1), f.closes.Add(-time.Millisecond))
	offer("at the closing second", "too-late", good.Ticket(1), f.closes)
	offer("unsigned", "invalid", one, f.Now)
	offer("another's signature", "invalid", changedTicket(one, func(t *Ticket) { t.Signature = good.Ticket(2).Signature }), f.Now)
	distant := f.organiser.batchOf(batchHead{version, f.Chain, f.organiser.Key(), good.head.Minute + 61, beacon.Hash{}})
	distant.parts = good.parts[:1]
	stalled := distant.ticketOf(0, good.parts[0])
	distant.leaves = []beacon.Hash{partLeaf(f.Chain, stalled.Code, stalled.plan())}
	offer("a window that is far off", "invalid", distant.Ticket(0), f.Now)
	offer("with a false result, which would hide the one that is owed", "invalid",
		changedTicket(good.Ticket(2), func(t *Ticket) { t.Result = receipt.Result }), f.Now)
	offer("with a key for which anybody can sign", "invalid", deniable, f.Now)
	offer("a series", "", keno, f.Now)
	offer("an old draw of a series", "too-late", keno, keno.Code.Closes())
	offer("an old draw with a later closing second", "invalid", loser, keno.Code.Closes())

	for _, text := range []string{one.Code.String(), keno.Code.String()} {
		typed := strings.NewReplacer("-", " ", "0", "o", "1", "l").Replace(strings.ToLower(text))
		f.Codes = append(f.Codes, codeCase{text, text}, codeCase{typed, text}, codeCase{Text: text[1:]},
			codeCase{Text: text[:22] + "7" + text[23:]}, codeCase{Text: text[:14] + "9" + text[15:]},
			codeCase{Text: text[:30] + "U" + text[31:]}, codeCase{Text: text[:4] + "13" + text[6:]})
	}
	f.Codes = append(f.Codes, codeCase{Text: one.Code.ID().String()})

	var file strings.Builder
	must(good.Save(&file, 0))
	f.Batch = file.String()
	f.Claims = map[string]string{"batch": hex.EncodeToString(must(good.Cut())),
		"series": hex.EncodeToString(must(f.organiser.SignSeries(keno)))}
	parts := must(verifyParts(f.chain, good.ID(), net.Stamp(one.Code.code.ID, 20).Bytes()))
	f.Bundle = string(parts.Bundle([]*beacon.Round{must(f.chain.VerifyRound(net.Open(41).JSON()))}))
	return f
})

func TestEveryTrickWithTicketsGetsItsAnswer(t *testing.T) {
	f := theTickets()
	for _, c := range f.Answers {
		got := c.Error
		if c.Answer != nil {
			got = string(c.Answer.Status)
		}
		if got != c.want || (c.Answer != nil && (c.Answer.Result != nil) != (got == "drawn")) {
			t.Errorf("%s: %s %+v, want %s", c.Name, got, c.Answer, c.want)
		}
	}
	for name, want := range map[string]uint64{"a ticket with its path": 41, "a late batch of one": 57,
		"a last leaf, which closes later": 71, "a series": 55, "its next draw": 58, "the next draw of that series": 58} {
		if got := f.answer(name).Round; got != want {
			t.Errorf("%s has round %d, want %d", name, got, want)
		}
	}
	drawn, hidden := f.answer("a ticket with its path"), f.answer("a path that is held back")
	if !reflect.DeepEqual(hidden.Owed, drawn.Result) || !hidden.Signed || f.answer("another's signature").Signed {
		t.Errorf("a withheld ticket must show its result and who owes it: %+v", hidden)
	}
	if drawn.Forged+hidden.Forged != "" || f.answer("another's signature").Forged == "" || f.answer("another leaf's path").Forged == "" {
		t.Error("just the files with a false signature or path must be called forged")
	}
	if reflect.DeepEqual(drawn.Result, f.answer("the same plan at another position").Result) {
		t.Error("two positions have one result")
	}
	if !reflect.DeepEqual(f.answer("its next draw").Result, f.answer("a series by its code alone").Result) {
		t.Error("a series' code and its ticket give two results")
	}
}

func TestTicketVectorsAreCurrent(t *testing.T) {
	want := render(theTickets().ticketVectors)
	if *update {
		must(0, os.WriteFile(ticketVectorsPath, want, 0o644))
	}
	if !bytes.Equal(must(os.ReadFile(ticketVectorsPath)), want) {
		t.Error("the vectors differ; if that is meant, run go test ./draw -update")
	}
}

func TestABuyerRefusesAClosedOrUnsignedTicket(t *testing.T) {
	f := theTickets()
	for _, c := range f.Offers {
		ticket, err := ParseTicket([]byte(c.Ticket))
		if err == nil {
			err = ticket.CheckOffer(f.Chain, c.Now)
		}
		if refusalOf(err) != c.Error {
			t.Errorf("%s: %v, want %q", c.Name, err, c.Error)
		}
	}
}

func TestNoCheckerOfIDsCallsATicketVoid(t *testing.T) {
	f := theTickets()
	for _, c := range f.Codes {
		code, err := ParseCode(c.Text)
		if (err == nil) != (c.Canonical != "") || (err == nil && code.String() != c.Canonical) {
			t.Errorf("%s: %v, %v", c.Text, code, err)
		} else if err != nil {
			continue
		}
		if _, err := beacon.ParseDrawID(c.Text); err == nil {
			t.Errorf("%s passes for an ID", c.Text)
		}
		stamp := must(f.chain.VerifyStamp(code.ID(), f.net.Stamp(code.code.ID, 20).Bytes()))
		if _, err := ReadStamp(f.chain, stamp); err != ErrParts {
			t.Errorf("the ID in %s: %v", c.Text, err)
		}
	}
}

func TestABundleChecksReceiptsWithNoMirror(t *testing.T) {
	f := theTickets()
	receipt, later := must(ParseTicket([]byte(f.Answers[1].Ticket))), must(ParseTicket([]byte(f.Answers[3].Ticket)))
	bundle := must(VerifyBundle([]byte(f.Bundle), f.Chain, receipt.Code))
	if a := must(bundle.Answer(Query{Code: receipt.Code, Ticket: receipt})); a.Status != Drawn {
		t.Errorf("%+v", a)
	}
	if _, err := bundle.Answer(Query{Code: later.Code, Ticket: later}); !errors.Is(err, beacon.ErrInvalid) {
		t.Errorf("a bundle without the round: %v", err)
	}
	if _, err := VerifyBundle([]byte(f.Bundle), f.Chain, f.answer("a series").Code); err == nil {
		t.Error("the bundle of another claim passes")
	}
}

func TestABatchsFileOutlastsACrashAndShowsDamage(t *testing.T) {
	f := theTickets()
	read := func(file string) (*Batch, error) { return f.organiser.ReadBatch(f.Chain, strings.NewReader(file)) }
	if got := hex.EncodeToString(must(must(read(f.Batch)).Cut())); got != f.Claims["batch"] {
		t.Error("the file gives another claim")
	}
	for size := range len(f.Batch) {
		b, err := read(f.Batch[:size])
		// A draw that lacks only the end of its line is whole. An editor may have taken that off.
		if whole := strings.Count(f.Batch[:size+1], "\n") - 1; (whole < 1 && err != ErrNoDraws) || (whole >= 1 && b.Len() != whole) {
			t.Fatalf("cut at %d: %v", size, err)
		}
	}
	if _, err := read(strings.Replace(f.Batch, `"count":8`, `"count":9`, 1)); !errors.Is(err, beacon.ErrMalformed) {
		t.Errorf("a damaged plan: %v", err)
	}
}

func FuzzTicket(f *testing.F) {
	var vectors ticketVectors
	must(0, json.Unmarshal(must(os.ReadFile(ticketVectorsPath)), &vectors))
	organiser := must(ParseOrganiser([]byte(vectors.Organiser)))
	for _, c := range vectors.Answers {
		f.Add([]byte(c.Ticket))
		f.Add([]byte(c.Code.String()))
	}
	f.Add([]byte(vectors.Batch))
	f.Add([]byte(vectors.Bundle))
	f.Add(must(hex.DecodeString(vectors.Claims["series"]))[:registry.ClaimSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		if code, err := ParseCode(string(data)); err == nil && must(ParseCode(code.String())) != code {
			t.Error("a code changes when it is written")
		}
		if ticket, err := ParseTicket(data); err == nil && !reflect.DeepEqual(must(ParseTicket(ticket.JSON())), ticket) {
			t.Error("a ticket changes when it is written")
		}
		organiser.ReadBatch(vectors.Chain, bytes.NewReader(data))
		VerifyBundle(data, vectors.Chain, vectors.Answers[0].Code)
		ParseClaim(vectors.Chain, data)
	})
}

func BenchmarkTickets(b *testing.B) {
	f := theTickets()
	batch := f.batch("bench", 1<<17)
	claim := must(registry.ParseSigned(must(batch.Cut())))[0].Claim
	parts := &Parts{chain: f.chain, stamp: &beacon.Stamp{ID: batch.ID(), Final: true, Round: 41}, claim: &claim}
	round, ticket := must(f.chain.VerifyRound(f.net.Open(41).JSON())), batch.Ticket(7)
	file := batch.Proved(7).JSON()
	for name, step := range map[string]func(){
		fmt.Sprint("add and cut ", 1<<17): func() { must(f.batch("", 1<<17).Cut()) },
		"sign":                            func() { batch.Ticket(7) },
		"accept":                          func() { must(0, ticket.CheckOffer(f.Chain, f.Now)) },
		"parse":                           func() { must(ParseTicket(file)) },
		"answer":                          func() { must(parts.Answer(Query{Code: ticket.Code, Ticket: batch.Proved(7)}, round)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
