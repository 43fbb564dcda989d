package draws

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	_ "time/tzdata" // for --at, on a machine that has no zone files

	"github.com/spf13/pflag"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
)

// This file turns the flags of "draw commit" into the method of a plan.

// oneOf returns the only one of these flags that was given.
func (f *commitFlags) oneOf(names ...string) (chosen string, err error) {
	count := 0
	for _, name := range names {
		if f.given(name) {
			chosen, count = name, count+1
		}
	}
	if count != 1 {
		return "", fmt.Errorf(`give exactly one of --%s; see "tallyglass draw commit --help"`, strings.Join(names, ", --"))
	}
	return chosen, nil
}

func (f *commitFlags) chooseMethod() error {
	method, err := f.oneOf("winners", "sample", "stratum", "shuffle", "bracket", "integers", "drum")
	if err != nil {
		return err
	}
	f.rules.Method = draw.Method(method)
	if err := f.chooseStrata(); err != nil {
		return err
	}
	for _, extra := range f.extensions {
		f.rules.Extensions = append(f.rules.Extensions, uint64(extra))
	}
	if err := addDrums(&f.rules, f.drums); err != nil {
		return err
	}
	if f.rules.Method == draw.Integers {
		f.rules.Range = &f.span
		if !f.given("max") {
			return errors.New("give the largest integer with --max")
		}
	} else if f.given("min") || f.given("max") || f.given("distinct") {
		return errors.New("--min, --max and --distinct go only with --integers")
	}
	layout := slices.IndexFunc(answerFlags, f.given)
	switch numbers := drawsNumbers(f.rules.Method); {
	case numbers && f.given("entrants"):
		return errors.New("a draw of numbers has no entrants; leave out --entrants, or bind the tickets with --bets")
	case !numbers && f.given("bets"):
		return errors.New("--bets goes only with --drum or --integers; name a list of entrants with --entrants")
	case numbers && slices.ContainsFunc(tableFlags, f.given):
		return fmt.Errorf("a bet is a whole row, so --%s do not go with a draw of numbers", strings.Join(tableFlags, ", --"))
	case numbers && layout >= 0 && !f.given("bets"):
		return fmt.Errorf("--%s goes only with --entrants", answerFlags[layout])
	}
	return checkGame(f.rules)
}

func (f *commitFlags) chooseStrata() error {
	for _, text := range f.strata {
		at := strings.LastIndexByte(text, '=')
		count, err := strconv.ParseUint(strings.TrimSpace(text[at+1:]), 10, 64)
		if at < 0 || err != nil {
			return fmt.Errorf(`write a --stratum as its name and how many to draw, such as "North=20", not %q`, text)
		}
		f.rules.Method = draw.Sample
		f.rules.Strata = append(f.rules.Strata, draw.Stratum{Name: importer.Tidy(text[:at]), Count: count})
	}
	if f.given("each-ticket") && f.rules.Method != draw.Sample {
		return errors.New("--each-ticket goes only with --sample")
	} else if f.given("each-ticket") && f.given("sample") {
		f.rules.Count, f.rules.Strata = 0, []draw.Stratum{{Count: f.rules.Count}}
	}
	return nil
}

func addLottoFlags(flags *pflag.FlagSet, l *draw.Lotto) {
	flags.Uint64Var(&l.Bonus, "bonus", 0, "  and then `N` bonus balls from the first drum")
	flags.Uint64Var(&l.System, "system", 0, "  in which a system bet may mark up to `N` numbers")
	flags.BoolVar(&l.Stakes, "stakes", false, "  and each bet ends in its stake, such as x2")
	flags.BoolVar(&l.Lines, "lines", false, "  and a ticket may have several lines")
	flags.StringSliceVar(&l.Prizes, "prizes", nil, "  and these `CLASSES` win, best first, such as 6,5+B,5,4,3")
}

// checkGame comes before any bet is read by a lotto's rules.
func checkGame(rules draw.Rules) error {
	if rules.Lotto.IsZero() {
		return nil
	} else if rules.Method != draw.Drums {
		return errors.New("--bonus, --system, --stakes, --lines and --prizes go only with --drum")
	}
	return rules.CheckGame()
}

const withReplacement = " with replacement"

var drumText = regexp.MustCompile(`^(\d+) ?of ?(?:(-?\d+)\.\.)?(-?\d+)(` + withReplacement + `)?$`)

// addDrums makes the rules those of drums, if --drum names any.
func addDrums(rules *draw.Rules, texts []string) error {
	for _, text := range texts {
		drum, err := drumFlag(text)
		if err != nil {
			return err
		}
		rules.Method, rules.Drums = draw.Drums, append(rules.Drums, drum)
	}
	return nil
}

func drumFlag(text string) (drum draw.Drum, err error) {
	parts := drumText.FindStringSubmatch(text)
	if parts != nil {
		drum.Distinct = parts[4] == ""
		_, err = fmt.Sscanf(parts[1]+" "+cmp.Or(parts[2], "1")+" "+parts[3], "%d %d %d", &drum.Count, &drum.Min, &drum.Max)
	}
	if parts == nil || err != nil {
		return drum, fmt.Errorf(`write a --drum such as "5 of 69" or "3 of 0..9 with replacement", not %q`, text)
	}
	return drum, nil
}
