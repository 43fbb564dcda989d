package importer

// This file shows a workbook's numbers alike in every country, since a plan binds the names that come of it.

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A style is how a cell is shown.
type style struct {
	look look
	// A code such as "A-"000 has the text around its places for digits, of which the last so many show a zero.
	around []string
	zeros  int
	// A format such as ;;; or #,##0, does not show a number, or a text, as it is read.
	masksNumber, masksText bool
	unit                   string  // the letters that it adds to a number
	coats                  []paint // the colours that it names
}

const maxFormat = 255

var (
	builtInDate = regexp.MustCompile(`^(1[4-9]|2[0-27-9]|3[0-6]|4[5-7]|5[0-8]|7[1-9]|8[01])$`)
	formatToken = regexp.MustCompile(`"[^"]*"|\[[^\]]*\]|[\\_*].|(?i:general)|.`)
	dateToken   = regexp.MustCompile(`^([dmyhsDMYHS]|\[[hmsHMS]+\])$`)
	// These make a quantity of a number, or choose between formats.
	quantityToken = regexp.MustCompile(`^([.,%/@Ee]$|\[[<>=])`)
	storedNumber  = regexp.MustCompile(`^-?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	midnight      = regexp.MustCompile(`[T ]00:00:00(\.0+)?Z?$`)
)

func styleOf(format string) style {
	if len(format) > 4*maxFormat {
		return style{masksNumber: true, masksText: true}
	}
	sections := [][]string{nil} // for positive numbers, negative ones, zero and text
	for _, token := range formatToken.FindAllString(format, -1) {
		if last := len(sections) - 1; token == ";" {
			sections = append(sections, nil)
		} else {
			sections[last] = append(sections[last], token)
		}
	}
	s := styleOfNumbers(sections[0])
	s.masksNumber, s.masksText = format != "" && masksNumber(sections, s), masksText(sections)
	s.coats = coatsIn(slices.Concat(sections...))
	if s.look != date {
		s.unit = unitIn(sections[0])
	}
	return s
}

func styleOfNumbers(tokens []string) style {
	s, isCode := style{around: []string{""}}, true
	for _, token := range tokens {
		switch text := &s.around[len(s.around)-1]; {
		case dateToken.MatchString(token):
			return style{look: date}
		case quantityToken.MatchString(token):
			isCode = false
		case token == "0", token == "#", token == "?", strings.EqualFold(token, "general"):
			s.around = append(s.around, "")
			if token == "0" || s.zeros > 0 {
				s.zeros++
			}
		default:
			*text += literalOf(token)
		}
	}
	if !isCode || len(s.around) == 1 || (s.zeros <= 1 && strings.Join(s.around, "") == "") {
		return style{}
	}
	return s
}

// literalOf returns the text that a token adds to a code.
func literalOf(token string) string {
	switch token[0] {
	case '"':
		return strings.Trim(token, `"`)
	case '[', '_', '*':
		return ""
	}
	return strings.TrimPrefix(token, `\`)
}

// show gives a date as 2031-01-31, and any other number to 15 digits.
func (s style) show(stored string, from1904 bool) string {
	text := stored
	if s.look&date != 0 || !isDigits(stored) {
		value, _ := strconv.ParseFloat(stored, 64)
		if size := math.Abs(value); !storedNumber.MatchString(stored) || size >= 1e20 || (size > 0 && size < 1e-6) {
			return stored
		} else if s.look&date != 0 && 0 <= value && value < lastDay {
			return dateOf(value, from1904)
		}
		value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'e', 14, 64), 64)
		text = strconv.FormatFloat(value, 'f', -1, 64)
		if value == 0 {
			text = "0"
		}
	}
	return text
}

// code gives a whole number its zeros and letters, and returns nothing if it has none.
func (s style) code(text string) string {
	if s.around == nil || !isDigits(text) {
		return ""
	}
	digits, places := strings.Repeat("0", max(0, s.zeros-len(text)))+text, len(s.around)-1
	var shown strings.Builder
	from := 0
	for i, before := range s.around[:places] {
		to := max(0, len(digits)-(places-1-i))
		shown.WriteString(before + digits[from:to])
		from = to
	}
	return Tidy(shown.String() + s.around[places])
}

// lastDay is in the year 9992, and the other two are the numbers of 1 January 1970.
const lastDay, unixDay, unixDayFrom1904 = 2_956_000, 25569, 24107

func dateOf(days float64, from1904 bool) string {
	start := int64(unixDay)
	if from1904 {
		start = unixDayFrom1904
	}
	moment := time.Unix(int64(math.Round(days*86400))-start*86400, 0).UTC()
	if days < 1 {
		return moment.Format(time.TimeOnly)
	}
	return strings.TrimSuffix(moment.Format(time.DateTime), " 00:00:00")
}
