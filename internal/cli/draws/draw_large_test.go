package draws

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAListTooLargeToImportObeysEachFlagOrIsRefused(t *testing.T) {
	t.Parallel()
	const rows, others = 100_001, 97
	file := []byte("name,tickets,weight" + strings.Repeat(",", others) + "\n")
	for i := range rows {
		file = fmt.Appendf(file, "P%d,2,3%s\n", i, strings.Repeat(",", others))
	}
	path := filepath.Join(t.TempDir(), "large.csv")
	chaintest.Must(0, os.WriteFile(path, file, 0o600))
	for flags, tickets := range map[string]uint64{
		"--header 1 --doubtful-rows keep": 3, "--weight-column tickets": 2, "--weight-column none": 0, "--drop-row 2": 0,
	} {
		f, cmd := commitFlags{yes: true}, new(cobra.Command)
		f.addFlags(cmd)
		chaintest.Must(0, cmd.ParseFlags(append(strings.Fields(flags), "--format", "csv", "--entrants", path)))
		list, err := f.acceptList(t.Context(), io.Discard)
		if err == nil && list.Summary().Weight != tickets*rows {
			t.Errorf("with %s, it binds %d tickets", flags, list.Summary().Weight)
		} else if err != nil && (tickets > 0 || !strings.Contains(err.Error(), "too large to import, which "+flags)) {
			t.Errorf("with %s: %v", flags, err)
		}
	}
}

func TestALargeListNeedsAYes(t *testing.T) {
	list := chaintest.Must(draw.Names{Names: []string{"Ann", "Bo"}}.List())
	for typed, want := range map[string]error{"yes\n": nil, "no\n": errDeclined, "": errDeclined} {
		asked := terminal{ctx: t.Context(), out: io.Discard, lines: bufio.NewScanner(strings.NewReader(typed))}
		if err := asked.confirmLarge(list); err != want {
			t.Errorf("%q gives %v", typed, err)
		}
	}
}

func TestBetsTooManyToImportAreCheckedAllTheSame(t *testing.T) {
	t.Parallel()
	// Empty lines count towards an import's limit of cells, and cost the test nothing.
	sound := "T1 1 2 3" + strings.Repeat("\n", 10_000_001) + "T2 4 5 6\n"
	game := draw.Rules{Method: draw.Drums, Drums: []draw.Drum{{Count: 3, Range: draw.Range{Min: 1, Max: 9}}}}
	for _, c := range []struct{ last, flags, refusal string }{
		{"T3 7 8 9", "", ""},
		{"T1 7 8 9", "--format text", `row 10000003, "T1 7 8 9": its ticket is on row 1 too`},
		{"T3 70 8 9", "", "70 is not among the numbers"},
		{"T1 7 8 9", "--keep-row 10000003", ""},
	} {
		path := filepath.Join(t.TempDir(), "bets.txt")
		chaintest.Must(0, os.WriteFile(path, []byte(sound+c.last), 0o600))
		f, cmd := commitFlags{yes: true}, new(cobra.Command)
		f.addFlags(cmd)
		chaintest.Must(0, cmd.ParseFlags(append(strings.Fields(c.flags), "--bets", path)))
		f.rules = game
		list, err := f.acceptList(t.Context(), io.Discard)
		if c.refusal == "" && (err != nil || list.Len() != 3) {
			t.Errorf("%+v: %v", c, err)
		} else if c.refusal != "" && !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
