package draw

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const slipVectorsPath = "../docs/vectors/postmarked.json"

type slipVectors struct {
	Chain     beacon.Hash `json:"chain"`
	Info      string      `json:"info"`
	Lineage   string      `json:"lineage"`
	Organiser string      `json:"organiser"`
	Sheet     string      `json:"sheet"`
	Signed    spec.Hex    `json:"signed"`
	Bundle    string      `json:"bundle"`
	Codes     []codeCase  `json:"codes"`
	Offers    []offerCase `json:"offers"`
	Answers   []slipCase  `json:"answers"`
}

type slipCase struct {
	Name   string  `json:"name"`
	Code   Code    `json:"code"`
	Ticket string  `json:"ticket"`
	List   string  `json:"list,omitempty"`
	Round  string  `json:"round,omitempty"`
	Error  string  `json:"error,omitempty"`
	Answer *Answer `json:"answer,omitempty"`
	want   string
}

// A slipFixture is a chain of seven members, two of whom collude. Its committee changes before round afterHandover.
type slipFixture struct {
	slipVectors
	net       *chaintest.Network
	chain     *beacon.Chain
	organiser *Organiser
	sold      *Sheet
	offered   []string // what each offer should give
}

const slipRound, afterHandover = 6, 30

func innerSlip(s beacon.Slip) spec.Slip { return must(spec.ParseSlip(s.Bytes())) }

func (f *slipFixture) sheet(round, first uint64, list *List, plans ...Rules) *Sheet {
	var entries []*Entry
	for i, rules := range plans {
		fields := entryFields{Rules: rules, Salt: curve.Hash(fmt.Sprint("salt", i)), Order: fmt.Sprint("order-", i)}
		if rules.Method.drawsEntrants() {
			fields.Entrants = list.summaryOrNil()
		}
		entries = append(entries, must(fields.entry(jsonLine(&fields), nil)))
	}
	s, signed := f.organiser.NewSheet(f.chain, round, first, entries)
	if f.Signed == nil {
		f.Signed = signed
	}
	return s.With(f.net.Postmark(innerSlip(s.Slip())))
}

// signedBy gives a sheet the signatures of some members of a committee.
func (f *slipFixture) signedBy(s *Sheet, c *spec.Committee, tag string, signers []int) *Sheet {
	return s.With(c.NewPostmark(f.net.SignAs(c, tag, c.PostmarkMessage(innerSlip(s.Slip())), signers)))
}

// ask adds a case, with the round that the ticket's file names if isOut. It also offers the ticket just in time.
func (f *slipFixture) ask(name, want string, isOut bool, code Code, t *Ticket, list string) *Answer {
	c := slipCase{Name: name, Code: code, Ticket: string(t.JSON()), List: list, want: want}
	var round *beacon.Round
	if isOut {
		round = must(f.chain.VerifyRound(f.net.Open(t.Slip.Round).JSON()))
		c.Round = string(round.JSON())
	}
	q := Query{Code: code}
	if list != "" {
		q.List = textList(list)
	}
	var parts *Parts
	var err error
	q.Ticket, err = ParseTicket(t.JSON())
	if err == nil {
		parts, err = ReadSlip(f.chain, q.Ticket)
	}
	if err == nil {
		c.Answer, err = parts.Answer(q, round)
	}
	c.Error = refusalOf(err)
	f.Answers = append(f.Answers, c)
	return c.Answer
}

func (f *slipFixture) offer(name, want string, t *Ticket, now time.Time) {
	parts, err := ReadSlip(f.chain, t)
	if err == nil {
		err = parts.CheckOffer(t, now)
	}
	f.Offers, f.offered = append(f.Offers, offerCase{name, string(t.JSON()), now, refusalOf(err)}), append(f.offered, want)
}

// cheat adds a false ticket, which neither a buyer nor a later checker may take.
func (f *slipFixture) cheat(name, want string, t *Ticket) {
	f.offer(name, want, t, t.Code.Closes().Add(-time.Second))
	f.ask(name, want, true, t.Code, t, "")
}

var theSlips = sync.OnceValue(func() *slipFixture {
	net := chaintest.New(71, 7, spec.Params{StartMS: 1_893_456_000_250, RoundsPerEpoch: 2, EpochsPerBlock: 2})
	net.Change(3, spec.Changes{Renewals: net.Renew(3, 0, 1)})
	f := &slipFixture{net: net, chain: net.Reader(), organiser: &Organiser{chaintest.SlipKey("studio")}}
	net.Open(afterHandover)
	lineage := (&spec.Lineage{Handovers: net.Handovers(1), Total: 1}).JSON()
	must(0, f.chain.VerifyLineage(lineage))
	f.Chain, f.Info, f.Lineage = f.chain.Hash(), string(f.chain.Info()), string(lineage)
	f.Organiser = string(f.organiser.File())
	const names = "gold\ntin\nwood\n"
	f.sold = f.sheet(slipRound, 40, textList(names), die, die, Rules{Title: "A chest", Method: Winners, Count: 1})
	f.Sheet = string(f.sold.File())
	f.honestTickets(names)
	f.falsePostmarks()
	f.falseTickets()
	code := f.sold.Ticket(0).Code.String()
	f.Codes = []codeCase{{code, code}, {strings.ToLower(strings.ReplaceAll(code, "-", " ")), code},
		{Text: strings.Replace(code, "-0000040-", "-0000041-", 1)}, {Text: strings.Replace(code, "-0000040-", "-00000040-", 1)},
		{Text: code[:len(code)-1]}, {Text: code[:len(code)-9]}, {Text: code + "-00000000-00000000"}}
	large := f.sheet(slipRound, 1<<52-1, nil, die, die).Ticket(1)
	f.ask("the largest numbers", "drawn", true, large.Code, large, "")
	f.Codes = append(f.Codes, codeCase{large.Code.String(), large.Code.String()})
	return f
})

func (f *slipFixture) honestTickets(names string) {
	t, chest := f.sold.Ticket(0), f.sold.Ticket(2)
	f.ask("before its round", "postmarked", false, t.Code, t, "")
	result := f.ask("a ticket", "drawn", true, t.Code, t, "").Result
	receipt := changedTicket(t, func(t *Ticket) { t.Result = result })
	f.ask("its receipt", "drawn", true, t.Code, receipt, "")
	f.ask("the same plan at the next number", "drawn", true, f.sold.Ticket(1).Code, f.sold.Ticket(1), "")
	f.ask("a draw among entrants", "drawn", true, chest.Code, chest, names)
	f.ask("another list", "invalid", true, chest.Code, chest, "gold\ngold leaf\nwood\n")
	other := f.signedBy(f.sold, f.net.Committee(0), spec.PostmarkTag, f.net.QuorumFrom(2)).Ticket(0)
	f.ask("another quorum's postmark", "drawn", true, t.Code, other, "")
	alone := f.sheet(afterHandover, 43, nil, die).Ticket(0)
	f.ask("the only ticket of a slip, after a handover", "drawn", true, alone.Code, alone, "")
	f.offer("just in time", "", t, t.Code.Closes().Add(-time.Millisecond))
	f.offer("at its closing second", "too-late", t, t.Code.Closes())
	f.offer("with a result", "invalid", receipt, t.Code.Closes().Add(-time.Second))
	round := must(f.chain.VerifyRound(f.net.Open(slipRound).JSON()))
	f.Bundle = string(must(ReadSlip(f.chain, t)).Bundle([]*beacon.Round{round}))
}

func (f *slipFixture) falsePostmarks() {
	first, late := f.net.Committee(0), f.sheet(afterHandover, 43, nil, die)
	f.cheat("signed by the colluders alone", "invalid", f.signedBy(f.sold, first, spec.PostmarkTag, []int{0, 1}).Ticket(0))
	f.cheat("one signer short", "invalid", f.signedBy(f.sold, first, spec.PostmarkTag, []int{0, 1, 2, 3}).Ticket(0))
	f.cheat("signed under another tag", "invalid", f.signedBy(f.sold, first, "certificate", f.net.QuorumFrom(0)).Ticket(0))
	f.cheat("signed by a retired committee", "invalid", f.signedBy(late, first, spec.PostmarkTag, f.net.QuorumFrom(0)).Ticket(0))
	f.cheat("another slip's postmark", "invalid", f.sheet(slipRound, 40, nil, die).With(f.sold.head.Slip.Postmark).Ticket(0))
	f.cheat("a short postmark", "malformed", f.sold.With(f.sold.head.Slip.Postmark[1:]).Ticket(0))
	f.ask("no postmark", "malformed", true, f.sold.Ticket(0).Code, f.sold.With(nil).Ticket(0), "")
}

func (f *slipFixture) falseTickets() {
	code := f.sold.Ticket(0).Code
	for _, trick := range []struct {
		name   string
		change func(*Ticket)
	}{
		{"a closing second after the value is known", func(t *Ticket) { t.Code.code.Closes += 5 }},
		{"an earlier closing second", func(t *Ticket) { t.Code.code.Closes-- }},
		{"another plan", func(t *Ticket) { t.Count++ }},
		{"another title", func(t *Ticket) { t.Title = "Bob's die" }},
		{"another round", func(t *Ticket) { t.Slip.Round++ }},
		{"another organiser", func(t *Ticket) { t.Organiser[0] ^= 1 }},
		{"the next number with this path", func(t *Ticket) { t.Code.code.Number++ }},
		{"a number before the slip's", func(t *Ticket) { t.Code.code.Number -= 4 }},
		{"a number 2^32 further", func(t *Ticket) { t.Code.code.Number += 1 << 32 }},
		{"a shorter path", func(t *Ticket) { t.Path = t.Path[:1] }},
		{"no path", func(t *Ticket) { t.Path = nil }},
		{"a signature", func(t *Ticket) { t.Signature = new(Signature) }},
		{"a batch's label too", func(t *Ticket) { t.Batch = new(beacon.Hash) }},
	} {
		t := f.sold.Ticket(0)
		trick.change(t)
		f.cheat(trick.name, "invalid", t)
	}
	// Even members who break every rule can give the code no second result.
	f.ask("a second slip for the round and the number", "invalid", true, code, f.sheet(slipRound, 40, nil, die).Ticket(0), "")
	f.ask("the plan again, for a later round", "invalid", true, code, f.sheet(slipRound+1, 40, nil, die).Ticket(0), "")
	f.ask("its neighbour's ticket", "invalid", true, code, f.sold.Ticket(1), "")
	f.ask("its neighbour's result", "invalid", true, code, changedTicket(f.sold.Ticket(0), func(t *Ticket) {
		t.Result = f.answer("the same plan at the next number").Result
	}), "")
}

func (f *slipFixture) answer(name string) *Answer {
	for _, c := range f.Answers {
		if c.Name == name {
			return c.Answer
		}
	}
	panic(name)
}

func TestEveryTrickWithPostmarksGetsItsAnswer(t *testing.T) {
	f := theSlips()
	for _, c := range f.Answers {
		if got := cmp.Or(c.Error, string(cmp.Or(c.Answer, new(Answer)).Status)); got != c.want {
			t.Errorf("%s: %s, want %s", c.Name, got, c.want)
		}
	}
	for i, c := range f.Offers {
		if c.Error != f.offered[i] {
			t.Errorf("the offer %s: %q, want %q", c.Name, c.Error, f.offered[i])
		}
	}
	for _, c := range f.Codes {
		if code, err := ParseCode(c.Text); (err == nil) != (c.Canonical != "") || (err == nil && code.String() != c.Canonical) {
			t.Errorf("%s: %v, %v", c.Text, code, err)
		}
	}
	drawn := f.answer("a ticket")
	if !drawn.Postmarked || !reflect.DeepEqual(drawn, f.answer("another quorum's postmark")) {
		t.Error("the answer depends on who signed, or does not say that it is postmarked")
	} else if reflect.DeepEqual(drawn.Result, f.answer("the same plan at the next number").Result) {
		t.Error("two numbers have one result")
	}
	ticket := f.sold.Ticket(0)
	if err := ticket.CheckOffer(f.Chain, time.Unix(0, 0)); !errors.Is(err, beacon.ErrInvalid) {
		t.Errorf("an offer whose postmark was not checked: %v", err)
	}
	offline := must(must(VerifyBundle([]byte(f.Bundle), f.Chain, ticket.Code)).Answer(Query{Code: ticket.Code, Ticket: ticket}))
	if !reflect.DeepEqual(offline, drawn) {
		t.Errorf("from the bundle: %+v", offline)
	}
}

func TestAPostmarkIsCheckedAgainAfterAHandover(t *testing.T) {
	f := theSlips()
	behind, late := f.net.AtGenesis(), f.sheet(afterHandover, 43, nil, die)
	chain := must(beacon.ParseInfo(f.net.Info()))
	if _, err := ReadSlip(chain, late.Ticket(0)); !errors.Is(err, beacon.ErrUnknownCommittee) {
		t.Errorf("before the handover is known: %v", err)
	}
	forged := f.signedBy(late, behind.Newest(), spec.PostmarkTag, f.net.QuorumFrom(0)).Ticket(0)
	parts := must(ReadSlip(chain, forged))
	must(0, chain.VerifyLineage([]byte(f.Lineage)))
	round := must(chain.VerifyRound(f.net.Open(afterHandover).JSON()))
	if a, err := parts.Answer(Query{Code: forged.Code, Ticket: forged}, round); !errors.Is(err, beacon.ErrInvalid) {
		t.Errorf("retired keys gave %+v, %v", a, err)
	}
	must(parts.Answer(Query{Code: forged.Code, Ticket: late.Ticket(0)}, round))
}

func TestSlipVectorsAreCurrent(t *testing.T) {
	want := render(theSlips().slipVectors)
	if *update {
		must(0, os.WriteFile(slipVectorsPath, want, 0o644))
	}
	if !bytes.Equal(must(os.ReadFile(slipVectorsPath)), want) {
		t.Error("the vectors differ; if that is meant, run go test ./draw -update")
	}
}

// BenchmarkPostmarked times one ticket of a slip of 2,000, whose postmark is checked once for all.
func BenchmarkPostmarked(b *testing.B) {
	f := theSlips()
	sheet, round := f.sheet(slipRound, 0, nil, slices.Repeat([]Rules{die}, 2000)...), must(f.chain.VerifyRound(f.net.Open(slipRound).JSON()))
	ticket := sheet.Ticket(7)
	file, parts := ticket.JSON(), must(ReadSlip(f.chain, ticket))
	for name, step := range map[string]func(){
		"sell":     func() { must(NewEntry("order", die, nil)); sheet.Ticket(7).JSON() },
		"parse":    func() { must(ParseTicket(file)) },
		"accept":   func() { must(0, parts.CheckOffer(ticket, time.Time{})) },
		"draw":     func() { must(parts.Answer(Query{Code: ticket.Code, Ticket: ticket}, round)) },
		"postmark": func() { must(ReadSlip(f.chain, ticket)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}

// No change to a ticket or to its sheet gives its code another result.
func FuzzPostmarkedTicket(f *testing.F) {
	fixture := theSlips()
	for _, c := range fixture.Answers {
		f.Add([]byte(c.Ticket))
	}
	f.Add([]byte(fixture.Sheet))
	f.Add([]byte(strings.Replace(fixture.Sheet, `"count":8`, `"count":9`, 1)))
	want, round := fixture.answer("a ticket"), must(fixture.chain.VerifyRound(fixture.net.Open(slipRound).JSON()))
	parts := must(ReadSlip(fixture.chain, fixture.sold.Ticket(0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		ticket, _ := ParseTicket(data)
		if sheet, err := ReadSheet(fixture.chain, data); err == nil {
			ticket = sheet.Ticket(0)
		}
		if a, err := parts.Answer(Query{Code: want.Code, Ticket: ticket}, round); err == nil && !reflect.DeepEqual(a, want) {
			t.Errorf("%+v", a)
		}
	})
}
