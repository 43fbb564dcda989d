package importer

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

// A generated list has known entrants. Its titles and its footer are in words that the importer does not know.
type generated struct {
	source         Source
	entrants       []Entry
	header         int
	names, tickets string
}

// generate gives a sound list, with known titles and nothing but entrants, or else a report.
func generate(random *rand.Rand, size int, isSound bool) (g generated) {
	pick := func(words string) string {
		all := strings.Split(words, "|")
		return all[random.IntN(len(all))]
	}
	word := func() string {
		return pick("B|D|K|L|M|R|S|T|Z") + pick("a|e|i|o|ü") + pick("l|n|rt|ss|v") + pick("a|en|o|ić|son")
	}
	titles := []string{pick("Kerhon Jäsen|Osallistuja|Socio"), pick("Arpoja|Biglietti"), "Posti", pick("Kaupunki|Città")}
	if isSound {
		titles = []string{"Name", "Weight", "Email", "Town"}
	}
	columns := filter(random.Perm(4), func(i int) bool { return i == 0 || random.IntN(2) == 0 })
	g.names, g.tickets = answerFor(slices.Index(columns, 0)), answerFor(slices.Index(columns, 1))
	var lines []string
	add := func(cells ...string) {
		lines = append(lines, strings.Join(each(columns, row{cells: cells}.cell), ","))
	}
	if !isSound && random.IntN(2) == 0 {
		lines = append(lines, pick("Kevään Arpajaiset|Arvonta 2027|Festa del Paese"))
	}
	add(titles...)
	g.header = len(lines)
	var sum uint64
	for seen := map[string]bool{}; len(seen) < size; {
		e := Entry{len(lines) + 1, word() + " " + word(), 1}
		if g.tickets != None {
			e.Weight = []uint64{1, 1, 1, 2, 2, 3, 5, 10}[random.IntN(8)]
		}
		if !seen[e.Name] {
			seen[e.Name], g.entrants, sum = true, append(g.entrants, e), sum+e.Weight
			add(e.Name, fmt.Sprint(e.Weight), fmt.Sprintf("user%d@example.org", e.Row), pick("Oslo|Lima|Pune|San José"))
		}
	}
	if !isSound && random.IntN(2) == 0 {
		add(pick("Yhteensä|Fine Elenco|Kaikki Yhteensä"), fmt.Sprint(sum))
	}
	g.source = Source{"generated.csv", []byte(strings.Join(lines, "\n"))}
	if random.IntN(3) == 0 {
		g.source = Source{"generated.xlsx", []byte(workbook("A", sheet(lines...)))}
	}
	return g
}

func (g generated) has(number int) bool {
	return slices.ContainsFunc(g.entrants, func(e Entry) bool { return e.Row == number })
}

func (g generated) isTrue(o Option) bool {
	a := o.Answer
	return (a.Header != nil && *a.Header == g.header) || slices.Equal(a.Names, []string{g.names}) || a.Tickets == g.tickets ||
		(a.Keep != nil && g.has(a.Keep[0])) || (a.Drop != nil && !g.has(a.Drop[0]))
}

// settle answers as the list's organiser would. It counts the questions, and the ends that only the confirmation finds.
func (g generated) settle() (r *Result, answers Answers, questions, ends int) {
	for {
		r = must(Import(g.source, answers, draw.Rules{}))
		if len(r.Doubts) > 0 {
			options := r.Doubts[0].Options
			answers = answers.With(options[max(0, slices.IndexFunc(options, g.isTrue))].Answer)
			questions++
			continue
		}
		first, last := r.Ends()
		wrong := filter([]int{first.Row, last.Row}, func(number int) bool { return !g.has(number) })
		if wrong == nil {
			return r, answers, questions, ends
		}
		answers, ends = answers.With(Answers{Drop: wrong}), ends+len(wrong)
	}
}

// addGenerated holds TypeScript to some of the lists.
func addGenerated(add adder) {
	random := rand.New(rand.NewPCG(5, 6))
	for i := range 30 {
		g := generate(random, 3+i/2, false)
		r, answers, _, _ := g.settle()
		name := fmt.Sprint(i, " ", g.source.Name)
		add(name, string(g.source.Data), outcome(must(Import(g.source, Answers{}, draw.Rules{}))))
		add("settled "+name, string(g.source.Data), outcome(&Result{Entrants: g.entrants, LeftOut: r.LeftOut}), answers)
	}
}

// With -v, it prints the table of journal/reading-what-people-see.md.
func TestAGeneratedListGivesItsEntrantsOrAQuestionThatLeadsToThem(t *testing.T) {
	random, lists := rand.New(rand.NewPCG(3, 4)), 300
	for _, size := range []int{3, 8, 30, 100} {
		var doubted, confirmed int
		for i := range 2 * lists {
			g := generate(random, size, i < lists)
			r, _, questions, ends := g.settle()
			if !slices.Equal(r.Entrants, g.entrants) {
				t.Fatalf("%q gives %s", g.source.Data, outcome(r))
			} else if i < lists {
				doubted += min(1, questions)
			}
			confirmed += min(1, ends)
			if plan := planOf(r, draw.Rules{}); i%10 == 0 {
				if found, _ := Match(g.source, Answers{}, plan); found == nil || !found.IsBoundBy(plan) {
					t.Fatalf("%q is not found to give its plan's list", g.source.Data)
				}
			}
		}
		t.Logf("| %d | %.1f%% | %.1f%% |", size, 100*float64(doubted)/float64(lists), 100*float64(confirmed)/float64(lists))
		if size >= 30 && 100*doubted > 2*lists {
			t.Errorf("%d of %d sound lists of %d are doubted", doubted, lists, size)
		}
	}
}

// Each line of the file has what the first release that imported made of some file, by some answers.
func TestAReleasedPlanIsFoundInItsFile(t *testing.T) {
	for line := range strings.Lines(string(must(os.ReadFile("testdata/released.jsonl")))) {
		var v struct {
			Name   string
			Base64 []byte
			Game   draw.Rules
			Lists  []*draw.Summary
		}
		must(0, json.Unmarshal([]byte(line), &v))
		for _, list := range v.Lists {
			plan := &draw.Plan{Rules: v.Game, Entrants: list}
			if found, _ := Match(Source{v.Name, v.Base64}, Answers{}, plan); found == nil || !found.IsBoundBy(plan) {
				t.Errorf("%s no longer gives its list of %d", v.Name, list.Count)
			}
		}
	}
}

func TestManyRowsInDoubtDoNotKeepTheSearchFromLaterColumns(t *testing.T) {
	source := Source{"a.csv", []byte("Buyer,Email,Paid\n" + many(40, "%s,%[1]s@b.org,2.50"))}
	plan := planOf(must(Import(source, Answers{Names: []string{"2"}, Tickets: None}, draw.Rules{})), draw.Rules{})
	source.Data = append(source.Data, strings.Repeat(" ", 1<<20)...) // which leaves 28 tries
	if found, _ := Match(source, Answers{}, plan); found == nil {
		t.Error("the file is not found to give its plan's list")
	}
}

func TestCellsThatShareALongTextAreRefusedInLittleMemory(t *testing.T) {
	b := must(openBook([]byte(workbook("A", strings.Repeat(`<row><c t="s"><v>0</v></c></row>`, 30_000)))))
	b.texts[0] = "é" + strings.Repeat(" terms apply", 2700)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := b.readGrid(b.tabs[0])
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; err != errUnpacked || used > 64<<20 {
		t.Errorf("it took %d MiB, and ended with %v", used>>20, err)
	}
}
