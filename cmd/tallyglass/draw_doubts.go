package main

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// A doubt is a sign that a list was not read as its organiser meant it. It is a guess, and no rule of a draw.
// web/src/worker/doubts.ts makes the same ones, and testdata/lists.json holds both to that.
type doubt struct{ kind, text string }

// These are matched against text in lower case.
var (
	markupStart = regexp.MustCompile(`^(\{\\rtf|<!doctype|<html|<\?xml|%pdf)`)
	sumRow      = regexp.MustCompile(
		`^((grand |sub-?)?totals?|sum|(gesamt|zwischen)?summe|gesamt|totaa?le?|suma|razem|итого)[ :=,;|.0-9]*$` +
			`|^\(?[0-9]+ (rows?|records?)\b`)
	titleRow = regexp.MustCompile(
		`\b(sur|user|nick)?names?\b|^sep=|:$|^(e-?mail( address)?|id|(entrant|participant|player|team|ticket|customer|` +
			`member)s?|teilnehmer|kunden?|namen|nom|nombre|nome|naam)$`)
	ticketsTitle  = regexp.MustCompile(`\b(tickets|entries|chances|weights?|quantity|qty|lose|anzahl|billets|boletos)\b`)
	namePartTitle = regexp.MustCompile(
		`^((first|given|middle|last|family|sur|fore)[ _]?name|vorname|nachname|prénom|apellidos?)$`)
	noTitle     = regexp.MustCompile(`@|^[0-9]+$`)
	phrase      = regexp.MustCompile(`^([\pL0-9.,:/-]+ ){2,}[\pL0-9.,:/-]+$`)
	numberAtEnd = regexp.MustCompile(`[,;|] *[0-9]+$`)
)

// Windows-1252 is only a guess. The other Latin code pages of Windows have the same bytes for the letters
// that are listed, and other alphabets give longer runs of them.
var unsureLetters = regexp.MustCompile(`[^ -~ÁÂÄÇÉËÍÎÓÔÖÚÜßáâäçéëíîóôöúü’]|[^ -~]{3}`)

// lookedAt is how many entrants are looked at, at each end of a list.
const lookedAt = 500

// doubtsAbout leaves out what the organiser has settled with a flag.
func doubtsAbout(list *draw.List, layout draw.Layout, given func(flag string) bool) (doubts []doubt) {
	var names []string
	for i := range list.Len() {
		if i < lookedAt || i >= list.Len()-lookedAt {
			names = append(names, list.Name(i))
		}
	}
	first, last, between := names[0], names[len(names)-1], names[1:max(1, len(names)-1)]
	isText, others := layout.Format == draw.Text, list.OtherColumns()
	holdsHalf := list.Len() > 3 && 2*list.Weight(list.Len()-1) == ticketsIn(list)

	add := func(kind, subject, text string) {
		if subject != "" {
			doubts = append(doubts, doubt{kind, fmt.Sprintf("%q %s", subject, text)})
		}
	}
	add("markup", firstMatch(names[:1], markupStart),
		"is how a formatted document begins; save the list as plain text, or as CSV")
	if isText && !given("format") {
		add("table", cmp.Or(onlyIf(list.LooksLikeTable(), first), firstMatch(names, numberAtEnd)),
			"looks like a table's row; if it is one, start the file with a header such as name,weight and give "+
				"--format csv; if every whole line is an entrant, give --format text")
	}
	add("no-titles", firstMatch(slices.Concat(layout.NameColumns, []string{layout.WeightColumn}, others), noTitle),
		"is taken for a column's title, so its row is not in the draw; if that is an entrant, add a header above it")
	add("title", cmp.Or(firstMatch(upTo(3, names), titleRow), onlyIf(isText && standsOut(first, between), first)),
		"is in the draw, but may be a title; if it is no entrant, remove it")
	add("sum", cmp.Or(firstMatch(names, sumRow), onlyIf(holdsHalf || standsOut(last, between), last)),
		"is in the draw, but may be a sum or a footnote; if it is no entrant, remove it")
	if !given("weight-column") {
		add("tickets", firstMatch(others, ticketsTitle),
			"is a column that changes nobody's chances; if it holds the tickets, name it with --weight-column")
	}
	if !given("name-column") {
		add("name-part", firstMatch(others, namePartTitle),
			"is a column that is left out of the names; name each column that belongs to them with --name-column")
	}
	if !given("encoding") && layout.Encoding != "" {
		add("encoding", unsureName(list),
			`may have wrong letters; if so, save the file as "CSV UTF-8", and if not, give --encoding windows-1252`)
	}
	return doubts
}

func firstMatch(texts []string, pattern *regexp.Regexp) string {
	for _, text := range texts {
		if pattern.MatchString(strings.ToLower(text)) {
			return text
		}
	}
	return ""
}

func onlyIf(holds bool, text string) string {
	if holds {
		return text
	}
	return ""
}

// standsOut reports whether a name lacks a digit, an @ or a space that five or more others all have,
// or is a phrase, such as "Spring raffle 2030", with one that they all lack.
func standsOut(name string, others []string) bool {
	return len(others) >= 5 && slices.ContainsFunc([]string{"0123456789", "@", " "}, func(marks string) bool {
		has := strings.ContainsAny(name, marks)
		alike := func(other string) bool { return strings.ContainsAny(other, marks) == has }
		return (!has || phrase.MatchString(name)) && !slices.ContainsFunc(others, alike)
	})
}

func unsureName(list *draw.List) string {
	for i := range list.Len() {
		if unsureLetters.MatchString(list.Name(i)) {
			return list.Name(i)
		}
	}
	return ""
}

func ticketsIn(list *draw.List) (tickets uint64) {
	for i := range list.Len() {
		tickets += list.Weight(i)
	}
	return tickets
}
