package importer

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"tallyglass.example/tallyglass/draw"
)

// Tidy takes from a cell what its reader cannot see, and leaves one space between its words.
func Tidy(cell string) string {
	if isASCII(cell) && !strings.Contains(cell, "  ") {
		return strings.TrimSpace(cell)
	}
	var last rune
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) && r != '\u3000' {
			r = ' '
		}
		isJoiner := r == 0x200C || r == 0x200D || (0xFE00 <= r && r <= 0xFE0F)
		isIdle := isJoiner && (last <= 0xA0 || last == '\u3000')
		if isIdle || (r == ' ' && last == ' ') || (r > 0xA0 && strings.ContainsRune(stray, r)) {
			return -1
		}
		last = r
		return r
	}, cell))
}

// stray has the marks of direction and of line breaking.
const stray = "\u00ad\u061c\u200b\u200e\u200f\u202a\u202b\u202c\u202d\u202e\u2060\u2066\u2067\u2068\u2069\ufeff"

func isASCII(text string) bool {
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' {
			return false
		}
	}
	return true
}

func lower(text string) string {
	if !strings.Contains(text, "Σ") && !strings.Contains(text, "İ") {
		// Only those two depend on their neighbours, or become two
		return strings.ToLower(text)
	}
	return cases.Lower(language.Und).String(text)
}

var titleMarks = strings.NewReplacer(" ", "", "_", "", ":", "", ".", "", "-", "")

// titleOf returns the form in which titles are compared.
func titleOf(cell string) string { return titleMarks.Replace(lower(norm.NFC.String(cell))) }

// unevenCases has the letters that come back as others from a trip through capitals.
var unevenCases = strings.NewReplacer("ß", "ss", "ı", "i", "i\u0307", "i")

// keysOf returns two keys, and names that share one are taken for one name.
// Each order of the two steps finds pairs that the other misses.
func keysOf(name string, ignoreCase bool) (keys [2]string) {
	switch isPlain := isASCII(name); {
	case isPlain && ignoreCase:
		keys[0] = strings.ToLower(name)
	case isPlain:
		keys[0] = name
	case ignoreCase && !strings.ContainsFunc(name, func(r rune) bool { return r >= 0x250 }): // Latin needs only one
		keys[0] = unevenCases.Replace(lower(draw.Skeleton(name)))
	case ignoreCase:
		if strings.ContainsFunc(name, func(r rune) bool { return 0x3040 <= r && r <= 0xD7A3 }) {
			name = strings.Join(strings.Fields(name), "") // East Asian names need no spaces
		}
		keys = [2]string{unevenCases.Replace(lower(draw.Skeleton(name))), draw.Skeleton(lower(name))}
	default:
		keys[0] = draw.Skeleton(name)
	}
	return [2]string{keys[0], cmp.Or(keys[1], keys[0])}
}

var (
	// errorText is what a spreadsheet writes in place of a value, in whatever language.
	errorText = regexp.MustCompile(`^(#(N/?[ABDV]|Н/Д|##+|[\p{Lu}¡¿/0-9_]+[!?])|Err:\d{1,5}|N/A|NULL|null|NaN|undefined)$`)
	numbers   = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[, '’]\d\d\d?)*[, '’]\d{3})(?:\.(\d+))?$`),
		",": regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[. '’]\d{3})+)(?:,(\d+))?$`),
	}
	thousandsMarks = strings.NewReplacer(",", "", ".", "", " ", "", "'", "", "’", "")
	// With more digits than these, a spreadsheet may have rounded the number to show it.
	exponent = regexp.MustCompile(`^\d(\.\d{1,3})?E\+\d\d?$`)
	amount   = regexp.MustCompile(`^([-−(])?(?:[A-Z]{0,2}\p{Sc}|\p{L}{1,3}\.? )? ?(-)?` +
		`(\d[\d.,'’ ]*?) ?(?:\p{Sc}|\p{L}{1,8}\.?)?\)?$`)
	loneMark = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
)

func isError(cell string) bool {
	return (len(cell) <= len("undefined") || cell[0] == '#') && errorText.MatchString(cell)
}

func isDigit(r rune) bool { return '0' <= r && r <= '9' }

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return !isDigit(r) })
}

func asciiDigit(r rune) rune {
	for _, zero := range "٠۰०０" {
		if zero <= r && r <= zero+9 {
			return '0' + r - zero
		}
	}
	return r
}

// numberIn returns a cell's number, or NaN. Unless decimal says otherwise, three digits after a lone mark are
// thousands.
func numberIn(cell, decimal string) float64 {
	if len(cell) == 1 && isDigit(rune(cell[0])) { // as most tickets are
		return float64(cell[0] - '0')
	} else if isDigits(cell) || (strings.Contains(cell, "E+") && exponent.MatchString(cell)) {
		number, _ := strconv.ParseFloat(cell, 64) // too many digits give infinity
		return number
	}
	if start, _ := utf8.DecodeRuneInString(cell); !isDigit(asciiDigit(start)) {
		return math.NaN()
	}
	cell = strings.Map(asciiDigit, cell)
	read := func(decimal string) float64 {
		parts := numbers[decimal].FindStringSubmatch(cell)
		if parts == nil {
			return math.NaN()
		}
		number, _ := strconv.ParseFloat(thousandsMarks.Replace(parts[1])+"."+parts[2], 64)
		return number
	}
	if decimal != "" {
		return read(decimal)
	}
	point, comma := read("."), read(",")
	if math.IsNaN(point) || comma > point {
		return comma
	}
	return point
}

// amountIn is for finding sums, and also reads a number with a sign, a currency or a unit.
func amountIn(cell, decimal string) float64 {
	if !isDigits(cell) && cell != "" {
		if parts := amount.FindStringSubmatch(cell); parts != nil && parts[1]+parts[2] != "" {
			return -numberIn(parts[3], decimal)
		} else if parts != nil {
			cell = parts[3]
		}
	}
	return numberIn(cell, decimal)
}

func isAmount(cell string) bool {
	return hasFigures(cell) && !isAddress(cell) && !math.IsNaN(amountIn(cell, ""))
}
func isNumber(cell string) bool { return !math.IsNaN(numberIn(cell, "")) }

// isAmbiguous reports whether a number such as 2.000 may as well be 2, in a file with this separator.
func isAmbiguous(cell, separator string) bool {
	if len(cell) < 5 || !loneMark.MatchString(cell) {
		return false
	} else if strings.Contains(cell, ",") {
		return strings.HasSuffix(cell, "000") && separator != ","
	}
	return strings.HasSuffix(cell, "000") || separator != ";"
}
