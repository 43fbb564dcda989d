package draw

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

func isPrintable(r rune) bool { return printable([]byte(string(r))) == nil }

// addCharacters covers every code point, so that no difference between two
// languages' Unicode libraries can go unseen.
func (v *vectors) addCharacters() {
	var ranges []string
	var skeletons []byte
	for r, first := rune(0), rune(0); r <= unicode.MaxRune; r++ {
		if !isPrintable(r) {
			first = r + 1
			continue
		}
		skeletons = appendString(skeletons, Skeleton("x\u0301"+string(r)+"\u0323"))
		if !isPrintable(r + 1) {
			ranges = append(ranges, fmt.Sprintf("%x-%x", first, r))
		}
	}
	v.Printable = strings.Join(ranges, " ")
	v.Skeletons = curve.Hash("skeletons", skeletons)
}

func (v *vectors) addDeceptiveNames() {
	v.addList("one name three times, with invisible characters", Text, "Ann\nAnn\u200b\nAnn\u200c\n", 2)
	for _, c := range []struct{ what, character string }{
		{"a joiner", "\u200d"}, {"a word joiner", "\u2060"}, {"a soft hyphen", "\u00ad"}, {"a grapheme joiner", "\u034f"},
		{"a byte order mark", "\ufeff"}, {"a direction override", "\u202e"}, {"a direction isolate", "\u2067"},
		{"an Arabic letter mark", "\u061c"}, {"a variation selector", "\ufe0f"}, {"a tag", "\U000e0041"},
		{"a Hangul filler", "\u3164"}, {"a Braille blank", "\u2800"}, {"a hair space", "\u200a"},
		{"a line separator", "\u2028"}, {"a private character", "\ue000"}, {"a noncharacter", "\uffff"},
		{"an unassigned character", "\u0378"}, {"a character of Unicode 16", "\U0001ccd6"},
	} {
		v.addList(c.what+" in a name", Text, "Ann\nB"+c.character+"o\n", 2)
	}
	v.addList("a joiner after a space", Text, "Ann\n\u0639\u00a0\u200c\u0631\n", 2)
	v.addList("two names that differ in a joiner", Text, "\u0644\u06cc\u200c\u0631\n\u0644\u06cc\u0631\n", 2)
	v.addList("joiners and selectors where a script needs them", Text,
		"\u0644\u06cc\u200c\u0631\nDi \u2764\ufe0f\u200d\U0001f525\n\u845b\U000e0100\n", 0,
		entrant{"\u0644\u06cc\u200c\u0631", 1}, entrant{"Di \u2764\ufe0f\u200d\U0001f525", 1}, entrant{"\u845b\U000e0100", 1})
	v.addList("a name of spaces", Text, "Ann\n\u00a0 \u3000\n", 2)
	accents := strings.Repeat("\u0301", 40)
	for _, pair := range [][3]string{
		{"a composed accent", "Zo\u00eb", "Zoe\u0308"}, {"the order of accents", "a\u0301\u0323", "a\u0323\u0301"},
		{"the order of 41 accents", "a" + accents + "\u0323", "a\u0323" + accents},
		{"composed Hangul", "\uae40", "\u1100\u1175\u11b7"}, {"a ligature", "Sofia", "So\ufb01a"},
		{"width", "Ann", "\uff21nn"}, {"a mathematical letter", "Ann", "\U0001d5a0nn"},
		{"a letter of Unicode 15", "Dana", "Dan\U0001e030"},
		{"a no-break space", "Ann Lee", "Ann\u00a0Lee"}, {"a no-break space at the end", "Ann\u00a0", "Ann"},
		{"two spaces", "Ann  Lee", "Ann Lee"}, {"a Cyrillic letter", "Ann", "\u0410nn"},
		{"a Greek and a Cyrillic letter", "B\u03bf", "B\u043e"}, {"a Cyrillic letter with an accent", "Zo\u00eb", "Zo\u0451"},
		{"a Greek letter that normalises to another", "Nic", "Ni\u03f2"},
		{"an apostrophe", "O'Neil", "O\u2019Neil"}, {"a hyphen", "Jo-Ann", "Jo\u2011Ann"},
	} {
		v.addList("names that differ in "+pair[0], Text, pair[1]+"\nCy\n"+pair[2]+"\n", 3)
	}
	v.addList("names in CSV that look the same", CSV, "name\nZo\u00eb\n\"Zoe\u0308\"\n", 3)
}

func (v *vectors) addTables() {
	for _, header := range []string{
		"name,weight", "Name", `"id", "NAME"`, "name;weight", "name|weight", "Full name,Weight", "n\u0430me,town",
	} {
		v.addList(fmt.Sprintf("the header %+q as text", header), Text, "\ufeff\n"+header+"\nAnn,1\nBo,9\n", 2)
	}
	v.addList("a header among names", Text, "Ann\nNAME\n", 2)
	v.addList("two files joined", CSV, "name,town\nAnn,Oslo\nName,town\nBo,Lima\n", 3)
	v.addList("semicolons", CSV, "name;weight\nAnn;1\n", 1)
	v.addList("an invisible character in a title", CSV, "name,weight\u200b\nAnn,1\nBo,9\n", 1)
	v.addList("a title in Latin-1", CSV, "name,weight\xa0\nAnn,1\nBo,9\n", 1)
	v.addList("a second weight column in disguise", CSV, "name,w\u0435ight,weight\nAnn,1,9\nBo,1,1\n", 1)
	v.addList("an entrant hidden in another column", CSV, "name,town\nAnn,\"Oslo\rBo,Lima\"\nCy,Pune\n", 2)
	v.addList("UTF-16", Text, "\xff\xfeA\x00n\x00n\x00\n\x00", 1)
	v.addList("a weight column in disguise", CSV, "name,w\u0435ight\u00a0\nAnn,9\n", 0, entrant{"Ann", 9})
	v.addList("a comma in some names", Text, "Lee, Ann\nBo\nweight\n", 0,
		entrant{"Lee, Ann", 1}, entrant{"Bo", 1}, entrant{"weight", 1})
	for _, lines := range [][2]string{{"Ann,1", "Bo,9"}, {"Ann;1", "Bo;9"}, {"Email", "ann@example.org"}} {
		v.addList("like a table: "+lines[0], Text, lines[0]+"\n"+lines[1], 0, entrant{lines[0], 1}, entrant{lines[1], 1})
		v.Lists[len(v.Lists)-1].TableLike = true
	}
}

// The table of invisible characters was typed by hand, so Unicode's own properties check it.
func TestNoInvisibleCharacterIsPrintable(t *testing.T) {
	for r := range unicode.MaxRune + 1 {
		if !isPrintable(r) || r == ' ' || r == '\u00a0' || r == '\u3000' {
			continue
		}
		if unicode.In(r, unicode.C, unicode.Z, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) {
			t.Errorf("%U is printable", r)
		}
		if look := Skeleton(string(r)); look == "" || printable([]byte(look)) != nil {
			t.Errorf("%U looks like %+q", r, look)
		}
		if Skeleton(string(r)) != Skeleton(norm.NFKC.String(string(r))) {
			t.Errorf("%U and its normal form have different skeletons", r)
		}
	}
}

func TestEquivalentTextsHaveOneSkeleton(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	alphabet := []rune("ae \u00a0\u00e9\u0301\u0308\u0323\u0344\u0345\u0451\u05b0\u0f73" +
		"\u1100\u1161\u11a8\u1e69\uac00\uff76\uff9e")
	for range 5000 {
		runes := make([]rune, 1+random.IntN(6))
		for i := range runes {
			runes[i] = alphabet[random.IntN(len(alphabet))]
		}
		for _, form := range []norm.Form{norm.NFC, norm.NFD, norm.NFKC, norm.NFKD} {
			if text := string(runes); Skeleton(text) != Skeleton(form.String(text)) {
				t.Fatalf("%+q and %+q differ", text, form.String(text))
			}
		}
	}
}
