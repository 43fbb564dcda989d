package importer

// This file writes and reads a plan's statement of how its file was read. docs/LISTS.md has the grammar.

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// manyRows stands for more rows than a plan has room for.
const manyRows = "many"

var (
	marks, markWords = []string{"\t", ";", ",", "|", ".", None}, strings.Fields("tab semicolon comma bar point none")

	grammar = regexp.MustCompile(strings.ReplaceAll(
		`^(?:sheet=(N)|(?:encoding=([a-z0-9_:.-]+) )?separator=(tab|semicolon|comma|bar|none))`+
			`(?: header=(0|N) names=(N(?:,N)*) tickets=(N|none|in-name) seed=(N|none))?`+
			`(?: decimal=(point|comma))?(?: repeats=(add|once|apart))?(?: drop=(many|N(?:,N)*))?$`, "N", `[1-9]\d{0,8}`))
)

// statement says how the file was read. It has only numbers and fixed words, since a private list's plan is public.
func (r *reading) statement() string {
	a, words := r.Reading, []string{}
	add := func(key, value string) {
		if value != "" {
			words = append(words, key+"="+value)
		}
	}
	if r.sheets != nil {
		add("sheet", strconv.Itoa(slices.Index(r.sheets, a.Sheet)+1))
	} else {
		add("encoding", strings.ToLower(strings.TrimSpace(a.Encoding)))
		add("separator", translate(a.Separator, marks, markWords))
	}
	if !isOfBets(r.game) {
		add("header", strconv.Itoa(*a.Header))
		add("names", strings.Join(a.Names, ","))
		add("tickets", a.Tickets)
		add("seed", a.Seed)
	}
	add("decimal", translate(a.Decimal, marks, markWords))
	add("repeats", a.Repeats)
	rest := strings.Join(words, " ")
	dropped := filter(r.LeftOut, r.isChosen)
	add("drop", strings.Join(each(dropped, func(l LeftOut) string { return fmt.Sprint(l.Row) }), ","))
	if whole := strings.Join(words, " "); draw.CheckText(whole) == nil {
		return whole
	}
	return rest + " drop=" + manyRows
}

// isChosen is false for a row that the rest of a statement leaves out.
func (r *reading) isChosen(l LeftOut) bool {
	return l.Kind != "zero" && l.Kind != "repeat" && l.Why != namesSeparator && (l.Kind != "header" || isOfBets(r.game))
}

func translate(text string, from, to []string) string {
	if i := slices.Index(from, text); i >= 0 {
		return to[i]
	}
	return ""
}

// A statement is what a plan says of its file.
type statement struct {
	Answers
	sheet   int  // from 1, among those with text
	hasRows bool // every row counts that it does not drop
}

// parseStatement returns nil for none, and for one that only a later release knows.
func parseStatement(text string) *statement {
	m := grammar.FindStringSubmatch(text)
	if m == nil {
		return nil
	}
	number := func(digits string) int {
		n, _ := strconv.Atoi(digits) // 0 if it is left out
		return n
	}
	s := &statement{sheet: number(m[1]), hasRows: m[10] != manyRows, Answers: Answers{
		Encoding: m[2], Separator: translate(m[3], markWords, marks), Tickets: m[6], Seed: m[7],
		Decimal: translate(m[8], markWords, marks), Repeats: m[9],
	}}
	if m[4] != "" {
		s.Header, s.Names = new(number(m[4])), strings.Split(m[5], ",")
	}
	if s.hasRows {
		s.Drop = each(filter(strings.Split(m[10], ","), isFilled), number)
	}
	return s
}
