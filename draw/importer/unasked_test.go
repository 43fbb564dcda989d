package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

func addRoles(add adder) {
	const three = "Ann Lee 1, Bo Wu 1, Cy Rao 1"
	pasted := "Ann Lee\tParticipant\nBo Wu\tParticipant\nCy Rao\tParticipant\n"
	add("a role beside each name", pasted, "? header 1, names")
	add("a role beside each name, as said", pasted, three, Answers{Header: new(0), Names: []string{"1"}})
	add("a role before each name", "Player\tAnn Lee\nPlayer\tBo Wu\n", "? header 1")
	add("a role that comes once.csv", "Ann Lee,Player\nBo Wu,Coach\nCy Rao,Referee\n", "? header 1")
	add("a role that comes once, and one short name.csv", "Ann Lee,Team\nBo Wu,Solo\nCy Rao,Solo\nDi,Solo\n", "? header 1, names")
	add("a way to reach each.csv", "Ann Lee,Email\nBo Wu,Phone\nCy Rao,Email\nDi Fox,Post\n", "? header 1, names")
	add("roles under unknown titles.csv", "Member,Role\nAnn Lee,Player\nBo Wu,Player\nCy Rao,Coach\n", "? header 1, names")
	add("roles under a known title.csv", "Name,Role,Kind\nAnn Lee,Player,Team\nBo Wu,Player,Team\nCy Rao,Coach,Solo\n",
		three+" | header 1")
	add("a role as the first title.csv", "Player,Club\nAnn Lee,Ajax FC\nBo Wu,FC Porto\nCy Rao,Ajax FC\n", three+" | header 1")
	add("a role as a title above figures.csv", "No,Player\n1,Ann Lee\n2,Bo Wu\n3,Cy Rao\n", three+" | header 1")
}

// classes returns a table of pupils, with a count for each class.
func classes(class, count string, isAbove bool, sizes ...int) (text string, counts []int) {
	names, lines := strings.Split(many(100, "%s"), "\n"), []string{"Name;Klasse"}
	for k, size := range sizes {
		title := fmt.Sprintf(class, k+1)
		group := each(names[:size], func(name string) string { return name + ";" + title })
		at := map[bool]int{false: size}[isAbove]
		counts = append(counts, len(lines)+at+1)
		names, lines = names[size:], append(lines, slices.Insert(group, at, fmt.Sprintf(count, title, size))...)
	}
	return strings.Join(lines, "\n"), counts
}

func addGroups(add adder) {
	text, _ := classes("A%d", "Anzahl %s;%d", false, 4, 3, 5)
	add("a count under each class.csv", text+"\nGesamt;12", "? sum 6, sum 10, sum 16, sum 17")
	add("a count that is out of date.csv", strings.Replace(text, "A2;3", "A2;7", 1), "? sum 6, sum 10, sum 16")
	text, _ = classes("A%d", "Klasse %s;%d", true, 4, 3, 5)
	add("a count above each class.csv", text, "? sum 2, sum 7, sum 11")
	text, _ = classes("%d", "%s Anzahl;%d", false, 4, 3, 5)
	add("counts among numbered classes.csv", text, "? sum 6, sum 10, sum 16", Answers{Tickets: None})
	text, _ = classes("A%d", "Anzahl %s;%d", false, 3, 3)
	add("counts that are dropped.csv", text, "Aa Ko 1, Ba Ko 1, Ca Ko 1, Da Ko 1, Ea Ko 1, Fa Ko 1 | header 1, sum 5, sum 9",
		Answers{Rest: "drop"})
	add("some rooms with no letter.csv", "Name,Room\nAnn,1a\nBo,7\nCy,2b\nDi,4c\nEd,9\nFay,1b\nGil,3a\n",
		"Ann 1, Bo 1, Cy 1, Di 1, Ed 1, Fay 1, Gil 1 | header 1")
}

func addTyped(add adder) {
	for _, form := range []string{
		"Bo Wu x3", "Bo Wu X 3", "Bo Wu ×3", "Bo Wu 3x", "3x Bo Wu", "Bo Wu (3)", "Bo Wu (x3)", "Bo Wu [3 tickets]",
		"Bo Wu 3 tickets", "Bo Wu x3 tickets", "Bo Wu - 3 entries",
	} {
		list := "Ann Lee\n" + form + "\nCy Rao\n"
		add("tickets as in "+form, list, "? tickets")
		add("tickets as in "+form+", as said", list, "Ann Lee 1, Bo Wu 3, Cy Rao 1", Answers{Tickets: InName})
	}
	add("tickets beside an address", "ann@x.org x3\nbo7@x.org\ncy@x.org\n", "? tickets")
	add("tickets beside handles", "@ann x3\n@bo (2)\n@cy (4)\n", "@ann 3, @bo 2, @cy 4", Answers{Tickets: InName})
	add("a number that is part of a name", "Ann Lee\nBo Wu (3)\nCy Rao\n", "Ann Lee 1, Bo Wu (3) 1, Cy Rao 1", Answers{Tickets: None})
	add("tickets after a dash", "Ann - 2\nBo - 3\nCy - 2\n", "Ann 2, Bo 3, Cy 2", Answers{Tickets: InName})
	add("tickets in names that repeat", "Ann x2\nBo\nAnn\nCy\n", "Ann 3, Bo 1, Cy 1 | repeat 3", Answers{Tickets: InName, Repeats: "add"})
	add("a sum of tickets in names", "Ann x5\nBo x2\nCy x10\nAlle x17\n", "? sum 4", Answers{Tickets: InName})
	add("tickets in a table's names.csv", "name,age\nAnn x2,31\nBo,45\n", "? tickets")
	add("tickets in the names of a bracket", "Ann x2\nBo\n", "! can have weights", Answers{Tickets: InName}, draw.Rules{Method: draw.Bracket})
	add("names that end in an x and a number", "Max 2\nAlex3\nRex 4\n", "Max 2 1, Alex3 1, Rex 4 1")
	add("a pasted cell with a line break", "Amy Oka\n\"Ben\nSilva\"\nCai Wei\n", "Amy Oka 1, Ben Silva 1, Cai Wei 1")
	add("pasted lines between stray quotes", "Amy\n\"Ben\nCai\nDee\"\nEd\n", "? cells 2")
	add("pasted names in quotes", "\"Ace\" Wu\nBo \"Two\"\n", `"Ace" Wu 1, Bo "Two" 1`)
}

func TestTheCountOfEveryClassIsAskedAboutAndNoPupil(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 300 {
		sizes := each(upTo(2+random.IntN(6)), func(int) int { return 3 + random.IntN(10) })
		text, counts := classes("B%d", []string{"Anzahl %s;%d", "%s Count;;%d"}[random.IntN(2)], random.IntN(2) == 0, sizes...)
		r := must(Import(Source{"a.csv", []byte(text)}, Answers{Tickets: None}, draw.Rules{}))
		if asked := each(r.Doubts, func(d Doubt) int { return d.Rows[0] }); !slices.Equal(asked, counts) {
			t.Fatalf("it asks about the rows %v of\n%s", asked, text)
		}
	}
}

func TestAColumnWithAFewNumbersIsSeldomTakenForCounts(t *testing.T) {
	random, doubted, lists := rand.New(rand.NewPCG(9, 10)), 0, 2000
	for range lists {
		text := "Name,Room\n"
		for name := range strings.Lines(many(10+random.IntN(50), "%s")) {
			text += fmt.Sprint(strings.TrimSpace(name), ",", 1+random.IntN(12), []string{"", "a", "b", "c", "d"}[random.IntN(5)], "\n")
		}
		r := must(Import(Source{"a.csv", []byte(text)}, Answers{Tickets: None}, draw.Rules{}))
		before := must(importBy(manner{asksLess: true}, Source{"a.csv", []byte(text)}, Answers{Tickets: None}, draw.Rules{}))
		if len(before.Doubts) == 0 && len(r.Doubts) > 0 {
			doubted++
		}
	}
	t.Logf("%d of %d", doubted, lists)
	if 50*doubted > lists {
		t.Errorf("%d of %d sound lists are doubted", doubted, lists)
	}
}

func TestAPlanThatWasMadeWithNoSuchQuestionIsStillFoundInItsFile(t *testing.T) {
	counted, _ := classes("A%d", "Anzahl %s;%d", false, 4, 3, 5, 4, 3, 5, 4, 3, 5, 4, 3, 5, 4, 3)
	for _, file := range []string{
		"Member\tRole\nAnn Lee\tPlayer\nBo Wu\tPlayer\nCy Rao\tCoach\n", counted + "\nGesamt;55",
		strings.Replace(counted, "Anzahl A12", "#N/A;A12\nAnzahl A12", 1), // the counts and that row do not share one fate
		"Ann Lee\nBo Wu x3\nCy Rao\n", "Amy Oka\n\"Ben K\nSilva J\"\nCai Wei\n",
	} {
		source := Source{"a.txt", []byte(file)}
		r := must(importBy(manner{asksLess: true}, source, Answers{Rest: "drop"}, draw.Rules{}))
		plan := planOf(r, draw.Rules{})
		plan.Entrants.Reading = ""
		if found, _ := Match(source, Answers{}, plan); found == nil || !found.IsBoundBy(plan) {
			t.Errorf("%q is not found to give its plan's list", file)
		}
	}
}
