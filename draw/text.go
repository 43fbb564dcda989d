package draw

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// assigned fixes the characters for good, so that every checker accepts the same
// lists. Unicode never changes how an assigned character normalises, so a newer
// version of the library gives the same answers for these.
var assigned = rangetable.Assigned("15.0.0")

// invisible is spelled out because package unicode changes with Go's version.
// It holds the controls, the format and default-ignorable characters, the spaces
// of unusual widths, the blanks and the characters for private use.
var invisible = [][2]rune{
	{0x0000, 0x001F}, {0x007F, 0x009F}, {0x00AD, 0x00AD}, {0x034F, 0x034F}, {0x0600, 0x0605}, {0x061C, 0x061C},
	{0x06DD, 0x06DD}, {0x070F, 0x070F}, {0x0890, 0x0891}, {0x08E2, 0x08E2}, {0x115F, 0x1160}, {0x1680, 0x1680},
	{0x17B4, 0x17B5}, {0x180B, 0x180F}, {0x2000, 0x200F}, {0x2028, 0x202F}, {0x205F, 0x206F}, {0x2800, 0x2800},
	{0x2D7F, 0x2D7F}, {0x303F, 0x303F}, {0x3164, 0x3164}, {0xD800, 0xF8FF}, {0xFE00, 0xFE0F}, {0xFEFF, 0xFEFF},
	{0xFFA0, 0xFFA0}, {0xFFF9, 0xFFFD}, {0x1107F, 0x1107F}, {0x110BD, 0x110BD}, {0x110CD, 0x110CD},
	{0x13430, 0x13442}, {0x16FE4, 0x16FE4}, {0x1BC9D, 0x1BC9D}, {0x1BCA0, 0x1BCA3}, {0x1D159, 0x1D159},
	{0x1D173, 0x1D17A}, {0xE0000, 0x10FFFF},
}

// lookAlikes gives, for an ASCII character, those that common fonts draw in the
// same way: mostly Greek, Cyrillic and Armenian letters. The two sigmas are
// here because their variants that look like C and c normalise to them.
var lookAlikes = map[rune]string{
	'\'': "\u02B9\u02BC\u2018\u2019\u2032", '-': "\u2010\u2012\u2013\u2212", 'A': "\u0391\u0410",
	'B': "\u0392\u0412", 'C': "\u03A3\u0421", 'E': "\u0395\u0415", 'F': "\u03DC", 'H': "\u0397\u041D",
	'I': "\u0399\u0406\u04C0", 'J': "\u037F\u0408", 'K': "\u039A\u041A", 'M': "\u039C\u041C", 'N': "\u039D",
	'O': "\u039F\u041E\u0555", 'P': "\u03A1\u0420", 'Q': "\u051A", 'S': "\u0405\u054F", 'T': "\u03A4\u0422",
	'U': "\u054D", 'W': "\u051C", 'X': "\u03A7\u0425", 'Y': "\u03A5\u04AE", 'Z': "\u0396", 'a': "\u0251\u0430",
	'c': "\u03C2\u0441", 'd': "\u0501", 'e': "\u0435", 'g': "\u0261", 'h': "\u04BB\u0570", 'i': "\u0456",
	'j': "\u03F3\u0458", 'l': "\u01C0\u04CF", 'n': "\u0578", 'o': "\u03BF\u043E\u0585", 'p': "\u0440",
	'q': "\u051B", 's': "\u0455", 'u': "\u057D", 'v': "\u03BD\u0475", 'w': "\u051D", 'x': "\u0445", 'y': "\u0443",
}

// asciiTwins is lookAlikes the other way round, with 0 for a character that has no twin.
var asciiTwins = func() (twins []byte) {
	for ascii, others := range lookAlikes {
		for _, other := range others {
			twins = append(twins, make([]byte, max(0, int(other)+1-len(twins)))...)
			twins[other] = byte(ascii)
		}
	}
	return twins
}()

// printableRunes has a bit for each character, since a long list has a hundred million to look up.
var printableRunes = sync.OnceValue(func() []uint64 {
	set := make([]uint64, (unicode.MaxRune+1)/64)
	rangetable.Visit(assigned, func(r rune) { set[r/64] |= 1 << (r % 64) })
	for _, span := range invisible {
		for r := span[0]; r <= span[1]; r++ {
			set[r/64] &^= 1 << (r % 64)
		}
	}
	return set
})

// isJoiner finds the joiners and selectors, which are part of the spelling of many words and of emoji.
// None may follow ASCII or a space, and a skeleton has none.
func isJoiner(r rune) bool {
	return r == 0x200C || r == 0x200D || (0x180B <= r && r <= 0x180F) || (0xFE00 <= r && r <= 0xFE0F) ||
		(0xE0100 <= r && r <= 0xE01EF)
}

// CheckText fails unless text is printable, as every name and title must be. Its error reads on from "the name".
func CheckText(text string) error { return printable([]byte(text)) }

// printable refuses text that hides something from its reader, that could
// garble a terminal, or that was decoded wrongly.
func printable(text []byte) error {
	if len(text) > maxName {
		return fmt.Errorf("is longer than %d bytes", maxName)
	}
	if isPlain(text) {
		return nil
	}
	mayJoin := false
	for _, r := range string(text) {
		switch {
		case ' ' <= r && r <= '~', printableRunes()[r/64]>>(r%64)&1 == 1:
			mayJoin = r > 0xA0 && r != 0x3000
		case mayJoin && isJoiner(r):
		case r == utf8.RuneError:
			return errors.New("is not in UTF-8")
		case unicode.Is(assigned, r):
			return fmt.Errorf("holds %U, which is invisible or has no agreed look; remove it", r)
		default:
			return fmt.Errorf("holds %U, which Unicode 15.0 does not have; remove it", r)
		}
	}
	return nil
}

// isPlain finds printable ASCII, as nearly all of a long list is.
func isPlain[Text string | []byte](text Text) bool {
	for i := range len(text) {
		if text[i]-' ' > '~'-' ' {
			return false
		}
	}
	return true
}

// Skeleton returns what printable text looks like. Two names with the same
// skeleton are one name.
func Skeleton(text string) string { return string(skeletonIn(nil, text)) }

// skeletonIn is Skeleton for loops that cannot afford to allocate. It overwrites buffer.
func skeletonIn(buffer []byte, text string) []byte {
	if isPlain(text) && !strings.Contains(text, "  ") {
		return append(buffer[:0], strings.Trim(text, " ")...)
	} else if strings.ContainsFunc(text, isJoiner) {
		text = strings.Join(strings.FieldsFunc(text, isJoiner), "")
	}
	decomposed := decompose(buffer[:0], text)
	look := decomposed[:0] // it never gets ahead of what has been read
	for len(decomposed) > 0 {
		r, size := utf8.DecodeRune(decomposed)
		decomposed = decomposed[size:]
		if int(r) < len(asciiTwins) && asciiTwins[r] != 0 {
			r = rune(asciiTwins[r])
		}
		if r != ' ' || (len(look) > 0 && look[len(look)-1] != ' ') {
			look = utf8.AppendRune(look, r)
		}
	}
	return bytes.TrimSuffix(look, []byte(" "))
}

// decompose fills an empty buffer with the NFKD of printable text.
func decompose(buffer []byte, text string) []byte {
	buffer = norm.NFKD.AppendString(buffer, text)
	if !bytes.Contains(buffer, []byte(norm.GraphemeJoiner)) {
		return buffer
	}
	// Package norm breaks up a run of over 30 accents with a joiner, and sorts
	// each part by itself. Other languages do not, so undo that.
	runes := []rune(strings.ReplaceAll(string(buffer), norm.GraphemeJoiner, ""))
	class := func(r rune) uint8 { return norm.NFKD.PropertiesString(string(r)).CCC() }
	start := 0
	for end := range len(runes) + 1 {
		if end == len(runes) || class(runes[end]) == 0 {
			slices.SortStableFunc(runes[start:end], func(a, b rune) int { return cmp.Compare(class(a), class(b)) })
			start = end + 1
		}
	}
	return []byte(string(runes))
}

// columnTitle returns the form in which a column's title is compared.
func columnTitle(text string) string {
	lower := []byte(Skeleton(text))
	for i, b := range lower {
		if 'A' <= b && b <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return string(lower)
}
